"""Keeps the retained blobs, and no others, on this replica: catch-up, repair, scrubbing and pruning."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from functools import partial
from itertools import filterfalse

from fallowmere.concurrency import Signal, get_loop_time, open_task_group
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.replication.errors import BlobLostError, DataUnavailableError, PeerError, PeerNotFoundError
from fallowmere.replication.log.entry import LogEntry
from fallowmere.replication.peers import RETRY_SECONDS, Moment, Peers
from fallowmere.replication.ports import Chunks
from fallowmere.replication.reports import Watermark
from fallowmere.replication.sync.history import History
from fallowmere.replication.sync.transfer_window import MAX_TRANSFER_COUNT, TransferWindow
from fallowmere.replication.writes import HEAD_KEY, StagedWrite

MAINTENANCE_INTERVAL_SECONDS = 1.0
TRANSFER_STALL_SECONDS = 0.25
# How long a starting replica retries a reachable peer that its recovery quorum does not need.
UNDECIDED_TIMEOUT_SECONDS = 5.0
CONCURRENT_BLOB_COUNT = 8
RECENT_WRITE_COUNT = 4
CACHED_STREAM_COUNT = 4
SCRUB_PAUSE_SECONDS = 0.2
SCRUB_BYTES_PER_SECOND = 10_000_000
SCRUB_INTERVAL_SECONDS = 30.0

QuorumTest = Callable[[Set[str], bool], bool]
"""Whether it suffices that these peers lack a file, given whether this disk may have lost it."""


class Blobs:
    """The blobs of one replica.

    Attributes:
        unverified_count: How many files the start has yet to verify.
        waiting_bases: The `StagedWrite.base` of each received write that waits for the mirror to reach it.
    """

    def __init__(self, history: History, peers: Peers, signal: Signal) -> None:
        self.unverified_count = len(history.storage.blobs.digests)
        self.has_caught_up = asyncio.Event()
        self._storage = history.storage
        self._files = history.storage.blobs
        self._history = history
        self._peers = peers
        self._signal = signal
        # The round for which each blob was stored. It is kept until that round is committed.
        self._pending_indexes: dict[str, int] = {}
        self._window = TransferWindow()
        self.waiting_bases: list[Watermark] = []
        self._transfer_count = 0
        self._received_chunk_count = 0
        self._recent_writes = deque[Mapping[str, Buffer]](maxlen=RECENT_WRITE_COUNT)
        self._cache: dict[str, Buffer] = {}
        self._unobtainable: set[str] = set()
        self._corrupt_digests: set[str] = set()
        # The committed blobs that every peer lacked when it was last asked. Nothing waits for them.
        self._absent_digests: set[str] = set()
        # The same, of this process and of earlier ones. A start needs no complete answer for them again.
        self._stored_absent_digests: set[str] = set()
        # Those that an earlier `[retention]` has pruned. Only the scrubber asks for them again.
        self._pruned_digests: set[str] = set()
        self._classified_digests: set[str] = set()
        # The blobs of the latest entry that is known to be committed, which the log may still lack.
        self._confirmed_digests: Sequence[str] = ()
        # The blobs to look at in the next maintenance, whose cost must not grow with the history.
        self._possibly_missing: set[str] = set()
        self._possibly_unneeded: set[str] = set()
        self._examined_index = -1
        # Since when each of them has been kept only for a peer that lags.
        self._unneeded_moments: dict[str, Moment] = {}

    def count_missing(self) -> int:
        """Return how many retained blobs are known to be missing. It is 0 until the replica has caught up."""
        staged = self._storage.staged_write
        missing = self._list_missing() if self.has_caught_up.is_set() else []
        return len(set(missing).difference(self._pruned_digests, staged.blobs if staged else ()))

    def count_lost(self) -> int:
        """Return how many of the blobs of `count_missing` no replica has."""
        lost = self._classified_digests - self._pruned_digests
        return len(lost.intersection(self._list_missing())) if lost else 0

    def has_blob(self, digest: str) -> bool:
        """Return whether `digest` is in this replica's memory or has a file."""
        return digest in self._files.digests or self._find_in_memory(digest) is not None

    def is_lost(self, digest: str) -> bool:
        """Return whether `digest` is committed, and every replica has said that it lacks it."""
        return digest in self._absent_digests

    async def search_blob(self, digest: str) -> None:
        """Fetch `digest` or note that it is lost, for a peer that does not reach all other replicas."""
        names = self._peers.list_sources()
        is_missing = digest in self._storage.log.retained_blobs and not self.has_blob(digest)
        if is_missing and len(names) == len(self._peers.names):
            is_copied, undecided_names = await self._request_blob(digest, names)
            if not is_copied and not undecided_names:
                self._absent_digests.add(digest)

    @contextmanager
    def track_transfer(self, chunks: Chunks) -> Iterator[Chunks]:
        """Yield `chunks`, which come from the leader, for `wait_for_transfer` to observe."""

        async def count_chunks() -> Chunks:
            async for chunk in chunks:
                self._received_chunk_count += 1
                yield chunk

        self._transfer_count += 1
        try:
            yield count_chunks()
        finally:
            self._transfer_count -= 1
            self._signal.notify()

    async def wait_for_leader_transfer(self, entry: LogEntry) -> None:
        """Wait while the state of `entry` may be arriving, instead of fetching it a second time."""
        await self.wait_for_transfer(partial(self.has_blob, entry.state))

    async def wait_for_transfer(self, has_arrived: Callable[[], object]) -> None:
        """Wait until `has_arrived()`, or until no transfer from the leader makes progress."""
        chunk_count = self._received_chunk_count
        await self._signal.wait_until(lambda: has_arrived() or self._is_overtaken(), TRANSFER_STALL_SECONDS)
        while self._transfer_count and chunk_count != self._received_chunk_count:
            chunk_count = self._received_chunk_count
            if await self._signal.wait_until(
                lambda: has_arrived() or not self._transfer_count, TRANSFER_STALL_SECONDS
            ):
                return

    def _is_overtaken(self) -> bool:
        """The leader sends one write at a time, and omits those that a later one has replaced meanwhile."""
        watermark = self._history.position.watermark
        return not self._transfer_count and any(base > watermark for base in self.waiting_bases)

    def hold_in_memory(self, blobs: Mapping[str, Buffer]) -> None:
        """Serve the `blobs` of a staged write from memory. They get files once etcd has their entry."""
        if blobs:
            self._recent_writes.append(blobs)

    async def store_blob(self, digest: str, content: Buffer | Chunks, index: int) -> None:
        """Durably store a blob that the leader is about to commit in `index`."""
        self._keep_until(digest, index)
        await self._files.write_blob(digest, content)

    async def read_local_blob(self, digest: str) -> Buffer:
        """Return the verified blob `digest` from this replica's memory or disk."""
        content = self._find_in_memory(digest)
        return await self._read_file(digest) if content is None else content

    async def get_blob(self, digest: str) -> Buffer:
        """Return the verified blob `digest`. The `served_blobs` of the latest entries come from memory."""
        if (content := self._find_in_memory(digest)) is None:
            content = await self._read_or_repair(digest)
            if digest in (current_digests := self._storage.log.list_current_blobs(CACHED_STREAM_COUNT)):
                self._cache = {item: blob for item, blob in self._cache.items() if item in current_digests}
                self._cache[digest] = content
        return content

    async def get_blobs(self, digests: Sequence[str]) -> list[Buffer]:
        """Return the result of `get_blob` for each of `digests`."""
        contents: dict[str, Buffer] = {}

        async def load_blob(digest: str) -> None:
            contents[digest] = await self.get_blob(digest)

        await _run_concurrently(load_blob, digests)
        return [contents[digest] for digest in digests]

    async def ensure_chain(self, entry: LogEntry, known_index: int, mirrored_index: int) -> None:
        """Store the blobs of `entry` and of each other stream's head, and the states that they build on.

        The log must have the ancestors of `entry`. The heads at `known_index` are already complete.
        The other states and models after `mirrored_index` are stored if a peer has them: no open stream
        needs those of a run that has ended, but a backup of this disk would list the run.
        """
        dependencies = filterfalse(self.is_lost, self._storage.log.list_dependencies(entry, known_index))
        digests = [*self._list_obtainable(entry), *dependencies]
        skipped_digests = self._list_skipped(mirrored_index, entry.index).difference(digests)

        async def fetch_if_available(digest: str) -> None:
            with suppress(DataUnavailableError):
                await self._obtain_blob(digest)

        async with open_task_group() as tasks:
            if skipped_digests:
                tasks.create_task(_run_concurrently(fetch_if_available, sorted(skipped_digests)))
            await self._ensure_files(digests, entry.index)

    async def ensure_omitted_files(self, write: StagedWrite) -> None:
        """Store the blobs that the log entry in `write` names and `write` does not carry."""
        if (encoded := write.changes.get(HEAD_KEY)) is not None:
            entry = self._storage.codec.decode_entry(encoded)
            digests, log = [item for item in entry.blobs if item not in write.blobs], self._storage.log
            if entry.round and entry.stream not in log.open_streams:
                # It continues a stream that had ended, whose states this replica may have yet to fetch.
                digests += filterfalse(self.is_lost, log.list_dependencies(entry, entry.index))
            await self._ensure_files(digests, entry.index)

    async def store_staged_blobs(self) -> None:
        """Give files to the blobs of the staged write, which the mirror drops when it moves on."""
        if (staged := self._storage.staged_write) is not None and HEAD_KEY in staged.changes:
            await self._ensure_files(list(staged.blobs), self._storage.state.summary.head.round)

    async def verify_blobs(self, entry: LogEntry) -> None:
        """Return once this replica has an intact copy of each blob of `entry` that is not lost."""
        await self._require_blobs(self._read_or_repair, self._list_obtainable(entry))

    async def verify_files(self) -> None:
        """Delete each corrupt file, to fetch it again."""

        async def verify_file(digest: str) -> None:
            try:
                await self._files.read_blob(digest)
            except DataUnavailableError:
                self._corrupt_digests.add(digest)
            self.unverified_count -= 1

        self._stored_absent_digests = await self._storage.read_absent_digests()
        self.unverified_count = len(digests := sorted(self._files.digests))
        await _run_concurrently(verify_file, digests)

    async def restore_retained_blobs(self, is_quorum: QuorumTest, on_delay: Callable[[str], None]) -> None:
        """Fetch each missing retained blob, unless the peers that say that they lack it pass `is_quorum`."""
        deadline = math.inf

        async def restore_blob(digest: str) -> None:
            nonlocal deadline
            lacking_names: set[str] = set()
            while digest in self._storage.log.retained_blobs and digest not in self._files.digests:
                names = self._peers.list_sources()
                is_copied, undecided_names = await self._request_blob(digest, names)
                lacking_names.update(set(names).difference(undecided_names))
                if is_copied:
                    return
                if await self._confirm_absence(digest, lacking_names):
                    return
                if is_quorum(lacking_names, digest in required_digests):
                    if not undecided_names or get_loop_time() > deadline:
                        return
                    deadline = min(deadline, get_loop_time() + UNDECIDED_TIMEOUT_SECONDS)
                awaited_names = sorted(set(self._peers.names) - lacking_names)
                on_delay(f"waiting for retained blobs from {', '.join(awaited_names)}")
                await asyncio.sleep(RETRY_SECONDS)

        # The mirror may skip runs that end meanwhile. The loop stops if new rounds outpace it.
        self._examined_index, previous_count, requested_digests = -1, math.inf, set[str]()
        while 0 < len(digests := sorted(set(self._list_missing()) - requested_digests)) < previous_count:
            # This disk cannot tell a state that it has lost from one that an earlier `[retention]` deleted.
            required_digests = self._storage.log.list_expected_blobs() - self._stored_absent_digests
            required_digests |= self._corrupt_digests
            await _run_concurrently(restore_blob, digests)
            previous_count = len(digests)
            requested_digests.update(digests)
        await self._store_absent_digests()

    def start_maintenance(self) -> None:
        """Allow pruning and scrubbing, once the replica has caught up."""
        # A file from before the restart may belong to a commit that is still in progress.
        head, log = self._history.position.head, self._storage.log
        for digest in self._list_unretained():
            self._keep_until(digest, 0 if head is None else head.index + 1)
        # An override may have shortened the log.
        self._examined_index = min(self._examined_index, log.tail.index)
        self.has_caught_up.set()

    async def maintain_blobs(self) -> None:
        """Delete the blobs that are no longer needed and fetch the missing ones."""
        await self.has_caught_up.wait()
        while True:
            await self._delete_unneeded_blobs()
            await self._fetch_missing_blobs()
            await self._store_absent_digests()
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)

    async def scrub_blobs(self) -> None:
        """Verify the retained blobs at a limited rate, newest first, and repair those that are corrupt."""
        await self.has_caught_up.wait()
        while True:
            for digest in reversed(list(self._storage.log.retained_blobs)):
                if digest in self._storage.log.retained_blobs:
                    size = 0
                    with suppress(DataUnavailableError):
                        size = len(await self._read_or_repair(digest))
                    await asyncio.sleep(SCRUB_PAUSE_SECONDS + size / SCRUB_BYTES_PER_SECOND)
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)

    async def _delete_unneeded_blobs(self) -> None:
        log, candidates = self._storage.log, self._possibly_unneeded
        candidates.update(self._pending_indexes)
        self._pending_indexes = {
            item: last for item, last in self._pending_indexes.items() if last > log.tail.index
        }
        while log.released_blobs:
            if (digest := log.released_blobs.popleft()) in self._files.digests:
                candidates.add(digest)
        previous_moments, self._unneeded_moments = self._unneeded_moments, {}
        for digest in sorted(candidates):
            if digest in log.retained_blobs or digest not in self._files.digests:
                candidates.discard(digest)
            elif not self._is_needed(digest):
                moment = self._unneeded_moments[digest] = (
                    previous_moments.get(digest) or self._peers.get_moment()
                )
                if not self._peers.is_any_behind(moment):
                    await self._files.delete_unless(digest, self._is_needed)

    async def _fetch_missing_blobs(self) -> None:
        missing = self._list_missing()
        self._unobtainable.intersection_update(missing)
        self._absent_digests.intersection_update([*missing, *self._confirmed_digests])
        absent_digests, watermark = self._absent_digests.intersection(missing), self._storage.state.watermark
        # A replica that lags retains blobs that its peers have rightly deleted.
        is_current = all(report.watermark <= watermark for report in self._peers.reports.values())
        if is_current and absent_digests != self._classified_digests:
            self._pruned_digests = absent_digests - self._storage.log.list_required_blobs()
            for digest in sorted(absent_digests - self._classified_digests - self._pruned_digests):
                log_event("blob_lost", digest=digest)
            self._classified_digests = absent_digests
        missing = [digest for digest in missing if digest not in self._pruned_digests]
        deadline = get_loop_time() + MAINTENANCE_INTERVAL_SECONDS
        # Blobs that no peer had last time must not hold up the others, and none may hold up the pruning.
        for digest in sorted(missing, key=self._unobtainable.__contains__):
            if get_loop_time() < deadline and digest in self._storage.log.retained_blobs:
                with suppress(DataUnavailableError):
                    await self._obtain_blob(digest)

    async def _store_absent_digests(self) -> None:
        digests = (self._stored_absent_digests | self._absent_digests).intersection(self._list_missing())
        if digests != self._stored_absent_digests:
            await self._storage.write_absent_digests(digests)
            self._stored_absent_digests = digests

    def _list_missing(self) -> list[str]:
        log, first_index = self._storage.log, self._examined_index + 1
        self._examined_index = log.tail.index
        summaries = log.list_summaries(first_index, self._examined_index + 1)
        digests = self._possibly_missing.union(*(summary.blobs for summary in summaries))
        self._possibly_missing = {
            item for item in digests if item in log.retained_blobs
        } - self._files.digests
        return sorted(self._possibly_missing)

    def _list_skipped(self, mirrored_index: int, index: int) -> set[str]:
        """Return the missing states and models of the entries between `mirrored_index` and `index`."""
        log, digests = self._storage.log, set[str]()
        for summary in log.list_summaries(mirrored_index + 1, index):
            digests.update(summary.blobs if summary.is_final else summary.permanent_blobs)
            if summary.is_state_permanent or summary.stream not in log.open_streams:
                digests.add(summary.state)
        missing = (item for item in digests if item in log.retained_blobs and item not in self._files.digests)
        return set(filterfalse(self.is_lost, missing))

    def _list_obtainable(self, entry: LogEntry) -> Sequence[str]:
        """Return the blobs of `entry`, without the lost ones if it is known to be committed."""
        is_confirmed = any(report.head_digest == entry.digest for report in self._peers.reports.values())
        if not is_confirmed and not self._storage.log.has_entry(entry.index, entry.digest):
            return entry.blobs
        self._confirmed_digests = entry.blobs
        return list(filterfalse(self.is_lost, entry.blobs))

    def _is_committed(self, digest: str) -> bool:
        return digest in self._storage.log.retained_blobs or digest in self._confirmed_digests

    def _list_unretained(self) -> set[str]:
        return set(self._files.digests).difference(self._storage.log.retained_blobs)

    def _find_in_memory(self, digest: str) -> Buffer | None:
        staged = self._storage.staged_write
        sources = (self._cache, *self._recent_writes, staged.blobs if staged else {})
        return next((blobs[digest] for blobs in sources if digest in blobs), None)

    async def _ensure_files(self, digests: Sequence[str], index: int) -> None:
        for digest in digests:
            self._keep_until(digest, index)
        await self._require_blobs(
            self._obtain_blob, (item for item in digests if item not in self._files.digests)
        )

    async def _require_blobs(
        self, load_blob: Callable[[str], Awaitable[object]], digests: Iterable[str]
    ) -> None:
        """Call `load_blob` for `digests`. Tolerate the absence of those that all replicas once lacked."""

        async def require_blob(digest: str) -> None:
            try:
                await load_blob(digest)
            except DataUnavailableError:
                if digest not in self._stored_absent_digests or not self._is_committed(digest):
                    raise

        await _run_concurrently(require_blob, digests)

    def _keep_until(self, digest: str, index: int) -> None:
        self._pending_indexes[digest] = max(index, self._pending_indexes.get(digest, 0))

    def _is_needed(self, digest: str) -> bool:
        head = self._history.position.head
        return (
            digest in self._pending_indexes
            or (head is not None and digest in head.blobs)
            # The log no longer retains the blobs of each stream's head in the mirror, which a backup needs.
            or (head is not None and self._history.tail.index > head.index + 1)
            or digest in self._storage.log.retained_blobs
        )

    async def _read_or_repair(self, digest: str) -> bytes:
        with suppress(DataUnavailableError):
            return await self._read_file(digest)
        await self._obtain_blob(digest)
        return await self._read_file(digest)

    async def _read_file(self, digest: str) -> bytes:
        try:
            return await self._files.read_blob(digest)
        except DataUnavailableError:
            self._possibly_missing.add(digest)
            raise

    async def _request_blob(self, digest: str, names: list[str]) -> tuple[bool, list[str]]:
        """Return whether `digest` was copied from one of `names` and, if not, those that may have it."""
        undecided_names = []
        for name in names:
            try:
                await self._download_blob(digest, name)
            except PeerNotFoundError:
                continue
            except (PeerError, DataUnavailableError):
                undecided_names.append(name)
            else:
                self._unobtainable.discard(digest)
                self._absent_digests.discard(digest)
                self._possibly_unneeded.add(digest)
                log_event("blob_fetched", digest=digest, peer=name)
                return True, []
        return False, undecided_names

    async def _download_blob(self, digest: str, name: str) -> None:
        async def iterate_chunks(chunks: Chunks) -> Chunks:
            async for chunk in chunks:
                yield chunk
            # The fsyncs of a slow disk do not occupy the link.
            free_slot()

        async with (
            self._window.open_slot(partial(self._peers.get_latest_answer_seconds, name)) as free_slot,
            self._peers.open_transfer(name) as peer,
        ):
            await peer.read_blob(
                digest, lambda chunks: self._files.write_blob(digest, iterate_chunks(chunks))
            )

    async def _confirm_absence(self, digest: str, lacking_names: Set[str]) -> bool:
        """Note and return whether all peers lack the committed `digest`, or have told one of them so."""
        is_absent = len(lacking_names) == len(self._peers.names)
        for name in sorted(lacking_names):
            with suppress(PeerError):
                is_absent = is_absent or await self._peers.call_peer(
                    name, lambda peer: peer.is_blob_lost(digest)
                )
        if is_absent:
            self._absent_digests.add(digest)
        return is_absent

    async def _obtain_blob(self, digest: str) -> None:
        if digest in self._files.digests:
            return
        if (content := self._find_in_memory(digest)) is not None:
            await self._files.write_blob(digest, content)
            self._possibly_unneeded.add(digest)
            return
        # A blob of an unacknowledged round may return, with the next leader's merge.
        names, is_committed = self._peers.list_sources(), self._is_committed(digest)
        is_copied, undecided_names = await self._request_blob(digest, names)
        if is_copied:
            return
        if is_committed:
            await self._confirm_absence(digest, set(names).difference(undecided_names))
        # An operator may copy the file from a backup.
        await self._files.refresh_digest(digest)
        self._possibly_missing.add(digest)
        if digest not in self._unobtainable:
            self._unobtainable.add(digest)
            log_event("blob_unobtainable", digest=digest)
        if self.is_lost(digest):
            raise BlobLostError(f"no replica has an intact copy of blob {digest}")
        raise DataUnavailableError(f"no reachable replica has an intact copy of blob {digest}")


async def _run_concurrently(process_blob: Callable[[str], Awaitable[object]], digests: Iterable[str]) -> None:
    """Call `process_blob` once for each distinct digest, with a bounded number of calls at a time."""
    queue = deque(dict.fromkeys(digests))

    async def process_queue() -> None:
        while queue:
            await process_blob(queue.popleft())

    async with open_task_group() as tasks:
        for _ in range(min(len(queue), MAX_TRANSFER_COUNT)):
            tasks.create_task(process_queue())
