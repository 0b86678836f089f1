"""Who leads on the reference network, and what a fault costs. Times are virtual, so they are exact."""

import asyncio
import itertools
import random
from contextlib import asynccontextmanager, suppress

import pytest

from fallowmere.concurrency import get_loop_time
from fallowmere.hashing import compute_digest
from fallowmere.replication.leadership import LeadershipLostError
from tests.simulation.consensus import check_scenario
from tests.simulation.replicas import _ModelPeer, run_replica_set
from tests.simulation.virtual_loop import current_process, run_virtually
from tests.support.records import create_record

# The central replica is last by name, so that only its round trips can make it lead.
EAST, WEST, CENTRAL = NAMES = ("a-east", "b-west", "c-central")
ROUND_TRIPS = {(EAST, CENTRAL): 0.03, (WEST, CENTRAL): 0.03, (EAST, WEST): 0.06}
# A quarter of 2 MB and of 1 Gbit/s, which takes the same time and less memory.
STATE_BYTES, BYTES_PER_SECOND = 500_000, 125e6 / 4
DISK_SECONDS = 0.01
TRAINING_SECONDS = 0.3


class Run:
    """`commits` has the time, the leader and the epoch of each round."""

    def __init__(self):
        self.commits = []
        self.replicas = None

    async def commit_rounds(self, replica):
        while True:
            leadership = await replica.wait_for_leadership()
            with suppress(LeadershipLostError):
                while True:
                    await asyncio.sleep(TRAINING_SECONDS)
                    state = random.randbytes(8).ljust(STATE_BYTES)
                    record = create_record(
                        await leadership.read_head(""), leadership.epoch, compute_digest(state)
                    )
                    await leadership.commit_round(record, {record.state: state}, {}, ())
                    self.commits.append((get_loop_time(), current_process.get().name, leadership.epoch))

    async def measure_rounds(self, seconds):
        """Return the number of rounds in the next `seconds`."""
        count = len(self.commits)
        await asyncio.sleep(seconds)
        return len(self.commits) - count

    def list_leaders(self):
        return [name for (name, _), _ in itertools.groupby(commit[1:] for commit in self.commits)]

    def inject_fault(self, fault, name):
        machine, links = self.replicas.machines[name], self.replicas.links
        match fault:
            case "kill":
                self.replicas.kill_replica(name)
            case "pause":
                self.replicas.pause_replica(name, 100)
            case "cpu":
                machine.cpu_slowdown = 10
            case "disk":
                machine.disk_seconds *= 10
            case "link":
                links.rates[name] /= 10
            case "inbound" | "outbound":
                for other in sorted(set(NAMES) - {name}):
                    links.block_link(*((other, name) if fault == "inbound" else (name, other)), 100)


@asynccontextmanager
async def start_run():
    run = Run()
    async with run_replica_set(NAMES, random, run.commit_rounds, b"".join) as run.replicas:
        run.replicas.links.round_trips.update({frozenset(pair): time for pair, time in ROUND_TRIPS.items()})
        for name, machine in run.replicas.machines.items():
            run.replicas.links.rates[name], machine.disk_seconds = BYTES_PER_SECOND, DISK_SECONDS
        await asyncio.sleep(4 + random.random())
        yield run
    assert not run.replicas.failures


@pytest.mark.parametrize("name", [CENTRAL, EAST])
@pytest.mark.parametrize("fault", ["kill", "pause", "inbound", "outbound", "cpu", "disk", "link"])
def test_faulty_replica_costs_under_four_seconds_and_does_not_lead(fault, name):
    async def run_fault():
        async with start_run() as run:
            round_seconds = (run.commits[-1][0] - run.commits[-4][0]) / 3
            run.inject_fault(fault, name)
            assert 6 - await run.measure_rounds(6) * round_seconds < 4
            assert run.commits[-1][0] - run.commits[-4][0] < 3 * 1.5 * round_seconds
            first, *others = run.list_leaders()
            assert (first, len(others)) == (CENTRAL, name == CENTRAL)
            assert name not in others

    for seed in range(3):
        run_virtually(run_fault(), seed)


@pytest.mark.parametrize("leader_fault", ["kill", "cpu", "link"])
@pytest.mark.parametrize("fault", ["cpu", "disk", "link"])
def test_slow_follower_neither_wins_nor_receives_the_leadership(fault, leader_fault):
    async def run_faults():
        async with start_run() as run:
            run.inject_fault(fault, EAST)
            await asyncio.sleep(3)
            run.inject_fault(leader_fault, CENTRAL)
            assert await run.measure_rounds(6) > 0
            assert EAST not in run.list_leaders()

    for seed in range(3):
        run_virtually(run_faults(), seed)


