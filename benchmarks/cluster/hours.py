"""Hours to a useful model, on a cluster of real processes with a global head.

python -m benchmarks.cluster.hours [--model full] [--budget-window 3600] [--churn dropout]

The references and the baselines are measured first, unless `benchmarks.learning` has stored them.
"""

import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import click

from benchmarks.cluster.evidence import iterate_events, read_commit_times
from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.learning.churn import ABSENCE_ROUNDS, DROPOUT_RATE, LONG_ABSENCE_SHARE, list_absent_region
from benchmarks.learning.comparison import Method, load_criteria
from benchmarks.learning.reporting import map_in_processes, print_table
from benchmarks.learning.runs import select_evaluated_banks
from benchmarks.learning.storage import REFERENCE_BANK_COUNT, Dataset
from benchmarks.learning.usefulness import UsefulnessCriteria, compute_hours
from benchmarks.performance.report import FIRST_TIMED_ROUND, print_stages
from fallowmere import api
from fallowmere.cli._console import ConsoleListener
from fallowmere.cluster.faults.schedule import Dropout, Kill
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.settings import SHORT_WINDOW_SECONDS
from fallowmere.concurrency import count_cores
from fallowmere.config import load_run
from fallowmere.data.generator.settings import REGIMES
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.training.settings import get_parameter_count
from fallowmere.training.simulator import Simulator
from fallowmere.transport.identity import Role


@dataclass(frozen=True)
class ClusterCheckpoint:
    """A run up to the commit of `round`. Time counts from the launch; bytes are those of the meters."""

    round: int
    wall_seconds: float
    busiest_bytes: int
    total_bytes: int
    average_precision: float


def score_state(dataset: Dataset, training: api.TrainingSettings, state_path: Path) -> float:
    """Return the mean average precision of the committed state in `state_path`."""
    simulator = Simulator(training, dataset.directory, dataset.cache_directory)
    simulator.snapshot = replace(simulator.snapshot, state=state_path.read_bytes())
    return simulator.evaluate(select_evaluated_banks(simulator.bank_ids)).mean_average_precision


def evaluate_checkpoints(
    score: Callable[[Path], float], run_path: Path, interval: int, started_at: float
) -> Iterator[ClusterCheckpoint]:
    """Score the state of every `interval`th round, which the coordinators have retained."""
    directory = RunDirectory(run_path)
    commit_times = read_commit_times(run_path, clock="time")
    charges = list(iterate_events(run_path, Role.CLIENT, "bytes_sent"))
    records = CommitHistory(directory).read_new_records()[interval::interval]
    state_paths = [
        directory.get_state_directory(Role.COORDINATOR, record.replicas[0])
        / BLOB_DIRECTORY_NAME
        / record.state
        for record in records
    ]
    for record, average_precision in zip(records, map_in_processes(score, state_paths), strict=True):
        uploaded_bytes = Counter()
        for charge in charges:
            if charge["time"] <= commit_times[record.round]:
                uploaded_bytes[charge["node"]] += charge["byte_count"]
        yield ClusterCheckpoint(
            round=record.round,
            wall_seconds=commit_times[record.round] - started_at,
            busiest_bytes=max(uploaded_bytes.values()),
            total_bytes=uploaded_bytes.total(),
            average_precision=average_precision,
        )


