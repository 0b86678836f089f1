"""Kills a cluster of an earlier release in mid-run, and records how this release continues it under faults.

Usage: python -m benchmarks.independent_check.migration --previous /path/to/bf1bf5d/bin/fallowmere
"""

import asyncio
import json
import signal
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import click
from blake3 import blake3
from threadpoolctl import threadpool_limits

from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.independent_check import checks, violations
from benchmarks.independent_check.deployment import COMMAND, Deployment
from benchmarks.independent_check.faults import FaultInjector
from benchmarks.independent_check.record import RunRecord
from benchmarks.independent_check.recording import record_phase
from benchmarks.independent_check.verdicts import Task, report_tasks

START_COUNT = 8
ROUND_COUNT = 10
# The others need payloads or private states that the earlier protocol carried, or phases that this lacks.
_CHECKS = (
    checks.check_stored_before_served,
    checks.check_merged_payloads,
    checks.check_staleness,
    checks.check_one_payload_per_round,
    checks.check_committed_reads,
    checks.check_monotonic_rounds,
    checks.check_quorum,
    checks.check_catch_ups,
    checks.check_sent_bytes,
    checks.check_admitted_bytes,
    checks.check_single_use_grants,
)


class MigratedRecord(RunRecord):
    """The relay cannot parse the earlier protocol, so only later rounds have recorded uploads."""

    def list_merges(self) -> list[tuple[dict, str, str]]:
        """Return those of this release."""
        return [merge for merge in super().list_merges() if "spec_id" in merge[0]]


class MigrationRunner(FaultInjector):
    """Follows the upgrade steps of the changelog, except that every stop is a SIGKILL."""

    async def run_previous_release(self, command: str) -> None:
        """Commit some rounds with `command`, and kill all nodes at a random point of the next one."""
        deployment, relay = self._deployment, self._deployment.relay
        banks, relay.tapped_banks, deployment.command = relay.tapped_banks, [], [command]
        await deployment.provision({"head": self._rng.choice(["local", "global"])})
        for name in deployment.nodes:
            deployment.start_node(name)
        record_count = self._rng.randint(4, 8)
        await self.wait_until(lambda: deployment.count_records() >= record_count, "the earlier rounds")
        await asyncio.sleep(self._rng.uniform(0, 0.3))
        await deployment.kill_nodes(deployment.nodes)
        lines = max(map(deployment.read_log, self._replicas), key=len)
        deployment.recorder.add_event("upgrade", lines=lines)
        relay.tapped_banks, deployment.command = banks, COMMAND
        deployment.idle_banks.clear()

    async def continue_run(self) -> None:
        """Kill each node in its first starts, inject a part of the faults, and let the logs converge."""
        deployment = self._deployment
        await asyncio.gather(*map(self._interrupt_starts, deployment.nodes))
        await self.wait_for_recovery(round_count=ROUND_COUNT)
        await self.inject_faults(0, (self._rng.randint(1, 6), 6))
        await self.wait_for_recovery(round_count=ROUND_COUNT)
        await deployment.kill_nodes(deployment.real_banks)
        await asyncio.sleep(3)
        await self.wait_until(
            lambda: len({tuple(deployment.read_log(name)) for name in self._replicas}) == 1, "equal logs"
        )

    async def _interrupt_starts(self, name: str) -> None:
        """Kill `name` soon after its first output, which follows the imports and precedes the migration."""
        deployment, path = self._deployment, self._deployment.directory / f"{name}.log"
        for index in range(START_COUNT):
            size = path.stat().st_size
            deployment.start_node(name)
            await self.wait_until(lambda size=size: path.stat().st_size > size, f"the start of {name}")
            await asyncio.sleep(self._rng.uniform(0, 0.02 * 2**index))
            await deployment.kill_nodes([name])
        deployment.start_node(name)


def check_migrated_history(record: MigratedRecord) -> Iterator[str]:
    """Durability: all logs are one hash chain with each round once, and keep the earlier records' bytes."""
    (upgrade,), lines = record.select_events("upgrade"), max(record.logs.values(), key=len)
    if any(log != lines for log in record.logs.values()):
        yield "the logs differ"
    if lines[: len(upgrade["lines"])] != upgrade["lines"]:
        yield "a record of the earlier release has changed"
    digests = [None, *(blake3(line.encode()).hexdigest() for line in lines)]
    for index, commit in enumerate(record.chain):
        if (commit["round"], commit["parent"]) != (index, digests[index]):
            yield f"record {index} does not extend the run"


def check_migrated_progress(record: MigratedRecord) -> Iterator[str]:
    """Progress: no stall or crash, and this release has merged every real bank."""
    yield from map(str, record.select_events("stall"))
    yield from (str(event) for event in record.select_events("exit") if event["exit_code"] != -signal.SIGKILL)
    merged_banks = {bank for _, bank, _ in record.list_merges()}
    yield from (f"{bank} was not merged" for bank in record.real_banks if bank not in merged_banks)


async def check_migration(deployment: Deployment, command: str, seed: int) -> bool:
    """Record and check the migration from the release `command`. Return the verdict."""
    runner = MigrationRunner(deployment, seed)
    try:
        await runner.run_previous_release(command)
    finally:
        await deployment.kill_nodes(deployment.nodes)
    base = await record_phase(deployment, seed, lambda _: runner.continue_run(), "record.json")
    run = deployment.recorder.provisioned_run
    record = MigratedRecord(base.directory, base.real_banks, base.events, base.logs, run)
    click.echo(f"earlier_records: {len(record.select_events('upgrade')[0]['lines'])} of {len(record.chain)}")
    click.echo(f"events: {json.dumps(Counter(event['kind'] for event in record.events))}")
    return report_migration_checks(record)


def report_migration_checks(record: MigratedRecord) -> bool:
    """Print each check's verdict. Return whether all pass, and all report their planted violations."""
    plants = violations.RUN_CHECKS | violations.DEPLOYMENT_CHECKS
    tasks = [
        Task(check_migrated_history, [lambda changed: changed.logs[min(changed.logs)].pop(1)], record),
        Task(check_migrated_progress, [lambda changed: changed.events.append({"kind": "stall"})], record),
    ]
    return report_tasks(tasks + [Task(check, plants[check], record) for check in _CHECKS])


@click.command(help=__doc__)
@click.option("--previous", "command", required=True, help="The `fallowmere` program of the earlier release.")
@click.option("--seed", default=0, show_default=True, help="Determines the data and the order of faults.")
@output_option
def main(command: str, seed: int, output_directory: Path | None) -> None:
    """Exit with status 1 unless every check passes."""
    with open_output(output_directory) as directory, threadpool_limits(1):
        deployment = Deployment(directory.resolve(), seed, 3, 4, is_service=False, has_trees=False)
        has_passed = asyncio.run(check_migration(deployment, command, seed))
    click.echo("PASSED" if has_passed else "FAILED")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
