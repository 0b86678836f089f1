"""Describes a run's open round for operators. Nothing here changes a decision."""

import math
from collections import Counter
from collections.abc import Iterable

from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.sharing import Arbiter
from fallowmere.protocol.status import BankStatus, LeaderStatus, Participation, Phase, SchedulerStatus


def create_scheduler_status(scheduler: Scheduler, now: float) -> SchedulerStatus:
    """Return the aggregators and the usage of all banks in the ledger."""
    membership = scheduler.membership
    return SchedulerStatus(
        epoch=scheduler.epoch,
        live_aggregators=tuple(sorted(membership.get_usable_members(now))),
        suspended_aggregators={
            name: cause
            for name, member in membership.members.items()
            if (cause := member.report.failure or membership.get_suspension(member, now))
        },
        budget_bytes=scheduler.ledger.budget.get_limit(),
        usage_by_bank=scheduler.ledger.get_usages(scheduler.get_ledger_time(now)),
    )


def create_leader_status(
    scheduler: Scheduler, arbiter: Arbiter, machine: RoundMachine, configured_banks: Iterable[str], now: float
) -> LeaderStatus:
    """Return the progress of the open round of `machine`, with `configured_banks` and all in the ledger."""
    state, quorum, ledger_time = machine.open_round, machine.policy.quorum, scheduler.get_ledger_time(now)
    shared, participation = create_scheduler_status(scheduler, now), state.get_participation(now)
    contention, usages = arbiter.get_contention(state, now), shared.usage_by_bank
    refusals, rejections = participation.find_refusals(), state.get_durable_rejections()

    def create_bank_status(bank: str) -> BankStatus:
        member, reason = participation.locate_bank(bank), None
        if bank in participation.held:
            bank_state = Participation.CONTRIBUTED
        elif grant := participation.working.get(bank):
            is_overdue = grant.sequence <= state.overdue_sequence
            bank_state = Participation.OVERDUE if is_overdue else Participation.WORKING
        elif bank in rejections:
            bank_state, reason = Participation.REJECTED, rejections[bank]
        elif member is None:
            reason = refusals.get(bank)
            bank_state = Participation.UNAVAILABLE if reason is None else Participation.REFUSED
        elif not contention.can_reserve(bank, state.upload_bytes):
            bank_state = Participation.OVER_BUDGET
        else:
            bank_state = Participation.BUSY if bank in contention.busy_banks else Participation.ELIGIBLE
        return BankStatus(
            state=bank_state,
            aggregator=member.name if member else None,
            is_slow=machine.cohorts.is_slow(bank),
            usage_bytes=usages.get(bank, 0),
            last_merged_round=machine.last_merged_rounds.get(bank),
            reason=reason,
        )

    names = {*configured_banks, *usages, *refusals, *participation.held, *participation.iterate_candidates()}
    banks = {bank: create_bank_status(bank) for bank in sorted(names)}
    counts = Counter(status.state for status in banks.values())
    delays = sorted(
        scheduler.ledger.get_reservation_delay(bank, state.upload_bytes, ledger_time)
        for bank, status in banks.items()
        if status.state is Participation.OVER_BUDGET
    )
    held_count, working_count = len(participation.held), len(participation.working)
    available_count = counts[Participation.ELIGIBLE] + counts[Participation.BUSY]
    missing_count = quorum - held_count - working_count - available_count
    waits_for_budget = machine.phase is Phase.COLLECTING and 0 < missing_count <= len(delays)
    idle_seconds = max(state.started_at, state.budget_wait_at) - state.opened_at
    return LeaderStatus(
        epoch=scheduler.epoch,
        round=state.number,
        attempt=state.attempt,
        phase=machine.phase,
        round_seconds=now - state.opened_at,
        idle_seconds=idle_seconds if math.isfinite(idle_seconds) else 0.0,
        typical_round_seconds=machine.measurements.round_durations.median_seconds,
        resume_seconds=delays[missing_count - 1] if waits_for_budget else None,
        quorum=quorum,
        contributed_count=held_count,
        working_count=working_count,
        overdue_count=counts[Participation.OVERDUE],
        eligible_count=counts[Participation.ELIGIBLE],
        over_budget_count=counts[Participation.OVER_BUDGET],
        live_aggregators=shared.live_aggregators,
        suspended_aggregators=shared.suspended_aggregators,
        budget_bytes=shared.budget_bytes,
        usage_by_bank=usages,
        banks=banks,
        sum_failure=machine.sums.failure,
        run=machine.run,
        busy_count=counts[Participation.BUSY],
        refusal_counts=dict(
            Counter(status.reason or "" for status in banks.values() if status.state is Participation.REFUSED)
        ),
    )
