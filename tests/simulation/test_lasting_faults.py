"""Rounds commit although links between replicas stay cut or slow."""

import asyncio
import itertools
import math
from unittest import mock

import pytest

from fallowmere.replication.errors import EtcdError
from fallowmere.replication.peers import Peers
from tests.simulation.consensus import check_scenario, run_consensus_schedule
from tests.simulation.etcd_model import _ModelClient
from tests.simulation.history_faults import PERMANENT_SECONDS, PermanentLinkFaultScript
from tests.simulation.links import Links
from tests.simulation.scenario_steps import get_machines, get_status, wait_until


@pytest.mark.parametrize(("replica_count", "schedule_count"), [(3, 30), (5, 20)])
def test_one_faulty_link_and_one_restart_do_not_stop_commits(replica_count, schedule_count):
    outcomes = [
        run_consensus_schedule(seed, PermanentLinkFaultScript, replica_count)
        for seed in range(schedule_count)
    ]
    assert {seed: outcome.violations for seed, outcome in enumerate(outcomes) if outcome.violations} == {}
    covered = {name for outcome in outcomes for name in outcome.coverage}
    assert covered >= {"one_way_cut", "two_way_cut", "short_delay", "long_delay"}


def test_leader_loses_its_main_port_to_one_follower_and_its_etcd_ports_to_the_other():
    async def inject_faults(replicas, workload, rng):
        replicas.etcd.links = Links(rng)
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        leader, *followers = (machine.name for machine in get_machines(replicas))
        for links, name in zip((replicas.links, replicas.etcd.links), rng.sample(followers, 2), strict=True):
            for direction in itertools.permutations((leader, name)):
                links.block_link(*direction, PERMANENT_SECONDS)
        workload.needs_all_replicas = False
        await workload.wait_for_recovery(round_count=5)
        await asyncio.sleep(40.0)

    check_scenario(inject_faults, seed_count=5)


def test_rebooted_seed_with_blocked_etcd_ports_names_them():
    async def inject_faults(replicas, workload, rng):
        replicas.etcd.links = Links(rng)
        await workload.wait_for_recovery(round_count=3)
        await asyncio.gather(*(replicas.kill_replica(name, loses_power=True) for name in replicas.machines))
        for direction in itertools.permutations(replicas.machines, 2):
            replicas.etcd.links.block_link(*direction, 50.0)
        for name in replicas.machines:
            replicas.start_replica(name)
        machines = replicas.machines.values()
        await wait_until(
            lambda: any("etcd ports" in (get_status(item).wait_reason or "") for item in machines)
        )

    check_scenario(inject_faults)


@pytest.mark.parametrize("is_established", [False, True])
def test_replica_whose_proposals_are_lost_gives_up_the_leadership(is_established, monkeypatch):
    compare_and_swap = _ModelClient.compare_and_swap

    async def inject_faults(replicas, workload, _):
        monkeypatch.undo()
        await workload.wait_for_recovery(round_count=3)
        faulty_names = []

        async def drop_proposals_of_first_caller(client, *arguments):
            faulty_names.append(client._source)
            if client._source != faulty_names[0]:
                return await compare_and_swap(client, *arguments)
            await asyncio.sleep(arguments[-1])
            raise EtcdError("the proposal timed out")

        monkeypatch.setattr(_ModelClient, "compare_and_swap", drop_proposals_of_first_caller)
        if not is_established:
            (await get_machines(replicas)[0].replica.wait_for_leadership()).resign("no aggregator")
        await workload.wait_for_recovery(round_count=5)

    check_scenario(inject_faults)


def test_replicas_elect_a_raft_leader_long_before_its_timeout():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        replicas.links.long_delay_rate = 0.0
        (cluster,) = {member.cluster for member in replicas.etcd.running.values()}
        lost_leader = cluster.leader
        await replicas.kill_replica(lost_leader.name)
        await asyncio.sleep(2.5)
        assert cluster.leader not in (None, lost_leader)
        replicas.start_replica(lost_leader.name)

    check_scenario(inject_faults)


def test_generation_survives_a_first_candidate_that_loses_while_the_round_trip_grows():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        (cluster,) = {member.cluster for member in replicas.etcd.running.values()}
        start_election, candidates = cluster.start_election, []

        def refuse_first_candidates(candidate, term):
            if not candidates:
                for pair in itertools.combinations(replicas.machines, 2):
                    replicas.links.round_trips[frozenset(pair)] = 2.0
            if candidate not in candidates:
                candidates.append(candidate)
            if candidate not in candidates[:2]:
                start_election(candidate, term)

        cluster.start_election, cluster._is_electing = refuse_first_candidates, True
        cluster.depose_leader(0.0)
        await wait_until(lambda: cluster.leader)
        assert all(member.cluster is cluster for member in replicas.etcd.running.values())
        replicas.links.round_trips.clear()

    check_scenario(inject_faults, 2, 5)


def test_generation_survives_a_follower_that_notices_the_loss_of_the_leader_late():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=3)
        await asyncio.sleep(1.0)
        replicas.links.long_delay_rate = 0.0
        leader, late, _ = get_machines(replicas)
        cluster = replicas.etcd.running[leader.name].cluster
        peers = late.replica._components.peers
        # As after a pause of its own process.
        with mock.patch.object(peers, "get_latest_answer_seconds", lambda name: 2.5 * (name == leader.name)):
            replicas.pause_replica(leader.name, 12.0)
            await asyncio.sleep(12.0)
        assert all(member.cluster is cluster for member in replicas.etcd.running.values())
        assert cluster.leader

    def detect_failures_of_busy_leaders(peers):
        peers._busy_until = math.inf
        return detect_failures(peers)

    detect_failures = Peers.detect_failures
    with mock.patch.object(Peers, "detect_failures", detect_failures_of_busy_leaders):
        check_scenario(inject_faults)
