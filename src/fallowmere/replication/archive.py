"""Keeps a copy of a state directory whose history its replica is about to abandon. Blocking I/O."""

import os
import shutil
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from fallowmere.events import log_event
from fallowmere.files import sync_directory, write_atomically
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME
from fallowmere.replication.mirror import MIRROR_FILE_NAME, STAGED_FILE_NAME, Mirror

ARCHIVE_DIRECTORY_NAME = "abandoned"
_INCOMPLETE_NAME = ".incomplete"
# Without these files, a restored directory would not know its coordinators, nor that it is a copy.
_METADATA_PATTERNS = ("[!.]*.json", "*.verified")


def write_archive(state_directory: Path, mirror: Mirror, digests: Iterable[str]) -> None:
    """Durably copy `state_directory` to the next `abandoned/<number>`. Of the blobs, it keeps `digests`."""
    parent = state_directory / ARCHIVE_DIRECTORY_NAME
    directory = parent / _INCOMPLETE_NAME
    with suppress(FileNotFoundError):
        shutil.rmtree(directory)
    (directory / BLOB_DIRECTORY_NAME).mkdir(parents=True)
    for digest in digests:
        with suppress(FileNotFoundError):
            _link_file(
                state_directory / BLOB_DIRECTORY_NAME / digest, directory / BLOB_DIRECTORY_NAME / digest
            )
    sync_directory(directory / BLOB_DIRECTORY_NAME)
    mirror.copy_database(directory / MIRROR_FILE_NAME)
    metadata_names = [path.name for pattern in _METADATA_PATTERNS for path in state_directory.glob(pattern)]
    for name in (STAGED_FILE_NAME, COMMIT_FILE_NAME, *metadata_names):
        write_atomically(directory / name, (state_directory / name).read_bytes())
    number = max((int(path.name) for path in parent.iterdir() if path.name.isdecimal()), default=0) + 1
    path = directory.rename(parent / str(number))
    sync_directory(parent)
    sync_directory(state_directory)
    log_event("history_archived", directory=str(path))


def _link_file(source: Path, destination: Path) -> None:
    try:
        os.link(source, destination)
    except OSError:
        # The file system has no hard links, or `blobs/` is on another one.
        write_atomically(destination, source.read_bytes())
