"""What one lost or slow server, or a lost region, costs with the default round settings.

python -m benchmarks.cluster.failover [--reference-network] [--action pause] [--target leader]
"""

import statistics
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import get_args

import click

from benchmarks.cluster import network
from benchmarks.cluster.evidence import compute_round_seconds, iterate_events, read_faults
from benchmarks.cluster.workspace import generate_banks, open_output, output_option
from benchmarks.learning.reporting import print_table
from fallowmere import api
from fallowmere.cluster.faults import schedule
from fallowmere.cluster.faults.schedule import AnyFault
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.transport.identity import Role

FIRST_FAULT_ROUND = 6
RECOVERY_ROUND_COUNT = 5
MAX_EXTRA_SECONDS = 4.0
MAX_REGION_EXTRA_SECONDS = 5.0
MAX_ROUND_RATIO = 1.5
LEADER_PHASES = get_args(schedule.LeaderPhaseName)
# In `transfer`, the first bank of the round has sent half of its payload.
PHASES = (*LEADER_PHASES, "compute", "transfer")
AGGREGATORS = ("leaf-1", "branch-1", "leaf-2")
TARGETS = {
    "leader": ("leader",),
    "follower": ("followers",),
    "root": ("branch-1",),
    "leaf": ("leaf-1", "leaf-2"),
    "region": (network.EAST, network.CENTRAL, network.WEST),
}
FAULT_TYPES: dict[str, Callable[..., AnyFault]] = {
    "kill": schedule.Kill,
    "pause": schedule.Pause,
    "partition": schedule.Partition,
    "inbound": partial(schedule.Partition, direction="inbound"),
    "outbound": partial(schedule.Partition, direction="outbound"),
    "cpu": partial(schedule.Throttle, cpu_share=0.1),
    "link": partial(schedule.Slow, total_megabits_per_second=network.SERVER_MEGABITS / 10),
}


@dataclass(frozen=True)
class FailoverResult:
    """The trials of one run.

    Attributes:
        round_ratios: For each fault, the median round in its second half, over a normal round.
        extra_seconds: For each fault, the time that the rounds took beyond that median while it lasted, and
            beyond a normal round afterwards.
        repeated_upload_count: Uploads that a bank began although a live aggregator had accepted its
            contribution to that round.
    """

    normal_round_seconds: float
    round_ratios: list[float]
    extra_seconds: list[float]
    aborted_attempts: int
    repeated_upload_count: int


def create_trials(
    action: str, targets: tuple[schedule.Selector, ...], trial_count: int, duration_rounds: int = 2
) -> tuple[AnyFault, ...]:
    """Return faults that go through all `PHASES` and `targets`, with normal rounds in between."""
    first_round = max(FIRST_FAULT_ROUND, 3 * duration_rounds)
    cases = zip(range(trial_count), cycle(targets), cycle(PHASES))
    return tuple(
        FAULT_TYPES[action](
            target=target,
            count=1 if target == "followers" else None,
            phase=phase,
            round=first_round + index * (duration_rounds + RECOVERY_ROUND_COUNT),
            # A replica that has not joined yet would be the second failure among three.
            wait_for_replicas=True,
            duration_rounds=duration_rounds,
            # Longer than any timeout, so that the node's return cannot be what ends the outage.
            duration_seconds=600,
        )
        for index, target, phase in cases
    )


def count_repeated_uploads(run_path: Path, lost_holders: set[tuple[str, int]]) -> int:
    """Count `FailoverResult.repeated_upload_count`, given the pairs of failed aggregator and round."""
    accepted_times: dict[tuple[str, int], float] = {}
    for event in iterate_events(run_path, Role.AGGREGATOR, "upload_accepted"):
        if (event["node"], event["round"]) not in lost_holders:
            key = (event["bank"], event["round"])
            accepted_times[key] = min(event["monotonic"], accepted_times.get(key, event["monotonic"]))
    return sum(
        event["monotonic"] > accepted_times.get((event["node"], event["round"]), event["monotonic"])
        for event in iterate_events(run_path, Role.CLIENT, "upload_started")
    )


