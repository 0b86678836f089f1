"""The writes of one leader epoch.

Each write is a compare-and-swap that replaces the previous write's unique token by its own. A claim of the
next epoch replaces the token too, which fences the old leader, and a delayed duplicate of a request can
never apply. While etcd orders a write, the replicas already fsync it. It returns once etcd has accepted it
and this replica and enough others for a majority have it on disk (journal/one-round-trip-commit.md).
"""

import asyncio
import itertools
import secrets
from collections.abc import Coroutine, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.failpoints import RoundPhase, evaluate_failpoint
from fallowmere.hashing import Buffer
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.replication.errors import DataUnavailableError, EtcdError, StorageError
from fallowmere.replication.health import HealthMonitor
from fallowmere.replication.peers import Peers
from fallowmere.replication.ports import EtcdApi
from fallowmere.replication.replicator import PendingWrite, Replicator
from fallowmere.replication.reports import Watermark
from fallowmere.replication.sync.blobs import Blobs
from fallowmere.replication.sync.history import History
from fallowmere.replication.sync.values import Values
from fallowmere.replication.writes import (
    DATA_PREFIX,
    EPOCH_KEY,
    HEAD_KEY,
    TOKEN_KEY,
    Changes,
    StagedWrite,
)

# A proposal that etcd forwarded to a dead Raft leader is never answered, so the first attempts are short.
SWAP_TIMEOUTS_SECONDS = (0.3, 0.3, 0.3, 0.3, 0.5, 0.5, 1.0, 2.0, 4.0)
SWAP_RETRY_SECONDS = 0.03
# Each retry queues another copy of a write in Raft. The bytes beyond this size therefore get the time that
# they need at this rate, which doubles with each retry.
SMALL_WRITE_BYTES, SWAP_BYTES_PER_SECOND = 128 << 10, 2e6
# Behind a one-way link, a member hears the Raft leader although none of its proposals arrives.
MAX_SWAP_SECONDS, MAX_SWAP_ROUND_TRIP_COUNT = 10.0, 20
# A large write also gets the time of this many doublings.
MAX_SWAP_DOUBLING_COUNT = 5
SWAP_TIMEOUT_REASON = "etcd does not accept this replica's writes"
HANDOVER_TIMEOUT_SECONDS = 1.0
# etcd must be able to return any one write in a response of 4 MiB.
MAX_WRITE_BYTES = 3 << 20
# A larger blob is streamed into its own file first: a round trip is then small beside the transfer.
MAX_STAGED_BLOB_BYTES = 4 << 20
_OPERATION_OVERHEAD_BYTES = 32

_Result = TypeVar("_Result")


class LeadershipLostError(FallowmereError):
    """This epoch is over. The interrupted write may or may not take effect; the next leader can tell."""


class Commit(NamedTuple):
    """The stored body of a committed entry, which has its position, and the replicas that have fsynced it."""

    record: Any
    replicas: list[str]


