"""File operations that survive power loss."""

import errno
import fcntl
import os
import resource
import secrets
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from fallowmere.errors import FallowmereError, InputError
from fallowmere.hashing import Buffer

FileSignature = tuple[int, ...] | None


def read_file_signature(path: Path) -> FileSignature:
    """Return the metadata that each write or replacement of `path` changes, or None if it is absent."""
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def raise_descriptor_limit() -> None:
    """Allow a connection from each of 1,000 banks; the usual soft limit is 1,024."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def resolve_output_path(path: Path) -> Path:
    """Return the regular or new file to which `path` leads, so that a rename replaces no link or device."""
    try:
        status = path.stat()
    except FileNotFoundError:
        return path.resolve()
    if stat.S_ISDIR(status.st_mode):
        raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), str(path))
    if not stat.S_ISREG(status.st_mode):
        raise InputError(f"cannot write {path}: it is a pipe or a device, not a regular file")
    # A link such as /dev/stdout leads to the file that the shell has opened, perhaps for appending.
    for descriptor in (1, 2) if path.is_symlink() else ():
        with suppress(OSError):
            if os.path.samestat(status, os.fstat(descriptor)):
                raise InputError(f"cannot write {path}: it is the standard output or the standard error")
    return path.resolve()


@contextmanager
def open_atomically(path: Path, *, is_private: bool = True) -> Iterator[BinaryIO]:
    """Yield a file that durably replaces `path` if the block ends without an error.

    After a crash, `path` has either its old or its new content. If it is a link, its target is replaced.
    With `is_private` the mode is 0600. Otherwise the file gets the permissions that a plain write would give:
    those of the file that it replaces, or else what the umask allows.
    """
    path = resolve_output_path(path)
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    replaced_status = None if is_private or not path.exists() else path.stat()
    mode = 0o600 if is_private or replaced_status else 0o666
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with os.fdopen(descriptor, "wb") as file:
            if replaced_status:
                _copy_permissions(replaced_status, descriptor)
            yield file
            file.flush()
            os.fsync(descriptor)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def _copy_permissions(status: os.stat_result, descriptor: int) -> None:
    """Give `descriptor` the group and mode in `status`. No other group gets the permissions of that group."""
    mode = status.st_mode & 0o777
    try:
        os.fchown(descriptor, -1, status.st_gid)
    except OSError:
        mode &= ~stat.S_IRWXG
    # Some file systems have one fixed mode.
    with suppress(PermissionError):
        os.fchmod(descriptor, mode)


def write_atomically(path: Path, *parts: Buffer, is_private: bool = True) -> None:
    """Replace `path` by the concatenation of `parts`, as `open_atomically` does."""
    with open_atomically(path, is_private=is_private) as file:
        file.writelines(parts)


@contextmanager
def wait_for_lock(path: Path) -> Iterator[None]:
    """Hold an exclusive lock on the file `path`, which is created if necessary, once it is free."""
    with path.open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def is_directory_locked(directory: Path) -> bool:
    """Return whether a process of this machine holds `lock_directory`. Trying the lock could make it fail."""
    try:
        inode = (directory / "lock").stat().st_ino
    except FileNotFoundError:
        return False
    locks = Path("/proc/locks").read_text().splitlines()
    return any("FLOCK" in line and f":{inode} " in line for line in locks)


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory`, hold it exclusively, and delete temporary files that a crash left in it."""
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise FallowmereError(f"directory {directory} is in use by another process") from None
        for temporary_path in directory.glob(".*.tmp"):
            temporary_path.unlink()
        yield
