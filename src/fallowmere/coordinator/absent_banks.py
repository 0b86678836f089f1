"""Finds by name the banks from which a run's parent or baseline has learned, and which the run lacks.

Banks download the models and get no list of members, so a model stores only its number of banks. The commit
records have the names (journal/bugs/restart-forgets-absent-bank.md).
"""

from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from itertools import islice

from fallowmere.bilevel.default.restart import has_enough_banks
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.state import ServiceState
from fallowmere.serial_numbers import get_revocation_time
from fallowmere.stages.presence import MIN_MEAN_CONTRIBUTION_COUNT, START_SHARE
from fallowmere.stages.states import EVALUATION_ROUNDS_METRIC, AbsentBanks

# A bank that took part in none of this many of a model's latest runs has left, as under BANK_COUNT_DECAY.
MAX_ANCESTOR_COUNT = 7
# Of a run with more contributions, only evenly spaced rounds are read.
_MAX_READ_CONTRIBUTION_COUNT = 10_000
# With fewer contributions for each bank in all its rounds, a run is too short to show who is absent.
_MIN_TOTAL_CONTRIBUTION_COUNT = 2

_RunHead = tuple[str, int]  # A run's stream and last round.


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
        run_banks = {run: await self._read_banks(*run) for run in {*parent_runs, *baseline_runs}}
        if not run_banks:
            return None
        revoked_serials = frozenset(await self.read_revoked_serials())
        parent_banks, baseline_banks = (
            {name for run in runs for name in _omit_revoked(run_banks[run], revoked_serials)}
            for runs in (parent_runs, baseline_runs)
        )
        first_round = max((last + 1 for stream, last in parent_runs if stream == head.run_id), default=1)
        present = await self._read_late_banks(head, contributions, first_round, parent_banks | baseline_banks)
        if present is None:
            return None
        # A run that lacks banks of its parent keeps that network, with what they have taught it.
        parent_count = _count_missing_banks(parent_banks, present)
        baseline_count = _count_missing_banks(baseline_banks, present | parent_banks)
        return AbsentBanks(parent_count, baseline_count) if parent_count or baseline_count else None

    async def _read_banks(self, stream: str, last_round: int) -> dict[str, float]:
        """Return the time of each bank's last contribution, if that was late in the training of a run.

        A bank that leaves every run early, for example for lack of budget, must not block all later ones.
        """
        last = await self.get_record(stream, last_round)
        stride = 1 + last_round * max(len(last.contributions), last.quorum) // _MAX_READ_CONTRIBUTION_COUNT
        records = [await self.get_record(stream, number) for number in range(1, last_round, stride)]
        records = [record for record in records if EVALUATION_ROUNDS_METRIC not in record.metrics]
        late_records = records[int(START_SHARE * len(records)) :]
        return {entry.bank: record.time for record in late_records for entry in record.contributions}

    async def _read_late_banks(
        self,
        head: CommitRecord,
        contributions: Collection[Contribution],
        first_round: int,
        expected: set[str],
    ) -> set[str] | None:
        """Return the banks of the last rounds of training, or None if too few rounds have passed to tell."""
        present, contribution_count = {entry.bank for entry in contributions}, len(contributions)
        first_late_round = first_round + START_SHARE * (head.round + 1 - first_round)
        for round_number in range(head.round, first_round - 1, -1):
            had_turns = contribution_count >= max(MIN_MEAN_CONTRIBUTION_COUNT * len(present), 1)
            if expected <= present or (had_turns and round_number < first_late_round):
                return present
            record = await self.get_record(head.run_id, round_number)
            present.update(entry.bank for entry in record.contributions)
            contribution_count += len(record.contributions)
        return present if contribution_count >= _MIN_TOTAL_CONTRIBUTION_COUNT * len(present) else None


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


def _omit_revoked(times: Mapping[str, float], revoked_serials: frozenset[int]) -> list[str]:
    """Return the banks of `times` that have contributed since their latest revocation, if any."""
    return [name for name, time in times.items() if time > get_revocation_time(name, revoked_serials)]


def _count_missing_banks(expected: set[str], present: set[str]) -> int:
    """Return the number of `expected` banks that are not `present`, or 0 if so many may be absent."""
    return 0 if has_enough_banks(len(expected & present), len(expected)) else len(expected - present)
