"""`commits.index`: the summaries of the older log entries, so that a start need not parse them. Blocking I/O.

It is a cache of *checkpoints*. Each summarizes the next `CHECKPOINT_ENTRY_COUNT` entries, and is used only if
the log has its last entry, whose digest covers all earlier ones (journal/bounded-start.md).
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.log import index as log_index
from fallowmere.replication.log.index import EntrySummary, LogIndex
from fallowmere.replication.writes import FRAME_HEADER_SIZE, decode_frame, encode_frame

CHECKPOINT_FILE_NAME = "commits.index"
CHECKPOINT_ENTRY_COUNT = 256
CHECKPOINT_FORMAT_VERSION = 1

_Checkpoint = tuple[int, list[EntrySummary]]


class Checkpoints:
    """The checkpoints of the log in `directory`."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / CHECKPOINT_FILE_NAME
        self._entry_count = 0

    def load_summaries(self, max_count: int, is_logged: Callable[[EntrySummary], bool]) -> list[EntrySummary]:
        """Return at most `max_count` summaries from index 0 on, and delete the checkpoints after them."""
        summaries: list[EntrySummary] = []
        with suppress(FileNotFoundError):
            content, offset = memoryview(self._path.read_bytes()), 0
            with suppress(DataUnavailableError, msgspec.DecodeError):
                while len(summaries) + CHECKPOINT_ENTRY_COUNT <= max_count:
                    frame = decode_frame(content[offset:])
                    version, part = msgspec.msgpack.decode(frame, type=_Checkpoint)
                    end = summaries[-1].offset + summaries[-1].size + 1 if summaries else 0
                    if (version, part[0].offset) != (CHECKPOINT_FORMAT_VERSION, end) or not is_logged(
                        part[-1]
                    ):
                        break
                    summaries += part
                    offset += FRAME_HEADER_SIZE + len(frame)
            os.truncate(self._path, offset)
        self._entry_count = len(summaries)
        return summaries

    def write_due_checkpoints(self, log: LogIndex) -> None:
        """Summarize the entries of `log` that are no longer active. They need no fsync."""
        while (
            stop := self._entry_count + CHECKPOINT_ENTRY_COUNT
        ) <= log.tail.index - log_index.ACTIVE_ENTRY_COUNT:
            checkpoint = CHECKPOINT_FORMAT_VERSION, log.list_summaries(self._entry_count, stop)
            with self._path.open("ab") as file:
                file.write(encode_frame(msgspec.msgpack.encode(checkpoint)))
            self._entry_count = stop
