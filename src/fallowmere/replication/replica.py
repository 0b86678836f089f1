"""One coordinator's share of the replicated state."""

from collections.abc import Callable, Iterator
from contextlib import AbstractAsyncContextManager, contextmanager, nullcontext
from typing import Any, TypeVar

from msgspec import Struct

from fallowmere.concurrency import Signal
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.components import ReplicaComponents
from fallowmere.replication.election.ranking import find_leader
from fallowmere.replication.errors import BlobLostError, DataUnavailableError, StorageError, SupersededError
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.ports import Environment
from fallowmere.replication.recovery.start_rules import check_recovery_quorum
from fallowmere.replication.reports import ReplicaReport
from fallowmere.replication.service import PeerService
from fallowmere.replication.writes import Entries

_Value = TypeVar("_Value")


class DataLostError(RefusalError):
    """A read needs a committed blob that no replica has. Only a backup can make a retry succeed."""


class ReplicaStatus(Struct, frozen=True, kw_only=True):
    """A replica's health, for operators.

    Attributes:
        wait_reason: Why the start gate holds this replica back, if it does.
        missing_blob_count: Retained blobs that it lacks.
        lost_blob_count: Those of them that no replica has.
        unverified_count: Records and blobs that it has yet to verify since its start, and damaged records.
    """

    report: ReplicaReport
    leader_name: str | None = None
    reachable_peers: tuple[str, ...] = ()
    wait_reason: str | None = None
    missing_blob_count: int = 0
    lost_blob_count: int = 0
    unverified_count: int = 0


