"""Asks every server of a running cluster for its status, and explains the answers."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import TypeVar

import aiohttp
import msgspec

from fallowmere.aggregator.status import AggregatorStatus
from fallowmere.config import NodeConfig, ServerConfig, format_address
from fallowmere.coordinator.status import CoordinatorStatus
from fallowmere.monitoring.formatting import format_duration
from fallowmere.plurals import format_count
from fallowmere.protocol.membership import LIVENESS_TIMEOUT_SECONDS
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.status import LeaderStatus
from fallowmere.replication.reports import Phase
from fallowmere.runs.requests import ServiceStatus
from fallowmere.runs.streams import choose_run
from fallowmere.transport.client import CONNECTION_ERRORS, create_session, raise_for_refusal
from fallowmere.transport.diagnosis import diagnose_failure
from fallowmere.transport.identity import Role
from fallowmere.transport.refusal_counts import RefusalsByPeer
from fallowmere.transport.routes import COMMITS_PATH, STATUS_PATH
from fallowmere.transport.telemetry import ServerStatus

REQUEST_ERRORS = (*CONNECTION_ERRORS, RefusalError, msgspec.DecodeError)
_TIMEOUT = aiohttp.ClientTimeout(total=3.0)
# By diagnosis code, for the causes that would otherwise quote an exception.
_FAILURE_NOTES = {
    "unreachable": "it accepts no connection at {address}",
    "timeout": "it does not answer at {address}; it may be paused, overloaded or behind a firewall",
    "connection_lost": "it closed the connection at {address}; it is stopping, or rejects this certificate",
    "bad_response": "its answer from {address} was incomplete",
    "tls_failed": "the program at {address} does not speak TLS 1.3",
    "proxy_unreachable": "the proxy accepts no connection",
}
_PHASE_NOTES = {
    Phase.WAITING: "waiting to start",
    Phase.SEEDING: "starting the replica group",
    Phase.JOINING: "catching up with the other replicas",
    Phase.STALLED: "out of contact with a majority of the replicas, or its disk hangs",
    Phase.BLOCKED: "lacking committed data that no reachable replica has",
}

_Details = TypeVar("_Details")


class ServerHealth(msgspec.Struct, frozen=True):
    """One line of the status table. `round` is the observed run's latest round that the server knows."""

    name: str
    role: Role
    is_healthy: bool
    round: int | None
    note: str
    is_reachable: bool = True


@dataclass(frozen=True)
class ServerReport:
    """One server's answer about the observed run. Only an aggregator has `refusals`.

    Attributes:
        leader: The open round, at the leader and while the run has one.
        epoch, service, other_leaders: Only at the leader.
        origin: The digest of a coordinator's first record, if the observed run began with it.
        uptime_seconds: The age of a coordinator's process.
        waiting_bank_count: The banks that wait for work at an aggregator.
        banks_ahead, declined_banks, budget_waits: As in `AggregatorStatus`.
        admission_refusals: As in `ServerStatus`.
        run_conflict: Why the run that a coordinator stores is not the one that it is configured for.
    """

    health: ServerHealth
    leader: LeaderStatus | None = None
    refusals: RefusalsByPeer | None = None
    epoch: int | None = None
    service: ServiceStatus | None = None
    other_leaders: dict[str, LeaderStatus] = field(default_factory=dict)
    origin: str | None = None
    run_conflict: str | None = None
    uptime_seconds: float = 0.0
    waiting_bank_count: int = 0
    banks_ahead: dict[str, int] = field(default_factory=dict)
    declined_banks: list[str] = field(default_factory=list)
    budget_waits: dict[str, float] = field(default_factory=dict)
    admission_refusals: dict[str, float] = field(default_factory=dict)


def describe_failure(server: ServerConfig, error: Exception) -> str:
    """Return why a request to `server` raised `error`, which is one of `REQUEST_ERRORS`."""
    if isinstance(error, msgspec.DecodeError):
        return "its status has another format; install the same release everywhere"
    diagnosis = diagnose_failure(error)
    if note := _FAILURE_NOTES.get(diagnosis.code):
        return note.format(address=format_address(server.host, server.port))
    return diagnosis.cause


