"""Starts the servers of a run on this machine, and samples any run's servers as an operator."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from fallowmere.config import CoordinatorConfig, load_run
from fallowmere.events import log_event, read_events
from fallowmere.protocol.refusals import RefusalError
from fallowmere.provisioning.provision import get_bundle_directory, load_operator
from fallowmere.run_layout import RunLayout
from fallowmere.transport.client import CONNECTION_ERRORS, create_session
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import METRICS_PATH, STATUS_PATH

SAMPLE_SECONDS = 1.0


def get_role(server):
    return Role.COORDINATOR if isinstance(server, CoordinatorConfig) else Role.AGGREGATOR


@contextmanager
def start_servers(run_path: Path):
    """Yield the process of each server by name, once every aggregator has the first round."""
    layout, processes = RunLayout(run_path), {}
    layout.log_directory.mkdir()
    try:
        for server in load_run(layout.config_path).servers:
            role, bundle = get_role(server), get_bundle_directory(run_path, server.name)
            arguments = role, bundle, "--state-directory", layout.get_state_directory(role, server.name)
            with (layout.log_directory / f"{server.name}.log").open("wb") as log:
                processes[server.name] = subprocess.Popen(
                    [sys.executable, "-m", "fallowmere", *arguments], stderr=log, process_group=0
                )
        for name in load_run(layout.config_path).aggregator_urls:
            directory = layout.get_state_directory(Role.AGGREGATOR, name)
            while not any(event["event"] == "head_received" for event in read_events(directory)):
                if any(process.poll() is not None for process in processes.values()):
                    raise RuntimeError(f"a server has exited; see {layout.log_directory}")
                time.sleep(0.2)
        yield processes
    finally:
        for process in processes.values():
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


async def sample_servers(run_path: Path):
    """Log each server's CPU time and memory, and the duration of its status request, until cancelled."""
    operator = load_operator(run_path)

    async def sample_server(server):
        async with create_session(operator.credentials, get_role(server)) as session:
            while True:
                with suppress(*CONNECTION_ERRORS, RefusalError):
                    started_at = time.monotonic()
                    await (await session.get(server.url + STATUS_PATH, raise_for_status=True)).read()
                    seconds = time.monotonic() - started_at
                    text = await (await session.get(server.url + METRICS_PATH, raise_for_status=True)).text()
                    families = text_string_to_metric_families(text)
                    values = {sample.name: sample.value for family in families for sample in family.samples}
                    log_event(
                        "server_sampled",
                        server=server.name,
                        status_seconds=seconds,
                        cpu_seconds=values["process_cpu_seconds_total"],
                        resident_bytes=values["process_resident_memory_bytes"],
                    )
                await asyncio.sleep(SAMPLE_SECONDS)

    await asyncio.gather(*map(sample_server, operator.run.servers))
