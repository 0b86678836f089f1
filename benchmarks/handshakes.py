"""Many banks connect at once, while two real banks commit rounds. Then one aggregator is killed.

    python -m benchmarks.handshakes --banks 10000 --aggregators 3

The many banks use real certificates. They join, refuse the run and wait for their charges. After a failure
they try the next aggregator within a second. Each aggregator should have a core, and so should its banks.
With fewer cores, lower --concurrency: otherwise the banks time out while they wait for each other.
"""

import asyncio
import json
import multiprocessing
import os
import random
import re
import signal
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from itertools import count, pairwise
from pathlib import Path

import aiohttp
import click
import msgspec

from fallowmere.config import AggregatorConfig
from fallowmere.files import raise_descriptor_limit
from fallowmere.protocol.bank_messages import Charges, Join, RefuseRun, Response
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.transport.client import CONNECTION_ERRORS, create_session
from fallowmere.transport.frames import receive_frame, send_frame
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import SESSION_PATH, STATUS_PATH
from tests.support.bundles import HOST, get_member_credentials
from tests.support.proxied_deployment import BANKS, ProxiedDeployment
from tests.support.tables import SCHEMA, write_bank

CONNECT_TIMEOUT_SECONDS = 20.0
MAX_PHASE_SECONDS = 120.0
COORDINATOR = "coordinator-0"
_decoder = msgspec.msgpack.Decoder(Response)
_processes = multiprocessing.get_context("spawn")


async def hold_connection(session, urls, run, counts, attempts):
    """Stay joined at one of `urls`. `counts` has the joined banks and the failed attempts of this process."""
    for attempt in count():
        is_joined = False
        with suppress(*CONNECTION_ERRORS):
            async with attempts, asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                socket = await session.ws_connect(urls[attempt % len(urls)])
            await send_frame(socket, Join())
            await send_frame(socket, RefuseRun(run, "awaiting_approval", "benchmark"))
            while True:
                if isinstance(await receive_frame(socket, _decoder), Charges):
                    is_joined = True
                    counts[0] += 1
        counts[0] -= is_joined
        counts[1] += not is_joined
        await asyncio.sleep(random.random())


def run_banks(output_directory, names, urls, run, counts, barrier, concurrency):
    """Connect `names` to the first of `urls` once all processes have passed `barrier`."""

    async def hold_connections():
        all_credentials = (get_member_credentials(output_directory, name) for name in names)
        timeout = aiohttp.ClientTimeout()
        sessions = [create_session(item, Role.AGGREGATOR, timeout=timeout) for item in all_credentials]
        attempts = asyncio.Semaphore(concurrency)
        barrier.wait()
        await asyncio.gather(
            *(
                hold_connection(
                    session, [urls[0], *random.sample(urls[1:], len(urls) - 1)], run, counts, attempts
                )
                for session in sessions
            )
        )

    raise_descriptor_limit()
    asyncio.run(hold_connections())


def measure_usage(processes):
    """Return the resident bytes and the CPU seconds of all `processes`."""
    resident_bytes = cpu_seconds = 0
    for directory in (Path(f"/proc/{process.pid}") for process in processes):
        resident_bytes += 1024 * int(re.search(r"VmRSS:\s*(\d+)", (directory / "status").read_text())[1])
        cpu_seconds += sum(map(int, (directory / "stat").read_text().split()[13:15])) / os.sysconf(
            "SC_CLK_TCK"
        )
    return resident_bytes, cpu_seconds


async def time_status_requests(credentials, url, durations):
    """Ask for the status over a new connection each time, until cancelled."""
    while True:
        async with create_session(credentials, Role.AGGREGATOR) as session:
            started_at = time.monotonic()
            try:
                with suppress(*CONNECTION_ERRORS):
                    await session.get(url + STATUS_PATH)
            finally:
                durations.append(time.monotonic() - started_at)
        await asyncio.sleep(0.25)


