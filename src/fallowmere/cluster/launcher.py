"""Runs the processes of a local cluster until every bank has the final model."""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fallowmere.cluster.addresses import BACKEND_HOST
from fallowmere.cluster.faults.harness import FaultHarness, open_harness
from fallowmere.cluster.faults.schedule import FaultSchedule
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.processes import ProcessSpawner, start_fork_server
from fallowmere.cluster.progress import ProgressListener
from fallowmere.cluster.replicas import wait_until_serving
from fallowmere.cluster.run_directory import Manifest, RunDirectory
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.cluster.tasks import NodeTask, PrepareTask
from fallowmere.cluster.witnesses import keep_witnesses
from fallowmere.concurrency import count_cores, open_task_group
from fallowmere.config import RunConfig
from fallowmere.plurals import format_count
from fallowmere.provisioning.authority import list_members
from fallowmere.provisioning.provision import RunOrigin, provision
from fallowmere.transport.identity import Role

POLL_INTERVAL_SECONDS = 0.05
STALL_REPORT_SECONDS = 60.0
# The run is complete on a majority; this only lets the other replicas end with the last round too.
CATCH_UP_TIMEOUT_SECONDS = 20.0
STOP_TIMEOUT_SECONDS = 5.0


@dataclass(frozen=True)
class LaunchResult:
    """The counts of `Summary` that only the launcher knows."""

    committed_rounds: int
    aborted_attempts: int
    injected_faults: int
    crash_count: int