class Replica:
    """Stores committed rounds, and elects the one replica that may add to them.

    Until it has caught up after its start, a replica has no `head` and refuses every read as unavailable.

    Args:
        force_recovery: The operator vouches for this replica's disk, so the start gate trusts it at once.
            Off by default, because a wiped or rolled-back disk can then lose committed rounds. Turn it on
            for one start when the gate waits for a replica that will not return (journal/recovery-gate.md).
    """

    def __init__(
        self,
        name: str,
        open_environment: Callable[[], AbstractAsyncContextManager[Environment]],
        force_recovery: bool = False,
    ) -> None:
        self._name = name
        self._open_environment = open_environment
        self._force_recovery = force_recovery
        self._signal = Signal()
        self._components: ReplicaComponents | None = None

    async def run(self, is_copy: bool = False) -> None:
        """Take part in the replication until cancelled. Raise `StorageError` if the disk fails.

        Args:
            is_copy: The state directory is known to be a copy, such as a restored backup.
        """
        async with self._open_environment() as environment:
            components = ReplicaComponents(environment, self._signal)
            await components.history.load_revocations()
            await components.history.load_resident_digests()
            components.history.is_copy |= is_copy
            await components.history.verify_tail()
            if self._force_recovery:
                log_event("recovery_forced", watermark=components.get_report().watermark)
                components.supervisor.is_trusted = components.history.is_forced = True
            self._components = components
            try:
                await components.run()
            finally:
                self._components = None

    async def wait_for_catch_up(self) -> None:
        """Return once this replica has caught up, before it acknowledges any write.

        If a peer reports the mirrored head as committed, also wait until that is `head`.
        """
        await self._signal.wait_until(
            lambda: self._has_caught_up() and not self._get_components().history.is_head_confirmed()
        )

    async def wait_for_majority(self, timeout_seconds: float) -> bool:
        """Return whether this replica has, in time, every write that was acknowledged before this call."""
        components = self._get_components()
        reports = await components.peers.fetch_reports(list(components.peers.reports))

        def has_their_writes() -> bool:
            position = components.get_report().position
            covered_count = sum(report.is_trusted and report.position <= position for report in reports)
            return covered_count >= components.peers.required_count

        return await self._signal.wait_until(has_their_writes, timeout_seconds)

    async def wait_for_leadership(self) -> Leadership:
        """Return this replica's leadership as soon as it has one."""
        while True:
            leadership = self._components.campaign.leadership if self._components else None
            if leadership is not None and leadership.is_established and leadership.loss_reason is None:
                return leadership
            await self._signal.next_change.wait()

    def observe_aggregator(self) -> None:
        """Note that an aggregator has just asked for a link. Replicas that get such requests lead first."""
        if self._components is not None:
            self._components.campaign.observe_aggregator()

    @property
    def leader_name(self) -> str | None:
        """The reachable replica that leads or is about to, if there is one."""
        if self._components is None:
            return None
        return find_leader([self._components.get_report(), *self._components.peers.reports.values()])

    @property
    def head(self) -> Any:
        """The body of the latest entry that this replica knows to be committed. Its index never decreases."""
        entry = self._get_components().history.tail.entry if self._has_caught_up() else None
        return entry.body if entry else None

    def is_committed_blob(self, digest: str) -> bool:
        """Return whether `digest` is a blob of a committed round that is still retained."""
        return self._has_caught_up() and digest in self._get_components().history.storage.log.retained_blobs

    async def get_blob(self, digest: str) -> Buffer:
        """Return the verified blob `digest`, after repairing it from a peer if it is missing or corrupt."""
        with self._open_read() as components:
            return await components.blobs.get_blob(digest)

    def list_streams(self) -> list[str]:
        """Return the streams that have a committed entry here, oldest first."""
        return self._get_components().history.storage.log.list_streams() if self._has_caught_up() else []

    def get_head_round(self, stream: str) -> int:
        """Return the latest round of `stream` that this replica knows to be committed, or -1."""
        return (
            self._get_components().history.storage.log.get_head_round(stream) if self._has_caught_up() else -1
        )

    async def read_head(self, stream: str) -> Any:
        """Return the body of the entry of `get_head_round`, or None if there is none."""
        with self._open_read() as components:
            entry = await components.history.read_stream_head(stream)
            return entry.body if entry else None

    async def read_state_chain(self, stream: str, round_number: int) -> list[Buffer]:
        """Return a snapshot and the deltas that lead from it to the state of a committed round."""
        with self._open_read() as components:
            index = components.history.storage.log.get_index(stream, round_number)
            return await components.snapshots.read_chain(index)

    async def get_record(self, stream: str, round_number: int) -> Any:
        """Return the body of the committed entry `round_number` of `stream`."""
        with self._open_read() as components:
            return await self.get_record_at(components.history.storage.log.get_index(stream, round_number))

    async def get_record_at(self, index: int) -> Any:
        """Return the body of the committed entry at `index`, of any stream."""
        with self._open_read() as components:
            return (await components.history.read_entry(index)).body

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return this replica's copy of the entries under `prefix`. It may lag, or have a pending write."""
        with self._open_read() as components:
            return await components.history.read_prefix(prefix)

    async def wait_for_value(
        self, find_value: Callable[[Entries], _Value | None], is_mirrored: bool = False
    ) -> _Value:
        """Return what `find_value` finds in this disk's entries of `RESIDENT_PREFIX`, once it finds anything.

        Unless `is_mirrored`, they include the staged write, which may never be acknowledged.
        """
        with self._open_read() as components:
            return await components.history.wait_for_value(find_value, is_mirrored)

    def is_reachable(self, name: str) -> bool:
        """Return whether `name` is this replica, or a peer that answers."""
        return name == self._name or (self._components is not None and name in self._components.peers.reports)

    def watch_peer(self, name: str) -> AbstractAsyncContextManager[object]:
        """Return a context that raises `PeerError` when the replica `name` becomes unreachable."""
        return nullcontext() if name == self._name else self._get_components().peers.open_transfer(name)

    def get_history_id(self) -> str:
        """Return the id that changes whenever acknowledged writes may have been lost, as in a restore."""
        with self._open_read() as components:
            return components.history.id

    def is_serving(self, name: str) -> bool:
        """Return whether `name` is this replica, or a peer that is reachable and has caught up."""
        return name == self._name or (
            self._components is not None and self._components.peers.is_serving(name)
        )

    def get_status(self) -> ReplicaStatus:
        """Return this replica's health."""
        if self._components is None:
            return ReplicaStatus(report=ReplicaReport(name=self._name), wait_reason="opening the disk")
        return ReplicaStatus(
            report=self._components.get_report(),
            leader_name=self.leader_name,
            reachable_peers=tuple(sorted(self._components.peers.reports)),
            wait_reason=self._components.supervisor.wait_reason,
            missing_blob_count=self._components.blobs.count_missing(),
            lost_blob_count=self._components.blobs.count_lost(),
            unverified_count=self._components.archive_check.remaining_count,
        )

    @contextmanager
    def serve_peer(
        self, name: str, reads_state: bool, blob_digest: str | None = None
    ) -> Iterator[PeerService]:
        """Yield the handlers for a request of the replica `name`, and turn their failures into refusals."""
        components = self._get_components()
        if reads_state and not self._has_caught_up():
            # This disk may lack the revocation of `name`. A recovery quorum has a replica that refuses it.
            own, peers = components.get_report(), components.peers.reports.values()
            accepting = [peer for peer in peers if name == peer.name or name in peer.health.round_trips]
            if check_recovery_quorum(own, accepting, [self._name, *components.peers.names]):
                if blob_digest is not None and not components.blobs.has_blob(blob_digest):
                    # This discloses nothing, and `name` may be waiting to learn that the blob is lost.
                    raise RefusalError(Reason.NOT_FOUND, f"blob {blob_digest} is missing")
                raise RefusalError(
                    Reason.UNAVAILABLE, f"replica {self._name} does not know the revocations yet"
                )
        with _translate_errors():
            yield components.service

    def _has_caught_up(self) -> bool:
        return self._components is not None and self._components.blobs.has_caught_up.is_set()

    def _get_components(self) -> ReplicaComponents:
        if self._components is None:
            raise RefusalError(Reason.UNAVAILABLE, f"replica {self._name} is not running")
        return self._components

    @contextmanager
    def _open_read(self) -> Iterator[ReplicaComponents]:
        if not self._has_caught_up():
            raise RefusalError(Reason.UNAVAILABLE, f"replica {self._name} has not caught up yet")
        with _translate_errors():
            yield self._get_components()


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except BlobLostError as error:
        raise DataLostError(Reason.NOT_FOUND, str(error)) from error
    except DataUnavailableError as error:
        raise RefusalError(Reason.NOT_FOUND, str(error)) from error
    except (StorageError, SupersededError) as error:
        raise RefusalError(Reason.UNAVAILABLE, str(error)) from error
