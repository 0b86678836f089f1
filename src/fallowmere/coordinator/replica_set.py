"""Binds a state directory to its run's coordinators. A majority of another set may lack committed rounds.

A directory with rounds but without an intact `replicas.json` has an unknown set. Its replica does not start
until there is proof that the configured set has every committed round (docs/recovery.md).
"""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from fallowmere.config import RUN_FILE_NAME, NodeConfig
from fallowmere.coordinator.migration import count_logged_replicas, has_committed_alone, list_witnessed_peers
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication.commit_log import has_records
from fallowmere.replication.mirror import MIRROR_FILE_NAME
from fallowmere.transport.client import CONNECTION_ERRORS, create_session, raise_for_refusal
from fallowmere.transport.identity import Role
from fallowmere.transport.server import get_peer

REPLICA_SET_FILE_NAME = "replicas.json"
REPLICA_SET_PATH = "/v1/replica-set"
# Any three replicas of a set of at most five include a member of each of its majorities.
SUFFICIENT_DIRECTORY_COUNT, MAX_REPLICA_COUNT = 3, 5
POLL_SECONDS = 0.2
REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=10.0)

_CHANGE_ADVICE = 'follow "Change the set of coordinators" in docs/recovery.md'


class ReplicaSetReport(msgspec.Struct, frozen=True):
    """A coordinator's configured `names`, and what its state directory holds.

    Attributes:
        is_inherited: This process found a mirror but no stored set, so the directory belongs to the run even
            if it has yet to log a round.
        is_size_logged: Its logs show that the stored run had at most `MAX_REPLICA_COUNT` coordinators.
    """

    names: tuple[str, ...]
    has_records: bool
    is_stored: bool
    is_inherited: bool = False
    is_size_logged: bool = False


class ReplicaSetBinding:
    """The configured coordinators `names`, of which the one called `own_name` has `state_directory`.

    Attributes:
        wait_reason: Why the replica may not start yet, or None once `names` is stored.
    """

    def __init__(self, state_directory: Path, own_name: str, names: Iterable[str], is_forced: bool) -> None:
        """Store `names` if that is safe or `is_forced`. Raise `InputError` if no peer could make it safe."""
        self.names = tuple(sorted(names))
        self.wait_reason: str | None = None
        self._directory, self._own_name = state_directory, own_name
        stored_names = _read_names(state_directory / REPLICA_SET_FILE_NAME)
        self._is_inherited = stored_names is None and (state_directory / MIRROR_FILE_NAME).exists()
        self._is_size_logged = False
        if stored_names == self.names:
            return
        count = count_logged_replicas(state_directory) if stored_names is None and not is_forced else 0
        self._is_size_logged = 1 < count <= MAX_REPLICA_COUNT
        is_needed_as_proof = self._is_inherited and len(self.names) > 1
        if is_forced or not (has_records(state_directory) or is_needed_as_proof):
            self._store_names()
        elif not has_records(state_directory):
            self.accept_reports({})
        elif known_names := stored_names or sorted(list_witnessed_peers(state_directory) - set(self.names)):
            raise InputError(
                f"{state_directory}: the stored run's coordinators include {', '.join(known_names)}, but "
                f"{RUN_FILE_NAME} lists {', '.join(self.names)}. That change could lose committed rounds. "
                f"Restore the list, or {_CHANGE_ADVICE}. A new run needs an empty state directory"
            )
        elif count > MAX_REPLICA_COUNT:
            raise InputError(
                f"{state_directory}: the stored run had {count} coordinators, but {RUN_FILE_NAME} lists "
                f"{len(self.names)}, which may lack committed rounds. Start the earlier release with the "
                f"earlier list, and {_CHANGE_ADVICE}"
            )
        elif len(self.names) > 1:
            self.accept_reports({})
        elif has_committed_alone(state_directory, own_name):
            self._store_names()
        else:
            raise InputError(
                f"{state_directory} has committed rounds but no intact {REPLICA_SET_FILE_NAME}, and nothing "
                f"shows that {own_name} was the run's only coordinator. Leading alone could lose committed "
                "rounds. If it was the only one, start it once with --force-recovery. Otherwise restore the "
                f"list of coordinators in {RUN_FILE_NAME}, or {_CHANGE_ADVICE}"
            )

    def get_report(self) -> ReplicaSetReport:
        """Return what the peers need to know in `accept_reports`."""
        return ReplicaSetReport(
            self.names,
            has_records(self._directory),
            self.wait_reason is None,
            self._is_inherited,
            self._is_size_logged,
        )

    def accept_reports(self, reports: Mapping[str, ReplicaSetReport]) -> None:
        """Store `names` if the peers' `reports` prove them safe, and otherwise update `wait_reason`."""
        holders = {
            name: report
            for name, report in reports.items()
            if (report.has_records or report.is_inherited) and report.names == self.names
        }
        is_confirmed = any(report.is_stored and report.has_records for report in holders.values())
        is_empty = len(reports) == len(self.names) - 1 and not any(
            report.has_records for report in (self.get_report(), *reports.values())
        )
        has_directories = 1 + len(holders) >= SUFFICIENT_DIRECTORY_COUNT
        is_size_logged = self._is_size_logged or any(report.is_size_logged for report in holders.values())
        if (has_directories and is_size_logged) or is_confirmed or is_empty:
            self._store_names()
            return
        if has_directories:
            self.wait_reason = (
                f"no intact {REPLICA_SET_FILE_NAME} names the stored run's coordinators, and no event log "
                f"shows that it had at most {MAX_REPLICA_COUNT}. If the list has not changed, restart this "
                "replica once with --force-recovery"
            )
            return
        missing_names = [name for name in self.names if name not in (self._own_name, *holders)]
        self.wait_reason = (
            f"no intact {REPLICA_SET_FILE_NAME} names the stored run's coordinators; waiting for "
            f"{', '.join(missing_names)} to start with the same list and with the run's rounds. If "
            "the list has not changed and a disk was lost, restart this replica once with --force-recovery"
        )

    def _store_names(self) -> None:
        write_atomically(self._directory / REPLICA_SET_FILE_NAME, _encode_names(self.names))
        self.wait_reason = None


