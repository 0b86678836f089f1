"""Records a real cluster under faults, and checks the record against what the documents promise."""

import asyncio
import json
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

import click
from threadpoolctl import threadpool_limits

from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.independent_check.checks import get_admitted_peaks, get_sent_peaks
from benchmarks.independent_check.deployment import Deployment
from benchmarks.independent_check.phases import PhaseRunner
from benchmarks.independent_check.probes import probe_running_servers, probe_starting_aggregator
from benchmarks.independent_check.record import Record
from benchmarks.independent_check.recording import record_phase
from benchmarks.independent_check.restore import RestoreRunner
from benchmarks.independent_check.scripted_bank import ScriptedBank
from benchmarks.independent_check.service import Operator
from benchmarks.independent_check.verdicts import report_checks, report_restore_checks

FINAL_ROUND_COUNT = 15


async def run_phases(
    deployment: Deployment,
    restorer: RestoreRunner,
    seconds: float,
    part: tuple[int, int],
    seed: int,
    is_masked: bool,
    banks: list[ScriptedBank],
) -> None:
    """Start the cluster, inject faults for at least `seconds`, revoke members, and let the run end."""
    injector, recorder = PhaseRunner(deployment, seed), deployment.recorder
    await probe_starting_aggregator(deployment)
    for name in deployment.nodes:
        deployment.start_node(name)
    await probe_running_servers(deployment, await injector.wait_for_recovery(round_count=4))
    if is_masked:
        await injector.force_rejection()
    await injector.force_budget_refusal(banks[0].exhaust_budget)
    await injector.forge_signature(deployment.real_banks[0])
    await injector.wait_until(lambda: not recorder.forgery_targets, "an assignment with a forged proof")
    operator = Operator(deployment, seed)
    async with asyncio.TaskGroup() as group:
        if deployment.following_banks:
            group.create_task(operator.grow_trees() if deployment.has_trees else operator.run())
        await injector.inject_faults(seconds, part)
        operator.is_ending = True
    await injector.force_skipped_round()
    await restorer.back_up_replica()
    await injector.revoke_bank_unknown_to_aggregators()
    await injector.revoke_members()
    await injector.wait_for_recovery(round_count=3)
    recorder.add_event("healed", round=recorder.highest_round, following_banks=deployment.following_banks)
    await injector.export_model(deployment.real_banks[0])
    await deployment.kill_nodes(deployment.coordinators)
    await deployment.write_bundles(final_round := recorder.highest_round + FINAL_ROUND_COUNT)
    for name in deployment.coordinators:
        deployment.start_node(name)

    def is_finished() -> bool:
        ending_banks = set(deployment.real_banks) - set(deployment.following_banks)
        has_exited = all(deployment.processes[bank].poll() is not None for bank in ending_banks)
        paths = (deployment.directory / "models" / bank / "default" for bank in deployment.following_banks)
        has_exports = all((path / "current").exists() for path in paths)
        logs = {tuple(deployment.read_log(name)) for name in deployment.unrevoked_replicas}
        return has_exited and has_exports and recorder.highest_round >= final_round and len(logs) == 1

    await injector.wait_until(is_finished, "the end of the run")
    await asyncio.sleep(1)
    await operator.record_final_state()


async def check_deployment(
    deployment: Deployment, training: dict[str, str], seconds: float, part: tuple[int, int], seed: int
) -> bool:
    """Record and check the faults and then, if they pass in a masked run, a restore. Return the verdict."""
    await deployment.provision(training)
    is_masked, restorer = training["algorithm"] == "default", RestoreRunner(deployment, seed)
    run_faults = partial(run_phases, deployment, restorer, seconds, part, seed, is_masked)
    record = await record_phase(deployment, seed, run_faults, "record.json")
    for name, value in summarize_record(record).items():
        click.echo(f"{name}: {json.dumps(value)}")
    if not (has_passed := report_checks(record, deployment.has_trees)) or not is_masked:
        return has_passed
    deployment.forces_plain_uploads = True
    record = await record_phase(
        deployment, seed, lambda _: restorer.restore_replicas(), "restored-record.json"
    )
    click.echo("After the restore of all replicas:")
    return report_restore_checks(record)


def summarize_record(record: Record) -> dict:
    """Return what the run exercised."""
    faults = Counter(event["name"] for event in record.select_events("fault"))
    commands = record.select_events("command")
    return {
        "fault_count": faults.total(),
        "faults": dict(sorted(faults.items())),
        "events": Counter(event["kind"] for event in record.events),
        "upload_answers": Counter(event["answer"] or "none" for event in record.select_events("upload")),
        "refusals": Counter(event["reason"] for event in record.select_events("refusal")),
        "commands": Counter(event["name"] for event in commands),
        "repeated_commands": Counter(event["name"] for event in commands if event["attempt_count"] > 1),
        "recorded_seconds": round(record.events[-1]["time"] - record.events[0]["time"]),
        "runs": len(record.runs),
        "committed_rounds": len(record.chain) - len(record.runs),
        "masked_rounds": sum("seal" in commit for commit in record.chain),
        "skipped_rounds": sum(not commit.get("is_applied", True) for commit in record.chain),
        "aborted_attempts": sum(commit["attempt"] for commit in record.chain),
        "committing_epochs": len({commit["epoch"] for commit in record.chain}),
        "recovery_seconds": [round(event["seconds"]) for event in record.select_events("recovery")],
        "longest_relay_lags": sorted(round(lag["seconds"], 1) for lag in record.select_events("lag"))[-5:],
        "budget": record.settings["budget"],
        "peak_sent_bytes": get_sent_peaks(record),
        "peak_admitted_bytes": get_admitted_peaks(record),
    }


@click.command(help=__doc__)
@click.option("--seconds", default=0.0, help="The least duration of the faults.  [default: each kind once]")
@click.option(
    "--part",
    type=(int, int),
    default=(1, 1),
    metavar="K N",
    help="Only the K-th of N parts of the replicas' faults.",
)
@click.option("--seed", default=0, show_default=True, help="Determines the data and the order of faults.")
@click.option("--replicas", type=click.Choice(["1", "3", "5"]), default="3", show_default=True)
@click.option("--quorum", type=click.IntRange(4), default=4, help="10 starts the key holders' workers.")
@click.option("--service", "is_service", is_flag=True, help="Add submitted runs, a schedule and versions.")
@click.option("--trees", "has_trees", is_flag=True, help="Add submitted runs with all stages, one at a time.")
@click.option("--head", type=click.Choice(["auto", "global", "local"]), default="auto", show_default=True)
@click.option("--algorithm", default="default", help="Another one is not masked, and has a round skipped.")
@output_option
def main(
    seconds: float,
    part: tuple[int, int],
    seed: int,
    replicas: str,
    quorum: int,
    is_service: bool,
    has_trees: bool,
    output_directory: Path | None,
    **training: str,
) -> None:
    """Exit with status 1 unless every check passes."""
    started_at = time.monotonic()
    with open_output(output_directory) as directory, threadpool_limits(1):
        is_service |= has_trees
        deployment = Deployment(directory.resolve(), seed, int(replicas), quorum, is_service, has_trees)
        has_passed = asyncio.run(check_deployment(deployment, training, seconds, part, seed))
    click.echo(f"{'PASSED' if has_passed else 'FAILED'} in {time.monotonic() - started_at:.0f} s")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
