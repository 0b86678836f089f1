"""One replica's changes to the member list of etcd, and to its Raft leadership."""

import asyncio
from collections.abc import Callable

from fallowmere.events import log_event
from fallowmere.replication.election.raft_monitor import RaftMonitor
from fallowmere.replication.election.ranking import choose_raft_leader
from fallowmere.replication.errors import EtcdError, PeerError
from fallowmere.replication.peers import RETRY_SECONDS, STABLE_POLL_SECONDS, Peers
from fallowmere.replication.ports import Environment, EtcdApi, EtcdMember
from fallowmere.replication.reports import Phase, ReplicaReport

# etcd drops proposals while it tries to move the Raft leadership, so a failed move is not repeated at once.
MEMBER_CHANGE_RETRY_SECONDS = 5.0
# A move is an election. Over a slower link it can outlast the members' election timeout, while the present
# Raft leader costs only a round trip for each write.
MAX_MOVE_ROUND_TRIP_SECONDS = 2.5


class Membership:
    """The changes that the replica of `environment` makes."""

    def __init__(
        self,
        environment: Environment,
        peers: Peers,
        raft: RaftMonitor,
        get_report: Callable[[], ReplicaReport],
    ) -> None:
        self._name = environment.name
        self._etcd = environment.etcd
        self._client = environment.etcd.get_client(environment.name)
        self._revocations = environment.revocations
        self._peers = peers
        self._raft = raft
        self._get_report = get_report

    async def add_learner(self, cluster: EtcdApi) -> list[EtcdMember]:
        """Replace this replica's former member in `cluster` by a learner, and return the member list."""
        while True:
            await self._free_learner_slot(cluster)
            try:
                return await cluster.add_learner(self._name)
            except EtcdError:
                # Another replica may have taken the slot first.
                if not any(member.is_learner for member in await cluster.list_members()):
                    raise

    async def _free_learner_slot(self, cluster: EtcdApi) -> None:
        """Remove this replica's former member, and wait until etcd's single learner slot is free."""
        while True:
            is_slot_taken = False
            for member in await cluster.list_members():
                if await self._is_removable(cluster, member):
                    await cluster.remove_member(member.id)
                elif member.is_learner:
                    is_slot_taken = True
            if not is_slot_taken:
                return
            await asyncio.sleep(RETRY_SECONDS)

    async def _is_removable(self, cluster: EtcdApi, member: EtcdMember) -> bool:
        """Return whether `member` is out of use, and keeps this replica from joining."""
        if member.name == self._name:
            return True
        if member.is_learner:
            reports = await self._peers.fetch_reports({member.name}.intersection(self._peers.names))
            is_joining = any(report.phase is Phase.JOINING for report in reports)
            # It may have been promoted since it was listed.
            return not is_joining and member in await cluster.list_members()
        reports = [self._get_report(), *self._peers.reports.values()]
        is_reachable = any(member.name in (item.name, *item.health.round_trips) for item in reports)
        # A new member does not start until the host of every other member resolves.
        return not is_reachable and not await self._etcd.can_resolve(member)

    async def maintain_members(self) -> None:
        """Remove the members of revoked replicas, and follow `choose_raft_leader`."""
        removed_names: list[str] = []
        while True:
            await asyncio.sleep(STABLE_POLL_SECONDS)
            revoked_names = list(filter(self._revocations.is_rejected_server, self._peers.names))
            leader_name = choose_raft_leader(self._get_report(), list(self._peers.reports.values()))
            targets = [
                name
                for name in filter(self._peers.is_responsive, self._peers.names)
                if self._peers.get_current_round_trip(name) < MAX_MOVE_ROUND_TRIP_SECONDS
            ]
            is_misplaced = self._get_report().is_etcd_leader and leader_name in targets
            if revoked_names == removed_names and not is_misplaced:
                continue
            try:
                for member in await self._client.list_members():
                    if member.name in revoked_names:
                        await self._client.remove_member(member.id)
                        log_event("member_removed", peer=member.name)
                    elif (
                        is_misplaced
                        and member.name == leader_name
                        and (await self._client.get_status()).is_leader
                    ):
                        await self._move_leadership(member)
                removed_names = revoked_names
            except (EtcdError, PeerError) as error:
                log_event("member_change_failed", error=str(error))
                await asyncio.sleep(MEMBER_CHANGE_RETRY_SECONDS)

    async def _move_leadership(self, member: EtcdMember) -> None:
        try:
            async with self._peers.open_transfer(member.name):
                await self._client.transfer_leadership(member.id)
        except (EtcdError, PeerError):
            if (await self._client.get_status()).is_leader:
                # It would drop all proposals for the rest of an election timeout.
                await self._raft.start_election()
            raise
        log_event("raft_leader_moved", peer=member.name)


async def promote_learner(cluster: EtcdApi, member_id: int) -> None:
    """Give `member_id` its vote, unless it already has it."""
    if any(member.id == member_id and member.is_learner for member in await cluster.list_members()):
        await cluster.promote_learner(member_id)
