"""Binds a state directory to its run's coordinators. A majority of another set may lack committed rounds."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fallowmere.config import RUN_FILE_NAME
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import read_events
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.replication.commit_log import has_records, read_commits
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
    if not stored and len(configured) == 1:
        # A damaged event log must not prevent a start.
        with suppress(OSError, UnicodeDecodeError):
            stored = _read_logged_replicas(state_directory)
    if stored and has_records(state_directory) and not is_forced:
        raise InputError(
            f"{state_directory}: the stored run's coordinators include {', '.join(stored)}, but "
            f"{RUN_FILE_NAME} lists {', '.join(configured)}. That change could lose committed rounds. "
            'Restore the list, or follow "Change the set of coordinators" in docs/recovery.md. '
            "A new run needs an empty state directory"
        )
    write_atomically(path, _encode_names(configured))


def _read_logged_replicas(state_directory: Path) -> list[str]:
    """Return replicas of the stored run, or nothing unless its logs show that it had more than one."""
    last_events = {
        event.get("event"): event for event in read_events(state_directory) if isinstance(event, dict)
    }
    names = last_events.get("round_committed", {}).get("replicas", ())
    if not names:
        # Format version 1 has them in the record, and not in the event.
        with suppress(FallowmereError, msgspec.DecodeError, UnicodeDecodeError, IndexError):
            names = read_commits(state_directory)[0][-1].replicas
    # An only replica has led every round.
    if not names and last_events and last_events.keys().isdisjoint(("term_started", "round_committed")):
        return ["another replica that led it"]
    return sorted(names) if len(names) > 1 else []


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
