"""`PeerApi` over HTTPS: the calling side and the routes."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from fallowmere.hashing import Buffer
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.errors import PeerError, PeerNotFoundError
from fallowmere.replication.paced_body import PacedBody
from fallowmere.replication.ports import Chunks, PeerApi
from fallowmere.replication.replica import Replica
from fallowmere.replication.reports import ReplicaReport, Watermark
from fallowmere.replication.service import PeerService
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.identity import Role
from fallowmere.transport.server import get_peer, send_blob

PATH_PREFIX = "/v1/replica"

_DIGEST = "{digest:[0-9a-f]{64}}"
_INTEGER = "[0-9]{1,18}"

_Result = TypeVar("_Result")
_Answer = Callable[[PeerService, web.Request], Awaitable[object]]


class _RemotePeer:
    def __init__(
        self,
        url: str,
        session: aiohttp.ClientSession,
        write_session: aiohttp.ClientSession,
        report_session: aiohttp.ClientSession,
    ) -> None:
        self._url = url
        self._session = session
        self._write_session = write_session
        self._report_session = report_session

    async def get_report(self) -> ReplicaReport:
        return await self._call_method(self._report_session, "GET", "report", ReplicaReport)

    async def promise_generation(self, generation: int) -> None:
        await self._call_method(self._session, "POST", f"promises/{generation}", object)

    async def wait_for_watermark(self, target: Watermark) -> bool:
        return await self._call_method(
            self._session, "GET", f"watermarks/{target.generation}/{target.revision}", bool
        )

    async def stage_write(self, chunks: Chunks) -> bool:
        return await self._call_method(self._write_session, "POST", "writes", bool, PacedBody(chunks))

    async def read_records(self, first_index: int, last_index: int, digest: str) -> list[bytes]:
        return await self._call_method(
            self._session, "GET", f"records/{first_index}/{last_index}/{digest}", list[bytes]
        )

    async def store_blob(self, digest: str, index: int, chunks: Chunks) -> None:
        await self._call_method(self._write_session, "POST", f"blobs/{digest}/{index}", object, chunks)

    async def read_blob(self, digest: str, consume: Callable[[Chunks], Awaitable[None]]) -> None:
        async with self._open_request(self._session, "GET", f"blobs/{digest}", None) as response:
            await consume(response.content.iter_any())

    async def is_blob_lost(self, digest: str) -> bool:
        return await self._call_method(self._session, "GET", f"losses/{digest}", bool)

    async def read_value(self, digest: str) -> bytes:
        async with self._open_request(self._session, "GET", f"values/{digest}", None) as response:
            return await response.read()

    async def receive_probe(self, chunks: Chunks) -> None:
        await self._call_method(self._write_session, "POST", "probes", object, chunks)

    async def _call_method(
        self,
        session: aiohttp.ClientSession,
        method: str,
        path: str,
        result_type: type[_Result],
        body: Chunks | PacedBody | None = None,
    ) -> _Result:
        async with self._open_request(session, method, path, body) as response:
            return msgspec.json.decode(await response.read(), type=result_type)

    @asynccontextmanager
    async def _open_request(
        self, session: aiohttp.ClientSession, method: str, path: str, body: Chunks | PacedBody | None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        url = f"{self._url}{PATH_PREFIX}/{path}"
        try:
            async with session.request(method, url, data=body) as response:
                await raise_for_refusal(response)
                yield response
        except (*CONNECTION_ERRORS, RefusalError, msgspec.DecodeError) as error:
            is_missing = isinstance(error, RefusalError) and error.reason is Reason.NOT_FOUND
            error_type = PeerNotFoundError if is_missing else PeerError
            raise error_type(f"request {url} failed: {type(error).__name__} {error}") from error


def connect_peer(
    url: str,
    session: aiohttp.ClientSession,
    write_session: aiohttp.ClientSession,
    report_session: aiohttp.ClientSession,
) -> PeerApi:
    """Return the replica at `url`.

    Writes have their own `write_session`, so that each reuses the connection whose congestion window the
    previous one has opened. Polls have `report_session`: if a long request took their connection, the next
    handshake would count as the replica's silence.
    """
    return _RemotePeer(url, session, write_session, report_session)


def add_peer_routes(app: web.Application, replica: Replica) -> None:
    """Let the other coordinators, and nobody else, call `replica`."""

    def add_route(method: str, path: str, answer: _Answer, reads_state: bool = False) -> None:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            name = get_peer(request, Role.COORDINATOR).name
            blob_digest = request.match_info["digest"] if answer is _read_blob else None
            with replica.serve_peer(name, reads_state, blob_digest) as service:
                result = await answer(service, request)
            if isinstance(result, bytes | bytearray | memoryview):
                return await send_blob(request, result)
            return web.json_response(body=msgspec.json.encode(result))

        app.router.add_route(method, f"{PATH_PREFIX}/{path}", handle_request)

    add_route("GET", "report", lambda service, _: service.get_report())
    add_route("POST", "writes", lambda service, request: service.stage_write(request.content.iter_any()))
    add_route("POST", "probes", lambda service, request: service.receive_probe(request.content.iter_any()))
    add_route("POST", f"promises/{{generation:{_INTEGER}}}", _promise_generation)
    add_route("GET", f"watermarks/{{generation:{_INTEGER}}}/{{revision:{_INTEGER}}}", _wait_for_watermark)
    add_route("POST", f"blobs/{_DIGEST}/{{round:{_INTEGER}}}", _store_blob)
    add_route(
        "GET", f"records/{{first:{_INTEGER}}}/{{last:{_INTEGER}}}/{_DIGEST}", _read_records, reads_state=True
    )
    add_route("GET", f"blobs/{_DIGEST}", _read_blob, reads_state=True)
    add_route(
        "GET",
        f"losses/{_DIGEST}",
        lambda service, request: service.is_blob_lost(request.match_info["digest"]),
    )
    add_route("GET", f"values/{_DIGEST}", _read_value, reads_state=True)


async def _promise_generation(service: PeerService, request: web.Request) -> None:
    await service.promise_generation(int(request.match_info["generation"]))


async def _wait_for_watermark(service: PeerService, request: web.Request) -> bool:
    match = request.match_info
    return await service.wait_for_watermark(Watermark(int(match["generation"]), int(match["revision"])))


async def _store_blob(service: PeerService, request: web.Request) -> None:
    match = request.match_info
    await service.store_blob(match["digest"], int(match["round"]), request.content.iter_any())


async def _read_records(service: PeerService, request: web.Request) -> list[bytes]:
    match = request.match_info
    return await service.read_records(int(match["first"]), int(match["last"]), match["digest"])


async def _read_blob(service: PeerService, request: web.Request) -> Buffer:
    return await service.read_blob(request.match_info["digest"])


async def _read_value(service: PeerService, request: web.Request) -> Buffer:
    return await service.read_value(request.match_info["digest"])
