"""Reconstructs the committed history from the replicas' commit logs."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path

import msgspec

from fallowmere.audit.report import Findings
from fallowmere.audit.spool import LogLine, Spool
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


@dataclass(eq=False)
class _ReplicaLog:
    """The hash chain at the start of one replica's log, as far as it has been read.

    Attributes:
        bit: Stands for this replica in `LogLine.replicas`.
        next_positions: For each stream, the round and the parent that its next record must have.
        runs: For each stream, the id of its spec, which is empty if no record has one.
        copy_count: The copies that all replicas have of its records.
        common_lengths: By replica, how many of its records that one has too.
        forks: By replica, its first record that the other one lacks.
    """

    name: str
    bit: int
    path: Path
    length: int = 0
    size: int = 0
    last_digest: str | None = None
    is_readable: bool = True
    next_positions: dict[str, tuple[int, str | None]] = field(default_factory=dict)
    runs: dict[str, str] = field(default_factory=dict)
    copy_count: int = 0
    common_lengths: Counter[str] = field(default_factory=Counter)
    forks: dict[str, str] = field(default_factory=dict)

    def append_record(self, record: CommitRecord, digest: str, size: int) -> bool:
        """Extend the chain and return True, if `record` follows in the log and in its run."""
        is_linked = (record.log_index, record.log_parent_digest) == (self.length, self.last_digest)
        if not is_linked or (record.round, record.parent) != self.next_positions.get(
            record.run_id, (0, None)
        ):
            return False
        self.length, self.size, self.last_digest = self.length + 1, self.size + size, digest
        self.next_positions[record.run_id], self.runs[record.run_id] = (
            (record.round + 1, digest),
            record.spec_id,
        )
        return True


class CommitLog:
    """The longest valid log of the replicas. It reads the records of one run on demand.

    It reports each replica's log that contradicts itself or that history to `durability`. A log may be any
    prefix of the history: its replica may have been down, wiped or rolled back.

    Attributes:
        runs: The id of the spec of each stream, in the order in which they began.
        lengths: How many of its records each replica has.
    """

    def __init__(self, replica_directories: Mapping[str, Path], spool: Spool, durability: Findings) -> None:
        self._spool = spool
        self._logs = logs = [
            _ReplicaLog(name, 1 << index, directory / COMMIT_FILE_NAME)
            for index, (name, directory) in enumerate(replica_directories.items())
        ]
        self._initial_sizes = self._measure_files()
        _compare_logs(logs, spool, durability)
        # Among forks, the one with the most copies of its records is taken as the original.
        self._source = source = max(logs, key=lambda log: log.copy_count)
        self.runs = source.runs
        self.lengths = {log.name: log.common_lengths[source.name] for log in logs}
        self.is_complete = all(log.is_readable for log in logs)
        for log in logs:
            if source.name in log.forks:
                durability.add_violation(
                    f"{log.name} has another record of {log.forks[source.name]} than its peers"
                )
            durability.checked["record copies"] += log.length

    def read_chain(self, stream: str | None) -> Chain:
        """Return the history of `stream`, which is empty for None."""
        lines = [] if stream is None else self._spool.list_lines(stream, self._source.bit)
        lengths = {log.name: sum(bool(line.replicas & log.bit) for line in lines) for log in self._logs}
        records = list(self._read_records(lines)) if lines else []
        return Chain(records, lengths, self.is_complete, lambda: self._measure_files() != self._initial_sizes)

    def _measure_files(self) -> list[int]:
        return [log.path.stat().st_size for log in self._logs if log.path.exists()]

    def _read_records(self, lines: list[LogLine]) -> Iterator[CommitRecord]:
        with self._source.path.open("rb") as file:
            for line in lines:
                file.seek(line.offset)
                if compute_digest(content := file.readline().removesuffix(b"\n")) != line.digest:
                    raise InputError(f"{self._source.path} was rewritten during the audit; audit again")
                yield decode_record(content)


def _iterate_lines(path: Path) -> Iterator[bytes]:
    if path.exists():
        with path.open("rb") as file:
            yield from file


def _compare_logs(logs: list[_ReplicaLog], spool: Spool, durability: Findings) -> None:
    """Read all `logs` line by line, each until it ends or breaks, and decode equal lines once."""
    readers = {log: _iterate_lines(log.path) for log in logs}
    while readers:
        logs_by_line: defaultdict[bytes, list[_ReplicaLog]] = defaultdict(list)
        for log, reader in readers.items():
            if (line := next(reader, b"")) == b"":
                log.is_readable = bool(log.length)
            else:
                logs_by_line[line.removesuffix(b"\n")].append(log)
        continuing = [
            log
            for line, holders in logs_by_line.items()
            for log in _append_line(line, holders, logs, spool, durability)
        ]
        readers = {log: reader for log, reader in readers.items() if log in continuing}


def _append_line(
    line: bytes, holders: list[_ReplicaLog], logs: list[_ReplicaLog], spool: Spool, durability: Findings
) -> list[_ReplicaLog]:
    """Return those of `holders` whose chain `line` extends."""
    try:
        record, digest = decode_record(line), compute_digest(line)
    except (msgspec.DecodeError, UnicodeDecodeError):
        for log in holders:
            log.is_readable, unit = False, "round" if len(log.runs) <= 1 else "record"
            durability.add_gap("commit log is unreadable", f"{log.name} from {unit} {log.length}")
        return []
    extended = []
    for log in holders:
        if log.append_record(record, digest, len(line) + 1):
            extended.append(log)
        else:
            durability.add_violation(f"the hash chain of {log.name} breaks at line {log.length + 1}")
    name = f"round {record.round}" + ("" if record.log_index == record.round else f" of run {record.spec_id}")
    for log, other in product(extended, logs):
        if other in extended:
            log.copy_count += 1
            log.common_lengths[other.name] += 1
        else:
            log.forks.setdefault(other.name, name)
    if extended:
        offset, replicas = extended[0].size - len(line) - 1, sum(log.bit for log in extended)
        spool.add_line(LogLine(record.run_id, offset, digest, replicas))
    return extended
