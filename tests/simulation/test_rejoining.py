"""Replicas rejoin while other replicas, or links between them, stay down."""

import asyncio
import itertools

import pytest

from fallowmere.replication.reports import Phase
from tests.simulation.consensus import check_scenario
from tests.simulation.history_faults import PERMANENT_SECONDS
from tests.simulation.scenario_steps import (
    get_machines,
    get_status,
    restart_replicas,
    stop_with_newest_leader,
    wait_until,
)


def test_two_replicas_without_a_link_do_not_compete_for_the_third_forever():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        replicas.etcd.join_delay_seconds = 0.5
        *pair, third = (machine.name for machine in get_machines(replicas))
        await replicas.kill_replica(third)
        await workload.wait_for_recovery(pair, round_count=2)
        for direction in itertools.permutations(pair):
            replicas.links.block_link(*direction, PERMANENT_SECONDS)
        await asyncio.sleep(6.0)
        replicas.start_replica(third)
        workload.needs_all_replicas = False
        await workload.wait_for_recovery(round_count=30)

    check_scenario(inject_faults, seed_count=5)


@pytest.mark.parametrize(("round_trip_seconds", "is_kept"), [(0.004, False), (0.5, True)])
def test_generation_outlasts_a_long_raft_election_only_if_answers_are_slow(round_trip_seconds, is_kept):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        replicas.links.long_delay_rate = 0.0
        for pair in itertools.combinations(replicas.machines, 2):
            replicas.links.round_trips[frozenset(pair)] = round_trip_seconds
        await asyncio.sleep(10.0)
        (cluster,) = {member.cluster for member in replicas.etcd.running.values()}
        cluster.depose_leader(5.25)
        await asyncio.sleep(10.0)
        await workload.wait_for_recovery(round_count=2)
        assert all((member.cluster is cluster) == is_kept for member in replicas.etcd.running.values())

    check_scenario(inject_faults, seed_count=2, replica_count=5)


def test_replica_rejoins_while_the_host_of_a_dead_one_does_not_resolve():
    async def inject_faults(replicas, workload, rng):
        await workload.wait_for_recovery(round_count=3)
        dead_name, *names = rng.sample(list(replicas.machines), 5)
        await replicas.kill_replica(dead_name)
        replicas.etcd.unresolvable_names.add(dead_name)
        await workload.wait_for_recovery(names, round_count=3)
        await replicas.kill_replica(names[0])
        replicas.start_replica(names[0])
        await workload.wait_for_recovery(names)
        replicas.etcd.unresolvable_names.clear()
        replicas.start_replica(dead_name)

    check_scenario(inject_faults, replica_count=5)


def test_two_processes_of_five_restart_together_while_two_replicas_are_down():
    async def inject_faults(replicas, workload, rng):
        await workload.wait_for_recovery(round_count=3)
        names = rng.sample(list(replicas.machines), 5)
        await asyncio.gather(*map(replicas.kill_replica, names[3:]))
        await workload.wait_for_recovery(names[:3], round_count=3)
        await asyncio.gather(*map(replicas.kill_replica, names[:2]))
        for name in names[:2]:
            replicas.start_replica(name)
        await workload.wait_for_recovery(names[:3], round_count=2)
        for name in names[3:]:
            replicas.start_replica(name)

    check_scenario(inject_faults, replica_count=5)


@pytest.mark.parametrize("restart_count", [1, 3])
def test_two_of_three_resume_although_one_has_restarted_while_the_other_was_down(restart_count):
    async def inject_faults(replicas, workload, rng):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        restarted, absent, third = rng.sample(list(replicas.machines), 3)
        await replicas.kill_replica(absent)
        for _ in range(restart_count):
            await replicas.kill_replica(restarted)
            replicas.start_replica(restarted)
            await workload.wait_for_recovery([restarted, third], round_count=2)
        await asyncio.gather(*map(replicas.kill_replica, (restarted, third)))
        for name in (restarted, absent):
            replicas.start_replica(name)
        await workload.wait_for_recovery([restarted, absent], round_count=2)
        replicas.start_replica(third)

    check_scenario(inject_faults)


