"""Where the tables of a data directory are, and which files they consist of."""

import logging
import re
import stat
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

from fallowmere.data.files.table_formats import DELTA_LOG_NAME, check_plain_directory, list_delta_files
from fallowmere.errors import InputError

TABLE_NAMES = TRAIN, VALIDATION, TEST = "train", "validation", "test"
COMPRESSION_SUFFIXES = (".gz", ".bz2", ".zst", ".lz4", ".xz", ".zip")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
SKIPPED_DIRECTORY = "is not used as a bank, because it has no train or validation table"
_TABLE_SUFFIXES = (
    ".parquet",
    *(text + compression for text in (".csv", ".tsv") for compression in ("", *COMPRESSION_SUFFIXES)),
    "",
)
_DATA_SUFFIXES = (
    *(".parquet", ".parq", ".pq", ".csv", ".tsv", ".psv", ".txt", ".dat", *COMPRESSION_SUFFIXES),
    *(".snappy", ".gzip", ".zstd", ".brotli", ".br", ".lz4raw", ".lz4hadoop", ".7z", ".tar", ".tgz"),
    *(".xls", ".xlsx", ".ods", ".json", ".jsonl", ".ndjson", ".orc", ".avro", ".feather", ".arrow"),
)
_COPY_SUFFIXES = (*_DATA_SUFFIXES, ".bak", ".backup", ".old", ".orig", ".copy", ".tmp", "._copying_", "~")
_FORMAT_SUFFIXES = re.compile(f"({'|'.join(map(re.escape, _COPY_SUFFIXES))})+$", re.IGNORECASE)

_logger = logging.getLogger(__name__)


def is_table_name(file_name: str) -> bool:
    """Return whether a file or directory `file_name` in a bank's directory is one of its tables."""
    return any(file_name.lower() == name + suffix for name in TABLE_NAMES for suffix in _TABLE_SUFFIXES)


def list_table_paths(bank_directory: Path, name: str) -> list[Path]:
    """Return the entries `name` of `bank_directory` with a supported suffix, in any letter case."""
    return [path for path in _list_named_paths(bank_directory, name) if is_table_name(path.name)]


def _list_named_paths(bank_directory: Path, name: str) -> list[Path]:
    try:
        return sorted(
            path for path in bank_directory.iterdir() if path.name.lower().partition(".")[0] == name
        )
    except (FileNotFoundError, NotADirectoryError):
        return []
    except OSError as error:
        raise InputError(f"cannot read {bank_directory}: {error.strerror}") from error


def find_table(bank_directory: Path, name: str) -> Path | None:
    """Return the file or directory `name`, with any supported suffix, or None if there is none."""
    paths = list_table_paths(bank_directory, name)
    if len(paths) > 1:
        raise InputError(f"both {paths[0]} and {paths[1]} exist; keep one {name} table")
    if paths:
        _check_link(paths[0])
        return paths[0]
    for path in _list_named_paths(bank_directory, name):
        if path.suffix.lower() in _DATA_SUFFIXES:
            raise InputError(
                f"{path} has no supported suffix; save the table as {name}.parquet, {name}.csv or {name}.tsv"
            )
    return None


def _check_link(path: Path) -> None:
    if path.is_symlink() and not path.exists():
        raise InputError(f"{path} is a broken link to {path.readlink()}")


def require_table(bank_directory: Path, name: str) -> Path:
    """Return the path of a table that must exist."""
    path = find_table(bank_directory, name)
    if path is None:
        raise InputError(f"{bank_directory} has no {name}.parquet, {name}.csv or {name} directory")
    return path


def list_banks(data_directory: Path) -> list[str]:
    """Return the sorted names of the subdirectories that have a table, and warn once about each other one."""
    bank_ids, skipped_paths = scan_data_directory(data_directory)
    for path in skipped_paths:
        _report_skipped_directory(path)
    return bank_ids


@cache
def _report_skipped_directory(path: Path) -> None:
    _logger.warning("warning: %r %s", str(path), SKIPPED_DIRECTORY)