def print_hours(run_path: Path, started_at: float, dataset: Dataset, criteria: UsefulnessCriteria) -> None:
    """Print a run that began at wall time `started_at`; exit with code 1 if no checkpoint is useful."""
    run = load_run(RunDirectory(run_path).config_path)
    score = partial(score_state, dataset, run.training)
    checkpoints = list(evaluate_checkpoints(score, run_path, run.retention.checkpoint_interval, started_at))
    parameter_count = get_parameter_count(run.training, run.schema)
    hours = {
        point: compute_hours(point.wall_seconds, point.busiest_bytes, parameter_count)
        for point in checkpoints
    }
    print_stages(run_path)
    print_table(
        f"{len(run.banks)} banks, {run.training.model} model, {run.budget.window_seconds:g} s budget window",
        ["round", "wall seconds", "busiest bank's MB", "hours", "mean AP", "gap closed", "best baseline"],
        [
            (
                point.round,
                f"{point.wall_seconds:.1f}",
                f"{point.busiest_bytes / 1e6:.3f}",
                f"{hours[point]:.4f}",
                f"{point.average_precision:.3f}",
                f"{criteria.compute_gap_share(point.average_precision):.0%}",
                f"{criteria.get_baseline_precision(point.total_bytes):.3f}",
            )
            for point in checkpoints
        ],
    )
    print(f"\nAudit: {api.audit_run(run_path).verdict}")
    useful = [
        point for point in checkpoints if criteria.is_useful(point.average_precision, point.total_bytes)
    ]
    if not useful:
        raise SystemExit(f"The model is not useful within {run.rounds.count} rounds")
    print(f"\nHours to a useful model: {hours[useful[0]]:.4f} (round {useful[0].round})")


def create_churn_schedule(churn: str, dataset: Dataset) -> api.FaultSchedule:
    """Return the faults of a scenario of `benchmarks.learning.churn`. A dropout sends half of its upload."""
    long_rate = DROPOUT_RATE * LONG_ABSENCE_SHARE
    faults = {
        "none": (),
        "dropout": (
            Dropout(probability=long_rate, duration_rounds=ABSENCE_ROUNDS),
            Dropout(probability=(DROPOUT_RATE - long_rate) / (1 - long_rate)),
        ),
        # Without a delay, the leader would wait for the last of these banks to be started and killed.
        "region": (
            Kill(
                target=tuple(list_absent_region(dataset)), delay_seconds=1e-3, duration_rounds=ABSENCE_ROUNDS
            ),
        ),
    }
    return api.FaultSchedule(seed=dataset.seed, faults=faults[churn])


@click.command(context_settings={"show_default": True})
@click.option("--banks", "bank_count", type=click.IntRange(min=2), default=REFERENCE_BANK_COUNT)
@click.option("--regime", type=click.Choice(list(REGIMES)), default="typical")
@click.option("--seed", default=0, help="Of the data and of the training.")
@click.option("--model", type=click.Choice(["small", "full"]), default="small")
@click.option("--economical", "is_economical", is_flag=True, help="A smaller cohort and fewer bits.")
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(min=FIRST_TIMED_ROUND + 2),
    default=api.RoundSettings().count,
)
@click.option("--interval", type=click.IntRange(min=2), default=5, help="Rounds between checkpoints.")
@click.option("--budget-window", "window_seconds", default=SHORT_WINDOW_SECONDS, help="3600 is the real one.")
@click.option(
    "--churn",
    type=click.Choice(["none", "dropout", "region"]),
    help="Any value sends all traffic through the fault injector, so compare with `none`.",
)
@output_option
def main(
    bank_count: int,
    regime: str,
    seed: int,
    model: str,
    is_economical: bool,
    round_count: int,
    interval: int,
    window_seconds: float,
    churn: str | None,
    output_directory: Path | None,
) -> None:
    """Print quality and hours at each checkpoint; exit with code 1 if none is useful."""
    dataset = Dataset(regime, seed, bank_count)
    dataset.generate()
    criteria = load_criteria(dataset, model)
    setup = Method("default", is_economical).get_setup("global")
    settings = api.SimulationSettings(
        training=setup.apply(api.TrainingSettings(model=model, seed=seed)),
        rounds=api.RoundSettings(count=round_count, cohort_size=min(setup.cohort_size, bank_count)),
        budget=api.BudgetSettings(window_seconds=window_seconds),
        retention=api.RetentionSettings(checkpoint_interval=interval),
    )
    faults = create_churn_schedule(churn, dataset) if churn else None
    with open_output(output_directory) as directory:
        started_at = time.time()
        api.simulate(
            dataset.directory, directory / "run", settings, faults=faults, listener=ConsoleListener()
        )
        print(f"\n{count_cores()} cores")
        print_hours(directory / "run", started_at, dataset, criteria)


if __name__ == "__main__":
    main()
