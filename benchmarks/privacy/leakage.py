"""Plays a passive aggregator, coordinator and other bank against a default run, for docs/security.md.

Usage: python -m benchmarks.privacy.leakage [--model small|full] [--banks N] [--min-rows N] [--seed S]...
"""

import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.privacy.count_attacks import describe_segment, measure_estimates
from benchmarks.privacy.data import CARD_COLUMN, MERCHANT_COLUMN, BankTruth, Tally, generate_banks, read_truth
from benchmarks.privacy.label_attacks import (
    UNKNOWN_ROW,
    Candidates,
    match_profiles,
    match_ranks,
    measure_guesses,
)
from benchmarks.privacy.membership import MembershipAttack
from benchmarks.privacy.recording import RecordedRound, RecordedRun
from fallowmere.generator import GeneratorSettings
from fallowmere.protocol.settings import DEFAULT_COHORT_SIZE
from fallowmere.training.settings import TrainingSettings

CATEGORY_TABLES = ("embedding", "effects")
CENSUS_SEGMENT = "category_census"
TARGET_BANK_COUNT = 40
MEMBERSHIP_BANK_COUNT = 20

Results = dict[tuple[str, ...], dict[str, float | str]]
"""The figures of each row of a table, by the row's leading cells."""


@dataclass(frozen=True)
class Trial:
    """One run on fresh data in `directory`."""

    generator: GeneratorSettings
    training: TrainingSettings
    round_count: int
    directory: Path


class Observations:
    """What the servers have seen so far. One aggregator is assumed to serve all banks."""

    def __init__(self) -> None:
        self.uploaded_rows: dict[str, dict[str, list[Tally]]] = defaultdict(lambda: defaultdict(list))
        self.summed_rows: dict[str, dict[str, list[Tally]]] = defaultdict(lambda: defaultdict(list))
        self.censuses: dict[str, Tally] = {}
        self._features = defaultdict(lambda: defaultdict(list))

    def observe_round(self, recorded: RecordedRound) -> None:
        """Attribute each upload, and the cohort's sum, to the banks that took part."""
        total_features = self._describe_segments(recorded.total)
        for bank, upload in recorded.uploads.items():
            for observer, features in (
                ("aggregator", self._describe_segments(upload)),
                ("coordinator", total_features),
            ):
                for name, value in features.items():
                    self._features[observer, bank][name].append(value)
            if CENSUS_SEGMENT in upload:
                self.censuses[bank] = upload[CENSUS_SEGMENT]
            for name in upload.keys() & CATEGORY_TABLES:
                self.uploaded_rows[name][bank].append(upload[name])
                self.summed_rows[name][bank].append(recorded.total[name])

    def get_features(self, observer: str, bank: str) -> dict[str, float]:
        """Return the first and the mean value of each statistic, and those of the accumulated tables."""
        features = {}
        for name, values in self._features[observer, bank].items():
            features |= {f"first {name}": values[0], f"mean {name}": np.mean(values)}
        for name, tallies in (self.uploaded_rows if observer == "aggregator" else self.summed_rows).items():
            features |= describe_segment(f"accumulated {name}", Tally.from_tallies(tallies[bank]))
        return features

    @staticmethod
    def _describe_segments(segments) -> dict[str, float]:
        return {key: value for item in segments.items() for key, value in describe_segment(*item).items()}


def measure_activity(tallies: list[Tally]) -> Tally:
    """Return how often each row occurs in `tallies`, with the rank of its size to break ties."""
    sizes = (np.abs(tally.sums).sum(1) for tally in tallies)
    weights = [1 + size.argsort().argsort() / max(len(size), 1) for size in sizes]
    return Tally.from_entries(np.concatenate([tally.keys for tally in tallies]), np.concatenate(weights))


def attack_table(run: RecordedRun, seen: Observations, name: str, truths: dict[str, BankTruth]) -> Results:
    """Return the success of each observer and method on the table `name`."""
    row_count, banks, all_truths = run.table_row_counts[name], list(truths), list(truths.values())
    targets = banks[:TARGET_BANK_COUNT]
    model = run.simulator.get_model()
    vocabulary, column_count = (
        getattr(model.scaling, "vocabulary", None),
        len(run.simulator.schema.categorical),
    )

    def find_rows_by_hash(hashes: np.ndarray) -> np.ndarray:
        return hashes.astype(np.int64) % row_count

    def find_rows_by_key(hashes: np.ndarray) -> np.ndarray:
        if vocabulary is None:
            return find_rows_by_hash(hashes)
        ids = vocabulary.encode_hashes(hashes[:, None])[:, 0].astype(np.int64)
        return np.where(ids == 0, UNKNOWN_ROW, (ids - 1 + column_count) % row_count)

    uploads, sums = (
        [Tally.from_tallies(rows[name][bank]) for bank in targets]
        for rows in (seen.uploaded_rows, seen.summed_rows)
    )
    activities = []
    for bank in banks:
        ids = run.find_census_ids(seen.censuses[bank].keys) if bank in seen.censuses else np.zeros(0, np.intp)
        listed = Tally.from_entries(ids % row_count)
        activities.append(Tally.from_tallies([measure_activity(seen.uploaded_rows[name][bank]), listed]))
    round_sums = list({id(tally): tally for bank in banks for tally in seen.summed_rows[name][bank]}.values())
    final_table = Tally(np.arange(row_count), model.parameters[name].reshape(row_count, -1))
    attacks = {
        ("aggregator", "public hash"): (uploads, find_rows_by_hash),
        ("aggregator", "frequency ranks"): (uploads, match_ranks(Tally.from_tallies(activities), all_truths)),
        ("aggregator", "frequency profiles"): (uploads, match_profiles(activities, all_truths)),
        ("coordinator", "public hash"): (sums, find_rows_by_hash),
        ("coordinator", "frequency ranks"): (sums, match_ranks(measure_activity(round_sums), all_truths)),
        ("another bank", "final model"): ([final_table] * len(targets), find_rows_by_key),
        ("aggregator and a bank", "the key"): (uploads, find_rows_by_key),
    }
    merchants = np.unique(np.concatenate([truth.held_values[MERCHANT_COLUMN] for truth in all_truths]))
    candidates = {
        "merchants": [Candidates.from_truth(merchants, truths[bank]) for bank in targets],
        "cards": [
            Candidates.from_truth(truths[bank].held_values[CARD_COLUMN], truths[bank]) for bank in targets
        ],
    }
    return {
        (kind, name, *attack): measure_guesses(entries, *arguments)
        for kind, entries in candidates.items()
        for attack, arguments in attacks.items()
    }