async def measure_phase(deployment, aggregators, all_counts, bank_count, min_seconds):
    """Return the figures of `aggregators` from now until `bank_count` banks have joined them."""
    processes, durations = [deployment.processes[item.name] for item in aggregators], []
    credentials = get_member_credentials(deployment.output_directory, "operator")
    requests = asyncio.create_task(time_status_requests(credentials, aggregators[0].url, durations))
    started_at, (initial_bytes, initial_seconds) = time.monotonic(), measure_usage(processes)

    def count_banks(index):
        return sum(counts[index] for counts in all_counts)

    await asyncio.sleep(min_seconds)
    await deployment.wait_until(
        lambda: count_banks(0) == bank_count or time.monotonic() > started_at + MAX_PHASE_SECONDS, 0.05
    )
    ended_at, (final_bytes, final_seconds) = time.monotonic(), measure_usage(processes)
    requests.cancel()

    def list_values(name, event, field):
        return [
            item[field]
            for item in deployment.list_events(name, event)
            if started_at < item["monotonic"] < ended_at
        ]

    commit_times = [started_at, *list_values(COORDINATOR, "round_committed", "monotonic"), ended_at]
    lags = [lag for item in aggregators for lag in list_values(item.name, "event_loop_lagged", "seconds")]
    figures = {
        "joined_banks": count_banks(0),
        "seconds": ended_at - started_at,
        "failed_attempts": count_banks(1),
        "max_commit_gap_seconds": max(end - start for start, end in pairwise(commit_times)),
        "max_status_seconds": max(durations),
        "max_loop_lag_seconds": max(lags, default=0.0),
        "aggregator_cpu_seconds": final_seconds - initial_seconds,
        "added_megabytes": (final_bytes - initial_bytes) / 1e6,
    }
    return {name: round(value, 2) for name, value in figures.items()}


async def start_cluster(deployment, names, aggregator_count):
    aggregators = deployment.aggregators = tuple(
        AggregatorConfig(
            name=f"a{index}", host=HOST, port=deployment.reserve_port(), parent="a0" if index else None
        )
        for index in range(aggregator_count)
    )
    deployment.server_roles = {COORDINATOR: "coordinator"} | {item.name: "aggregator" for item in aggregators}
    write_bank(deployment.directory / "data")
    await deployment.provision(
        schema=SCHEMA,
        banks=(*BANKS, *names),
        rounds=RoundSettings(count=10**6, cohort_size=2, quorum=2),
        budget=BudgetSettings(limit_bytes=10**11),
    )
    for name in (*deployment.server_roles, *BANKS):
        deployment.copy_bundle(name)
        deployment.start_member(name)
    await deployment.wait_until(lambda: len(deployment.list_events(COORDINATOR, "round_committed")) > 5)


async def measure_storms(deployment, stack, bank_count, aggregator_count, concurrency):
    names = [f"idle-{index}" for index in range(bank_count)]
    await start_cluster(deployment, names, aggregator_count)
    aggregators, run = deployment.aggregators, deployment.list_commits()[0].spec_id
    urls, barrier = (
        [item.url + SESSION_PATH for item in aggregators],
        _processes.Barrier(aggregator_count + 1),
    )
    all_counts = [_processes.RawArray("q", 2) for _ in aggregators]
    for index, counts in enumerate(all_counts):
        shard, ranked_urls = names[index::aggregator_count], urls[index:] + urls[:index]
        arguments = deployment.output_directory, shard, ranked_urls, run, counts, barrier, concurrency
        (process := _processes.Process(target=run_banks, args=arguments)).start()
        stack.callback(process.kill)
    await asyncio.to_thread(barrier.wait)
    yield "join", await measure_phase(deployment, aggregators, all_counts, bank_count, min_seconds=0)
    if aggregator_count > 1:
        victim = deployment.list_events(BANKS[0], "aggregator_chosen")[-1]["aggregator"]
        await deployment.stop_process(victim, signal.SIGKILL)
        survivors = [item for item in aggregators if item.name != victim]
        yield "failover", await measure_phase(deployment, survivors, all_counts, bank_count, min_seconds=2)


async def run_benchmark(bank_count, aggregator_count, concurrency):
    with tempfile.TemporaryDirectory() as directory, ProxiedDeployment(Path(directory), 1) as deployment:
        async with AsyncExitStack() as stack:
            async for phase, figures in measure_storms(
                deployment, stack, bank_count, aggregator_count, concurrency
            ):
                click.echo(json.dumps({"phase": phase} | figures))


@click.command(help=__doc__)
@click.option("--banks", "bank_count", default=10_000)
@click.option("--aggregators", "aggregator_count", default=3)
@click.option(
    "--concurrency", default=10_000, help="The connections that one process of banks sets up at once."
)
def main(bank_count, aggregator_count, concurrency):
    asyncio.run(run_benchmark(bank_count, aggregator_count, concurrency))


if __name__ == "__main__":
    main()
