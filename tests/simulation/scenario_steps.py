"""Steps that the scenarios of `check_scenario` share."""

import asyncio

from fallowmere.protocol.records import encode_record
from fallowmere.replication.writes import HEAD_KEY
from tests.simulation.consensus import RECOVERY_TIMEOUT_SECONDS


def get_machines(replicas):
    """Return all machines, with the leader first."""
    leader_name = replicas.find_leader()
    return sorted(replicas.machines.values(), key=lambda machine: machine.name != leader_name)


def get_status(machine):
    return machine.replica.get_status()


async def wait_until(condition, interval_seconds=0.01):
    async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(interval_seconds)


async def stop_replicas(replicas):
    await asyncio.gather(*map(replicas.kill_replica, replicas.machines))


async def restart_replicas(replicas, backup=None):
    await stop_replicas(replicas)
    for name, machine in replicas.machines.items():
        if backup is not None:
            machine.restore_relative_files(backup)
        replicas.start_replica(name)


def has_round(machine, record):
    staged, head = machine.storage.staged_write, machine.replica._components.history.position.head
    return head.body == record or (staged and staged.changes.get(HEAD_KEY) == encode_record(record))


async def stop_with_newest_leader(replicas, workload):
    """Stop all replicas when only the leader has the latest round. Return its machine and that record."""
    await workload.wait_for_recovery(round_count=5)
    while True:
        leader, *followers = get_machines(replicas)
        for machine in followers:
            machine.disk_seconds = 2.0
        await asyncio.sleep(0.8)
        for machine in followers:
            machine.disk_seconds = leader.disk_seconds
        record = leader.replica._components.history.position.head.body
        if not any(has_round(machine, record) for machine in followers):
            await stop_replicas(replicas)
            return leader, record
        await workload.wait_for_recovery()
