"""One version of a table: its files, and what tells whether they are still the same."""

import os
from collections.abc import Collection, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from fallowmere.data.files.format_declaration import TableFormat, load_table_format
from fallowmere.data.files.interruption import check_interruption
from fallowmere.data.files.layout import list_file_constants, list_table_paths
from fallowmere.errors import FallowmereError, InputError
from fallowmere.hashing import compute_digest

_BLOCK_BYTES = 1 << 18

# The inode and the size of each file of a table.
FileSizes = tuple[tuple[int, int], ...]


class TableChangedError(FallowmereError):
    """A table is being written. Another attempt may succeed."""


class FileVersion(NamedTuple):
    """The metadata that every write changes. Unlike mtime, ctime also changes under `cp -p`.

    `ctime_ns` is from the clock of the file server, so it may be compared only with another file's.
    """

    path: Path
    size: int
    inode: int
    ctime_ns: int


@dataclass(frozen=True)
class TableSnapshot:
    """The files of the table at `path` at one moment. An absent table has none.

    Attributes:
        constants: As `list_file_constants` returns them.
        ignores_other_files: Whether the snapshot stays valid when the table gets or loses other files.
        passed_checks: The keys of the checks of whole files that readers need not repeat.
    """

    path: Path
    files: tuple[FileVersion, ...]
    constants: Mapping[Path, Mapping[str, str | None]]
    table_format: TableFormat = field(default_factory=TableFormat)
    ignores_other_files: bool = False
    passed_checks: set[Hashable] = field(default_factory=set, compare=False)

    @cached_property
    def signature(self) -> str:
        """A value that every write changes. Manifests and heads store it."""
        files = [(str(path.relative_to(self.path)), *metadata) for path, *metadata in self.files]
        return self._hash_with_format(files)

    @property
    def last_write_ns(self) -> int:
        """The latest `FileVersion.ctime_ns`."""
        return max((file.ctime_ns for file in self.files), default=0)

    @property
    def file_sizes(self) -> FileSizes:
        """What `extends` needs of an earlier version."""
        return tuple((file.inode, file.size) for file in self.files)

    def extends(self, earlier_sizes: FileSizes) -> bool:
        """Return whether every file of an earlier version is still there, and no smaller."""
        sizes = dict(self.file_sizes)
        return all(sizes.get(inode, -1) >= size for inode, size in earlier_sizes)

    def compute_prefix_digest(self, earlier_sizes: FileSizes) -> str:
        """Return `compute_digest` of an earlier version if bytes and files were only appended to it."""
        sizes = dict(earlier_sizes)
        files = tuple(file._replace(size=sizes[file.inode]) for file in self.files if file.inode in sizes)
        return replace(self, files=files).compute_digest()

    def select_files(self, files: Collection[FileVersion]) -> "TableSnapshot":
        """Return the snapshot of only `files`, which ignores all others."""
        selected = tuple(filter(set(files).__contains__, self.files))
        return replace(self, files=selected, ignores_other_files=True)

    def ignore_other_files(self) -> "TableSnapshot":
        """Return this version, with `ignores_other_files`."""
        return replace(self, ignores_other_files=True)

    def is_current(self) -> bool:
        """Return whether the table is still this version."""
        if not self.files:
            return not list_table_paths(self.path.parent, self.path.name)
        try:
            if self.ignores_other_files:
                return _read_versions(file.path for file in self.files) == self.files
            return take_snapshot(self.path).signature == self.signature
        except InputError:
            return False

    def verify(self) -> None:
        """Raise `TableChangedError` unless `is_current`. Call this before a result is published."""
        if not self.is_current():
            raise TableChangedError(f"{self.path} changed while it was read")

    def compute_digest(self) -> str:
        """Return the digest of the table's bytes, partition names and format. A copy has the same."""
        return self.combine_digests([hash_prefixes(file, [file.size])[0] for file in self.files])

    def combine_digests(self, file_digests: Sequence[str]) -> str:
        """Return `compute_digest`, given the digest of each file."""
        directories = (file.path.relative_to(self.path).parts[:-1] for file in self.files)
        return self._hash_with_format(list(zip(directories, file_digests, strict=True)))

    def hash_context(self, path: Path, *values: object) -> str:
        """Return the digest of `values`, and of all outside the file `path` that determines its rows."""
        return self._hash_with_format([sorted(self.constants[path].items()), *values])

    def _hash_with_format(self, files: Sequence[object]) -> str:
        """An undeclared format adds nothing, so that stored signatures and digests stay valid."""
        is_declared = self.table_format != TableFormat()
        return compute_digest(ascii(files).encode(), msgspec.json.encode(self.table_format) * is_declared)


def take_snapshot(table: Path | TableSnapshot) -> TableSnapshot:
    """Return the present version of `table`, or `table` itself if it is a snapshot."""
    if isinstance(table, TableSnapshot):
        return table
    constants = list_file_constants(table)
    return TableSnapshot(table, _read_versions(constants), constants, load_table_format(table))


def _read_versions(paths: Iterable[Path]) -> tuple[FileVersion, ...]:
    try:
        return tuple(map(_read_version, paths))
    except OSError as error:
        raise InputError(f"cannot read {error.filename}: {error.strerror}") from error


def _read_version(path: Path) -> FileVersion:
    # NFS answers `stat` from a cache for up to a minute, but asks the server at each `open`; see nfs(5).
    with path.open("rb", buffering=0) as file:
        status = os.fstat(file.fileno())
    return FileVersion(path, status.st_size, status.st_ino, status.st_ctime_ns)


def hash_prefixes(version: FileVersion, sizes: Sequence[int]) -> list[str]:
    """Return the digest of the first bytes of a file for each of `sizes`, in one pass."""
    hasher, digests, position = blake3(), {}, 0
    try:
        with version.path.open("rb", buffering=0) as file:
            for size in sorted(sizes):
                while position < size and (block := file.read(min(_BLOCK_BYTES, size - position))):
                    check_interruption()
                    hasher.update(block)
                    position += len(block)
                digests[size] = hasher.hexdigest()
    except OSError as error:
        raise InputError(f"cannot read {version.path}: {error.strerror}") from error
    return [digests[size] for size in sizes]
