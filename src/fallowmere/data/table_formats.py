"""Directories whose metadata says which files are current. Delta Lake is read; others are refused."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import msgspec

from fallowmere.errors import InputError

DELTA_LOG_NAME = "_delta_log"
_ADVICE = "export its current rows as plain Parquet or CSV"
_METADATA_PATTERNS = {
    DELTA_LOG_NAME: "a Delta Lake table",
    "metadata/*.metadata.json*": "an Iceberg table",
    ".hoodie": "a Hudi table",
    "snapshot/snapshot-[0-9]*": "a Paimon table",
    "delta_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]_[0-9]*": "a transactional Hive table",
    "_spark_metadata": "the output of a Spark stream",
}


def check_plain_directory(directory: Path, table_path: Path) -> None:
    """Raise if `directory`, which is or contains `table_path`, may hold superseded or uncommitted files."""
    for pattern, description in _METADATA_PATTERNS.items():
        if any(directory.glob(pattern)):
            subject = directory if directory == table_path else f"{table_path} is part of {directory}, which"
            raise InputError(f"{subject} is {description} and may hold superseded files; {_ADVICE}")
    if directory != table_path:
        return
    if any(path.is_file() for path in directory.glob("_temporary/**/*")):
        raise InputError(f"{directory} has files in _temporary: the job that writes it has not finished")
    for path in directory.glob("_started_*"):
        if not path.with_name(path.name.replace("_started_", "_committed_")).exists():
            raise InputError(
                f"{path} has no _committed_ file: the job that writes the table has not finished"
            )
    for path in directory.glob("_committed_*"):
        removed = path.read_text(errors="replace").partition('"removed"')[2].partition("]")[0]
        for name in re.findall(r'"([^"]+)"', removed):
            if (directory / name).exists():
                raise InputError(f"{path} marks {name} as superseded, but it still exists; {_ADVICE}")


def list_delta_files(directory: Path) -> list[Path]:
    """Return the data files of the latest version of the Delta Lake table in `directory`."""
    files: dict[tuple[str, bool], Path] = {}
    configuration: dict[str, str] = {}
    try:
        for action in _read_delta_actions(directory / DELTA_LOG_NAME):
            if metadata := action.get("metaData"):
                configuration = dict(metadata.get("configuration") or {})
            if file := action.get("add") or action.get("remove"):
                key = unquote(file["path"]), bool((file.get("deletionVector") or {}).get("storageType"))
                if action.get("add"):
                    files[key] = directory / key[0]
                else:
                    files.pop(key, None)
    except (ValueError, KeyError, TypeError, AttributeError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {directory / DELTA_LOG_NAME}: {error!r}") from error
    for feature, is_used in {
        "deletion vectors": any(has_deletions for _, has_deletions in files),
        "column mapping": configuration.get("delta.columnMapping.mode", "none") != "none",
        "files outside its directory": any(re.match(r"/|\w+:|(.*/)?\.\./", name) for name, _ in files),
    }.items():
        if is_used:
            raise InputError(f"the Delta Lake table {directory} uses {feature}; {_ADVICE}")
    return list(files.values())


def _read_delta_actions(log_directory: Path) -> Iterator[dict[str, Any]]:
    """Yield the actions of the latest complete checkpoint and of each later commit, removals first."""
    checkpoints: dict[tuple[int, int], list[Path]] = {}
    last_version = 0
    for path in log_directory.iterdir():
        if match := re.fullmatch(r"(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10}))?\.parquet", path.name):
            checkpoints.setdefault((int(match[1]), int(match[2] or 1)), []).append(path)
        if re.match(r"\d{20}\.(json$|checkpoint)", path.name):
            last_version = max(last_version, int(path.name[:20]))
    complete = {version: paths for (version, count), paths in checkpoints.items() if len(paths) == count}
    checkpoint_version = max(complete, default=-1)
    for path in complete.get(checkpoint_version, []):
        # Imported here so that listing any other table does not load Arrow.
        import pyarrow.parquet as pq

        for action in pq.ParquetFile(path.absolute()).read().to_pylist():
            if action.get("sidecar"):
                raise InputError(f"the checkpoint {path} has sidecar files; {_ADVICE}")
            yield action | {"remove": None}
    for version in range(checkpoint_version + 1, last_version + 1):
        lines = (log_directory / f"{version:020}.json").read_bytes()
        actions = msgspec.json.Decoder(dict[str, Any]).decode_lines(lines)
        yield from sorted(actions, key=lambda action: "add" in action)
