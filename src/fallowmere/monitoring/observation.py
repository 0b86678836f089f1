"""The facts about a run at one moment, before any interpretation."""

import math
from dataclasses import dataclass, field

import msgspec

from fallowmere.config import RunConfig
from fallowmere.monitoring.history import History
from fallowmere.monitoring.servers import ServerHealth
from fallowmere.protocol.status import LeaderStatus, Participation, Phase
from fallowmere.runs.entries import RunEntry, ScheduleEntry
from fallowmere.runs.requests import ServiceStatus
from fallowmere.runs.spec import RunSpec
from fallowmere.runs.status import RunStatus
from fallowmere.training.quality import BankQuality
from fallowmere.transport.refusal_counts import RefusalsByPeer


def describe_run(deployment: RunConfig, spec: RunSpec | None) -> RunConfig:
    """Return `deployment` with the settings of `spec`, a submitted run, in place of the provisioned ones."""
    if spec is None:
        return deployment
    return msgspec.structs.replace(
        deployment, name=spec.name, schema=spec.schema, training=spec.training, rounds=spec.rounds
    )


class RunResult(msgspec.Struct, frozen=True):
    """The fields of a local run's `summary.json` that the report shows.

    Attributes:
        is_held_out: No bank has test labels, so `banks` has the quality on held-out trusted rows.
    """

    wall_seconds: float
    budget_hours: float
    max_uploaded_bytes: int
    banks: dict[str, BankQuality]
    is_held_out: bool = False


