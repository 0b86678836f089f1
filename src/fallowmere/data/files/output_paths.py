"""Checks that a file which the user names as an output is none of the command's inputs."""

import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from fallowmere.data.files.layout import TABLE_NAMES, is_table_name, list_table_paths
from fallowmere.errors import InputError
from fallowmere.files import resolve_output_path


def check_output_path(output_path: Path, input_paths: Iterable[Path]) -> None:
    """Raise unless `output_path` is a regular or new file, and neither is nor lies in one of `input_paths`.

    Links are followed, also those inside an input directory.
    """
    target = resolve_output_path(output_path)
    identities = {_identify_file(path) for path in (target, *target.parents)}
    for input_path in input_paths:
        if not identities.isdisjoint(_walk_identities(input_path, set())):
            raise InputError(
                f"the output {output_path} would overwrite or become part of the input {input_path}"
            )


def check_outside_tables(output_path: Path, bank_directory: Path) -> None:
    """Raise if `output_path` would overwrite, extend or be taken for a table in `bank_directory`."""
    tables = [path for name in TABLE_NAMES for path in list_table_paths(bank_directory, name)]
    check_output_path(output_path, tables)
    for path in (output_path, resolve_output_path(output_path)):
        tables = [part for part in (path, *path.parents) if is_table_name(part.name)]
        if _identify_file(bank_directory) in {_identify_file(table.parent) for table in tables}:
            raise InputError(f"the output {output_path} would become a table of the bank in {bank_directory}")


def check_replaced_file(output_path: Path, directories: Iterable[Path], prefixes: tuple[bytes, ...]) -> None:
    """Raise if `output_path` is an existing file in one of `directories`, other than an earlier output.

    An earlier output is empty, or starts with one of `prefixes`.
    """
    target = resolve_output_path(output_path)
    if target.exists():
        with target.open("rb") as file:
            start = file.read(max(map(len, prefixes)))
        if start and not start.startswith(prefixes):
            check_output_path(output_path, directories)


def _identify_file(path: Path) -> tuple[int, int] | str:
    """Return the device and the inode of `path`, or its resolved name if it does not exist."""
    try:
        status = path.stat()
    except OSError:
        return os.path.realpath(path)
    return status.st_dev, status.st_ino


def _walk_identities(path: Path, visited: set[tuple[int, int] | str]) -> Iterator[tuple[int, int] | str]:
    if (identity := _identify_file(path)) not in visited:
        visited.add(identity)
        yield identity
        if path.is_dir() and os.access(path, os.R_OK | os.X_OK):
            for child in path.iterdir():
                yield from _walk_identities(child, visited)
