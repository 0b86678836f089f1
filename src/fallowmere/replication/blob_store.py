"""One replica's content-addressed files. Every write is fsynced and every read is verified."""

import asyncio
import os
import tempfile
import threading
from collections.abc import AsyncIterator, Callable
from contextlib import closing, suppress
from pathlib import Path

from blake3 import blake3

from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.files import sync_directory
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.replication.disk import Disk
from fallowmere.replication.errors import DataUnavailableError

BLOB_DIRECTORY_NAME = "blobs"
BATCH_BYTES = 4 << 20
_TEMPORARY_PREFIX = "."


class _BlobWriter:
    """A temporary file that is hashed as it is written. It is deleted unless it is published."""

    def __init__(self, directory: Path) -> None:
        descriptor, name = tempfile.mkstemp(dir=directory, prefix=_TEMPORARY_PREFIX)
        self.path = Path(name)
        self._file = os.fdopen(descriptor, "wb")
        self._hasher = blake3()

    def write_chunks(self, chunks: list[Buffer]) -> None:
        offset = self._file.tell()
        for chunk in chunks:
            self._hasher.update(chunk)
            self._file.write(chunk)
        self._file.flush()
        # Starts the writeback now, so that the final fsync has little left to wait for.
        os.posix_fadvise(self._file.fileno(), offset, 0, os.POSIX_FADV_DONTNEED)

    def synchronize(self, digest: str) -> None:
        if self._hasher.hexdigest() != digest:
            raise DataUnavailableError(f"the content has digest {self._hasher.hexdigest()}, not {digest}")
        os.fsync(self._file.fileno())

    def close(self) -> None:
        self._file.close()
        self.path.unlink(missing_ok=True)


class BlobStore:
    """The directory `blobs`, with one file for each digest."""

    def __init__(self, disk: Disk) -> None:
        self.digests: set[str] = set()
        self._disk = disk
        self._directory = disk.directory / BLOB_DIRECTORY_NAME
        # Orders a deletion and the publication of a new copy of the same blob.
        self._rename_lock = threading.Lock()
        self._unsynced: set[str] = set()

    async def open(self) -> None:
        """Create the directory, and delete the temporary files that a crash left in it."""
        await self._disk.run_parallel(self._prepare_directory)
        self.digests = await self._disk.run_parallel(self._list_files)

    async def refresh_digest(self, digest: str) -> None:
        """Add `digest` to `digests` if its file exists."""

        def find_file() -> None:
            with self._rename_lock:
                if digest not in self._unsynced and (self._directory / digest).exists():
                    self.digests.add(digest)

        await self._disk.run_parallel(find_file)

    async def write_blob(self, digest: str, content: Buffer | AsyncIterator[Buffer]) -> None:
        """Durably store `content` if it has `digest`. At most two batches of a stream are in memory."""
        if not isinstance(content, AsyncIterator):
            await self._disk.run_parallel(self._write_buffer, digest, memoryview(content).cast("B"))
            return
        writer = await self._disk.run_parallel(_BlobWriter, self._directory)
        pending = asyncio.ensure_future(asyncio.sleep(0))
        try:
            async for batch in _iterate_batches(content):
                await asyncio.shield(pending)
                pending = asyncio.ensure_future(self._disk.run_parallel(writer.write_chunks, batch))
            await asyncio.shield(pending)
            pending = asyncio.ensure_future(self._disk.run_sync(self._publish_blob, writer, digest))
            await asyncio.shield(pending)
        finally:
            await asyncio.shield(self._close_writer(writer, pending))

    async def read_blob(self, digest: str) -> bytes:
        """Return the verified blob `digest`. A corrupt file is deleted."""
        return await self._disk.run_parallel(self._read_verified, digest)

    async def delete_unless(self, digest: str, is_needed: Callable[[str], bool]) -> None:
        """Delete the blob `digest`, unless `is_needed(digest)` holds at the moment of the deletion."""

        def delete_file() -> None:
            with self._rename_lock:
                if is_needed(digest):
                    return
                removed_path = self._rename_for_deletion(digest)
            removed_path.unlink(missing_ok=True)

        await self._disk.run_parallel(delete_file)

    async def _close_writer(self, writer: _BlobWriter, pending: asyncio.Future[None]) -> None:
        # A failure of `pending` has already reached the caller or the disk.
        with suppress(FallowmereError):
            await pending
        with suppress(FallowmereError):
            await self._disk.run_parallel(writer.close)

    def _prepare_directory(self) -> None:
        self._directory.mkdir(exist_ok=True)
        for path in self._directory.glob(f"{_TEMPORARY_PREFIX}*"):
            path.unlink()
        for directory in (self._directory, self._disk.directory, self._disk.directory.parent):
            sync_directory(directory)

    def _list_files(self) -> set[str]:
        """A file system of its own has the directory `lost+found` here."""
        with os.scandir(self._directory) as entries:
            return {entry.name for entry in entries if not entry.is_dir()}

    def _write_buffer(self, digest: str, content: memoryview) -> None:
        with closing(_BlobWriter(self._directory)) as writer:
            for offset in range(0, len(content), BATCH_BYTES):
                writer.write_chunks([content[offset : offset + BATCH_BYTES]])
            self._publish_blob(writer, digest)

    def _publish_blob(self, writer: _BlobWriter, digest: str) -> None:
        writer.synchronize(digest)
        with self._rename_lock:
            writer.path.replace(self._directory / digest)
            self._unsynced.add(digest)
        sync_directory(self._directory)
        with self._rename_lock:
            self._unsynced.discard(digest)
            if (self._directory / digest).exists():
                self.digests.add(digest)

    def _rename_for_deletion(self, digest: str) -> Path:
        """Rename a blob, so that the slow part of its deletion happens outside the lock."""
        removed_path = self._directory / f"{_TEMPORARY_PREFIX}{digest}"
        self.digests.discard(digest)
        with suppress(FileNotFoundError):
            (self._directory / digest).replace(removed_path)
        return removed_path

    def _read_verified(self, digest: str) -> bytes:
        path = self._directory / digest
        try:
            with path.open("rb") as file:
                content = file.read()
                if compute_digest(content) == digest:
                    return content
                log_event("blob_corrupt", digest=digest)
                with self._rename_lock:
                    # A repair may have replaced the file since it was opened.
                    if os.path.samestat(os.fstat(file.fileno()), path.stat()):
                        path.unlink()
                        self.digests.discard(digest)
        except FileNotFoundError:
            self.digests.discard(digest)
            raise DataUnavailableError(f"blob {digest} is missing") from None
        raise DataUnavailableError(f"blob {digest} is corrupt")


async def _iterate_batches(chunks: AsyncIterator[Buffer]) -> AsyncIterator[list[Buffer]]:
    batch: list[Buffer] = []
    batch_bytes = 0
    async for chunk in chunks:
        batch.append(chunk)
        batch_bytes += len(chunk)
        if batch_bytes >= BATCH_BYTES:
            yield batch
            batch, batch_bytes = [], 0
    yield batch
