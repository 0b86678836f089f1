"""Observes a TARGET through its servers or its directory, and follows it across launches."""

from contextlib import AsyncExitStack, aclosing
from pathlib import Path

from fallowmere.config import (
    CERTIFICATE_FILE_NAME,
    NODE_FILE_NAME,
    OPERATOR_NAME,
    REVOCATIONS_FILE_NAME,
    RUN_FILE_NAME,
)
from fallowmere.files import is_directory_locked
from fallowmere.monitoring.live_run import LiveRun
from fallowmere.monitoring.observation import Observation
from fallowmere.monitoring.servers import open_monitor
from fallowmere.monitoring.stored_run import StoredRun, get_modification_time
from fallowmere.provisioning.provision import get_bundle_directory, load_operator
from fallowmere.run_layout import RunLayout


class Observer:
    """Observes `target`: the operator's bundle, or a run or provisioning directory that contains it."""

    def __init__(self, target: Path, run_prefix: str | None = None) -> None:
        self._run_prefix = run_prefix
        self._layout = RunLayout(target)
        self._nested_bundle = get_bundle_directory(target, OPERATOR_NAME)
        self._stored_run = StoredRun(self._layout, run_prefix)
        self._live_run: LiveRun | None = None
        self._bundle_times: list[float] = []
        self._connections = AsyncExitStack()

    async def aclose(self) -> None:
        """Close all connections."""
        self._live_run = None
        await self._connections.aclose()

    async def fetch_observation(self) -> Observation:
        """Return the run's current state. The next call extends the result's `history` in place."""
        if not self._layout.manifest_path.exists():
            return await self._fetch_live_observation()
        if not self._layout.summary_path.exists() and (self._nested_bundle / NODE_FILE_NAME).exists():
            observation = await self._fetch_live_observation()
            if observation.leader_name:
                return observation
            # The servers of a local run exit one after another once it has finished.
            has_answer = any(server.is_reachable for server in observation.servers)
            stored = self._stored_run.read_observation()
            # The servers of a run whose launcher still exists are paused or down, not stopped.
            is_interrupted = is_directory_locked(self._layout.path) and not stored.is_launching
            if (has_answer or is_interrupted) and not stored.has_finished:
                return observation
        return self._stored_run.read_observation()

    async def _fetch_live_observation(self) -> Observation:
        # A resumed local run has new ports, and a deployment may have new settings or certificates.
        bundle_times = [
            get_modification_time(directory / name)
            for directory in (self._layout.path, self._nested_bundle)
            for name in (RUN_FILE_NAME, CERTIFICATE_FILE_NAME, REVOCATIONS_FILE_NAME)
        ]
        if self._live_run is None or bundle_times != self._bundle_times:
            await self.aclose()
            operator = load_operator(self._layout.path)
            monitor = await self._connections.enter_async_context(open_monitor(operator, self._run_prefix))
            self._live_run = LiveRun(monitor)
            self._bundle_times = bundle_times
        return await self._live_run.fetch_observation()


async def fetch_observation(target: Path, run_prefix: str | None = None) -> Observation:
    """Observe `target` once."""
    async with aclosing(Observer(target, run_prefix)) as observer:
        return await observer.fetch_observation()
