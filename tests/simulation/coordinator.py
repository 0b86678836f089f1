"""One run of a coordinator: the real `EpochRunner` and `Committer` on a real replica."""

import asyncio
from functools import partial

import msgspec

from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.epoch import EpochRunner, create_leader
from fallowmere.coordinator.handlers import serve_link
from fallowmere.failpoints import failpoint_handler
from fallowmere.hashing import compute_digest
from fallowmere.protocol.ledger import LedgerEntry
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.training.state import RoundResult
from tests.simulation.aggregator import fetch_total
from tests.simulation.clocks import get_process_time
from tests.simulation.consensus import ByteState
from tests.simulation.history import get_serial, merge_state
from tests.simulation.virtual_loop import current_process


class _Trainer:
    """A state names its parent and the total that was merged. About one round in seven is skipped."""

    def __init__(self, layout):
        self._layout = layout

    def check_job(self, job):
        assert job == "job"

    def create_initial_round(self, budget_bytes):
        return RoundResult(b"initial state", True, b"view", (), {}, self._layout, {})

    def load_state(self, chain, view, parts):
        return ByteState(bytes(chain[-1]))

    def merge_round(self, state, total, contributor_count):
        content = merge_state(compute_digest(state.content), total)
        return RoundResult(content, True, b"view", (), {}, self._layout, {"skipped": float(total % 7 == 0)})

    def export_model(self, state, result):
        return b"model"


class _ObservedLeadership:
    """Adds to the history what the replicas have confirmed as durable."""

    def __init__(self, leadership, history):
        self._leadership = leadership
        self._history = history

    def __getattr__(self, name):
        return getattr(self._leadership, name)

    async def read_head(self):
        if head := await self._leadership.read_head():
            self._history.add_commit(head)
        return head

    async def read_prefix(self, prefix):
        self._add_entries(values := await self._leadership.read_prefix(prefix))
        return values

    async def write(self, puts, deletes):
        await self._leadership.write(puts, deletes)
        self._add_entries(puts, deletes)

    async def commit_round(self, record, blobs, puts, deletes):
        replicas = await self._leadership.commit_round(record, blobs, puts, deletes)
        self._history.add_commit(record)
        self._add_entries(puts, deletes)
        return replicas

    def _add_entries(self, values, deletes=()):
        for key in deletes:
            deleted_entry = self._history.entries[int(key.removeprefix("ledger/"))]
            self._history.coverage["pruned_entry"] += bool(deleted_entry.grants)
        for key, value in values.items():
            if key.startswith("ledger/"):
                entry = msgspec.msgpack.decode(value, type=LedgerEntry)
                self._history.entries[entry.sequence] = entry


async def run_coordinator(world, replica):
    """Lead whenever `replica` is elected."""
    name, started_at = current_process.get().name, get_process_time()

    async def handle_link(socket):
        if runner := world.runners.get(name):
            aggregator = socket.peer.process.name
            await serve_link(runner, aggregator, get_serial(aggregator), socket)

    failpoint_handler.set(partial(world.faults.inject_at_failpoint, name))
    world.network.listen("link", handle_link)
    scenario = world.scenario
    while True:
        leadership = _ObservedLeadership(await replica.wait_for_leadership(), world.history)
        committer = Committer(scenario.policy, _Trainer(scenario.layout), replica, leadership)
        try:
            leader = await create_leader(
                scenario.policy, scenario.parents, leadership, committer, frozenset(), world.rng
            )
            leader.observe_process_start(started_at)
            runner = EpochRunner(
                leader, leadership, committer, partial(fetch_total, world.network), lambda _: b""
            )
            world.runners[name] = runner
            world.epoch_starts.notify()
            await runner.run()
        except (LeadershipLostError, RefusalError):
            world.history.coverage["lost_leadership"] += 1
        finally:
            world.runners.pop(name, None)
        await asyncio.sleep(0.01)
