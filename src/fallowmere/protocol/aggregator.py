"""An aggregator's grants and exchanges with the leader. A bank has one grant at a time, across all runs."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain

from fallowmere.hashing import compute_digest
from fallowmere.protocol.accounts import UsageMeter
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.messages import (
    BankState,
    Directive,
    Evidence,
    Grant,
    Query,
    Report,
    RunDirective,
    Statement,
)
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.round_collector import RoundCollector
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.serial_numbers import is_revoked


@dataclass(frozen=True)
class Admission:
    """The payload of `offer` may be read until `grant.deadline`; then call `AggregatorCore.finish_upload`."""

    offer: Offer
    grant: Grant
    serial: int
    collector: RoundCollector


@dataclass(frozen=True)
class Duplicate:
    """The offered payload is already held, so it is not read again."""


@dataclass(frozen=True)
class RunEnd:
    """A run has ended with `last_round`: with the blob `model`, or without one for the reason `detail`."""

    last_round: int
    model: str | None
    detail: str = ""


class AggregatorCore:
    """The soft state of one aggregator process. `now` is always that process's monotonic clock.

    Attributes:
        collectors: One for each run of the latest directive.
        failure: Why this process cannot store uploads. Set by the caller.
        catalog: The signed catalog, or empty before `set_catalog`.
        revision: Increases with each change that concerns every connected bank.
    """

    def __init__(self, budget: BudgetSettings, incarnation: str) -> None:
        self.collectors: dict[str, RoundCollector] = {}
        self.catalog = b""
        self._catalog_digest = ""
        self.revision = 0
        self.directive: Directive | None = None
        self.failure: str | None = None
        self._incarnation = incarnation
        self._report_number = 0
        self._budget = budget
        self._instance_count = 0
        self._listed_runs: Mapping[str, RunEnd | None] = {}
        self._grants: dict[str, Grant] = {}
        self._uploading: dict[str, Grant] = {}
        self._accounts = UsageMeter(budget, incarnation)
        self._query_id = 0
        self._queries: dict[int, Query] = {}
        self._query_statement_numbers: dict[int, int] = {}
        self._bank_states: dict[int, BankState] = {}

    @property
    def suspension(self) -> str | None:
        """Why banks must use another aggregator, if they must."""
        return self.failure or (self.directive.suspension if self.directive else None)

    @property
    def is_suspended(self) -> bool:
        """Whether banks must use another aggregator."""
        return self.suspension is not None

    def set_catalog(self, catalog: bytes, listed_runs: Mapping[str, RunEnd | None]) -> None:
        """Relay the signed `catalog`. `listed_runs` has its runs, with None for an unfinished one."""
        self.catalog, self._listed_runs = catalog, listed_runs
        self._catalog_digest = compute_digest(catalog)
        self.revision += 1

    def get_run_end(self, run: str) -> RunEnd | None:
        """Return how `run` has ended, or None if it may still have rounds. An unknown run has no round."""
        if run in self.collectors or not self.catalog:
            return None
        return self._listed_runs.get(run, RunEnd(-1, None, f"the coordinators list no run {run}"))

    # Towards the leader

    def is_latest(self, directive: Directive) -> bool:
        """Return whether `directive` is meant for this process and is not overtaken."""
        previous = self.directive
        is_later = previous is None or (directive.epoch, directive.number) > (previous.epoch, previous.number)
        return is_later and directive.incarnation == self._incarnation

    def receive_directive(self, directive: Directive, now: float) -> None:
        """Follow `directive` if it `is_latest`."""
        if not self.is_latest(directive):
            return
        previous, self.directive = self.directive, directive
        self._follow_runs(directive.runs, directive.revoked_serials)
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
            if not self._is_usable(grant, now):
                self._close_unused_grant(grant.bank)
        self._report_number += 1
        directive = self.directive
        return Report(
            incarnation=self._incarnation,
            number=self._report_number,
            clock=now,
            epoch=directive.epoch if directive else 0,
            leader_clock=directive.clock if directive else 0.0,
            sequence=directive.sequence if directive else 0,
            statement=self._accounts.get_statement(),
            queries=dict(self._queries),
            failure=self.failure,
            catalog_digest=self._catalog_digest,
            runs={
                run: collector.create_report(frozenset(self._iterate_working_banks(run, now)), now)
                for run, collector in self.collectors.items()
            },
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

    def get_batch_deadline(self, run: str, now: float) -> float:
        """Return when `run` stops waiting for uploads here; infinity if no batch is to be closed."""
        collector = self.collectors[run]
        if not collector.has_open_batch():
            return math.inf
        if not collector.has_cutoff() and any(self._iterate_working_banks(run, now)):
            # This is called after every upload, so it must not look at every grant.
            return math.inf
        return collector.get_batch_deadline(frozenset(self._iterate_working_banks(run, now)), now)

    def open_query(self, query: Query) -> int:
        """Put `query` to the leader until `close_query`, and return its id."""
        self._query_id += 1
        self._queries[self._query_id] = query
        self._query_statement_numbers[self._query_id] = self._accounts.get_covering_number(query.bank)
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

    def set_candidate(
        self, run: str, bank: str, highest_round: int, work_seconds: float, host: int = 0
    ) -> None:
        """Offer `bank` for `run` until `remove_candidate`, once the head has reached `highest_round`."""
        if collector := self.collectors.get(run):
            collector.candidates.set_bank(bank, highest_round, work_seconds, host)

    def remove_candidate(self, run: str, bank: str, refusal: str | None = None) -> None:
        """Stop offering `bank` for `run`, and close its unused grant. The leader is told of `refusal`."""
        if collector := self.collectors.get(run):
            collector.candidates.remove_bank(bank, refusal)
        self._close_unused_grant(bank, run)

    def decline(self, run: str, bank: str, has_forbidden_payload: bool = False) -> None:
        """Note that `bank` has no update for the open attempt of `run`. That counts towards no quorum."""
        if collector := self.collectors.get(run):
            collector.candidates.withhold_bank(bank)
            if has_forbidden_payload:
                collector.blocked_banks.add(bank)
        self._close_unused_grant(bank, run)

    def list_selected_banks(self) -> set[str]:
        """Return the banks that have a grant here, or are expected to get one within a few rounds."""
        collectors = self.collectors.values()
        return set(self._grants).union(
            *(item.directive.upcoming_banks for item in collectors),
            *(item.encrypted_view.banks for item in collectors if item.encrypted_view),
        )

    def get_grant(self, bank: str, now: float) -> Grant | None:
        """Return the grant under which `bank` may start an upload now."""
        grant = self._grants.get(bank)
        if grant is None or not self._is_usable(grant, now):
            return None
        collector = self.collectors[grant.run]
        is_busy = collector.is_sealed or bank in self._uploading or bank in collector.contributions
        return grant if collector.candidates.is_offered(bank) and not is_busy else None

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
        """Return `UsageMeter.get_lost_grant_bytes`."""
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
                f"bank {bank!r} may send {self._budget.get_limit()} bytes "
                f"in {self._budget.window_seconds:g} seconds",
            )

    def admit_upload(self, bank: str, offer: Offer, now: float, serial: int = 0) -> Admission | Duplicate:
        """Decide on `offer` from `bank`, whose certificate has `serial`. Uses up the grant."""
        if offer.bank != bank:
            raise RefusalError(
                Reason.IDENTITY_MISMATCH, f"the offer names bank {offer.bank!r}, the certificate {bank!r}"
            )
        self._check_serial(bank, serial)
        collector = self._get_collector(offer.run)
        collector.check_base(offer)
        if collector.is_duplicate(offer):
            return Duplicate()
        self.check_budget(bank, offer.size, now)
        grant = self._get_valid_grant(offer, now)
        attempt = collector.get_payload_attempt(offer, grant)
        if collector.is_stale(attempt) and not collector.is_stale(offer.attempt):
            # The bank would send this payload again under every further grant of this attempt.
            collector.candidates.withhold_bank(bank)
        collector.admit_payload(offer, attempt)
        self._uploading[bank] = self._grants.pop(bank)
        self._accounts.admit_grant(grant)
        return Admission(offer, grant, serial, collector)

    def accept_upload(self, admission: Admission, now: float, evidence: Evidence | None = None) -> None:
        """Hold the valid payload of `admission`, unless the round has moved on while it arrived."""
        self._check_serial(admission.offer.bank, admission.serial)
        if self._get_collector(admission.offer.run) is not admission.collector:
            raise RefusalError(Reason.WRONG_BASE, f"run {admission.offer.run} stopped during the upload")
        admission.collector.accept_payload(admission.offer, admission.serial, now, evidence)

    def finish_upload(self, admission: Admission) -> None:
        """Close the grant of `admission`, accepted or not, once all its bytes are metered."""
        del self._uploading[admission.grant.bank]
        self._accounts.close_grant(admission.grant)

    def _follow_runs(self, directives: Mapping[str, RunDirective], revoked_serials: frozenset[int]) -> None:
        for run, collector in list(self.collectors.items()):
            directive, head = directives.get(run), collector.head
            if directive is None or (head and directive.head and directive.head.run_id != head.run_id):
                del self.collectors[run]
                self.revision += 1
                for bank in list(self._grants):
                    self._close_unused_grant(bank, run)
        for run, directive in directives.items():
            if run not in self.collectors:
                self._instance_count += 1
                self.collectors[run] = RoundCollector(self._instance_count, directive)
            collector = self.collectors[run]
            if collector.head is None or collector.directive.is_finished != directive.is_finished:
                self.revision += 1
            collector.follow_directive(directive, revoked_serials)

    def _get_collector(self, run: str) -> RoundCollector:
        if self.directive is None:
            raise RefusalError(Reason.UNAVAILABLE, "this aggregator has not reached the leader yet")
        if run not in self.collectors:
            raise RefusalError(Reason.WRONG_BASE, f"run {run} has no open round")
        return self.collectors[run]

    def _is_usable(self, grant: Grant, now: float) -> bool:
        return grant.run in self.collectors and self.collectors[grant.run].is_usable(grant, now)

    def _add_grant(self, grant: Grant, now: float) -> None:
        previous = self._grants.get(grant.bank)
        if previous and previous.run != grant.run and self._is_usable(previous, now):
            # The bank may be working on the other run's assignment.
            self._accounts.close_grant(grant)
            return
        self._close_unused_grant(grant.bank)
        self._grants[grant.bank] = grant
        if self._is_usable(grant, now) and self.collectors[grant.run].candidates.is_offered(grant.bank):
            self.collectors[grant.run].await_upload(grant, now)
        else:
            self._close_unused_grant(grant.bank)

    def _iterate_working_banks(self, run: str, now: float) -> Iterator[str]:
        collector = self.collectors[run]
        grants = chain(self._grants.values(), self._uploading.values())
        return (grant.bank for grant in grants if grant.run == run and collector.is_awaited(grant, now))

    def _close_unused_grant(self, bank: str, run: str | None = None) -> None:
        if (grant := self._grants.get(bank)) and run in (None, grant.run):
            self._accounts.close_grant(self._grants.pop(bank))

    def _check_serial(self, bank: str, serial: int) -> None:
        if self.directive and is_revoked(bank, serial, self.directive.revoked_serials):
            raise RefusalError(
                Reason.CERTIFICATE_REVOKED, f"certificate {serial} of bank {bank!r} is revoked"
            )

    def _get_valid_grant(self, offer: Offer, now: float) -> Grant:
        grant = self._grants.get(offer.bank)
        if grant and (grant.run, grant.sequence, grant.round) == (offer.run, offer.grant, offer.round):
            self.collectors[grant.run].check_attempt(grant.attempt)
            if now < grant.deadline and offer.bank not in self._uploading:
                return grant
        raise RefusalError(
            Reason.INVALID_GRANT, f"grant {offer.grant} is used, expired or was not issued to this aggregator"
        )
