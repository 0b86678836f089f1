"""Schedules of a whole run service: masked runs with interim versions that expire, under its operator."""

import asyncio
import dataclasses
import random
from itertools import combinations
from types import SimpleNamespace
from unittest import mock

from msgspec import structs

from fallowmere.concurrency import get_loop_time
from fallowmere.coordinator import run_expiry
from fallowmere.protocol.settings import CONVERGED_METRIC, RetentionSettings
from fallowmere.replication.state_chain import read_stored_blob
from fallowmere.runs.status import RunStatus
from tests.simulation.coordinator import SimulatedRunFactory
from tests.simulation.masked_uploads import MASKED_LAYOUT
from tests.simulation.scenario import FIRST_RUN, RunPlan, draw_operator_scenario
from tests.simulation.service_faults import PHASE_KINDS, ServiceFaultInjector
from tests.simulation.world import World

SERVICE_FAULT_KINDS = (*PHASE_KINDS, "crash_aggregator", "outdate_pins")
INTERIM_ROUND = 1
POLL_SECONDS = 1.0
_OPERATOR = "operator"


def draw_service_scenario(rng, fault_kinds=()):
    scenario = draw_operator_scenario(rng)
    policy = structs.replace(scenario.policy, round_count=rng.randint(2, 4), timeout_seconds=2.0)
    plans = [
        RunPlan(
            structs.replace(policy, round_count=rng.randint(2, 3)),
            MASKED_LAYOUT,
            submit_seconds=rng.uniform(0, 16.0),
        )
        for _ in range(4)
    ]
    return dataclasses.replace(
        scenario,
        policy=policy,
        greedy_banks=scenario.greedy_banks[:1],
        submitted_runs=tuple(plans),
        replica_count=rng.choice((1, 3, 3, 3, 5)),
        fault_kinds=fault_kinds or tuple(kind for kind in SERVICE_FAULT_KINDS if rng.random() < 0.6),
        fault_seconds=20.0,
        step_fault_rate=rng.choice((0.01, 0.03)),
    )


class _ServiceRunFactory(SimulatedRunFactory):
    """Each run commits an interim version, and reports convergence in its last round."""

    def __init__(self, world, replica):
        super().__init__(world, replica)
        self._node = SimpleNamespace(run=SimpleNamespace(retention=world.retention))

    async def create_committer(self, spec, identity, epoch):
        committer = await super().create_committer(spec, identity, epoch)
        trainer, create_result = committer._trainer, committer._trainer._create_result

        def add_convergence(state, total):
            result = create_result(state, total)
            result.metrics[CONVERGED_METRIC] = float(state.round + 1 >= committer.policy.round_count)
            return result

        trainer._create_result = add_convergence
        committer._needs_interim_model = lambda: spec.name not in epoch.store.state.models
        committer._has_evaluated_network = lambda _: committer._state.round + 1 == INTERIM_ROUND
        return committer


class ServiceWorld(World):
    """It ends once the faults are over, the leader has ended every run, and each bank knows that.

    Attributes:
        violations: Those found before the end, as in a history that a restore abandons.
        lost_releases: The releases of those histories.
        restored_rounds: The stream and number of each round that was open in a restored backup.
        retention: That of the next leader.
    """

    def __init__(self, scenario, rng):
        super().__init__(scenario, rng)
        self.faults = ServiceFaultInjector(self)
        self.violations, self.lost_releases = {}, []
        self.restored_rounds, self.retention = set(), RetentionSettings(finished_runs=2)
        self.unfinished_runs[_OPERATOR] = {_OPERATOR}

    def create_factory(self, replica):
        return _ServiceRunFactory(self, replica)

    async def inject_faults(self):
        await asyncio.gather(super().inject_faults(), self._follow_runs())

    def run_checks(self, seed, extra_checks):
        with mock.patch.object(run_expiry, "log_event", self._count_event):
            result = super().run_checks(seed, extra_checks)
        payload_sets = {release.payloads for release in (*self.lost_releases, *self.history.releases)}
        if any(first & second for first, second in combinations(payload_sets, 2)):
            self.violations["one_sum"] = "a payload was released in two different sums"
        # A single replica's own backup looks like its disk.
        for key in self.restored_rounds if self.scenario.replica_count > 1 else ():
            if self._count_sums(*key) > 1:
                self.violations["one_sum"] = f"round {key[1]} has a second sum after a restore"
        return dataclasses.replace(result, violations=self.violations | result.violations)

    def _count_sums(self, stream, round_number):
        releases = (*self.lost_releases, *self.history.releases)
        return len(
            {item.payloads for item in releases if (item.stream, item.round) == (stream, round_number)}
        )

    async def _follow_runs(self):
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if not (service := self.services.get(self.replicas.find_leader())):
                continue
            self._check_expiries(service._expiry.expiries.final_rounds)
            entries = service.store.state.runs
            for run, entry in entries.items():
                if entry.status is RunStatus.RUNNING:
                    self._rejoin_run(run)
            has_ended = all(run in entries and entries[run].status.has_ended for run in self.scenario.runs)
            # A leader reads the count when its epoch begins.
            is_current = service._factory.stored_run.policy is self.policy
            if is_current:
                self._check_extension(entries[FIRST_RUN], service._expiry.expiries.final_rounds)
            if has_ended and is_current and self.faults.is_idle and get_loop_time() > self.faults.resumed_at:
                self._check_states(service._expiry.expiries.final_rounds)
                self.unfinished_runs[_OPERATOR].clear()

    def _rejoin_run(self, run):
        """A following bank joins a run again that its catalog shows as extended or restored."""
        for bank, ended_runs in self.ended_runs.items():
            if run in ended_runs and run not in self.faults.lost_runs:
                ended_runs.discard(run)
                self.unfinished_runs[bank].add(run)
                self.stop_process(bank)
                self.start_process(bank)

    def _check_expiries(self, final_rounds):
        for _, record in self.history.commits:
            last_round = final_rounds.get(record.run_id)
            planned_count = self.scenario.runs[record.spec_id].policy.round_count
            if last_round is not None and last_round < max(record.round, planned_count):
                self.violations["retention"] = f"run {record.spec_id} expired at its round {last_round}"

    def _check_extension(self, entry, final_rounds):
        is_short = entry.status is RunStatus.FINISHED and entry.last_round < self.policy.round_count
        if is_short and not (entry.stream in final_rounds and entry.failure):
            self.violations["extension"] = f"the first run stays finished at round {entry.last_round}"

    def _check_states(self, final_rounds):
        directories = [machine.state_directory for machine in self.replicas.machines.values()]
        for _, record in self.history.commits:
            is_kept = record.round >= final_rounds.get(record.run_id, 0)
            copy_count = sum(read_stored_blob(item, record.state) is not None for item in directories)
            if is_kept and 2 * copy_count <= len(directories):
                self.violations["retention"] = f"round {record.round} of run {record.spec_id} lacks its state"


def run_service_schedule(seed, fault_kinds=()):
    """Return the result of the schedule `seed`, by default with a random subset of the faults."""
    rng = random.Random(seed)
    return ServiceWorld(draw_service_scenario(rng, fault_kinds), rng).run_checks(seed, {})
