"""One training run in the simulator, and the quality that it reaches over its rounds.

python -m benchmarks.learning.runs real-typical-100 typical-100-20 --set head=local --rounds 80
"""

import os
import statistics
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import click
import msgspec
import numpy as np

from benchmarks.learning.expected_precision import measure_expected_precision
from benchmarks.learning.parallel import map_banks, run_parallel_round
from benchmarks.learning.reporting import map_in_processes
from benchmarks.learning.scores import PackedScores, evaluate_scores, pack_scores, read_test_labels
from benchmarks.learning.storage import Dataset, load_or_compute, parse_dataset
from fallowmere.bilevel.registry import complete_options
from fallowmere.concurrency import count_cores
from fallowmere.data.files.layout import TEST, list_banks, require_table
from fallowmere.data.reader import iterate_rows
from fallowmere.generator.settings import REGIMES
from fallowmere.protocol.settings import DEFAULT_COHORT_SIZE, is_final_round
from fallowmere.training.blobs import SharedModel
from fallowmere.training.quality import Quality
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

COHORT_SIZE = DEFAULT_COHORT_SIZE
EVALUATED_ROUNDS = (20, 40, 60, 80)
# This share of the banks that drop out stay absent for `ABSENCE_ROUNDS`; the others return at once.
LONG_ABSENCE_SHARE, ABSENCE_ROUNDS = 1 / 3, 50

T = TypeVar("T")


class Checkpoint(msgspec.Struct, frozen=True):
    """A run after `round_count` rounds, the first of which fits the scaling.

    Attributes:
        busiest_bytes: The most payload bytes that one bank has sent.
        bank_seconds: The median over the rounds of the simulator's CPU time for each contributor. It
            includes the servers' work, so it is an upper bound on the time of a bank.
        scores: The scores of the test rows, in the last checkpoint of a run only.
        expected_precision: The mean of `benchmarks.learning.expected_precision`, on generated data.
    """

    round_count: int
    busiest_bytes: int
    bank_seconds: float
    quality: Quality
    scores: PackedScores = {}
    expected_precision: float | None = None

    @property
    def average_precision(self) -> float:
        """The mean average precision over the evaluated banks."""
        return self.quality.mean_average_precision


class Run(msgspec.Struct, frozen=True):
    """What to train, and after which rounds to evaluate it.

    Attributes:
        stops_itself: Whether the algorithm ends the run. Otherwise the last of `evaluated_rounds` does.
        dropout_rate: The share of each cohort that drops out and is not replaced.
        omits_misconfigured: Whether the banks that the `misconfigured` regime affects never take part.
    """

    dataset: Dataset
    settings: TrainingSettings
    evaluated_rounds: tuple[int, ...] = EVALUATED_ROUNDS
    cohort_size: int = COHORT_SIZE
    stops_itself: bool = False
    dropout_rate: float = 0.0
    omits_misconfigured: bool = False


def create_run(dataset: Dataset, evaluated_rounds: tuple[int, ...] = (), **settings: object) -> Run:
    """Return a run with `settings` and otherwise the defaults, which stops itself if no rounds are given."""
    model = {"model": "full"} if dataset.is_real_size else {}
    training = msgspec.convert({"seed": dataset.seed} | model | settings, TrainingSettings)
    return Run(dataset, training, evaluated_rounds or EVALUATED_ROUNDS, stops_itself=not evaluated_rounds)


def list_misconfigured_banks(bank_ids: Sequence[str]) -> list[str]:
    """Return those of a consortium's banks that have a wrong label column in the `misconfigured` regime."""
    return [name for index, name in enumerate(bank_ids) if REGIMES["misconfigured"].is_misconfigured(index)]


def create_simulator(run: Run) -> Simulator:
    """Return the simulator of `run`, with the size-dependent defaults that `simulate` gives a baseline."""
    options = complete_options(
        run.settings.algorithm,
        run.settings.options,
        round_count=run.evaluated_rounds[-1],
        bank_count=len(list_banks(run.dataset.directory)),
    )
    settings = msgspec.structs.replace(run.settings, options=options)
    round_count = None if run.stops_itself else run.evaluated_rounds[-1]
    return Simulator(
        settings,
        run.dataset.directory,
        run.dataset.cache_directory,
        round_count=round_count,
        is_masked=True,
        has_trees=run.stops_itself,
        cohort_size=min(run.cohort_size, len(list_banks(run.dataset.directory))),
    )


def evaluate_bank(
    simulator: Simulator, dataset: Dataset, model: SharedModel, bank_id: str
) -> tuple[np.ndarray, float | None]:
    """Return the scores that a bank gives its test rows and, on generated data, its expected precision."""
    parameters = simulator.clients[bank_id].personalize_model(model, simulator.private_states.get(bank_id))

    def score_table(path: Path) -> np.ndarray:
        batches = iterate_rows(path, simulator.schema, model.scaling, with_label=True)
        return np.concatenate([simulator.learner.model.score(parameters, rows) for rows in batches])

    scores = score_table(require_table(dataset.directory / bank_id, TEST))
    if dataset.regime not in REGIMES:
        return scores, None
    return scores, measure_expected_precision(dataset, simulator.bank_ids.index(bank_id), score_table)


def get_cpu_seconds() -> float:
    """Return the CPU time of this process and of its finished children."""
    return sum(os.times()[:4])


