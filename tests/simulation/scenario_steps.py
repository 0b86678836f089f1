"""Steps that the scenarios of `check_scenario` share."""

import asyncio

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