class Launcher:
    """One launch of `run`, whose configuration is already in `directory`.

    With `operate`, the clients follow every run, and the launch ends when that coroutine returns.
    """

    def __init__(
        self,
        run: RunConfig,
        directory: RunDirectory,
        manifest: Manifest,
        etcd_path: Path,
        schedule: FaultSchedule | None,
        listener: ProgressListener,
        operate: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self._operate = operate
        self._run = run
        self._directory = directory
        self._manifest = manifest
        self._etcd_path = etcd_path
        self._schedule = schedule
        self._listener = listener
        self._history = CommitHistory(directory)
        self._history.read_new_records()
        self._roles = {
            member.name: member.role for member in list_members(run) if member.role is not Role.OPERATOR
        }

    async def run_cluster(self) -> LaunchResult:
        """Check the data, then train. However this ends, no process is left."""
        arguments = [str(self._directory.path)]
        with keep_witnesses(self._directory, (server.name for server in self._run.coordinators)):
            async with (
                start_fork_server(
                    "fallowmere.cluster.fork_program", arguments, self._directory.log_directory
                ) as spawner,
                open_task_group() as group,
            ):
                dispatcher = group.create_task(spawner.dispatch_replies())
                await self._prepare_nodes(spawner)
                result = await self._run_nodes(spawner)
                dispatcher.cancel()
        return result

    async def _prepare_nodes(self, spawner: ProcessSpawner) -> None:
        """Provision the bundles while the fork server loads its libraries and its children index the data."""

        async def prepare_banks(index: int) -> None:
            task = PrepareTask(self._manifest.data_directory, banks[index::worker_count])
            # No node's name starts with a dot.
            child = await spawner.spawn_child(f".prepare-{index + 1}", msgspec.json.encode(task))
            if await child.wait_for_exit() != 0:
                raise child.create_exit_error()

        # Banks differ 40-fold in size; in this order, the workers' shares are nearly equal.
        banks = sorted(self._run.banks, key=lambda bank: -sum(self._manifest.table_bytes[bank]))
        worker_count = min(count_cores(), len(banks))
        self._listener.report_message(f"Checking and indexing the data of {format_count(len(banks), 'bank')}")
        async with open_task_group() as group:
            origin = RunOrigin(has_begun=self._history.head is not None)
            group.create_task(asyncio.to_thread(provision, self._run, self._directory.path, origin=origin))
            for index in range(worker_count):
                group.create_task(prepare_banks(index))

    async def _run_nodes(self, spawner: ProcessSpawner) -> LaunchResult:
        run = self._run
        self._listener.report_message(
            f"Starting {format_count(len(run.coordinators), 'coordinator')}, "
            f"{format_count(len(run.aggregators), 'aggregator')} and {format_count(len(run.banks), 'client')}"
        )
        nodes = {
            name: NodeSupervisor(name, self._directory.get_state_directory(role, name), spawner)
            for name, role in self._roles.items()
        }
        async with AsyncExitStack() as stack:
            harness = None
            if self._schedule is not None:
                harness = await stack.enter_async_context(
                    open_harness(self._schedule, run, self._directory, nodes, self._history)
                )
            await self._supervise_nodes(nodes, harness)
            await _stop_servers(nodes.values())
        return LaunchResult(
            committed_rounds=self._history.committed_rounds,
            aborted_attempts=self._history.aborted_attempts,
            injected_faults=harness.injector.injected_count if harness else 0,
            crash_count=sum(node.crash_count for node in nodes.values()),
        )

    async def _supervise_nodes(
        self, nodes: Mapping[str, NodeSupervisor], harness: FaultHarness | None
    ) -> None:
        async with open_task_group() as group:
            runs = {
                name: group.create_task(
                    node.run_node(self._create_task(index, name, harness), self._report_crash)
                )
                for index, (name, node) in enumerate(nodes.items())
            }
            if self._operate:
                await self._operate()
            else:
                await self._follow_rounds(nodes)
                if harness:
                    harness.injector.end_faults()
                self._listener.report_message("Scoring the banks' test tables")
                await asyncio.wait([runs[bank] for bank in self._run.banks])
            with suppress(TimeoutError):
                await asyncio.wait_for(self._wait_for_replicas(nodes), CATCH_UP_TIMEOUT_SECONDS)
            for task in runs.values():
                task.cancel()

    def _create_task(self, index: int, name: str, harness: FaultHarness | None) -> bytes:
        role = self._roles[name]
        task = NodeTask(
            role=role,
            name=name,
            index=index,
            data_directory=self._manifest.data_directory,
            etcd_path=str(self._etcd_path),
            follows_runs=self._operate is not None,
        )
        if harness:
            task = msgspec.structs.replace(
                task,
                listen_host=BACKEND_HOST,
                proxy=harness.network.get_proxy_url(name) if role is Role.CLIENT else None,
                report_address=harness.report_address,
                reported_phases=harness.reported_phases,
            )
        return msgspec.json.encode(task)

    def _report_crash(self, description: str) -> None:
        self._listener.report_message(f"Restarting a process: {description}")

    async def _follow_rounds(self, nodes: Mapping[str, NodeSupervisor]) -> None:
        stall_deadline = time.monotonic() + STALL_REPORT_SECONDS
        while not self._history.has_finished(self._run.rounds.count):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if records := self._history.read_new_records():
                stall_deadline = time.monotonic() + STALL_REPORT_SECONDS
                for node in nodes.values():
                    node.record_progress()
                for record in records:
                    self._listener.report_commit(record, self._run.rounds.count)
            elif time.monotonic() > stall_deadline:
                stall_deadline += STALL_REPORT_SECONDS
                self._listener.report_message(
                    f"Still waiting for round {self._history.committed_rounds + 1}; "
                    "`fallowmere status RUN_DIR` shows whether it lacks contributions or budget"
                )

    async def _wait_for_replicas(self, nodes: Mapping[str, NodeSupervisor]) -> None:
        # A joining replica has the last record before it has the retained blobs.
        await wait_until_serving([nodes[coordinator.name] for coordinator in self._run.coordinators])
        for coordinator in self._run.coordinators:
            while self._history.get_recorded_round(coordinator.name) < self._history.committed_rounds:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                self._history.read_new_records()


async def _stop_servers(nodes: Iterable[NodeSupervisor]) -> None:
    """Let the servers delete their temporary files; the fork server would kill them."""
    children = [node.child for node in nodes if node.child]
    for child in children:
        child.send_signal(signal.SIGTERM)
    if children:
        await asyncio.wait([child.exit_code for child in children], timeout=STOP_TIMEOUT_SECONDS)
