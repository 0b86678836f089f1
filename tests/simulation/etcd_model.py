"""A model of etcd: a linearizable store that answers only while a majority of its voters is connected.

It has etcd's membership rules, election delays, lagging watches, and proposals that are lost, or applied
after their caller has given up. It stores nothing durably, like the product's members.
"""

import asyncio
import itertools
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from fallowmere.concurrency import Signal, get_loop_time, open_task_group
from fallowmere.replication.errors import EtcdError, MemberExitedError
from fallowmere.replication.etcd_client import REQUEST_TIMEOUT_SECONDS
from fallowmere.replication.member import MIN_ELECTION_TIMEOUT_SECONDS, REQUEST_ROUND_TRIP_COUNT
from fallowmere.replication.ports import EtcdMember, MemberStatus
from tests.simulation.virtual_loop import current_process

# The share of requested elections that a member with a longer log refuses.
LOST_ELECTION_RATE = 0.1
RESOLUTION_TIMEOUT_SECONDS = 30.0
_HEARTBEAT_SECONDS = 0.05


@dataclass(eq=False)
class _Member:
    id: int
    name: str
    cluster: "_Cluster"
    is_learner: bool
    is_running: bool = False
    paused_until: float = 0.0
    known_leader: "_Member | None" = None
    leader_expiry_time: float = 0.0
    exited: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_responsive(self):
        return self.is_running and self.paused_until <= get_loop_time()


class _Cluster:
    """One generation. `transactions[index]` has the changes of revision `index + 2`."""

    def __init__(self, links, rng):
        self.members = []
        self.entries = {}
        self.transactions = []
        self.changes = Signal()
        self.leader = None
        self.term = 1
        self._leaderless_until = 0.0
        self._is_electing = False
        self._links = links
        self._rng = rng

    @property
    def revision(self):
        return len(self.transactions) + 1

    def list_followers(self, leader):
        return [
            member
            for member in self.members
            if member is not leader and not member.is_learner and member.is_responsive
            if self._links.is_connected(leader.name, member.name)
        ]

    def count_required_followers(self):
        return sum(not member.is_learner for member in self.members) // 2

    def find_leader(self, member):
        """Return the Raft leader if `member` reaches one. A lost leader is replaced after a timeout."""
        if self.leader is not None and self._can_lead(self.leader):
            is_reachable = member in self.members and self._links.is_connected(member.name, self.leader.name)
            return self.leader if is_reachable else None
        if not self._is_electing:
            self._is_electing = True
            timeout_count = 1 + self._rng.random() if self.term > 1 else 0.01
            self._links.schedule_call(timeout_count * MIN_ELECTION_TIMEOUT_SECONDS, self._elect_leader)
        return None

    def get_status(self, member):
        """A member names a leader that it has lost for an election timeout."""
        if leader := self.find_leader(member):
            member.known_leader = leader
            member.leader_expiry_time = get_loop_time() + 1.5 * MIN_ELECTION_TIMEOUT_SECONDS
        is_known = member.known_leader and get_loop_time() < member.leader_expiry_time
        return MemberStatus(member.id, member.known_leader.id if is_known else 0, self.term)

    def start_election(self, candidate, term):
        """Depose the leader if `candidate` reaches any voter, and count the votes after a round trip."""

        def count_votes():
            if self.term == term and self._can_lead(candidate) and self._rng.random() > LOST_ELECTION_RATE:
                self.leader = candidate

        voters = self.list_followers(candidate)
        if (
            term <= self.term
            or candidate not in self.members
            or (self.count_required_followers() and not voters)
        ):
            return
        self.term, self.leader = term, None
        for member in (candidate, *voters):
            member.known_leader = None
        seconds = max(self.draw_majority_round_trip(candidate), self._leaderless_until - get_loop_time())
        self._links.schedule_call(seconds, count_votes)

    def depose_leader(self, election_seconds):
        """Let the leader step down, and no election end within `election_seconds`."""
        self.leader, self._leaderless_until = None, get_loop_time() + election_seconds
        for member in self.members:
            member.known_leader = None

    def draw_majority_round_trip(self, leader):
        delays = sorted(
            self._links.draw_delay(leader.name, item.name) for item in self.list_followers(leader)
        )
        return 2 * max(delays[: self.count_required_followers()], default=0.0)

    def apply_changes(self, changes):
        changes = {key: value for key, value in changes.items() if value is not None or key in self.entries}
        if not changes:
            return self.revision
        self.transactions.append(changes)
        for key, value in changes.items():
            if value is None:
                del self.entries[key]
            else:
                self.entries[key] = (value, self.revision)
        self.changes.notify()
        return self.revision

    def list_members(self):
        return [EtcdMember(member.id, member.name, member.is_learner, member.name) for member in self.members]

    def get_member(self, member_id):
        for member in self.members:
            if member.id == member_id:
                return member
        raise EtcdError("member not found")

    def _elect_leader(self):
        self._is_electing = False
        candidates = list(filter(self._can_lead, self.members))
        if candidates and self.leader not in candidates:
            self.leader, self.term = self._rng.choice(candidates), self.term + 1

    def _can_lead(self, member):
        is_voter = member in self.members and member.is_responsive and not member.is_learner
        return is_voter and len(self.list_followers(member)) >= self.count_required_followers()


