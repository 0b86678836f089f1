"""The Python interface: what the commands do, and a scorer for exports.

settings = SimulationSettings(training=TrainingSettings(head="local"), rounds=RoundSettings(count=50))
summary = simulate("data", "run", settings)
"""

import asyncio
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta

from fallowmere import generator
from fallowmere.audit import checker
from fallowmere.audit.report import AuditReport, Verdict
from fallowmere.cluster import simulation
from fallowmere.cluster.faults import schedule
from fallowmere.cluster.faults.schedule import FaultSchedule
from fallowmere.cluster.model_location import ModelLocation, load_model
from fallowmere.cluster.progress import ProgressListener
from fallowmere.cluster.settings import ClusterSettings, SimulationSettings
from fallowmere.cluster.summary import Summary
from fallowmere.control.service import NoLeaderError, Service
from fallowmere.data.reader import SCORE_COLUMN
from fallowmere.errors import FallowmereError, InputError
from fallowmere.generator import GeneratorSettings
from fallowmere.generator.truth import Truth
from fallowmere.protocol.settings import (
    BudgetSettings,
    NonNegativeInt,
    PositiveInt,
    RetentionSettings,
    RoundSettings,
)
from fallowmere.serving import evaluation_report, export
from fallowmere.serving.evaluation_report import (
    DEFAULT_FALSE_POSITIVE_RATE,
    EvaluationReport,
    EvaluationRequest,
)
from fallowmere.serving.export_scorer import ExportScorer, ScoredRows, load_scorer
from fallowmere.serving.predict import MAX_REASON_COUNT, PredictionReport, predict_export
from fallowmere.serving.reasons import Reason
from fallowmere.struct_fields import convert_argument
from fallowmere.training.settings import TrainingSettings

__all__ = [
    "AuditReport",
    "BudgetSettings",
    "ClusterSettings",
    "EvaluationReport",
    "ExportScorer",
    "FallowmereError",
    "FaultSchedule",
    "GeneratorSettings",
    "InputError",
    "NoLeaderError",
    "PredictionReport",
    "ProgressListener",
    "Reason",
    "RetentionSettings",
    "RoundSettings",
    "ScoredRows",
    "Service",
    "SimulationSettings",
    "Summary",
    "TrainingSettings",
    "Verdict",
    "audit_run",
    "evaluate_models",
    "export_model",
    "generate_data",
    "load_schedule",
    "load_scorer",
    "predict_table",
    "run_simulation",
    "simulate",
]

_Rate = Annotated[float, Meta(gt=0, lt=1)]
_DailyCount = Annotated[float, Meta(gt=0, le=1e15)]
_ReasonCount = Annotated[int, Meta(ge=0, le=MAX_REASON_COUNT)]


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


def export_model(
    directory: str | os.PathLike[str],
    output_directory: str | os.PathLike[str],
    *,
    bank: str | None = None,
    run_id: str | None = None,
    round_number: int | None = None,
    data_directory: str | os.PathLike[str] | None = None,
    state_directory: str | os.PathLike[str] | None = None,
    alert_rate: float | None = None,
) -> list[Path]:
    """Do what `fallowmere export` does for a run directory or a bundle, and return the files' paths."""
    output_path = _convert_path(output_directory, "output_directory")
    alert_rate = _convert_optional(alert_rate, _Rate, "alert_rate")
    location = ModelLocation(
        _convert_path(directory, "directory"),
        _convert_optional(bank, str, "bank"),
        _convert_optional(run_id, str, "run_id"),
        _convert_optional(round_number, NonNegativeInt, "round_number"),
        _convert_optional_path(data_directory, "data_directory"),
        _convert_optional_path(state_directory, "state_directory"),
    )
    # A bank's download runs its own event loop, and a notebook's thread has one already.
    with ThreadPoolExecutor(1) as executor:
        model, local_bank = executor.submit(load_model, location).result()
    return export.export_model(model, local_bank, output_path, alert_rate)


def predict_table(
    model_path: str | os.PathLike[str],
    table_path: str | os.PathLike[str],
    output_path: str | os.PathLike[str],
    *,
    keys: Sequence[str] = (),
    reason_count: int = 0,
    reasons_for_alerts: bool = False,
) -> PredictionReport:
    """Do what `fallowmere predict` does, in bounded memory. For rows in memory, use `load_scorer`."""
    return predict_export(
        _convert_path(model_path, "model_path"),
        _convert_path(table_path, "table_path"),
        _convert_path(output_path, "output_path"),
        convert_argument(keys, tuple[str, ...], "keys"),
        convert_argument(reason_count, _ReasonCount, "reason_count"),
        convert_argument(reasons_for_alerts, bool, "reasons_for_alerts"),
    )


def evaluate_models(
    *model_paths: str | os.PathLike[str],
    table_path: str | os.PathLike[str] | None = None,
    data_directory: str | os.PathLike[str] | None = None,
    score_paths: Sequence[str | os.PathLike[str]] = (),
    score_column: str = SCORE_COLUMN,
    key: str | None = None,
    false_positive_rate: float = DEFAULT_FALSE_POSITIVE_RATE,
    alerts_per_day: float | None = None,
    transactions_per_day: float | None = None,
    amount: str | None = None,
    held_out_path: str | os.PathLike[str] | None = None,
) -> EvaluationReport:
    """Return what `fallowmere evaluate --json` prints. Pass either `table_path` or `data_directory`."""
    if not isinstance(score_paths, list | tuple):
        raise InputError(f"invalid score_paths: expected a list of paths, got {type(score_paths).__name__}")
    request = EvaluationRequest(
        model_paths=tuple(_convert_path(path, "model_paths") for path in model_paths),
        table_path=_convert_optional_path(table_path, "table_path"),
        bank_directory=_convert_optional_path(data_directory, "data_directory"),
        score_paths=tuple(_convert_path(path, "score_paths") for path in score_paths),
        score_column=convert_argument(score_column, str, "score_column"),
        key_name=_convert_optional(key, str, "key"),
        false_positive_rate=convert_argument(false_positive_rate, _Rate, "false_positive_rate"),
        alerts_per_day=_convert_optional(alerts_per_day, _DailyCount, "alerts_per_day"),
        rows_per_day=_convert_optional(transactions_per_day, _DailyCount, "transactions_per_day"),
        amount_name=_convert_optional(amount, str, "amount"),
        held_out_path=_convert_optional_path(held_out_path, "held_out_path"),
    )
    return evaluation_report.evaluate_models(request)


def _convert_optional(value: object, value_type: Any, name: str) -> Any:
    return None if value is None else convert_argument(value, value_type, name)


def _convert_optional_path(value: object, name: str) -> Path | None:
    return None if value is None else _convert_path(value, name)


def _convert_path(value: object, name: str) -> Path:
    if not isinstance(value, str | os.PathLike):
        raise InputError(f"invalid {name}: expected a path, got {type(value).__name__}")
    return Path(value)
