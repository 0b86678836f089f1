"""What the leaders logged, as a second source beside the commit records."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from fallowmere.audit.event_logs import (
    AttemptAborted,
    GrantsIssued,
    MasksReleased,
    NodeLog,
    RoundCommitted,
    RoundMerged,
    VersionPromoted,
)
from fallowmere.protocol.records import CommitRecord


@dataclass
class LeaderEvidence:
    """The leaders' events of all epochs.

    Attributes:
        grant_attempts: The attempt of each pair of round and grant sequence number.
        arithmetics: For each round, `describe_arithmetic` of every leader that merged it.
        commit_times: When each round's commit was logged.
        merge_times: When the leader of each epoch merged each round, by round and epoch.
        clock_id: The monotonic clock of these times, or None unless all coordinators used the same one.
    """

    commits: list[RoundCommitted] = field(default_factory=list)
    aborts: list[AttemptAborted] = field(default_factory=list)
    releases: list[MasksReleased] = field(default_factory=list)
    promotions: list[VersionPromoted] = field(default_factory=list)
    grant_attempts: dict[tuple[int, int], int] = field(default_factory=dict)
    arithmetics: dict[int, set[str]] = field(default_factory=dict)
    commit_times: dict[int, float] = field(default_factory=dict)
    merge_times: dict[tuple[int, int | None], float] = field(default_factory=dict)
    clock_id: str | None = None

    def find_publication_time(self, records: Sequence[CommitRecord], round_number: int) -> float | None:
        """Return a time before which no leader knew round `round_number` to be committed, or None."""
        record, *successors = records[round_number : round_number + 2]
        # Unless the same leader went on, another may have published the commit before this one could log it.
        if round_number in self.commit_times and any(item.epoch == record.epoch for item in successors):
            return self.commit_times[round_number]
        # A deposed leader may merge the round after another has committed it.
        return self.merge_times.get((round_number, record.epoch))


def collect_leader_evidence(logs: Iterable[NodeLog]) -> LeaderEvidence:
    """Combine the `logs` of all coordinators."""
    evidence = LeaderEvidence()
    clock_ids: set[str | None] = set()
    for log in logs:
        clock_ids |= {process.clock_id for process in log.processes} or {None}
        for event in (event for process in log.processes for event in process.events):
            match event:
                case RoundCommitted():
                    evidence.commits.append(event)
                    evidence.commit_times.setdefault(event.round, event.monotonic)
                case RoundMerged():
                    evidence.merge_times.setdefault((event.round, event.epoch), event.monotonic)
                    evidence.arithmetics.setdefault(event.round, set()).add(event.arithmetic)
                case AttemptAborted():
                    evidence.aborts.append(event)
                case MasksReleased():
                    evidence.releases.append(event)
                case VersionPromoted():
                    evidence.promotions.append(event)
                case GrantsIssued():
                    evidence.grant_attempts[event.round, event.sequence] = event.attempt
    if len(clock_ids) == 1:
        evidence.clock_id = clock_ids.pop()
    return evidence
