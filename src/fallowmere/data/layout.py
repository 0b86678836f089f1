"""Where the tables of a data directory are, and which files they consist of."""

import re
from collections.abc import Iterator
from pathlib import Path

from fallowmere.data.table_formats import DELTA_LOG_NAME, check_plain_directory, list_delta_files
from fallowmere.errors import InputError

TRAIN, VALIDATION, TEST = "train", "validation", "test"
COMPRESSION_SUFFIXES = (".gz", ".bz2", ".zst", ".lz4", ".xz", ".zip")
_TABLE_SUFFIXES = (
    ".parquet",
    *(text + compression for text in (".csv", ".tsv") for compression in ("", *COMPRESSION_SUFFIXES)),
    "",
)
_COPY_SUFFIXES = (".parquet", ".csv", ".tsv", ".txt", ".bak", "~", *COMPRESSION_SUFFIXES)
_FORMAT_SUFFIXES = re.compile(f"({'|'.join(map(re.escape, _COPY_SUFFIXES))})+$")


def find_table(bank_directory: Path, name: str) -> Path | None:
    """Return the file or directory `name`, with any supported suffix, or None if there is none."""
    paths = [path for suffix in _TABLE_SUFFIXES if (path := bank_directory / f"{name}{suffix}").exists()]
    if len(paths) > 1:
        raise InputError(f"both {paths[0]} and {paths[1]} exist; keep one {name} table")
    return paths[0] if paths else None


def require_table(bank_directory: Path, name: str) -> Path:
    """Return the path of a table that must exist."""
    path = find_table(bank_directory, name)
    if path is None:
        raise InputError(f"{bank_directory} has no {name}.parquet, {name}.csv or {name} directory")
    return path


def list_banks(data_directory: Path) -> list[str]:
    """Return the sorted names of the subdirectories that have a train or a validation table."""
    bank_ids = sorted(
        path.name
        for path in data_directory.iterdir()
        if not path.name.startswith(".") and (find_table(path, TRAIN) or find_table(path, VALIDATION))
    )
    if not bank_ids:
        raise InputError(f"{data_directory} has no bank: expected <bank_id>/{TRAIN}.parquet")
    return bank_ids


def list_files(table_path: Path) -> list[Path]:
    """Return each data file of a table once, in natural order: `part.2` precedes `part.10`."""
    try:
        if table_path.is_file():
            return [table_path]
        for parent in table_path.resolve().parents:
            check_plain_directory(parent, table_path)
        paths = sorted(_walk_directory(table_path, {}), key=_get_natural_key)
    except OSError as error:
        raise InputError(f"cannot read {error.filename or table_path}: {error.strerror}") from error
    if not paths:
        raise InputError(f"{table_path} is neither a file nor a directory with data files")
    stems: dict[str, Path] = {}
    for path in paths:
        if (other := stems.setdefault(_FORMAT_SUFFIXES.sub("", str(path)), path)) != path:
            raise InputError(f"{other} and {path} are two forms of one file; keep one")
    return paths


def _walk_directory(directory: Path, visited: dict[Path, Path]) -> Iterator[Path]:
    """Yield the files below `directory`. Unlike `rglob`, this follows links and raises every `OSError`."""
    if (directory / DELTA_LOG_NAME).exists():
        yield from list_delta_files(directory)
        return
    check_plain_directory(directory, directory)
    for path in directory.iterdir():
        # `_SUCCESS` is a marker, but `_month=3` is a partition.
        if path.name.startswith(".") or (path.name.startswith("_") and "=" not in path.name):
            continue
        if (other := visited.setdefault(path.resolve(strict=True), path)) != path:
            raise InputError(f"{other} and {path} are linked, so their rows would be read twice")
        yield from _walk_directory(path, visited) if path.is_dir() else [path]


def _get_natural_key(path: Path) -> tuple[str, str]:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(24), str(path)), str(path)
