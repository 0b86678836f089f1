"""The faults of a consensus schedule. They overlap, and only a minority of the disks ever loses data."""

import asyncio
import itertools

from fallowmere.concurrency import get_loop_time, open_task_group, wait_for_event
from tests.simulation.replicas import is_writing


class FaultScript:
    """Draws the conditions of one schedule, and then one to four faults of `fault_names`, or of all."""

    fault_names = None
    workload_type = None
    replica_count = None

    def __init__(self, replicas, workload, rng):
        self._replicas = replicas
        self._workload = workload
        self._rng = rng
        self._names = list(replicas.machines)
        self._damageable_names = []
        self._backups = {name: [{}] for name in self._names}
        for pair in itertools.combinations(self._names, 2):
            replicas.links.round_trips[frozenset(pair)] = rng.choice((0.004, 0.03, 0.06, 0.1))
        for machine in replicas.machines.values():
            machine.disk_seconds = rng.choice((0.001, 0.003, 0.02))
        replicas.links.long_delay_rate = rng.choice((0.0, 0.0, 0.003, 0.02))
        replicas.etcd.watch_gap_rate = rng.choice((0.0, 0.5))

    async def inject_faults(self):
        """Return when every fault has ended."""
        faults = [getattr(self, name) for name in sorted(vars(FaultScript)) if name.startswith("_inject_")]
        faults = [getattr(self, f"_inject_{name}") for name in self.fault_names or ()] or faults
        if self._rng.random() < 0.85:
            await self._workload.wait_for_recovery()
        async with open_task_group() as tasks:
            for fault in self._rng.choices(faults, k=self._rng.randint(1, 4)):
                await asyncio.sleep(1.5 * self._rng.random() ** 2)
                self._back_up_disk(self._rng.choice(self._names))
                if self._rng.random() < 0.5:
                    await self._wait_for_acknowledgement()
                self._workload.outcome.coverage[fault.__name__.removeprefix("_inject_")] += 1
                tasks.create_task(fault())
        self._replicas.links.long_delay_rate = 0.0

    async def _inject_crash(self):
        await self._restart_replicas([self._draw_name()])

    async def _inject_crash_of_all(self):
        await self._restart_replicas(self._names)

    async def _inject_crash_during_write(self):
        kind, machine = (
            self._rng.choice(("stage_write", "write_snapshot")),
            self._replicas.machines[self._draw_name()],
        )
        deadline = get_loop_time() + 2.0
        while not is_writing(machine, kind) and get_loop_time() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(machine.disk_seconds)
        await self._restart_replicas(self._rng.choice(([machine.name], self._names)))

    async def _inject_member_crash(self):
        for name in self._rng.sample(self._names, self._rng.randint(1, len(self._names))):
            self._replicas.etcd.kill_member(name)

    async def _inject_pause(self):
        seconds = self._rng.uniform(0.2, 4.0)
        self._replicas.pause_replica(self._draw_name(), seconds, with_member=self._rng.random() < 0.5)
        await asyncio.sleep(seconds)

    async def _inject_partition(self):
        name, seconds = self._draw_name(), self._rng.uniform(0.2, 4.0)
        pairs = [pair for pair in itertools.permutations(self._names, 2) if name in pair]
        for pair in self._rng.choice((pairs, self._rng.sample(pairs, 2))):
            self._replicas.links.block_link(*pair, seconds)
        await asyncio.sleep(seconds)

    async def _inject_slow_disk(self):
        machine = self._replicas.machines[self._draw_name()]
        machine.disk_seconds = 0.2
        await asyncio.sleep(self._rng.uniform(1.0, 3.0))
        machine.disk_seconds = 0.003

    async def _inject_lagging_watches(self):
        """During a long lag, each leader resigns, so that replicas claim an epoch that is already taken."""
        seconds = self._rng.uniform(0.2, 2.0)
        self._replicas.etcd.watches_held_until = get_loop_time() + seconds
        for _ in range(2 if seconds > 1.2 else 0):
            if name := self._replicas.find_leader():
                self._replicas.machines[name].replica._components.campaign.leadership.resign("a fault")
            await asyncio.sleep(seconds / 2)

    async def _inject_data_loss(self):
        name = self._draw_damageable_name()
        await self._restore_disk(name, self._rng.choice(self._backups[name]))
        await self._restart_replicas([name])

    async def _inject_data_loss_during_proposal(self):
        """A follower stages a write, loses it and rejoins, all before etcd accepts the write."""
        name = self._draw_damageable_name()
        slow_machines = [self._replicas.machines[other] for other in self._draw_lagging_names(name)]
        self._replicas.etcd.swaps_lost_until = get_loop_time() + self._rng.uniform(2.0, 4.0)
        for machine in slow_machines:
            machine.disk_seconds = 4.0
        await asyncio.sleep(self._rng.uniform(0.5, 1.0))
        for machine in slow_machines:
            machine.disk_seconds = 0.003
        await self._restore_disk(name, self._rng.choice(self._backups[name]))
        self._replicas.start_replica(name)

    async def _inject_loss_of_second_copy(self):
        """A bare majority acknowledges writes. Then the leader stops, and a follower returns without them."""
        name = self._draw_damageable_name()
        backup = self._rng.choice(({}, self._back_up_disk(name)))
        if self._rng.random() < 0.5:
            # The replica moves to another machine, and the first one returns later without a reboot.
            await self._replicas.kill_replica(name)
            backup = self._replicas.machines[name].read_files(with_witness=True)
            self._replicas.machines[name].witness_path.unlink(missing_ok=True)
            self._replicas.start_replica(name)
            await asyncio.sleep(3.0)
        lagging_names = self._draw_lagging_names(name)
        for other in lagging_names:
            self._replicas.kill_replica(other)
        for _ in range(2):
            await self._wait_for_acknowledgement(2.0)
        stopped_names = [other for other in self._names if other != name and other not in lagging_names]
        for other in stopped_names:
            self._replicas.kill_replica(other)
        await self._restore_disk(name, backup)
        for other in (name, *lagging_names):
            self._replicas.start_replica(other)
        await asyncio.sleep(self._rng.uniform(1.0, 3.0))
        await self._restart_replicas(stopped_names)

    async def _inject_record_without_blobs(self):
        """The leader dies when etcd has its record, and the round's blobs are still in its send buffer."""
        name = self._replicas.find_leader() or self._draw_name()
        self._replicas.links.rates[name] = 1000.0
        await asyncio.sleep(self._rng.uniform(0.3, 0.8))
        self._replicas.links.rates.pop(name, None)
        await self._restart_replicas([name])

    def _draw_name(self):
        return (self._rng.random() < 0.5 and self._replicas.find_leader()) or self._rng.choice(self._names)

    def _draw_damageable_name(self):
        if len(self._damageable_names) < len(self._names) // 2:
            self._damageable_names.append(self._rng.choice(self._names))
        return self._rng.choice(self._damageable_names)

    def _draw_lagging_names(self, damaged_name):
        others = [name for name in self._names if name not in (damaged_name, self._replicas.find_leader())]
        return self._rng.sample(others, len(self._names) // 2)

    def _back_up_disk(self, name):
        self._backups[name].append(self._replicas.machines[name].read_files())
        return self._backups[name][-1]

    async def _restore_disk(self, name, backup):
        machine = self._replicas.machines[name]
        while not machine.task.done():
            await self._replicas.kill_replica(name)
        self._workload.damaged_names.add(name)
        self._workload.outcome.coverage["rollback" if backup else "wipe"] += 1
        machine.restore_files(backup)

    async def _restart_replicas(self, names):
        loses_power = self._rng.random() < 0.5
        for name in names:
            self._replicas.kill_replica(name, loses_power)
        for name in self._rng.sample(names, len(names)):
            await asyncio.sleep(0.01 + 3.0 * self._rng.random() ** 3 / len(names))
            self._replicas.start_replica(name)

    async def _wait_for_acknowledgement(self, timeout_seconds=1.0):
        await wait_for_event(self._workload.acknowledgements.next_change, timeout_seconds)
