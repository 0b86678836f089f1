"""Assembles the proxies, the injector and the socket on which nodes report their phases."""

import asyncio
import socket
from collections.abc import AsyncIterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from functools import partial

import msgspec

from fallowmere.cluster.faults.injector import FAULTS_FILE_NAME, FaultInjector
from fallowmere.cluster.faults.network import TRAFFIC_FILE_NAME, ProxyNetwork, serve_connections
from fallowmere.cluster.faults.reports import REPEAT_ANSWER, PhaseReport
from fallowmere.cluster.faults.schedule import FaultSchedule, Partition, Slow
from fallowmere.cluster.faults.targets import TargetResolver
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.concurrency import open_task_group
from fallowmere.config import RunConfig


@dataclass(frozen=True)
class FaultHarness:
    """What the launcher needs to route its nodes through the faults."""

    network: ProxyNetwork
    injector: FaultInjector
    report_address: str
    reported_phases: frozenset[str]


@asynccontextmanager
async def open_harness(
    schedule: FaultSchedule,
    run: RunConfig,
    directory: RunDirectory,
    nodes: Mapping[str, NodeSupervisor],
    history: CommitHistory,
) -> AsyncIterator[FaultHarness]:
    """Inject `schedule` into `nodes` during the block."""
    directory.faults_directory.mkdir(exist_ok=True)
    async with AsyncExitStack() as stack:
        traffic_file, record_file = (
            stack.enter_context((directory.faults_directory / name).open("ab", buffering=0))
            for name in (TRAFFIC_FILE_NAME, FAULTS_FILE_NAME)
        )
        has_link_faults = any(isinstance(fault, Partition | Slow) for fault in schedule.faults)
        network = ProxyNetwork(run, nodes, traffic_file, has_link_faults)
        await stack.enter_async_context(network.serve_proxies())
        tasks = await stack.enter_async_context(open_task_group())
        injector = FaultInjector(
            schedule,
            TargetResolver(run, schedule),
            nodes,
            network.links,
            history,
            tasks,
            directory,
            record_file,
        )
        await injector.handle_report(PhaseReport(run.coordinators[0].name, 1, "launch"))
        listener = stack.enter_context(socket.socket(socket.AF_UNIX))
        # The kernel chooses a name in the abstract namespace, which has no limit on the path's length.
        listener.bind("")
        await stack.enter_async_context(serve_connections(partial(_answer_report, injector), listener))
        # A report delays its node. Those of a round's first and last phase tell the injector who leads.
        phases = frozenset({"open", "publish", *(fault.phase for fault in schedule.faults)})
        yield FaultHarness(network, injector, listener.getsockname().decode(), phases)


async def _answer_report(
    injector: FaultInjector, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    report = msgspec.json.decode(await reader.readuntil(b"\n"), type=PhaseReport)
    if await injector.handle_report(report):
        writer.write(REPEAT_ANSWER)
