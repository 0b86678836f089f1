"""Reads the state directories of earlier releases, which store no replica set or no run spec."""

from contextlib import suppress
from pathlib import Path

from fallowmere.events import read_events
from fallowmere.replication.stored_history import read_stored_history
from fallowmere.replication.witness import get_witness_path, read_peer_names


def list_witnessed_peers(state_directory: Path) -> set[str]:
    """Return replicas that the previous process in `state_directory` has met since the last reboot."""
    return read_peer_names(get_witness_path(state_directory))


def has_committed_alone(state_directory: Path, name: str) -> bool:
    """Return whether the replica `name` was a majority by itself when its latest rounds were committed."""
    records = read_stored_history([state_directory]).records
    if not records:
        return False
    # Format version 1 names the acknowledging replicas in the record, and later versions in an event.
    acknowledgements = {record.round: list(record.replicas) for record in records[-2:] if record.replicas}
    with suppress(OSError, UnicodeDecodeError):
        for event in read_events(state_directory):
            if isinstance(event, dict) and event.get("event") == "round_committed" and event.get("replicas"):
                acknowledgements[event.get("round", -1)] = event["replicas"]
    # A leader that is killed during a commit logs no event for it.
    head_round = records[-1].round
    return acknowledgements.get(head_round, acknowledgements.get(head_round - 1)) == [name]
