"""Many banks connect to one aggregator at once, while two real banks commit rounds through it.

    python -m benchmarks.handshakes --banks 3300

It needs three cores: one for the aggregator, one for the connecting banks, and one for the other processes.
The connecting banks join, refuse the run, and wait for their charges. They retry as a client does.
"""

import asyncio
import json
import multiprocessing
import os
import random
import re
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from itertools import pairwise
from pathlib import Path

import aiohttp
import click
import msgspec

from fallowmere.concurrency import wait_for_event
from fallowmere.config import load_run
from fallowmere.files import raise_descriptor_limit
from fallowmere.protocol.bank_messages import Charges, Join, RefuseRun, Response
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.transport.client import CONNECTION_ERRORS, create_session
from fallowmere.transport.frames import receive_frame, send_frame
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import HELLO_PATH, SESSION_PATH
from tests.support.bundles import get_member_credentials
from tests.support.proxied_deployment import BANKS, ProxiedDeployment
from tests.support.tables import SCHEMA, write_bank

CONNECT_TIMEOUT_SECONDS = 20.0
MAX_JOIN_SECONDS = 60.0
_decoder = msgspec.msgpack.Decoder(Response)


async def join_banks(output_directory, names, url, run, pipe):
    """Connect `names` once `pipe` says so, send it the numbers of joins and failures, and stay connected."""
    failure_count, joined_names, sessions, all_joined = 0, set(), [], asyncio.Event()

    async def hold_connection(name, session):
        nonlocal failure_count
        while True:
            with suppress(*CONNECTION_ERRORS):
                async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                    socket = await session.ws_connect(url)
                await send_frame(socket, Join())
                await send_frame(socket, RefuseRun(run, "awaiting_approval", "benchmark"))
                while True:
                    if isinstance(await receive_frame(socket, _decoder), Charges):
                        joined_names.add(name)
                        if len(joined_names) == len(names):
                            all_joined.set()
            failure_count += 1
            await asyncio.sleep(random.random())

    for name in names:
        credentials = get_member_credentials(output_directory, name)
        sessions.append(create_session(credentials, Role.AGGREGATOR, timeout=aiohttp.ClientTimeout()))
    pipe.send(None)
    pipe.recv()
    connections = asyncio.gather(*map(hold_connection, names, sessions))
    await wait_for_event(all_joined, MAX_JOIN_SECONDS)
    pipe.send((len(joined_names), failure_count))
    await connections


def run_banks(core, *arguments):
    os.sched_setaffinity(0, {core})
    raise_descriptor_limit()
    asyncio.run(join_banks(*arguments))


def read_resident_bytes(process):
    return 1024 * int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])


async def time_server_requests(credentials, url, durations):
    """Make a request over a new connection, as a server does that has lost its link, until cancelled."""
    while True:
        async with create_session(credentials, Role.AGGREGATOR) as session:
            started_at = time.monotonic()
            try:
                with suppress(*CONNECTION_ERRORS):
                    await session.get(url)
            finally:
                durations.append(time.monotonic() - started_at)
        await asyncio.sleep(0.25)


async def measure_storm(deployment, stack, bank_count):
    aggregator_core, bank_core, other_core = sorted(os.sched_getaffinity(0))[:3]
    names = [f"idle-{index}" for index in range(bank_count)]
    write_bank(deployment.directory / "data")
    await deployment.provision(
        schema=SCHEMA,
        banks=(*BANKS, *names),
        rounds=RoundSettings(count=10**6, cohort_size=2, quorum=2),
        budget=BudgetSettings(limit_bytes=10**11),
    )
    os.sched_setaffinity(0, {other_core})
    for name in ("coordinator-0", "leaf", *BANKS):
        deployment.copy_bundle(name)
        deployment.start_member(name)
    os.sched_setaffinity(deployment.processes["leaf"].pid, {aggregator_core})
    await deployment.wait_until(lambda: len(deployment.list_events("leaf", "head_received")) > 5)
    url = load_run(deployment.directory / "run.toml").get_server("leaf").url
    pipe, child_pipe = multiprocessing.Pipe()
    arguments = deployment.output_directory, names, url + SESSION_PATH, deployment.list_commits()[0].spec_id
    banks = multiprocessing.get_context("spawn").Process(
        target=run_banks, args=(bank_core, *arguments, child_pipe)
    )
    banks.start()
    stack.callback(banks.kill)
    await asyncio.to_thread(pipe.recv)
    initial_bytes, request_durations = read_resident_bytes(deployment.processes["leaf"]), []
    credentials = get_member_credentials(deployment.output_directory, "root")
    requests = asyncio.create_task(time_server_requests(credentials, url + HELLO_PATH, request_durations))
    started_at = time.monotonic()
    pipe.send(None)
    joined_count, failure_count = await asyncio.to_thread(pipe.recv)
    ended_at = time.monotonic()
    requests.cancel()
    await asyncio.sleep(2)

    def list_values(event, field):
        events = deployment.list_events("leaf", event)
        return [item[field] for item in events if started_at < item["monotonic"] < ended_at]

    head_times = list_values("head_received", "monotonic")
    added_bytes = read_resident_bytes(deployment.processes["leaf"]) - initial_bytes
    return {
        "joined_banks": joined_count,
        "join_seconds": ended_at - started_at,
        "failed_attempts": failure_count,
        "rounds_per_second": len(head_times) / (ended_at - started_at),
        "max_commit_gap_seconds": max(
            end - start for start, end in pairwise([started_at, *head_times, ended_at])
        ),
        "max_server_request_seconds": max(request_durations),
        "max_loop_lag_seconds": max(list_values("event_loop_lagged", "seconds"), default=0.0),
        "megabytes_per_connection": added_bytes / bank_count / 1e6,
    }


async def run_benchmark(bank_count):
    with tempfile.TemporaryDirectory() as directory, ProxiedDeployment(Path(directory), 1) as deployment:
        async with AsyncExitStack() as stack:
            return await measure_storm(deployment, stack, bank_count)


@click.command(help=__doc__)
@click.option("--banks", "bank_count", default=3300, help="A third of 10,000 by default.")
def main(bank_count):
    result = asyncio.run(run_benchmark(bank_count))
    click.echo(json.dumps({name: round(value, 3) for name, value in result.items()}))


if __name__ == "__main__":
    main()
