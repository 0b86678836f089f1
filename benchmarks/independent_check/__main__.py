"""Records a real cluster under faults, and checks the record against what the documents promise."""

import asyncio
import copy
import json
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import click
from threadpoolctl import threadpool_limits

from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.independent_check.checks import get_admitted_peaks, get_sent_peaks
from benchmarks.independent_check.deployment import BUDGET, COORDINATORS, Deployment
from benchmarks.independent_check.faults import FaultInjector
from benchmarks.independent_check.probes import probe_running_servers, probe_starting_aggregator
from benchmarks.independent_check.record import Record
from benchmarks.independent_check.scripted_bank import ScriptedBank, iterate_behaviors
from benchmarks.independent_check.violations import PLANTED_VIOLATIONS
from fallowmere.config import load_run

FINAL_ROUND_COUNT = 15


async def run_phases(deployment: Deployment, seconds: float, seed: int) -> None:
    """Inject faults for at least `seconds`, revoke members, and let the run end without faults."""
    injector, recorder = FaultInjector(deployment, seed), deployment.recorder
    await probe_running_servers(deployment, await injector.wait_for_recovery(round_count=4))
    await injector.force_budget_refusal()
    await injector.inject_faults(seconds)
    await injector.force_skipped_round()
    await injector.revoke_bank_unknown_to_aggregators()
    await injector.revoke_members()
    await injector.wait_for_recovery(round_count=3)
    recorder.add_event("healed", round=recorder.highest_round)
    await injector.export_model(deployment.real_banks[0])
    await deployment.kill_nodes(COORDINATORS)
    await deployment.write_bundles(final_round := recorder.highest_round + FINAL_ROUND_COUNT)
    for name in COORDINATORS:
        deployment.start_node(name)

    def is_finished() -> bool:
        has_exited = all(deployment.processes[bank].poll() is not None for bank in deployment.real_banks)
        return has_exited and all(
            deployment.read_log(name)[final_round:] for name in deployment.unrevoked_replicas
        )

    await injector.wait_until(is_finished, "the end of the run")


async def record_run(deployment: Deployment, training: dict[str, str], seconds: float, seed: int) -> Record:
    """Start the cluster and the scripted banks, call `run_phases`, and store the record."""
    await deployment.provision(training)
    run, recorder = load_run(deployment.directory / "run.toml"), deployment.recorder
    behaviors = iterate_behaviors(seed)
    banks = [ScriptedBank(name, deployment, run, behaviors) for name in deployment.scripted_banks]
    try:
        await probe_starting_aggregator(deployment)
        for name in deployment.nodes:
            deployment.start_node(name)
        async with asyncio.TaskGroup() as group:
            bank_tasks = [group.create_task(bank.run()) for bank in banks]
            await run_phases(deployment, seconds, seed)
            for task in bank_tasks:
                task.cancel()
    finally:
        await deployment.kill_nodes(deployment.nodes)
        for name in COORDINATORS:
            with suppress(FileNotFoundError):
                deployment.delete_witness(name)
        logs = {name: deployment.read_log(name) for name in COORDINATORS}
        fields = {"real_banks": deployment.real_banks, "events": recorder.events, "logs": logs}
        (deployment.directory / "record.json").write_text(json.dumps(fields))
    for task in recorder.tasks:
        if task.done():
            task.result()
    return Record(deployment.directory, **fields)


def summarize_record(record: Record) -> dict:
    """Return what the run exercised."""
    faults = Counter(event["name"] for event in record.select_events("fault"))
    return {
        "fault_count": faults.total(),
        "faults": dict(sorted(faults.items())),
        "events": Counter(event["kind"] for event in record.events),
        "upload_answers": Counter(event["answer"] or "none" for event in record.select_events("upload")),
        "refusals": Counter(event["reason"] for event in record.select_events("refusal")),
        "committed_rounds": len(record.chain) - 1,
        "skipped_rounds": sum(not commit.get("is_applied", True) for commit in record.chain),
        "aborted_attempts": sum(commit["attempt"] for commit in record.chain),
        "committing_epochs": len({commit["epoch"] for commit in record.chain}),
        "recovery_seconds": [round(event["seconds"]) for event in record.select_events("recovery")],
        "budget": BUDGET,
        "peak_sent_bytes": get_sent_peaks(record),
        "peak_admitted_bytes": get_admitted_peaks(record),
    }


def report_checks(record: Record) -> bool:
    """Print each check's verdict. Return whether all pass, and all report their planted violations."""
    has_passed = True
    for check, plants in PLANTED_VIOLATIONS.items():
        violations, found_count = list(check(record)), 0
        for plant_violation in plants:
            changed_record = copy.deepcopy(record)
            plant_violation(changed_record)
            found_count += any(violation not in violations for violation in check(changed_record))
        click.echo(
            f"{check.__name__}: {len(violations)} violations; {found_count} of {len(plants)} planted found"
        )
        for violation in violations[:5]:
            click.echo(f"    {violation}")
        has_passed &= found_count == len(plants) and not violations
    return has_passed


@click.command(help=__doc__)
@click.option("--seconds", default=0.0, help="The least duration of the faults.  [default: each kind once]")
@click.option("--seed", default=0, show_default=True, help="Determines the data and the order of faults.")
@click.option("--head", type=click.Choice(["auto", "global", "local"]), default="auto", show_default=True)
@click.option("--algorithm", default="default", help="Only with another one is a round skipped.")
@output_option
def main(seconds: float, seed: int, output_directory: Path | None, **training: str) -> None:
    """Exit with status 1 unless every check passes."""
    started_at = time.monotonic()
    with open_output(output_directory) as directory, threadpool_limits(1):
        record = asyncio.run(record_run(Deployment(directory.resolve(), seed), training, seconds, seed))
        for name, value in summarize_record(record).items():
            click.echo(f"{name}: {json.dumps(value)}")
        has_passed = report_checks(record)
    click.echo(f"{'PASSED' if has_passed else 'FAILED'} in {time.monotonic() - started_at:.0f} s")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
