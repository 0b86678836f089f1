"""The Python interface: what `generate`, `simulate`, `audit`, `run` and `model` do, and a scorer for exports.

settings = SimulationSettings(training=TrainingSettings(head="local"), rounds=RoundSettings(count=50))
summary = simulate("data", "run", settings)
"""

import asyncio
import os
from pathlib import Path

from fallowmere.audit import checker
from fallowmere.audit.report import AuditReport, Verdict
from fallowmere.cluster import simulation
from fallowmere.cluster.faults import schedule
from fallowmere.cluster.faults.schedule import FaultSchedule
from fallowmere.cluster.progress import ProgressListener
from fallowmere.cluster.settings import ClusterSettings, SimulationSettings
from fallowmere.cluster.summary import Summary
from fallowmere.control.service import NoLeaderError, Service
from fallowmere.data import generator
from fallowmere.data.generator import GeneratorSettings
from fallowmere.data.generator.truth import Truth
from fallowmere.errors import FallowmereError, InputError
from fallowmere.protocol.settings import BudgetSettings, PositiveInt, RetentionSettings, RoundSettings
from fallowmere.serving.export_scorer import ExportScorer, ScoredRows, load_scorer
from fallowmere.struct_fields import convert_argument
from fallowmere.training.settings import TrainingSettings

__all__ = [
    "AuditReport",
    "BudgetSettings",
    "ClusterSettings",
    "ExportScorer",
    "FallowmereError",
    "FaultSchedule",
    "GeneratorSettings",
    "InputError",
    "NoLeaderError",
    "ProgressListener",
    "RetentionSettings",
    "RoundSettings",
    "ScoredRows",
    "Service",
    "SimulationSettings",
    "Summary",
    "TrainingSettings",
    "Verdict",
    "audit_run",
    "generate_data",
    "load_schedule",
    "load_scorer",
    "run_simulation",
    "simulate",
]


def generate_data(
    directory: str | os.PathLike[str], settings: GeneratorSettings, worker_count: int = 1
) -> Truth:
    """Write a generated consortium to the new or empty `directory`, with `worker_count` processes."""
    return generator.generate_data(
        _convert_path(directory, "directory"),
        convert_argument(settings, GeneratorSettings, "settings"),
        convert_argument(worker_count, PositiveInt, "worker_count"),
    )


def load_schedule(path: str | os.PathLike[str]) -> FaultSchedule:
    """Read the fault schedule in the JSON file `path`."""
    return schedule.load_schedule(_convert_path(path, "path"))


def audit_run(run_directory: str | os.PathLike[str], run_id: str | None = None) -> AuditReport:
    """Check the five promises in `run_directory`, for the run `run_id` or all runs. Writes nothing."""
    return checker.audit_run(_convert_path(run_directory, "run_directory"), run_id)


async def run_simulation(
    data_directory: str | os.PathLike[str],
    output_directory: str | os.PathLike[str],
    settings: SimulationSettings | None = None,
    *,
    faults: FaultSchedule | None = None,
    listener: ProgressListener | None = None,
) -> Summary:
    """The coroutine behind `simulate`. Cancelling it ends all processes."""
    return await simulation.run_simulation(
        _convert_path(data_directory, "data_directory"),
        _convert_path(output_directory, "output_directory"),
        None if settings is None else convert_argument(settings, SimulationSettings, "settings"),
        faults=None if faults is None else convert_argument(faults, FaultSchedule, "faults"),
        listener=listener,
    )


def simulate(
    data_directory: str | os.PathLike[str],
    output_directory: str | os.PathLike[str],
    settings: SimulationSettings | None = None,
    *,
    faults: FaultSchedule | None = None,
    listener: ProgressListener | None = None,
) -> Summary:
    """Train with a cluster of real processes on this machine, and write the run to `output_directory`.

    An existing run is resumed; only `settings.rounds.count` may differ from its settings. No process
    outlives the call. Where an event loop is running, as in a notebook, await `run_simulation` instead.

    Raises:
        InputError: The data or the settings are invalid, or conflict with the existing run.
        FallowmereError: A process keeps crashing.
    """
    return asyncio.run(
        run_simulation(data_directory, output_directory, settings, faults=faults, listener=listener)
    )


def _convert_path(value: object, name: str) -> Path:
    if not isinstance(value, str | os.PathLike):
        raise InputError(f"invalid {name}: expected a path, got {type(value).__name__}")
    return Path(value)
