"""An aggregator's grants and exchanges with the leader. A bank has one grant at a time, across all runs."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from fallowmere.protocol.accounts import Accounts
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.candidates import CandidateTable
from fallowmere.protocol.messages import BankState, Directive, Grant, Report, Statement
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.round_collector import RoundCollector
from fallowmere.protocol.settings import Policy
from fallowmere.serial_numbers import is_revoked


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
    """

    def __init__(self, policy: Policy, incarnation: str) -> None:
        self.policy = policy
        self.collector = RoundCollector(policy)
        self.directive: Directive | None = None
        self.failure: str | None = None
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

    @property
    def head(self) -> CommitRecord | None:
        """The latest commit record that it knows."""
        return self.collector.head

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
        self.collector.follow_directive(directive)
        if self.head:
            self._candidates.open_attempt(self.head.round, directive.attempt)
        self._accounts.confirm_statement(directive.recorded_statement)
        for grant in directive.grants:
            # A repeated grant is ignored, because it may have been used since.
            if previous is None or grant.sequence > previous.sequence:
                self._add_grant(grant, now)
        for query_id in directive.bank_states.keys() & self._queries.keys():
            # An earlier answer lacks bytes that the bank had sent to this aggregator before it asked.
            if self._accounts.is_recorded(self._query_statement_numbers[query_id]):
                self._bank_states.setdefault(query_id, directive.bank_states[query_id])

    def create_report(self, now: float) -> Report:
        """Return this aggregator's state for the leader."""
        for grant in list(self._grants.values()):
            if not self.collector.is_usable(grant, now):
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
            contributions=self.collector.list_contributions(),
            serials=dict(self.collector.serials),
            batch=self.collector.batch,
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
        if not self.collector.has_open_batch():
            return math.inf
        return self.collector.get_batch_deadline(self._find_working_banks(now), now)

    def list_contributions(self) -> tuple[Contribution, ...]:
        """Return `RoundCollector.list_contributions`."""
        return self.collector.list_contributions()

    def close_batch(self) -> tuple[Contribution, ...]:
        """Return `RoundCollector.close_batch`."""
        return self.collector.close_batch()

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
        is_expected = self.directive is not None and bank in self.directive.upcoming_banks
        return is_expected or self.collector.is_selected(bank)

    def get_grant(self, bank: str, now: float) -> Grant | None:
        """Return the grant under which `bank` may start an upload now."""
        grant = self._grants.get(bank)
        if grant is None or not self.collector.is_usable(grant, now) or self.collector.is_sealed:
            return None
        is_busy = bank in self._uploading or bank in self.collector.contributions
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
        collector = self.collector
        collector.check_base(offer)
        if collector.is_duplicate(offer):
            return Duplicate()
        self.check_budget(bank, offer.size, now)
        grant = self._get_valid_grant(offer, now)
        attempt = collector.get_payload_attempt(offer, grant)
        if collector.is_stale(attempt) and not collector.is_stale(offer.attempt):
            # The bank would send this payload again under every further grant of this attempt.
            self._candidates.withhold_bank(bank)
        collector.admit_payload(offer, attempt)
        self._uploading[bank] = self._grants.pop(bank)
        self._accounts.admit_grant(grant)
        return Admission(offer, grant, serial)

    def accept_upload(self, admission: Admission, now: float) -> None:
        """Hold the valid payload of `admission`, unless the round has moved on while it arrived."""
        self._check_serial(admission.offer.bank, admission.serial)
        self.collector.accept_payload(admission.offer, admission.serial, now)

    def finish_upload(self, admission: Admission) -> None:
        """Close the grant of `admission`, accepted or not, once all its bytes are metered."""
        del self._uploading[admission.grant.bank]
        self._accounts.close_grant(admission.grant)

    def _add_grant(self, grant: Grant, now: float) -> None:
        self._close_unused_grant(grant.bank)
        self._grants[grant.bank] = grant
        if not self.collector.is_usable(grant, now) or not self._candidates.is_offered(grant.bank):
            self._close_unused_grant(grant.bank)
            return
        self.collector.await_upload(grant, now)

    def _find_working_banks(self, now: float) -> frozenset[str]:
        grants = (*self._grants.values(), *self._uploading.values())
        return frozenset(
            grant.bank
            for grant in grants
            if self.collector.is_usable(grant, now) and grant.bank not in self.collector.contributions
        )

    def _close_unused_grant(self, bank: str) -> None:
        if grant := self._grants.pop(bank, None):
            self._accounts.close_grant(grant)

    def _check_serial(self, bank: str, serial: int) -> None:
        if self.directive and is_revoked(bank, serial, self.directive.revoked_serials):
            raise RefusalError(
                Reason.CERTIFICATE_REVOKED, f"certificate {serial} of bank {bank!r} is revoked"
            )

    def _get_valid_grant(self, offer: Offer, now: float) -> Grant:
        grant = self._grants.get(offer.bank)
        if grant is not None and (grant.sequence, grant.round) == (offer.grant, offer.round):
            self.collector.check_attempt(grant.attempt)
            if now < grant.deadline and offer.bank not in self._uploading:
                return grant
        raise RefusalError(
            Reason.INVALID_GRANT, f"grant {offer.grant} is used, expired or was not issued to this aggregator"
        )