def attack_counts(seen: Observations, truths: dict[str, BankTruth]) -> Results:
    """Return the error of each server's estimates."""
    quantities = {
        "fraud count": [max(truth.fraud_count, 1) for truth in truths.values()],
        "trusted fraud count": [max(truth.trusted_fraud_count, 1) for truth in truths.values()],
        "fraud rate": [max(truth.fraud_rate, 1e-5) for truth in truths.values()],
    }
    results = {}
    for observer in ("aggregator", "coordinator"):
        features = [seen.get_features(observer, bank) for bank in truths]
        for quantity, values in quantities.items():
            results[observer, quantity] = measure_estimates(features, np.array(values))
    return results


def run_trial(trial: Trial) -> tuple[Results, Results, Results]:
    """Return the results of the label, the count and the membership attacks."""
    data_directory = trial.directory / "data"
    if not data_directory.exists():
        generate_banks(data_directory, trial.generator)
    with tempfile.TemporaryDirectory() as cache_directory:
        run, seen = RecordedRun(trial.training, data_directory, Path(cache_directory)), Observations()
        banks = run.simulator.bank_ids
        seen.observe_round(run.run_round(DEFAULT_COHORT_SIZE, set()))
        membership = MembershipAttack(run.simulator, data_directory, banks[:MEMBERSHIP_BANK_COUNT])
        for _ in range(trial.round_count - 1):
            recorded = run.run_round(DEFAULT_COHORT_SIZE, membership.banks)
            seen.observe_round(recorded)
            membership.observe_round(recorded)
    contributors = sorted(set().union(*seen.uploaded_rows.values()))
    truths = {bank: read_truth(data_directory / bank, run.simulator.schema) for bank in contributors}
    labels = {}
    for name in sorted(seen.uploaded_rows):
        labels |= attack_table(run, seen, name, truths)
    areas = {
        (observer,): {"mean": np.mean(values), "worst bank": max(values)}
        for observer, values in membership.compute_areas().items()
    }
    return labels, attack_counts(seen, truths), areas


def print_results(title: str, header: tuple[str, ...], trials: tuple[Results, ...]) -> None:
    """Print the mean and the range of each figure over `trials`, and each text of the first."""
    rows = [
        [
            *key,
            *(
                value
                if isinstance(value, str)
                else format_range([trial[key][name] for trial in trials], ".2f")
                for name, value in figures.items()
            ),
        ]
        for key, figures in trials[0].items()
    ]
    print_table(title, (*header, *next(iter(trials[0].values()))), rows)


@click.command(help=__doc__)
@click.option("--model", default="full")
@click.option("--head", help="Default: that of the product.")
@click.option("--banks", "bank_count", default=120)
@click.option("--min-rows", default=5_000)
@click.option("--rounds", "round_count", default=21)
@click.option("--seed", "seeds", type=int, multiple=True, default=(201, 202, 203))
@click.option("--directory", type=click.Path(path_type=Path), help="Keeps the data for another run.")
def main(
    model: str,
    head: str | None,
    bank_count: int,
    min_rows: int,
    round_count: int,
    seeds: tuple[int, ...],
    directory: Path | None,
) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        trials = [
            Trial(
                GeneratorSettings(bank_count=bank_count, min_rows=min_rows, seed=seed, test_frauds=1),
                TrainingSettings(model=model, seed=seed, **({"head": head} if head else {})),
                round_count,
                Path(directory or temporary_directory, f"{bank_count}-{min_rows}-{seed}"),
            )
            for seed in seeds
        ]
        labels, counts, areas = zip(*map_in_processes(run_trial, trials), strict=True)
    print_results("Share of 50 guesses with a fraud label", ("values", "table", "observer", "method"), labels)
    print_results("Factor by which an estimate is wrong", ("observer", "quantity"), counts)
    print_results("Membership inference: area under the ROC curve", ("observer",), areas)


if __name__ == "__main__":
    main()
