"""What the loss of the leader or of one aggregator costs, with the default round settings.

python -m benchmarks.cluster.failover
"""

import statistics
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import get_args

import click

from benchmarks.cluster.evidence import compute_round_seconds, iterate_events, read_commit_times, read_faults
from benchmarks.cluster.workspace import generate_banks, open_output, output_option
from benchmarks.learning.reporting import print_table
from fallowmere import api
from fallowmere.cluster.faults import schedule
from fallowmere.cluster.faults.schedule import AnyFault
from fallowmere.transport.identity import Role

FIRST_FAULT_ROUND = 6
# The failed node stays away for two commits, so that it takes no part in the recovery that is timed.
ABSENT_ROUND_COUNT = 2
ROUNDS_PER_TRIAL = 7
MAX_EXTRA_SECONDS = 5.0
LEADER_PHASES = get_args(schedule.LeaderPhaseName)
AGGREGATORS = ("leaf-1", "branch-1", "leaf-2")
FAULT_TYPES = {"kill": schedule.Kill, "pause": schedule.Pause, "partition": schedule.Partition}


@dataclass(frozen=True)
class FailoverResult:
    """The trials of one run.

    Attributes:
        extra_seconds: For each fault, the time from it to the next commit, minus the median round.
        repeated_upload_count: Uploads that a bank began although a live aggregator had accepted its
            contribution to that round.
    """

    normal_round_seconds: float
    extra_seconds: list[float]
    aborted_attempts: int
    repeated_upload_count: int


def create_trials(action: str, targets: tuple[str, ...], trial_count: int) -> tuple[AnyFault, ...]:
    """Return faults that go through all leader phases and `targets`, with normal rounds in between."""
    cases = zip(range(trial_count), cycle(targets), cycle(LEADER_PHASES))
    return tuple(
        FAULT_TYPES[action](
            target=target,
            phase=phase,
            round=FIRST_FAULT_ROUND + index * ROUNDS_PER_TRIAL,
            # A replica that has not joined yet would be the second failure among three.
            wait_for_replicas=True,
            duration_rounds=ABSENT_ROUND_COUNT,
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


def measure_failovers(data_directory: Path, run_path: Path, trials: tuple[AnyFault, ...]) -> FailoverResult:
    """Run `trials` one after the other."""
    settings = api.SimulationSettings(
        rounds=api.RoundSettings(count=trials[-1].round + ABSENT_ROUND_COUNT + 1)
    )
    summary = api.simulate(data_directory, run_path, settings, faults=api.FaultSchedule(faults=trials))
    faults, commit_times = read_faults(run_path), read_commit_times(run_path)
    assert len(faults) == len(trials)
    disturbed_rounds = {fault.round + offset for fault in faults for offset in range(ABSENT_ROUND_COUNT + 2)}
    round_seconds = compute_round_seconds(commit_times)
    normal_seconds = statistics.median(
        seconds for number, seconds in round_seconds.items() if number not in disturbed_rounds
    )
    return FailoverResult(
        normal_round_seconds=normal_seconds,
        extra_seconds=[
            min(time for time in commit_times.values() if time > fault.time) - fault.time - normal_seconds
            for fault in faults
        ],
        aborted_attempts=summary.aborted_attempts,
        repeated_upload_count=count_repeated_uploads(
            run_path, {(fault.nodes[0], fault.round) for fault in faults}
        ),
    )


@click.command(context_settings={"show_default": True})
@click.option("--banks", "bank_count", type=click.IntRange(min=2), default=60)
@click.option("--trials", "trial_count", type=click.IntRange(min=1), default=21)
@click.option("--action", "actions", type=click.Choice(list(FAULT_TYPES)), multiple=True, default=["kill"])
@output_option
def main(bank_count: int, trial_count: int, actions: tuple[str, ...], output_directory: Path | None) -> None:
    """Exit with code 1 if a round was aborted, a bank paid twice, or a new leader was too slow."""
    data_directory = generate_banks(bank_count)
    with open_output(output_directory) as directory:
        results = {
            (action, name): measure_failovers(
                data_directory, directory / f"{action}-{name}", create_trials(action, targets, trial_count)
            )
            for action in actions
            for name, targets in (("leader", ("leader",)), ("aggregator", AGGREGATORS))
        }
    print_table(
        f"Seconds to the next commit, beyond a normal round ({bank_count} banks, {trial_count} trials)",
        ["fault", "normal round", "median", "worst", "aborts", "uploads paid twice"],
        [
            (
                " ".join(key),
                f"{result.normal_round_seconds:.2f}",
                f"{statistics.median(result.extra_seconds):.2f}",
                f"{max(result.extra_seconds):.2f}",
                result.aborted_attempts,
                result.repeated_upload_count,
            )
            for key, result in results.items()
        ],
    )
    is_slow = any(max(results[action, "leader"].extra_seconds) > MAX_EXTRA_SECONDS for action in actions)
    if is_slow or any(result.aborted_attempts or result.repeated_upload_count for result in results.values()):
        raise SystemExit(1)


if __name__ == "__main__":
    main()
