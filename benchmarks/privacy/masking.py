"""Trains the default algorithm with plain and with masked uploads, and compares bytes, times and quality.

Usage: python -m benchmarks.privacy.masking DATASET... [--replicas N] [--rounds N] [--set NAME=VALUE]...

A data set is named as in `benchmarks.learning`. Every masked upload passes the real checks, seal and release.
Round 1 is plain in both runs. Runs are stored; delete `results/masking` after a change of the code.
"""

import random
import statistics
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from unittest.mock import patch

import click
import msgspec
import numpy as np

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.runs import create_run, iterate_checkpoints
from benchmarks.learning.storage import Dataset, load_or_compute, parse_dataset
from benchmarks.privacy.masked_round import MaskedRound
from fallowmere.bilevel.problem import EMBEDDING, HEAD
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.data.vocabulary import TOKENS
from fallowmere.masking.groups import GroupSelector, assign_groups, choose_group_size
from fallowmere.masking.planning import PlanSettings, plan_layout, update_estimates
from fallowmere.masking.rows import update_row_scores
from fallowmere.models.fraud.model import EFFECTS
from fallowmere.privacy.census import TOKEN_SEGMENT
from fallowmere.protocol.settings import DEFAULT_COHORT_SIZE
from fallowmere.stages import bilevel
from fallowmere.training import client
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator


class Trial(msgspec.Struct, frozen=True):
    """One run. Without `plan`, its uploads are plain."""

    dataset: Dataset
    settings: TrainingSettings
    plan: PlanSettings | None
    replica_count: int = 3
    has_groups: bool = False


class Result(msgspec.Struct, frozen=True):
    """What a `Trial` measured. `milliseconds` and `byte_counts` have the mean of each round."""

    average_precision: float
    round_count: int
    busiest_bytes: int
    overflow_count: int = 0
    rejection_count: int = 0
    milliseconds: dict[str, list[float]] = {}
    byte_counts: dict[str, list[float]] = {}


class MaskedSimulator(Simulator):
    """Replaces the codec of every round after the first."""

    def __init__(self, trial: Trial) -> None:
        super().__init__(trial.settings, trial.dataset.directory, trial.dataset.cache_directory)
        self.overflow_count = self.rejection_count = 0
        self.milliseconds: defaultdict[str, list[float]] = defaultdict(list)
        self.byte_counts: defaultdict[str, list[float]] = defaultdict(list)
        self._trial = trial
        self._estimates: dict[str, float] = {}
        self._row_scores: dict[str, np.ndarray] = {}
        self._masked_round: MaskedRound | None = None
        if trial.has_groups:
            rng = random.Random(trial.settings.seed)
            groups = assign_groups((), self.bank_ids, choose_group_size(DEFAULT_COHORT_SIZE), rng)
            self._selector = GroupSelector(rng, groups)

    def run_masked_round(self, cohort: Sequence[str]) -> dict[str, float]:
        """Commit a round like `run_round`, with the masked sum in place of the plain one."""
        self._masked_round = None
        if self._trial.plan is None or TOKEN_SEGMENT in [item.name for item in self.result.layout.segments]:
            return self.run_round(cohort)
        layout = plan_layout(
            self.result.layout, self.round, self._trial.plan, self._estimates, self._get_row_scores()
        )
        masked_round = MaskedRound(layout, self.round, self._trial.replica_count, self._trial.settings.seed)
        encode_payload = client.encode_payload

        def encode_both(*arguments):
            masked_round.receive_upload(
                masked_round.mask_upload(str(len(masked_round.seconds["bank"])), arguments[1])
            )
            return encode_payload(*arguments)

        self._masked_round, uploaded_bytes = masked_round, self.uploaded_bytes.copy()
        with patch.object(client, "encode_payload", encode_both):
            metrics = self.run_round(cohort)
        for bank in self.uploaded_bytes - uploaded_bytes:
            self.uploaded_bytes[bank] = uploaded_bytes[bank] + masked_round.byte_counts["upload"][0]
        self.rejection_count += len(masked_round.verifier.rejections)
        for name, seconds in masked_round.seconds.items():
            self.milliseconds[name].append(1000 * statistics.fmean(seconds))
        for name, counts in masked_round.byte_counts.items():
            self.byte_counts[name].append(statistics.fmean(counts))
        return metrics

    def commit_sum(self, total: IntegerSum) -> dict[str, float]:
        if self._masked_round is None:
            return super().commit_sum(total)
        self.byte_counts["plain upload"].append(total.layout.payload_size)
        masked_total, assess_sum = self._masked_round.unmask_total().total, bilevel.assess_sum
        mean_norms = masked_total.measure_mean_norms()
        self._estimates = update_estimates(self._estimates, mean_norms)
        self.overflow_count += None in mean_norms.values()
        for name, rows in masked_total.decode().items():
            if name in self._row_scores and masked_total.is_usable:
                self._row_scores[name] = update_row_scores(self._row_scores[name], rows)

        def assess_masked_sum(*arguments):
            assessment = assess_sum(*arguments)
            return assessment._replace(is_usable=assessment.is_usable and masked_total.is_usable)

        with patch.object(bilevel, "assess_sum", assess_masked_sum):
            return super().commit_sum(masked_total)

    def _get_row_scores(self) -> dict[str, np.ndarray]:
        """Return a score for each row in use. The category tables share their rows, and so their scores."""
        if not self._row_scores:
            category_count = len(self.state.scaling[TOKENS]) + len(self.schema.categorical)
            counts = {EFFECTS: category_count, HEAD: 1 + len(self.state.scaling["segment_buckets"])}
            self._row_scores = {name: np.zeros(count, np.float32) for name, count in counts.items()}
        return self._row_scores | {EMBEDDING: self._row_scores[EFFECTS]}


