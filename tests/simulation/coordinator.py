"""One coordinator process: the real `RunService`, `EpochRunner` and `Committer` on a real replica."""

import asyncio
from functools import partial
from types import SimpleNamespace

import msgspec

from fallowmere.concurrency import get_loop_time
from fallowmere.coordinator.epoch import EpochRunner, create_leader
from fallowmere.coordinator.handlers import serve_link
from fallowmere.coordinator.masking.epoch_masking import open_epoch_masking
from fallowmere.coordinator.masking.store import decode_secret, get_run_prefix
from fallowmere.coordinator.run_factory import RunFactory
from fallowmere.coordinator.service import RunService
from fallowmere.failpoints import failpoint_handler
from fallowmere.hashing import compute_digest
from fallowmere.protocol.ledger import LedgerEntry
from fallowmere.protocol.records import RunIdentity
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.runs.spec import encode_spec
from fallowmere.training.state import RoundResult
from tests.simulation.aggregator import fetch_total
from tests.simulation.clocks import get_process_time
from tests.simulation.history import get_serial, merge_state
from tests.simulation.masked_uploads import KeyVerifier, decode_total, plan_capacity, start_holder
from tests.simulation.scenario import FIRST_RUN, create_spec
from tests.simulation.virtual_loop import current_process


class _State:
    def __init__(self, chain):
        self.content = bytes(chain[-1])
        self.round = int(self.content.partition(b":")[0])

    def apply_result(self, result):
        self.content, self.round = result.state, self.round + 1


class _Trainer:
    """A state names its parent and the total that was merged. About one round in seven is skipped.

    All runs have the same initial state, so only its run tells a payload for round 1 from another's.
    """

    def __init__(self, plan, layout, view_bytes):
        self._plan = plan
        self._view_bytes = view_bytes
        self._layout = layout

    def check_job(self, job):
        assert job == "job"

    def create_initial_round(self, budget_bytes, **models):
        return RoundResult(b"0:initial state", True, b"view", (), {}, self._layout, {})

    def load_state(self, chain, view, parts):
        return _State(chain)

    def prepare_merge(self, state):
        pass

    def merge_round(self, state, total, contributor_count):
        if state.round + 1 == self._plan.failing_round:
            raise ArithmeticError("this run's algorithm has a bug")
        return self._create_result(state, decode_total(total) if self._plan.layout.is_masked else total)

    def skip_round(self, state):
        return self._create_result(state, 0)

    def _create_result(self, state, total):
        content = merge_state(state.round + 1, compute_digest(state.content), total)
        view = content.ljust(self._view_bytes) if self._view_bytes else b"view"
        return RoundResult(content, True, view, (), {}, self._layout, {"skipped": float(total % 7 == 0)})

    def export_model(self, state, result):
        return b"model"


class _StoredRun:
    """The provisioned run, which is the first in the log."""

    def __init__(self, world, replica):
        self.spec = create_spec(FIRST_RUN)
        self.policy = world.policy
        self.committed_key_fingerprint = None
        self._world = world
        self._replica = replica

    @property
    def stream(self):
        return next(iter(self._replica.list_streams()), None)

    async def create_identity(self, head):
        return RunIdentity(self._world.draw_stream(), FIRST_RUN, encode_spec(self.spec))


class SimulatedRunFactory(RunFactory):
    def __init__(self, world, replica):
        self.stored_run = _StoredRun(world, replica)
        self._replica = replica
        self._node = SimpleNamespace(run=SimpleNamespace(retention=RetentionSettings()))
        self._plans = world.scenario.runs
        self._view_bytes = world.scenario.view_bytes
        self._has_changing_cohort = "change_cohort" in world.scenario.fault_kinds

    def get_policy(self, spec):
        return self.stored_run.policy if spec.id == FIRST_RUN else self._plans[spec.id].policy

    async def _get_trainer(self, spec):
        plan, cohort_size = self._plans[spec.id], self.get_policy(spec).cohort_size
        layout = plan_capacity(plan.layout, cohort_size) if self._has_changing_cohort else plan.layout
        return _Trainer(plan, layout, self._view_bytes)


class _UnsignedIndex:
    async def get_record_signer(self, run):
        return lambda record: b""


