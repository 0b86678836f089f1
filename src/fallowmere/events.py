"""The structured event log of a process: one JSON object per line.

The latest events are in `events.jsonl` and its numbered backups. The oldest backup becomes an archive, which
keeps the audit's evidence for good and drops the other events.
"""

import logging
import os
import socket
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import IO, Any

import msgspec

EVENT_FORMAT_VERSION = 1
EVENT_FILE_NAME = "events.jsonl"
MAX_FILE_BYTES = 16_000_000
BACKUP_COUNT = 7
EVIDENCE_EVENTS = frozenset(
    {
        *("process_started", "settings_loaded", "recovery_forced", "revocations_learned"),
        *(
            "progress_loaded",
            "caught_up",
            "leader_behind",
            "work_received",
            "view_prefetched",
            "blob_received",
        ),
        *("payload_computed", "upload_started", "outcome_received", "bytes_sent", "meter_recovered"),
        *("upload_accepted", "term_started", "grants_issued", "attempt_aborted", "masks_released"),
        *("round_merged", "round_committed", "version_promoted"),
    }
)
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

_ARCHIVE_PREFIX = f"{EVENT_FILE_NAME}.archive-"

_logger = logging.getLogger("fallowmere.events")


class _EventFileHandler(RotatingFileHandler):
    """Drops the events that cannot be written, with one warning instead of a traceback for each."""

    _reported_errno: int | None = None

    def doRollover(self) -> None:  # noqa: N802
        directory = Path(self.baseFilename).parent
        if (oldest := directory / f"{EVENT_FILE_NAME}.{self.backupCount}").exists():
            # The time keeps the names in order, also after the operator has moved earlier archives away.
            numbers = (int(path.suffix.rpartition("-")[2]) + 1 for path in _list_archives(directory))
            archive = oldest.rename(directory / f"{_ARCHIVE_PREFIX}{max([int(time.time()), *numbers]):012}")
            threading.Thread(target=_compact_archive, args=[archive], name="archiver").start()
        super().doRollover()

    def handleError(self, record: logging.LogRecord) -> None:  # noqa: N802
        if not isinstance(error := sys.exception(), OSError):
            super().handleError(record)
        elif error.errno != self._reported_errno:
            self._reported_errno = error.errno
            logging.getLogger("fallowmere").warning(
                "events are dropped while %s cannot be written: %s", self.baseFilename, error.strerror
            )


def open_event_log(directory: Path) -> None:
    """Append this process's events to a rotating file in `directory`."""
    path = directory / EVENT_FILE_NAME
    with path.open("ab+") as file:
        # Terminates a line that a crash cut short.
        if (size := file.tell()) and os.pread(file.fileno(), 1, size - 1) != b"\n":
            file.write(b"\n")
    _logger.addHandler(
        _EventFileHandler(path, maxBytes=MAX_FILE_BYTES, backupCount=BACKUP_COUNT, encoding="utf-8")
    )
    _logger.setLevel(logging.INFO)
    # Monotonic times are comparable among the processes that have the same `clock_id`.
    clock_id = f"{socket.gethostname()}/{BOOT_ID_PATH.read_text().strip()}"
    log_event("process_started", format_version=EVENT_FORMAT_VERSION, clock_id=clock_id)


def log_event(event: str, **fields: object) -> None:
    """Record `event` with the wall time, the monotonic time and `fields`."""
    if _logger.isEnabledFor(logging.INFO):
        record = {"event": event, "time": time.time(), "monotonic": time.monotonic(), **fields}
        # `extra` lets a handler select events without decoding them.
        _logger.info(msgspec.json.encode(record).decode(), extra={"event": event})


def list_event_files(directory: Path) -> list[Path]:
    """Return the archived, the rotated and the current event files in `directory`, oldest first."""
    recent_paths = [*directory.glob(f"{EVENT_FILE_NAME}.[0-9]"), *directory.glob(EVENT_FILE_NAME)]
    return _list_archives(directory) + sorted(recent_paths, reverse=True)


@contextmanager
def open_event_files(directory: Path) -> Iterator[list[IO[bytes]]]:
    """Yield the open files of `list_event_files`, each once although their process may rotate them."""
    while True:
        with ExitStack() as stack:
            try:
                files: list[IO[bytes]] = [
                    stack.enter_context(path.open("rb")) for path in list_event_files(directory)
                ]
                inodes = [path.stat().st_ino for path in list_event_files(directory)]
            except FileNotFoundError as error:
                if Path(error.filename).is_symlink():
                    raise
                continue
            if inodes == [os.fstat(file.fileno()).st_ino for file in files]:
                yield files
                return


def read_events(directory: Path) -> Iterator[dict[str, Any]]:
    """Yield the events in `directory`, oldest first, without lines that a crash cut short."""
    with open_event_files(directory) as files:
        for line in (line for file in files for line in file):
            try:
                yield msgspec.json.decode(line)
            except msgspec.DecodeError:
                continue


def _list_archives(directory: Path) -> list[Path]:
    return sorted(directory.glob(_ARCHIVE_PREFIX + "[0-9]" * 12))


def _compact_archive(path: Path) -> None:
    """Drop the events that are no evidence. After a failure or a crash, the archive is merely larger."""
    prefixes = tuple(f'{{"event":"{event}"'.encode() for event in EVIDENCE_EVENTS)
    partial_path = path.with_name(f".{path.name}.partial")
    with suppress(OSError):
        try:
            with path.open("rb") as source, partial_path.open("wb") as output:
                output.writelines(line for line in source if line.startswith(prefixes))
                output.flush()
                os.fsync(output.fileno())
            partial_path.replace(path)
        finally:
            partial_path.unlink(missing_ok=True)
