"""Connects a coordinator's key holder to its bundle, and to the other holders over HTTPS."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Any

import aiohttp
import msgspec
from aiohttp import web

from fallowmere.config import NodeConfig
from fallowmere.coordinator.masking.epoch_masking import EpochMasking, open_epoch_masking
from fallowmere.coordinator.masking.holder import LocalHolder
from fallowmere.coordinator.masking.messages import (
    ForwardedOpenings,
    HolderApi,
    HolderKeys,
    MaskAnswer,
    MaskRequest,
    OpeningAnswer,
    OpeningRequest,
    SealNotice,
)
from fallowmere.masking.envelopes import EnvelopeError
from fallowmere.protocol.messages import ForwardedEnvelopes
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.errors import PeerError
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.replica import Replica
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.identity import CredentialLoader, Role
from fallowmere.transport.masking_keys import KeyVerifier, load_holder_key, read_pinned_keys
from fallowmere.transport.routes import ENVELOPES_PATH, decode_message
from fallowmere.transport.server import get_peer

PATH_PREFIX = "/v1/holder"
FORWARDING_TIMEOUT_SECONDS = 1.0
# Cancelling a request closes its connection, and a later request then waits two round trips for a new one.
# Every round abandons its requests to the slower followers, so those get this long to end.
ABANDONED_REQUEST_SECONDS = 1.0


class _RemoteHolder:
    def __init__(self, url: str, session: aiohttp.ClientSession, sum_session: aiohttp.ClientSession) -> None:
        self._url = url
        self._session = session
        self._sum_session = sum_session

    async def get_keys(self) -> HolderKeys:
        return msgspec.msgpack.decode(await self._post_request("keys", None), type=HolderKeys)

    async def open_envelopes(self, request: OpeningRequest) -> OpeningAnswer:
        return msgspec.msgpack.decode(await self._post_request("openings", request), type=OpeningAnswer)

    async def release_masks(self, request: MaskRequest) -> MaskAnswer:
        encoded = await self._post_request("releases", request)
        answer: MaskAnswer = msgspec.msgpack.decode(encoded, type=MaskAnswer)
        return answer

    async def prepare_release(self, notice: SealNotice) -> bytes:
        encoded = await self._post_request("preparations", notice, self._sum_session)
        return msgspec.msgpack.decode(encoded, type=bytes)

    async def send_openings(self, forwarded: ForwardedOpenings) -> None:
        await self._post_request("forwarded-openings", forwarded)

    async def _post_request(
        self, path: str, request: object, session: aiohttp.ClientSession | None = None
    ) -> bytes:
        url = f"{self._url}{PATH_PREFIX}/{path}"
        task = asyncio.create_task(_fetch_answer(session or self._session, url, request))
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            timer = asyncio.get_running_loop().call_later(ABANDONED_REQUEST_SECONDS, task.cancel)
            task.add_done_callback(partial(_discard_answer, timer))
            raise
        return task.result()


async def _fetch_answer(session: aiohttp.ClientSession, url: str, request: object) -> bytes:
    try:
        async with session.post(url, data=msgspec.msgpack.encode(request)) as response:
            await raise_for_refusal(response)
            return await response.read()
    except CONNECTION_ERRORS as error:
        raise PeerError(f"request {url} failed: {type(error).__name__} {error}") from error


def _discard_answer(timer: asyncio.TimerHandle, task: asyncio.Task[bytes]) -> None:
    timer.cancel()
    if not task.cancelled():
        task.exception()


class KeyHolderService:
    """The key holder of the coordinator `node`. The sessions connect to the other coordinators.

    Mask sums have their own `sum_session`, so that each reuses the connection whose windows the previous
    one has opened.
    """

    def __init__(
        self,
        node: NodeConfig,
        replica: Replica,
        session: aiohttp.ClientSession,
        sum_session: aiohttp.ClientSession,
    ) -> None:
        self._name = node.name
        self._replica = replica
        self._epoch: EpochMasking | None = None
        self._verifier = KeyVerifier(node.credentials, read_pinned_keys(node.bundle_directory))
        key_loader = CredentialLoader(node.credentials, partial(load_holder_key, node.credentials))
        self._local = LocalHolder(replica, key_loader.get_current, self._verifier)
        self._holders: dict[str, HolderApi] = {
            config.name: self._local
            if config.name == node.name
            else _RemoteHolder(config.url, session, sum_session)
            for config in node.run.coordinators
        }

    def add_routes(self, app: web.Application) -> None:
        """Let the other coordinators call this holder. An aggregator can forward envelopes, for no answer."""

        def add_route(path: str, request_type: Any, answer: Callable[[Any], Awaitable[object]]) -> None:
            async def handle_request(request: web.Request) -> web.Response:
                get_peer(request, Role.COORDINATOR)
                result = await answer(msgspec.msgpack.decode(await request.read(), type=request_type))
                return web.Response(body=msgspec.msgpack.encode(result))

            app.router.add_post(f"{PATH_PREFIX}/{path}", handle_request)

        add_route("keys", None, lambda _: self._local.get_keys())
        add_route("openings", OpeningRequest, self._local.open_envelopes)
        add_route("preparations", SealNotice, self._local.prepare_release)
        add_route("releases", MaskRequest, self._local.release_masks)
        add_route("forwarded-openings", ForwardedOpenings, self._receive_openings)
        app.router.add_post(ENVELOPES_PATH, self._handle_envelopes)

    @asynccontextmanager
    async def open_epoch(self, leadership: Leadership) -> AsyncIterator[EpochMasking]:
        """Yield the masking with which this coordinator leads masked rounds under `leadership`."""
        try:
            async with open_epoch_masking(
                self._name, self._replica, leadership, self._holders, self._verifier
            ) as self._epoch:
                yield self._epoch
        finally:
            self._epoch = None

    async def _receive_openings(self, forwarded: ForwardedOpenings) -> None:
        if self._epoch is not None:
            self._epoch.receive_openings(forwarded)

    async def _handle_envelopes(self, request: web.Request) -> web.Response:
        get_peer(request, Role.AGGREGATOR)
        try:
            result = await self._local.open_forwarded(
                decode_message(await request.read(), ForwardedEnvelopes)
            )
        except EnvelopeError as error:
            raise RefusalError(Reason.MALFORMED, str(error)) from error
        if result is not None:
            leader_index, forwarded = result
            leader = dict(enumerate(map(self._holders.get, sorted(self._holders)))).get(leader_index)
            if isinstance(leader, _RemoteHolder) and forwarded.openings:
                with suppress(PeerError, RefusalError, TimeoutError):
                    await asyncio.wait_for(leader.send_openings(forwarded), FORWARDING_TIMEOUT_SECONDS)
        return web.Response(status=web.HTTPNoContent.status_code)
