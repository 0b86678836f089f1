"""Checks the five promises and liveness in seeded schedules of the protocol's state machines.

    python -m benchmarks.protocol_simulation --schedules 10000
    python -m benchmarks.protocol_simulation --planted-bugs

Each schedule's result goes to stderr as a line of JSON, and a summary to stdout.
The exit status is 1 if a schedule has a violation, or if a planted bug goes unnoticed.
"""

import json
import sys
import time
from collections import Counter

import click

from tests.simulation.planted_bugs import PLANTED_BUGS, find_revealing_seed
from tests.simulation.service_world import run_service_schedule
from tests.simulation.world import PROFILES, run_schedule


def run_schedules(profile: str, seeds: range) -> bool:
    """Print what the schedules `seeds` exercised, and return whether all were free of violations."""
    started_at = time.process_time()
    coverage: Counter[str] = Counter()
    violations, virtual_seconds, round_count = {}, 0.0, 0
    for seed in seeds:
        result = run_service_schedule(seed) if profile == "service" else run_schedule(seed, profile)
        coverage.update(result.history.coverage)
        virtual_seconds += result.virtual_seconds
        round_count += len(result.history.commits) - 1
        click.echo(json.dumps({"seed": seed, "violations": result.violations}), err=True)
        if result.violations:
            violations[seed] = result.violations
    summary = {
        "profile": profile,
        "schedule_count": len(seeds),
        "committed_rounds": round_count,
        "virtual_hours": round(virtual_seconds / 3600, 1),
        "cpu_seconds": round(time.process_time() - started_at),
        "coverage": dict(sorted(coverage.items())),
        "violations": violations,
    }
    click.echo(json.dumps(summary, indent=2))
    return not violations


def find_planted_bugs(seeds: range) -> bool:
    """Print the first seed that reveals each planted bug, and return whether all were revealed."""
    revealing_seeds = []
    for name, bug in PLANTED_BUGS.items():
        revealing_seeds.append(find_revealing_seed(bug, seeds))
        click.echo(f"{name:45} {bug.violated_property:16} seed {revealing_seeds[-1]}")
    return None not in revealing_seeds


@click.command(help=__doc__)
@click.option("--schedules", "schedule_count", type=click.IntRange(min=1), default=10_000, show_default=True)
@click.option("--first-seed", type=int, default=0, show_default=True)
@click.option("--profile", type=click.Choice([*PROFILES, "service"]), default="mixed", show_default=True)
@click.option("--planted-bugs", is_flag=True, help="Search the schedules for each planted bug instead.")
def main(schedule_count: int, first_seed: int, profile: str, planted_bugs: bool) -> None:
    seeds = range(first_seed, first_seed + schedule_count)
    has_passed = find_planted_bugs(seeds) if planted_bugs else run_schedules(profile, seeds)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
