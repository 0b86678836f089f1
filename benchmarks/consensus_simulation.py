"""Runs many schedules of the consensus simulation, and prints the violations and what the schedules covered.

python -m benchmarks.consensus_simulation [--schedules 10000] [--first-seed 0] [--script mixed]
"""

import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from fallowmere.concurrency import count_cores
from tests.simulation.consensus import run_consensus_schedule
from tests.simulation.history_faults import SCRIPTS


@click.command(help=__doc__)
@click.option("--schedules", "schedule_count", default=10_000, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--script", type=click.Choice(list(SCRIPTS)), default="mixed", show_default=True)
def main(schedule_count: int, first_seed: int, script: str) -> None:
    """Exit with status 1 if any schedule has a violation."""
    seeds, start_time = range(first_seed, first_seed + schedule_count), time.monotonic()
    coverage: Counter[str] = Counter()
    failure_count = 0
    run_schedule = partial(run_consensus_schedule, script_type=SCRIPTS[script])
    with ProcessPoolExecutor(count_cores()) as executor:
        for seed, outcome in zip(seeds, executor.map(run_schedule, seeds, chunksize=5), strict=True):
            coverage.update(outcome.coverage)
            failure_count += bool(outcome.violations)
            for name, description in outcome.violations.items():
                print(f"seed {seed}: {name} {description}", flush=True)
    print(", ".join(f"{name} {count}" for name, count in sorted(coverage.items())))
    print(f"{failure_count} of {schedule_count} schedules failed, in {time.monotonic() - start_time:.0f} s")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
