"""The operator's changes to the members, the quorum, the keys and the pins of a running deployment."""

import asyncio

from msgspec.structs import replace

from fallowmere.concurrency import get_loop_time
from fallowmere.failpoints import RoundPhase
from fallowmere.runs.status import RunEvent
from tests.simulation.faults import MAX_OUTAGE_SECONDS, FaultInjector
from tests.simulation.scenario import FIRST_RUN

# Each of these restarts a coordinator, so it is also injected between a seal and its commit.
RESTART_KINDS = ("change_cohort", "revoke_offline", "pause_at_takeover", "rekey_coordinator")


class OperatorFaultInjector(FaultInjector):
    def __init__(self, world):
        super().__init__(world)
        self._pauses_at_takeover = False

    async def inject_at_failpoint(self, coordinator, phase, round_number):
        kinds = [kind for kind in RESTART_KINDS if kind in self._scenario.fault_kinds]
        if kinds and phase is RoundPhase.MERGE and self.draw_event(3 * self._scenario.step_fault_rate):
            self._schedule_call(0, getattr(self, self._rng.choice(kinds)))
            await asyncio.sleep(0.001)
        return await super().inject_at_failpoint(coordinator, phase, round_number)

    async def inject_at_takeover(self, service):
        """After `pause_at_takeover`, pause the run before `service` has loaded it, and revoke meanwhile."""
        if not self._pauses_at_takeover or service.store.state.runs[FIRST_RUN].status.has_ended:
            return
        self._pauses_at_takeover = False
        self._request_event(FIRST_RUN, RunEvent.PAUSE)
        self.resumed_at = max(self.resumed_at, get_loop_time() + MAX_OUTAGE_SECONDS)
        self._schedule_call(MAX_OUTAGE_SECONDS / 2, self._revoke_sealed_aggregator)
        self._schedule_call(MAX_OUTAGE_SECONDS, self._request_event, FIRST_RUN, RunEvent.RESUME)
        await service.apply_event(FIRST_RUN, RunEvent.PAUSE)

    def _revoke_sealed_aggregator(self):
        """If the open round has a seal, revoke the aggregator that has accepted the latest upload."""
        history = self._world.history
        if not history.commits:
            return
        head = history.commits[-1].record
        if (head.run_id, head.round + 1) not in history.sealed_rounds or self._has_removed_aggregator:
            return
        for name, service in self._world.services.items():
            self._has_removed_aggregator = True
            revocation = self._revoke_member(service.runner, history.acceptances[-1].aggregator)
            self._world.replicas.machines[name].process.spawn(revocation)

    def pause_at_takeover(self):
        self._pauses_at_takeover = True
        self.crash_leader()

    def change_cohort(self):
        """Added banks raise the default cohort and quorum. The quorum never falls below the first one."""
        rng, limits = self._rng, (self._scenario.policy.quorum, len(self._scenario.honest_banks))
        quorum = rng.choice((*limits, rng.randint(*limits)))
        cohort_size = rng.choice((quorum, rng.randint(quorum, self._scenario.policy.bank_count)))
        self._world.policy = replace(self._world.policy, cohort_size=cohort_size, quorum=quorum)
        self._world.history.add_change("cohort")
        self.crash_leader()

    def revoke_offline(self):
        """Revoke a member that the run can do without in the bundles, which the next leader reads."""
        names = list(self._scenario.greedy_banks)
        if not self._has_removed_aggregator:
            names.append(self._rng.choice(list(self._scenario.parents)))
        if names:
            self._world.offline_revocations.append(name := self._rng.choice(names))
            self._has_removed_aggregator |= name in self._scenario.parents
            self._world.history.add_change("revocation")
            self.crash_leader()

    def rekey_coordinator(self):
        name = self._rng.choice(self._world.coordinator_names)
        self._world.key_versions[name] += 1
        self._world.history.add_change("key")
        self.crash_leader(name)

    def outdate_pins(self):
        """Have the key holders refuse the keys of some honest banks for a while."""
        banks = self._rng.sample(
            self._scenario.honest_banks, self._rng.randint(1, len(self._scenario.honest_banks))
        )
        self._world.refused_banks.update(banks)
        self._world.history.unpinned_banks.update(banks)
        self._world.history.add_change("pins")
        self._schedule_call(self._draw_outage(), self._world.refused_banks.difference_update, banks)
