"""Reconstructs the committed history from the replicas' commit logs."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec

from fallowmere.audit.report import Findings
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord, decode_record

COMMIT_FILE_NAME = "commits.jsonl"


@dataclass(frozen=True)
class Chain:
    """The longest valid history of one run.

    Attributes:
        records: The record of each round from 0 on.
        lengths: How many of `records` each replica has in its log.
        is_complete: Every replica's log exists and was read to its end, so no later round has a record.
        has_grown: Returns whether a replica has appended to its log since it was read.
    """

    records: list[CommitRecord]
    lengths: dict[str, int]
    is_complete: bool
    has_grown: Callable[[], bool]


class _Entry(NamedTuple):
    """The links of a record in the log and in its run, and the position of its line."""

    digest: str
    offset: int
    log_position: tuple[int, str | None]
    stream: str
    run_position: tuple[int, str | None]
    run: str


@dataclass
class CommitLog:
    """The longest valid log of the replicas. It holds the links between records, and reads those on demand.

    Attributes:
        lengths: How many of its entries each replica has.
        streams: The entries of each `run_id`, in the order in which the runs began.
    """

    path: Path
    lengths: dict[str, int]
    is_complete: bool
    has_grown: Callable[[], bool]
    streams: dict[str, list[_Entry]] = field(default_factory=dict)

    def list_runs(self) -> dict[str, str]:
        """Return the id of the spec of each stream. It is empty if no record has one."""
        return {stream: entries[-1].run for stream, entries in self.streams.items()}

    def read_chain(self, stream: str | None) -> Chain:
        """Return the history of `stream`, which is empty for None."""
        entries = [] if stream is None else self.streams[stream]
        lengths = {
            name: sum(entry.log_position[0] < length for entry in entries)
            for name, length in self.lengths.items()
        }
        return Chain(
            list(self._read_records(entries)) if entries else [], lengths, self.is_complete, self.has_grown
        )

    def _read_records(self, entries: list[_Entry]) -> Iterator[CommitRecord]:
        with self.path.open("rb") as file:
            for entry in entries:
                file.seek(entry.offset)
                if compute_digest((line := file.readline()).removesuffix(b"\n")) != entry.digest:
                    raise InputError(f"{self.path} was rewritten during the audit; audit again")
                yield decode_record(line)


def read_commit_log(replica_directories: Mapping[str, Path], durability: Findings) -> CommitLog:
    """Return the history, and report each replica's log that contradicts itself or that history.

    A log may be any prefix of the history: its replica may have been down, wiped or rolled back.
    """
    paths = [directory / COMMIT_FILE_NAME for directory in replica_directories.values()]

    def measure_logs() -> list[int]:
        return [path.stat().st_size for path in paths if path.exists()]

    known_entries: dict[str, _Entry] = {}
    sizes = measure_logs()
    logs, is_complete = {}, True
    for name, directory in replica_directories.items():
        logs[name], is_readable = _read_log(name, directory / COMMIT_FILE_NAME, known_entries, durability)
        is_complete &= is_readable
    copy_counts = Counter(entry.digest for log in logs.values() for entry in log)
    # Among forks, the one with the most copies of its records is taken as the original.
    source = max(logs, key=lambda name: sum(copy_counts[entry.digest] for entry in logs[name]))
    commit_log = CommitLog(
        replica_directories[source] / COMMIT_FILE_NAME, {}, is_complete, lambda: measure_logs() != sizes
    )
    for entry in logs[source]:
        commit_log.streams.setdefault(entry.stream, []).append(entry)
    for name, log in logs.items():
        length = commit_log.lengths[name] = len(set(log).intersection(logs[source]))
        if length < len(log):
            durability.add_violation(
                f"{name} has another record of {_name_round(log[length])} than its peers"
            )
        durability.checked["record copies"] += len(log)
    return commit_log


def _name_round(entry: _Entry) -> str:
    index, round_number = entry.log_position[0], entry.run_position[0]
    return f"round {round_number}" + ("" if index == round_number else f" of run {entry.run}")


def _read_log(
    name: str, path: Path, known_entries: dict[str, _Entry], durability: Findings
) -> tuple[list[_Entry], bool]:
    """Return the hash chain at the start of `path`, and whether the file was readable."""
    entries: list[_Entry] = []
    next_positions: dict[str, tuple[int, str | None]] = {}
    if not path.exists() or not path.stat().st_size:
        return entries, False
    with path.open("rb") as file:
        offset = 0
        for line in file:
            digest = compute_digest(line.removesuffix(b"\n"))
            try:
                entry = known_entries[digest] = known_entries.get(digest) or _decode_entry(
                    line, digest, offset
                )
            except (msgspec.DecodeError, UnicodeDecodeError):
                unit = "round" if len(next_positions) <= 1 else "record"
                durability.add_gap("commit log is unreadable", f"{name} from {unit} {len(entries)}")
                return entries, False
            is_linked = entry.log_position == (len(entries), entries[-1].digest if entries else None)
            if not is_linked or entry.run_position != next_positions.get(entry.stream, (0, None)):
                durability.add_violation(f"the hash chain of {name} breaks at line {len(entries) + 1}")
                break
            entries.append(entry)
            next_positions[entry.stream] = entry.run_position[0] + 1, digest
            offset += len(line)
    return entries, True


def _decode_entry(line: bytes, digest: str, offset: int) -> _Entry:
    record = decode_record(line)
    log_position = record.log_index, record.log_parent_digest
    return _Entry(digest, offset, log_position, record.run_id, (record.round, record.parent), record.spec_id)
