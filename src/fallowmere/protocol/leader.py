"""Connects a `Scheduler` and the run's `RoundMachine` to the messages that concern both."""

import random
from collections.abc import Iterable

from fallowmere.protocol.actions import Action
from fallowmere.protocol.leader_status import create_leader_status
from fallowmere.protocol.ledger import Ledger, LedgerEntry
from fallowmere.protocol.membership import HEARTBEAT_SECONDS
from fallowmere.protocol.messages import Directive, Report
from fallowmere.protocol.migration import upgrade_entry
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.settings import BudgetSettings, Policy
from fallowmere.protocol.status import LeaderStatus, Phase
from fallowmere.protocol.tree import Parents, find_live_ancestor


class Leader:
    """The decisions of one epoch. Call `advance` at `wakeup_time`, and after every event of any part."""

    def __init__(
        self,
        policy: Policy,
        *,
        epoch: int,
        head: CommitRecord,
        entries: Iterable[LedgerEntry],
        parents: Parents,
        rng: random.Random,
        now: float,
        head_age_seconds: float = 0.0,
    ) -> None:
        self.epoch = epoch
        budget = BudgetSettings(limit_bytes=policy.budget_bytes, window_seconds=policy.window_seconds)
        ledger = Ledger(budget, (upgrade_entry(entry, head.run_id, policy) for entry in entries))
        self.scheduler = Scheduler(ledger, parents, epoch, now)
        self.machine = RoundMachine(self.scheduler, policy, head, rng, now - head_age_seconds)
        self._directive_number = 0

    @property
    def head(self) -> CommitRecord:
        """The latest commit record."""
        return self.machine.open_round.head

    @property
    def round(self) -> int:
        """The number of the open round."""
        return self.machine.open_round.number

    @property
    def attempt(self) -> int:
        """How many attempts at the open round were aborted."""
        return self.machine.open_round.attempt

    @property
    def last_merged_rounds(self) -> dict[str, int]:
        """`RoundMachine.last_merged_rounds`."""
        return self.machine.last_merged_rounds

    @property
    def revoked_serials(self) -> frozenset[int]:
        """All serial numbers that `revoke_serials` has got."""
        return self.scheduler.revoked_serials

    @property
    def wakeup_time(self) -> float:
        """When `advance` is due without an event."""
        return self.scheduler.outbox.wakeup_time

    def observe_process_start(self, started_at: float) -> None:
        """Call `Scheduler.observe_process_start`."""
        self.scheduler.observe_process_start(started_at)

    def receive_report(self, aggregator: str, serial: int, report: Report, now: float) -> None:
        """Take in the state of `aggregator`, whose certificate has the number `serial`."""
        self.scheduler.check_serial(aggregator, serial)
        self.machine.check_report(aggregator, report)
        if self.scheduler.receive_report(aggregator, serial, report, now):
            self.machine.observe_report(aggregator, report, now)

    def revoke_serials(self, serials: Iterable[int]) -> None:
        """Leave the certificates `serials` out of every round whose merge has not begun."""
        self.scheduler.revoke_serials(serials)
        self.machine.observe_revocation()

    def advance(self, now: float) -> list[Action]:
        """Return what must be done at `now`."""
        scheduler, machine = self.scheduler, self.machine
        scheduler.outbox.wakeup_time = now + HEARTBEAT_SECONDS
        scheduler.suspend_lagging_aggregators(now)
        machine.advance(now)
        # During a merge, the commit's entry serves.
        if (
            scheduler.pending_write is None
            and machine.phase not in (Phase.SUMMING, Phase.MERGING)
            and scheduler.is_entry_due(now, machine.phase is Phase.COLLECTING, machine.open_round.is_stalled)
        ):
            machine.write_entry(self.attempt, (), now)
        return scheduler.outbox.pop_actions()

    def confirm_entry(self) -> None:
        """Act on the entry of the latest `WriteEntry`, which is now durable."""
        if self.scheduler.confirm_write().is_abort:
            self.machine.confirm_abort()

    def get_directive(self, aggregator: str, now: float) -> Directive:
        """Return what `aggregator`, which has reported, must know now."""
        scheduler, machine, ledger = self.scheduler, self.machine, self.scheduler.ledger
        member = scheduler.membership.members.get(aggregator)
        if member is None:
            raise RefusalError(Reason.CERTIFICATE_REVOKED, f"aggregator {aggregator} is revoked")
        report, state, policy, cohorts = member.report, machine.open_round, machine.policy, machine.cohorts
        relays = () if state.is_sum_pushed else scheduler.list_relays(now)
        self._directive_number += 1
        return Directive(
            epoch=self.epoch,
            number=self._directive_number,
            clock=now,
            incarnation=report.incarnation,
            head=state.head if report.head_round < state.head.round else None,
            attempt=state.attempt,
            is_closing=state.closing_at is not None,
            is_sealed=machine.phase is not Phase.COLLECTING,
            is_finished=machine.phase is Phase.FINISHED,
            suspension=scheduler.membership.get_suspension(member, now),
            sequence=ledger.sequence,
            grants=scheduler.list_new_grants(member),
            quorum_share=policy.quorum / min(cohorts.selection_count, policy.bank_count),
            work_seconds=cohorts.max_work_seconds,
            upcoming_banks=frozenset(
                bank for bank in cohorts.list_upcoming_banks(state.number) if bank in member.candidates
            ),
            candidate_version=member.candidate_version,
            # A process first reports the final statements of its predecessor.
            recorded_statement=ledger.get_statement_number((report.statement or report).incarnation),
            bank_states={
                query_id: machine.get_bank_state(report.queries[query_id], now)
                for query_id, sequence in member.query_sequences.items()
                if sequence <= ledger.sequence
            },
            parent=find_live_ancestor(aggregator, scheduler.parents, relays),
            revoked_serials=scheduler.revoked_serials,
        )

    def get_status(self, now: float, configured_banks: Iterable[str] = ()) -> LeaderStatus:
        """Return the progress of the open round, with `configured_banks` and all banks in the ledger."""
        return create_leader_status(self.scheduler, self.machine, configured_banks, now)
