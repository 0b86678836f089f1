"""Tells a state directory from a copy of it."""

import fcntl
import os
import sys
from contextlib import suppress
from pathlib import Path

import msgspec

# `FS_IOC_GETVERSION` of linux/fs.h, with a 64-bit `long`.
_GET_GENERATION_REQUEST = 0x80087601


def read_identity(state_directory: Path) -> list[int]:
    """Return the inode numbers of the directory and its lock file, and then their inode generations.

    A copy that replaces a deleted directory can get the same numbers, but not the same generations.
    """
    paths = (state_directory, state_directory / "lock")
    return [*(path.stat().st_ino for path in paths), *map(_read_generation, paths)]


def is_copy(state_directory: Path, stored_identity: bytes) -> bool:
    """Return whether `stored_identity`, a JSON list, is of another directory. It may lack the generations."""
    identity = read_identity(state_directory)
    return stored_identity not in (msgspec.json.encode(identity), msgspec.json.encode(identity[:2]))


def _read_generation(path: Path) -> int:
    """Return 0 on a file system without generations, such as tmpfs."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        with suppress(OSError):
            return int.from_bytes(fcntl.ioctl(descriptor, _GET_GENERATION_REQUEST, bytes(8)), sys.byteorder)
        return 0
    finally:
        os.close(descriptor)
