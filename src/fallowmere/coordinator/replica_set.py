"""Binds a state directory to its run's coordinators. A majority of another set may lack committed rounds."""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from fallowmere.config import RUN_FILE_NAME
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.replication.commit_log import has_records
from fallowmere.replication.witness import get_witness_path, read_peer_names

REPLICA_SET_FILE_NAME = "replicas.json"


def bind_replica_set(state_directory: Path, names: Iterable[str], is_forced: bool) -> None:
    """Record `names` in `state_directory`. Unless `is_forced`, refuse rounds that another set committed."""
    path, configured = state_directory / REPLICA_SET_FILE_NAME, sorted(names)
    stored = _read_names(path)
    if stored == configured:
        return
    # Without a witness, all configured replicas must meet, and any three of five have every round.
    stored = stored or sorted(read_peer_names(get_witness_path(state_directory)).difference(configured))
    if stored and has_records(state_directory) and not is_forced:
        raise InputError(
            f"{state_directory}: the stored run's coordinators include {', '.join(stored)}, but "
            f"{RUN_FILE_NAME} lists {', '.join(configured)}. That change could lose committed rounds. "
            'Restore the list, or follow "Change the set of coordinators" in docs/recovery.md. '
            "A new run needs an empty state directory"
        )
    write_atomically(path, _encode_names(configured))


def _encode_names(names: list[str]) -> bytes:
    return msgspec.json.encode((names, compute_digest(msgspec.json.encode(names))))


def _read_names(path: Path) -> list[str] | None:
    """Return None if the file is damaged, or if an earlier release wrote the directory."""
    try:
        content = path.read_bytes()
        names, _ = msgspec.json.decode(content, type=tuple[list[str], str])
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None
    return names if content == _encode_names(names) else None
