"""The history of all runs, as far as the commit logs of its replicas show it without asking them."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from fallowmere.errors import InputError
from fallowmere.protocol.records import CommitRecord, group_records
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.commit_log import COMMIT_FILE_NAME
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.log.index import LogIndex


@dataclass(frozen=True)
class StoredLog:
    """All complete `lines` of a commit log, and the `records` of the hash chain at its start."""

    lines: list[bytes]
    records: list[CommitRecord]


@dataclass(frozen=True)
class StoredHistory:
    """The longest intact chain, and by state directory the `logs` that do not contradict it."""

    records: list[CommitRecord]
    logs: dict[Path, StoredLog]

    @cached_property
    def streams(self) -> dict[str, list[CommitRecord]]:
        """The records of each run by `run_id`, oldest run first. A list's indexes are the rounds."""
        return group_records(self.records)

    def check_complete(self) -> None:
        """Raise `InputError` if a damaged log may hold a later round than `records`."""
        for directory, log in self.logs.items():
            if len(log.lines) > len(self.records):
                raise InputError(
                    f"{directory / COMMIT_FILE_NAME} is damaged at round {len(log.records)}. Start that "
                    "coordinator, which repairs it from its peers, or use another coordinator"
                )


def read_stored_history(state_directories: Sequence[Path]) -> StoredHistory:
    """Return the history. Where two logs differ, a majority of `state_directories` must agree."""
    logs = {directory: _read_log(directory) for directory in state_directories}
    for round_number in range(max((len(log.records) for log in logs.values()), default=0)):
        lines = {
            path: log.lines[round_number] for path, log in logs.items() if round_number < len(log.records)
        }
        if len(counts := Counter(lines.values())) > 1:
            [(line, count)] = counts.most_common(1)
            if 2 * count <= len(state_directories):
                raise InputError(
                    f"the commit logs in {', '.join(map(str, lines))} differ at round {round_number}, and no "
                    "majority agrees; move away the directory of another run or of an abandoned history"
                )
            logs = {path: log for path, log in logs.items() if lines.get(path, line) == line}
    return StoredHistory(max((log.records for log in logs.values()), key=len, default=[]), logs)


def _read_log(state_directory: Path) -> StoredLog:
    try:
        lines = (state_directory / COMMIT_FILE_NAME).read_bytes().split(b"\n")[:-1]
    except FileNotFoundError:
        lines = []
    index = LogIndex(COMMIT_RECORD_CODEC, RetentionSettings())
    records: list[CommitRecord] = []
    for line in lines:
        if (entry := index.decode_successor(line)) is None:
            # The damage may be in the previous line, which only this one's parent digest covers.
            return StoredLog(lines, records[:-1])
        index.append_entry(entry)
        records.append(entry.body)
    return StoredLog(lines, records)
