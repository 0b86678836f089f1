"""Prints a digest of each seeded schedule's history, to show that a refactoring changes no decision.

    PYTHONHASHSEED=0 python -m benchmarks.history_digests --kind mixed --schedules 1000 > digests.txt

Run it on both commits, and compare the outputs. A digest covers all that the observer recorded, and the time
of every timer of every process, which depends on each random draw and each message before it.
"""

import dataclasses
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest import mock

import click
import msgspec

from fallowmere.concurrency import count_cores
from fallowmere.hashing import compute_digest
from tests.simulation.consensus import run_consensus_schedule
from tests.simulation.history_faults import SCRIPTS
from tests.simulation.virtual_loop import VirtualLoop
from tests.simulation.world import PROFILES, run_schedule

CONSENSUS_PREFIX = "consensus_"
KINDS = [*PROFILES, *(CONSENSUS_PREFIX + script for script in SCRIPTS)]


def list_observations(kind: str, seed: int) -> list[object]:
    """Run the schedule `seed` of `kind`, and return what its observer recorded."""
    if kind.startswith(CONSENSUS_PREFIX):
        outcome = run_consensus_schedule(seed, SCRIPTS[kind.removeprefix(CONSENSUS_PREFIX)])
        return [sorted(outcome.violations), dict(outcome.coverage), outcome.commit_times]
    result = run_schedule(seed, kind)
    fields = [field.name for field in dataclasses.fields(result.history) if field.compare]
    return [sorted(result.violations), *(getattr(result.history, name) for name in fields)]


def compute_history_digest(kind: str, seed: int) -> str:
    """Return the digest of the schedule `seed` of `kind`."""
    timer_times, call_at = [], VirtualLoop.call_at

    def record_timer(loop, when, *arguments, **options):
        timer_times.append(when)
        return call_at(loop, when, *arguments, **options)

    with mock.patch.object(VirtualLoop, "call_at", record_timer):
        observations = list_observations(kind, seed)
    return compute_digest(msgspec.json.encode([observations, timer_times], enc_hook=repr))


@click.command(help=__doc__)
@click.option("--kind", "kinds", type=click.Choice(KINDS), multiple=True, default=KINDS)
@click.option("--schedules", "schedule_count", type=click.IntRange(min=1), default=200, show_default=True)
def main(kinds: tuple[str, ...], schedule_count: int) -> None:
    with ProcessPoolExecutor(count_cores()) as executor:
        for kind in kinds:
            digests = executor.map(partial(compute_history_digest, kind), range(schedule_count), chunksize=5)
            for seed, digest in enumerate(digests):
                click.echo(f"{kind} {seed} {digest}")


if __name__ == "__main__":
    main()
