"""Trains the default algorithm with plain and with masked uploads, and compares bytes, times and quality.

Usage: python -m benchmarks.privacy.masking DATASET... [--replicas N] [--rounds N]

A data set is named as in `benchmarks.learning`. Every masked upload passes the real checks, seal and release.
Runs are stored; delete `results/masking` after a change of the code.
"""

import random
import statistics
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from unittest.mock import patch

import click
import msgspec

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.runs import create_run, iterate_checkpoints
from benchmarks.learning.storage import Dataset, load_or_compute, parse_dataset
from benchmarks.privacy.masked_round import MaskedRound
from fallowmere.masking.fixed_point import encode_upload
from fallowmere.masking.layout import MaskedLayout
from fallowmere.protocol.groups import GroupSelector, assign_groups, choose_group_size
from fallowmere.protocol.settings import DEFAULT_COHORT_SIZE
from fallowmere.stages.masked_rounds import OVERFLOW_METRIC
from fallowmere.training import client
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator


class Trial(msgspec.Struct, frozen=True):
    """One run."""

    dataset: Dataset
    settings: TrainingSettings
    is_masked: bool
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
    """Sends the uploads of masked rounds through the masks, the checks, the seal and the release."""

    def __init__(self, trial: Trial) -> None:
        dataset = trial.dataset
        super().__init__(
            trial.settings, dataset.directory, dataset.cache_directory, is_masked=trial.is_masked
        )
        self.overflow_count = self.rejection_count = 0
        self.milliseconds: defaultdict[str, list[float]] = defaultdict(list)
        self.byte_counts: defaultdict[str, list[float]] = defaultdict(list)
        self._trial = trial
        if trial.has_groups:
            rng = random.Random(trial.settings.seed)
            groups = assign_groups((), self.bank_ids, choose_group_size(DEFAULT_COHORT_SIZE), rng)
            self._selector = GroupSelector(rng, groups)

    def run_masked_round(self, cohort: Sequence[str]) -> dict[str, float]:
        """Commit a round like `run_round`, and check that the unmasked sum is the one that it merges."""
        if not self.result.layout.is_masked:
            return self.run_round(cohort)
        layout, view = MaskedLayout(self.result.layout), self.get_view()
        masked_round = MaskedRound(layout, self.round, self._trial.replica_count, self._trial.settings.seed)

        def time_encoding(*arguments, **keywords):
            start_seconds = time.thread_time()
            encoded = encode_upload(*arguments, **keywords)
            masked_round.seconds["bank, encoding"].append(time.thread_time() - start_seconds)
            return encoded

        with patch.object(client, "encode_upload", time_encoding):
            results = [self.train_bank(bank_id, view) for bank_id in cohort]
        for bank_id, (encoded, _) in zip(cohort, results, strict=True):
            masker, start_seconds = masked_round.create_masker(bank_id), time.thread_time()
            masked = masker.mask_encoded(masked_round.context, encoded)
            masked_round.seconds["bank, masking"].append(time.thread_time() - start_seconds)
            masked_round.receive_upload(masked)
        total, commit_sum = masked_round.unmask_total().total, self.commit_sum

        def commit_unmasked_sum(expected):
            assert total.to_bytes() == expected.to_bytes()
            return commit_sum(total)

        with patch.object(self, "commit_sum", commit_unmasked_sum):
            metrics = self.run_round(cohort, results)
        self.overflow_count += OVERFLOW_METRIC in metrics
        self.rejection_count += len(masked_round.verifier.rejections)
        self.byte_counts["payload"].append(layout.payload_size)
        for name, seconds in masked_round.seconds.items():
            self.milliseconds[name].append(1000 * statistics.fmean(seconds))
        for name, counts in masked_round.byte_counts.items():
            self.byte_counts[name].append(statistics.fmean(counts))
        return metrics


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
def main(datasets, model, replica_count, max_rounds, training_seed, has_groups) -> None:
    options = {"max_rounds": max_rounds} if max_rounds else {}
    trials = []
    for dataset in datasets:
        dataset.generate()
        seed = dataset.seed if training_seed is None else training_seed
        settings = TrainingSettings(model=model, seed=seed, options=options)
        trials += Trial(dataset, settings, False), Trial(dataset, settings, True, replica_count, has_groups)
    results = map_in_processes(load_result, trials)
    print_results(datasets, results[::2], results[1::2])


if __name__ == "__main__":
    main()
