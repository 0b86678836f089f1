"""Which uploads of an open round may be sealed. A masked one must first pass the key holders' checks."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, islice, product

from fallowmere.protocol.groups import MIN_GROUP_SIZE
from fallowmere.protocol.messages import Evidence
from fallowmere.protocol.records import CommitRecord, Contribution

# Reported as 1 before a round in which each bank uploads nearly the same values as in the previous one.
REPEATED_SUM_METRIC = "next_repeats_sum"
# Enough for every choice against two earlier sums, which has at most 5**4.
MAX_SEARCHED_SUBSET_COUNT = 1000


def list_repeated_sums(head: CommitRecord) -> tuple[tuple[str, ...], ...]:
    """Return the banks of each latest sum whose values the round after `head` repeats."""
    if not head.metrics.get(REPEATED_SUM_METRIC):
        return ()
    return tuple(filter(None, [*head.earlier_sums, tuple(entry.bank for entry in head.contributions)]))


def _is_separated(contributions: set[Contribution], previous_sums: Sequence[Sequence[str]]) -> bool:
    banks = {entry.bank for entry in contributions}
    return not any(0 < len(banks.symmetric_difference(other)) < MIN_GROUP_SIZE for other in previous_sums)


class Verdicts:
    """The checks of one round's uploads. Unless `is_masked`, the aggregators have made all of them.

    Attributes:
        rejections: Why each bank is left out of the round. Each verdict tells a bank something about the
            round's challenge, so a rejected one gets no second.
    """

    def __init__(self, is_masked: bool, rejections: Mapping[str, str]) -> None:
        self.is_masked = is_masked
        self.rejections = dict(rejections)
        self._evidence: dict[tuple[str, str], Evidence] = {}
        self._min_bank_counts: dict[tuple[str, str], int] = {}
        self._overdue: set[Contribution] = set()

    def add_evidence(self, evidence: Evidence) -> bool:
        """Return whether `evidence` must be verified: it is the first of its payload."""
        key = evidence.bank, evidence.digest
        if not self.is_masked or key in self._evidence or evidence.bank in self.rejections:
            return False
        self._evidence[key] = evidence
        return True

    def accept_evidence(self, evidence: Evidence, min_bank_count: int) -> None:
        """Allow the payload of `evidence` in any seal of at least `min_bank_count` banks."""
        key = evidence.bank, evidence.digest
        if self._evidence.get(key) == evidence:
            self._min_bank_counts[key] = min_bank_count

    def find_missing_evidence(self, contributions: Iterable[Contribution]) -> frozenset[str]:
        """Return the banks of those `contributions` whose check cannot begin."""
        return frozenset(
            entry.bank
            for entry in (contributions if self.is_masked else ())
            if (entry.bank, entry.digest) not in self._evidence and entry.bank not in self.rejections
        )

    def is_pending(self, contribution: Contribution) -> bool:
        """Return whether `contribution` awaits its acceptance."""
        return self.is_masked and (contribution.bank, contribution.digest) not in self._min_bank_counts

    def is_awaited(self, contribution: Contribution) -> bool:
        """Return whether `contribution` is pending and not overdue."""
        return self.is_pending(contribution) and contribution not in self._overdue

    def select_sealable(self, contributions: Iterable[Contribution], max_count: int) -> set[Contribution]:
        """Return the most accepted `contributions`, up to `max_count`, that meet each member's minimum."""
        accepted = [entry for entry in contributions if not self.is_pending(entry)]
        return self._apply_minimums(sorted(accepted, key=self._get_min_bank_count)[:max_count])

    def widen_differences(
        self, sealable: set[Contribution], previous_sums: Sequence[Sequence[str]], quorum: int
    ) -> set[Contribution]:
        """Return a part of `sealable` that follows `_widen_difference` for each of `previous_sums`."""
        widened = sealable
        for previous in previous_sums:
            widened = self._widen_difference(widened, previous, quorum)
        # A bank that one comparison leaves out can narrow the difference of another.
        if not _is_separated(widened, previous_sums):
            return self._search_subsets(sealable, previous_sums, quorum) or widened
        return widened

    def _search_subsets(
        self, sealable: set[Contribution], previous_sums: Sequence[Sequence[str]], quorum: int
    ) -> set[Contribution] | None:
        """Choose against all `previous_sums` together. Banks in the same ones are interchangeable."""
        classes: dict[tuple[bool, ...], list[Contribution]] = {}
        for entry in sorted(sorted(sealable), key=self._get_min_bank_count, reverse=True):
            classes.setdefault(tuple(entry.bank in banks for banks in previous_sums), []).append(entry)
        omissions = (
            [*(entries[:count] for count in range(min(len(entries), MIN_GROUP_SIZE + 1))), entries]
            for entries in classes.values()
        )
        subsets = (
            self._apply_minimums(sealable.difference(chain(*omitted)))
            for omitted in islice(product(*omissions), MAX_SEARCHED_SUBSET_COUNT)
        )
        allowed = (item for item in subsets if len(item) >= quorum and _is_separated(item, previous_sums))
        return max(allowed, key=len, default=None)

    def _widen_difference(
        self, sealable: set[Contribution], previous: Sequence[str], quorum: int
    ) -> set[Contribution]:
        """Return the most of `sealable` whose banks are those of `previous`, or differ in a whole group.

        The difference of two sums of the same values is the sum of the banks that are in only one of them.
        If no such subset has `quorum` banks, this returns `sealable`.
        """
        previous_banks = set(previous)
        common = sorted(entry for entry in sealable if entry.bank in previous_banks)
        missing_count = MIN_GROUP_SIZE - (len(sealable) + len(previous_banks) - 2 * len(common))
        if missing_count <= 0:
            return sealable
        # The banks that demand the largest sums are left out first.
        common.sort(key=self._get_min_bank_count, reverse=True)
        options = [set(common)] if len(common) == len(previous_banks) else []
        options.append(sealable.difference(common[:missing_count]))
        return next(
            (option for option in map(self._apply_minimums, options) if len(option) >= quorum), sealable
        )

    def count_sealable(self, contributions: Iterable[Contribution]) -> int:
        """Return the size of `select_sealable` if all `contributions` that are not overdue are accepted."""
        expected = (entry for entry in contributions if self.is_awaited(entry) or not self.is_pending(entry))
        return len(self._apply_minimums(expected))

    def mark_overdue(self, contributions: Iterable[Contribution]) -> None:
        """Stop expecting a verdict for the pending `contributions`. A late acceptance still counts."""
        self._overdue.update(filter(self.is_pending, contributions))

    def list_envelopes(self, contributions: Iterable[Contribution]) -> tuple[bytes, ...]:
        """Return the envelope of each of the accepted `contributions`; none in a plain round."""
        if not self.is_masked:
            return ()
        return tuple(self._evidence[entry.bank, entry.digest].envelope for entry in contributions)

    def _apply_minimums(self, contributions: Iterable[Contribution]) -> set[Contribution]:
        selected = sorted(contributions, key=self._get_min_bank_count)
        while selected and self._get_min_bank_count(selected[-1]) > len(selected):
            selected.pop()
        return set(selected)

    def _get_min_bank_count(self, contribution: Contribution) -> int:
        return self._min_bank_counts.get((contribution.bank, contribution.digest), 1)
