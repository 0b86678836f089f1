"""The writes of one leader epoch.

Each write is a compare-and-swap that replaces the previous write's unique token by its own. A claim of the
next epoch replaces the token too, which fences the old leader, and a delayed duplicate of a request can
never apply. A write returns once this replica and enough others for a majority have fsynced it.
"""

import asyncio
import itertools
import secrets
import time
from collections.abc import Coroutine, Mapping, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.protocol.records import CommitRecord, encode_record
from fallowmere.replication.blobs import Blobs
from fallowmere.replication.disk import StorageError
from fallowmere.replication.etcd_client import Changes, EtcdClient, EtcdError
from fallowmere.replication.history import DATA_PREFIX, EPOCH_KEY, HEAD_KEY, TOKEN_KEY, Head, History
from fallowmere.replication.member import MAX_REQUEST_BYTES
from fallowmere.replication.peers import RETRY_SECONDS, PeerError, Peers
from fallowmere.replication.reports import Watermark, get_majority

# A proposal that etcd forwarded to a dead Raft leader is never answered, so the first attempts are short.
SWAP_TIMEOUTS_SECONDS = (0.5, 0.5, 0.5, 0.5, 1.0, 2.0, 4.0)
# Blobs go to the fastest majority first. The other replicas get them from the leader only if that majority
# takes this multiple of its previous time, and otherwise fetch them from a follower (journal/fan-in.md).
HEDGE_TIME_FACTOR = 1.5
# After a stall, the previous time says little; the wait is never longer than a transfer at this rate.
MIN_HEDGE_BYTES_PER_SECOND = 50e6
_OPERATION_OVERHEAD_BYTES = 32

_Result = TypeVar("_Result")


class LeadershipLostError(FallowmereError):
    """This epoch is over. The interrupted write may or may not take effect; the next leader can tell."""


