"""Follows the committed rounds of a local run through the coordinators' commit logs."""

import itertools
import statistics
from collections import deque
from contextlib import suppress
from pathlib import Path

import msgspec

from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.concurrency import Signal
from fallowmere.errors import InputError
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import count_rounds, is_final_round
from fallowmere.replication.commit_log import read_commits
from fallowmere.replication.stored_history import read_stored_history
from fallowmere.transport.identity import Role

TIMED_ROUND_COUNT = 9


class CommitHistory:
    """The provisioned run's longest history that any coordinator has recorded, unless a majority differs.

    Attributes:
        head: The latest record read.
        aborted_attempts: The aborted attempts of all rounds up to `head`.
        advanced: Notified when `head` changes.
    """

    def __init__(self, directory: RunDirectory) -> None:
        self.head: CommitRecord | None = None
        self.aborted_attempts = 0
        self.advanced = Signal()
        self._directory = directory
        self._commit_times: deque[float] = deque(maxlen=TIMED_ROUND_COUNT + 1)
        self._offsets: dict[Path, int] = {}
        self._rounds_by_name: dict[str, int] = {}
        self._may_diverge = True
        self._stream: str | None = None

    @property
    def committed_rounds(self) -> int:
        """The number of the latest round, which is 0 before the first merge."""
        return self.head.round if self.head else 0

    @property
    def min_round_count(self) -> int:
        """The least `rounds.count` with which the run can end. Only a final round stores the model."""
        head = self.head
        return count_rounds(head.round, head.metrics) + (head.model is None) if head else 1

    @property
    def typical_round_seconds(self) -> float:
        """The median time between the latest commits, or 0 before the first merge."""
        return statistics.median(
            [end - start for start, end in itertools.pairwise(self._commit_times)] or [0.0]
        )

    def has_finished(self, round_count: int | None) -> bool:
        """Return whether a run of `round_count` rounds, or one that stops by itself, has ended."""
        head = self.head
        return bool(head and head.model and is_final_round(round_count, head.round, head.metrics))

    def read_new_records(self) -> list[CommitRecord]:
        """Return the records after `head` in order, and advance `head`."""
        records: dict[int, CommitRecord] = {}
        for state_directory in self._list_agreeing_directories():
            offset = self._offsets.get(state_directory, 0)
            try:
                appended, self._offsets[state_directory] = read_commits(state_directory, offset)
            except (msgspec.DecodeError, UnicodeDecodeError):
                # The coordinator repairs its log when it starts.
                continue
            self._stream = next((record.run_id for record in appended if record.log_index == 0), self._stream)
            appended = [record for record in appended if record.run_id == self._stream]
            records |= {record.round: record for record in appended}
            if appended:
                self._rounds_by_name[state_directory.name] = appended[-1].round
        rounds = itertools.count(self.head.round + 1 if self.head else 0)
        new_records = [records[number] for number in itertools.takewhile(records.__contains__, rounds)]
        for record in new_records:
            self.head = record
            self._commit_times.append(record.time)
            self.aborted_attempts += record.attempt
        if new_records:
            self.advanced.notify()
        return new_records

    def get_recorded_round(self, name: str) -> int:
        """Return the latest round read from the log of coordinator `name`, or -1."""
        return self._rounds_by_name.get(name, -1)

    def discard_log(self, name: str) -> None:
        """Read the log of `name` from its start again, because its disk was replaced."""
        self._offsets.pop(self._directory.get_state_directory(Role.COORDINATOR, name), None)
        self._rounds_by_name.pop(name, None)

    def _list_agreeing_directories(self) -> list[Path]:
        directories = agreeing = list(self._directory.get_role_directory(Role.COORDINATOR).glob("*"))
        if self._may_diverge:
            # Without a majority, the replicas decide: they can tell damage from another history.
            with suppress(InputError):
                agreeing = list(read_stored_history(directories).logs)
            self._may_diverge = agreeing != directories
        return agreeing
