"""A copy of the mirror's position in shared memory, which outlives the process but not the boot.

Restoring or wiping the state directory does not change it. A restarted replica whose disk has reached that
position has therefore lost nothing that its predecessor acknowledged (journal/restart-witness.md).
"""

import os
import secrets
import threading
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from fallowmere.events import log_event
from fallowmere.hashing import compute_digest
from fallowmere.replication.mirror_state import MirrorState
from fallowmere.replication.reports import Lineage, MirrorSummary, Watermark

WITNESS_DIRECTORY = Path("/dev/shm")
MAX_PREDECESSOR_COUNT = 16
MAX_ANCESTOR_COUNT = 64
# One page, allocated when the file is opened, so that no later write can fail for lack of space.
_FILE_SIZE = 4096


class _Content(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    state: MirrorState
    lineage: Lineage
    has_caught_up: bool


def get_witness_path(state_directory: Path) -> Path:
    """Return the witness file of the replica in `state_directory`. Deleting it is always safe."""
    digest = compute_digest(os.fsencode(state_directory.resolve()))
    return WITNESS_DIRECTORY / f"fallowmere-witness-{digest[:32]}"


def read_peer_names(path: Path) -> set[str]:
    """Return the peers that the replica's previous process had seen, or none without a witness at `path`."""
    with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        if path.lstat().st_uid == os.geteuid():
            return set(msgspec.json.decode(path.read_bytes(), type=_Content).lineage.peers)
    return set()


class Witness:
    """The witness file of one process, whose mirror was opened at `state`. Any thread may call it.

    Attributes:
        is_rolled_back: The mirror is not empty, and lacks something that the previous process had.
    """

    def __init__(self, path: Path, state: MirrorState) -> None:
        self.lineage = Lineage(secrets.token_hex(8))
        self.is_rolled_back = False
        self._state = state
        self._has_caught_up = False
        self._lock = threading.Lock()
        self._descriptor: int | None = None
        try:
            self._descriptor, encoded = _take_file(path)
        except OSError as error:
            log_event("witness_unavailable", error=str(error))
            return
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            previous = msgspec.json.decode(encoded, type=_Content)
            if state.includes_state(previous.state):
                lineage = previous.lineage
                earlier = () if previous.has_caught_up else lineage.predecessors[-MAX_PREDECESSOR_COUNT:]
                predecessors = (lineage.incarnation, *earlier)
                # A peer that has been down since may have last seen any of them.
                ancestors = (*lineage.predecessors * previous.has_caught_up, *lineage.ancestors)
                self.lineage = Lineage(
                    self.lineage.incarnation, predecessors, lineage.peers, ancestors[:MAX_ANCESTOR_COUNT]
                )
                self._write_file()
            else:
                self.is_rolled_back = state.watermark != Watermark()

    def close(self) -> None:
        """Close the file, which stays for the next process."""
        if self._descriptor is not None:
            os.close(self._descriptor)

    def start_recording(self) -> None:
        """Declare that this process has caught up. Until then, the file is blank unless it is witnessed."""
        self._has_caught_up = True
        self._write_file()

    def record_state(self, state: MirrorState) -> None:
        """Record the fsynced `state`, before any other replica learns of it."""
        self._state = state
        self._write_file()

    def record_lineage(self, lineage: Lineage) -> None:
        """Record `lineage`, before any other replica learns of it."""
        self.lineage = lineage
        self._write_file()

    def _write_file(self) -> None:
        with self._lock:
            if (self._has_caught_up or self.lineage.predecessors) and self._descriptor is not None:
                # The whole ancestry may not fit in `_FILE_SIZE`.
                state = replace(self._state, summary=MirrorSummary(self._state.summary.ancestry[-1:]))
                encoded = msgspec.json.encode(_Content(1, state, self.lineage, self._has_caught_up))
                os.pwrite(self._descriptor, encoded.ljust(_FILE_SIZE), 0)


def _take_file(path: Path) -> tuple[int, bytes]:
    """Return a descriptor and the content of `path`, and leave the file blank."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        # Every user may create files in the directory.
        status = os.fstat(descriptor)
        if (status.st_uid, status.st_nlink) != (os.geteuid(), 1):
            raise PermissionError(f"{path} belongs to user {status.st_uid} and has {status.st_nlink} links")
        encoded = os.pread(descriptor, _FILE_SIZE, 0)
        os.pwrite(descriptor, b" " * _FILE_SIZE, 0)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor, encoded
