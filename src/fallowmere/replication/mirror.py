"""A replica's durable copy of the etcd keys, with its watermark, promise and staged write. Blocking I/O."""

import sqlite3
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.files import sync_directory
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.replication.disk import overwrite_file
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.log.entry import EntryCodec
from fallowmere.replication.mirror_state import MirrorState
from fallowmere.replication.reports import MirrorSummary, RecordId, Watermark
from fallowmere.replication.writes import (
    ANCESTRY_KEY,
    EPOCH_KEY,
    HEAD_KEY,
    TOKEN_KEY,
    Changes,
    StagedWrite,
    decode_ancestry,
    decode_write,
)

MIRROR_FILE_NAME = "mirror.sqlite"
STAGED_FILE_NAME = "staged.bin"
# The versions have the same tables. A reader of version 1 would lose the staged write, and one of version 2
# would take the log entries of a second run for damaged lines. One of version 3 would ignore the expiries,
# and fail each unfinished run, whose views it cannot read.
MIRROR_FORMAT_VERSION = 4

# From this version on, no transaction is reported before it has reached the database file itself.
_CHECKPOINTED_FORMAT_VERSION = 3

_SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 0;
PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS metadata (id INTEGER PRIMARY KEY, state BLOB NOT NULL, checksum TEXT NOT NULL);
"""
_MAX_CHARACTER = chr(0x10FFFF)


class _CorruptMirrorError(Exception):
    pass


class _Metadata(Struct, frozen=True):
    format_version: int
    promised_generation: int
    watermark: Watermark
    is_log_ahead: bool = False


class Mirror:
    """An SQLite database that changes one whole etcd revision at a time. A corrupt one is started afresh.

    SQLite does not checksum its pages, so each transaction stores the XOR of the digests of all rows.
    The staged write has a file of its own. It is overwritten only after the database has moved past it.

    Attributes:
        on_change: Gets each new state once it is durable, and before it appears in `state`.
    """

    def __init__(self, directory: Path, codec: EntryCodec) -> None:
        self._codec = codec
        self._path = directory / MIRROR_FILE_NAME
        self._staged_path = directory / STAGED_FILE_NAME
        self.state = MirrorState()
        self.staged_write: StagedWrite | None = None
        self.on_change: Callable[[MirrorState], None] = lambda _: None
        self._entries_checksum = 0
        self._discard_redundant_log()
        try:
            self._open_database()
        except _CorruptMirrorError as error:
            log_event("mirror_corrupt", error=str(error))
            self._connection.close()
            self._path.replace(self._path.with_suffix(".corrupt"))
            Path(f"{self._path}-wal").unlink(missing_ok=True)
            self._open_database()
        self._load_staged_write()
        self.state = self._add_summary(self.state)
        # A killed process may have left a change in the page cache only, and this one is about to report it.
        for path in (self._staged_path, *directory.glob(f"{MIRROR_FILE_NAME}-wal")):
            overwrite_file(path, b"")
        sync_directory(directory)

    def close(self) -> None:
        """Close the database."""
        self._connection.close()

    def read_value(self, key: str) -> bytes | None:
        """Return the value of `key`, or None if it is absent."""
        row = self._connection.execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchone()
        return None if row is None else bytes(row[0])

    def read_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return the entries whose keys start with `prefix`, ordered by key."""
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        return dict(self._connection.execute(query, (prefix, prefix + _MAX_CHARACTER)))

    def copy_database(self, path: Path) -> None:
        """Durably write a copy of the database to `path`."""
        with closing(sqlite3.connect(path)) as connection:
            self._connection.backup(connection)

    def verify_entries(self) -> None:
        """Raise `sqlite3.DatabaseError` if the entries were damaged after the database was opened."""
        if self._hash_stored_entries() != self._entries_checksum:
            raise sqlite3.DatabaseError(f"{self._path} does not match its checksum")

    def promise_generation(self, generation: int) -> None:
        """Durably refuse the writes of every generation before `generation`."""
        with self._write_transaction(self.state.promise_generation(generation)):
            pass

    def mark_log_ahead(self) -> None:
        """Durably record that the commit log may be ahead of the mirror, until the watermark advances."""
        summary = replace(self.state.summary, is_log_ahead=True)
        with self._write_transaction(replace(self.state, summary=summary)):
            pass

    def stage_write(self, write: StagedWrite, encoded: Buffer) -> bool:
        """Durably store `write` if it directly follows the watermark, and return whether it does."""
        if not self.state.can_stage(write, self.read_value(TOKEN_KEY)):
            return False
        # A token has one successor, so a write that is already staged is this one.
        if not self.state.has_staged_write:
            overwrite_file(self._staged_path, encoded)
            self.staged_write = write
            self._publish_state(replace(self.state, has_staged_write=True))
        return True

    def apply_changes(self, watermark: Watermark, changes: Changes) -> None:
        """Durably apply the `changes` that lead from the current watermark to `watermark`."""
        with self._write_transaction(self.state.advance_watermark(watermark)):
            for key, value in changes.items():
                if (old_value := self.read_value(key)) is not None:
                    self._entries_checksum ^= _hash_entries([(key, old_value)])
                if value is None:
                    self._connection.execute("DELETE FROM entries WHERE key = ?", (key,))
                else:
                    self._connection.execute("REPLACE INTO entries VALUES (?, ?)", (key, value))
                    self._entries_checksum ^= _hash_entries([(key, value)])

    def replace_entries(self, watermark: Watermark, entries: dict[str, bytes]) -> None:
        """Durably replace the whole content by `entries`, the keys at `watermark`."""
        with self._write_transaction(self.state.advance_watermark(watermark)):
            self._connection.execute("DELETE FROM entries")
            self._connection.executemany("INSERT INTO entries VALUES (?, ?)", entries.items())
            self._entries_checksum = _hash_entries(entries.items())

    @contextmanager
    def _write_transaction(self, state: MirrorState) -> Iterator[None]:
        metadata = _Metadata(
            MIRROR_FORMAT_VERSION, state.promised_generation, state.watermark, state.summary.is_log_ahead
        )
        encoded_state = msgspec.json.encode(metadata)
        # The checkpoint fsyncs the write-ahead log and then the database. The commit would add two fsyncs.
        self._connection.execute("PRAGMA synchronous = OFF")
        with self._connection:
            yield
            checksum = _compute_checksum(self._entries_checksum, encoded_state)
            self._connection.execute("REPLACE INTO metadata VALUES (0, ?, ?)", (encoded_state, checksum))
        self._connection.execute("PRAGMA synchronous = FULL")
        # A backup that omits the write-ahead log is then complete.
        is_blocked, frame_count, copied_count = self._connection.execute("PRAGMA wal_checkpoint").fetchone()
        if is_blocked or copied_count < frame_count:
            raise sqlite3.OperationalError(f"the checkpoint of {self._path} is blocked")
        self._publish_state(state)

    def _add_summary(self, state: MirrorState) -> MirrorState:
        staged = self.staged_write.changes if self.staged_write and state.has_staged_write else {}
        encoded = staged.get(HEAD_KEY) or self.read_value(HEAD_KEY)
        head = None if encoded is None else self._codec.decode_entry(encoded)
        summary = MirrorSummary(
            decode_ancestry(self.read_value(ANCESTRY_KEY)),
            int(self.read_value(EPOCH_KEY) or 0),
            RecordId() if head is None else RecordId(head.index, head.digest),
            state.summary.is_log_ahead,
        )
        return replace(state, summary=summary)

    def _publish_state(self, state: MirrorState) -> None:
        state = self._add_summary(state)
        self.on_change(state)
        self.state = state
        if not state.has_staged_write:
            self.staged_write = None

    def _load_staged_write(self) -> None:
        with suppress(FileNotFoundError, DataUnavailableError):
            write = decode_write(self._staged_path.read_bytes())
            if write.base == self.state.watermark:
                self.staged_write = write
                self.state = replace(self.state, has_staged_write=True)

    def _hash_stored_entries(self) -> int:
        checksum = 0
        for key, value in self._connection.execute("SELECT key, value FROM entries"):
            # A damaged cell can have any type. A zeroed one is NULL.
            if not (isinstance(key, str) and isinstance(value, bytes)):
                raise sqlite3.DatabaseError(f"{self._path} has a damaged entry with the key {key!r}")
            checksum ^= _hash_entries([(key, value)])
        return checksum

    def _discard_redundant_log(self) -> None:
        """Delete the write-ahead log if the database is whole without it.

        It then has no reported write, and may be the log of another database that a backup has replaced.
        """
        log_path = Path(f"{self._path}-wal")
        if not (log_path.exists() and self._path.exists()):
            return
        self._connection = sqlite3.connect(f"{self._path.absolute().as_uri()}?immutable=1", uri=True)
        with closing(self._connection), suppress(_CorruptMirrorError):
            stored, _ = self._read_metadata("")
            if stored is not None and stored.format_version >= _CHECKPOINTED_FORMAT_VERSION:
                overwrite_file(self._path, b"")
                log_path.unlink()

    def _open_database(self) -> None:
        self._connection = sqlite3.connect(self._path, timeout=0, check_same_thread=False)
        stored, self._entries_checksum = self._read_metadata(_SCHEMA)
        if stored is not None:
            summary = MirrorSummary(is_log_ahead=stored.is_log_ahead)
            self.state = MirrorState(stored.promised_generation, stored.watermark, summary=summary)

    def _read_metadata(self, setup_script: str) -> tuple[_Metadata | None, int]:
        """Verify the database. Return its metadata, or None if it is new, and the checksum of its entries."""
        try:
            self._connection.executescript(setup_script)
            (verdict,) = self._connection.execute("PRAGMA integrity_check(1)").fetchone()
            entries_checksum = self._hash_stored_entries()
            metadata = self._connection.execute(
                "SELECT CAST(IFNULL(state, '') AS BLOB), CAST(checksum AS BLOB) FROM metadata"
            ).fetchone()
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if _is_device_error(error):
                raise
            raise _CorruptMirrorError(error) from error
        if verdict != "ok":
            raise _CorruptMirrorError(verdict)
        if metadata is None and entries_checksum == 0:
            return None, 0
        if metadata is None or metadata[1] != _compute_checksum(entries_checksum, metadata[0]).encode():
            raise _CorruptMirrorError("the checksum does not match")
        stored = msgspec.json.decode(metadata[0], type=_Metadata)
        if stored.format_version > MIRROR_FORMAT_VERSION:
            raise FallowmereError(f"{self._path} has format {stored.format_version}, of a newer release")
        return stored, entries_checksum


def _hash_entries(entries: Iterable[tuple[str, bytes]]) -> int:
    checksum = 0
    for key, value in entries:
        checksum ^= int(compute_digest(key.encode(), b"\0", value), 16)
    return checksum


def _compute_checksum(entries_checksum: int, encoded_state: bytes) -> str:
    return compute_digest(entries_checksum.to_bytes(32), encoded_state)


def _is_device_error(error: Exception) -> bool:
    """Return whether `error` says that the file is inaccessible, as opposed to its content being wrong."""
    content_errors = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF not in content_errors
