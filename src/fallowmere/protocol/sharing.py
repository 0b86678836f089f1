"""How concurrent runs share the banks' time and bytes (journal/concurrent-runs.md).

A bank has one grant at a time. Runs that need the same banks start their rounds in the order in which they
began to wait. A run exceeds its equal share of a bank's budget only with bytes that are owed to no other.
"""

from functools import cached_property

from fallowmere.protocol.open_round import OpenRound
from fallowmere.protocol.participation import RoundParticipation
from fallowmere.protocol.scheduler import Scheduler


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
        self._others = [(other, other.get_participation(now)) for other in others]
        self._earlier_runs: list[RoundParticipation] = []
        for other, participation in self._others:
            self.busy_banks.update(participation.working)
            if other.closing_at is None and now < other.expected_until:
                self._awaited_banks.update(grant.bank for grant in other.list_awaited_grants(participation))
            if other.waiting_since < state.waiting_since:
                self._earlier_runs.append(participation)

    @property
    def is_contended(self) -> bool:
        """Whether any bank is busy or claimed."""
        return bool(self.busy_banks or self._earlier_runs)

    def is_claimed(self, bank: str) -> bool:
        """Return whether a run that has waited longer for its turn can use `bank`."""
        return any(participation.is_candidate(bank) for participation in self._earlier_runs)

    def is_free_soon(self, bank: str) -> bool:
        """Return whether `bank` has no other grant, or one that it is about to answer."""
        return bank not in self.busy_banks or bank in self._awaited_banks

    def can_reserve(self, bank: str, upload_bytes: int) -> bool:
        """Return whether the budget of `bank` has room for `upload_bytes` beside the other runs' shares."""
        return self._scheduler.can_reserve(bank, self.get_required_bytes(bank, upload_bytes), self._now)

    def get_required_bytes(self, bank: str, upload_bytes: int) -> int:
        """Return the room that a grant of `upload_bytes` needs in the budget of `bank`."""
        return upload_bytes + self._get_owed_bytes(bank, upload_bytes)

    @cached_property
    def _competitors(self) -> list[tuple[OpenRound, RoundParticipation]]:
        """The other runs that have the banks for a quorum. One that lacks them is owed nothing."""
        return [(state, banks) for state, banks in self._others if banks.has_candidates(state.policy.quorum)]

    def _get_owed_bytes(self, bank: str, upload_bytes: int) -> int:
        ledger, time = self._scheduler.ledger, self._scheduler.get_ledger_time(self._now)
        granted_bytes = ledger.get_granted_bytes(self._stream, bank, time) + upload_bytes
        if granted_bytes * (len(self._others) + 1) <= ledger.shared_bytes:
            return 0
        states = [state for state, participation in self._competitors if participation.is_candidate(bank)]
        share_bytes = ledger.shared_bytes // (len(states) + 1)
        if granted_bytes <= share_bytes:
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
