"""How concurrent runs share the banks' time and bytes (journal/concurrent-runs.md).

A bank has one grant at a time. Runs that need the same banks start their rounds in the order in which they
began to wait. A run exceeds its equal share of a bank's budget only with bytes that are owed to no other.
"""

from dataclasses import dataclass

from fallowmere.protocol.open_round import OpenRound
from fallowmere.protocol.participation import RoundParticipation
from fallowmere.protocol.scheduler import Scheduler


@dataclass(frozen=True)
class _Competitor:
    state: OpenRound
    participation: RoundParticipation


class Contention:
    """What the other runs leave to the run of `state` at `now`.

    Attributes:
        busy_banks: The banks with a grant of another run.
    """

    def __init__(self, scheduler: Scheduler, state: OpenRound, others: list[OpenRound], now: float) -> None:
        self.busy_banks: set[str] = set()
        self._scheduler = scheduler
        self._stream = state.head.run_id
        self._now = now
        self._awaited_banks: set[str] = set()
        self._competitors: list[_Competitor] = []
        self._earlier_runs: list[RoundParticipation] = []
        for other in others:
            participation = other.get_participation(now)
            self.busy_banks.update(participation.working)
            if other.closing_at is None and now < other.expected_until:
                self._awaited_banks.update(grant.bank for grant in other.list_awaited_grants(participation))
            if other.waiting_since < state.waiting_since:
                self._earlier_runs.append(participation)
            if participation.has_candidates(other.policy.quorum):
                self._competitors.append(_Competitor(other, participation))

    @property
    def is_contended(self) -> bool:
        """Whether any bank is busy or claimed."""
        return bool(self.busy_banks or self._earlier_runs)

    def is_claimed(self, bank: str) -> bool:
        """Return whether a run that has waited longer for its turn can use `bank`."""
        return any(participation.locate_bank(bank) for participation in self._earlier_runs)

    def is_free_soon(self, bank: str) -> bool:
        """Return whether `bank` has no other grant, or one that it is about to answer."""
        return bank not in self.busy_banks or bank in self._awaited_banks

    def can_reserve(self, bank: str, upload_bytes: int) -> bool:
        """Return whether the budget of `bank` has room for `upload_bytes` beside the other runs' shares."""
        byte_count = upload_bytes + self._get_owed_bytes(bank, upload_bytes)
        return self._scheduler.can_reserve(bank, byte_count, self._now)

    def _get_owed_bytes(self, bank: str, upload_bytes: int) -> int:
        states = [other.state for other in self._competitors if other.participation.locate_bank(bank)]
        if not states:
            return 0
        ledger, time = self._scheduler.ledger, self._scheduler.get_ledger_time(self._now)
        share_bytes = ledger.shared_bytes // (len(states) + 1)
        if ledger.get_granted_bytes(self._stream, bank, time) + upload_bytes <= share_bytes:
            return 0
        unused = (
            (state, share_bytes - ledger.get_granted_bytes(state.head.run_id, bank, time)) for state in states
        )
        # A remainder that is too small for an upload is of no use to its run.
        return sum(byte_count for state, byte_count in unused if byte_count >= state.upload_bytes)


class Arbiter:
    """The open rounds of one leader.

    Attributes:
        rounds: The latest round of each run, by id.
    """

    def __init__(self, scheduler: Scheduler) -> None:
        self.rounds: dict[str, OpenRound] = {}
        self._scheduler = scheduler

    def get_contention(self, state: OpenRound, now: float) -> Contention:
        """Return what the other unfinished runs leave to the run of `state`."""
        others = [other for other in self.rounds.values() if other is not state and not other.is_over]
        return Contention(self._scheduler, state, others, now)