def measure_trial(trial: Trial) -> Result:
    """Train until the algorithm stops."""
    simulator = MaskedSimulator(trial)
    run = msgspec.structs.replace(create_run(trial.dataset), settings=trial.settings, evaluated_rounds=())
    with patch(
        "benchmarks.learning.runs.run_parallel_round",
        lambda _, cohort, __: simulator.run_masked_round(cohort),
    ):
        (checkpoint,) = iterate_checkpoints(run, simulator)
    return Result(
        checkpoint.average_precision,
        checkpoint.round_count,
        checkpoint.busiest_bytes,
        simulator.overflow_count,
        simulator.rejection_count,
        dict(simulator.milliseconds),
        dict(simulator.byte_counts),
    )


def load_result(trial: Trial) -> Result:
    """Return the result of `trial`, from disk if it has been measured."""
    return load_or_compute("masking", trial, Result, partial(measure_trial, trial))


def print_results(datasets: Sequence[Dataset], plain: Sequence[Result], masked: Sequence[Result]) -> None:
    """Print the quality of each data set, and the costs over all their rounds."""
    changes = [
        after.average_precision / before.average_precision - 1
        for before, after in zip(plain, masked, strict=True)
    ]
    print_table(
        f"Plain / masked; change of AP: {format_range(changes, '+.2%')}",
        ("data", "AP", "rounds", "busiest bank, MB", "overflows", "rejected uploads"),
        (
            (
                dataset.name,
                f"{before.average_precision:.4f} / {after.average_precision:.4f}",
                f"{before.round_count} / {after.round_count}",
                f"{before.busiest_bytes / 1e6:.2f} / {after.busiest_bytes / 1e6:.2f}",
                after.overflow_count,
                after.rejection_count,
            )
            for dataset, before, after in zip(datasets, plain, masked, strict=True)
        ),
    )
    for title, field, divisor in (
        ("kB", "byte_counts", 1000),
        ("CPU ms, for one upload unless stated", "milliseconds", 1),
    ):
        rows = []
        for name in getattr(masked[0], field):
            values = [value / divisor for result in masked for value in getattr(result, field)[name]]
            rows.append((name, f"{statistics.median(values):.2f}", format_range(values, ".2f")))
        print_table(title, ("", "median of the rounds", "mean (range)"), rows)


@click.command(help=__doc__)
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
@click.option("--model", default="full")
@click.option("--replicas", "replica_count", default=3)
@click.option("--rounds", "max_rounds", type=int, help="The algorithm's max_rounds.")
@click.option("--training-seed", type=int, help="By default the seed of each data set.")
@click.option("--groups", "has_groups", is_flag=True, help="The masked run selects banks in fixed groups.")
@click.option("--set", "assignments", multiple=True, help="A field of PlanSettings, as NAME=VALUE.")
def main(datasets, model, replica_count, max_rounds, training_seed, has_groups, assignments) -> None:
    options = {"max_rounds": max_rounds} if max_rounds else {}
    trials = []
    for dataset in datasets:
        dataset.generate()
        seed = dataset.seed if training_seed is None else training_seed
        settings = TrainingSettings(model=model, seed=seed, options=options)
        fields = dict(assignment.split("=") for assignment in assignments)
        count = min(dataset.bank_count, DEFAULT_COHORT_SIZE)
        plan = msgspec.convert({"contributor_count": count} | fields, PlanSettings, strict=False)
        trials += Trial(dataset, settings, None), Trial(dataset, settings, plan, replica_count, has_groups)
    results = map_in_processes(load_result, trials)
    print_results(datasets, results[::2], results[1::2])


if __name__ == "__main__":
    main()
