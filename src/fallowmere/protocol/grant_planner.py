"""When a run issues grants, and to how many banks. `cohorts.py` decides which of the available banks."""

import math
from collections.abc import Collection, Sequence
from functools import cache

from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.deadlines import GRACE_FRACTION, INITIAL_TOP_UP_SECONDS, MIN_TOP_UP_SECONDS
from fallowmere.protocol.messages import Grant
from fallowmere.protocol.open_round import OpenRound, get_max_contributor_count, get_upload_bytes
from fallowmere.protocol.participation import RoundParticipation
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.selection import Predicate
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.sharing import Arbiter, Contention

# A late selection aims at this multiple of the quorum instead of a whole cohort.
LATE_SELECTION_QUORUM_FACTOR = 1.25


class GrantPlanner:
    """Creates the grants of the next ledger entry, for the banks that `cohorts` selects under `policy`."""

    def __init__(
        self, scheduler: Scheduler, arbiter: Arbiter, policy: Policy, cohorts: CohortPlanner
    ) -> None:
        self._scheduler = scheduler
        self._arbiter = arbiter
        self._policy = policy
        self._cohorts = cohorts

    def plan_next_round(self, state: OpenRound, record: CommitRecord, now: float) -> tuple[Grant, ...]:
        """Return the grants that `record`, the commit of `state`, carries; none if they lack the quorum."""
        participation, upload_bytes = state.get_participation(now), get_upload_bytes(record)
        replaced_banks = self._cohorts.find_replaced_banks(participation.working, len(participation.held))
        contention = self._arbiter.get_contention(state, now)
        is_eligible = _create_eligibility_test(participation, contention, replaced_banks, upload_bytes)
        is_available = _exclude_taken_banks(is_eligible, contention)
        if not participation.has_candidates(self._policy.quorum, is_available) or self._awaits_other_runs(
            participation, contention, is_eligible
        ):
            return ()
        banks = self._cohorts.select_first_banks(state.number + 1, is_available)[
            : get_max_contributor_count(record)
        ]
        return self._create_grants(state.run, banks, participation, state.number + 1, 0, upload_bytes)

    def plan_open_round(
        self, state: OpenRound, participation: RoundParticipation, now: float
    ) -> tuple[Grant, ...]:
        """Return the grants that `state` needs in addition to those of the previous commit."""
        room = get_max_contributor_count(state.head) - len(participation.held) - len(participation.working)
        banks = self._select_banks(state, participation, now)[:room] if room > 0 else []
        return self._create_grants(
            state.run, banks, participation, state.number, state.attempt, state.upload_bytes
        )

    def _select_banks(self, state: OpenRound, participation: RoundParticipation, now: float) -> list[str]:
        quorum, timer = state.get_required_count(participation), state.timer
        busy_count = len(participation.held) + len(participation.working)
        expected_count = len(participation.held) + len(state.list_awaited_grants(participation))
        count = max(self._cohorts.selection_count, quorum) - expected_count
        grace_seconds = GRACE_FRACTION * (self._cohorts.quorum_durations.median_seconds or math.inf)
        # A bank that starts later than this would miss the cutoff.
        is_too_late = timer is not None and (
            expected_count < busy_count or now > timer.started_at + grace_seconds
        )
        if count <= 0 or (is_too_late and expected_count >= quorum):
            return []
        if self._scheduler.awaits_takeover_reports(state.list_fresh_grants(), now):
            return []
        if state.is_waiting_for_budget(now):
            # Each report would otherwise cause a look at the budget of every candidate.
            return []
        busy_banks = {*participation.held, *participation.working, *state.verdicts.rejections}
        contention = self._arbiter.get_contention(state, now)
        is_eligible = _create_eligibility_test(participation, contention, busy_banks, state.upload_bytes)
        if not busy_count and self._wait_for_turn(state, participation, contention, is_eligible, now):
            return []
        # A round that has begun yields to no waiting run, because its uploads are paid for.
        is_available = _exclude_taken_banks(is_eligible, contention, respects_claims=not busy_count)
        if not participation.has_candidates(max(quorum - busy_count, 1), is_available):
            # No bank spends its budget on a round that cannot reach the quorum yet. This paces the rounds.
            if not all(
                contention.can_reserve(bank, state.upload_bytes)
                for bank in participation.iterate_candidates()
                if bank not in busy_banks
            ):
                state.budget_wait_at, state.budget_wait_sequence = now, self._scheduler.ledger.sequence
            return []
        if is_too_late:
            # Each further bank must first download the view, which delays the uploads that the round needs.
            count = min(count, math.ceil(LATE_SELECTION_QUORUM_FACTOR * quorum) - expected_count)
            is_available = _avoid_lagging_aggregators(participation, is_available, count)
        if selected_banks := [grant.bank for grant in state.list_all_grants()]:
            return self._cohorts.select_more_banks(
                state.number, count, quorum - expected_count, selected_banks, is_available
            )
        return self._cohorts.select_first_banks(state.number, is_available)

    def _wait_for_turn(
        self,
        state: OpenRound,
        participation: RoundParticipation,
        contention: Contention,
        is_eligible: Predicate,
        now: float,
    ) -> bool:
        """Return whether the round of `state`, which has no bank yet, waits for those that other runs use."""
        is_waiting = self._awaits_other_runs(participation, contention, is_eligible)
        is_available = _exclude_taken_banks(is_eligible, contention)
        if is_waiting and participation.has_candidates(self._policy.quorum, is_available):
            typical_seconds = self._cohorts.quorum_durations.median_seconds or INITIAL_TOP_UP_SECONDS
            state.complete_by = min(state.complete_by, now + max(typical_seconds, MIN_TOP_UP_SECONDS))
            is_waiting = not self._scheduler.outbox.has_passed(state.complete_by, now)
        if is_waiting:
            state.waiting_since = min(state.waiting_since, now)
        else:
            state.leave_queue()
        return is_waiting

    def _awaits_other_runs(
        self, participation: RoundParticipation, contention: Contention, is_eligible: Predicate
    ) -> bool:
        """Return whether the free banks are less than a cohort, and other runs are about to free more."""
        is_available = _exclude_taken_banks(is_eligible, contention)
        if not contention.is_contended or participation.has_candidates(
            self._cohorts.selection_count, is_available
        ):
            return False
        banks = list(filter(is_eligible, filter(contention.is_free_soon, participation.iterate_candidates())))
        return len(banks) >= self._policy.quorum and not all(map(is_available, banks))

    def _create_grants(
        self,
        run: str,
        banks: Sequence[str],
        participation: RoundParticipation,
        round_number: int,
        attempt: int,
        upload_bytes: int,
    ) -> tuple[Grant, ...]:
        return tuple(
            Grant(
                sequence=self._scheduler.ledger.sequence + 1,
                bank=bank,
                incarnation=member.report.incarnation,
                round=round_number,
                attempt=attempt,
                reserved_bytes=upload_bytes,
                # The report's clock was read before the reservation, so the grant expires first.
                deadline=member.report.clock + self._policy.get_grant_lifetime(attempt),
                aggregator=member.name,
                wait_seconds=self._cohorts.get_wait_seconds(bank, round_number),
                run=run,
            )
            for bank in banks
            if (member := participation.locate_bank(bank))
        )


def _create_eligibility_test(
    participation: RoundParticipation, contention: Contention, busy_banks: Collection[str], upload_bytes: int
) -> Predicate:
    """Return whether a bank could get a grant if it had none of another run."""
    return cache(
        lambda bank: (
            bank not in busy_banks
            # A grant for a half-open connection of its previous process would withhold its catch-up again.
            and bank not in participation.starting_banks
            and participation.locate_bank(bank) is not None
            and contention.can_reserve(bank, upload_bytes)
        )
    )


def _exclude_taken_banks(
    is_eligible: Predicate, contention: Contention, respects_claims: bool = True
) -> Predicate:
    return lambda bank: (
        bank not in contention.busy_banks
        and not (respects_claims and contention.is_claimed(bank))
        and is_eligible(bank)
    )


def _avoid_lagging_aggregators(
    participation: RoundParticipation, is_available: Predicate, count: int
) -> Predicate:
    """Return `is_available` without the banks of lagging aggregators, if `count` others remain."""
    lagging_names = participation.find_lagging_aggregators()

    def is_preferred(bank: str) -> bool:
        member = participation.locate_bank(bank)
        return member is not None and member.name not in lagging_names and is_available(bank)

    return is_preferred if participation.has_candidates(count, is_preferred) else is_available
