"""Finds by name the banks from which a run's parent or baseline has learned, and which the run lacks.

Banks download the models and get no list of members, so a model stores only its number of banks. The commit
records have the names (journal/bugs/restart-forgets-absent-bank.md).
"""

import math
import statistics
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice
from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.default.restart import PRESENCE_BANK_COUNTS, has_enough_banks
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.selection import TENURE_ROUND_COUNT
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.state import ServiceState
from fallowmere.serial_numbers import get_revocation_time
from fallowmere.stages.states import EVALUATION_ROUNDS_METRIC, AbsentBanks

# A bank that took part in none of this many of a model's latest runs has left, as under BANK_COUNT_DECAY.
MAX_ANCESTOR_COUNT = 7
# Of a run with more contributions, only evenly spaced rounds are read.
_MAX_READ_CONTRIBUTION_COUNT = 10_000
_IGNORED_SHARE = 0.25  # A bank loses little if it misses this first share of the training.
# It may then miss this share of its turns in a small consortium, and this in one that skips stragglers.
_SMALL_MISSED_SHARE, _LARGE_MISSED_SHARE = 0.25, 0.6
_MAX_DEVIATION_COUNT = 3  # It may also miss this many standard deviations of random dropouts.
# Or this many turns, from a cohort of all banks to one of few. Each pass of a rotation has a new order, so a
# bank can be a tenure behind at both ends of the counted rounds.
_MAX_MISSED_COUNTS = (3, 2.5 * TENURE_ROUND_COUNT)
_MIN_REGULAR_SHARE = 0.5  # A bank with a lower share of the usual turns may miss a whole pass.

_RunHead = tuple[str, int]  # A run's stream and last round.


class _Activity(NamedTuple):
    """A bank's contributions to a run over the usual number, at most 1, and the time of its last one."""

    share: float
    last_time: float


@dataclass(frozen=True)
class _Participation:
    """The number of each bank's contributions to `round_count` rounds, and to the ignored ones before."""

    counts: Counter[str]
    round_count: int
    ignored_counts: Counter[str] = field(default_factory=Counter)

    @cached_property
    def usual_count(self) -> int:
        """The median of `counts`, or 0."""
        return statistics.median_high(self.counts.values() or [0])

    def list_missing_banks(self, shares: Mapping[str, float]) -> list[str]:
        """Return the banks that have contributed far less than their `shares` of `usual_count`, or never."""
        bank_count = len(shares.keys() | self.counts.keys())
        idle_share = 1 - self.counts.total() / max(self.round_count * bank_count, 1)
        missed_count = float(np.interp(idle_share, (0, 0.5), _MAX_MISSED_COUNTS))
        missed_share = _SMALL_MISSED_SHARE if len(shares) <= PRESENCE_BANK_COUNTS[0] else _LARGE_MISSED_SHARE

        def is_missing(count: int, expected_count: float) -> bool:
            deviation = math.sqrt(expected_count * max(1 - expected_count / self.round_count, 0))
            margin = max(missed_share * expected_count, missed_count, _MAX_DEVIATION_COUNT * deviation)
            return count < expected_count - margin

        totals = self.counts + self.ignored_counts
        # A rotation gives no bank a second tenure before all that are available have had their first.
        is_pass_complete = totals.total() >= (TENURE_ROUND_COUNT + 1) * max(len(totals), 1)
        return [
            name
            for name, share in shares.items()
            if is_missing(self.counts[name], share * self.usual_count)
            or (is_pass_complete and name not in totals and share > _MIN_REGULAR_SHARE)
        ]


