"""Promise 1: a round is stored on a majority before it is committed, and never lost or rewritten."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from fallowmere.audit.chain import Chain
from fallowmere.audit.event_logs import LeaderBehind, NodeLog, Notice, get_committed_round
from fallowmere.audit.files import BLOB_DIRECTORY_NAME, STAGED_FILE_NAME, read_expired_rounds, read_verified
from fallowmere.audit.leaders import LeaderEvidence
from fallowmere.audit.report import Findings
from fallowmere.audit.settings_history import SettingsHistory
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import is_final_round
from fallowmere.runs.spec import find_committed_spec

# 8324d74, whose records have an earlier format, expired runs without a write.
_MIN_EXPIRY_FORMAT_VERSION = 6


def check_commits(chain: Chain, leaders: LeaderEvidence, findings: Findings) -> None:
    """Check that every acknowledged commit is in the history."""
    findings.checked["merged rounds"] += len(chain.records[1:])
    for commit in leaders.commits:
        if commit.round >= len(chain.records):
            findings.add_absence(
                f"round {commit.round} was committed, but no replica has its record",
                is_evidence_complete=chain.is_complete,
            )
        elif chain.records[commit.round].state != commit.state:
            findings.add_violation(f"round {commit.round} was committed with another state, {commit.state}")


def check_seen_rounds(chain: Chain, bank: str, log: NodeLog, findings: Findings) -> None:
    """Check that the rounds in the `log` of `bank` still exist. A restore rolls back all leader logs."""
    events = [event for process in log.processes for event in process.events]
    if loss := next((event for event in events if isinstance(event, LeaderBehind)), None):
        findings.add_violation(
            f"the coordinators went back to round {loss.round} after {bank} had seen round "
            f"{loss.highest_round}, as after a restore or a forced recovery"
        )
    if any(
        isinstance(event, Notice) and get_committed_round(event) >= len(chain.records) for event in events
    ):
        findings.add_gap(
            "whether the rounds that only these banks have seen were lost or never committed",
            bank,
            is_essential=True,
        )


def is_finished_run(records: Sequence[CommitRecord], round_count: int | None) -> bool:
    """Return whether `records` end with a final model, and not with an interim version or without a model.

    Only the first model of a run that began without `rounds.count` can be an interim version.
    """
    if not records or (head := records[-1]).model is None:
        return False
    spec = find_committed_spec(records)
    if spec is None or spec.rounds.count is not None or any(record.model for record in records[:-1]):
        return True
    return any(is_final_round(count, head.round, head.metrics) for count in (None, round_count))


def _may_have_expired(
    chain: Chain, replica_directories: Mapping[str, Path], settings: SettingsHistory, round_count: int | None
) -> bool:
    """Return whether a write has expired the run, or the settings allow it and the mirrors cannot tell."""
    head = chain.records[-1]
    expiries = [
        rounds for rounds in map(read_expired_rounds, replica_directories.values()) if rounds is not None
    ]
    if any(rounds.get(head.run_id) == head.round for rounds in expiries):
        return True
    is_known = (
        2 * len(expiries) > len(replica_directories) and head.format_version >= _MIN_EXPIRY_FORMAT_VERSION
    )
    return not is_known and settings.may_delete_finished_runs and is_finished_run(chain.records, round_count)


def check_blobs(
    chain: Chain,
    replica_directories: Mapping[str, Path],
    settings: SettingsHistory,
    round_count: int | None,
    findings: Findings,
) -> bool:
    """Hash every copy of the blobs that were retained, and of the states and models that are kept for good.

    A minority of copies may be missing after a fault, until it is repaired. That is a violation only if no
    copy is left, or if a majority has logged the latest round without having its blobs. Return whether
    the run has expired, and lacks states for that reason.
    """
    head_round = len(chain.records) - 1
    rounds_by_blob, retained_rounds = {}, set(settings.list_retained_rounds(head_round))
    models = {record.model: record.round for record in chain.records if record.model}
    permanent_blobs = {*models, *(record.state for record in chain.records if record.is_state_permanent)}
    for record in chain.records:
        if record.round in retained_rounds:
            rounds_by_blob.update(dict.fromkeys(record.blobs, record.round))
        elif record.is_state_permanent or not chain.records[record.round + 1].is_snapshot:
            rounds_by_blob[record.state] = record.round
    rounds_by_blob |= models
    lacking_names = {
        digest: [
            name
            for name, directory in replica_directories.items()
            if read_verified(directory / BLOB_DIRECTORY_NAME, digest) is None
        ]
        for digest in rounds_by_blob
    }
    is_expired = False
    # The expiry precedes the deletion, so it is read later.
    if any(lacking_names.values()) and _may_have_expired(chain, replica_directories, settings, round_count):
        kept_rounds = models | dict.fromkeys(chain.records[-1].blobs, head_round)
        if is_expired := any(names for digest, names in lacking_names.items() if digest not in kept_rounds):
            findings.add_gap("the states of a finished run, which retention.finished_runs may have deleted")
            rounds_by_blob = kept_rounds
    has_all_directories = all(
        (directory / BLOB_DIRECTORY_NAME).is_dir() for directory in replica_directories.values()
    )
    has_staged_files = any(
        (directory / STAGED_FILE_NAME).exists() for directory in replica_directories.values()
    )
    for digest, round_number in rounds_by_blob.items():
        lacking = lacking_names[digest]
        copy_count = len(replica_directories) - len(lacking)
        findings.checked["blob copies"] += copy_count
        current_count = sum(chain.lengths[name] > head_round for name in lacking)
        if (
            lacking
            and digest not in permanent_blobs
            and chain.records[-1].model is None
            and chain.has_grown()
        ):
            findings.add_gap(
                "blobs that later rounds may have pruned during the audit", f"round {round_number}"
            )
        elif not copy_count or (round_number == head_round and 2 * current_count > len(replica_directories)):
            has_file = any(
                (replica_directories[name] / BLOB_DIRECTORY_NAME / digest).exists() for name in lacking
            )
            if round_number == head_round and has_all_directories and not (has_staged_files or has_file):
                findings.add_gap(
                    f"no {STAGED_FILE_NAME}, which holds the latest blobs until they have files",
                    f"round {round_number}",
                    # A verdict on a finished run needs its model.
                    is_essential=chain.records[round_number].model is not None,
                )
            else:
                findings.add_absence(
                    f"blob {digest} of round {round_number} has {copy_count} intact copies",
                    is_evidence_complete=has_all_directories,
                )
        elif copy_count < len(lacking):
            findings.add_gap("blobs are intact on a minority only", f"round {round_number}")
    return is_expired