class EtcdModel:
    """All generations of one run.

    Attributes:
        running: The running member of each replica.
        swaps_lost_until: Until then, every compare-and-swap is lost.
        watches_held_until: Until then, no watch delivers anything.
        batches_held_watches: A held watch then delivers all revisions in one batch.
        watch_gap_rate: The share of revisions that a watch skips, as etcd does in known defects.
        unresolvable_names: No member starts in a cluster that has a member of one of these replicas.
        join_delay_seconds: How much longer a joining member takes to start than the first of a cluster.
    """

    def __init__(self, links, rng):
        self.links = links
        self.rng = rng
        self.running = {}
        self.members = {}
        self.min_timeouts = {}
        self.swaps_lost_until = self.watches_held_until = self.watch_gap_rate = 0.0
        self.batches_held_watches = False
        self.unresolvable_names = set()
        self.join_delay_seconds = 0.0
        self.versions = {}
        self._ids = itertools.count(1)

    def add_member(self, name, cluster, is_learner):
        member = _Member(next(self._ids), name, cluster, is_learner)
        cluster.members.append(member)
        self.members[member.id] = member
        return member

    def kill_member(self, name):
        if member := self.running.pop(name, None):
            member.is_running = False
            member.exited.set()

    def pause_member(self, name, seconds):
        if name in self.running:
            self.running[name].paused_until = get_loop_time() + seconds


class ModelLauncher:
    """The `EtcdLauncher` of the replica `name`."""

    def __init__(self, model, name):
        self._model = model
        self._name = name
        self.lookup_seconds = 0.0
        self.version = model.versions.get(name, (3, 4))

    def get_client(self, name):
        return _ModelClient(self._model, self._name, name)

    def set_round_trip(self, seconds):
        self._model.min_timeouts[self._name] = REQUEST_ROUND_TRIP_COUNT * seconds

    async def start_election(self, term):
        member = self._model.running.get(self._name)
        if member is None or not member.is_responsive:
            raise EtcdError("connection refused, or the request timed out")
        member.cluster.start_election(member, term)

    async def can_resolve(self, member):
        return member.name not in self._model.unresolvable_names

    @asynccontextmanager
    async def run_member(self, generation, others):
        model = self._model
        await asyncio.sleep(model.rng.uniform(0.05, 0.15) + model.join_delay_seconds * bool(others))
        if model.unresolvable_names.intersection(member.name for member in others):
            await asyncio.sleep(RESOLUTION_TIMEOUT_SECONDS)
            raise MemberExitedError("the host of a member does not resolve")
        if others:
            members = model.members[others[0].id].cluster.members
            member = next((item for item in members if item.name == self._name and item.is_learner), None)
            if member is None:
                raise MemberExitedError("the member has been removed")
            if self.version < member.cluster.version:
                raise MemberExitedError("incompatible with current running cluster")
        else:
            member = model.add_member(self._name, _Cluster(model.links, model.rng), is_learner=False)
            member.cluster.version = self.version
        assert not member.exited.is_set(), "a member starts twice, and has forgotten its votes"

        async def raise_on_exit():
            await member.exited.wait()
            raise MemberExitedError("etcd exited")

        member.is_running, model.running[self._name] = True, member
        try:
            async with open_task_group() as tasks:
                tasks.create_task(raise_on_exit())
                yield
        finally:
            if member.is_running:
                model.kill_member(self._name)


