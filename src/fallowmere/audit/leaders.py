"""What the leaders logged, as a second source beside the commit records."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from fallowmere.audit.event_logs import (
    AttemptAborted,
    GrantsIssued,
    MasksReleased,
    NodeLog,
    RoundCommitted,
    RoundMerged,
    TermStarted,
)


@dataclass
class LeaderEvidence:
    """The leaders' events of all epochs.

    Attributes:
        grant_attempts: The attempt of each pair of round and grant sequence number.
        arithmetics: For each round, `describe_arithmetic` of every leader that merged it.
        publication_times: The monotonic time before which no leader knew a round to be committed.
        clock_id: The clock of `publication_times`, or None unless all coordinators used the same one.
    """

    commits: list[RoundCommitted] = field(default_factory=list)
    aborts: list[AttemptAborted] = field(default_factory=list)
    releases: list[MasksReleased] = field(default_factory=list)
    grant_attempts: dict[tuple[int, int], int] = field(default_factory=dict)
    arithmetics: dict[int, set[str]] = field(default_factory=dict)
    publication_times: dict[int, float] = field(default_factory=dict)
    clock_id: str | None = None


def collect_leader_evidence(logs: Iterable[NodeLog]) -> LeaderEvidence:
    """Combine the `logs` of all coordinators."""
    evidence = LeaderEvidence()
    clock_ids: set[str | None] = set()
    takeovers: list[TermStarted] = []
    merges: list[RoundMerged] = []
    for log in logs:
        clock_ids |= {process.clock_id for process in log.processes} or {None}
        for event in (event for process in log.processes for event in process.events):
            match event:
                case RoundCommitted():
                    evidence.commits.append(event)
                    _note_publication(evidence, event.round, event.monotonic)
                case TermStarted():
                    takeovers.append(event)
                case RoundMerged():
                    merges.append(event)
                    evidence.arithmetics.setdefault(event.round, set()).add(event.arithmetic)
                case AttemptAborted():
                    evidence.aborts.append(event)
                case MasksReleased():
                    evidence.releases.append(event)
                case GrantsIssued():
                    evidence.grant_attempts[event.round, event.sequence] = event.attempt
    logged_rounds = set(evidence.publication_times)
    for takeover in takeovers:
        # A successor publishes the commit of a leader that was paused before it could log it.
        if takeover.round - 1 in logged_rounds:
            _note_publication(evidence, takeover.round - 1, takeover.monotonic)
    for merge in merges:
        # The event of the commit may have been lost, so a takeover is no lower bound for this round.
        if merge.round not in logged_rounds:
            _note_publication(evidence, merge.round, merge.monotonic)
    if len(clock_ids) == 1:
        evidence.clock_id = clock_ids.pop()
    return evidence


def _note_publication(evidence: LeaderEvidence, round_number: int, time: float) -> None:
    evidence.publication_times[round_number] = min(
        time, evidence.publication_times.get(round_number, math.inf)
    )
