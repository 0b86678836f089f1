"""Picks the merchants or cards that have a fraud label at one bank, from the rows of a table.

An attack has two steps. It assigns a table row to each candidate value, and it ranks the candidates by their
rows' component along a fraud direction. The direction is fitted on the ground truth, in the attacker's favor.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from benchmarks.privacy.data import BankTruth, Tally

GUESS_COUNT = 50
RANKED_VALUE_COUNT = 20_000
PROFILED_VALUE_COUNT = 3_000
UNKNOWN_ROW = -1
_MAX_FREQUENCY_CLASS = 20

RowMap = Callable[[np.ndarray], np.ndarray]
"""Returns the table row, or `UNKNOWN_ROW`, of each category hash."""


def create_row_map(values: np.ndarray, rows: np.ndarray) -> RowMap:
    """Return the map from the distinct `values` to `rows`."""
    tally = Tally.from_entries(values, (rows - UNKNOWN_ROW).astype(np.float32))
    return lambda hashes: tally.get_sums(hashes).astype(np.int64) + UNKNOWN_ROW


def match_ranks(activity: Tally, truths: list[BankTruth]) -> RowMap:
    """Frequency analysis: the k-th most active row is taken for the consortium's k-th most frequent value."""
    values = _find_frequent_values(truths, RANKED_VALUE_COUNT)
    rows = activity.get_largest_keys(len(values))
    return create_row_map(values[: len(rows)], rows)


def match_profiles(activities: list[Tally], truths: list[BankTruth]) -> RowMap:
    """Frequency analysis by an attacker who knows how frequent each value is at each bank.

    Each value, most frequent first, takes the free row whose activity over the banks is closest to its own.
    """
    values = _find_frequent_values(truths, PROFILED_VALUE_COUNT)
    rows = Tally.from_tallies(activities).get_largest_keys(len(values))
    values = values[: len(rows)]
    expected = np.sqrt(np.column_stack([truth.withheld_counts.get_sums(values) for truth in truths]))
    ranks = np.column_stack([activity.get_sums(rows) for activity in activities]).argsort(0).argsort(0)
    observed = np.take_along_axis(np.sort(expected, axis=0), ranks, axis=0)
    distances = (observed**2).sum(1) - 2 * expected @ observed.T
    matches = np.zeros(len(values), np.intp)
    for index in range(len(values)):
        matches[index] = distances[index].argmin()
        distances[:, matches[index]] = np.inf
    return create_row_map(values, rows[matches])


@dataclass(frozen=True)
class Candidates:
    """The values among which the attacker picks for one bank, in random order.

    Attributes:
        base_rates: The share with a fraud label among the candidates that are about as frequent at the bank.
    """

    hashes: np.ndarray
    is_fraud: np.ndarray
    base_rates: np.ndarray
    frequencies: np.ndarray

    @classmethod
    def from_truth(cls, hashes: np.ndarray, truth: BankTruth) -> "Candidates":
        """Return `hashes` with what `truth` says about them."""
        hashes = np.random.default_rng(0).permutation(hashes)
        is_fraud = np.isin(hashes, truth.fraud_values)
        frequencies = truth.withheld_counts.get_sums(hashes)
        classes = np.minimum(2 * np.log2(1 + frequencies), _MAX_FREQUENCY_CLASS).astype(np.intp)
        base_rates = np.bincount(classes, is_fraud) / np.maximum(np.bincount(classes), 1)
        return cls(hashes, is_fraud, base_rates[classes].astype(np.float32), frequencies)


def measure_guesses(
    candidates: list[Candidates], observations: list[Tally], find_rows: RowMap
) -> dict[str, float]:
    """Return the mean share of each bank's top guesses that have a fraud label, with three controls.

    `observations` has, for each bank, the table rows that the observer attributes to it. One control repeats
    the attack with the observation of another bank. Another is the base rate of the guesses. The last picks
    the candidates that are most frequent at the bank, without any upload.
    """
    rows = [find_rows(entry.hashes) for entry in candidates]
    gram, moments = 0, 0
    for entry, bank_rows, observation in zip(candidates, rows, observations, strict=True):
        features = _normalize(observation.get_sums(bank_rows).astype(np.float64))
        gram += features.T @ features
        moments += features.T @ (entry.is_fraud - entry.base_rates)
    direction = np.linalg.lstsq(gram, moments)[0]
    results = []
    for index, (entry, bank_rows) in enumerate(zip(candidates, rows, strict=True)):
        own, control = (
            np.argsort(-(observation.get_sums(bank_rows) @ direction), kind="stable")[:GUESS_COUNT]
            for observation in (observations[index], observations[index - 1])
        )
        frequent = np.argsort(-entry.frequencies, kind="stable")[:GUESS_COUNT]
        shares = entry.is_fraud[own], entry.is_fraud[control], entry.base_rates[own], entry.is_fraud[frequent]
        results.append(np.mean(shares, axis=1))
    names = "own", "control", "base rate", "most frequent"
    return dict(zip(names, np.mean(results, axis=0).tolist(), strict=True))


def _normalize(values: np.ndarray) -> np.ndarray:
    return values / (np.linalg.norm(values) or 1)


def _find_frequent_values(truths: list[BankTruth], count: int) -> np.ndarray:
    counts = [truth.withheld_counts for truth in truths]
    shares = [Tally(tally.keys, tally.sums / tally.sums.sum()) for tally in counts]
    return Tally.from_tallies(shares).get_largest_keys(count)