class _ObservedLeadership:
    """Adds to the history what the replicas have confirmed as durable."""

    def __init__(self, leadership, history, after_first_commit):
        self._after_first_commit = after_first_commit
        self._leadership = leadership
        self._history = history

    def __getattr__(self, name):
        return getattr(self._leadership, name)

    async def read_head(self, stream):
        if head := await self._leadership.read_head(stream):
            self._history.add_commit(head)
        return head

    async def read_prefix(self, prefix):
        self._add_entries(values := await self._leadership.read_prefix(prefix))
        for stream in self._leadership.list_streams():
            if (secret := decode_secret(values, stream)) and secret.history_id != self._leadership.history_id:
                self._history.recovered_rounds.add((stream, secret.context.round))
        return values

    async def write(self, puts, deletes=()):
        heads = {record.run_id: record for _, record in self._history.commits}
        rounds = {
            (stream, head.round + 1)
            for stream, head in heads.items()
            if get_run_prefix(stream) + "seal" in puts
        }
        self._history.sealed_rounds |= rounds
        self._history.unacknowledged_rounds |= rounds
        replicas = await self._leadership.write(puts, deletes)
        self._history.unacknowledged_rounds -= rounds
        for stream in self._leadership.list_streams():
            if (key := get_run_prefix(stream) + "secret") in deletes and key not in puts:
                self._history.discarded_secrets.setdefault(stream, get_loop_time())
        self._add_entries(puts, deletes)
        return replicas

    async def commit_round(self, record, blobs, puts, deletes):
        commit = await self._leadership.commit_round(record, blobs, puts, deletes)
        self._history.add_commit(commit.record)
        self._add_entries(puts, deletes)
        if record.round == 0:
            await self._after_first_commit()
        return commit

    def _add_entries(self, values, deletes=()):
        for key in deletes:
            if key.startswith("ledger/"):
                deleted_entry = self._history.entries[int(key.removeprefix("ledger/"))]
                self._history.coverage["pruned_entry"] += bool(deleted_entry.grants)
        for key, value in values.items():
            if key.startswith("ledger/"):
                entry = msgspec.msgpack.decode(value, type=LedgerEntry)
                self._history.entries[entry.sequence] = entry


async def run_coordinator(world, replica):
    """Lead whenever `replica` is elected."""
    name, started_at, scenario = current_process.get().name, get_process_time(), world.scenario

    async def handle_link(socket):
        aggregator = socket.peer.process.name
        if (service := world.services.get(name)) and world.can_open_link(aggregator, name):
            await serve_link(service.runner, aggregator, get_serial(aggregator), socket)

    async def create_runner(service, leadership):
        revoked_names = list(world.offline_revocations)
        serials = frozenset(map(get_serial, revoked_names))
        leader = await create_leader(scenario.policy, scenario.parents, leadership, serials, world.rng)
        for member in revoked_names:
            world.history.revocation_times.setdefault(member, get_loop_time())
        leader.observe_process_start(started_at)
        return EpochRunner(leader, leadership, partial(fetch_total, world.network), lambda: service.catalog)

    def announce_service(service):
        world.services[name] = service
        world.epoch_starts.notify()

    failpoint_handler.set(partial(world.faults.inject_at_failpoint, name))
    world.network.listen("link", handle_link)
    holders = start_holder(world, name, replica)
    while True:
        leadership = _ObservedLeadership(
            await replica.wait_for_leadership(),
            world.history,
            partial(world.faults.inject_after_first_commit, name),
        )
        try:
            # An earlier leader may have died before it knew of its last commit.
            for stream in leadership.list_streams():
                await leadership.read_head(stream)
            async with open_epoch_masking(name, replica, leadership, holders, KeyVerifier()) as masking:
                factory = world.create_factory(replica)
                if factory.stored_run.policy is not scenario.policy:
                    world.history.quorums[leadership.epoch] = factory.stored_run.policy.quorum
                service = RunService(factory, _UnsignedIndex(), replica, leadership, masking)
                await service.open_store()
                await world.faults.inject_at_takeover(service)
                await service.run(
                    partial(create_runner, service, leadership), partial(announce_service, service)
                )
        except (LeadershipLostError, RefusalError):
            world.history.coverage["lost_leadership"] += 1
        finally:
            world.services.pop(name, None)
        await asyncio.sleep(0.01)