def add_replica_set_route(app: web.Application, binding: ReplicaSetBinding) -> None:
    """Serve the report of `binding` to the other coordinators."""

    async def send_report(request: web.Request) -> web.Response:
        get_peer(request, Role.COORDINATOR)
        return web.json_response(body=msgspec.json.encode(binding.get_report()))

    app.router.add_get(REPLICA_SET_PATH, send_report)


async def wait_for_replica_set(node: NodeConfig, binding: ReplicaSetBinding) -> None:
    """Poll the peers of the coordinator `node` until `binding` is stored."""
    peers = [peer for peer in node.run.coordinators if peer.name != node.name]
    reports: dict[str, ReplicaSetReport] = {}
    logged_reason = None

    async def fetch_report(session: aiohttp.ClientSession, name: str, url: str) -> None:
        with suppress(RefusalError, msgspec.DecodeError, *CONNECTION_ERRORS):
            async with session.get(url + REPLICA_SET_PATH, timeout=REQUEST_TIMEOUT) as response:
                await raise_for_refusal(response)
                reports[name] = msgspec.json.decode(await response.read(), type=ReplicaSetReport)

    while binding.wait_reason is not None:
        if binding.wait_reason != logged_reason:
            log_event("gate_waiting", reason=(logged_reason := binding.wait_reason))
        async with create_session(node.credentials, Role.COORDINATOR) as session:
            await asyncio.gather(*(fetch_report(session, peer.name, peer.url) for peer in peers))
        binding.accept_reports(reports)
        await asyncio.sleep(POLL_SECONDS)


def _encode_names(names: tuple[str, ...]) -> bytes:
    return msgspec.json.encode((names, compute_digest(msgspec.json.encode(names))))


def _read_names(path: Path) -> tuple[str, ...] | None:
    """Return None if the file is damaged, or if an earlier release wrote the directory."""
    try:
        content = path.read_bytes()
        names, _ = msgspec.json.decode(content, type=tuple[tuple[str, ...], str])
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None
    return names if content == _encode_names(names) else None
