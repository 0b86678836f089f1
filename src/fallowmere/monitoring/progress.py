"""Decides whether a run advances, and says what it lacks if it does not."""

from enum import StrEnum
from typing import NamedTuple

from msgspec.structs import replace

from fallowmere.monitoring.formatting import format_duration, format_megabytes, format_time
from fallowmere.monitoring.history import History
from fallowmere.monitoring.observation import Observation
from fallowmere.plurals import format_count
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.protocol.status import LeaderStatus, Participation, Phase
from fallowmere.replication.reports import get_majority
from fallowmere.runs.status import RunStatus
from fallowmere.transport.identity import Role

# A round is stalled after both this many seconds and this many typical round times.
STALL_SECONDS, STALL_ROUND_COUNT = 10.0, 3
# Multiplies that timeout while the round has the banks and the servers that it needs.
SLOW_ROUND_FACTOR = 3
LOST_ROUNDS_CAUSE = "the coordinators have lost rounds"


class RunState(StrEnum):
    """The state of a whole run."""

    STARTING = "starting"
    TRAINING = "training"
    WAITING_FOR_BUDGET = "waiting_for_budget"
    STALLED = "stalled"
    NO_LEADER = "no_leader"
    UNREACHABLE = "unreachable"
    STOPPED = "stopped"
    FINISHED = "finished"
    QUEUED = "queued"
    PAUSED = "paused"
    FAILED = "failed"
    CANCELLED = "cancelled"


class Progress(NamedTuple):
    """A run's state, the same in a few words, and its cause."""

    state: RunState
    headline: str
    explanation: str


def assess_progress(observation: Observation) -> Progress:
    """Return what the run is doing."""
    if conflict := observation.run_conflict:
        explanation = f"{conflict[0].upper()}{conflict[1:]}."
        return Progress(RunState.NO_LEADER, "Not training: the coordinators store another run", explanation)
    if observation.is_leaderless:
        return _describe_outage(observation)
    if observation.has_finished:
        return _describe_end(observation)
    if observation.is_launching:
        return Progress(RunState.STARTING, "Starting", "The launcher is indexing data and starting servers.")
    if observation.is_stored:
        return Progress(
            RunState.STOPPED,
            f"Stopped after round {observation.committed_rounds:,}",
            "The run has not finished, and no server runs. Repeat `fallowmere simulate` to resume it.",
        )
    is_stopped = observation.entry and observation.entry.status in (RunStatus.FAILED, RunStatus.CANCELLED)
    if observation.leader is None or is_stopped:
        return _describe_inactive_run(observation)
    return _describe_open_round(observation, observation.leader, observation.history.typical_round_seconds)


def find_stalled_runs(observation: Observation) -> dict[str, str]:
    """Return the headline of each stalled run other than the observed one, by its id."""
    delays = observation.service.load_delays if observation.service else {}
    headlines = {
        run_id: f"Stalled: the leader cannot load it: {cause}"
        for run_id, cause in delays.items()
        if run_id != observation.run_id
    }
    for run_id, leader in observation.other_leaders.items():
        # The leader goes on reporting the provisioned run after its end.
        if leader.phase is Phase.FINISHED:
            continue
        other = Observation(
            run=observation.run,
            time=observation.time,
            history=History(),
            servers=[],
            leader=leader,
            budget_waits=observation.budget_waits,
        )
        progress = _describe_open_round(other, leader, leader.typical_round_seconds * (leader.round > 2))
        if progress.state is RunState.STALLED:
            headlines[run_id] = progress.headline
    return headlines


def _describe_inactive_run(observation: Observation) -> Progress:
    """Return why a run that has not finished has no open round at the leader."""
    entry, after_round = observation.entry, f"after round {observation.committed_rounds:,}"
    status = entry.status if entry else None
    if entry and status is RunStatus.FAILED:
        return Progress(RunState.FAILED, f"Failed {after_round}", f"The cause: {entry.failure}.")
    if status is RunStatus.CANCELLED:
        return Progress(RunState.CANCELLED, f"Cancelled {after_round}", "It has produced no version.")
    if status is RunStatus.PAUSED:
        return Progress(RunState.PAUSED, f"Paused {after_round}", "`fallowmere run resume` continues it.")
    if status is RunStatus.QUEUED:
        return Progress(RunState.QUEUED, "Queued", "It starts as soon as a running run leaves it a slot.")
    if cause := observation.service and observation.service.load_delays.get(observation.run_id):
        explanation = f"It tries again each second. The cause: {cause}."
        return Progress(RunState.STALLED, "Stalled: the leader cannot load the run", explanation)
    return Progress(RunState.STARTING, "Starting", "The leader is loading the run's state.")


def _describe_end(observation: Observation) -> Progress:
    history = observation.history
    if observation.run.rounds.count is None and history.find_metric(CONVERGED_METRIC):
        explanation = "Training stopped by itself"
    else:
        explanation = "Training reached its round limit"
    if history.rounds:
        explanation += f" at {format_time(history.rounds[-1].time)}"
    headline = f"Finished after {format_count(observation.committed_rounds, 'round')}"
    return Progress(RunState.FINISHED, headline, f"{explanation}.")


