"""Serves the live page on the loopback interface."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from pathlib import Path

from aiohttp import hdrs, web

from fallowmere.concurrency import open_task_group
from fallowmere.errors import FallowmereError, InputError
from fallowmere.files import is_directory_locked
from fallowmere.monitoring.observation import Observation
from fallowmere.monitoring.observer import Observer
from fallowmere.monitoring.page import render_page
from fallowmere.monitoring.plots import Plot, draw_plots

HOST = "127.0.0.1"
# However many people watch, the servers are asked this often.
REFRESH_SECONDS = 2.0
# Plots take most of the time to render a page.
PLOT_INTERVAL_SECONDS = 6.0
# `simulate` may be started at the same time, and needs this long to create its directory.
START_TIMEOUT_SECONDS, START_POLL_SECONDS = 30.0, 0.2
_LOOPBACK_NAMES = frozenset({HOST, "localhost"})


class _Dashboard:
    def __init__(self, observer: Observer, observation: Observation) -> None:
        self._observer = observer
        self._observation = observation
        # Rendering reads the history that the observer extends.
        self._lock = asyncio.Lock()
        self._page: str | None = None
        self._failure: str | None = None
        self._plots: list[Plot] = []
        self._plot_key: object = None

    async def follow_run(self) -> None:
        """Observe the run until cancelled, also without a viewer, so that its end is not missed."""
        while True:
            await asyncio.sleep(REFRESH_SECONDS)
            async with self._lock:
                try:
                    self._observation = await self._observer.fetch_observation()
                    self._page = self._failure = None
                except (FallowmereError, OSError) as error:
                    # The target may be in the middle of being provisioned again.
                    self._failure = f"The dashboard cannot read the run: {error}."

    async def handle_request(self, request: web.Request) -> web.Response:
        # Another site's page could otherwise read this one by pointing its own name at the loopback address.
        if request.host.partition(":")[0] not in _LOOPBACK_NAMES:
            raise web.HTTPForbidden(text=f"open the dashboard as {HOST} or localhost")
        if self._failure:
            raise web.HTTPServiceUnavailable(text=self._failure)
        async with self._lock:
            page = self._page = self._page or await asyncio.to_thread(self._render_page)
        return web.Response(text=page, content_type="text/html", headers={hdrs.CACHE_CONTROL: "no-store"})

    def _render_page(self) -> str:
        observation = self._observation
        key = (
            time.monotonic() // PLOT_INTERVAL_SECONDS,
            observation.run_id,
            observation.has_finished,
            observation.result,
        )
        if key != self._plot_key:
            self._plots, self._plot_key = draw_plots(observation), key
        return render_page(observation, self._plots, REFRESH_SECONDS)


async def _wait_for_run(observer: Observer, target: Path) -> Observation:
    """Return the first observation of `target`, which `simulate` may not have filled yet."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        is_starting = is_directory_locked(target) or (time.monotonic() < deadline and _is_empty(target))
        try:
            return await observer.fetch_observation()
        except InputError:
            if not (is_starting or is_directory_locked(target)):
                raise
        await asyncio.sleep(START_POLL_SECONDS)


def _is_empty(directory: Path) -> bool:
    return all(path.name == "lock" for path in directory.glob("*"))


@asynccontextmanager
async def serve_dashboard(target: Path, port: int, run_prefix: str | None = None) -> AsyncIterator[str]:
    """Serve the dashboard of `target` on `port` (0 for any free one), and yield its URL."""
    async with AsyncExitStack() as stack:
        observer = await stack.enter_async_context(aclosing(Observer(target, run_prefix)))
        dashboard = _Dashboard(observer, await _wait_for_run(observer, target))
        app = web.Application()
        app.router.add_get("/", dashboard.handle_request)
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, HOST, port).start()
        group = await stack.enter_async_context(open_task_group())
        stack.callback(group.create_task(dashboard.follow_run()).cancel)
        yield f"http://{HOST}:{runner.addresses[0][1]}/"
