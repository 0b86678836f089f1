"""Injects the faults of a scenario until its `fault_seconds` have passed."""

import asyncio
from contextlib import suppress

from fallowmere.concurrency import get_loop_time
from fallowmere.failpoints import RoundPhase
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.runs.status import RunEvent
from tests.simulation.history import get_serial

MEAN_GAP_SECONDS = 1.0
MAX_OUTAGE_SECONDS = 4.0


class FaultInjector:
    """Each kind of fault is a method with the name of that kind. No run is paused after `resumed_at`."""

    def __init__(self, world):
        self.is_stopped = False
        self.resumed_at = 0.0
        self._world = world
        self._rng = world.rng
        self._scenario = world.scenario
        self._has_removed_aggregator = False
        self._backup = None
        self._tasks = []

    async def inject_faults(self):
        while self._is_active():
            await asyncio.sleep(self._rng.expovariate(1 / MEAN_GAP_SECONDS))
            if self._scenario.fault_kinds and self._is_active():
                kind = self._rng.choice(self._scenario.fault_kinds)
                self._world.history.coverage[f"fault:{kind}"] += 1
                getattr(self, kind)()
        self._world.network.end_faults()

    async def inject_at_failpoint(self, coordinator, phase, round_number):
        """Possibly crash or pause `coordinator`, which is about to enter `phase`, or revoke a member."""
        if "revoke_member" in self._scenario.fault_kinds and self.draw_event(self._scenario.step_fault_rate):
            self._schedule_call(0, self.revoke_member)
        if self.draw_event(self._scenario.step_fault_rate):
            kind, inject = self._rng.choice((("crash", self.crash_leader), ("pause", self.pause_leader)))
            self._world.history.coverage[f"{kind}_at:{phase}"] += 1
            self._schedule_call(0, inject, coordinator)
            await asyncio.sleep(0.001)
        if phase is RoundPhase.MERGE and self._scenario.merge_seconds:
            await asyncio.sleep(self._scenario.merge_seconds)
        return False

    async def inject_after_first_commit(self, coordinator):
        """A run's round 0 is in the log, and the store of `coordinator` does not know that yet."""

    def inject_after_upload(self, bank):
        """Possibly make `bank` forget the payload that it has just sent."""
        if "restore_client" in self._scenario.fault_kinds and self.draw_event(
            3 * self._scenario.step_fault_rate
        ):
            self._schedule_call(0, self.restore_client, bank)

    def inject_after_assignment(self, aggregator):
        """Possibly isolate `aggregator` while it holds an unused grant."""
        if "isolate_aggregator" in self._scenario.fault_kinds and self.draw_event(
            self._scenario.step_fault_rate
        ):
            self.isolate_aggregator(aggregator)

    def draw_event(self, rate):
        return rate > 0 and self._is_active() and self._rng.random() < rate

    def crash_leader(self, name=None):
        name, replicas = name or self._find_leader(), self._world.replicas
        self._draw_power_loss(replicas.machines[name].process)
        replicas.kill_replica(name)
        self._schedule_call(self._draw_outage(), replicas.start_replica, name)

    def restore_replica(self):
        """Restart one replica, always the same, with the files that it had when this was first called."""
        self._schedule_call(0, lambda: self._tasks.append(asyncio.ensure_future(self._restore_replica())))

    async def _restore_replica(self):
        replicas, name = self._world.replicas, self._world.coordinator_names[0]
        machine = replicas.machines[name]
        await replicas.kill_replica(name)
        if not machine.is_running and not self.is_stopped:
            self._backup = machine.read_files() if self._backup is None else self._backup
            machine.restore_files(self._backup)
            self._world.history.replica_restore_times.append(get_loop_time())
            self._schedule_call(self._draw_outage(), replicas.start_replica, name)

    def pause_leader(self, name=None):
        self._world.replicas.pause_replica(name or self._find_leader(), self._draw_outage())

    def isolate_leader(self):
        """Let the aggregators keep hearing a leader that the other replicas replace."""
        self.block_links([self._find_leader()], self._world.coordinator_names, (1, -1), MAX_OUTAGE_SECONDS)

    def crash_aggregator(self):
        name = self._rng.choice(list(self._scenario.parents))
        self._stop_process(name)
        self._schedule_call(self._draw_outage(), self._world.start_process, name)

    def destroy_aggregator(self):
        if not self._has_removed_aggregator and self._world.history.acceptances:
            self._has_removed_aggregator = True
            self._stop_process(self._rng.choice(list(self._scenario.parents)))

    def pause_aggregator(self):
        self._world.processes[self._rng.choice(list(self._scenario.parents))].pause(self._draw_outage())

    def isolate_aggregator(self, name=None):
        """Leave an aggregator serving its banks from the last directive that it received."""
        name = name or self._rng.choice(list(self._scenario.parents))
        directions = self._rng.choice(((-1,), (1, -1)))
        self.block_links([name], self._world.coordinator_names, directions, MAX_OUTAGE_SECONDS)

    def crash_client(self, name=None):
        name = name or self._rng.choice(self._scenario.honest_banks)
        self._stop_process(name)
        self._schedule_call(self._draw_outage(), self._world.start_process, name)
        return name

    def restore_client(self, name=None):
        """Restart a bank with an old or an empty disk."""
        name = self.crash_client(name)
        progresses = self._world.client_disks[name].progresses
        del progresses[self._rng.randint(1, len(progresses)) :]
        self._world.history.restored_banks.add(name)

    def pause_client(self):
        self._world.processes[self._rng.choice(self._scenario.honest_banks)].pause(self._draw_outage())

    def partition(self):
        """Split the processes in two, in one direction or in both."""
        names = [*self._world.processes, *self._world.coordinator_names]
        side = self._rng.sample(names, self._rng.randint(1, len(names) // 2))
        self.block_links(side, names, self._rng.choice(((1,), (-1,), (1, -1))), self._draw_outage())

    def revoke_member(self):
        """Revoke a greedy bank or one of several aggregators, at any coordinator that believes it leads."""
        names = list(self._scenario.greedy_banks)
        if len(self._scenario.parents) > 1 and not self._has_removed_aggregator:
            names.append(self._rng.choice(list(self._scenario.parents)))
        if names and self._world.services:
            name, (coordinator, service) = (
                self._rng.choice(names),
                self._rng.choice([*self._world.services.items()]),
            )
            self._has_removed_aggregator |= name in self._scenario.parents
            self._world.replicas.machines[coordinator].process.spawn(
                self._revoke_member(service.runner, name)
            )

    async def _revoke_member(self, runner, name):
        self._world.history.add_change("revocation")
        with suppress(LeadershipLostError):
            await runner.revoke_certificates([get_serial(name)])
            self._world.history.revocation_times.setdefault(name, get_loop_time())

    def pause_run(self, run=None):
        """Pause a run, sometimes for longer than the ledger keeps its entries."""
        run, policy = run or self._rng.choice(list(self._scenario.runs)), self._scenario.policy
        self._request_event(run, RunEvent.PAUSE)
        seconds = self._rng.choice(
            (self._draw_outage(), policy.get_grant_lifetime(0) + policy.window_seconds + 2)
        )
        self.resumed_at = max(self.resumed_at, get_loop_time() + seconds)
        self._schedule_call(seconds, self._request_event, run, RunEvent.RESUME)

    def cancel_run(self, run=None):
        self._request_event(run or self._rng.choice(list(self._scenario.runs)), RunEvent.CANCEL)

    def _request_event(self, run, event):
        if self._world.operator.requests.get(run) is not RunEvent.CANCEL:
            self._world.operator.requests[run] = event

    def block_links(self, side, names, directions, seconds):
        for link in ((inside, outside) for inside in side for outside in names if outside not in side):
            for direction in directions:
                self._world.replicas.links.block_link(*link[::direction], seconds)

    def _find_leader(self):
        return self._world.replicas.find_leader() or self._rng.choice(self._world.coordinator_names)

    def _stop_process(self, name):
        self._draw_power_loss(self._world.processes[name])
        self._world.stop_process(name)

    def _draw_power_loss(self, process):
        if self._rng.random() < 0.5:
            self._world.network.powerless_processes.add(process)

    def _is_active(self):
        return get_loop_time() < self._scenario.fault_seconds

    def _draw_outage(self):
        return 0.001 + MAX_OUTAGE_SECONDS * self._rng.random() ** 2

    def _schedule_call(self, seconds, callback, *arguments):
        """Call `callback` outside any process, unless the schedule has ended by then."""
        self._world.replicas.links.schedule_call(seconds, lambda: self.is_stopped or callback(*arguments))