def measure_failovers(
    data_directory: Path,
    run_path: Path,
    trials: tuple[AnyFault, ...],
    links: tuple[AnyFault, ...] = (),
    model: str = "small",
    cohort_size: int | None = None,
) -> FailoverResult:
    """Run `trials` one after the other, while `links` stay in force."""
    round_count = trials[-1].round + trials[-1].duration_rounds + RECOVERY_ROUND_COUNT
    settings = api.SimulationSettings(
        training=api.TrainingSettings(model=model),
        rounds=api.RoundSettings(count=round_count, cohort_size=cohort_size),
        cluster=network.REFERENCE_CLUSTER,
    )
    summary = api.simulate(
        data_directory, run_path, settings, faults=api.FaultSchedule(faults=trials + links)
    )
    faults = [fault for fault in read_faults(run_path) if fault.index < len(trials)]
    assert len(faults) == len(trials)
    records = CommitHistory(RunDirectory(run_path)).read_new_records()
    round_seconds = compute_round_seconds({record.round: record.time for record in records})
    # The first rounds are slower, because each of them also uploads curvature.
    normal_rounds = range(trials[0].round // 2, trials[0].round)
    normal_seconds = statistics.median(round_seconds[number] for number in normal_rounds)
    round_ratios, extra_seconds = [], []
    for trial in trials:
        end = trial.round + trial.duration_rounds
        during = [round_seconds[number] for number in range(trial.round, end)]
        after = [round_seconds[number] for number in range(end, end + RECOVERY_ROUND_COUNT)]
        steady_seconds = statistics.median(during[len(during) // 2 :])
        round_ratios.append(steady_seconds / normal_seconds)
        expected_seconds = len(during) * max(steady_seconds, normal_seconds) + len(after) * normal_seconds
        extra_seconds.append(sum(during + after) - expected_seconds)
    lost_holders = {(node, fault.round) for fault in faults for node in fault.nodes}
    return FailoverResult(
        normal_round_seconds=normal_seconds,
        round_ratios=round_ratios,
        extra_seconds=extra_seconds,
        aborted_attempts=summary.aborted_attempts,
        repeated_upload_count=count_repeated_uploads(run_path, lost_holders),
    )


@click.command(context_settings={"show_default": True})
@click.option("--banks", "bank_count", type=click.IntRange(min=2), default=60)
@click.option("--cohort-size", type=click.IntRange(min=1), help="[default: as in a run]")
@click.option("--model", default="small")
@click.option("--trials", "trial_count", type=click.IntRange(min=1), default=10)
@click.option("--fault-rounds", "duration_rounds", type=click.IntRange(min=2), default=12)
@click.option("--action", "actions", type=click.Choice(FAULT_TYPES), multiple=True, default=list(FAULT_TYPES))
@click.option("--target", "targets", type=click.Choice(TARGETS), multiple=True, default=list(TARGETS))
@network.network_option
@output_option
def main(
    bank_count: int,
    cohort_size: int | None,
    model: str,
    trial_count: int,
    duration_rounds: int,
    actions: tuple[str, ...],
    targets: tuple[str, ...],
    has_reference_network: bool,
    output_directory: Path | None,
) -> None:
    """Exit with code 1 if a fault cost too much, aborted a round or made a bank pay twice."""
    data_directory = generate_banks(bank_count)
    links = network.create_reference_links(data_directory) if has_reference_network else ()
    rows, has_passed = [], True
    for action, target in ((action, target) for action in actions for target in targets):
        trials = create_trials(action, TARGETS[target], trial_count, duration_rounds)
        with open_output(output_directory and output_directory / f"{action}-{target}") as run_path:
            result = measure_failovers(data_directory, run_path, trials, links, model, cohort_size)
            verdict = api.audit_run(run_path).verdict
        max_seconds = MAX_REGION_EXTRA_SECONDS if target == "region" else MAX_EXTRA_SECONDS
        has_passed &= max(result.extra_seconds) <= max_seconds and max(result.round_ratios) <= MAX_ROUND_RATIO
        has_passed &= verdict is api.Verdict.HELD
        has_passed &= not result.aborted_attempts and not result.repeated_upload_count
        figures = (
            result.normal_round_seconds,
            statistics.median(result.extra_seconds),
            max(result.extra_seconds),
            max(result.round_ratios),
        )
        counts = result.aborted_attempts, result.repeated_upload_count
        rows.append((f"{action} {target}", *(f"{figure:.2f}" for figure in figures), *counts, verdict))
    print_table(
        f"Seconds that a fault cost in all ({bank_count} banks, {trial_count} trials)",
        ["fault", "normal round", "median", "worst", "worst round ratio", "aborts", "paid twice", "audit"],
        rows,
    )
    if not has_passed:
        raise SystemExit(1)


if __name__ == "__main__":
    main()
