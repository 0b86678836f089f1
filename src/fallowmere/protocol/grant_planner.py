"""When a run issues grants, and to how many banks. `cohorts.py` decides which of the available banks."""

import math
from collections.abc import Collection, Sequence
from itertools import islice

from fallowmere.codec.layout import MAX_CONTRIBUTORS
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.deadlines import GRACE_FRACTION
from fallowmere.protocol.messages import Grant
from fallowmere.protocol.open_round import OpenRound
from fallowmere.protocol.participation import RoundParticipation
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.selection import Predicate
from fallowmere.protocol.settings import Policy

# A late selection aims at this multiple of the quorum instead of a whole cohort.
LATE_SELECTION_QUORUM_FACTOR = 1.25


class GrantPlanner:
    """Creates the grants of the next ledger entry, for the banks that `cohorts` selects under `policy`."""

    def __init__(self, scheduler: Scheduler, policy: Policy, cohorts: CohortPlanner) -> None:
        self._scheduler = scheduler
        self._policy = policy
        self._cohorts = cohorts

    def plan_next_round(self, state: OpenRound, upload_bytes: int, now: float) -> tuple[Grant, ...]:
        """Return the grants that the commit of `state` carries; none if they could not reach the quorum."""
        participation = state.get_participation(now)
        replaced_banks = self._cohorts.find_replaced_banks(participation.working, len(participation.held))
        is_available = self._create_availability_test(participation, replaced_banks, upload_bytes, now)
        if not _has_available_banks(participation, is_available, self._policy.quorum):
            return ()
        banks = self._cohorts.select_first_banks(state.number + 1, is_available)
        return self._create_grants(banks, participation, state.number + 1, 0, upload_bytes)

    def plan_open_round(
        self, state: OpenRound, participation: RoundParticipation, now: float
    ) -> tuple[Grant, ...]:
        """Return the grants that `state` needs in addition to those of the previous commit."""
        banks = self._select_banks(state, participation, now)
        return self._create_grants(banks, participation, state.number, state.attempt, state.upload_bytes)

    def _select_banks(self, state: OpenRound, participation: RoundParticipation, now: float) -> list[str]:
        quorum, timer = self._policy.quorum, state.timer
        busy_count = len(participation.held) + len(participation.working)
        expected_count = len(participation.held) + len(state.list_awaited_grants(participation))
        count = min(self._cohorts.selection_count - expected_count, MAX_CONTRIBUTORS - busy_count)
        grace_seconds = GRACE_FRACTION * (self._cohorts.quorum_durations.median_seconds or math.inf)
        # A bank that starts later than this would miss the cutoff.
        is_too_late = timer is not None and (
            expected_count < busy_count or now > timer.started_at + grace_seconds
        )
        if count <= 0 or (is_too_late and expected_count >= quorum):
            return []
        if self._scheduler.awaits_takeover_reports(state.list_fresh_grants(), now):
            return []
        busy_banks = participation.held.keys() | participation.working.keys()
        is_available = self._create_availability_test(participation, busy_banks, state.upload_bytes, now)
        if not _has_available_banks(participation, is_available, max(quorum - busy_count, 1)):
            # No bank spends its budget on a round that cannot reach the quorum yet. This paces the rounds.
            if not all(
                self._scheduler.can_reserve(bank, state.upload_bytes, now)
                for bank in participation.iterate_candidates()
                if bank not in busy_banks
            ):
                state.budget_wait_at = now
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

    def _create_availability_test(
        self, participation: RoundParticipation, busy_banks: Collection[str], upload_bytes: int, now: float
    ) -> Predicate:
        return lambda bank: (
            bank not in busy_banks
            # A grant for a half-open connection of its previous process would withhold its catch-up again.
            and bank not in participation.starting_banks
            and participation.locate_bank(bank) is not None
            and self._scheduler.can_reserve(bank, upload_bytes, now)
        )

    def _create_grants(
        self,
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
            )
            for bank in banks
            if (member := participation.locate_bank(bank))
        )


def _avoid_lagging_aggregators(
    participation: RoundParticipation, is_available: Predicate, count: int
) -> Predicate:
    """Return `is_available` without the banks of lagging aggregators, if `count` others remain."""
    lagging_names = participation.find_lagging_aggregators()

    def is_preferred(bank: str) -> bool:
        member = participation.locate_bank(bank)
        return member is not None and member.name not in lagging_names and is_available(bank)

    return is_preferred if _has_available_banks(participation, is_preferred, count) else is_available


def _has_available_banks(participation: RoundParticipation, is_available: Predicate, count: int) -> bool:
    return len(list(islice(filter(is_available, participation.iterate_candidates()), count))) == count
