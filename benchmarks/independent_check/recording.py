"""Runs one phase of a scenario beside the scripted banks, and stores its record."""

import asyncio
import json
from collections.abc import Callable
from contextlib import suppress

from benchmarks.independent_check.deployment import Deployment
from benchmarks.independent_check.record import Record
from benchmarks.independent_check.scripted_bank import ScriptedBank, iterate_behaviors
from benchmarks.independent_check.service import watch_exports


async def record_phase(deployment: Deployment, seed: int, run_phase: Callable, file_name: str) -> Record:
    """Await `run_phase(scripted_banks)` beside those banks, kill all nodes, and store the record."""
    recorder, behaviors = deployment.recorder, iterate_behaviors(seed)
    banks = [ScriptedBank(name, deployment, behaviors) for name in deployment.scripted_banks]
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(bank.run()) for bank in banks]
            tasks += map(group.create_task, [watch_exports(deployment), deployment.relay.record_lags()])
            await run_phase(banks)
            for task in tasks:
                task.cancel()
    finally:
        await deployment.kill_nodes(deployment.nodes)
        for name in deployment.coordinators:
            with suppress(FileNotFoundError):
                deployment.delete_witness(name)
        logs = {name: deployment.read_log(name) for name in deployment.coordinators}
        fields = {"real_banks": deployment.real_banks, "events": list(recorder.events), "logs": logs}
        (deployment.directory / file_name).write_text(json.dumps(fields))
    for task in recorder.tasks:
        if task.done():
            task.result()
    return Record(deployment.directory, **fields)
