"""A bank's exports: `MODELS/NAME/versions/NUMBER-DIGEST/`, and the link `MODELS/NAME/current`."""

import hashlib
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from blake3 import blake3

from fallowmere.checked_files import add_json_digest, read_checked_json
from fallowmere.errors import InputError
from fallowmere.files import FileSignature, read_file_signature, sync_directory, write_atomically
from fallowmere.hashing import compute_digest

CURRENT_LINK_NAME = "current"
VERSIONS_DIRECTORY_NAME = "versions"
VERSION_FILE_NAME = "version.json"
# The exports of a model that were current most recently. An earlier one is written again from its head.
MAX_EXPORT_COUNT = 10

_STAGING_DIRECTORY_NAME = ".staging"


class VersionRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The content of `version.json`.

    Attributes:
        model: The digest of the committed model.
        files: The digest of each file of the export.
    """

    format_version: Literal[1] = 1
    name: str
    number: int
    run: str
    model: str
    bank: str
    alert_rate: float | None = None
    files: dict[str, str] = {}

    @property
    def label(self) -> str:
        """The number and a digest of the files, which also tells two heads of one version apart."""
        return f"{self.number}-{compute_digest(msgspec.json.encode(self, order='deterministic'))[:8]}"

    def is_version(self, other: "VersionRecord") -> bool:
        """Return whether only the files differ. After a restore, a number may be used again."""
        return msgspec.structs.replace(self, files={}) == msgspec.structs.replace(other, files={})


class StoredVersion(NamedTuple):
    """An export and its record."""

    directory: Path
    record: VersionRecord

    def is_intact(self) -> bool:
        """Return whether every file is as it was written."""
        try:
            return all(_hash_file(self.directory / name) == item for name, item in self.record.files.items())
        except OSError:
            return False

    def read_file_signatures(self) -> list[FileSignature]:
        """Return what a write, replacement or deletion of one of the files changes."""
        return [read_file_signature(self.directory / name) for name in self.record.files]


def read_version(directory: Path) -> StoredVersion | None:
    """Return the version in `directory`, or None if that has no intact `version.json`."""
    directory = directory.resolve()
    with suppress(OSError, InputError, msgspec.DecodeError):
        content = read_checked_json(directory / VERSION_FILE_NAME)
        return StoredVersion(directory, msgspec.json.decode(content, type=VersionRecord))
    return None


class ModelStore:
    """The exports of the model `name`. Only one process may write to them."""

    def __init__(self, models_directory: Path, name: str) -> None:
        self.current_path = models_directory / name / CURRENT_LINK_NAME
        self._versions_directory = models_directory / name / VERSIONS_DIRECTORY_NAME
        self._staging_directory = self._versions_directory / _STAGING_DIRECTORY_NAME

    def read_current(self) -> StoredVersion | None:
        """Return the version to which `current` leads."""
        return read_version(self.current_path)

    def list_versions(self) -> list[StoredVersion]:
        """Return the stored versions, the one that was current most recently first."""
        return list(filter(None, map(read_version, self._list_directories())))

    def find_version(self, record: VersionRecord) -> StoredVersion | None:
        """Return the latest export of the version of `record`, if that is intact."""
        version = next((item for item in self.list_versions() if item.record.is_version(record)), None)
        return version if version and version.is_intact() else None

    def create_staging_directory(self) -> Path:
        """Return an empty directory for the files that `add_version` takes."""
        shutil.rmtree(self._staging_directory, ignore_errors=True)
        self._staging_directory.mkdir(parents=True)
        return self._staging_directory

    def add_version(self, record: VersionRecord) -> StoredVersion:
        """Store the durable files of the staging directory as the version `record`."""
        files = {path.name: _hash_file(path) for path in self._staging_directory.iterdir()}
        record = msgspec.structs.replace(record, files=files)
        content = add_json_digest(msgspec.json.encode(record))
        write_atomically(self._staging_directory / VERSION_FILE_NAME, content, is_private=False)
        directory = self._versions_directory / record.label
        if directory.exists():
            # The same export, perhaps damaged. `current` may lead there, so the directory stays.
            for path in self._staging_directory.iterdir():
                path.replace(directory / path.name)
            sync_directory(directory)
        else:
            self._staging_directory.rename(directory)
        sync_directory(self._versions_directory)
        return StoredVersion(directory.resolve(), record)

    def switch_current(self, version: StoredVersion) -> None:
        """Make `current` lead to `version` with one rename, and delete the exports past MAX_EXPORT_COUNT."""
        if self.current_path.exists() and not self.current_path.is_symlink():
            raise InputError(f"{self.current_path} is not a link that the client has made; move it away")
        # The order of the directories must not depend on the wall clock.
        latest_ns = max(path.stat().st_mtime_ns for path in self._list_directories())
        os.utime(version.directory, ns=(latest_ns + 10**9,) * 2)
        temporary_path = self.current_path.with_name(f".{CURRENT_LINK_NAME}.tmp")
        temporary_path.unlink(missing_ok=True)
        temporary_path.symlink_to(Path(VERSIONS_DIRECTORY_NAME, version.directory.name))
        temporary_path.replace(self.current_path)
        sync_directory(self.current_path.parent)
        for directory in self._list_directories()[MAX_EXPORT_COUNT:]:
            if directory.name != version.directory.name:
                shutil.rmtree(directory)

    def _list_directories(self) -> list[Path]:
        paths = self._versions_directory.glob("[0-9]*-" + 8 * "[0-9a-f]")
        return sorted(paths, key=lambda path: -path.stat().st_mtime_ns)


def _hash_file(path: Path) -> str:
    with path.open("rb", buffering=0) as file:
        return hashlib.file_digest(file, blake3).hexdigest()  # type: ignore[type-var]
