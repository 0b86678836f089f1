"""Asks every server of a running cluster for its status, and explains the answers."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Literal, TypeVar

import aiohttp
import msgspec

from fallowmere.aggregator.status import AggregatorStatus
from fallowmere.config import NodeConfig, ServerConfig
from fallowmere.coordinator.status import CoordinatorStatus
from fallowmere.plurals import format_count
from fallowmere.protocol.membership import LIVENESS_TIMEOUT_SECONDS
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.status import LeaderStatus, Phase
from fallowmere.replication.reports import Phase as ReplicaPhase
from fallowmere.transport.client import CONNECTION_ERRORS, create_session, raise_for_refusal
from fallowmere.transport.diagnosis import diagnose_failure
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import COMMITS_PATH, STATUS_PATH
from fallowmere.transport.telemetry import ServerStatus

_TIMEOUT = aiohttp.ClientTimeout(total=3.0)

_Details = TypeVar("_Details")


class ServerHealth(msgspec.Struct, frozen=True):
    """One line of the status table. `round` is the latest committed round that the server knows."""

    name: str
    role: Role
    is_healthy: bool
    round: int | None
    note: str


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    """What `fallowmere status --json` prints.

    Attributes:
        progress: What the open round is waiting for, in words.
        refusals: Refused requests by reason, since each aggregator's start.
    """

    format_version: Literal[1] = 1
    progress: str
    leader_name: str | None
    leader: LeaderStatus | None
    servers: list[ServerHealth]
    refusals: dict[str, int]


def describe_progress(leader: LeaderStatus | None) -> str:
    """Return what the cluster is doing, or what it lacks."""
    if leader is None:
        return "No leading coordinator answers; a majority of the replicas must be serving and reachable"
    if leader.phase is Phase.FINISHED:
        return f"Finished with round {leader.round - 1}"
    prefix = f"Round {leader.round}"
    if leader.attempt:
        prefix += f", after {format_count(leader.attempt, 'aborted attempt')}"
    contributions = format_count(leader.contributed_count, "contribution")
    if leader.phase is not Phase.COLLECTING:
        return f"{prefix}: merging {contributions}"
    if not leader.live_aggregators:
        return f"{prefix}: waiting for an aggregator"
    awaited_count = leader.working_count - leader.overdue_count
    available_count = leader.contributed_count + awaited_count + leader.eligible_count
    if available_count < leader.quorum:
        return (
            f"{prefix}: waiting for banks; {available_count} available for a quorum of {leader.quorum}, "
            f"{leader.overdue_count} more overdue with an upload, "
            f"{leader.over_budget_count} more without budget in this window"
        )
    return (
        f"{prefix}: {contributions} for a quorum of {leader.quorum}; "
        f"{format_count(leader.working_count, 'bank')} working"
    )


class Monitor:
    """An operator's read-only connection to all servers."""

    def __init__(self, operator: NodeConfig, sessions: dict[Role, aiohttp.ClientSession]) -> None:
        self.run = operator.run
        self._sessions = sessions

    async def fetch_status(self) -> ClusterStatus:
        """Ask all servers at once. One that does not answer is listed as unhealthy."""
        coordinators, aggregators = await asyncio.gather(
            asyncio.gather(*map(self._check_coordinator, self.run.coordinators)),
            asyncio.gather(*map(self._check_aggregator, self.run.aggregators)),
        )
        leaders = [(health.name, leader) for health, leader in coordinators if leader]
        leader_name, leader = max(leaders, key=lambda item: item[1].epoch) if leaders else (None, None)
        return ClusterStatus(
            progress=describe_progress(leader),
            leader_name=leader_name,
            leader=leader,
            servers=[health for health, _ in (*coordinators, *aggregators)],
            refusals=sum((refusals for _, refusals in aggregators), Counter()),
        )

    async def fetch_record(self, coordinator: str, round_number: int) -> CommitRecord:
        """Return the commit record of `round_number` from `coordinator`."""
        server = self.run.get_server(coordinator)
        return decode_record(
            await self._fetch_body(Role.COORDINATOR, server, f"{COMMITS_PATH}/{round_number}")
        )

    async def _fetch_body(self, role: Role, server: ServerConfig, path: str) -> bytes:
        async with self._sessions[role].get(server.url + path, timeout=_TIMEOUT) as response:
            await raise_for_refusal(response)
            return await response.read()

    async def _fetch_server_status(
        self, role: Role, server: ServerConfig, status_type: type[ServerStatus[_Details]]
    ) -> ServerStatus[_Details] | ServerHealth:
        try:
            return msgspec.json.decode(await self._fetch_body(role, server, STATUS_PATH), type=status_type)
        except (*CONNECTION_ERRORS, RefusalError) as error:
            return ServerHealth(server.name, role, False, None, diagnose_failure(error).cause)

    async def _check_coordinator(self, server: ServerConfig) -> tuple[ServerHealth, LeaderStatus | None]:
        status = await self._fetch_server_status(Role.COORDINATOR, server, ServerStatus[CoordinatorStatus])
        if isinstance(status, ServerHealth):
            return status, None
        replica, leader = status.details.replica, status.details.leader
        is_serving = replica.report.phase is ReplicaPhase.SERVING
        if not is_serving:
            note = ": ".join(filter(None, (replica.report.phase, replica.wait_reason)))
        else:
            note = f"leader of epoch {leader.epoch}" if leader else "follower"
        if replica.missing_blob_count:
            note += f"; fetching {format_count(replica.missing_blob_count, 'blob')}"
        health = ServerHealth(server.name, Role.COORDINATOR, is_serving, replica.report.head_round, note)
        return health, leader

    async def _check_aggregator(self, server: ServerConfig) -> tuple[ServerHealth, Counter[str]]:
        status = await self._fetch_server_status(Role.AGGREGATOR, server, ServerStatus[AggregatorStatus])
        if isinstance(status, ServerHealth):
            return status, Counter()
        details = status.details
        is_linked = details.head_round >= 0 and details.leader_silence_seconds < LIVENESS_TIMEOUT_SECONDS
        note = (
            f"{format_count(details.polling_bank_count, 'bank')} waiting"
            if is_linked
            else f"no leader for {details.leader_silence_seconds:.0f} s"
        )
        if details.suspension:
            note = f"suspended: {details.suspension}"
        health = ServerHealth(
            server.name, Role.AGGREGATOR, is_linked and not details.suspension, details.head_round, note
        )
        return health, Counter(status.refusals)


@asynccontextmanager
async def open_monitor(operator: NodeConfig) -> AsyncIterator[Monitor]:
    """Yield a monitor that uses the certificate of `operator`."""
    async with (
        create_session(operator.credentials, Role.COORDINATOR, operator.proxy) as coordinator_session,
        create_session(operator.credentials, Role.AGGREGATOR, operator.proxy) as aggregator_session,
    ):
        yield Monitor(operator, {Role.COORDINATOR: coordinator_session, Role.AGGREGATOR: aggregator_session})