class Leadership:
    """One attempt to hold `epoch`. Its methods retry transient failures, and raise `LeadershipLostError`."""

    def __init__(
        self,
        name: str,
        client: EtcdApi,
        history: History,
        blobs: Blobs,
        values: Values,
        peers: Peers,
        monitor: HealthMonitor,
        signal: Signal,
    ) -> None:
        self.epoch = history.position.epoch + 1
        self.generation = history.position.watermark.generation
        self.history_id = history.id
        self.is_established = False
        self.loss_reason: str | None = None
        self.has_aggregator = False
        self._client = client
        self._name = name
        self._history = history
        self._values = values
        self._peers = peers
        self._monitor = monitor
        self._signal = signal
        self._replicator = Replicator(name, history, blobs, peers, monitor, signal, self._start_transfer)
        self._token = b""
        self._revision = 0
        self._pending: PendingWrite | None = None
        self._swap_lock = asyncio.Lock()
        self._commit_lock = asyncio.Lock()
        self._tasks: dict[asyncio.Task[Any], None] = {}

    async def claim(self) -> None:
        """Take the epoch, and complete a commit that the previous leader left unfinished."""
        self._replicator.start_senders()
        await self._run_operation(self._claim_epoch())
        self.is_established = True
        log_event("leadership_started", epoch=self.epoch)
        self._signal.notify()

    def confirm_aggregator(self) -> None:
        """Note that an aggregator has a link to this leader. The caller resigns if all links fall silent."""
        self.has_aggregator = True

    def resign(self, reason: str) -> None:
        """End this epoch and interrupt its operations. Any replica may claim the next one."""
        if self.loss_reason is None:
            self.loss_reason = reason
            log_event("leadership_ended", epoch=self.epoch, reason=reason)
            for task in self._tasks:
                task.cancel()
            self._signal.notify()

    async def resign_between_writes(self, reason: str) -> None:
        """Resign once the followers have the current write, so that the next leader need not fetch it."""
        with suppress(TimeoutError):
            async with asyncio.timeout(HANDOVER_TIMEOUT_SECONDS), self._swap_lock:
                await self._wait_for_followers(self._revision, self._pending)
        self.resign(reason)

    async def wait_until_lost(self) -> None:
        """Return when this epoch is over."""
        await self._signal.wait_until(lambda: self.loss_reason is not None)

    def list_streams(self) -> list[str]:
        """Return the streams that have a committed entry, oldest first."""
        self._check_leading()
        return self._history.storage.log.list_streams()

    async def read_head(self, stream: str) -> Any:
        """Return the body of the latest committed entry of `stream`, or None if it has none."""
        entry = await self._run_operation(self._history.read_stream_head(stream))
        self._check_leading()
        return entry.body if entry else None

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return the entries whose keys start with `prefix`, ordered by key."""
        return await self._run_operation(self._read_prefix(prefix))

    async def wait_for_mirror(self) -> None:
        """Return once this replica's mirror has every write that has returned."""
        await self._run_operation(self._wait_for_mirror())

    async def write(self, puts: Mapping[str, bytes], deletes: Sequence[str] = ()) -> list[str]:
        """Atomically delete the keys `deletes` and store `puts`, in call order; return who has fsynced it."""
        return await self._run_operation(self._write_changes(_prefix_keys(puts, deletes)))

    async def commit_round(
        self,
        body: object,
        blobs: Mapping[str, Buffer],
        puts: Mapping[str, bytes],
        deletes: Sequence[str],
    ) -> Commit:
        """Append the entry with `body` at the next index, in one write with `puts` and `deletes`.

        Concurrent calls commit in call order. `blobs` are the entry's new blobs by digest. They must not
        change, because transfers outlast this call.
        """
        return await self._run_operation(self._commit_head(body, blobs, _prefix_keys(puts, deletes)))

    def _check_leading(self) -> None:
        # A replica that catches up extends its log before its mirror moves on.
        entry = self._history.tail.entry
        latest_epoch = max(self._history.position.epoch, entry.epoch if entry else 0)
        if latest_epoch > self.epoch:
            self.resign(f"another replica claimed epoch {latest_epoch}")
        if self.loss_reason is not None:
            raise LeadershipLostError(f"epoch {self.epoch} is over: {self.loss_reason}")

    def _start_task(self, coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        def forget_task(task: asyncio.Task[_Result]) -> None:
            del self._tasks[task]
            if not task.cancelled() and isinstance(task.exception(), StorageError | DataUnavailableError):
                self.resign(str(task.exception()))
            self._signal.notify()

        task = asyncio.create_task(coroutine)
        task.add_done_callback(forget_task)
        self._tasks[task] = None
        if self.loss_reason is not None:
            task.cancel()
        return task

    def _start_transfer(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Start a task that nobody awaits. Writes may need it, so its failure ends the epoch."""

        def check_task(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()):
                self.resign(f"a transfer failed: {error!r}")

        task = self._start_task(coroutine)
        task.add_done_callback(check_task)
        return task

    async def _run_operation(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        """Run an operation to its end even if the caller is cancelled, so that the token stays known."""
        task = self._start_task(coroutine)
        await asyncio.wait([task])
        if task.cancelled() or task.exception() is not None:
            self._check_leading()
        return task.result()

    async def _wait_for_mirror(self) -> None:
        # A write returns while it is only staged.
        target = Watermark(self.generation, self._revision)
        await self._signal.wait_until(lambda: self._history.position.watermark >= target)

    async def _read_prefix(self, prefix: str) -> dict[str, bytes]:
        await self._wait_for_mirror()
        return await self._history.read_prefix(prefix)

    async def _claim_epoch(self) -> None:
        await self._history.storage.verify_entries()
        # A claim is not staged: several replicas may claim at once, and a disk stages one write only.
        changes = {EPOCH_KEY: b"%d" % self.epoch, TOKEN_KEY: _create_token()}
        await self._swap_token(EPOCH_KEY, b"%d" % (self.epoch - 1), changes)
        await self._wait_for_majority(self._revision, None)
        # A head of a later epoch would not be known to be on a majority.
        self._check_leading()
        if self._history.position.head is not None:
            await self._history.log_head(self._history.position.head)

    async def _commit_head(self, body: object, blobs: Mapping[str, Buffer], changes: Changes) -> Commit:
        async with self._commit_lock:
            self._check_leading()
            log, codec = self._history.storage.log, self._history.storage.codec
            head = codec.decode_entry(codec.encode_body(body, log.tail.index + 1, log.tail.digest))
            if head.epoch != self.epoch or not log.is_successor(head):
                raise ValueError(
                    f"the entry has round {head.round}, parent {head.stream_parent} and epoch {head.epoch}; "
                    f"expected {log.get_head_round(head.stream) + 1}, {log.get_head_digest(head.stream)} "
                    f"and {self.epoch}"
                )
            views = {digest: memoryview(content).cast("B") for digest, content in blobs.items()}
            small = {digest: view for digest, view in views.items() if len(view) <= MAX_STAGED_BLOB_BYTES}
            self._monitor.round_size = len(head.encoded) + sum(map(len, views.values()))
            with self._monitor.transfers.measure():
                if large := {digest: view for digest, view in views.items() if digest not in small}:
                    await self._replicator.store_blobs(large, head.index)
                write = await self._propose_write({**changes, HEAD_KEY: head.encoded}, small, head.round)
                await self._wait_for_followers(*write)
            replicas = await self._wait_for_majority(*write)
            log_event(
                "round_stored", round=head.round, run_id=head.stream, index=head.index, replicas=replicas
            )
            await self._history.log_head(head)
            return Commit(head.body, replicas)

    async def _write_changes(self, changes: Changes) -> list[str]:
        return await self._wait_for_majority(*await self._propose_write(changes, {}, None))

    async def _propose_write(
        self, changes: Changes, blobs: dict[str, memoryview], round_number: int | None
    ) -> tuple[int, PendingWrite]:
        """Send a write to the replicas and to etcd. Return it and its revision once etcd has accepted it."""
        if (size := _get_write_size(changes)) > MAX_WRITE_BYTES:
            raise FallowmereError(f"a write to etcd has {size} bytes, at most {MAX_WRITE_BYTES} are allowed")
        changes = {**changes, TOKEN_KEY: _create_token()}
        async with self._swap_lock:
            # The mirror is ahead of this leader's last write if a joining replica has written a barrier.
            mirrored = self._history.position.watermark
            revision = max(self._revision, mirrored.revision * (mirrored.generation == self.generation))
            write = StagedWrite(Watermark(self.generation, revision), self._token, changes, blobs)
            pending = self._pending = self._replicator.stage_write(write)
            references = self._values.hold_in_memory(changes)
            if round_number is not None or references:
                # If etcd names data that never leaves this machine, a new generation must start.
                await self._replicator.wait_until_sent(pending)
            if round_number is not None:
                await evaluate_failpoint(RoundPhase.COMMIT, round_number)
            await self._swap_token(TOKEN_KEY, self._token, {**changes, **references})
            return self._revision, pending

    async def _swap_token(self, key: str, expected: bytes, changes: Changes) -> None:
        failed_seconds = 0.0
        transfer_seconds = max(_get_write_size(changes) - SMALL_WRITE_BYTES, 0) / SWAP_BYTES_PER_SECOND
        max_seconds = MAX_SWAP_SECONDS + compute_timeout(0.0, transfer_seconds, MAX_SWAP_DOUBLING_COUNT)
        timeouts = itertools.chain(SWAP_TIMEOUTS_SECONDS, itertools.repeat(SWAP_TIMEOUTS_SECONDS[-1]))
        for failure_count, min_seconds in enumerate(timeouts):
            timeout = min_seconds + compute_timeout(0.0, transfer_seconds, failure_count)
            start_time = get_loop_time()
            try:
                revision = await self._client.compare_and_swap(key, expected, changes, TOKEN_KEY, timeout)
            except EtcdError as error:
                log_event("write_retried", epoch=self.epoch, error=str(error))
                await asyncio.sleep(SWAP_RETRY_SECONDS)
                # The bound keeps a pause of this process from counting in full.
                failed_seconds += min(get_loop_time() - start_time, timeout)
                round_trip = self._peers.get_majority_round_trip()
                if failed_seconds < max_seconds + MAX_SWAP_ROUND_TRIP_COUNT * round_trip:
                    continue
                self.resign(SWAP_TIMEOUT_REASON)
                break
            if revision is not None:
                self._token, self._revision = changes[TOKEN_KEY] or b"", revision
                self._replicator.track_revision(revision)
                return
            break
        self.resign("another replica claimed an epoch")
        raise LeadershipLostError(f"epoch {self.epoch} is over")

    async def _wait_for_followers(self, revision: int, pending: PendingWrite | None) -> None:
        def count_followers() -> int:
            return sum(name != self._name for name in self._replicator.list_holders(revision, pending))

        await self._signal.wait_until(lambda: count_followers() >= self._peers.required_count)

    async def _wait_for_majority(self, revision: int, pending: PendingWrite | None) -> list[str]:
        await self._wait_for_followers(revision, pending)
        await self._signal.wait_until(lambda: self._name in self._replicator.list_holders(revision, pending))
        return self._replicator.list_holders(revision, pending)


def _create_token() -> bytes:
    return secrets.token_hex(16).encode()


def _get_write_size(changes: Changes) -> int:
    return sum(len(key) + len(value or b"") + _OPERATION_OVERHEAD_BYTES for key, value in changes.items())


def _prefix_keys(puts: Mapping[str, bytes], deletes: Sequence[str]) -> Changes:
    return {DATA_PREFIX + key: value for key, value in {**dict.fromkeys(deletes), **puts}.items()}
