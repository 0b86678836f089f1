"""The longest pause of masked rounds, in virtual time, under every set of up to three cut links.

    python -m benchmarks.cut_links [--replicas 3] [--seeds 1]

A link joins two replicas, or one replica and all aggregators. Sets that leave the aggregators no replica with
a majority are left out. The exit status is 1 if a pause reaches 15 s, or if a promise is violated.
"""

import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import click

from fallowmere.concurrency import count_cores
from tests.simulation.cut_links import measure_merge_pause
from tests.simulation.reachability import list_fault_sets
from tests.simulation.test_reachability import MAX_PAUSE_SECONDS


@click.command(help=__doc__)
@click.option("--replicas", "replica_count", type=click.Choice([3, 5]), default=3, show_default=True)
@click.option("--seeds", "seed_count", type=click.IntRange(min=1), default=1, show_default=True)
def main(replica_count: int, seed_count: int) -> None:
    fault_sets = list_fault_sets(replica_count, 3)
    # Each schedule has its own seed, so that the cuts fall into different phases of a round.
    cases = [
        (replica_count, cuts, seed) for seed, (_, cuts) in enumerate(product(range(seed_count), fault_sets))
    ]
    pauses, failure_count = [], 0
    with ProcessPoolExecutor(count_cores()) as executor:
        results = executor.map(measure_merge_pause, *zip(*cases, strict=True))
        for (_, cuts, seed), (seconds, violations) in zip(cases, results, strict=True):
            pauses.append(seconds)
            if violations or seconds >= MAX_PAUSE_SECONDS:
                failure_count += 1
                click.echo(f"cuts {cuts}, seed {seed}: {seconds:.1f} s, {violations}")
    click.echo(
        f"{len(fault_sets)} sets, {len(cases)} schedules, {failure_count} failures; "
        f"pause: median {statistics.median(pauses):.1f} s, longest {max(pauses):.1f} s"
    )
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
