"""Two identities of a table: a signature of its files' metadata, and a digest of their content."""

from pathlib import Path

from blake3 import blake3

from fallowmere.data.layout import find_table, list_files
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest


def compute_table_signature(table_path: Path, max_ctime_ns: int | None = None) -> str:
    """Return a value that every write changes. Unlike mtime, ctime also changes under `cp -p`."""
    try:
        statuses = {
            str(path.relative_to(table_path)): path.stat() for path in list_files(table_path, max_ctime_ns)
        }
    except OSError as error:
        raise InputError(f"cannot read {error.filename}: {error.strerror}") from error
    files = [(name, status.st_size, status.st_ino, status.st_ctime_ns) for name, status in statuses.items()]
    return compute_digest(ascii(files).encode())


def find_table_ctime(bank_directory: Path, name: str) -> int:
    """Return the time of the last write to the table `name` in nanoseconds, or 0 if it cannot be listed.

    An absent table may have been deleted only to be written again, which changed `bank_directory`.
    """
    try:
        path = find_table(bank_directory, name)
        paths = (path, *list_files(path)) if path else (bank_directory,)
        return max(file.stat().st_ctime_ns for file in paths)
    except (InputError, OSError):
        return 0


def compute_table_digest(table_path: Path, max_ctime_ns: int | None = None) -> str:
    """Return the digest of every byte of a table and of its partition names. A copy has the same digest."""
    files = []
    for path in list_files(table_path, max_ctime_ns):
        hasher = blake3()
        try:
            with path.open("rb") as file:
                while block := file.read(1 << 20):
                    hasher.update(block)
        except OSError as error:
            raise InputError(f"cannot read {path}: {error.strerror}") from error
        files.append((path.relative_to(table_path).parts[:-1], hasher.hexdigest()))
    return compute_digest(ascii(files).encode())
