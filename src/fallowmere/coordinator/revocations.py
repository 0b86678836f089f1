"""Keeps a restore from undoing revocations (journal/bugs/restore-readmits-revoked-bank.md).

A coordinator keeps a *host copy* of the revocation list in the user's cache directory, which a restore of the
state directory or the bundle does not replace. A replica whose state directory is a copy does not start until
it has the union of a majority's complete lists, or the authority's list.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
import platformdirs

from fallowmere.concurrency import open_task_group
from fallowmere.config import NodeConfig
from fallowmere.coordinator.directory_identity import is_copy, read_identity
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication.replica import Replica
from fallowmere.serial_numbers import is_revoked
from fallowmere.transport.client import CONNECTION_ERRORS, create_session, raise_for_refusal
from fallowmere.transport.identity import Role
from fallowmere.transport.revocation_requests import REQUEST_TIMEOUT, Revocation, send_revocations
from fallowmere.transport.revocations import encode_revocation_list, read_revocation_list
from fallowmere.transport.routes import REVOCATIONS_PATH

INODE_FILE_NAME = "inodes.json"
POLL_SECONDS = 0.2
LOG_DELAY_SECONDS = 3.0
WAIT_REASON = (
    "the state directory is a copy, and too few coordinators know the revocations since it was made; "
    "start the others, or run `fallowmere provision publish-revocations DIRECTORY`"
)


class RevocationReport(msgspec.Struct, frozen=True):
    """A coordinator's revocation list. If `is_complete`, it has all that this coordinator acknowledged."""

    serials: frozenset[int]
    is_complete: bool


def get_host_copy_path(node: NodeConfig) -> Path:
    """Return the host copy of the coordinator `node`, which is specific to its authority and name."""
    digest = compute_digest(node.credentials.ca_path.read_bytes(), node.name.encode())
    return platformdirs.user_cache_path("fallowmere") / "revocations" / f"{digest[:32]}.json"


def merge_reports(
    reports: Mapping[str, RevocationReport], certificate_serials: Mapping[str, int], required_count: int
) -> frozenset[int] | None:
    """Return the union of `reports` if `required_count` of them are complete, and else None.

    A report is ignored if any report revokes its sender's certificate, which is in `certificate_serials`.
    """
    claimed_serials = frozenset[int]().union(*(report.serials for report in reports.values()))
    accepted = [
        report
        for name, report in reports.items()
        if not is_revoked(name, certificate_serials.get(name, 0), claimed_serials)
    ]
    if sum(report.is_complete for report in accepted) < required_count:
        return None
    return frozenset[int]().union(*(report.serials for report in accepted))


def _update_file(path: Path, content: bytes) -> None:
    """Write `content` unless `path` has it. Slow fsyncs in the event loop look like a failure."""
    if not path.exists() or path.read_bytes() != content:
        write_atomically(path, content)


async def _log_wait_reason() -> None:
    await asyncio.sleep(LOG_DELAY_SECONDS)
    log_event("gate_waiting", reason=WAIT_REASON)


class RevocationRecovery:
    """Establishes whether the revocation list of the coordinator `node` is complete, and completes it.

    Attributes:
        is_waiting: The state directory is a copy, and the replica does not start yet.

    Args:
        force_recovery: One complete list suffices, because a majority may be gone for good.
    """

    def __init__(self, node: NodeConfig, force_recovery: bool) -> None:
        self._node = node
        self._urls = {coordinator.name: coordinator.url for coordinator in node.run.coordinators}
        self._required_count = 1 if force_recovery else len(self._urls) // 2 + 1
        self._host_copy_path = get_host_copy_path(node)
        self._inode_path = node.state_directory / INODE_FILE_NAME
        self.is_waiting = self._is_copy = self._inode_path.exists() and is_copy(
            node.state_directory, self._inode_path.read_bytes()
        )
        self._is_complete = self._inode_path.exists() and not self.is_waiting
        with suppress(InputError, OSError):
            if self._host_copy_path.exists():
                node.revocations.add(read_revocation_list(self._host_copy_path))
                self._is_complete = True
        node.revocations.add_observer(self._write_host_copy)

    def get_report(self) -> RevocationReport:
        """Return this coordinator's list."""
        return RevocationReport(self._node.revocations.serials, self._is_complete)

    @property
    def wait_reason(self) -> str | None:
        """Why the replica has not started, if it waits here."""
        return WAIT_REASON if self.is_waiting else None

    def accept_complete_list(self, serials: frozenset[int]) -> None:
        """Add `serials`, which has every revocation so far, and let the replica start."""
        self._node.revocations.add(serials)
        self.is_waiting, self._is_complete = False, True
        self._write_host_copy()

    async def run_replica(self, replica: Replica) -> None:
        """Run `replica` until cancelled. If the state directory is a copy, first complete the list."""
        if self.is_waiting:
            await self._collect_lists()
        async with open_task_group() as group:
            group.create_task(self._store_current_list())
            group.create_task(self._send_list())
            await replica.run(self._is_copy)

    async def _collect_lists(self) -> None:
        reports: dict[str, RevocationReport] = {}
        async with (
            create_session(self._node.credentials, Role.COORDINATOR) as session,
            open_task_group() as group,
        ):
            peer_names = self._urls.keys() - {self._node.name}
            tasks = [group.create_task(self._poll_peer(session, name, reports)) for name in peer_names]
            tasks.append(group.create_task(_log_wait_reason()))
            while self.is_waiting:
                serials = merge_reports(
                    reports | {self._node.name: self.get_report()},
                    self._node.revocations.serials_by_server,
                    self._required_count,
                )
                if serials is None:
                    await asyncio.sleep(POLL_SECONDS)
                else:
                    self.accept_complete_list(serials)
            for task in tasks:
                task.cancel()
        log_event("revocations_recovered")

    async def _store_current_list(self) -> None:
        await self._node.revocations.wait_until_current(None)
        self.accept_complete_list(self._node.revocations.serials)
        # Until the replica has caught up, a restart must see again that the directory is a copy.
        try:
            _update_file(self._inode_path, self._read_inodes())
        except OSError as error:
            log_event("revocations_not_stored", error=str(error))

    async def _send_list(self) -> None:
        """Tell the leader the revocations that only this host may know."""
        if serials := tuple(self._node.revocations.serials):
            async with create_session(self._node.credentials, Role.COORDINATOR) as session:
                await send_revocations(session, self._urls, msgspec.json.encode(Revocation(serials)), {})

    async def _poll_peer(
        self, session: aiohttp.ClientSession, name: str, reports: dict[str, RevocationReport]
    ) -> None:
        while True:
            with suppress(RefusalError, msgspec.DecodeError, *CONNECTION_ERRORS):
                async with session.get(self._urls[name] + REVOCATIONS_PATH, timeout=REQUEST_TIMEOUT) as reply:
                    await raise_for_refusal(reply)
                    reports[name] = msgspec.json.decode(await reply.read(), type=RevocationReport)
            await asyncio.sleep(POLL_SECONDS)

    def _read_inodes(self) -> bytes:
        return msgspec.json.encode(read_identity(self._node.state_directory))

    def _write_host_copy(self) -> None:
        """Store a complete list. A copy that cannot be updated is deleted, as it would pass for complete."""
        if not self._is_complete:
            return
        try:
            self._host_copy_path.parent.mkdir(parents=True, exist_ok=True)
            _update_file(self._host_copy_path, encode_revocation_list(self._node.revocations.serials))
        except OSError as error:
            log_event("revocations_not_stored", error=str(error))
            with suppress(OSError):
                self._host_copy_path.unlink()
