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


def check_blobs(
    chain: Chain,
    replica_directories: Mapping[str, Path],
    settings: SettingsHistory,
    round_count: int | None,
    findings: Findings,
) -> None:
    """Hash every copy of the blobs that were retained, and of the states that are kept for good.

    A minority of copies may be missing after a fault, until it is repaired. That is a violation only if no
    copy is left, or if a majority has logged the latest round without having its blobs.
    """
    head_round = len(chain.records) - 1
    rounds_by_blob, retained_rounds = {}, set(settings.list_retained_rounds(head_round))
    permanent_blobs = {record.state for record in chain.records if record.is_state_permanent}
    for record in chain.records:
        if record.round in retained_rounds:
            rounds_by_blob.update(dict.fromkeys(record.blobs, record.round))
        elif record.is_state_permanent or not chain.records[record.round + 1].is_snapshot:
            rounds_by_blob[record.state] = record.round
    is_expired = bool(chain.records) and any(
        read_expired_rounds(directory).get(chain.records[-1].run_id) == head_round
        for directory in replica_directories.values()
    )
    # 8324d74 expired runs without a write.
    if is_expired or (settings.may_delete_finished_runs and is_finished_run(chain.records, round_count)):
        # A run that is kept may have the same early states.
        states = {record.state for record in (chain.records[0], *chain.records[-2:-1])}
        paths = (
            item / BLOB_DIRECTORY_NAME / state for item in replica_directories.values() for state in states
        )
        if not all(path.exists() for path in paths):
            findings.add_gap("the states of a finished run, which retention.finished_runs may have deleted")
            rounds_by_blob = dict.fromkeys(chain.records[-1].blobs, head_round)
    has_all_directories = all(
        (directory / BLOB_DIRECTORY_NAME).is_dir() for directory in replica_directories.values()
    )
    has_staged_files = any(
        (directory / STAGED_FILE_NAME).exists() for directory in replica_directories.values()
    )
    for digest, round_number in rounds_by_blob.items():
        lacking = [
            name
            for name, directory in replica_directories.items()
            if read_verified(directory / BLOB_DIRECTORY_NAME, digest) is None
        ]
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