class Leadership:
    """One attempt to hold `epoch`. Its methods retry transient failures, and raise `LeadershipLostError`."""

    def __init__(
        self, name: str, client: EtcdClient, history: History, blobs: Blobs, peers: Peers, signal: Signal
    ) -> None:
        self.epoch = history.position.epoch + 1
        self.generation = history.position.watermark.generation
        self.is_established = False
        self.loss_reason: str | None = None
        self._client = client
        self._name = name
        self._history = history
        self._blobs = blobs
        self._peers = peers
        self._signal = signal
        self._required_peer_count = get_majority(len(peers.urls) + 1) - 1
        self._token = b""
        self._swap_lock = asyncio.Lock()
        self._commit_lock = asyncio.Lock()
        self._target = Watermark(self.generation, 0)
        self._peer_revisions = dict.fromkeys(peers.urls, 0)
        self._tasks: set[asyncio.Task[Any]] = set()
        self._fastest_names = list(peers.urls)[: self._required_peer_count]
        self._store_seconds = 0.0
        self._late_transfers: list[asyncio.Task[None]] = []

    async def claim(self) -> None:
        """Take the epoch, and complete a commit that the previous leader left unfinished."""
        for name in self._peers.urls:
            self._start_task(self._track_watermark(name))
        await self._run(self._claim())
        self.is_established = True
        log_event("leadership_started", epoch=self.epoch)
        self._signal.notify()

    def resign(self, reason: str) -> None:
        """End this epoch and interrupt its operations. Any replica may claim the next one."""
        if self.loss_reason is None:
            self.loss_reason = reason
            log_event("leadership_ended", epoch=self.epoch, reason=reason)
            for task in self._tasks:
                task.cancel()
            self._signal.notify()

    async def wait_until_lost(self) -> None:
        """Return when this epoch is over."""
        await self._signal.wait_until(lambda: self.loss_reason is not None)

    async def read_head(self) -> CommitRecord | None:
        """Return the latest committed record, or None before round 0."""
        self._check_leading()
        return self._history.log.tail.record

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return the entries whose keys start with `prefix`, ordered by key."""
        return await self._run(self._history.read_prefix(prefix))

    async def write(self, puts: Mapping[str, bytes], deletes: Sequence[str] = ()) -> None:
        """Atomically and durably delete the keys `deletes` and store `puts`. Writes apply in call order."""
        await self._run(self._write(_prefix_keys(puts, deletes)))

    async def store_blobs(self, blobs: Mapping[str, Buffer]) -> tuple[str, ...]:
        """Store the `blobs` of the next round by digest, and return the majority that has fsynced them.

        The buffers must not change afterwards: transfers to the other replicas continue until the next call.
        """
        return await self._run(self._store_blobs(blobs))

    async def commit(
        self, record: CommitRecord, puts: Mapping[str, bytes] = {}, deletes: Sequence[str] = ()
    ) -> None:
        """Make `record`, whose blobs are stored, the next committed round."""
        await self._run(self._commit(Head(encode_record(record)), _prefix_keys(puts, deletes)))

    def _check_leading(self) -> None:
        # A replica that catches up extends its log before its mirror moves on.
        record = self._history.log.tail.record
        latest_epoch = max(self._history.position.epoch, record.epoch if record else 0)
        if latest_epoch > self.epoch:
            self.resign(f"another replica claimed epoch {latest_epoch}")
        if self.loss_reason is not None:
            raise LeadershipLostError(f"epoch {self.epoch} is over: {self.loss_reason}")

    def _start_task(self, coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        def forget_task(task: asyncio.Task[_Result]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and isinstance(task.exception(), StorageError):
                self.resign(str(task.exception()))
            self._signal.notify()

        task = asyncio.create_task(coroutine)
        task.add_done_callback(forget_task)
        self._tasks.add(task)
        if self.loss_reason is not None:
            task.cancel()
        return task

    async def _run(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        """Run an operation to its end even if the caller is cancelled, so that the token stays known."""
        task = self._start_task(coroutine)
        await asyncio.wait([task])
        if task.cancelled() or task.exception() is not None:
            self._check_leading()
        return task.result()

    async def _claim(self) -> None:
        await self._history.verify_mirror()
        await self._write({EPOCH_KEY: b"%d" % self.epoch}, (EPOCH_KEY, b"%d" % (self.epoch - 1)))
        # A head of a later epoch would not be known to be on a majority.
        self._check_leading()
        if self._history.position.head is not None:
            await self._history.log_head(self._history.position.head)

    async def _commit(self, head: Head, changes: Changes) -> None:
        async with self._commit_lock:
            self._check_leading()
            tail, record = self._history.log.tail, head.record
            if (record.round, record.parent, record.epoch) != (tail.round + 1, tail.digest, self.epoch):
                raise ValueError(
                    f"the record has round {record.round}, parent {record.parent} and epoch {record.epoch}; "
                    f"expected {tail.round + 1}, {tail.digest} and {self.epoch}"
                )
            await self._write({**changes, HEAD_KEY: head.encoded})
            await self._history.log_head(head)

    async def _write(self, changes: Changes, condition: tuple[str, bytes] | None = None) -> None:
        size = sum(len(key) + len(value or b"") + _OPERATION_OVERHEAD_BYTES for key, value in changes.items())
        if size > MAX_REQUEST_BYTES // 2:
            raise ValueError(f"the write has {size} bytes, at most {MAX_REQUEST_BYTES // 2} are allowed")
        async with self._swap_lock:
            token = secrets.token_hex(16).encode()
            revision = await self._swap(
                *(condition or (TOKEN_KEY, self._token)), {**changes, TOKEN_KEY: token}
            )
            self._token = token
            self._target = Watermark(self.generation, revision)
        self._signal.notify()
        await self._signal.wait_until(lambda: self._is_on_majority(revision))

    async def _swap(self, key: str, expected: bytes, changes: Changes) -> int:
        for timeout in itertools.chain(SWAP_TIMEOUTS_SECONDS, itertools.repeat(SWAP_TIMEOUTS_SECONDS[-1])):
            try:
                revision = await self._client.compare_and_swap(key, expected, changes, TOKEN_KEY, timeout)
            except EtcdError as error:
                log_event("write_retried", epoch=self.epoch, error=str(error))
                await asyncio.sleep(RETRY_SECONDS)
                continue
            if revision is not None:
                return revision
            break
        self.resign("another replica claimed an epoch")
        raise LeadershipLostError(f"epoch {self.epoch} is over")

    def _is_on_majority(self, revision: int) -> bool:
        own = self._history.position.watermark
        peer_count = sum(peer_revision >= revision for peer_revision in self._peer_revisions.values())
        is_stored_locally = own.generation == self.generation and own.revision >= revision
        return is_stored_locally and peer_count >= self._required_peer_count

    async def _track_watermark(self, name: str) -> None:
        """Keep one request open to `name` while it is behind, however many writes are waiting."""
        while True:
            await self._signal.wait_until(
                lambda: self._peer_revisions[name] < self._target.revision and self._peers.is_serving(name)
            )
            try:
                watermark = await self._peers.wait_for_watermark(name, self._target)
            except PeerError:
                await asyncio.sleep(RETRY_SECONDS)
            else:
                self._peer_revisions[name] = watermark.revision
                self._signal.notify()

    async def _store_blobs(self, blobs: Mapping[str, Buffer]) -> tuple[str, ...]:
        # A slow replica pins the buffers of one round at most. It fetches what it missed by itself.
        while self._late_transfers:
            self._late_transfers.pop().cancel()
        round_number = self._history.log.tail.round + 1
        size = sum(memoryview(content).nbytes for content in blobs.values())
        hedge_seconds = min(HEDGE_TIME_FACTOR * self._store_seconds, size / MIN_HEDGE_BYTES_PER_SECOND)
        started_at = time.monotonic()
        stored_names: list[str] = []

        def has_majority() -> bool:
            return len(stored_names) >= self._required_peer_count

        async def send_until_stored(name: str) -> None:
            if name not in self._fastest_names and all(map(self._peers.is_serving, self._fastest_names)):
                await asyncio.sleep(hedge_seconds)
            while not has_majority():
                if self._peers.is_serving(name) and await self._send_blobs(name, blobs, round_number):
                    stored_names.append(name)
                    return
                await asyncio.sleep(RETRY_SECONDS)

        transfers = [self._start_task(send_until_stored(name)) for name in self._peers.urls]
        async with open_task_group() as tasks:
            for digest, content in blobs.items():
                tasks.create_task(self._blobs.store_blob(digest, content, round_number))
        await self._signal.wait_until(has_majority)
        self._store_seconds = time.monotonic() - started_at
        self._late_transfers += transfers
        self._fastest_names = stored_names[: self._required_peer_count]
        return tuple(sorted([self._name, *stored_names]))

    async def _send_blobs(self, name: str, blobs: Mapping[str, Buffer], round_number: int) -> bool:
        """Return whether `name` has fsynced all `blobs`."""
        with suppress(PeerError):
            async with open_task_group() as tasks:
                for digest, content in blobs.items():
                    tasks.create_task(self._peers.send_blob(name, digest, content, round_number))
            return True
        return False


def _prefix_keys(puts: Mapping[str, bytes], deletes: Sequence[str]) -> Changes:
    return {DATA_PREFIX + key: value for key, value in {**dict.fromkeys(deletes), **puts}.items()}
