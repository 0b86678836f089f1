"""Describes a run's open round for operators. Nothing here changes a decision."""

import math
from collections import Counter
from collections.abc import Iterable

from fallowmere.protocol.participation import RoundParticipation
from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.status import BankStatus, LeaderStatus, Participation, Phase


def create_leader_status(
    scheduler: Scheduler, machine: RoundMachine, configured_banks: Iterable[str], now: float
) -> LeaderStatus:
    """Return the progress of the open round of `machine`, with `configured_banks` and all in the ledger."""
    state, quorum, ledger_time = machine.open_round, machine.policy.quorum, scheduler.get_ledger_time(now)
    participation, usages = state.get_participation(now), scheduler.ledger.get_usages(ledger_time)
    banks = {
        bank: _create_bank_status(scheduler, machine, participation, bank, usages.get(bank, 0), now)
        for bank in sorted(
            {*configured_banks, *usages, *participation.held, *participation.iterate_candidates()}
        )
    }
    counts = Counter(status.state for status in banks.values())
    delays = sorted(
        scheduler.ledger.get_reservation_delay(bank, state.upload_bytes, ledger_time)
        for bank, status in banks.items()
        if status.state is Participation.OVER_BUDGET
    )
    held_count, working_count = len(participation.held), len(participation.working)
    missing_count = quorum - held_count - working_count - counts[Participation.ELIGIBLE]
    waits_for_budget = machine.phase is Phase.COLLECTING and 0 < missing_count <= len(delays)
    idle_seconds = max(state.started_at, state.budget_wait_at) - state.opened_at
    return LeaderStatus(
        epoch=scheduler.epoch,
        round=state.number,
        attempt=state.attempt,
        phase=machine.phase,
        round_seconds=now - state.opened_at,
        idle_seconds=idle_seconds if math.isfinite(idle_seconds) else 0.0,
        typical_round_seconds=machine.round_durations.median_seconds,
        resume_seconds=delays[missing_count - 1] if waits_for_budget else None,
        quorum=quorum,
        contributed_count=held_count,
        working_count=working_count,
        overdue_count=counts[Participation.OVERDUE],
        eligible_count=counts[Participation.ELIGIBLE],
        over_budget_count=counts[Participation.OVER_BUDGET],
        live_aggregators=tuple(sorted(participation.members)),
        suspended_aggregators={
            name: cause
            for name, member in scheduler.membership.members.items()
            if (cause := member.report.failure or scheduler.membership.get_suspension(member, now))
        },
        budget_bytes=machine.policy.budget_bytes,
        usage_by_bank=usages,
        banks=banks,
        sum_failure=machine.sums.failure,
    )


def _create_bank_status(
    scheduler: Scheduler,
    machine: RoundMachine,
    participation: RoundParticipation,
    bank: str,
    usage_bytes: int,
    now: float,
) -> BankStatus:
    member = participation.locate_bank(bank)
    if bank in participation.held:
        state = Participation.CONTRIBUTED
    elif grant := participation.working.get(bank):
        is_overdue = grant.sequence <= machine.open_round.overdue_sequence
        state = Participation.OVERDUE if is_overdue else Participation.WORKING
    elif member is None:
        state = Participation.UNAVAILABLE
    elif scheduler.can_reserve(bank, machine.open_round.upload_bytes, now):
        state = Participation.ELIGIBLE
    else:
        state = Participation.OVER_BUDGET
    return BankStatus(
        state=state,
        aggregator=member.name if member else None,
        is_slow=machine.cohorts.is_slow(bank),
        usage_bytes=usage_bytes,
        last_merged_round=machine.last_merged_rounds.get(bank),
    )
