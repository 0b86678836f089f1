"""Directories whose metadata says which files are current. Delta Lake is read; others are refused."""

import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote

import msgspec

from fallowmere.errors import InputError

DELTA_LOG_NAME = "_delta_log"
_ADVICE = "export its current rows as plain Parquet or CSV"
_HIVE_DIRECTORY = r"base_\d{7}(_v\d+)?|(delete_)?delta_\d{7}_\d+(_.*)?"
_CHECKPOINT_COLUMNS = (
    *("add.path", "add.partitionValues", "add.deletionVector.storageType", "sidecar.path"),
    *("metaData.configuration", "metaData.schemaString", "metaData.partitionColumns"),
)


class _TableFormat(NamedTuple):
    """A format with a file that matches the glob `metadata_glob`, and whose name matches `metadata_name`.

    Its data files are in the subdirectories whose names match `data_name`.
    """

    description: str
    metadata_glob: str
    metadata_name: str = ".*"
    data_name: str = ".*"


_TABLE_FORMATS = (
    _TableFormat("a Delta Lake table", DELTA_LOG_NAME),
    _TableFormat("an Iceberg table", "metadata/*.metadata.json*", r"v?\d+[-.].*", r"data|metadata|.*=.*"),
    _TableFormat("a Hudi table", ".hoodie"),
    _TableFormat("a Paimon table", "snapshot/snapshot-*", r"snapshot-\d+", r"bucket-.*|.*=.*"),
    _TableFormat("a transactional Hive table", "*_" + "[0-9]" * 7 + "*", _HIVE_DIRECTORY, _HIVE_DIRECTORY),
    _TableFormat("the output of a Spark stream", "_spark_metadata"),
)


class _Commit(msgspec.Struct):
    """The content of a `_committed_ID` file, which Databricks writes."""

    added: list[str] | None = None
    removed: list[str] = []


def check_plain_directory(directory: Path, table_path: Path) -> None:
    """Raise if `directory`, which is or contains `table_path`, may hold superseded or uncommitted files."""
    child_name = None if directory == table_path else table_path.resolve().relative_to(directory).parts[0]
    for description, metadata_glob, metadata_name, data_name in _TABLE_FORMATS:
        if (child_name is None or re.fullmatch(data_name, child_name)) and any(
            re.fullmatch(metadata_name, path.name) for path in directory.glob(metadata_glob)
        ):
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
    _check_commits(directory)


def _check_commits(directory: Path) -> None:
    """Raise unless the files of each job in `directory` are exactly those that its commit lists."""
    commits = {}
    for path in directory.glob("_committed_*"):
        # A job that has nothing to list may leave an empty marker.
        with suppress(msgspec.DecodeError):
            commits[path] = msgspec.json.decode(path.read_bytes(), type=_Commit)
    names = {path.name for path in directory.iterdir()} if commits else set()
    removed = {name for commit in commits.values() for name in commit.removed}
    for path, commit in commits.items():
        for name in names.intersection(commit.removed):
            raise InputError(f"{path} marks {name} as superseded, but it still exists; {_ADVICE}")
        if commit.added is None:
            continue
        for name in set(commit.added) - removed - names:
            raise InputError(f"{path} lists {name}, which is missing; restore it, or delete {path.name}")
        job_infix = f"-tid-{path.name.removeprefix('_committed_')}-"
        for name in names.difference(commit.added):
            if job_infix in name and not name.startswith("."):
                raise InputError(f"{path} does not list {name}, so it is from a failed task; delete it")


def list_delta_files(directory: Path) -> dict[Path, dict[str, str | None]]:
    """Return the data files of the latest version of the Delta Lake table in `directory`.

    Each has its partition values, and null for every other column, which a file that is older than it lacks.
    """
    files: dict[tuple[str, bool], dict[str, str | None]] = {}
    metadata: dict[str, Any] = {}
    try:
        for action in _read_delta_actions(directory / DELTA_LOG_NAME):
            metadata = action.get("metaData") or metadata
            if file := action.get("add") or action.get("remove"):
                key = unquote(file["path"]), bool((file.get("deletionVector") or {}).get("storageType"))
                if action.get("add"):
                    values = dict(file.get("partitionValues") or {})
                    files[key] = {name: str(value) if value else None for name, value in values.items()}
                else:
                    files.pop(key, None)
        configuration = dict(metadata.get("configuration") or {})
        fields = msgspec.json.decode(metadata.get("schemaString") or "{}").get("fields", [])
        partition_names = metadata.get("partitionColumns") or []
        nulls = dict.fromkeys(str(field["name"]) for field in fields if field["name"] not in partition_names)
    except (ValueError, KeyError, TypeError, AttributeError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {directory / DELTA_LOG_NAME}: {error!r}") from error
    for feature, is_used in {
        "deletion vectors": any(has_deletions for _, has_deletions in files),
        "column mapping": configuration.get("delta.columnMapping.mode", "none") != "none",
        "files outside its directory": any(re.match(r"/|\w+:|(.*/)?\.\./", name) for name, _ in files),
    }.items():
        if is_used:
            raise InputError(f"the Delta Lake table {directory} uses {feature}; {_ADVICE}")
    return {directory / name: nulls | values for (name, _), values in files.items()}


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

        # The statistics of a file can hold dates that Python cannot represent.
        for action in pq.ParquetFile(path.absolute()).read(_CHECKPOINT_COLUMNS).to_pylist():
            if action.get("sidecar"):
                raise InputError(f"the checkpoint {path} has sidecar files; {_ADVICE}")
            yield action | {"remove": None}
    for version in range(checkpoint_version + 1, last_version + 1):
        lines = (log_directory / f"{version:020}.json").read_bytes()
        actions = msgspec.json.Decoder(dict[str, Any]).decode_lines(lines)
        yield from sorted(actions, key=lambda action: "add" in action)