@dataclass(frozen=True)
class AbsenceCheck:
    """The check of the run `run_id`. `get_record` takes a stream and a round."""

    run_id: str
    get_state: Callable[[], ServiceState]
    get_record: Callable[[str, int], Awaitable[CommitRecord]]
    read_revoked_serials: Callable[[], Awaitable[Collection[int]]]

    async def count_absent_banks(
        self, head: CommitRecord, contributions: Collection[Contribution]
    ) -> AbsentBanks | None:
        """Return what the run lacks, or None. Its training ends with `contributions` after `head`."""
        state = self.get_state()
        if (entry := state.runs.get(self.run_id)) is None:
            return None
        parent_runs = _list_parent_runs(state, entry)
        baseline_runs = _list_ancestor_runs(state, entry.name, entry.baseline_version)
        run_banks = {run: await self._read_banks(*run, head) for run in {*parent_runs, *baseline_runs}}
        if not run_banks:
            return None
        revoked_serials = frozenset(await self.read_revoked_serials())
        parent_banks, baseline_banks = (
            _merge_activities([run_banks[run] for run in runs], revoked_serials)
            for runs in (parent_runs, baseline_runs)
        )
        first_round = max((last + 1 for stream, last in parent_runs if stream == head.run_id), default=1)
        participation = await self._read_own_rounds(head, contributions, first_round)
        parent_count = _count_missing_banks(parent_banks, participation)
        # A run that lacks banks of its parent keeps that network, with what they have taught it.
        baseline_count = _count_missing_banks(baseline_banks, participation, exempt_names=parent_banks)
        return AbsentBanks(parent_count, baseline_count) if parent_count or baseline_count else None

    async def _find_record(self, stream: str, round_number: int) -> CommitRecord | None:
        """Return None for a record that no replica can supply, or it would fail every later run."""
        try:
            return await self.get_record(stream, round_number)
        except RefusalError:
            return None

    async def _read_banks(self, stream: str, last_round: int, head: CommitRecord) -> dict[str, _Activity]:
        """Return the banks of the training rounds of an earlier run, whose size is like that of `head`."""
        stride = 1 + last_round * max(len(head.contributions), head.quorum) // _MAX_READ_CONTRIBUTION_COUNT
        found = [await self._find_record(stream, number) for number in range(1, last_round, stride)]
        records = [record for record in found if record and EVALUATION_ROUNDS_METRIC not in record.metrics]
        records = records[int(_IGNORED_SHARE * len(records)) :]
        times = {entry.bank: record.time for record in records for entry in record.contributions}
        counts = Counter(entry.bank for record in records for entry in record.contributions)
        usual_count = _Participation(counts, len(records)).usual_count
        return {name: _Activity(min(counts[name] / usual_count, 1), time) for name, time in times.items()}

    async def _read_own_rounds(
        self, head: CommitRecord, contributions: Collection[Contribution], first_round: int
    ) -> _Participation:
        """Return the contributions to this run's training."""
        counts, round_count = Counter(entry.bank for entry in contributions), 1
        first_counted_round = first_round + int(_IGNORED_SHARE * (head.round + 1 - first_round))
        ignored_counts: Counter[str] = Counter()
        for round_number in range(first_round, head.round + 1):
            if (record := await self._find_record(head.run_id, round_number)) and record.contributions:
                is_counted = round_number >= first_counted_round
                (counts if is_counted else ignored_counts).update(item.bank for item in record.contributions)
                round_count += is_counted
        return _Participation(counts, round_count, ignored_counts)


def _list_parent_runs(state: ServiceState, entry: RunEntry) -> list[_RunHead]:
    """Return the runs that have trained the evaluation's parent. That of an extension is its version."""
    runs = _list_ancestor_runs(state, entry.name, entry.version or entry.parent_version)
    parent = state.runs.get(entry.parent_run) if entry.parent_run else None
    if parent and parent.stream is not None and (last_round := state.get_spec(entry).parent_round):
        runs.append((parent.stream, last_round))
        runs += _list_ancestor_runs(state, parent.name, parent.parent_version)
    return runs[:MAX_ANCESTOR_COUNT]


def _list_ancestor_runs(state: ServiceState, name: str, number: int | None) -> list[_RunHead]:
    """Return the runs of the version `number` of the model `name` and of its ancestors, latest first."""

    def iterate_runs(number: int | None) -> Iterator[_RunHead]:
        versions = {version.number: version for version in state.models[name].versions}
        while version := versions.get(number or 0):
            yield version.stream, version.round
            number = version.parent

    return list(islice(iterate_runs(number), MAX_ANCESTOR_COUNT)) if name in state.models else []


def _merge_activities(
    runs: Sequence[Mapping[str, _Activity]], revoked_serials: frozenset[int]
) -> dict[str, float]:
    """Return each bank's highest share in `runs`, unless it has been revoked since."""
    shares: dict[str, float] = {}
    for activities in runs:
        for name, activity in activities.items():
            if activity.last_time > get_revocation_time(name, revoked_serials):
                shares[name] = max(shares.get(name, 0.0), activity.share)
    return shares


def _count_missing_banks(
    shares: Mapping[str, float], participation: _Participation, exempt_names: Collection[str] = ()
) -> int:
    """Return how many banks have fallen far below their `shares`, or 0 if so many may be absent."""
    count = len(set(participation.list_missing_banks(shares)).difference(exempt_names))
    return 0 if has_enough_banks(len(shares) - count, len(shares)) else count
