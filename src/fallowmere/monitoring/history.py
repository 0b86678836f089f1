"""The part of the commit records that monitoring shows."""

import statistics
from itertools import pairwise

import msgspec

from fallowmere.protocol.records import CommitRecord, compute_record_digest
from fallowmere.protocol.settings import is_final_round
from fallowmere.runs.spec import RunSpec, decode_spec

TIMED_ROUND_COUNT = 30


class RoundPoint(msgspec.Struct, frozen=True, array_like=True):
    """One committed round."""

    round: int
    time: float
    aborted_count: int
    contribution_count: int
    quorum: int
    metrics: dict[str, float]


class History(msgspec.Struct):
    """The committed rounds from round 0.

    Attributes:
        merged_counts: How many rounds have merged a contribution of each bank.
        last_merged_rounds: The latest of those rounds.
        origin: The digest of the record of round 0.
        spec: The run's committed spec.
        first_record: The record of round 0, if an earlier release committed it.
        head_digest, head_epoch, head_job, has_model: Of the latest record.
    """

    rounds: list[RoundPoint] = []
    merged_counts: dict[str, int] = {}
    last_merged_rounds: dict[str, int] = {}
    origin: str | None = None
    spec: RunSpec | None = None
    first_record: CommitRecord | None = None
    head_job: str = ""
    head_digest: str | None = None
    head_epoch: int | None = None
    has_model: bool = False

    @property
    def committed_rounds(self) -> int:
        """The number of the latest round, which is 0 before the first merge."""
        return max(len(self.rounds) - 1, 0)

    @property
    def typical_round_seconds(self) -> float:
        """The median time of the latest rounds, or 0. Round 1 is left out: it waits for banks to start."""
        points = [point for point in self.rounds[-TIMED_ROUND_COUNT - 1 :] if point.round > 0]
        return max(statistics.median([end.time - start.time for start, end in pairwise(points)] or [0.0]), 0)

    def has_finished(self, round_count: int | None) -> bool:
        """Return whether the latest round ends a run whose `rounds.count` is `round_count`."""
        return self.has_model and is_final_round(round_count, self.committed_rounds, self.rounds[-1].metrics)

    def find_metric(self, name: str) -> float | None:
        """Return the latest value of the metric `name`, if any round has reported it."""
        return next((point.metrics[name] for point in reversed(self.rounds) if name in point.metrics), None)

    def list_metric(self, name: str) -> tuple[list[int], list[float]]:
        """Return the rounds that have reported the metric `name`, and their values."""
        points = [point for point in self.rounds if name in point.metrics]
        return [point.round for point in points], [point.metrics[name] for point in points]

    def append_record(self, record: CommitRecord) -> None:
        """Add the next round."""
        count = len(record.contributions)
        self.rounds.append(
            RoundPoint(record.round, record.time, record.attempt, count, record.quorum, record.metrics)
        )
        for contribution in record.contributions:
            self.merged_counts[contribution.bank] = self.merged_counts.get(contribution.bank, 0) + 1
            self.last_merged_rounds[contribution.bank] = record.round
        self.head_digest, self.head_epoch = compute_record_digest(record), record.epoch
        self.head_job, self.has_model = record.job, record.model is not None
        if record.round == 0:
            self.origin = self.head_digest
            self.first_record = record if record.format_version <= 3 else None
        if record.spec:
            self.spec = decode_spec(record.spec)
