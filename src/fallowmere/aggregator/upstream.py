"""Committed blobs and commit records, fetched once from upstream and cached for the banks."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import aiohttp

from fallowmere.config import RunConfig
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.transport.client import CONNECTION_ERRORS, fetch_blob, raise_for_refusal
from fallowmere.transport.routes import BLOBS_PATH, COMMITS_PATH

CACHED_RECORD_COUNT = 16
_TIMEOUT = aiohttp.ClientTimeout(connect=3.0, sock_read=10.0)

_Result = TypeVar("_Result")


class Upstream:
    """A read-through cache. Coordinators serve only what is committed, so the cache holds nothing else.

    Attributes:
        leader: The coordinator that is asked first.
        parent: The aggregator that is asked for blobs before any coordinator.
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
        self._records: OrderedDict[int, CommitRecord] = OrderedDict()
        self._blobs: dict[str, asyncio.Future[Buffer]] = {}
        self._current_digests: tuple[str, ...] = ()
        self._published_digests: set[str] = set()

    def publish(self, head: CommitRecord, blobs: Mapping[str, Buffer] | None = None) -> None:
        """Cache `blobs`, fetch the other blobs of `head`, and drop those of the rounds before its parent."""
        for digest, blob in (blobs or {}).items():
            self._blobs[digest] = asyncio.Future()
            self._blobs[digest].set_result(blob)
        self._cache_record(head)
        self._published_digests = {*self._current_digests, *head.client_blobs}
        self._current_digests = head.client_blobs
        self._blobs = {
            digest: task for digest, task in self._blobs.items() if digest in self._published_digests
        }
        for digest in head.client_blobs:
            self._start_blob_fetch(digest)

    def is_published(self, digest: str) -> bool:
        """Return whether banks may download the blob `digest`."""
        return digest in self._published_digests

    async def get_blob(self, digest: str) -> Buffer:
        """Return the verified blob `digest`; concurrent callers share one download."""
        return await asyncio.shield(self._start_blob_fetch(digest))

    async def get_record(self, round_number: int) -> CommitRecord:
        """Return the record of the committed round `round_number`."""

        async def fetch_record(session: aiohttp.ClientSession, url: str) -> CommitRecord:
            async with session.get(f"{url}{COMMITS_PATH}/{round_number}", timeout=_TIMEOUT) as response:
                await raise_for_refusal(response)
                return decode_record(await response.read())

        record = self._records.get(round_number)
        if record is None:
            record = await self._try_sources(f"round {round_number}", fetch_record, parent=None)
            self._cache_record(record)
        return record

    def _cache_record(self, record: CommitRecord) -> None:
        self._records[record.round] = record
        if len(self._records) > CACHED_RECORD_COUNT:
            self._records.popitem(last=False)

    def _start_blob_fetch(self, digest: str) -> asyncio.Future[Buffer]:
        def fetch(session: aiohttp.ClientSession, url: str) -> Awaitable[Buffer]:
            return fetch_blob(session, f"{url}{BLOBS_PATH}/{digest}", digest, client_timeout=_TIMEOUT)

        def finish_fetch(task: asyncio.Future[Buffer]) -> None:
            if task.cancelled() or task.exception():
                self._blobs.pop(digest, None)
            else:
                log_event("blob_cached", digest=digest)

        if digest not in self._blobs:
            self._blobs[digest] = asyncio.create_task(self._try_sources(f"blob {digest}", fetch, self.parent))
            self._blobs[digest].add_done_callback(finish_fetch)
        return self._blobs[digest]

    async def _try_sources(
        self,
        description: str,
        fetch: Callable[[aiohttp.ClientSession, str], Awaitable[_Result]],
        parent: str | None,
    ) -> _Result:
        coordinators = sorted(self._run.coordinators, key=lambda coordinator: coordinator.name != self.leader)
        sources = [(self._coordinator_session, coordinator.url) for coordinator in coordinators]
        if parent is not None:
            sources.insert(0, (self._aggregator_session, self._run.get_server(parent).url))
        errors = []
        for session, url in sources:
            try:
                return await fetch(session, url)
            except (*CONNECTION_ERRORS, RefusalError) as error:
                errors.append(f"{url}: {error!r}")
        raise RefusalError(Reason.UNAVAILABLE, f"cannot fetch {description}: {'; '.join(errors)}")
