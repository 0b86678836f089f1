"""An aggregator's record of one connected bank in one run: its catch-up, its pending payload and its view."""

import math
from collections import deque

from fallowmere.protocol.aggregator import AggregatorCore, RunEnd
from fallowmere.protocol.bank_messages import Enroll, PendingUpload, RunUnavailable
from fallowmere.protocol.messages import BankRunState, Query
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.round_collector import RoundCollector
from fallowmere.protocol.session_actions import (
    SendCatchUp,
    SendEncryptedView,
    SendModel,
    SendOutcome,
    SendPrefetch,
    SessionAction,
    list_missing_blobs,
)
from fallowmere.protocol.view_encryption import NONCE_BYTES

RECENT_ASSIGNMENT_COUNT = 3


class Enrollment:
    """From `enroll` until `close`.

    Attributes:
        is_confirmed: The bank needs no catch-up, or no further one.
        is_over: The bank has been told of the run's end.
        work_seconds: How long its latest assignment of this run took.
    """

    def __init__(self, core: AggregatorCore, bank: str, enroll: Enroll) -> None:
        self.run = enroll.run
        self.highest_round = enroll.highest_round
        self.pending = enroll.pending
        self.is_confirmed = False
        self.is_over = False
        self.work_seconds = 0.0
        self._recent_seconds = deque[float](maxlen=RECENT_ASSIGNMENT_COUNT)
        self.awaits_prefetch_ack = False
        self._core = core
        self._bank = bank
        self._is_caught_up = enroll.is_caught_up
        self._view_round, self._view = enroll.view_round, enroll.view
        self._view_collector: RoundCollector | None = None
        # That of the latest `SendEncryptedView` whose key the bank lacks.
        self._view_nonce = b""
        self._query_id: int | None = None
        # The round for which the bank's own meter has no room, and until when.
        self._budget_wait: tuple[int, float] | None = None

    @property
    def is_waiting(self) -> bool:
        """Whether any directive can make something due: an answer, a later head or an outcome."""
        collector = self._core.collectors.get(self.run)
        if collector is None:
            return self._query_id is not None
        is_ahead = collector.head is None or collector.head.round < self.highest_round
        return is_ahead or not self.is_confirmed or self.pending is not None or self._budget_wait is not None

    @property
    def expected_seconds(self) -> float:
        """How long an assignment takes if it is sent before those of other banks; infinity if unknown."""
        return min(self._recent_seconds, default=math.inf)

    def record_answer(self, seconds: float) -> None:
        """Note that the bank has answered an assignment after `seconds`."""
        self.work_seconds = seconds
        self._recent_seconds.append(seconds)

    def record_budget_wait(self, round_number: int, ends_at: float) -> None:
        """Note that the bank's own meter has no room for round `round_number` before `ends_at`."""
        self._budget_wait = round_number, ends_at

    def check_budget_wait(self, now: float) -> bool:
        """Return whether that wait lasts, and otherwise forget it. The next round may need fewer bytes."""
        if self._budget_wait is not None:
            (round_number, ends_at), collector = self._budget_wait, self._core.collectors.get(self.run)
            if now >= ends_at or not (collector and collector.head and collector.head.round < round_number):
                self._budget_wait = None
        return self._budget_wait is not None

    def open_query(self) -> None:
        """Ask the leader what the bank must know first, unless this aggregator knows enough."""
        collector = self._core.collectors.get(self.run)
        if self._is_caught_up and collector and collector.head and collector.head.round >= self.highest_round:
            self.is_confirmed = True
        if self.is_confirmed or (collector is None and self._core.get_run_end(self.run) is None):
            self.close()
        elif self._query_id is None:
            # The leader takes a bank that a query names for a starting client.
            self._query_id = self._core.open_query(Query("" if self._is_caught_up else self._bank, self.run))

    def confirm_position(self) -> SendCatchUp | None:
        """Return the catch-up once, when the leader has answered, if the bank needs one."""
        self.open_query()
        if self._query_id is None:
            return None
        end = self._core.get_run_end(self.run)
        answer = self._core.get_bank_state(self._query_id)
        self._core.discard_bank_state(self._query_id)
        state = answer and (answer.run or (BankRunState(end.last_round, None, None) if end else None))
        return self._accept_state(state) if state else None

    def list_notices(self) -> list[SessionAction]:
        """Return the outcome and the end of the run, if they are due. No assignment of it may be open."""
        collector, end = self._core.collectors.get(self.run), self._core.get_run_end(self.run)
        head = collector.head if collector else None
        if collector and head and head.model and collector.directive.is_finished:
            end = RunEnd(head.round, head.model)
        last_round = end.last_round if end else head.round if head else -1
        actions: list[SessionAction] = []
        if self.pending and self.highest_round <= last_round and self.pending.round <= last_round:
            actions.append(SendOutcome(self.run, self.pending.round))
            self.pending = None
        if end and (end.model is None or self.highest_round <= last_round):
            self.is_over = True
            actions.append(
                SendModel(self.run, last_round, end.model)
                if end.model
                else RunUnavailable(self.run, end.detail)
            )
        return actions

    def create_prefetch(self) -> SendPrefetch | None:
        """Return the update of the bank's view, if it is likely to be selected soon."""
        collector = self._core.collectors.get(self.run)
        if collector is None or self.awaits_prefetch_ack or not collector.is_upcoming(self._bank):
            return None
        head = collector.head
        if head is None or head.round < self.highest_round:
            return None
        missed_round_count = head.round - self._view_round
        if not (collector.is_prefetch_due(missed_round_count) and (blobs := self.take_missing_blobs(head))):
            return None
        self.awaits_prefetch_ack = True
        return SendPrefetch(self.run, head.round, blobs)

    def create_encrypted_view(self) -> SendEncryptedView | None:
        """Return the view of the round that is being committed once, if the commit grants the bank."""
        collector = self._core.collectors.get(self.run)
        view = collector.encrypted_view if collector else None
        if view is None or self._bank not in view.banks or view.ciphertext[:NONCE_BYTES] == self._view_nonce:
            return None
        self._view_nonce = view.ciphertext[:NONCE_BYTES]
        return SendEncryptedView(self.run, view.ciphertext)

    def take_view_key(self) -> bytes:
        """Return the key of the ciphertext that the bank holds, or nothing unless that is the head's view."""
        view = self._core.collectors[self.run].decrypted_view
        if view is None or view.nonce != self._view_nonce:
            return b""
        self._view_nonce = b""
        return view.key

    def take_missing_blobs(self, head: CommitRecord) -> tuple[str, ...]:
        """Return the blobs that the bank lacks for the view of `head`, the run's head. They must be sent."""
        collector = self._core.collectors[self.run]
        # The bank's view may be that of a round that was lost in a restore.
        is_known = collector is self._view_collector or self._view in collector.recent_views
        view_round = self._view_round if is_known else -1
        self._view_round, self._view, self._view_collector = head.round, head.view, collector
        return list_missing_blobs(head, view_round)

    def discard_view(self) -> None:
        """Note that the result of `take_missing_blobs` could not be sent."""
        self._view_round, self.awaits_prefetch_ack = -1, False

    def close(self) -> None:
        """Withdraw the open query, if there is one."""
        if self._query_id is not None:
            self._core.close_query(self._query_id)
            self._query_id = None

    def _accept_state(self, state: BankRunState) -> SendCatchUp | None:
        pending, held = self.pending, state.contribution
        if self._is_caught_up or state.head_round < 0:
            # A leader that lacks the bank's round was restored, and the bank is told so by a catch-up.
            self.is_confirmed = state.head_round < 0 or state.head_round >= self.highest_round
            self._is_caught_up = self.is_confirmed
            self.close()
            return self.confirm_position()
        is_known = held is None or pending == PendingUpload(state.head_round + 1, held.digest)
        if not is_known or state.unresolved_attempt is not None:
            # A payload for the open round that the bank has forgotten may exist.
            return None
        self.is_confirmed = self._is_caught_up = True
        self.close()
        is_behind = state.head_round < self.highest_round
        self.highest_round = max(self.highest_round, state.head_round)
        if is_behind or pending is None or pending.round > state.head_round:
            return SendCatchUp(self.run, state, None)
        self.pending = None
        return SendCatchUp(self.run, state, pending.round)
