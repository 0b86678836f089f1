"""Reconstructs the committed history from the replicas' commit logs."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fallowmere.audit.report import Findings
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord, decode_record

COMMIT_FILE_NAME = "commits.jsonl"


@dataclass(frozen=True)
class Chain:
    """The longest valid history.

    Attributes:
        records: The record of each round from 0 on.
        lengths: How many of `records` each replica has in its log.
        is_complete: Every replica's log exists and was read to its end, so no later round has a record.
    """

    records: list[CommitRecord]
    lengths: dict[str, int]
    is_complete: bool


def read_chain(replica_directories: Mapping[str, Path], durability: Findings) -> Chain:
    """Return the history, and report each replica's log that contradicts itself or that history.

    A log may be any prefix of the history: its replica may have been down, wiped or rolled back.
    """
    records: dict[str, CommitRecord] = {}
    logs, is_complete = {}, True
    for name, directory in replica_directories.items():
        logs[name], is_readable = _read_log(name, directory / COMMIT_FILE_NAME, records, durability)
        is_complete &= is_readable
    copy_counts = Counter(digest for log in logs.values() for digest in log)
    # Among forks, the one with the most copies of its records is taken as the original.
    history = max(logs.values(), key=lambda log: sum(copy_counts[digest] for digest in log))
    lengths = {}
    for name, log in logs.items():
        lengths[name] = len(set(log).intersection(history))
        if lengths[name] < len(log):
            durability.add_violation(f"{name} has another record of round {lengths[name]} than its peers")
        durability.checked["record copies"] += len(log)
    return Chain([records[digest] for digest in history], lengths, is_complete)


def _read_log(
    name: str, path: Path, records: dict[str, CommitRecord], durability: Findings
) -> tuple[list[str], bool]:
    """Return the digests of the hash chain at the start of `path`, and whether the file was readable.

    The chain's records are added to `records`.
    """
    digests: list[str] = []
    if not path.exists() or not path.stat().st_size:
        return digests, False
    with path.open("rb") as file:
        for line in file:
            digest = compute_digest(line.removesuffix(b"\n"))
            try:
                record = records[digest] = records.get(digest) or decode_record(line)
            except (msgspec.DecodeError, UnicodeDecodeError):
                durability.add_gap("commit log is unreadable", f"{name} from round {len(digests)}")
                return digests, False
            if (record.round, record.parent) != (len(digests), digests[-1] if digests else None):
                durability.add_violation(f"the hash chain of {name} breaks at line {len(digests) + 1}")
                break
            digests.append(digest)
    return digests, True
