"""The files of one replica behind the `Storage` port, which documents the methods."""

from collections.abc import AsyncIterator, Sequence, Set
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.concurrency import open_task_group
from fallowmere.files import write_atomically
from fallowmere.hashing import Buffer
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.archive import write_archive
from fallowmere.replication.blob_store import BlobStore
from fallowmere.replication.commit_log import CommitLog
from fallowmere.replication.disk import Disk, overwrite_file
from fallowmere.replication.log.entry import EntryCodec
from fallowmere.replication.log.expiries import EXPIRY_PREFIX, Expiries, decode_expiries
from fallowmere.replication.log.index import LogIndex
from fallowmere.replication.mirror import Mirror
from fallowmere.replication.mirror_state import MirrorState
from fallowmere.replication.ports import Storage
from fallowmere.replication.reports import Lineage, Watermark
from fallowmere.replication.state_chain import read_snapshot, write_snapshot
from fallowmere.replication.witness import Witness
from fallowmere.replication.writes import DATA_PREFIX, HEAD_KEY, Changes, StagedWrite

PROBE_FILE_NAME = "probe.bin"
ABSENT_FILE_NAME = "absent-blobs.json"


class _AbsentBlobs(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    digests: list[str]


class _FileStorage:
    def __init__(
        self, disk: Disk, mirror: Mirror, log: CommitLog, witness: Witness, codec: EntryCodec
    ) -> None:
        self.codec = codec
        self.blobs = BlobStore(disk)
        self._disk = disk
        self._mirror = mirror
        self._log = log
        self._witness = witness

    @property
    def state(self) -> MirrorState:
        return self._mirror.state

    @property
    def staged_write(self) -> StagedWrite | None:
        return self._mirror.staged_write

    @property
    def log(self) -> LogIndex:
        return self._log.index

    @property
    def unread_record_count(self) -> int:
        return self._log.unread_count

    @property
    def lineage(self) -> Lineage:
        return self._witness.lineage

    @property
    def is_rolled_back(self) -> bool:
        return self._witness.is_rolled_back

    @property
    def is_stalled(self) -> bool:
        return self._disk.is_stalled

    def record_lineage(self, lineage: Lineage) -> None:
        self._witness.record_lineage(lineage)

    async def start_witness(self) -> None:
        await self._disk.run_ordered(self._witness.start_recording)

    async def raise_on_failure(self) -> None:
        await self._disk.raise_on_failure()

    async def promise_generation(self, generation: int) -> None:
        await self._disk.run_ordered(self._mirror.promise_generation, generation)

    async def mark_log_ahead(self) -> None:
        await self._disk.run_ordered(self._mirror.mark_log_ahead)

    async def stage_write(self, write: StagedWrite, encoded: Buffer) -> bool:
        return await self._disk.run_ordered(self._mirror.stage_write, write, encoded)

    async def apply_changes(self, watermark: Watermark, changes: Changes) -> None:
        if (head := changes.get(HEAD_KEY)) and not self._log.is_durable(
            self.codec.decode_entry(head).index - 1
        ):
            await self._disk.run_sync(self._log.synchronize)
        # Only the next head needs the log's later records, so their fsync overlaps the mirror's.
        async with open_task_group() as tasks:
            tasks.create_task(self._disk.run_sync(self._log.synchronize))
            await self._disk.run_ordered(self._mirror.apply_changes, watermark, changes)
        if any(key.startswith(DATA_PREFIX + EXPIRY_PREFIX) for key in changes):
            await self._set_expiries(await self._disk.run_ordered(_read_expiries, self._mirror))

    async def replace_entries(self, watermark: Watermark, entries: dict[str, bytes]) -> None:
        await self._disk.run_ordered(self._log.synchronize)
        await self._disk.run_ordered(self._mirror.replace_entries, watermark, entries)
        await self._set_expiries(decode_expiries(entries, DATA_PREFIX))

    async def read_entries(self, prefix: str) -> dict[str, bytes]:
        return await self._disk.run_ordered(self._mirror.read_prefix, prefix)

    async def verify_entries(self) -> None:
        await self._disk.run_ordered(self._mirror.verify_entries)

    async def read_records(self, first_index: int, count: int) -> list[bytes]:
        return await self._disk.run_on_log(self._log.read_records, first_index, count)

    async def repair_record(self, index: int, encoded: bytes) -> bool:
        return await self._disk.run_on_log(self._log.repair_record, index, encoded)

    async def append_records(self, records: Sequence[bytes]) -> int:
        return await self._disk.run_on_log(self._log.append_records, records)

    async def truncate_records(self, record_count: int) -> None:
        await self._disk.run_on_log(self._log.truncate, record_count)

    async def write_archive(self) -> None:
        await self._disk.run_ordered(
            write_archive, self._disk.directory, self._mirror, list(self.blobs.digests)
        )

    async def write_snapshot(self, index: int, content: Buffer, kept_streams: Set[str]) -> None:
        log = self.log

        def is_kept(other_index: int) -> bool:
            return other_index <= log.tail.index and log.get_summary(other_index).stream in kept_streams

        digest = log.get_summary(index).digest
        await self._disk.run_parallel(write_snapshot, self._disk.directory, index, digest, content, is_kept)

    async def read_snapshot(self, indexes: Sequence[int]) -> tuple[int, bytes] | None:
        log = self.log
        return await self._disk.run_parallel(
            read_snapshot, self._disk.directory, indexes, lambda index: log.get_summary(index).digest
        )

    async def read_absent_digests(self) -> set[str]:
        return await self._disk.run_parallel(_read_absent_digests, self._disk.directory / ABSENT_FILE_NAME)

    async def write_absent_digests(self, digests: Set[str]) -> None:
        content = msgspec.json.encode(_AbsentBlobs(1, sorted(digests)))
        await self._disk.run_parallel(write_atomically, self._disk.directory / ABSENT_FILE_NAME, content)

    async def write_probe(self, size: int) -> None:
        await self._disk.run_parallel(overwrite_file, self._disk.directory / PROBE_FILE_NAME, bytes(size))

    async def _set_expiries(self, expiries: Expiries) -> None:
        if expiries != self.log.expiries:
            await self._disk.run_on_log(self._log.set_expiries, expiries)


def _read_absent_digests(path: Path) -> set[str]:
    try:
        return set(msgspec.json.decode(path.read_bytes(), type=_AbsentBlobs).digests)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return set()


def _read_expiries(mirror: Mirror) -> Expiries:
    return decode_expiries(mirror.read_prefix(DATA_PREFIX + EXPIRY_PREFIX), DATA_PREFIX)


@asynccontextmanager
async def open_storage(
    directory: Path, codec: EntryCodec, retention: RetentionSettings, witness_path: Path
) -> AsyncIterator[Storage]:
    """Verify the files in the state directory `directory`, and keep them open until the context exits."""
    disk = Disk(directory)
    async with AsyncExitStack() as stack, AsyncExitStack() as thread_stack:
        # The threads must have finished before the files are closed.
        thread_stack.push_async_callback(disk.close)
        mirror = await disk.run_ordered(Mirror, directory, codec)
        stack.callback(mirror.close)
        witness = await disk.run_ordered(Witness, witness_path, mirror.state)
        stack.callback(witness.close)
        mirror.on_change = witness.record_state
        mirrored_index = mirror.state.summary.head.round
        log = await disk.run_on_log(
            lambda: CommitLog(directory, codec, retention, mirrored_index, _read_expiries(mirror))
        )
        stack.callback(log.close)
        storage = _FileStorage(disk, mirror, log, witness, codec)
        await storage.blobs.open()
        yield storage
