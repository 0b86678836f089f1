"""Keeps one node of a local cluster running."""

import asyncio
import signal
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from fallowmere.cluster.processes import ChildProcess, ProcessSpawner
from fallowmere.errors import InputError

# Crashes of one node, with no round committed in between, after which the run fails.
MAX_CRASH_COUNT = 6
RESTART_DELAY_SECONDS = 0.1
# A throttled node runs for this long between two pauses.
TIME_SLICE_SECONDS = 0.005


class NodeSupervisor:
    """Restarts a node after each crash, and lets injected faults keep it down or paused.

    Attributes:
        child: The node's process, or None while it is down.
        start_time: The monotonic time just before its latest process was started.
        crash_count: Exits that no injected fault caused.
    """

    def __init__(self, name: str, state_directory: Path, spawner: ProcessSpawner) -> None:
        self.name = name
        self.state_directory = state_directory
        self.child: ChildProcess | None = None
        self.start_time = 0.0
        self.crash_count = 0
        self._spawner = spawner
        self._crash_count_at_progress = 0
        self._stop_count = 0
        self._pause_count = 0
        self._stopped_child: ChildProcess | None = None
        self._is_startable = asyncio.Event()
        self._is_startable.set()
        self._spawn_lock = asyncio.Lock()

    async def run_node(self, task: bytes, report_crash: Callable[[str], None]) -> None:
        """Run `task` until it finishes, which a server never does.

        Raises:
            InputError: The node rejected its data or configuration.
            FallowmereError: It crashed `MAX_CRASH_COUNT` times with no call of `record_progress`.
        """
        while True:
            child = await self._start_child(task)
            exit_code = await child.wait_for_exit()
            self.child = None
            if child is self._stopped_child:
                continue
            if exit_code == 0:
                return
            error = child.create_exit_error()
            self.crash_count += 1
            recent_crash_count = self.crash_count - self._crash_count_at_progress
            if isinstance(error, InputError) or recent_crash_count >= MAX_CRASH_COUNT:
                raise error
            report_crash(str(error).partition("\n")[0])
            await asyncio.sleep(RESTART_DELAY_SECONDS * 2**recent_crash_count)

    def record_progress(self) -> None:
        """Note that a round was committed, so that earlier crashes no longer count toward the limit."""
        self._crash_count_at_progress = self.crash_count

    @asynccontextmanager
    async def keep_stopped(self, signal_number: signal.Signals) -> AsyncIterator[None]:
        """End the node with `signal_number`, and start it again only after the block."""
        self._stop_count += 1
        self._is_startable.clear()
        try:
            async with self._spawn_lock:
                child = self._stopped_child = self.child or self._stopped_child
            if child:
                child.send_signal(signal_number)
                # A paused process handles SIGTERM only once it continues.
                child.send_signal(signal.SIGCONT)
                await child.wait_for_exit()
            yield
        finally:
            self._stop_count -= 1
            if self._stop_count == 0:
                self._is_startable.set()

    @asynccontextmanager
    async def keep_paused(self) -> AsyncIterator[None]:
        """Freeze the node, with its etcd member, during the block, also if it restarts."""
        self._pause_count += 1
        if self.child:
            self.child.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._pause_count -= 1
            if self.child and self._pause_count == 0:
                self.child.send_signal(signal.SIGCONT)

    async def throttle_cpu(self, cpu_share: float) -> None:
        """Let the node run for only `cpu_share` of the time, until this is cancelled."""
        while True:
            started_at = time.monotonic()
            await asyncio.sleep(TIME_SLICE_SECONDS)
            run_seconds = min(time.monotonic() - started_at, 2 * TIME_SLICE_SECONDS)
            async with self.keep_paused():
                await asyncio.sleep(run_seconds * (1 / cpu_share - 1))

    async def _start_child(self, task: bytes) -> ChildProcess:
        while True:
            await self._is_startable.wait()
            async with self._spawn_lock:
                if self._is_startable.is_set():
                    self.start_time = time.monotonic()
                    self.child = await self._spawner.spawn_child(self.name, task)
                    if self._pause_count:
                        self.child.send_signal(signal.SIGSTOP)
                    return self.child
