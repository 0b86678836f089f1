"""Records a real cluster under faults, and checks the record against what the documents promise."""

import asyncio
import copy
import dataclasses
import json
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import click
from threadpoolctl import threadpool_limits

from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.independent_check import violations
from benchmarks.independent_check.checks import get_admitted_peaks, get_sent_peaks
from benchmarks.independent_check.deployment import Deployment
from benchmarks.independent_check.phases import PhaseRunner
from benchmarks.independent_check.probes import probe_running_servers, probe_starting_aggregator
from benchmarks.independent_check.record import Record
from benchmarks.independent_check.scripted_bank import ScriptedBank, iterate_behaviors
from benchmarks.independent_check.service import Operator, watch_exports

FINAL_ROUND_COUNT = 15


async def run_phases(
    deployment: Deployment, banks: list[ScriptedBank], seconds: float, seed: int, is_masked: bool
) -> None:
    """Inject faults for at least `seconds`, revoke members, and let the run end without faults."""
    injector, recorder = PhaseRunner(deployment, seed), deployment.recorder
    await probe_running_servers(deployment, await injector.wait_for_recovery(round_count=4))
    if is_masked:
        await injector.force_rejection()
    await injector.force_budget_refusal(banks[0].exhaust_budget)
    await injector.forge_signature(deployment.real_banks[0])
    await injector.wait_until(lambda: not recorder.forgery_targets, "an assignment with a forged proof")
    operator = Operator(deployment, seed)
    async with asyncio.TaskGroup() as group:
        if deployment.following_banks:
            group.create_task(operator.run())
        await injector.inject_faults(seconds)
        operator.is_ending = True
    await injector.force_skipped_round()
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
        return has_exited and has_exports and recorder.highest_round == final_round and len(logs) == 1

    await injector.wait_until(is_finished, "the end of the run")
    await asyncio.sleep(1)
    await operator.record_final_state()


async def record_run(deployment: Deployment, training: dict[str, str], seconds: float, seed: int) -> Record:
    """Start the cluster and the scripted banks, call `run_phases`, and store the record."""
    await deployment.provision(training)
    recorder, behaviors = deployment.recorder, iterate_behaviors(seed)
    banks = [ScriptedBank(name, deployment, behaviors) for name in deployment.scripted_banks]
    try:
        await probe_starting_aggregator(deployment)
        for name in deployment.nodes:
            deployment.start_node(name)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(bank.run()) for bank in banks]
            tasks.append(group.create_task(watch_exports(deployment)))
            await run_phases(deployment, banks, seconds, seed, training["algorithm"] == "default")
            for task in tasks:
                task.cancel()
    finally:
        await deployment.kill_nodes(deployment.nodes)
        for name in deployment.coordinators:
            with suppress(FileNotFoundError):
                deployment.delete_witness(name)
        logs = {name: deployment.read_log(name) for name in deployment.coordinators}
        fields = {"real_banks": deployment.real_banks, "events": recorder.events, "logs": logs}
        (deployment.directory / "record.json").write_text(json.dumps(fields))
    for task in recorder.tasks:
        if task.done():
            task.result()
    return Record(deployment.directory, **fields)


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
        "runs": len(record.runs),
        "committed_rounds": len(record.chain) - len(record.runs),
        "masked_rounds": sum("seal" in commit for commit in record.chain),
        "skipped_rounds": sum(not commit.get("is_applied", True) for commit in record.chain),
        "aborted_attempts": sum(commit["attempt"] for commit in record.chain),
        "committing_epochs": len({commit["epoch"] for commit in record.chain}),
        "recovery_seconds": [round(event["seconds"]) for event in record.select_events("recovery")],
        "budget": record.settings["budget"],
        "peak_sent_bytes": get_sent_peaks(record),
        "peak_admitted_bytes": get_admitted_peaks(record),
    }


def report_checks(record: Record) -> bool:
    """Print each check's verdict. Return whether all pass, and all report their planted violations."""
    run_checks, deployment_checks = violations.RUN_CHECKS, violations.DEPLOYMENT_CHECKS
    if record.settings["training"]["algorithm"] == "default":
        run_checks = run_checks | violations.MASKED_RUN_CHECKS
        deployment_checks = deployment_checks | violations.MASKED_DEPLOYMENT_CHECKS
    if record.select_events("healed")[0]["following_banks"]:
        deployment_checks = deployment_checks | violations.SERVICE_CHECKS
    verdicts = [
        report_check(check, plants, list(record.runs.values())) for check, plants in run_checks.items()
    ]
    return all(
        verdicts + [report_check(check, plants, [record]) for check, plants in deployment_checks.items()]
    )


def report_check(check: Callable, plants: list[violations.Plant], records: list[Record]) -> bool:
    """Apply `check` to each of `records`, and to a copy of the first with each of `plants`."""
    messages, found_count = [message for record in records for message in check(record)], 0
    for plant_violation in plants:
        changed_record = dataclasses.replace(
            records[0], events=copy.deepcopy(records[0].events), logs=copy.deepcopy(records[0].logs)
        )
        plant_violation(changed_record)
        found_count += any(message not in messages for message in check(changed_record))
    click.echo(f"{check.__name__}: {len(messages)} violations; {found_count} of {len(plants)} planted found")
    for message in messages[:5]:
        click.echo(f"    {message}")
    return found_count == len(plants) and not messages


@click.command(help=__doc__)
@click.option("--seconds", default=0.0, help="The least duration of the faults.  [default: each kind once]")
@click.option("--seed", default=0, show_default=True, help="Determines the data and the order of faults.")
@click.option("--replicas", type=click.Choice(["1", "3", "5"]), default="3", show_default=True)
@click.option("--service", "is_service", is_flag=True, help="Add submitted runs, a schedule and versions.")
@click.option("--head", type=click.Choice(["auto", "global", "local"]), default="auto", show_default=True)
@click.option("--algorithm", default="default", help="Another one is not masked, and has a round skipped.")
@output_option
def main(
    seconds: float, seed: int, replicas: str, is_service: bool, output_directory: Path | None, **training: str
) -> None:
    """Exit with status 1 unless every check passes."""
    started_at = time.monotonic()
    with open_output(output_directory) as directory, threadpool_limits(1):
        deployment = Deployment(directory.resolve(), seed, int(replicas), is_service)
        record = asyncio.run(record_run(deployment, training, seconds, seed))
        for name, value in summarize_record(record).items():
            click.echo(f"{name}: {json.dumps(value)}")
        has_passed = report_checks(record)
    click.echo(f"{'PASSED' if has_passed else 'FAILED'} in {time.monotonic() - started_at:.0f} s")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