def _describe_outage(observation: Observation) -> Progress:
    last_commit = ""
    if observation.history.rounds:
        age = format_duration(observation.seconds_since_commit)
        last_commit = f" The latest known round, {observation.committed_rounds:,}, was committed {age} ago."
        if observation.is_history_contradicted:
            last_commit += (
                " The coordinators that answered last lack it: they lag, or were restored from a backup."
            )
        elif observation.has_finished:
            last_commit += f" It was the last round of run {observation.run_id}."
    last_commit += " Only a leader knows the present runs, schedules and versions."
    if not any(server.is_reachable for server in observation.servers):
        cause = "The servers are stopped, or this machine cannot reach them."
        return Progress(RunState.UNREACHABLE, "No server answers", cause + last_commit)
    replicas = [server for server in observation.servers if server.role is Role.COORDINATOR]
    serving_count, majority = sum(server.is_healthy for server in replicas), get_majority(len(replicas))
    cause = f"Coordinators in service: {serving_count} of {len(replicas)}. "
    cause += "They are electing a leader." if serving_count >= majority else f"Training needs {majority}."
    return Progress(RunState.NO_LEADER, "Not training: no coordinator leads", cause + last_commit)


def _describe_open_round(observation: Observation, leader: LeaderStatus, typical_seconds: float) -> Progress:
    open_seconds = observation.open_seconds
    leader = _add_budget_waits(leader, observation.budget_waits)
    if leader.resume_seconds is not None:
        return Progress(
            RunState.WAITING_FOR_BUDGET,
            f"Waiting for upload budget: resumes in {format_duration(leader.resume_seconds)}",
            f"Round {leader.round:,} continues by itself at "
            f"{format_time(observation.time + leader.resume_seconds)}. Until then, "
            f"{leader.over_budget_count:,} of {format_count(len(leader.banks), 'bank')} cannot upload within "
            f"{format_megabytes(leader.budget_bytes)} per "
            f"{format_duration(observation.run.budget.window_seconds)}.",
        )
    shortage = _find_shortage(leader, observation.unused_bank_counts)
    if shortage and observation.banks_ahead:
        shortage = _describe_lost_rounds(observation)
    elif shortage and (names := _list_aggregators_ahead(observation, leader)):
        shortage = (
            LOST_ROUNDS_CAUSE,
            f"They are at round {observation.committed_rounds:,}, and refuse the aggregators that saw later "
            f"rounds. Restart those: {', '.join(names)}.",
        )
    elif shortage and leader.live_aggregators and (excluded := _describe_excluded_banks(observation, leader)):
        shortage = excluded
    elif shortage and observation.declined_banks:
        shortage = _add_declined_banks(shortage, observation, leader)
    elif not shortage:
        open_seconds -= leader.idle_seconds
    cause, explanation = shortage or _describe_work(leader)
    if leader.attempt:
        explanation += f" This round has had {format_count(leader.attempt, 'aborted attempt')}."
    # `observation.run` may be another run than that of `leader`.
    round_timeout_seconds = leader.timeout_seconds or observation.run.rounds.timeout_seconds
    if typical_seconds:
        timeout_seconds = max(STALL_SECONDS, STALL_ROUND_COUNT * typical_seconds)
        timeout_seconds *= 1 if shortage else SLOW_ROUND_FACTOR
    else:
        timeout_seconds = round_timeout_seconds
    has_quorum = leader.phase is Phase.COLLECTING and leader.contributed_count >= leader.quorum
    if has_quorum and leader.working_count > leader.overdue_count and not leader.sum_failure:
        # The round may be waiting for a slow bank.
        timeout_seconds = max(timeout_seconds, round_timeout_seconds)
    if open_seconds > timeout_seconds:
        return Progress(
            RunState.STALLED, f"Stalled for {format_duration(open_seconds)}: {cause}", explanation
        )
    if leader.round == 1:
        return Progress(RunState.STARTING, "Starting: round 1", explanation)
    if shortage and not leader.attempt:
        # Banks are briefly unavailable between the rounds of a healthy run.
        _, explanation = _describe_work(leader)
    return Progress(RunState.TRAINING, f"Training: round {leader.round:,}", explanation)


def _add_budget_waits(leader: LeaderStatus, waits: dict[str, float]) -> LeaderStatus:
    """Count the banks whose meters hold bytes that the ledger lacks, such as those of an earlier run."""
    delays = sorted(
        seconds
        for name, seconds in waits.items()
        if name in leader.banks and leader.banks[name].state is not Participation.OVER_BUDGET
    )
    missing_count = leader.quorum - leader.contributed_count - leader.working_count - leader.eligible_count
    if leader.phase is not Phase.COLLECTING or leader.resume_seconds or not 0 < missing_count <= len(delays):
        return leader
    return replace(
        leader,
        resume_seconds=delays[missing_count - 1],
        over_budget_count=leader.over_budget_count + len(delays),
    )


