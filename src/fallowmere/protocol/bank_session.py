"""An aggregator's decisions for one connected bank: what to push to it, and whether it can be selected."""

from dataclasses import dataclass

from fallowmere.codec.view_parts import select_parts
from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.bank_messages import Decline, Join, Offer, PendingUpload
from fallowmere.protocol.messages import BankState, Grant
from fallowmere.protocol.records import CommitRecord


@dataclass(frozen=True)
class SendCatchUp:
    """Send a `CatchUp` with `state`, and with the proof of `pending_round` unless that is None."""

    state: BankState
    pending_round: int | None


@dataclass(frozen=True)
class SendOutcome:
    """Send the `Outcome` of the committed `round`."""

    round: int


@dataclass(frozen=True)
class SendCancellation:
    """Send a `Cancellation` of `round`."""

    round: int


@dataclass(frozen=True)
class SendPrefetch:
    """Send `blobs`, then a `Prefetch` of the committed `round`."""

    round: int
    blobs: tuple[str, ...]


@dataclass(frozen=True)
class SendAssignment:
    """Send `blobs`, then an `Assignment` that is based on the committed `round`."""

    round: int
    blobs: tuple[str, ...]
    grant: int
    attempt: int
    max_seconds: float


@dataclass(frozen=True)
class SendModel:
    """Send the blob `model`, then `Finished` for the committed `round`."""

    round: int
    model: str


SessionAction = SendCatchUp | SendOutcome | SendCancellation | SendPrefetch | SendAssignment | SendModel


def answer_model_request(head: CommitRecord) -> SendModel | SendPrefetch:
    """Return what gives the model of `head` to a process that has no view."""
    return (
        SendModel(head.round, head.model) if head.model else SendPrefetch(head.round, _list_blobs(head, -1))
    )


def _list_blobs(head: CommitRecord, view_round: int) -> tuple[str, ...]:
    return () if view_round == head.round else (*select_parts(head.view_parts, view_round), head.view)


class BankSession:
    """One connection of `bank`, from its `join` until `close`. Call `advance` after every event."""

    def __init__(self, core: AggregatorCore, bank: str, join: Join) -> None:
        self.is_caught_up = join.is_caught_up
        self._core = core
        self._bank = bank
        self._highest_round = join.highest_round
        self._view_round = (
            join.view_round if join.view is None or join.view in core.collector.recent_views else -1
        )
        self._pending = join.pending
        self._unanswered_grant: Grant | None = None
        self._assigned_at = 0.0
        self._work_seconds = 0.0
        self._cancelled_round = 0
        self._awaits_prefetch_ack = False
        self.is_over = False

    @property
    def is_active(self) -> bool:
        """Whether a round waits for this bank, or soon will."""
        is_selected = self._unanswered_grant is not None or self._core.is_upcoming(self._bank)
        return is_selected and not self.is_over

    @property
    def awaits_answer(self) -> bool:
        """Whether the bank must answer an assignment or a prefetch before it gets another."""
        return self._unanswered_grant is not None or self._awaits_prefetch_ack

    def can_catch_up(self, state: BankState) -> bool:
        """Return whether `state` rules out a payload for the open round that the bank has forgotten."""
        held = state.contribution
        is_known = held is None or self._pending == PendingUpload(state.head_round + 1, held.digest)
        return is_known and state.unresolved_attempt is None

    def accept_bank_state(self, state: BankState) -> SendCatchUp | None:
        """Return the catch-up with `state`, which was asked for after the join, or None for a later one."""
        if not self.can_catch_up(state):
            return None
        pending = self._pending
        self.is_caught_up = True
        if state.head_round < self._highest_round:
            return SendCatchUp(state, state.head_round)
        self._highest_round = max(self._highest_round, state.head_round)
        if pending is None or pending.round > state.head_round:
            return SendCatchUp(state, None)
        self._pending = None
        return SendCatchUp(state, pending.round)

    def receive_answer(self, answer: Offer | Decline, now: float, is_complete: bool = True) -> None:
        """Note that the bank has declined its assignment, or that its upload was accepted or refused.

        An upload `is_complete` if no byte of it can still be on its way, or have been lost there.
        """
        grant = self._unanswered_grant
        if grant is None or (isinstance(answer, Offer) and answer.grant != grant.sequence):
            return
        self._unanswered_grant, self._work_seconds = None, now - self._assigned_at
        self._core.settle_grant(grant, is_answered=is_complete)
        if isinstance(answer, Offer):
            self._pending = PendingUpload(grant.round, answer.digest)
            return
        # A bank without budget declines with a stored payload. One without a payload ignores the outcome.
        self._pending = self._pending or PendingUpload(grant.round, "")
        if grant.round > self._cancelled_round:
            self._core.decline(self._bank)

    def confirm_prefetch(self) -> None:
        """Note that the bank has applied the latest `SendPrefetch`."""
        self._awaits_prefetch_ack = False

    def close(self, is_assignment_sent: bool = True) -> None:
        """Withdraw the bank. A later session of the bank may begin only after this.

        Unless `is_assignment_sent`, the latest `SendAssignment` has not left this process, and costs nothing.
        """
        self.is_over = True
        if grant := self._unanswered_grant:
            self._unanswered_grant = None
            self._core.settle_grant(grant, is_answered=not is_assignment_sent)
        self._core.remove_candidate(self._bank)

    def advance(self, now: float) -> list[SessionAction]:
        """Return what must be sent at `now`, in order."""
        head, directive = self._core.head, self._core.directive
        if self.is_over or not self.is_caught_up or head is None or directive is None:
            return []
        actions: list[SessionAction] = []
        if grant := self._unanswered_grant:
            if self._cancelled_round < grant.round <= head.round:
                self._cancelled_round = grant.round
                actions.append(SendCancellation(grant.round))
        elif head.round >= self._highest_round:
            if self._pending and self._pending.round <= head.round:
                actions.append(SendOutcome(self._pending.round))
                self._pending = None
            if directive.is_finished and head.model:
                self.is_over = True
                actions.append(SendModel(head.round, head.model))
            elif grant := self._core.get_grant(self._bank, now):
                self._unanswered_grant, self._assigned_at = grant, now
                self._core.assign_grant(grant)
                blobs = self._take_missing_blobs(head)
                # The aggregator dates a payload no later than its grant, and the bank must agree with it.
                actions.append(
                    SendAssignment(head.round, blobs, grant.sequence, grant.attempt, directive.work_seconds)
                )
            elif self._view_round < head.round and not self._awaits_prefetch_ack and self.is_active:
                self._awaits_prefetch_ack = True
                actions.append(SendPrefetch(head.round, self._take_missing_blobs(head)))
        self._update_candidacy(head)
        return actions

    def _take_missing_blobs(self, head: CommitRecord) -> tuple[str, ...]:
        view_round, self._view_round = self._view_round, head.round
        return _list_blobs(head, view_round)

    def _update_candidacy(self, head: CommitRecord) -> None:
        is_late = self._unanswered_grant is not None and self._unanswered_grant.round <= head.round
        if is_late:
            self._core.remove_candidate(self._bank)
        else:
            self._core.set_candidate(self._bank, self._highest_round, self._work_seconds)
