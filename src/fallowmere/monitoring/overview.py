"""The conclusions that `status`, the dashboard and the report share."""

from collections import Counter
from typing import Literal, NamedTuple

import msgspec

from fallowmere.monitoring.banks import BankRow, BankState, list_banks
from fallowmere.monitoring.forecast import estimate_remaining_seconds, get_round_limit
from fallowmere.monitoring.formatting import format_duration, format_interval
from fallowmere.monitoring.observation import Observation
from fallowmere.monitoring.progress import RunState, assess_progress, find_stalled_runs
from fallowmere.monitoring.quality import ModelQuality, Verdict, assess_quality
from fallowmere.monitoring.refusals import sum_refusals
from fallowmere.monitoring.servers import ServerHealth
from fallowmere.plurals import format_count
from fallowmere.protocol.status import LeaderStatus
from fallowmere.runs.requests import ServiceStatus
from fallowmere.training.quality import MAX_FALSE_POSITIVE_RATE

MAX_NAMED_BANKS = 12


class Overview(msgspec.Struct, frozen=True, kw_only=True):
    """What `fallowmere status --json` prints. docs/monitoring.md describes the fields."""

    format_version: Literal[1] = 1
    time: float
    state: RunState
    progress: str
    explanation: str
    server_alerts: list[str]
    stalled_runs: dict[str, str]
    quality: ModelQuality
    committed_rounds: int
    round_limit: int | None
    may_end_early: bool
    aborted_attempts: int
    elapsed_seconds: float | None
    seconds_since_commit: float
    typical_round_seconds: float
    remaining_seconds: float | None
    leader_name: str | None
    leader: LeaderStatus | None
    servers: list[ServerHealth]
    refusals: dict[str, int]
    banks: list[BankRow]
    run_id: str
    run_name: str
    needs_servers: bool
    service: ServiceStatus | None

    @property
    def absent_banks(self) -> list[str]:
        """The names of the banks that the run lacks."""
        return [bank.name for bank in self.banks if bank.is_absent]

    def describe_absence(self) -> str:
        """Return the words that introduce `absent_banks`."""
        counts = Counter(bank.state for bank in self.banks if bank.is_absent)
        predicate = "without work"
        if len(counts) == 1 and not counts.keys() & {BankState.AHEAD, BankState.DECLINED}:
            predicate = next(iter(counts)).label
        elif len(counts) > 1:
            predicate += (
                f" ({', '.join(f'{counts[state]:,} {state.label}' for state in BankState if counts[state])})"
            )
        return f"{counts.total():,} of {format_count(len(self.banks), 'bank')} {predicate}"

    def describe_health(self, server: ServerHealth) -> str:
        """Return one word for `server`. Those of a local run that is not in progress are `stopped`."""
        if server.is_healthy:
            return "healthy"
        if self.server_alerts:
            return "unhealthy" if server.is_reachable else "down"
        return "stopped"


class KeyFigure(NamedTuple):
    """A figure on the first screen, and what it is compared with or derived from."""

    label: str
    value: str
    note: str


def create_overview(observation: Observation) -> Overview:
    """Interpret `observation`."""
    progress, leader = assess_progress(observation), observation.leader
    round_limit = get_round_limit(observation)
    is_advancing = progress.state in (RunState.TRAINING, RunState.WAITING_FOR_BUDGET)
    refusals = sum(sum_refusals(observation.refusals.values()).values(), Counter[str]())
    return Overview(
        time=observation.time,
        state=progress.state,
        progress=progress.headline,
        explanation=progress.explanation,
        server_alerts=_list_server_alerts(observation),
        stalled_runs=find_stalled_runs(observation),
        quality=assess_quality(observation),
        committed_rounds=observation.committed_rounds,
        round_limit=round_limit if observation.has_settings else None,
        may_end_early=observation.run.rounds.count is None,
        aborted_attempts=observation.aborted_attempts,
        elapsed_seconds=observation.elapsed_seconds,
        seconds_since_commit=observation.seconds_since_commit,
        typical_round_seconds=observation.history.typical_round_seconds,
        remaining_seconds=estimate_remaining_seconds(observation, round_limit) if is_advancing else None,
        leader_name=observation.leader_name,
        leader=leader,
        servers=observation.servers,
        refusals=dict(refusals.most_common()),
        banks=list_banks(observation, progress.state),
        run_id=observation.run_id,
        run_name=observation.entry.name if observation.entry else observation.run.name,
        needs_servers=observation.needs_servers,
        service=observation.service,
    )


def list_key_figures(overview: Overview) -> list[KeyFigure]:
    """Return those figures of quality and time that are known."""
    figures = []
    if (measurement := overview.quality.measurement) and overview.quality.verdict is not Verdict.UNMEASURED:
        if measurement.recall is not None:
            note = f"at {MAX_FALSE_POSITIVE_RATE:.0%} false positives"
            if measurement.recall_interval:
                note += f"; {format_interval(measurement.recall_interval, '.1%')}"
            figures.append(KeyFigure("Frauds caught", f"{measurement.recall:.1%}", note))
        note = f"random: {measurement.random_average_precision:.3f}"
        if measurement.average_precision_interval:
            note += f"; {format_interval(measurement.average_precision_interval, '.3f')}"
        figures.append(KeyFigure("Average precision", f"{measurement.average_precision:.3f}", note))
    is_finished = overview.state is RunState.FINISHED
    note = format_count(overview.aborted_attempts, "aborted attempt")
    if not is_finished and overview.round_limit is not None:
        note = f"of {overview.round_limit:,}{' planned so far' * overview.may_end_early}; {note}"
    figures.append(KeyFigure("Rounds", f"{overview.committed_rounds:,}", note))
    if overview.elapsed_seconds is not None:
        seconds = overview.typical_round_seconds
        note = f"a typical round takes {format_duration(seconds)}" if seconds else "since the start"
        figures.append(KeyFigure("Elapsed", format_duration(overview.elapsed_seconds), note))
    return (
        figures
        if is_finished or overview.state in (RunState.FAILED, RunState.CANCELLED)
        else [*figures, _describe_time_left(overview)]
    )


def _describe_time_left(overview: Overview) -> KeyFigure:
    if overview.remaining_seconds is None:
        return KeyFigure("Time left", "unknown", "until rounds advance")
    note = "for the rounds planned so far, " * overview.may_end_early + "with any waits for budget"
    return KeyFigure("Time left", f"about {format_duration(overview.remaining_seconds)}", note)


def _list_server_alerts(observation: Observation) -> list[str]:
    if observation.is_stored:
        return []
    alerts = []
    for server in sorted(observation.servers, key=lambda server: server.is_reachable):
        if server.is_healthy:
            continue
        condition = "unhealthy" if server.is_reachable else "down"
        alert = f"{server.role.capitalize()} {server.name} is {condition}: {server.note}."
        if not server.is_reachable and (answer_time := observation.answer_times.get(server.name)):
            alert += f" Last seen {format_duration(observation.time - answer_time)} ago."
        alerts.append(alert)
    return alerts