@dataclass(frozen=True, kw_only=True)
class Observation:
    """What the servers answered, or what a local run's directory holds.

    Attributes:
        run: The deployment, with the settings of the observed run `run_id`.
        has_settings: False for a submitted run whose round 0 is not known, for which `run` has the bundle's.
        service: All runs, schedules and models, if a leader lists them now.
        other_leaders: The open round of each other running run, by its id.
        time: The Unix time of the observation.
        is_history_contradicted: All coordinators that answered last lack rounds of `history`.
        is_stored: It was read from the directory of a local run whose servers do not run.
        is_launching: That run's launcher is about to start them.
        run_conflict: Why the servers' run, which does not advance, is not `run`.
        uptime_seconds: The age of the oldest coordinator process that answered.
        waiting_bank_counts: The banks that wait for work at each aggregator.
        banks_ahead: The highest round of each connected bank that has seen one which the leader lacks.
        declined_banks: The connected banks that have no usable update for the open attempt.
        budget_waits: The seconds until each bank whose own meter is full has room again.
        refusal_ages: The seconds since a server last refused each member's certificate, release or settings.
        revoked_names: The members that the operator has revoked and not readmitted.
        answer_times: When each server last answered this operator.
        refusals: The latest known counts of each aggregator.
        bytes_by_bank: Each bank's usage in the current window; if `is_stored`, in its fullest window.
    """

    run: RunConfig
    run_id: str = ""
    has_settings: bool = True
    service: ServiceStatus | None = None
    time: float
    history: History
    servers: list[ServerHealth]
    leader_name: str | None = None
    leader: LeaderStatus | None = None
    other_leaders: dict[str, LeaderStatus] = field(default_factory=dict)
    is_history_contradicted: bool = False
    is_stored: bool = False
    is_launching: bool = False
    run_conflict: str | None = None
    uptime_seconds: float = math.inf
    waiting_bank_counts: dict[str, int] = field(default_factory=dict)
    banks_ahead: dict[str, int] = field(default_factory=dict)
    declined_banks: set[str] = field(default_factory=set)
    budget_waits: dict[str, float] = field(default_factory=dict)
    refusal_ages: dict[str, float] = field(default_factory=dict)
    revoked_names: frozenset[str] = frozenset()
    answer_times: dict[str, float] = field(default_factory=dict)
    refusals: dict[str, RefusalsByPeer] = field(default_factory=dict)
    bytes_by_bank: dict[str, int] = field(default_factory=dict)
    result: RunResult | None = None

    @property
    def entry(self) -> RunEntry | None:
        """The leader's entry of the observed run."""
        return (
            next((run for run in self.service.runs if run.id == self.run_id), None) if self.service else None
        )

    @property
    def is_leaderless(self) -> bool:
        """Whether the servers were asked and none leads, so that `history` may be outdated."""
        return not (self.is_stored or self.leader_name or self.leader)

    @property
    def needs_servers(self) -> bool:
        """Whether the observed run, another run or a schedule is not known to have ended."""
        if self.is_leaderless:
            return True
        entries: tuple[RunEntry | ScheduleEntry, ...] = (
            (*self.service.runs, *self.service.schedules) if self.service else ()
        )
        has_ended = self.has_finished or (self.entry and self.entry.status.has_ended)
        return not has_ended or any(
            not entry.status.has_ended for entry in entries if entry.id != self.run_id
        )

    @property
    def has_finished(self) -> bool:
        """Whether the final round is committed."""
        if self.leader:
            return self.leader.phase is Phase.FINISHED
        if self.entry and self.entry.status is RunStatus.FINISHED:
            return True
        return not self.is_history_contradicted and self.history.has_finished(self.run.rounds.count)

    @property
    def committed_rounds(self) -> int:
        """The number of the latest committed round."""
        return self.leader.round - 1 if self.leader else self.history.committed_rounds

    @property
    def aborted_attempts(self) -> int:
        """The aborted attempts of the committed rounds and of the open round."""
        points = self.history.rounds[: self.committed_rounds + 1]
        return sum(point.aborted_count for point in points) + (self.leader.attempt if self.leader else 0)

    @property
    def budget_bytes(self) -> int:
        """The bytes that a bank may send in one window."""
        return self.leader.budget_bytes if self.leader else self.run.budget.get_limit()

    @property
    def seconds_since_commit(self) -> float:
        """The age of the latest round. The leader's timer has no clock skew, but restarts with its epoch."""
        leader, rounds = self.leader, self.history.rounds
        timer_seconds = leader.round_seconds if leader else 0.0
        if not rounds or (leader and (leader.epoch == self.history.head_epoch or leader.round > len(rounds))):
            return timer_seconds
        return max(timer_seconds, self.time - rounds[-1].time)

    @property
    def open_seconds(self) -> float:
        """`seconds_since_commit`, without the time in which none of the present coordinators ran."""
        return min(self.seconds_since_commit, self.uptime_seconds)

    @property
    def bank_names(self) -> set[str]:
        """The configured banks, and those that joined later."""
        return {*self.run.banks, *self.history.merged_counts, *(self.leader.banks if self.leader else ())}

    def get_absence_seconds(self, bank: str) -> float:
        """Return the time since the latest merged contribution of `bank`, or else since round 0."""
        rounds, last_round = self.history.rounds, self.history.last_merged_rounds.get(bank, 0)
        return self.seconds_since_commit + (rounds[-1].time - rounds[last_round].time if rounds else 0)

    def is_refused(self, bank: str) -> bool:
        """Return whether `bank` is unavailable, and was refused admission since its latest contribution."""
        status = self.leader.banks.get(bank) if self.leader else None
        is_unavailable = status is None or status.state in (Participation.UNAVAILABLE, Participation.OVERDUE)
        return is_unavailable and self.refusal_ages.get(bank, math.inf) < self.get_absence_seconds(bank)

    @property
    def unused_bank_counts(self) -> dict[str, int]:
        """The connected banks at each aggregator that the leader does not use."""
        used = self.leader.live_aggregators if self.leader else ()
        return {name: count for name, count in self.waiting_bank_counts.items() if count and name not in used}

    @property
    def elapsed_seconds(self) -> float | None:
        """The wall time of a finished local run, and otherwise the time since round 0 was committed."""
        if self.result:
            return self.result.wall_seconds
        if not (rounds := self.history.rounds):
            return None
        has_ended = self.has_finished or (self.entry and self.entry.status.has_ended)
        is_running = not (has_ended or self.is_stored)
        return rounds[-1].time - rounds[0].time + (self.seconds_since_commit if is_running else 0)
