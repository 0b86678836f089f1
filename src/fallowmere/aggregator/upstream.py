"""Committed blobs, fetched once from upstream and cached for the banks."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Mapping
from typing import TypeVar

import aiohttp
from aiohttp import web

from fallowmere.config import RunConfig
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.transport.client import CONNECTION_ERRORS, fetch_blob, raise_for_refusal
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import BLOBS_PATH
from fallowmere.transport.server import get_peer, send_blob

# The next source is asked as well after this long, or after twice the duration of the previous fetch.
MIN_HEDGE_SECONDS = 0.4
_TIMEOUT = aiohttp.ClientTimeout(connect=20.0, sock_read=10.0)
# A new connection takes three round trips.
_QUERY_TIMEOUT = aiohttp.ClientTimeout(total=20.0)
# A blob that no running run needs, such as a spec or a model, is kept this long after its last use.
IDLE_BLOB_SECONDS = 30.0

_Answer = TypeVar("_Answer")


class Upstream:
    """A read-through cache. Coordinators serve only what is committed, so the cache holds nothing else.

    Attributes:
        leader: The coordinator that is asked first.
        parent: The aggregator that is asked before any coordinator.
    """

    def __init__(
        self,
        run: RunConfig,
        coordinator_session: aiohttp.ClientSession,
        aggregator_session: aiohttp.ClientSession,
    ) -> None:
        self.leader: str | None = None
        self.parent: str | None = None
        self._run = run
        self._coordinator_session = coordinator_session
        self._aggregator_session = aggregator_session
        self._blobs: dict[str, asyncio.Future[Buffer]] = {}
        self._waiter_counts: Counter[str] = Counter()
        # For each run, the blobs of its previous head and of its head.
        self._run_digests: dict[str, tuple[tuple[str, ...], tuple[str, ...]]] = {}
        self._idle_deadlines: dict[str, float] = {}
        self._fetch_seconds = 0.0

    def publish(self, run: str, head: CommitRecord, blobs: Mapping[str, Buffer]) -> None:
        """Cache `blobs`, fetch the other blobs of `head`, and drop those of the rounds before its parent."""
        outdated_digests, previous_digests = self._run_digests.get(run, ((), ()))
        self._run_digests[run] = previous_digests, head.client_blobs
        for digest in outdated_digests:
            self._idle_deadlines.pop(digest, None)
        self.evict_blobs()
        for digest in head.client_blobs:
            if digest in blobs and compute_digest(blobs[digest]) == digest:
                self._blobs[digest] = asyncio.Future()
                self._blobs[digest].set_result(blobs[digest])
            self._start_fetch(digest)

    def discard_run(self, run: str) -> None:
        """Let the blobs of `run`, which has stopped, expire. Its banks are about to ask for its model."""
        for digest in self._run_digests.pop(run, ((), ()))[1]:
            self._idle_deadlines[digest] = time.monotonic() + IDLE_BLOB_SECONDS

    def evict_blobs(self) -> None:
        """Drop the blobs that no run needs and that were not used recently."""
        now = time.monotonic()
        self._idle_deadlines = {key: until for key, until in self._idle_deadlines.items() if now < until}
        needed = {digest for pair in self._run_digests.values() for digests in pair for digest in digests}
        for digest in self._blobs.keys() - needed - self._idle_deadlines.keys():
            # A download that nobody awaits would take bandwidth from those of the latest round.
            if not self._waiter_counts[digest]:
                self._blobs[digest].cancel()
            del self._blobs[digest]

    async def query_coordinators(self, path: str, accept_answer: Callable[[bytes], _Answer]) -> _Answer:
        """Return the first result of `accept_answer`. All are asked at once, so a paused one delays nobody.

        Raises:
            RefusalError: `NOT_FOUND` if the leader has nothing at `path`, and otherwise `UNAVAILABLE`.
        """
        failures: dict[str, Exception] = {}

        async def query_coordinator(name: str, url: str) -> list[_Answer]:
            try:
                async with self._coordinator_session.get(url + path, timeout=_QUERY_TIMEOUT) as response:
                    await raise_for_refusal(response)
                    return [accept_answer(await response.read())]
            except (*CONNECTION_ERRORS, FallowmereError, ValueError) as error:
                failures[name] = error
                return []

        tasks = [
            asyncio.create_task(query_coordinator(item.name, item.url)) for item in self._run.coordinators
        ]
        try:
            for task in asyncio.as_completed(tasks):
                if answers := await task:
                    return answers[0]
        finally:
            for unfinished in tasks:
                unfinished.cancel()
        failure = failures.get(self.leader or "")
        is_missing = isinstance(failure, RefusalError) and failure.reason is Reason.NOT_FOUND
        causes = "; ".join(f"{name}: {error}" for name, error in failures.items())
        raise RefusalError(Reason.NOT_FOUND if is_missing else Reason.UNAVAILABLE, f"no {path}: {causes}")

    async def get_blob(self, digest: str) -> Buffer:
        """Return the verified blob `digest`; concurrent callers share one download."""
        self._waiter_counts[digest] += 1
        self._idle_deadlines[digest] = time.monotonic() + IDLE_BLOB_SECONDS
        try:
            return await asyncio.shield(self._start_fetch(digest))
        finally:
            self._waiter_counts -= Counter([digest])

    async def handle_blob_request(self, request: web.Request) -> web.StreamResponse:
        """Serve a child aggregator, which may ask for a blob before this aggregator has its record."""
        get_peer(request, Role.AGGREGATOR)
        return await send_blob(request, await self.get_blob(request.match_info["digest"]))

    def _start_fetch(self, digest: str) -> asyncio.Future[Buffer]:
        def finish_fetch(task: asyncio.Future[Buffer]) -> None:
            if (task.cancelled() or task.exception()) and self._blobs.get(digest) is task:
                del self._blobs[digest]

        if digest not in self._blobs:
            self._blobs[digest] = asyncio.create_task(self._fetch_blob(digest))
            self._blobs[digest].add_done_callback(finish_fetch)
        return self._blobs[digest]

    async def _fetch_blob(self, digest: str) -> Buffer:
        coordinators = sorted(self._run.coordinators, key=lambda coordinator: coordinator.name != self.leader)
        sources = [(self._coordinator_session, coordinator.url) for coordinator in coordinators]
        # The leader's run.toml may list a parent that this one does not.
        if parent_url := self._run.aggregator_urls.get(self.parent or ""):
            sources.insert(0, (self._aggregator_session, parent_url))
        hedge_seconds = max(MIN_HEDGE_SECONDS, 2 * self._fetch_seconds)
        urls: dict[asyncio.Task[bytearray], str] = {}
        pending: set[asyncio.Task[bytearray]] = set()
        try:
            while sources or pending:
                if sources:
                    session, url = sources.pop(0)
                    urls[task := asyncio.create_task(self._fetch_from_source(session, url, digest))] = url
                    pending.add(task)
                done, pending = await asyncio.wait(
                    pending, timeout=hedge_seconds if sources else None, return_when=asyncio.FIRST_COMPLETED
                )
                if blobs := [task.result() for task in done if not task.exception()]:
                    return blobs[0]
        finally:
            for task in pending:
                task.cancel()
        causes = "; ".join(f"{url}: {task.exception()!r}" for task, url in urls.items())
        raise RefusalError(Reason.UNAVAILABLE, f"cannot fetch blob {digest}: {causes}")

    async def _fetch_from_source(self, session: aiohttp.ClientSession, url: str, digest: str) -> bytearray:
        started_at = time.monotonic()
        blob = await fetch_blob(session, f"{url}{BLOBS_PATH}/{digest}", digest, _TIMEOUT)
        self._fetch_seconds = time.monotonic() - started_at
        log_event("blob_cached", digest=digest, seconds=self._fetch_seconds)
        return blob