def iterate_checkpoints(run: Run, simulator: Simulator, worker_count: int = 1) -> Iterator[Checkpoint]:
    """Train `simulator`, and yield a checkpoint after each evaluated round and after the last round."""
    rng, bank_seconds, is_final = np.random.default_rng(run.settings.seed), [], False
    omitted = list_misconfigured_banks(simulator.bank_ids) if run.omits_misconfigured else []
    return_rounds, labels = dict.fromkeys(omitted, np.inf), read_test_labels(run.dataset)
    while not is_final:
        absent, cohort = {name for name, due in return_rounds.items() if simulator.round < due}, []
        for bank_id in simulator.draw_cohort(run.cohort_size, absent=absent):
            if rng.random() >= run.dropout_rate:
                cohort.append(bank_id)
            elif rng.random() < LONG_ABSENCE_SHARE:
                return_rounds[bank_id] = simulator.round + ABSENCE_ROUNDS
        start_time = get_cpu_seconds()
        metrics = run_parallel_round(simulator, cohort, worker_count)
        bank_seconds.append((get_cpu_seconds() - start_time) / len(cohort))
        round_limit = None if run.stops_itself else run.evaluated_rounds[-1]
        is_final = is_final_round(round_limit, simulator.round, metrics)
        if is_final or simulator.round in run.evaluated_rounds:
            score_bank = partial(evaluate_bank, simulator, run.dataset, simulator.get_model())
            results = map_banks(score_bank, list(labels), worker_count)
            scores = {bank_id: values for bank_id, (values, _) in results.items()}
            precisions = [precision for _, precision in results.values() if precision is not None]
            yield Checkpoint(
                simulator.round,
                max(simulator.uploaded_bytes.values()),
                statistics.median(bank_seconds),
                evaluate_scores(labels, scores),
                pack_scores(scores) if is_final else {},
                statistics.fmean(precisions) if precisions else None,
            )


def measure_run(run: Run, worker_count: int = 1) -> list[Checkpoint]:
    """Return the checkpoints of `run`, from disk if it has been measured."""
    return load_or_compute(
        "runs",
        run,
        list[Checkpoint],
        lambda: list(iterate_checkpoints(run, create_simulator(run), worker_count)),
    )


def map_runs(function: Callable[..., T], runs: Sequence[Run]) -> list[T]:
    """Return `function(run, worker_count)` of each run. Runs differ in length, so they share the cores."""
    worker_count = min(count_cores(), max(3 * count_cores() // len(runs), 1))
    return map_in_processes(partial(function, worker_count=worker_count), runs)


def find_best_checkpoint(checkpoints: Sequence[Checkpoint]) -> Checkpoint:
    """Return the checkpoint with the highest mean average precision."""
    return max(checkpoints, key=lambda checkpoint: checkpoint.average_precision)


def print_run(run: Run, worker_count: int) -> None:
    """Train `run` and print a line for each checkpoint. Nothing is stored."""
    for checkpoint in iterate_checkpoints(run, create_simulator(run), worker_count):
        expected = checkpoint.expected_precision
        print(
            f"{run.dataset.name} round {checkpoint.round_count}: AP {checkpoint.average_precision:.4f}, "
            f"{'' if expected is None else f'expected AP {expected:.4f}, '}"
            f"p10 {checkpoint.quality.p10_average_precision:.4f}, "
            f"{checkpoint.bank_seconds:.3f} s for each bank and round, "
            f"busiest bank {checkpoint.busiest_bytes / 1e6:.2f} MB",
            flush=True,
        )


def parse_assignments(assignments: Sequence[str]) -> dict[str, object]:
    """Return the table of `NAME=VALUE` arguments. A value that is not JSON is a string."""
    table = dict(assignment.split("=", 1) for assignment in assignments)
    for name, text in table.items():
        with suppress(msgspec.DecodeError):
            table[name] = msgspec.json.decode(text)
    return table


@click.command(context_settings={"show_default": True})
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
@click.option("--set", "settings", multiple=True, metavar="NAME=VALUE", help="A setting of [training].")
@click.option("--option", "options", multiple=True, metavar="NAME=VALUE", help="An option of the algorithm.")
@click.option("--rounds", "round_count", type=int, help="By default the algorithm ends the run.")
@click.option("--evaluate", "evaluated_rounds", multiple=True, default=EVALUATED_ROUNDS, metavar="ROUND")
@click.option("--cohort", "cohort_size", default=COHORT_SIZE)
@click.option("--dropout", "dropout_rate", default=0.0)
@click.option("--omit-misconfigured", "omits_misconfigured", is_flag=True)
def main(
    datasets: Sequence[Dataset],
    settings: Sequence[str],
    options: Sequence[str],
    round_count: int | None,
    evaluated_rounds: tuple[int, ...],
    **scenario: float,
) -> None:
    """Print the quality by round on each of DATASETS, which are named [real-]REGIME-SEED[-BANK_COUNT]."""
    table, runs = parse_assignments(settings) | {"options": parse_assignments(options)}, []
    if round_count:
        evaluated_rounds = (*(count for count in evaluated_rounds if count < round_count), round_count)
    for dataset in datasets:
        dataset.generate()
        run = create_run(dataset, evaluated_rounds, **table)
        runs.append(msgspec.structs.replace(run, stops_itself=not round_count, **scenario))
    map_runs(print_run, runs)


if __name__ == "__main__":
    main()
