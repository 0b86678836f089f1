"""An aggregator's decisions for one connected bank: what to push to it, and for which runs it is offered."""

import zlib

from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.enrollment import Enrollment
from fallowmere.protocol.messages import Grant, Query
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.round_collector import RoundCollector
from fallowmere.protocol.session_actions import SendAssignment, SessionAction
from fallowmere.protocol.timeouts import compute_timeout

# A round that has its quorum stops waiting for a bank that has answered no ping for this long, or for twice
# the time of its latest assignment. It gets this many pings in that time.
MIN_PING_TIMEOUT_SECONDS = 5.0
PING_COUNT = 3


class BankSession:
    """One connection of `bank` at `address`, from its `join` until `close`.

    Call `advance` after each of its requests. After a directive, call it if the session `is_waiting`, if the
    bank is in `core.list_selected_banks()`, or if `core.revision` has changed.
    """

    def __init__(
        self, core: AggregatorCore, bank: str, join: messages.Join, address: str | None = None
    ) -> None:
        self._core = core
        self._bank = bank
        self._host = zlib.crc32((address or "").encode())
        self._catalog = b""
        self._charges_query_id = None if join.has_charges else core.open_query(Query(bank))
        self._enrollments: dict[str, Enrollment] = {}
        self._refusals: dict[str, str] = {}
        self._unanswered_grant: Grant | None = None
        self._assigning_collector: RoundCollector | None = None
        self._assigned_at = self._pinged_at = 0.0
        self._is_cancelled = False

    @property
    def is_active(self) -> bool:
        """Whether a round waits for this bank, or soon will."""
        collectors = self._core.collectors
        return self._unanswered_grant is not None or any(
            run in collectors and collectors[run].is_upcoming(self._bank) for run in self._enrollments
        )

    @property
    def awaits_answer(self) -> bool:
        """Whether the bank must answer an assignment or a prefetch before it gets another."""
        return self._unanswered_grant is not None or any(
            enrollment.awaits_prefetch_ack for enrollment in self._enrollments.values()
        )

    @property
    def awaits_leader(self) -> bool:
        """Whether it may have an open query. No other session depends on the answers in a directive."""
        is_confirmed = all(enrollment.is_confirmed for enrollment in self._enrollments.values())
        return self._charges_query_id is not None or not is_confirmed

    @property
    def is_waiting(self) -> bool:
        """Whether any directive can make something due, even if it does not select the bank."""
        is_open = self._charges_query_id is not None or self._unanswered_grant is not None
        return is_open or any(enrollment.is_waiting for enrollment in self._enrollments.values())

    @property
    def expected_seconds(self) -> float:
        """The longest `Enrollment.expected_seconds`. Sessions are advanced in descending order of it."""
        return max((enrollment.expected_seconds for enrollment in self._enrollments.values()), default=0.0)

    def enroll(self, enroll: messages.Enroll) -> None:
        """Offer the bank for a run once it has caught up. Raise `RefusalError` if it has too many runs."""
        self._replace_run(enroll.run)
        self._enrollments[enroll.run] = Enrollment(self._core, self._bank, enroll)
        collector = self._core.collectors.get(enroll.run)
        if collector and not enroll.is_caught_up and self._bank not in collector.directive.rejections:
            # An earlier process may have declined because it was about to exit.
            collector.candidates.readmit_bank(self._bank)

    def refuse_run(self, refusal: messages.RefuseRun) -> None:
        """Tell the leader why the bank takes no part in a run, or raise as `enroll` does."""
        self._replace_run(refusal.run)
        detail = "".join(character if character.isprintable() else " " for character in refusal.detail)
        self._refusals[refusal.run] = f"{refusal.cause.replace('_', ' ')}: {detail}"

    def receive_answer(
        self, answer: messages.Offer | messages.Decline, now: float, is_complete: bool = True
    ) -> None:
        """Note that the bank has declined its assignment, or that its upload was accepted or refused.

        An upload `is_complete` if no byte of it can still be on its way, or have been lost there.
        """
        grant = self._unanswered_grant
        if grant is None or answer.run != grant.run:
            return
        if isinstance(answer, messages.Offer) and answer.grant != grant.sequence:
            return
        self._unanswered_grant = None
        self._core.settle_grant(grant, is_answered=is_complete)
        if isinstance(answer, messages.Decline) and not self._is_cancelled:
            self._core.decline(grant.run, self._bank, answer.has_forbidden_payload)
        if enrollment := self._enrollments.get(grant.run):
            enrollment.record_answer(now - self._assigned_at)
            if isinstance(answer, messages.Offer):
                enrollment.pending = messages.PendingUpload(grant.round, answer.digest)
            elif answer.budget_wait_seconds > 0:
                # Otherwise the other banks would upload for each attempt at a quorum that needs this one.
                enrollment.record_budget_wait(grant.round, now + answer.budget_wait_seconds)
            # A bank without budget declines with a stored payload. One without a payload ignores the outcome.
            enrollment.pending = enrollment.pending or messages.PendingUpload(grant.round, "")

    def get_ping_timeout(self, now: float) -> float | None:
        """Return the silence that shows a paused bank, or None if no round would wait that long for it."""
        grant = self._unanswered_grant
        if grant is None or self._is_cancelled or now > self._assigned_at + grant.wait_seconds:
            return None
        enrollment = self._enrollments.get(grant.run)
        seconds = compute_timeout(MIN_PING_TIMEOUT_SECONDS, enrollment.work_seconds if enrollment else 0.0)
        return seconds if seconds < grant.wait_seconds else None

    def observe_activity(self, active_at: float, now: float) -> bool:
        """Note that the bank last sent or received bytes at `active_at`. Return whether a ping is due."""
        timeout_seconds, collector = self.get_ping_timeout(now), self._assigning_collector
        if timeout_seconds is None or collector is None:
            return False
        active_at = max(active_at, self._assigned_at)
        if now > active_at + timeout_seconds:
            collector.silent_banks.add(self._bank)
        else:
            collector.silent_banks.discard(self._bank)
        if is_ping_due := now > max(active_at, self._pinged_at) + timeout_seconds / PING_COUNT:
            self._pinged_at = now
        return is_ping_due

    def confirm_prefetch(self, run: str) -> None:
        """Note that the bank has applied the latest `SendPrefetch` of `run`."""
        if enrollment := self._enrollments.get(run):
            enrollment.awaits_prefetch_ack = False

    def discard_view(self, run: str) -> None:
        """Note that the blobs of the latest `SendPrefetch` or `SendAssignment` of `run` were not sent."""
        if enrollment := self._enrollments.get(run):
            enrollment.discard_view()

    def has_other_runs(self, run: str) -> bool:
        """Return whether the bank is enrolled in another run than `run`."""
        return bool(self._enrollments.keys() - {run})

    def close(self, is_assignment_sent: bool = True) -> None:
        """Withdraw the bank. A later session of the bank may begin only after this.

        Unless `is_assignment_sent`, the latest `SendAssignment` has not left this process, and costs nothing.
        """
        if grant := self._unanswered_grant:
            self._unanswered_grant = None
            self._core.settle_grant(grant, is_answered=not is_assignment_sent)
        self._close_charges_query()
        for run in [*self._enrollments, *self._refusals]:
            self._remove_run(run)

    def advance(self, now: float) -> list[SessionAction]:
        """Return what must be sent at `now`, in order."""
        actions = self._list_deployment_notices()
        if self._charges_query_id is not None:
            return actions
        if (grant := self._unanswered_grant) and not self._is_cancelled and self._is_obsolete(grant):
            self._is_cancelled = True
            actions.append(messages.Cancellation(grant.run, grant.round))
        for enrollment in list(self._enrollments.values()):
            if catch_up := enrollment.confirm_position():
                actions.append(catch_up)
            if enrollment.is_confirmed and not (grant and grant.run == enrollment.run):
                actions += enrollment.list_notices()
            if enrollment.is_over:
                self._remove_run(enrollment.run)
        self._update_candidacies(now)
        if grant is None:
            actions += self._list_work(now)
        return actions

    def _list_deployment_notices(self) -> list[SessionAction]:
        actions: list[SessionAction] = []
        if self._catalog != self._core.catalog:
            self._catalog = self._core.catalog
            actions.append(messages.CatalogUpdate(self._catalog))
        if self._charges_query_id is None:
            return actions
        if state := self._core.get_bank_state(self._charges_query_id):
            self._close_charges_query()
            actions.append(messages.Charges(state.charges))
        else:
            # The same write then answers all queries of a starting bank.
            for enrollment in self._enrollments.values():
                enrollment.open_query()
        return actions

    def _list_work(self, now: float) -> list[SessionAction]:
        grant = self._core.get_grant(self._bank, now)
        enrollment = self._enrollments.get(grant.run) if grant else None
        if grant is None or enrollment is None or not enrollment.is_confirmed:
            confirmed = (item for item in self._enrollments.values() if item.is_confirmed)
            views = (
                view for item in confirmed for view in (item.create_prefetch(), item.create_encrypted_view())
            )
            return list(filter(None, views))
        collector = self._assigning_collector = self._core.collectors[grant.run]
        assert collector.head is not None
        self._unanswered_grant, self._assigned_at, self._is_cancelled = grant, now, False
        self._core.assign_grant(grant)
        blobs, max_seconds = enrollment.take_missing_blobs(collector.head), collector.directive.work_seconds
        if view_key := enrollment.take_view_key():
            blobs = tuple(digest for digest in blobs if digest != collector.head.view)
        # The aggregator dates a payload no later than its grant, and the bank must agree with it.
        return [
            SendAssignment(
                grant.run, grant.round - 1, blobs, grant.sequence, grant.attempt, max_seconds, view_key
            )
        ]

    def _is_obsolete(self, grant: Grant) -> bool:
        collector = self._core.collectors.get(grant.run)
        if collector is None or collector is not self._assigning_collector:
            return True
        return collector.head is not None and grant.round <= collector.head.round

    def _update_candidacies(self, now: float) -> None:
        is_late = self._unanswered_grant is not None and self._is_cancelled
        for run, enrollment in self._enrollments.items():
            if enrollment.check_budget_wait(now) or is_late or not enrollment.is_confirmed:
                self._core.remove_candidate(run, self._bank)
            else:
                self._core.set_candidate(
                    run, self._bank, enrollment.highest_round, enrollment.work_seconds, self._host
                )
        for run, reason in self._refusals.items():
            self._core.remove_candidate(run, self._bank, reason)

    def _replace_run(self, run: str) -> None:
        self._remove_run(run)
        for ended_run in [item for item in self._refusals if self._core.get_run_end(item)]:
            del self._refusals[ended_run]
        if len(self._enrollments) + len(self._refusals) >= messages.MAX_RUNS_PER_CONNECTION:
            raise RefusalError(
                Reason.OVERSIZED, f"a connection may name at most {messages.MAX_RUNS_PER_CONNECTION} runs"
            )

    def _remove_run(self, run: str) -> None:
        is_refused = self._refusals.pop(run, None) is not None
        if enrollment := self._enrollments.pop(run, None):
            enrollment.close()
        if enrollment or is_refused:
            self._core.remove_candidate(run, self._bank)

    def _close_charges_query(self) -> None:
        if self._charges_query_id is not None:
            self._core.close_query(self._charges_query_id)
            self._charges_query_id = None
