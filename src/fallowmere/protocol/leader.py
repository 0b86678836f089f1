"""Connects a `Scheduler` and each run's `RoundMachine` to the messages that concern several of them."""

import random
from collections.abc import Iterable

from fallowmere.protocol.actions import Action
from fallowmere.protocol.groups import Groups
from fallowmere.protocol.leader_status import StatusScan
from fallowmere.protocol.ledger import Ledger, LedgerEntry
from fallowmere.protocol.membership import HEARTBEAT_SECONDS, Member
from fallowmere.protocol.messages import BankState, Directive, Query, Report
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.run_exchange import check_run_report, create_run_directive, get_bank_run_state
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.settings import BudgetSettings, Policy
from fallowmere.protocol.sharing import Arbiter
from fallowmere.protocol.status import LeaderStatus, Phase, SchedulerStatus
from fallowmere.protocol.tree import Parents, find_live_ancestor


class Leader:
    """The decisions of one epoch. Call `advance` at `wakeup_time`, and after every event of any part.

    Attributes:
        machines: The runs of `add_run`, by id.
    """

    def __init__(
        self,
        budget: BudgetSettings,
        *,
        epoch: int,
        entries: Iterable[LedgerEntry],
        parents: Parents,
        rng: random.Random,
        now: float,
        groups: Groups = (),
    ) -> None:
        """`entries` are in order and have passed `migration.upgrade_entry`. Masked runs use `groups`."""
        self.epoch = epoch
        self.scheduler = Scheduler(Ledger(budget, entries), parents, epoch, now)
        self.machines: dict[str, RoundMachine] = {}
        self._arbiter = Arbiter(self.scheduler)
        self._rng = rng
        self._groups = groups
        self._directive_number = 0

    @property
    def revoked_serials(self) -> frozenset[int]:
        """All serial numbers that `revoke_serials` has got."""
        return self.scheduler.revoked_serials

    @property
    def wakeup_time(self) -> float:
        """When `advance` is due without an event."""
        return self.scheduler.outbox.wakeup_time

    # Runs

    def add_run(
        self, run: str, policy: Policy, head: CommitRecord, now: float, head_age_seconds: float = 0.0
    ) -> RoundMachine:
        """Start or continue the run with the id `run`, whose latest commit is `head`."""
        assert run not in self.machines
        machine = self.machines[run] = RoundMachine(
            self.scheduler, self._arbiter, run, policy, head, self._rng, self._groups, now - head_age_seconds
        )
        return machine

    def remove_run(self, run: str) -> None:
        """Stop `run`, and withdraw its actions. The ledger keeps its attempt for a later `add_run`.

        A `Commit` that `advance` has returned must be confirmed first.
        """
        assert not self.machines[run].is_committing
        del self.machines[run], self._arbiter.rounds[run]
        self.scheduler.outbox.withdraw_actions(run)

    def forget_stream(self, stream: str) -> None:
        """Drop the attempt of the removed run whose `CommitRecord.run_id` is `stream`: it never resumes."""
        self.scheduler.ledger.forget_stream(stream)

    # Events

    def observe_process_start(self, started_at: float) -> None:
        """Call `Scheduler.observe_process_start`."""
        self.scheduler.observe_process_start(started_at)

    def receive_report(self, aggregator: str, serial: int, report: Report, now: float) -> None:
        """Take in the state of `aggregator`, whose certificate has the number `serial`."""
        self.scheduler.check_serial(aggregator, serial)
        parts = [(self.machines[run], part) for run, part in report.runs.items() if run in self.machines]
        for machine, part in parts:
            check_run_report(machine, aggregator, part)
        if self.scheduler.receive_report(aggregator, serial, report, now):
            for machine, part in parts:
                machine.observe_report(aggregator, part, now)

    def revoke_serials(self, serials: Iterable[int]) -> None:
        """Leave the certificates `serials` out of every round whose merge has not begun."""
        self.scheduler.revoke_serials(serials)
        for machine in self.machines.values():
            machine.observe_revocation()

    def advance(self, now: float) -> list[Action]:
        """Return what must be done at `now`."""
        scheduler = self.scheduler
        scheduler.outbox.wakeup_time = now + HEARTBEAT_SECONDS
        scheduler.membership.observe_quorum_times(
            machine.cohorts.quorum_durations.current_seconds
            for machine in self.machines.values()
            if not machine.open_round.is_over
        )
        scheduler.suspend_lagging_aggregators(now)
        # The run that has written least recently has the first turn at the one write.
        machines = sorted(self.machines.values(), key=lambda machine: machine.written_sequence)
        for machine in machines:
            machine.advance(now)
        collecting = [machine for machine in machines if machine.phase is Phase.COLLECTING]
        stalled = [machine.open_round for machine in collecting if machine.open_round.is_stalled]
        is_general = len(stalled) == sum(not machine.open_round.is_over for machine in machines)
        for state in stalled:
            scheduler.observe_stall(state.opened_at, None if is_general else state.lacks_banks_since, now)
        awaits_budget = any(state.is_waiting_for_budget(now) for state in stalled)
        # If all open rounds are being merged, the next commit's entry serves.
        awaits_commit = not collecting and any(
            machine.phase in (Phase.SUMMING, Phase.MERGING) for machine in machines
        )
        if (
            scheduler.pending_write is None
            and not awaits_commit
            and scheduler.is_entry_due(now, bool(collecting), awaits_budget)
        ):
            scheduler.outbox.actions.append(scheduler.begin_write(now))
        return scheduler.outbox.pop_actions()

    def confirm_entry(self) -> None:
        """Act on the entry of the latest `WriteEntry`, which is now durable."""
        write = self.scheduler.confirm_write()
        for machine in self.machines.values():
            if write.is_abort and write.entry.run_id == machine.head.run_id:
                machine.confirm_abort()

    # Queries

    def get_directive(self, aggregator: str, now: float) -> Directive:
        """Return what `aggregator`, which has reported, must know now."""
        scheduler, ledger = self.scheduler, self.scheduler.ledger
        member = scheduler.membership.members.get(aggregator)
        if member is None:
            raise RefusalError(Reason.CERTIFICATE_REVOKED, f"aggregator {aggregator} is revoked")
        report = member.report
        self._directive_number += 1
        scheduler.membership.observe_directive(now)
        return Directive(
            epoch=self.epoch,
            number=self._directive_number,
            clock=now,
            incarnation=report.incarnation,
            suspension=scheduler.membership.get_suspension(member, now),
            sequence=ledger.sequence,
            grants=scheduler.list_new_grants(member),
            # A process first reports the final statements of its predecessor.
            recorded_statement=ledger.get_statement_number((report.statement or report).incarnation),
            bank_states={
                query_id: self._get_bank_state(report.queries[query_id], now)
                for query_id, sequence in member.query_sequences.items()
                if sequence <= ledger.sequence
            },
            parent=self._find_parent(member, now),
            revoked_serials=scheduler.revoked_serials,
            runs={run: create_run_directive(machine, member) for run, machine in self.machines.items()},
        )

    def scan_status(self, runs: Iterable[str], configured_banks: Iterable[str] = ()) -> StatusScan:
        """Begin to describe `runs`, with `configured_banks` and all banks in the ledger."""
        machines = {run: self.machines[run] for run in runs}
        return StatusScan(self.scheduler, self._arbiter, machines, configured_banks)

    def get_status(self, run: str, now: float, configured_banks: Iterable[str] = ()) -> LeaderStatus:
        """Return the result of a whole `scan_status` of `run`, which takes about 5 ms for 1,000 banks."""
        return self._complete_scan([run], configured_banks, now).get_run_status(run, now)

    def get_scheduler_status(self, now: float) -> SchedulerStatus:
        """Return the result of a whole `scan_status` of no run."""
        return self._complete_scan([], (), now).get_scheduler_status(now)

    def _complete_scan(self, runs: list[str], configured_banks: Iterable[str], now: float) -> StatusScan:
        scan = self.scan_status(runs, configured_banks)
        while scan.scan_banks(now):
            pass
        return scan

    def _get_bank_state(self, query: Query, now: float) -> BankState:
        scheduler, machine = self.scheduler, self.machines.get(query.run or "")
        charges = scheduler.ledger.list_charges(query.bank, scheduler.get_ledger_time(now))
        return BankState(charges, get_bank_run_state(machine, query.bank) if machine else None)

    def _find_parent(self, member: Member, now: float) -> str | None:
        """Return from whom `member` fetches blobs. Only runs with large sums and views need the tree."""
        is_direct = all(machine.open_round.is_sum_pushed for machine in self.machines.values())
        relays = () if is_direct else self.scheduler.list_relays(now)
        return find_live_ancestor(member.name, self.scheduler.parents, relays)