class _ModelClient:
    """The `EtcdApi` of the member of `target`, as `source` calls it."""

    def __init__(self, model, source, target):
        self._model = model
        self._links = model.links
        self._source = source
        self._target = target

    async def get_status(self):
        return await self._call_method(
            lambda member: member.cluster.get_status(member), needs_quorum=False, allows_learner=True
        )

    async def list_members(self):
        return await self._call_method(lambda member: member.cluster.list_members(), needs_quorum=False)

    async def write_changes(self, changes, timeout_seconds):
        await self._call_method(lambda member: member.cluster.apply_changes(changes), timeout_seconds)

    async def compare_and_swap(self, key, expected, changes, token_key, timeout_seconds):
        def swap(member):
            entries = member.cluster.entries
            if get_loop_time() < self._model.swaps_lost_until:
                raise EtcdError("the proposal was dropped")
            if key in entries and entries[key][0] == expected:
                return member.cluster.apply_changes(changes)
            token, revision = entries.get(token_key, (None, None))
            return revision if token == changes[token_key] else None

        return await self._call_method(swap, timeout_seconds)

    async def read_value(self, key):
        return await self._call_method(
            lambda member: member.cluster.entries.get(key, [None])[0], needs_quorum=False
        )

    async def read_all(self):
        def read_entries(member):
            return member.cluster.revision, {key: value for key, (value, _) in member.cluster.entries.items()}

        return await self._call_method(read_entries)

    async def watch_all(self, revision):
        if (member := self._model.running.get(self._target)) is None:
            raise EtcdError("connection refused")
        cluster, model = member.cluster, self._model
        while True:
            while cluster.revision <= revision:
                await cluster.changes.next_change.wait()
            while not (leader := cluster.find_leader(member)):  # noqa: ASYNC110
                await asyncio.sleep(_HEARTBEAT_SECONDS)
            batch = list(enumerate(cluster.transactions[revision - 1 :], revision + 1))
            await asyncio.sleep(self._links.draw_delay(leader.name, member.name))
            await asyncio.sleep(model.watches_held_until - get_loop_time())
            if model.batches_held_watches and cluster.find_leader(member):
                batch = list(enumerate(cluster.transactions[revision - 1 :], revision + 1))
            revision += len(batch)
            yield [item for item in batch[:-1] if model.rng.random() >= model.watch_gap_rate] + batch[-1:]

    async def add_learner(self, name):
        def add_learner(member):
            if any(item.is_learner or item.name == name for item in member.cluster.members):
                raise EtcdError("too many learners, or the peer URL exists")
            self._model.add_member(name, member.cluster, is_learner=True)
            return member.cluster.list_members()

        return await self._call_method(add_learner)

    async def promote_learner(self, member_id):
        def promote_learner(member):
            self._get_current_member(member.cluster, member_id).is_learner = False
            assert "generation" in member.cluster.entries, "a replica votes in a cluster that is being seeded"

        await self._call_method(promote_learner)

    async def remove_member(self, member_id):
        def remove_member(member):
            member.cluster.members.remove(removed := member.cluster.get_member(member_id))
            if removed.is_running:
                self._model.kill_member(removed.name)

        await self._call_method(remove_member)

    async def transfer_leadership(self, member_id):
        def transfer_leadership(member):
            if member.cluster.leader is not member:
                raise EtcdError("not leader")
            member.cluster.leader = self._get_current_member(member.cluster, member_id)

        await self._call_method(transfer_leadership)

    def _get_current_member(self, cluster, member_id):
        if not ((member := cluster.get_member(member_id)).is_responsive and cluster.find_leader(member)):
            raise EtcdError("the member is not in sync with the leader")
        return member

    async def _call_method(
        self, operation, timeout_seconds=REQUEST_TIMEOUT_SECONDS, needs_quorum=True, allows_learner=False
    ):
        deadline = get_loop_time() + max(timeout_seconds, self._model.min_timeouts.get(self._source, 0.0))

        def run_operation(member, reply):
            try:
                reply(operation(member))
            except EtcdError as error:
                reply(error)

        def propose(member, reply):
            cluster, delay = member.cluster, self._links.draw_delay
            if leader := cluster.find_leader(member):
                seconds = cluster.draw_majority_round_trip(leader)
                self._links.schedule_call(
                    seconds + 2 * delay(member.name, leader.name),
                    lambda: cluster.find_leader(leader) and run_operation(member, reply),
                )
            elif cluster.leader is None and get_loop_time() < deadline:
                # During an election a member holds proposals. Until then it sends them to a dead leader.
                self._links.schedule_call(_HEARTBEAT_SECONDS, lambda: propose(member, reply))

        def handle_request(reply):
            member = self._model.running.get(self._target)
            if member is None or (member.is_learner and not allows_learner):
                reply(EtcdError("connection refused, or not supported for a learner"))
            elif not member.is_responsive:
                self._links.schedule_call(
                    member.paused_until - get_loop_time() + 1e-6,
                    lambda: member.is_running and handle_request(reply),
                )
            else:
                (propose if needs_quorum else run_operation)(member, reply)

        assert current_process.get().is_alive
        try:
            async with asyncio.timeout_at(deadline):
                return await self._links.send_request(self._source, self._target, handle_request)
        except TimeoutError:
            raise EtcdError("the request timed out") from None
