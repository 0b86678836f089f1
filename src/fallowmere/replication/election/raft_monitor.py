"""Notices that etcd has lost its Raft leader, and has a member elected.

A member keeps its election timeout for life, so that is long enough for slow links and busy machines. The
replicas' reports, whose timeouts adapt, decide when an election is due (journal/edges-of-replication.md).
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.events import log_event
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.replication.election.ranking import (
    choose_raft_term,
    get_candidate_rank,
    select_members,
)
from fallowmere.replication.errors import EtcdError
from fallowmere.replication.peers import STABLE_POLL_SECONDS, UNSTABLE_POLL_SECONDS, Peers
from fallowmere.replication.ports import Environment, MemberStatus
from fallowmere.replication.reports import ReplicaReport

# How long each candidate has until the next one asks for votes.
MIN_TURN_SECONDS, MAX_TURN_SECONDS = 0.4, 30.0
# One for the votes, and one for the report of the result.
TURN_ROUND_TRIP_COUNT = 2
# Deleting a key that never exists needs a Raft majority, and makes no revision.
ABSENT_KEY = "absent"
CONFIRMATION_TIMEOUT_SECONDS = 1.0


class RaftMonitor:
    """The Raft leadership, as the replica of `environment` sees it.

    Attributes:
        term: The latest term that its members have applied, or in which one of them was a candidate.
    """

    def __init__(
        self, environment: Environment, peers: Peers, signal: Signal, get_report: Callable[[], ReplicaReport]
    ) -> None:
        self.term = 0
        self._etcd = environment.etcd
        self._client = environment.etcd.get_client(environment.name)
        self._storage = environment.storage
        self._peers = peers
        self._signal = signal
        self._get_report = get_report
        self._status = MemberStatus()
        self._has_written = False

    @property
    def is_leader(self) -> bool:
        """Whether the member is the Raft leader, and its replica reaches a majority."""
        return self._status.is_leader and len(self._peers.reports) >= self._peers.required_count

    @property
    def sees_leader(self) -> bool:
        """Whether this replica or one that it reaches `is_leader`."""
        generation = self._storage.state.promised_generation
        return self.is_leader or any(
            report.is_etcd_leader and report.promised_generation == generation
            for report in self._peers.reports.values()
        )

    def set_status(self, status: MemberStatus) -> None:
        """Note the `status` of the member, which is empty if that has stopped or does not answer."""
        if status != self._status:
            self._status, self.term = status, max(self.term, status.term)
            self._signal.notify()

    async def wait_for_election(self) -> None:
        """Wait for up to one turn while the member would forward a proposal to a lost leader."""
        await self._signal.wait_until(
            lambda: self.sees_leader or not self._status.leader_id, self._compute_turn_seconds()
        )

    async def check_leader(self) -> bool:
        """Update the status. Return whether the member has had a working leader since the last call."""
        await self._update_status()
        has_written, self._has_written = self._has_written, False
        return bool(self._status.leader_id) and (has_written or self._is_leader_reported())

    async def confirm_leader(self) -> None:
        """Test each leader that the reports do not confirm. The member names a lost one for seconds."""
        while True:
            await asyncio.sleep(STABLE_POLL_SECONDS)
            if self._status.leader_id and not self._is_leader_reported():
                with suppress(EtcdError):
                    await self._client.write_changes({ABSENT_KEY: None}, CONFIRMATION_TIMEOUT_SECONDS)
                    self._has_written = True

    async def run_elections(self) -> None:
        """Let the member ask for votes in its turn, while a majority of the replicas sees no leader."""
        failure_count, replica_count = 0, len(self._peers.replica_names)
        while True:
            await self._signal.wait_until(lambda: self._get_rank() is not None)
            await self._wait_for_turns(lambda: self._get_rank() or 0, failure_count)
            if self._get_rank() is not None:
                await self.start_election()
                # A member with a shorter log is refused, so all get their turn before its next attempt.
                await self._wait_for_turns(lambda: 0 if self.sees_leader else replica_count, failure_count)
            failure_count = 0 if self._get_rank() is None else failure_count + 1

    async def start_election(self) -> None:
        """Let the member ask for votes now."""
        reports = list(self._peers.reports.values())
        self.term = choose_raft_term(self._get_report(), reports, self._peers.replica_names)
        try:
            await self._etcd.start_election(self.term)
        except EtcdError as error:
            log_event("raft_election_failed", error=str(error))
        else:
            log_event("raft_election_started", term=self.term)
            await self._update_status()

    async def _update_status(self) -> None:
        try:
            self.set_status(await self._client.get_status())
        except EtcdError:
            self.set_status(MemberStatus())

    async def _wait_for_turns(self, get_turn_count: Callable[[], int], failure_count: int) -> None:
        """Wait for `get_turn_count()` turns. Both their number and the round trip may change meanwhile."""
        start_time = get_loop_time()

        def has_ended() -> bool:
            return get_loop_time() - start_time >= get_turn_count() * self._compute_turn_seconds(
                failure_count
            )

        while not await self._signal.wait_until(has_ended, UNSTABLE_POLL_SECONDS):
            pass

    def _compute_turn_seconds(self, failure_count: int = 0) -> float:
        expected_seconds = TURN_ROUND_TRIP_COUNT * self._peers.get_majority_answer_seconds()
        return compute_timeout(MIN_TURN_SECONDS, expected_seconds, failure_count, MAX_TURN_SECONDS)

    def _get_rank(self) -> int | None:
        if self.sees_leader or not self._status.member_id:
            return None
        reports = list(self._peers.reports.values())
        return get_candidate_rank(self._get_report(), reports, len(self._peers.replica_names))

    def _is_leader_reported(self) -> bool:
        members = select_members(self._get_report(), list(self._peers.reports.values()))
        return self.sees_leader and len(members) > self._peers.required_count