@pytest.mark.parametrize("fault", [None, "cpu", "disk", "link"])
def test_leader_stays_when_all_replicas_are_equally_slow(fault):
    async def run_fault():
        async with start_run() as run:
            for name in NAMES:
                run.inject_fault(fault, name)
            assert await run.measure_rounds(40) > 10
            assert run.list_leaders() == [CENTRAL]

    run_virtually(run_fault(), 0)


@pytest.mark.parametrize(("fault", "seconds"), [("cpu", 1.0), ("disk", 1.5)])
def test_leader_stays_during_a_short_slowdown(fault, seconds):
    async def run_fault():
        async with start_run() as run:
            run.inject_fault(fault, CENTRAL)
            await asyncio.sleep(seconds)
            machine = run.replicas.machines[CENTRAL]
            machine.cpu_slowdown, machine.disk_seconds = 1, DISK_SECONDS
            assert await run.measure_rounds(5) > 10
            assert run.list_leaders() == [CENTRAL]

    for seed in range(3):
        run_virtually(run_fault(), seed)


def test_leader_stays_if_another_replica_is_more_central_only_for_a_moment():
    async def run_fault():
        async with start_run() as run:
            await asyncio.sleep(20)
            round_trips, pair = run.replicas.links.round_trips, frozenset((EAST, WEST))
            round_trips[pair] = 0.001
            await asyncio.sleep(0.3)
            round_trips[pair] = ROUND_TRIPS[EAST, WEST]
            await asyncio.sleep(20)
            assert run.list_leaders() == [CENTRAL]

    run_virtually(run_fault(), 0)


def test_slow_handshakes_do_not_move_the_leadership(monkeypatch):
    call_method, connected_peers = _ModelPeer._call_method, set()

    async def connect_and_call(peer, method, *arguments):
        """The leader's probes need a new connection, which a cancelled request closes."""
        if method == "receive_probe" and peer._source == CENTRAL and peer not in connected_peers:
            await asyncio.sleep(2.0)
            connected_peers.add(peer)
        return await call_method(peer, method, *arguments)

    async def run_fault():
        async with start_run() as run:
            # The followers' disks make the commits slow, and so the leader suspects its link.
            for name in NAMES:
                run.replicas.machines[name].disk_seconds = 0.3
            assert await run.measure_rounds(30) > 10
            assert (run.list_leaders(), bool(connected_peers)) == ([CENTRAL], True)

    monkeypatch.setattr(_ModelPeer, "_call_method", connect_and_call)
    run_virtually(run_fault(), 0)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_every_replica_gets_a_turn_when_leaders_keep_resigning(replica_count):
    leader_names = []

    async def resign_after_timeout(replica):
        while True:
            leadership = await replica.wait_for_leadership()
            leader_names.append(current_process.get().name)
            await asyncio.sleep(15)
            leadership.resign("no aggregator reports")

    async def run_replicas():
        async with run_replica_set(list("abcde"[:replica_count]), random, resign_after_timeout, b"".join):
            await asyncio.sleep(2 * replica_count * 17)

    run_virtually(run_replicas(), 0)
    for start in (0, replica_count):
        assert len(set(leader_names[start : start + replica_count])) == replica_count


def test_central_replica_leads_again_after_a_delay_that_grows_with_each_failure():
    async def run_faults():
        async with start_run() as run:
            for _ in range(2):
                run.replicas.pause_replica(CENTRAL, 3)
                await asyncio.sleep(30)
            assert [name == CENTRAL for name in run.list_leaders()] == [True, False, True, False]

    run_virtually(run_faults(), 0)


def test_leader_that_stalls_for_a_second_again_and_again_is_replaced_only_once():
    async def inject_faults(replicas, workload, _):
        replicas.links.long_delay_rate = 0.0
        await workload.wait_for_recovery(round_count=3)
        epochs = []
        for _ in range(4):
            await asyncio.sleep(15.0)
            machine = replicas.machines[replicas.find_leader()]
            epoch = machine.replica.get_status().report.epoch
            machine.process.pause(1.2)
            await asyncio.sleep(2.5)
            epochs.append((epoch, machine.replica.get_status().report.epoch))
        assert [later > earlier for earlier, later in epochs] == [True, False, False, False]

    check_scenario(inject_faults)