def test_machine_that_a_replica_has_left_is_not_confirmed_by_its_earlier_processes():
    async def inject_faults(replicas, workload, rng):
        await workload.wait_for_recovery(round_count=3)
        moved, lagging, third = rng.sample(list(replicas.machines.values()), 3)
        for has_moved in (False, False, True):
            await replicas.kill_replica(moved.name)
            former_files = moved.read_files(with_witness=True)
            if has_moved:
                moved.witness_path.unlink()
            replicas.start_replica(moved.name)
            await workload.wait_for_recovery(round_count=2)
        await replicas.kill_replica(lagging.name)
        await workload.wait_for_recovery([moved.name, third.name], round_count=3)
        await asyncio.gather(*map(replicas.kill_replica, (moved.name, third.name)))
        moved.restore_files(former_files)
        workload.damaged_names.add(moved.name)
        for machine in (moved, lagging):
            replicas.start_replica(machine.name)
        await asyncio.sleep(10.0)
        assert "rolled-back disk" in get_status(moved).wait_reason
        replicas.start_replica(third.name)

    check_scenario(inject_faults)


@pytest.mark.parametrize("disk_seconds", [4.0, 8.0])
def test_one_slow_disk_does_not_block_a_new_generation_after_a_reboot_of_all(disk_seconds):
    async def inject_faults(replicas, workload, rng):
        await workload.wait_for_recovery(round_count=3)
        *fast, slow = get_machines(replicas)
        await replicas.kill_replica(slow.name, loses_power=True)
        await workload.wait_for_recovery([machine.name for machine in fast])
        for machine in fast:
            await replicas.kill_replica(machine.name, loses_power=True)
        replicas.start_replica(slow.name)
        await wait_until(lambda: "waiting for" in (get_status(slow).wait_reason or ""))
        slow.disk_seconds = disk_seconds / 0.75
        for machine in fast:
            replicas.start_replica(machine.name)
        await workload.wait_for_recovery([machine.name for machine in fast], round_count=3)
        assert len({member.cluster for member in replicas.etcd.members.values()}) == 2
        slow.disk_seconds = fast[0].disk_seconds

    check_scenario(inject_faults)


def test_replicas_start_and_commit_with_a_round_trip_beyond_the_first_timeouts():
    async def inject_faults(replicas, workload, _):
        for pair in itertools.combinations(replicas.machines, 2):
            replicas.links.round_trips[frozenset(pair)] = 7.0
        async with asyncio.timeout(7.0 * 100):
            while workload.last_round < 2:  # noqa: ASYNC110
                await asyncio.sleep(1.0)
        replicas.links.round_trips.clear()

    check_scenario(inject_faults, 1)


def test_machines_that_two_replicas_have_left_do_not_vouch_for_each_other():
    async def inject_faults(replicas, workload, rng):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        paused_name, *names = rng.sample(list(replicas.machines), 5)
        replicas.pause_replica(paused_name, 30.0)
        former_machines = {}
        for name in names[:2]:
            await replicas.kill_replica(name)
            former_machines[name] = replicas.machines[name].read_files(with_witness=True)
            replicas.machines[name].witness_path.unlink()
            replicas.start_replica(name)
            await workload.wait_for_recovery(names, round_count=3)
        await asyncio.gather(*map(replicas.kill_replica, names))
        for name, files in former_machines.items():
            replicas.machines[name].restore_files(files)
            replicas.start_replica(name)
        await asyncio.sleep(40.0)
        assert "rolled-back disk" in get_status(replicas.machines[names[0]]).wait_reason
        for name in names[2:]:
            replicas.start_replica(name)

    check_scenario(inject_faults, replica_count=5)


