"""An aggregator's decisions towards banks: whom to assign, what to admit, and what to report."""

from collections import defaultdict
from dataclasses import dataclass

from msgspec.structs import replace

from fallowmere.protocol.bank_messages import Assignment, Finished, Offer, Poll
from fallowmere.protocol.messages import Candidate, Directive, Grant, Report, Statement
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.window import SlidingWindow


@dataclass(frozen=True)
class Admission:
    """The payload of `offer` may be read until `grant.deadline`; then call `Leaf.finish_upload`."""

    offer: Offer
    grant: Grant


@dataclass(frozen=True)
class Duplicate:
    """The offered payload is already held, so it is not read again."""


class Leaf:
    """The soft state of one aggregator process. `now` is always that process's monotonic clock."""

    def __init__(self, policy: Policy, incarnation: str) -> None:
        self.head: CommitRecord | None = None
        self.directive: Directive | None = None
        self._policy = policy
        self._incarnation = incarnation
        self._report_number = 0
        self._polls: dict[str, Poll] = {}
        self._grants: dict[str, Grant] = {}
        self._uploading: set[str] = set()
        self._contributions: dict[str, Contribution] = {}
        self._windows: defaultdict[str, SlidingWindow] = defaultdict(
            lambda: SlidingWindow(policy.window_seconds)
        )
        self._unstated_bytes: defaultdict[str, int] = defaultdict(int)
        self._closed_grants: list[tuple[int, str]] = []
        self._statement: Statement | None = None
        self._statement_number = 0

    def receive_directive(self, directive: Directive) -> None:
        """Follow `directive`, unless it is overtaken or meant for an earlier process."""
        previous = self.directive
        if directive.incarnation != self._incarnation:
            return
        if previous and (directive.epoch, directive.number) <= (previous.epoch, previous.number):
            return
        self.directive = directive
        if directive.head and (self.head is None or directive.head.round > self.head.round):
            self.head = directive.head
            self._contributions.clear()
        if self._statement and directive.recorded_statement >= self._statement.number:
            self._statement = None
        for grant in directive.grants:
            # A repeated grant is ignored, because it may have been used since.
            if previous is None or grant.sequence > previous.sequence:
                self._close_unused_grant(grant.bank)
                self._grants[grant.bank] = grant
        if previous is None or directive.attempt != previous.attempt:
            self._contributions = {
                bank: entry
                for bank, entry in self._contributions.items()
                if not self._is_stale(entry.attempt)
            }

    def create_report(self, now: float) -> Report:
        """Return this aggregator's state for the leader."""
        for grant in list(self._grants.values()):
            if not self._is_usable(grant, now):
                self._close_unused_grant(grant.bank)
        if self._statement is None and (self._unstated_bytes or self._closed_grants):
            self._statement_number += 1
            self._statement = Statement(
                self._incarnation,
                self._statement_number,
                dict(self._unstated_bytes),
                tuple(self._closed_grants),
            )
            self._unstated_bytes.clear()
            self._closed_grants.clear()
        head_round = self.head.round if self.head else -1
        self._report_number += 1
        return Report(
            job=self._policy.job,
            incarnation=self._incarnation,
            number=self._report_number,
            clock=now,
            head_round=head_round,
            head_state=self.head.state if self.head else None,
            sequence=self.directive.sequence if self.directive else 0,
            candidates=tuple(
                Candidate(
                    bank,
                    has_payload=poll.pending is not None and poll.pending.round > head_round,
                    missed_count=poll.missed_count,
                    work_seconds=poll.work_seconds,
                )
                for bank, poll in self._polls.items()
                if poll.highest_round <= head_round and not self._is_engaged(bank)
            ),
            contributions=tuple(self._contributions.values()),
            statement=self._statement,
        )

    def meter_bytes(self, bank: str, byte_count: int, now: float) -> bool:
        """Charge `byte_count` received bytes to `bank`; return whether it is still within the budget."""
        self._unstated_bytes[bank] += byte_count
        self._windows[bank].charge(byte_count, now)
        return self._is_within_budget(bank, 0, now)

    def open_poll(self, bank: str, poll: Poll, now: float) -> None:
        """Offer `bank` to the leader until `close_poll`. A later poll of the bank replaces this one."""
        if poll.job != self._policy.job:
            raise RefusalError(
                Reason.MODEL_MISMATCH,
                f"the bank's training settings or schema (job {poll.job!r}) differ from the consortium's "
                f"(job {self._policy.job!r})",
            )
        self._check_budget(bank, 0, now)
        self._polls[bank] = poll

    def close_poll(self, bank: str) -> None:
        """Stop offering `bank` to the leader."""
        self._polls.pop(bank, None)

    def has_outcome(self, bank: str) -> bool:
        """Return whether the pending upload in the open poll of `bank` is for a round that is committed."""
        pending = self._polls[bank].pending
        return pending is not None and self.head is not None and pending.round <= self.head.round

    def confirm_outcome(self, bank: str, record: CommitRecord) -> None:
        """Note that `bank` was told the outcome of its pending upload, which `record` decided."""
        poll = self._polls[bank]
        is_merged = poll.pending is not None and record.includes(bank, poll.pending.digest)
        self._polls[bank] = replace(
            poll, pending=None, missed_count=0 if is_merged else poll.missed_count + 1
        )

    def get_work(self, bank: str, now: float) -> Assignment | Finished | None:
        """Return the answer to the open poll of `bank`, or `None` while it must wait."""
        head, directive = self.head, self.directive
        if head is None or directive is None or head.round < self._polls[bank].highest_round:
            return None
        if directive.is_finished and head.model:
            return Finished(head.round, head.state, head.model)
        grant = self._grants.get(bank)
        if grant is None or directive.is_sealed or not self._is_usable(grant, now):
            return None
        if bank in self._uploading or bank in self._contributions:
            return None
        return Assignment(grant.round, head.state, head.view, grant.sequence)

    def admit_upload(self, bank: str, offer: Offer, now: float) -> Admission | Duplicate:
        """Decide on `offer` from the authenticated `bank` before its payload is read. Uses up the grant."""
        if offer.bank != bank:
            raise RefusalError(
                Reason.IDENTITY_MISMATCH, f"the offer names bank {offer.bank!r}, the certificate {bank!r}"
            )
        self._check_base(offer)
        if held := self._contributions.get(bank):
            if held.digest == offer.digest:
                return Duplicate()
            raise RefusalError(
                Reason.CONFLICT, f"bank {bank!r} already sent payload {held.digest} for round {offer.round}"
            )
        self._check_budget(bank, offer.size, now)
        grant = self._get_valid_grant(offer, now)
        if self.directive and self.directive.is_sealed:
            raise RefusalError(Reason.ROUND_SEALED, f"round {offer.round} is being merged")
        del self._grants[bank]
        self._uploading.add(bank)
        return Admission(offer, grant)

    def accept_upload(self, admission: Admission) -> None:
        """Hold the valid payload of `admission`, unless the round has moved on while it arrived."""
        offer, grant = admission.offer, admission.grant
        self._check_base(offer)
        self._check_attempt(grant)
        self._contributions[offer.bank] = Contribution(offer.bank, offer.digest, grant.attempt)

    def finish_upload(self, admission: Admission) -> None:
        """Close the grant of `admission`, accepted or not, once all its bytes are metered."""
        self._uploading.remove(admission.grant.bank)
        self._closed_grants.append((admission.grant.sequence, admission.grant.bank))

    def _is_engaged(self, bank: str) -> bool:
        return bank in self._grants or bank in self._uploading or bank in self._contributions

    def _is_stale(self, attempt: int) -> bool:
        return self.directive is not None and self._policy.is_stale(attempt, self.directive.attempt)

    def _is_usable(self, grant: Grant, now: float) -> bool:
        is_current = self.head is not None and grant.round == self.head.round + 1
        return is_current and now < grant.deadline and not self._is_stale(grant.attempt)

    def _is_within_budget(self, bank: str, byte_count: int, now: float) -> bool:
        return self._windows[bank].get_total(now) + byte_count <= self._policy.budget_bytes

    def _close_unused_grant(self, bank: str) -> None:
        if grant := self._grants.pop(bank, None):
            self._closed_grants.append((grant.sequence, bank))

    def _check_budget(self, bank: str, byte_count: int, now: float) -> None:
        if not self._is_within_budget(bank, byte_count, now):
            raise RefusalError(
                Reason.BUDGET_EXCEEDED,
                f"bank {bank!r} may send {self._policy.budget_bytes} bytes "
                f"in {self._policy.window_seconds:g} seconds",
            )

    def _check_base(self, offer: Offer) -> None:
        head = self.head
        if head is None:
            raise RefusalError(Reason.UNAVAILABLE, "this aggregator has not reached the leader yet")
        if (offer.round, offer.base) != (head.round + 1, head.state):
            raise RefusalError(
                Reason.WRONG_BASE,
                f"the payload is for round {offer.round} on state {offer.base}; "
                f"round {head.round + 1} on state {head.state} is open",
            )
        if offer.size != (expected_size := head.layout.payload_size):
            reason = Reason.OVERSIZED if offer.size > expected_size else Reason.TRUNCATED
            raise RefusalError(reason, f"the payload has {offer.size} bytes instead of {expected_size}")

    def _check_attempt(self, grant: Grant) -> None:
        if self._is_stale(grant.attempt):
            raise RefusalError(
                Reason.STALE,
                f"attempt {grant.attempt} is more than {self._policy.staleness_limit} attempts old",
            )

    def _get_valid_grant(self, offer: Offer, now: float) -> Grant:
        grant = self._grants.get(offer.bank)
        if grant is not None and (grant.sequence, grant.round) == (offer.grant, offer.round):
            self._check_attempt(grant)
            if now < grant.deadline and offer.bank not in self._uploading:
                return grant
        raise RefusalError(
            Reason.INVALID_GRANT, f"grant {offer.grant} is used, expired or was not issued to this aggregator"
        )