def scan_data_directory(data_directory: Path) -> tuple[list[str], list[Path]]:
    """Return the sorted names of the banks, and the other subdirectories, except for `.NAME` and `_NAME`."""
    bank_ids, skipped_paths = [], []
    for path in sorted(data_directory.iterdir()):
        if _is_hidden(path):
            continue
        if any(list_table_paths(path, name) for name in (TRAIN, VALIDATION)):
            bank_ids.append(path.name)
        elif not path.name.startswith("_"):
            _check_link(path)
            # This raises if the directory has a table with an unsupported suffix.
            if not any(find_table(path, name) for name in (TRAIN, VALIDATION)) and path.is_dir():
                skipped_paths.append(path)
    if not bank_ids:
        raise InputError(f"{data_directory} has no bank: expected <bank_id>/{TRAIN}.parquet")
    return bank_ids, skipped_paths


def _is_hidden(path: Path) -> bool:
    # The root of an ext4 volume has `lost+found`, which only root may read.
    return path.name.startswith(".") or path.name == "lost+found"


def list_files(table_path: Path) -> list[Path]:
    """Return each data file of a table once, in natural order: `part.2` precedes `part.10`."""
    return list(list_file_constants(table_path))


def list_file_constants(table_path: Path) -> dict[Path, dict[str, str | None]]:
    """Return `list_files`, each with the value of each column that the file itself need not store.

    A directory name such as `channel=online` gives one, and so does the log of a Delta Lake table.
    """
    try:
        if table_path.is_file():
            return {table_path: {}}
        if table_path.exists() and not table_path.is_dir():
            raise InputError(f"{table_path} is a pipe or a device; a table must be a file or a directory")
        for parent in table_path.resolve().parents:
            check_plain_directory(parent, table_path)
        constants = dict(_walk_directory(table_path, {}))
    except OSError as error:
        raise InputError(f"cannot read {error.filename or table_path}: {error.strerror}") from error
    paths = sorted(constants, key=_get_natural_key)
    if not paths:
        raise InputError(f"{table_path} is neither a file nor a directory with data files")
    _check_distinct_files(paths)
    return {path: _merge_constants(path.relative_to(table_path), constants[path]) for path in paths}


def _merge_constants(relative_path: Path, logged: dict[str, str | None]) -> dict[str, str | None]:
    pairs = (name.split("=", 1) for name in relative_path.parts[:-1] if "=" in name)
    partition = {unquote(key): None if value == _NULL_PARTITION else unquote(value) for key, value in pairs}
    return partition | {name: value for name, value in logged.items() if value or name not in partition}


def _check_distinct_files(paths: list[Path]) -> None:
    """Raise if two of `paths` differ only in their format, as `march.csv` and `MARCH.zip` do."""
    forms: dict[tuple[Path, str], tuple[Path, str]] = {}
    for path in paths:
        stem = _FORMAT_SUFFIXES.sub("", path.name)
        suffixes = path.name[len(stem) :]
        other, other_suffixes = forms.setdefault((path.parent, stem.casefold()), (path, suffixes))
        if suffixes != other_suffixes:
            raise InputError(f"{other} and {path} are two forms of one file; keep one")


def _walk_directory(
    directory: Path, visited: dict[Path | tuple[int, int], Path]
) -> Iterator[tuple[Path, dict[str, str | None]]]:
    """Yield the files below `directory`. Unlike `rglob`, this follows links and raises every `OSError`."""
    if (directory / DELTA_LOG_NAME).exists():
        yield from list_delta_files(directory).items()
        return
    check_plain_directory(directory, directory)
    for path in directory.iterdir():
        # `_SUCCESS` and `day=1_$folder$` are markers, but `_month=3` is a partition.
        is_marker = (path.name.startswith("_") and "=" not in path.name) or path.name.endswith("_$folder$")
        if is_marker or _is_hidden(path):
            continue
        status = path.stat()
        is_hard_link = stat.S_ISREG(status.st_mode) and status.st_nlink > 1 and status.st_size > 0
        key = (status.st_dev, status.st_ino) if is_hard_link else path.resolve()
        if (other := visited.setdefault(key, path)) != path:
            raise InputError(f"{other} and {path} are linked, so their rows would be read twice")
        if stat.S_ISDIR(status.st_mode):
            yield from _walk_directory(path, visited)
        elif stat.S_ISREG(status.st_mode):
            yield path, {}
        else:
            raise InputError(f"{path} is a pipe or a device; a table must consist of regular files")


def _get_natural_key(path: Path) -> tuple[str, str]:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(24), str(path)), str(path)