def _find_shortage(leader: LeaderStatus, unused_bank_counts: dict[str, int]) -> tuple[str, str] | None:
    """Return what the open round lacks for a quorum, in a few words and as a sentence."""
    if leader.phase is not Phase.COLLECTING:
        return None
    if not leader.live_aggregators:
        return "no aggregator", "No aggregator is in contact with the leader, so no bank can upload."
    awaited_count = leader.working_count - leader.overdue_count
    available_count = leader.contributed_count + awaited_count + leader.eligible_count + leader.busy_count
    if available_count >= leader.quorum:
        return None
    explanation = (
        f"Round {leader.round:,} needs {format_count(leader.quorum, 'bank')}, "
        f"and has {available_count:,} of {len(leader.banks):,}."
    )
    if leader.over_budget_count:
        explanation += f" Out of upload budget: {format_count(leader.over_budget_count, 'bank')}."
    if leader.refusal_counts:
        reason, count = max(leader.refusal_counts.items(), key=lambda item: item[1])
        explanation += f" At {format_count(count, 'bank')}: {reason}."
        if len(leader.banks) - sum(leader.refusal_counts.values()) < leader.quorum:
            return "banks have not approved the run, or cannot run it", explanation
    if unused_bank_counts:
        counts = ", ".join(
            f"{format_count(count, 'bank')} at {name}" for name, count in unused_bank_counts.items()
        )
        return (
            "an aggregator is not in use",
            f"{explanation} The leader does not use the aggregator of {counts}.",
        )
    return "too few banks", f"{explanation} It continues by itself once enough banks connect."


def _describe_excluded_banks(observation: Observation, leader: LeaderStatus) -> tuple[str, str] | None:
    """Return the cause and remedy if too few banks for a quorum are neither revoked nor refused."""
    banks = observation.bank_names
    revoked = banks & observation.revoked_names
    refused = set(filter(observation.is_refused, banks - revoked))
    if not (revoked or refused) or len(banks - revoked - refused) >= leader.quorum:
        return None
    explanation = (
        f"Round {leader.round:,} needs {format_count(leader.quorum, 'bank')}, and the servers admit only "
        f"{len(banks - revoked - refused):,} of {len(banks):,}. It does not continue until that changes."
    )
    if refused:
        explanation += (
            f" Refused for their certificate, release or settings: {len(refused):,}; "
            "`fallowmere preflight` at such a bank names the remedy."
        )
    if revoked:
        explanation += f" Revoked: {len(revoked):,}; `fallowmere provision rekey` readmits a bank."
    return f"banks are {'refused' if refused else 'revoked'}", explanation


def _add_declined_banks(
    shortage: tuple[str, str], observation: Observation, leader: LeaderStatus
) -> tuple[str, str]:
    """They replace the cause in `shortage` only if they are a quorum, or if there is none without them."""
    declined_count = len(observation.declined_banks)
    other_count = len({*observation.run.banks, *leader.banks} - observation.declined_banks)
    detail = (
        f"got no usable update from {format_count(declined_count, 'connected bank')}. Their event "
        "logs have the cause; `update_not_finite` at many banks means that training has diverged."
    )
    if declined_count < leader.quorum <= other_count:
        cause, explanation = shortage
        return cause, f"{explanation} It also {detail}"
    quorum = format_count(leader.quorum, "bank")
    return "banks decline their work", f"Round {leader.round:,} needs {quorum}, and {detail}"


def _list_aggregators_ahead(observation: Observation, leader: LeaderStatus) -> list[str]:
    """Return the aggregators without a leader that know a round which no coordinator has."""
    head_rounds = [server.round or 0 for server in observation.servers if server.role is Role.COORDINATOR]
    last_round = max([leader.round - 1, *head_rounds])
    return [
        server.name
        for server in observation.servers
        if not server.is_healthy and (server.round or 0) > last_round
    ]


def _describe_lost_rounds(observation: Observation) -> tuple[str, str]:
    rounds = observation.banks_ahead.values()
    return LOST_ROUNDS_CAUSE, (
        f"They are at round {observation.committed_rounds:,}, and so give no work to "
        f"{format_count(len(rounds), 'connected bank')} that saw later rounds, up to {max(rounds):,}. "
        'Restore a newer copy, or follow "After a loss of rounds" in docs/operations.md.'
    )


def _describe_work(leader: LeaderStatus) -> tuple[str, str]:
    uploads = format_count(leader.contributed_count, "upload")
    if leader.sum_failure and leader.contributed_count >= leader.quorum:
        return (
            "the leader cannot fetch the sums",
            f"The aggregators hold {uploads}, but the latest request for them failed: {leader.sum_failure}.",
        )
    if leader.phase is not Phase.COLLECTING:
        return "the merge does not complete", f"The servers are merging and storing {uploads}."
    return (
        "uploads do not arrive",
        f"The round has {uploads} and needs {leader.quorum:,}, "
        f"with {format_count(leader.working_count, 'bank')} still training.",
    )
