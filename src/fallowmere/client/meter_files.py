"""A meter's stored record, and its copy outside the state directory.

The next run starts with empty state directories and so with an empty ledger, but the budget belongs to the
bank. Only the copy then knows what the bank has sent (journal/bugs/budget-restarts-with-each-run.md).
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.checked_files import add_json_digest, read_checked_json
from fallowmere.client.write_behind import WriteBehindFile, read_latest
from fallowmere.config import NodeConfig
from fallowmere.errors import InputError
from fallowmere.files import write_atomically

METER_FILE_NAME = "meter.json"
COPY_DIRECTORY_NAME = "usage"

_PREFIX_WITHOUT_DIGEST = b'{"format_version":1,'


class MeterRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The stored meter.

    Attributes:
        clock: The meter's clock when it was stored. It counts uptime only, so no step of the wall clock
            can make a charge expire early.
        charges: Pairs of meter clock and bytes within the window.
        total_bytes: All bytes ever charged.
        unsettled_bytes: The most that can have been sent since. After a crash it is charged in full.
        start_debt_seconds: The time until the token bucket for connections is full.
    """

    format_version: Literal[1] = 1
    host_name: str = ""
    boot_id: str = ""
    uptime: float = 0.0
    clock: float = 0.0
    charges: tuple[tuple[float, int], ...] = ()
    total_bytes: int = 0
    unsettled_bytes: int = 0
    start_debt_seconds: float = 0.0


def get_copy_directory(node: NodeConfig) -> Path:
    """Return the directory of the bank's copies. A systemd unit can write to its cache, not to its bundle."""
    return Path(os.environ.get("CACHE_DIRECTORY", node.bundle_directory)) / COPY_DIRECTORY_NAME / node.name


def read_meter(state_directory: Path) -> MeterRecord:
    """Return the meter in a bank's `state_directory`, or an empty one if the bank has sent nothing."""
    return read_latest(state_directory / METER_FILE_NAME, _read_meter_file) or MeterRecord()


class MeterFiles:
    """The meter in `state_directory`, and its copy in `copy_directory` if that can be written."""

    def __init__(self, state_directory: Path, copy_directory: Path | None) -> None:
        self._state_directory, self._copy_directory = state_directory, copy_directory
        self._file = WriteBehindFile(state_directory / METER_FILE_NAME)
        self._content = b""

    def read_record(self) -> MeterRecord:
        """Return the stored meter, or the copy if that is absent or damaged."""
        try:
            record = read_meter(self._state_directory)
        except InputError:
            if (copy := self.read_copy()) is None:
                raise
            return copy
        if record.boot_id or (copy := self.read_copy()) is None:
            return record
        # The total is that of one state directory, and so of one run.
        return msgspec.structs.replace(copy, total_bytes=0)

    def write_record(self, record: MeterRecord) -> None:
        """Replace both files so that they outlive this process. No upload waits for a sync of the copy."""
        self._content = add_json_digest(msgspec.json.encode(record))
        self._file.write(self._content)
        if self._copy_directory is not None:
            with suppress(OSError):
                self._copy_directory.mkdir(parents=True, exist_ok=True)
                temporary_path = self._copy_directory / f".{METER_FILE_NAME}.tmp"
                temporary_path.write_bytes(self._content)
                temporary_path.replace(self._copy_directory / METER_FILE_NAME)

    def close(self) -> None:
        """Make both files durable."""
        self._file.close()
        if self._copy_directory is not None and self._content:
            with suppress(OSError):
                write_atomically(self._copy_directory / METER_FILE_NAME, self._content)

    def read_copy(self) -> MeterRecord | None:
        """Return the copy, unless that is absent or damaged."""
        if self._copy_directory is not None:
            with suppress(OSError, InputError):
                return _read_meter_file(self._copy_directory / METER_FILE_NAME)
        return None


def _read_meter_file(path: Path) -> MeterRecord:
    try:
        return msgspec.json.decode(read_checked_json(path, (_PREFIX_WITHOUT_DIGEST,)), type=MeterRecord)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path} is damaged or from a newer release: {error}") from error