class Monitor:
    """An operator's read-only connection to all servers.

    Attributes:
        submitted_run: The id of the observed run, or None if that is the provisioned run.
    """

    def __init__(
        self, operator: NodeConfig, sessions: dict[Role, aiohttp.ClientSession], run_prefix: str | None = None
    ) -> None:
        self.operator = operator
        self.submitted_run: str | None = None
        self._sessions = sessions
        self._run_prefix = run_prefix
        self._provisioned_run = operator.run.get_spec().id

    async def fetch_reports(self) -> list[ServerReport]:
        """Ask all servers at once, and choose the observed run. A silent server is listed as unreachable."""
        run, fetch_status = self.operator.run, self._fetch_server_status
        coordinators, aggregators = await asyncio.gather(
            asyncio.gather(
                *(
                    fetch_status(Role.COORDINATOR, item, ServerStatus[CoordinatorStatus])
                    for item in run.coordinators
                )
            ),
            asyncio.gather(
                *(
                    fetch_status(Role.AGGREGATOR, item, ServerStatus[AggregatorStatus])
                    for item in run.aggregators
                )
            ),
        )
        self._choose_run([status.details for status in coordinators if isinstance(status, ServerStatus)])
        return [
            *map(self._describe_coordinator, run.coordinators, coordinators),
            *map(self._describe_aggregator, run.aggregators, aggregators),
        ]

    async def fetch_record(self, coordinator: str, round_number: int) -> CommitRecord:
        """Return the observed run's commit record of `round_number` from `coordinator`."""
        server = self.operator.run.get_server(coordinator)
        path = f"{COMMITS_PATH}/{self._observed_run}/{round_number}"
        return decode_record(await self._fetch_body(Role.COORDINATOR, server, path))

    @property
    def _observed_run(self) -> str:
        return self.submitted_run or self._provisioned_run

    def _choose_run(self, statuses: list[CoordinatorStatus]) -> None:
        if not statuses:
            if (prefix := self._run_prefix) and not self._observed_run.startswith(prefix):
                self.submitted_run = None if self._provisioned_run.startswith(prefix) else prefix
            return
        status = max(
            statuses,
            key=lambda item: (item.scheduler.epoch if item.scheduler else 0, item.replica.report.head_round),
        )
        started_ids = list(status.head_rounds) or [self.operator.run.get_spec().id]
        self._provisioned_run = started_ids[0]
        run_id = choose_run(started_ids, status.service, self._run_prefix)
        self.submitted_run = None if run_id == self._provisioned_run else run_id

    async def _fetch_body(self, role: Role, server: ServerConfig, path: str) -> bytes:
        async with self._sessions[role].get(server.url + path, timeout=_TIMEOUT) as response:
            await raise_for_refusal(response)
            return await response.read()

    async def _fetch_server_status(
        self, role: Role, server: ServerConfig, status_type: type[ServerStatus[_Details]]
    ) -> ServerStatus[_Details] | ServerHealth:
        try:
            return msgspec.json.decode(await self._fetch_body(role, server, STATUS_PATH), type=status_type)
        except REQUEST_ERRORS as error:
            note = describe_failure(server, error)
            return ServerHealth(server.name, role, False, None, note, is_reachable=False)

    def _describe_coordinator(
        self, server: ServerConfig, status: ServerStatus[CoordinatorStatus] | ServerHealth
    ) -> ServerReport:
        if isinstance(status, ServerHealth):
            return ServerReport(status)
        details = status.details
        replica, epoch = details.replica, details.scheduler.epoch if details.scheduler else None
        phase = replica.report.phase
        if is_serving := phase is Phase.SERVING:
            note = "follower" if epoch is None else f"leader of epoch {epoch}"
        else:
            note = ": ".join(filter(None, (_PHASE_NOTES[phase], replica.wait_reason)))
        if fetched_count := replica.missing_blob_count - replica.lost_blob_count:
            note += f"; fetching {format_count(fetched_count, 'blob')}"
        if replica.lost_blob_count:
            note += f"; {format_count(replica.lost_blob_count, 'blob')} lost on all replicas"
        if replica.unverified_count:
            note += f"; verifying {replica.unverified_count:,} old records and blobs"
        if conflict := status.details.run_conflict:
            is_serving, note = False, "it stores another run than that of its run.toml, and does not lead"
        head_round, leader, origin = (
            next(iter(details.head_rounds.values()), -1),
            details.leader,
            replica.report.origin,
        )
        if run_id := self.submitted_run:
            head_round, leader, origin = (
                details.head_rounds.get(run_id, -1),
                details.leaders.get(run_id),
                None,
            )
        leaders = {self._provisioned_run: details.leader, **details.leaders}
        return ServerReport(
            ServerHealth(server.name, Role.COORDINATOR, is_serving, head_round, note),
            leader,
            epoch=epoch,
            service=details.service,
            other_leaders={key: item for key, item in leaders.items() if item and key != self._observed_run},
            origin=origin,
            run_conflict=conflict,
            uptime_seconds=status.uptime_seconds,
        )

    def _describe_aggregator(
        self, server: ServerConfig, status: ServerStatus[AggregatorStatus] | ServerHealth
    ) -> ServerReport:
        if isinstance(status, ServerHealth):
            return ServerReport(status)
        details = status.details
        run = details.runs.get(self._observed_run)
        is_linked = details.has_directive and details.leader_silence_seconds < LIVENESS_TIMEOUT_SECONDS
        if details.suspension:
            note = f"suspended: {details.suspension}"
        elif is_linked:
            note = f"{format_count(details.polling_bank_count, 'bank')} waiting for work"
        else:
            note = f"no contact with a leader for {format_duration(details.leader_silence_seconds)}"
        health = ServerHealth(
            server.name,
            Role.AGGREGATOR,
            is_linked and not details.suspension,
            run.head_round if run else -1,
            note,
        )
        return ServerReport(
            health,
            refusals=status.refusals_by_peer,
            waiting_bank_count=run.polling_bank_count if run else 0,
            banks_ahead=run.banks_ahead if run else {},
            declined_banks=run.declined_banks if run else [],
            budget_waits=details.budget_waits,
            admission_refusals=status.admission_refusals,
        )


@asynccontextmanager
async def open_monitor(operator: NodeConfig, run_prefix: str | None = None) -> AsyncIterator[Monitor]:
    """Yield a monitor that uses the certificate of `operator`. `choose_run` describes `run_prefix`."""
    async with (
        create_session(operator.credentials, Role.COORDINATOR, operator.proxy) as coordinator_session,
        create_session(operator.credentials, Role.AGGREGATOR, operator.proxy) as aggregator_session,
    ):
        sessions = {Role.COORDINATOR: coordinator_session, Role.AGGREGATOR: aggregator_session}
        yield Monitor(operator, sessions, run_prefix)
