"""An aggregator's decisions: which uploads to admit, when to stop waiting for more, and what to report."""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

from fallowmere.protocol.accounts import Accounts
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.candidates import CandidateTable
from fallowmere.protocol.deadlines import CollectionTimer
from fallowmere.protocol.messages import BankState, Directive, Grant, Report, Statement
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import Policy
from fallowmere.serial_numbers import is_revoked

RECENT_VIEW_COUNT = 1024


@dataclass(frozen=True)
class Admission:
    """The payload of `offer` may be read until `grant.deadline`; then call `AggregatorCore.finish_upload`."""

    offer: Offer
    grant: Grant
    serial: int


@dataclass(frozen=True)
class Duplicate:
    """The offered payload is already held, so it is not read again."""


class AggregatorCore:
    """The soft state of one aggregator process. `now` is always that process's monotonic clock.

    Attributes:
        failure: Why this process cannot store uploads. Set by the caller.
        batch: The contributions that it held when it stopped waiting for more.
        recent_views: The view digests of its latest heads, which are all of one history.
    """

    def __init__(self, policy: Policy, incarnation: str) -> None:
        self.policy = policy
        self.head: CommitRecord | None = None
        self.directive: Directive | None = None
        self.failure: str | None = None
        self.batch: tuple[Contribution, ...] | None = None
        self.recent_views: deque[str] = deque(maxlen=RECENT_VIEW_COUNT)
        self._incarnation = incarnation
        self._report_number = 0
        self._candidates = CandidateTable()
        self._grants: dict[str, Grant] = {}
        self._uploading: dict[str, Grant] = {}
        self._accounts = Accounts(policy, incarnation)
        self._query_id = 0
        self._queries: dict[int, str] = {}
        self._query_statement_numbers: dict[int, int] = {}
        self._bank_states: dict[int, BankState] = {}
        # These describe the open round.
        self._contributions: dict[str, Contribution] = {}
        self._serials: dict[str, int] = {}
        self._payload_attempts: dict[tuple[str, str], int] = {}
        self._wait_deadlines: dict[str, float] = {}
        self._timer: CollectionTimer | None = None

    @property
    def suspension(self) -> str | None:
        """Why banks must use another aggregator, if they must."""
        return self.failure or (self.directive.suspension if self.directive else None)

    @property
    def is_suspended(self) -> bool:
        """Whether banks must use another aggregator."""
        return self.suspension is not None

    @property
    def candidate_count(self) -> int:
        """The number of banks that can take work."""
        return len(self._candidates)

    # Towards the leader

    def receive_directive(self, directive: Directive, now: float) -> None:
        """Follow `directive`, unless it is overtaken or meant for an earlier process."""
        previous = self.directive
        if directive.incarnation != self._incarnation:
            return
        if previous and (directive.epoch, directive.number) <= (previous.epoch, previous.number):
            return
        self.directive = directive
        if directive.head and (self.head is None or directive.head.round > self.head.round):
            self._open_round(directive.head)
        if self.head:
            self._candidates.open_attempt(self.head.round, directive.attempt)
        self._accounts.confirm_statement(directive.recorded_statement)
        for grant in directive.grants:
            # A repeated grant is ignored, because it may have been used since.
            if previous is None or grant.sequence > previous.sequence:
                self._add_grant(grant, now)
        for bank, contribution in list(self._contributions.items()):
            if self._is_stale(contribution.attempt) or is_revoked(
                bank, self._serials[bank], directive.revoked_serials
            ):
                del self._contributions[bank], self._serials[bank]
                self.batch = None
        is_unsealed = previous is not None and previous.is_sealed and not directive.is_sealed
        if is_unsealed and self.batch != self.list_contributions():
            # The leader may have failed to pull the contributions that arrived after the batch.
            self.batch = None
        for query_id in directive.bank_states.keys() & self._queries.keys():
            # An earlier answer lacks bytes that the bank had sent to this aggregator before it asked.
            if self._accounts.is_recorded(self._query_statement_numbers[query_id]):
                self._bank_states.setdefault(query_id, directive.bank_states[query_id])

    def create_report(self, now: float) -> Report:
        """Return this aggregator's state for the leader."""
        for grant in list(self._grants.values()):
            if not self._is_usable(grant, now):
                self._close_unused_grant(grant.bank)
        self._report_number += 1
        head, directive = self.head, self.directive
        return Report(
            job=self.policy.job,
            incarnation=self._incarnation,
            number=self._report_number,
            clock=now,
            epoch=directive.epoch if directive else 0,
            leader_clock=directive.clock if directive else 0.0,
            head_round=head.round if head else -1,
            head_state=head.state if head else None,
            sequence=directive.sequence if directive else 0,
            candidate_changes=self._candidates.get_changes(
                directive.candidate_version if directive else 0, now
            ),
            working_banks=self._find_working_banks(now),
            contributions=self.list_contributions(),
            serials=dict(self._serials),
            batch=self.batch,
            statement=self._accounts.get_statement(),
            queries=dict(self._queries),
            failure=self.failure,
        )

    def list_final_statements(self) -> tuple[Statement, ...]:
        """Close every grant, once no bank is connected, and return the statements not yet recorded."""
        for grant in (*self._grants.values(), *self._uploading.values()):
            self._accounts.close_grant(grant)
        self._grants.clear()
        return self._accounts.list_final_statements()

    def adopt_statements(self, statements: Sequence[Statement]) -> None:
        """Report the final `statements` of an earlier process. Call this before the first report."""
        self._accounts.adopt_statements(statements)

    def get_batch_deadline(self, now: float) -> float:
        """Return when this aggregator stops waiting for uploads; infinity if no batch is to be closed."""
        if self.batch is not None or not self._contributions or not self._timer or not self.directive:
            return math.inf
        working_banks = self._find_working_banks(now)
        if self.directive.is_closing or not working_banks:
            return now
        return max(
            self._timer.get_cutoff(len(working_banks)),
            *(self._wait_deadlines[bank] for bank in working_banks),
        )

    def list_contributions(self) -> tuple[Contribution, ...]:
        """Return the contributions that are held for the open round."""
        return tuple(self._contributions.values())

    def close_batch(self) -> tuple[Contribution, ...]:
        """Report the held contributions as the batch, and return them."""
        self.batch = self.list_contributions()
        return self.batch

    def open_query(self, bank: str) -> int:
        """Ask the leader for the state of `bank` until `close_query`, and return the id of the query."""
        self._query_id += 1
        self._queries[self._query_id] = bank
        self._query_statement_numbers[self._query_id] = self._accounts.get_covering_number(bank)
        return self._query_id

    def get_bank_state(self, query_id: int) -> BankState | None:
        """Return the answer to the query `query_id`, if it has arrived."""
        return self._bank_states.get(query_id)

    def discard_bank_state(self, query_id: int) -> None:
        """Make room for a later answer to the query `query_id`."""
        self._bank_states.pop(query_id, None)

    def close_query(self, query_id: int) -> None:
        """Forget the query `query_id` and its answer."""
        del self._queries[query_id], self._query_statement_numbers[query_id]
        self.discard_bank_state(query_id)

    # Towards the banks

    def set_candidate(self, bank: str, highest_round: int, work_seconds: float) -> None:
        """Offer `bank` to the leader until `remove_candidate`, once the head has reached `highest_round`."""
        self._candidates.set_bank(bank, highest_round, work_seconds)

    def list_banks_ahead(self) -> dict[str, int]:
        """Return the highest round of each candidate that has seen a later one than the head."""
        return self._candidates.list_banks_ahead()

    def list_declined_banks(self) -> list[str]:
        """Return the candidates that have no usable update for the open attempt."""
        return self._candidates.list_declined_banks()

    def remove_candidate(self, bank: str) -> None:
        """Stop offering `bank` to the leader, and close its unused grant."""
        self._candidates.remove_bank(bank)
        self._close_unused_grant(bank)

    def decline(self, bank: str) -> None:
        """Note that `bank` has no update for the open attempt. That counts towards no quorum."""
        self._candidates.withhold_bank(bank)
        self._close_unused_grant(bank)

    def is_upcoming(self, bank: str) -> bool:
        """Return whether `bank` is in the cohort or is expected to join it within a few rounds."""
        return bank in self._wait_deadlines or bool(self.directive and bank in self.directive.upcoming_banks)

    def get_grant(self, bank: str, now: float) -> Grant | None:
        """Return the grant under which `bank` may start an upload now."""
        grant = self._grants.get(bank)
        if grant is None or not self._is_usable(grant, now) or (self.directive and self.directive.is_sealed):
            return None
        is_busy = bank in self._uploading or bank in self._contributions
        return grant if self._candidates.is_offered(bank) and not is_busy else None

    def assign_grant(self, grant: Grant) -> None:
        """Keep `grant` charged in the ledger until `settle_grant`: its bank may send an eager payload."""
        self._accounts.assign_grant(grant)

    def settle_grant(self, grant: Grant, is_answered: bool) -> None:
        """End `assign_grant`. Without a whole answer, charge the bytes that may have been lost."""
        # A grant pays for one upload, also if that was refused before its admission.
        if not self._accounts.is_admitted(grant) and self._grants.get(grant.bank) is grant:
            self._close_unused_grant(grant.bank)
        self._accounts.settle_grant(grant, is_answered)

    def get_lost_grant_bytes(self, bank: str) -> int:
        """Return `Accounts.get_lost_grant_bytes`."""
        return self._accounts.get_lost_grant_bytes(bank)

    def meter_bytes(self, bank: str, byte_count: int, now: float) -> bool:
        """Charge `byte_count` received bytes to `bank`; return whether it is still within the budget."""
        self._accounts.meter_bytes(bank, byte_count, now)
        return self._accounts.is_within_budget(bank, 0, now)

    def check_budget(self, bank: str, payload_size: int, now: float) -> None:
        """Refuse `bank` unless it may send a payload of `payload_size` bytes to this aggregator."""
        if not self._accounts.is_within_budget(bank, payload_size, now):
            raise RefusalError(
                Reason.BUDGET_EXCEEDED,
                f"bank {bank!r} may send {self.policy.budget_bytes} bytes "
                f"in {self.policy.window_seconds:g} seconds",
            )

    def admit_upload(self, bank: str, offer: Offer, now: float, serial: int = 0) -> Admission | Duplicate:
        """Decide on `offer` from `bank`, whose certificate has `serial`. Uses up the grant."""
        if offer.bank != bank:
            raise RefusalError(
                Reason.IDENTITY_MISMATCH, f"the offer names bank {offer.bank!r}, the certificate {bank!r}"
            )
        self._check_serial(bank, serial)
        self._check_base(offer)
        if held := self._contributions.get(bank):
            if held.digest == offer.digest:
                return Duplicate()
            raise RefusalError(
                Reason.CONFLICT, f"bank {bank!r} already sent payload {held.digest} for round {offer.round}"
            )
        self.check_budget(bank, offer.size, now)
        grant = self._get_valid_grant(offer, now)
        # A new grant does not make a payload younger, whatever attempt its offer declares.
        attempt = self._payload_attempts.get((bank, offer.digest), min(offer.attempt, grant.attempt))
        if self._is_stale(attempt) and not self._is_stale(offer.attempt):
            # The bank would send this payload again under every further grant of this attempt.
            self._candidates.withhold_bank(bank)
        self._check_attempt(attempt)
        if self.directive and self.directive.is_sealed:
            raise RefusalError(Reason.ROUND_SEALED, f"round {offer.round} is being merged")
        self._payload_attempts[bank, offer.digest] = attempt
        self._uploading[bank] = self._grants.pop(bank)
        self._accounts.admit_grant(grant)
        return Admission(offer, grant, serial)

    def accept_upload(self, admission: Admission, now: float) -> None:
        """Hold the valid payload of `admission`, unless the round has moved on while it arrived."""
        offer = admission.offer
        self._check_serial(offer.bank, admission.serial)
        self._check_base(offer)
        attempt = self._payload_attempts[offer.bank, offer.digest]
        self._check_attempt(attempt)
        self._contributions[offer.bank] = Contribution(offer.bank, offer.digest, attempt)
        self._serials[offer.bank] = admission.serial
        assert self._timer is not None and self.directive is not None
        local_quorum = math.ceil(self.directive.quorum_share * len(self._wait_deadlines))
        self._timer.observe_count(len(self._contributions), local_quorum, now)

    def finish_upload(self, admission: Admission) -> None:
        """Close the grant of `admission`, accepted or not, once all its bytes are metered."""
        del self._uploading[admission.grant.bank]
        self._accounts.close_grant(admission.grant)

    def _open_round(self, head: CommitRecord) -> None:
        self.head, self.batch, self._timer = head, None, None
        self.recent_views.append(head.view)
        self._contributions, self._serials = {}, {}
        self._payload_attempts, self._wait_deadlines = {}, {}

    def _add_grant(self, grant: Grant, now: float) -> None:
        self._close_unused_grant(grant.bank)
        self._grants[grant.bank] = grant
        if not self._is_usable(grant, now) or not self._candidates.is_offered(grant.bank):
            self._close_unused_grant(grant.bank)
            return
        self._wait_deadlines[grant.bank] = now + grant.wait_seconds
        self._timer = self._timer or CollectionTimer(now, self.policy.has_spare_banks)
        self.batch = None

    def _find_working_banks(self, now: float) -> frozenset[str]:
        grants = (*self._grants.values(), *self._uploading.values())
        return frozenset(
            grant.bank
            for grant in grants
            if self._is_usable(grant, now) and grant.bank not in self._contributions
        )

    def _is_stale(self, attempt: int) -> bool:
        return self.directive is not None and self.policy.is_stale(attempt, self.directive.attempt)

    def _is_usable(self, grant: Grant, now: float) -> bool:
        is_current = self.head is not None and grant.round == self.head.round + 1
        return is_current and now < grant.deadline and not self._is_stale(grant.attempt)

    def _close_unused_grant(self, bank: str) -> None:
        if grant := self._grants.pop(bank, None):
            self._accounts.close_grant(grant)

    def _check_serial(self, bank: str, serial: int) -> None:
        if self.directive and is_revoked(bank, serial, self.directive.revoked_serials):
            raise RefusalError(
                Reason.CERTIFICATE_REVOKED, f"certificate {serial} of bank {bank!r} is revoked"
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

    def _check_attempt(self, attempt: int) -> None:
        if self._is_stale(attempt):
            raise RefusalError(
                Reason.STALE,
                f"attempt {attempt} is more than {self.policy.staleness_limit} attempts old",
            )

    def _get_valid_grant(self, offer: Offer, now: float) -> Grant:
        grant = self._grants.get(offer.bank)
        if grant is not None and (grant.sequence, grant.round) == (offer.grant, offer.round):
            self._check_attempt(grant.attempt)
            if now < grant.deadline and offer.bank not in self._uploading:
                return grant
        raise RefusalError(
            Reason.INVALID_GRANT, f"grant {offer.grant} is used, expired or was not issued to this aggregator"
        )
