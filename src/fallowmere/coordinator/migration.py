"""Reads the state directories of earlier releases, which store no replica set or no run spec."""

import asyncio
import re
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace
from safetensors import SafetensorError, safe_open

from fallowmere.bilevel.problem import ENCODER
from fallowmere.config import RunConfig
from fallowmere.events import read_events
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import (
    FIXED_COHORT_FORMAT_VERSION,
    Policy,
    apply_fixed_cohort,
    apply_version_one_cohort,
)
from fallowmere.replication.replica import Replica
from fallowmere.replication.stored_history import read_stored_history
from fallowmere.replication.witness import get_witness_path, read_peer_names
from fallowmere.runs.migration import describe_model_differences, describe_record_differences
from fallowmere.runs.spec import RunSpec
from fallowmere.training.warm_start import PARAMETERS_PREFIX

_GATE_REASON_PATTERN = re.compile(
    r"(?P<count>[0-9]+) replicas? reachable, [^;]*; waiting for (?P<names>[^;]+).*"
)


def list_witnessed_peers(state_directory: Path) -> set[str]:
    """Return replicas that the previous process in `state_directory` has met since the last reboot."""
    return read_peer_names(get_witness_path(state_directory))


def count_logged_replicas(state_directory: Path) -> int:
    """Return how many coordinators the logs in `state_directory` show. Their number was once unlimited."""
    records = read_stored_history([state_directory]).records
    # The shortest list of acknowledging replicas is taken for a bare majority.
    majority_sizes = [len(record.replicas) for record in records if record.replicas]
    gate_count = 0
    with suppress(OSError, UnicodeDecodeError):
        for event in read_events(state_directory):
            if not isinstance(event, dict):
                continue
            if event.get("event") == "round_committed" and event.get("replicas"):
                majority_sizes.append(len(event["replicas"]))
            # Every start logs this before it reaches a peer.
            elif match := _GATE_REASON_PATTERN.fullmatch(str(event.get("reason"))):
                gate_count = max(gate_count, int(match["count"]) + len(match["names"].split(", ")))
    return gate_count or 2 * min(majority_sizes, default=1) - 1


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


def import_policy(run: RunConfig, first_record: CommitRecord) -> Policy:
    """Return the policy of `run`, with the default cohort size of the release that wrote `first_record`."""
    if first_record.format_version == 1:
        run = replace(run, rounds=apply_version_one_cohort(run.rounds, len(run.banks)))
    elif first_record.format_version <= FIXED_COHORT_FORMAT_VERSION:
        run = replace(run, rounds=apply_fixed_cohort(run.rounds, len(run.banks)))
    return run.get_policy()


async def describe_imported_differences(
    replica: Replica, first_record: CommitRecord, head: CommitRecord, spec: RunSpec
) -> str:
    """Return how the run of `head`, which has no spec yet, differs from `spec`, or ``""``."""
    if not first_record.settings and head.model:
        return describe_model_differences(await replica.get_blob(head.model), spec)
    differences = describe_record_differences(first_record, head.job, spec)
    if differences or first_record.settings or (path := spec.training.warm_start) is None:
        return differences
    # The records of an unfinished run before format version 3 do not name the warm start. Round 0 holds it.
    encoder = await asyncio.to_thread(_read_encoder, path)
    if encoder is None or not replica.is_committed_blob(first_record.state):
        return ""
    if encoder in bytes(await replica.get_blob(first_record.state)):
        return ""
    return (
        f"round 0 has another model than the file {path!r} of training.warm_start (if a later export has "
        "overwritten that file, move it away: the run no longer needs it)"
    )


def _read_encoder(path: str) -> bytes | None:
    with suppress(OSError, SafetensorError), safe_open(path, framework="numpy") as file:
        return bytes(file.get_tensor(PARAMETERS_PREFIX + ENCODER).tobytes())
    return None
