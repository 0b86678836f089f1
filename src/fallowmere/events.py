"""The structured event log of a process: one JSON object per line."""

import logging
import os
import socket
import sys
import time
from collections.abc import Iterator
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Any

import msgspec

EVENT_FORMAT_VERSION = 1
EVENT_FILE_NAME = "events.jsonl"
MAX_FILE_BYTES = 16_000_000
BACKUP_COUNT = 7
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

_logger = logging.getLogger("fallowmere.events")


class _EventFileHandler(RotatingFileHandler):
    """Drops the events that cannot be written, with one warning instead of a traceback for each."""

    _reported_errno: int | None = None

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
    """Return the rotated and the current event files in `directory`, oldest first."""
    return sorted(directory.glob(f"{EVENT_FILE_NAME}*"), reverse=True)


def read_events(directory: Path) -> Iterator[dict[str, Any]]:
    """Yield the events in `directory`, oldest first, without lines that a crash cut short."""
    for path in list_event_files(directory):
        with path.open("rb") as file:
            for line in file:
                try:
                    yield msgspec.json.decode(line)
                except msgspec.DecodeError:
                    continue
