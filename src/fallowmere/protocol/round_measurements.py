"""What a leader learns from the rounds of one run: durations, the banks' delivery and slow aggregators."""

from fallowmere.protocol.actions import Seal
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.deadlines import RecentDurations
from fallowmere.protocol.open_round import OpenRound
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.tree import count_hops


class RoundMeasurements:
    """Only rounds whose grants were issued since its creation are measured.

    Attributes:
        round_durations: From a round's first grants to its commit.
    """

    def __init__(self, scheduler: Scheduler, cohorts: CohortPlanner) -> None:
        self.round_durations = RecentDurations()
        self._scheduler = scheduler
        self._cohorts = cohorts
        self._inherited_sequence = scheduler.ledger.sequence + (scheduler.pending_write is not None)

    def observe_seal(self, state: OpenRound, seal: Seal, now: float) -> None:
        """Note that the merge of `seal`, of the round `state`, begins."""
        assert state.timer is not None
        if state.attempt > 0:
            self.compare_aggregators(state, now)
        if not self._is_measurable(state):
            return
        self._cohorts.quorum_durations.add_sample(state.timer.quorum_seconds or 0.0)
        # The first rounds' times mostly show which banks are still starting.
        if self._cohorts.quorum_durations.is_settled:
            self.compare_aggregators(state, now)
        # A bank that the seal leaves out for the privacy of others has delivered all the same.
        delivered_banks = {entry.bank for entry in seal.contributions} | state.withheld_banks
        self._cohorts.observe_round((grant.bank for grant in state.list_fresh_grants()), delivered_banks)

    def observe_commit(self, state: OpenRound, now: float) -> None:
        """Note that the round `state` is committed."""
        if state.timer is not None and self._is_measurable(state):
            self.round_durations.add_sample(now - state.timer.started_at)

    def compare_aggregators(self, state: OpenRound, now: float) -> None:
        """At the end of an attempt, compare how soon the first grants of the round `state` were used."""
        scheduler, membership = self._scheduler, self._scheduler.membership
        grants = [grant for grant in state.list_all_grants() if grant.sequence > self._inherited_sequence]
        first_grants = [
            grant
            for grant in grants
            if grant.sequence == grants[0].sequence and not self._cohorts.is_slow(grant.bank)
        ]
        latencies = state.latencies.compute_latencies(first_grants, membership.members, state.started_at, now)
        if not state.is_sum_pushed:
            relays = scheduler.list_relays(now)
            latencies = {
                name: latency._replace(hop_count=count_hops(name, scheduler.parents, relays))
                for name, latency in latencies.items()
            }
        assert state.timer is not None
        for name in membership.record_latencies(latencies, state.timer.started_at, now):
            scheduler.suspend_aggregator(name, "its contributions keep arriving later than the others'", now)

    def _is_measurable(self, state: OpenRound) -> bool:
        """Return whether the round `state` has taken one attempt, and has no inherited grant."""
        grants = state.list_all_grants()
        return state.attempt == 0 and bool(grants) and grants[0].sequence > self._inherited_sequence
