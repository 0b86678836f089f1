"""Which banks are asked to contribute."""

import math
import random
from collections.abc import Iterable, Sequence

from fallowmere.protocol.ledger import Ledger
from fallowmere.protocol.messages import Candidate
from fallowmere.protocol.settings import MAX_COHORT_SIZE

# A bank that missed this many rounds in a row is too slow for ordinary rounds.
SLOW_MISSED_COUNT = 2
# Every round divisible by this selects slow banks first and waits for them, so that none is starved.
CATCH_UP_INTERVAL = 8
# More banks are expected for this long after one has connected for the first time.
ARRIVAL_GAP_SECONDS = 1.0
# The weight of the past in the moving average of the share of selected banks that deliver.
DELIVERY_DECAY = 0.75
# Limits the selected banks to 5/3 of the cohort size, whatever keeps the others from delivering.
MIN_DELIVERY_RATE = 0.6


class DeliveryRate:
    """How many banks to select, so that a round merges a whole cohort although some drop out."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._rate = 1.0

    def observe_round(self, selected_count: int, merged_count: int) -> None:
        """Note a committed round. A new leader also merges banks that its predecessor selected."""
        rate = merged_count / max(selected_count, merged_count)
        self._rate = DELIVERY_DECAY * self._rate + (1 - DELIVERY_DECAY) * rate

    def compute_selection_count(self, cohort_size: int) -> int:
        """Return the number of banks of which `cohort_size` are expected to deliver.

        Smaller rounds learn more from each upload, so the count exceeds `cohort_size` only if the budget
        has room for its largest value (journal/selection.md).
        """
        count = min(round(cohort_size / self._rate), int(cohort_size / MIN_DELIVERY_RATE), MAX_COHORT_SIZE)
        return count if count > cohort_size and self._has_budget_headroom() else cohort_size

    def _has_budget_headroom(self) -> bool:
        time = self._ledger.time
        peak_usage = max(self._ledger.get_usages(time).values(), default=0)
        return peak_usage <= MIN_DELIVERY_RATE * self._ledger.get_paced_usage(time)


class ArrivalTracker:
    """Keeps the first banks of a run from uploading twice while the others are still connecting."""

    def __init__(self, ledger: Ledger, bank_count: int) -> None:
        self._bank_count = bank_count
        self._ledger = ledger
        self._seen_banks: set[str] = set()
        self._deadline = -math.inf

    def observe_banks(self, banks: Iterable[str], time: float) -> None:
        """Note that `banks` wait for a grant at ledger time `time`."""
        new_banks = set(banks) - self._seen_banks
        self._seen_banks |= new_banks
        if len(self._seen_banks) >= self._bank_count:
            self._deadline = -math.inf
        elif not all(map(self._ledger.get_latest_grant, new_banks)):
            self._deadline = time + ARRIVAL_GAP_SECONDS

    def should_defer(self, selected: Iterable[Candidate], time: float) -> bool:
        """Return whether a bank that has yet to connect should take the turn of one of `selected`.

        Waiting is free only while the selected bank's bytes stand for more time than the run has taken.
        """
        return time < self._deadline and any(
            self._ledger.get_latest_grant(candidate.bank)
            and not candidate.has_payload
            and self._ledger.get_usage(candidate.bank, time) > self._ledger.get_paced_usage(time)
            for candidate in selected
        )


def is_slow(candidate: Candidate) -> bool:
    """Return whether `candidate` needs a catch-up round to get a contribution merged."""
    return candidate.missed_count >= SLOW_MISSED_COUNT and not candidate.has_payload


def is_catch_up_round(round_number: int) -> bool:
    """Return whether round `round_number` waits for slow banks."""
    return round_number % CATCH_UP_INTERVAL == 0


def rank_candidates(
    candidates: Iterable[Candidate], round_number: int, ledger: Ledger, rng: random.Random
) -> list[Candidate]:
    """Order `candidates` from first to last choice.

    Banks with a finished payload come first. Otherwise the least recently selected come first, with random
    ties, so that every bank spends its budget at the same rate whatever its size.
    """
    prefers_slow = is_catch_up_round(round_number)
    return sorted(
        candidates,
        key=lambda candidate: (
            not candidate.has_payload,
            is_slow(candidate) != prefers_slow,
            ledger.get_latest_grant(candidate.bank),
            rng.random(),
        ),
    )


def select_candidates(
    ranked: Sequence[Candidate], round_number: int, vacancy_count: int, shortfall: int
) -> list[Candidate]:
    """Return the first `vacancy_count` of the `ranked` candidates.

    Outside a catch-up round, slow banks only make up the `shortfall` of banks that the quorum lacks.
    """
    selected: list[Candidate] = []
    for candidate in ranked[:vacancy_count]:
        if is_slow(candidate) and not is_catch_up_round(round_number) and len(selected) >= shortfall:
            break
        selected.append(candidate)
    return selected