def test_joining_replica_does_not_remove_a_member_that_was_just_promoted():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        first, second = get_machines(replicas)[-2:]
        await asyncio.gather(*map(replicas.kill_replica, (first.name, second.name)))
        replicas.links.block_link(second.name, first.name, 10.0)
        replicas.start_replica(first.name)
        await wait_until(lambda: first.name in replicas.etcd.running, 0.0005)
        member = replicas.etcd.running[first.name]
        replicas.etcd.pause_member(first.name, 1.0)
        replicas.start_replica(second.name)
        await asyncio.sleep(10.0)
        assert member.is_running

    check_scenario(inject_faults, replica_count=5)


@pytest.mark.parametrize("has_witness", [True, False])
def test_leader_is_lost_while_a_replica_is_joining(has_witness):
    """Without a witness, the joining replica cannot rule out that only the leader has a write."""

    async def inject_faults(replicas, workload, rng):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        leader, joining, other = get_machines(replicas)
        await replicas.kill_replica(joining.name, loses_power=not has_witness)
        await workload.wait_for_recovery([leader.name, other.name], round_count=5)
        joining.disk_seconds = 0.03
        replicas.start_replica(joining.name)
        await wait_until(lambda: get_status(joining).report.phase is Phase.JOINING)
        await asyncio.sleep(rng.uniform(0.0, 0.4))
        await replicas.kill_replica(leader.name)
        await asyncio.sleep(10.0)
        if has_witness or get_status(joining).report.is_trusted:
            await workload.wait_for_recovery([joining.name, other.name], round_count=2)
        else:
            assert get_status(joining).wait_reason.endswith(f"waiting for {leader.name}")
        replicas.start_replica(leader.name)

    check_scenario(inject_faults, seed_count=12)


@pytest.mark.parametrize("newer_count", [1, 2])
def test_majority_commits_if_the_newest_disk_has_a_newer_etcd(newer_count):
    async def inject_faults(replicas, workload, _):
        seed, _ = await stop_with_newest_leader(replicas, workload)
        names = sorted(replicas.machines, key=lambda name: name != seed.name)
        replicas.etcd.versions = dict.fromkeys(names[:newer_count], (3, 5))
        for machine in replicas.machines.values():
            machine.witness_path.unlink()
        workload.needs_all_replicas = newer_count == 1
        await restart_replicas(replicas)
        await workload.wait_for_recovery(round_count=3)
        if newer_count == 2:
            older = replicas.machines[names[-1]]
            await wait_until(lambda: "runs etcd 3.5" in (get_status(older).wait_reason or ""))

    check_scenario(inject_faults)


def test_follower_that_returns_from_a_partition_keeps_its_member():
    """Its removal would block the Raft leader, whose stream to it is full."""

    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        replicas.links.long_delay_rate = 0.0
        *others, follower = get_machines(replicas)
        member = replicas.etcd.running[follower.name]
        for other in others:
            for direction in itertools.permutations((follower.name, other.name)):
                replicas.links.block_link(*direction, 9.0)
        await wait_until(lambda: get_status(follower).report.phase is Phase.STALLED)
        replicas.etcd.pause_member(follower.name, 10.0)
        await asyncio.sleep(10.0)
        await workload.wait_for_recovery()
        assert member.is_running

    check_scenario(inject_faults, 2)


@pytest.mark.xfail(
    reason="a cluster refuses members with an older etcd than its seed", raises=AssertionError, strict=True
)
def test_minority_with_an_older_etcd_rejoins():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        workload.is_paused = True
        *_, older = get_machines(replicas)
        replicas.etcd.running[older.name].cluster.version = (3, 5)
        await replicas.kill_replica(older.name)
        replicas.start_replica(older.name)
        await asyncio.sleep(20.0)
        assert get_status(older).report.phase is Phase.SERVING
        workload.is_paused = False

    check_scenario(inject_faults, 1)
