"""Describes the runs' open rounds for operators. Nothing here changes a decision."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import islice

from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.sharing import Arbiter
from fallowmere.protocol.status import BankStatus, LeaderStatus, Participation, Phase, SchedulerStatus

# One step of a scan describes this many pairs of bank and run, in about 2 ms.
SCAN_STEP_SIZE = 250


@dataclass
class _RunScan:
    machine: RoundMachine
    banks: dict[str, BankStatus] = field(default_factory=dict)
    counts: Counter[Participation] = field(default_factory=Counter)
    refusal_counts: Counter[str] = field(default_factory=Counter)
    budget_delays: list[float] = field(default_factory=list)


class StatusScan:
    """Describes the banks in short steps, between which the leader may go on with its rounds.

    Call `scan_banks` until it returns False, then read the results. A bank is described as of its step.
    """

    def __init__(
        self,
        scheduler: Scheduler,
        arbiter: Arbiter,
        machines: Mapping[str, RoundMachine],
        configured_banks: Iterable[str],
    ) -> None:
        self._scheduler = scheduler
        self._arbiter = arbiter
        self._runs = {run: _RunScan(machine) for run, machine in machines.items()}
        self._ledger_banks = scheduler.ledger.list_banks()
        self._usages: dict[str, int] = {}
        views = [member.get_run(run) for member in scheduler.membership.members.values() for run in machines]
        names = self._ledger_banks.union(
            configured_banks, *(view.candidates for view in views), *(view.refusals for view in views)
        )
        self._remaining_banks = iter(sorted(names))

    def scan_banks(self, now: float) -> bool:
        """Describe the next few banks. Return False if there were none."""
        banks = list(islice(self._remaining_banks, math.ceil(SCAN_STEP_SIZE / max(len(self._runs), 1))))
        ledger, time = self._scheduler.ledger, self._scheduler.get_ledger_time(now)
        self._usages |= {bank: ledger.get_usage(bank, time) for bank in banks if bank in self._ledger_banks}
        for scan in self._runs.values():
            self._scan_run(scan, banks, now)
        return bool(banks)

    def get_scheduler_status(self, now: float) -> SchedulerStatus:
        """Return the aggregators and the usage of all banks in the ledger."""
        scheduler, membership = self._scheduler, self._scheduler.membership
        return SchedulerStatus(
            epoch=scheduler.epoch,
            live_aggregators=tuple(sorted(membership.get_usable_members(now))),
            suspended_aggregators={
                name: cause
                for name, member in membership.members.items()
                if (cause := member.report.failure or membership.get_suspension(member, now))
            },
            budget_bytes=scheduler.ledger.budget.get_limit(),
            usage_by_bank=self._usages,
        )

    def get_run_status(self, run: str, now: float) -> LeaderStatus:
        """Return the progress of the open round of `run`."""
        scan, shared = self._runs[run], self.get_scheduler_status(now)
        machine, counts, delays = scan.machine, scan.counts, sorted(scan.budget_delays)
        state, quorum = machine.open_round, machine.policy.quorum
        participation = state.get_participation(now)
        held_count, working_count = len(participation.held), len(participation.working)
        available_count = counts[Participation.ELIGIBLE] + counts[Participation.BUSY]
        missing_count = quorum - held_count - working_count - available_count
        waits_for_budget = machine.phase is Phase.COLLECTING and 0 < missing_count <= len(delays)
        idle_seconds = max(state.started_at, state.budget_wait_at) - state.opened_at
        return LeaderStatus(
            epoch=shared.epoch,
            round=state.number,
            attempt=state.attempt,
            phase=machine.phase,
            round_seconds=now - state.opened_at,
            idle_seconds=idle_seconds if math.isfinite(idle_seconds) else 0.0,
            typical_round_seconds=machine.measurements.round_durations.median_seconds,
            resume_seconds=delays[missing_count - 1] if waits_for_budget else None,
            timeout_seconds=machine.policy.timeout_seconds,
            quorum=quorum,
            contributed_count=held_count,
            working_count=working_count,
            overdue_count=working_count - len(state.list_awaited_grants(participation)),
            eligible_count=counts[Participation.ELIGIBLE],
            over_budget_count=counts[Participation.OVER_BUDGET],
            live_aggregators=shared.live_aggregators,
            suspended_aggregators=shared.suspended_aggregators,
            budget_bytes=shared.budget_bytes,
            usage_by_bank=shared.usage_by_bank,
            banks=scan.banks,
            sum_failure=machine.sums.failure,
            run=run,
            busy_count=counts[Participation.BUSY],
            refusal_counts=dict(scan.refusal_counts),
        )

    def _scan_run(self, scan: _RunScan, banks: Iterable[str], now: float) -> None:
        machine, state, scheduler = scan.machine, scan.machine.open_round, self._scheduler
        participation, contention = state.get_participation(now), self._arbiter.get_contention(state, now)
        rejections = state.get_durable_rejections()
        for bank in banks:
            member, reason = participation.locate_bank(bank), None
            if bank in participation.held:
                bank_state = Participation.CONTRIBUTED
            elif grant := participation.working.get(bank):
                is_overdue = grant.sequence <= state.overdue_sequence
                bank_state = Participation.OVERDUE if is_overdue else Participation.WORKING
            elif bank in rejections:
                bank_state, reason = Participation.REJECTED, rejections[bank]
            elif member is None and (reason := participation.find_refusal(bank)) is not None:
                bank_state = Participation.REFUSED
                scan.refusal_counts[reason] += 1
            elif member is None:
                bank_state = Participation.UNAVAILABLE
            elif not contention.can_reserve(bank, state.upload_bytes):
                bank_state, time = Participation.OVER_BUDGET, scheduler.get_ledger_time(now)
                byte_count = contention.get_required_bytes(bank, state.upload_bytes)
                scan.budget_delays.append(scheduler.ledger.get_reservation_delay(bank, byte_count, time))
            else:
                bank_state = Participation.BUSY if bank in contention.busy_banks else Participation.ELIGIBLE
            scan.counts[bank_state] += 1
            scan.banks[bank] = BankStatus(
                state=bank_state,
                aggregator=member.name if member else None,
                is_slow=machine.cohorts.is_slow(bank),
                usage_bytes=self._usages.get(bank, 0),
                last_merged_round=machine.last_merged_rounds.get(bank),
                reason=reason,
            )
