"""Runs many schedules of the consensus simulation, and prints the violations and what the schedules covered.

python -m benchmarks.consensus_simulation [--schedules 10000] [--first-seed 0] [--script all]
"""

import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from itertools import islice

import click

from fallowmere.concurrency import count_cores
from tests.simulation.consensus import Outcome, run_consensus_schedule
from tests.simulation.history_faults import SCRIPTS

# The percentage of the schedules that each script gets with `--script all`.
SCRIPT_SHARES = {
    "mixed": 67,
    "whole-states": 4,
    "watch-gaps": 1,
    "lost-staged-write": 1,
    "abandoned-history": 3,
    "permanent-link-fault": 1,
    "streams": 12.5,
    "restored-streams": 1.5,
    "archive": 3,
    "replaced-disks": 2,
    "corrupted-archives": 1,
    "expiry": 2,
    "down-and-reboot": 1,
}
PROGRESS_SCHEDULE_COUNT = 500


def list_schedules(shares: dict[str, float], count: int, first_seed: int) -> list[tuple[str, int]]:
    """Return `count` pairs of a script and a seed. Every prefix has the scripts in about their `shares`."""
    ranked = sorted(
        (index / share, script, first_seed + index)
        for script, share in shares.items()
        for index in range(count)
    )
    return [(script, seed) for _, script, seed in islice(ranked, count)]


def time_schedule(script: str, seed: int) -> tuple[Outcome, float]:
    """Return the outcome of one schedule, and its CPU seconds."""
    start_time = time.process_time()
    return run_consensus_schedule(seed, SCRIPTS[script]), time.process_time() - start_time


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--schedules", "schedule_count", default=10_000)
@click.option("--first-seed", default=0, help="Each script counts its seeds from here.")
@click.option("--script", type=click.Choice(["all", *SCRIPTS]), default="all")
@click.option("--processes", "process_count", default=count_cores(), show_default="one for each core")
def main(schedule_count: int, first_seed: int, script: str, process_count: int) -> None:
    """Exit with status 1 if any schedule has a violation."""
    schedules = list_schedules(SCRIPT_SHARES if script == "all" else {script: 1}, schedule_count, first_seed)
    coverage: Counter[str] = Counter()
    failure_count, cpu_seconds = 0, 0.0
    with ProcessPoolExecutor(process_count) as executor:
        futures = {executor.submit(time_schedule, *schedule): schedule for schedule in schedules}
        for count, future in enumerate(as_completed(futures), 1):
            outcome, seconds = future.result()
            coverage.update(outcome.coverage)
            failure_count, cpu_seconds = failure_count + bool(outcome.violations), cpu_seconds + seconds
            for name, description in outcome.violations.items():
                click.echo("{}, seed {}: {} {}".format(*futures[future], name, description))
            if count % PROGRESS_SCHEDULE_COUNT == 0 or count == schedule_count:
                click.echo(f"{failure_count} of {count} schedules failed, in {cpu_seconds:.0f} CPU seconds")
    click.echo(", ".join(f"{name} {count}" for name, count in sorted(coverage.items())))
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
