"""The checks that every request passes before its handler runs."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime

import msgspec
from aiohttp import hdrs, web

from fallowmere.events import log_event
from fallowmere.protocol.refusals import PROTOCOL_VERSION, Reason, RefusalError
from fallowmere.transport.identity import Identity, Role
from fallowmere.transport.listener import Connection, Listener
from fallowmere.transport.revocations import AUTHORITY_DELEGATE_NAME, Revocations
from fallowmere.transport.routes import HELLO_PATH, METRICS_PATH, SESSION_PATH, STATUS_PATH, WAIT_PARAMETER
from fallowmere.transport.wire import (
    REFUSAL_CONTENT_TYPE,
    VERSION_HEADER,
    Refusal,
)

CERTIFICATE_CHECK_SECONDS = 1.0
# A request waits this long for a server that has just started to learn the current revocations.
REVOCATION_WAIT_SECONDS = 5.0
# Closing a socket with unread bytes resets it, and the sender may never see the refusal. An unread body
# is therefore discarded first, but only within these limits.
MAX_DISCARDED_BYTES = 1 << 20
MAX_DISCARD_SECONDS = 2.0

PEER_KEY = web.RequestKey("peer", Identity)

_Handler = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]


class Guard:
    """Checks each request's certificate and protocol version, and turns refusals into responses."""

    def __init__(
        self,
        handler: _Handler,
        listener: Listener,
        revocations: Revocations,
        on_refusal: Callable[[Identity, RefusalError], None] | None,
    ) -> None:
        self._handler = handler
        self._listener = listener
        self._revocations = revocations
        self._on_refusal = on_refusal
        self._serving_connections: dict[Connection, asyncio.Task[object] | None] = {}
        revocations.add_observer(self._cancel_revoked_handlers)

    async def handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        """Pass `request` to the handler unless it is refused, and limit what is read of an unused body."""
        connection = self._listener.connections.get(request.protocol)
        if connection is None or request.transport is None:
            raise asyncio.CancelledError("the connection closed before its request was handled")
        peer = request[PEER_KEY] = connection.identity
        try:
            self._check_certificate(peer)
            _check_version(request)
            if not self._revocations.is_current and not _is_startup_request(peer, request):
                await self._wait_for_revocations()
                self._check_certificate(peer)
            self._serving_connections[connection] = asyncio.current_task()
            response = await self._handler(request)
            if peer.role is Role.COORDINATOR and not response.prepared:
                # The answer may acknowledge a write that follows the revocation of its sender.
                self._check_certificate(peer)
        except RefusalError as error:
            response = self._refuse_request(request, peer, error)
        except web.HTTPRequestEntityTooLarge as error:
            response = self._refuse_request(request, peer, RefusalError(Reason.OVERSIZED, str(error.text)))
        except web.HTTPNotFound:
            refusal = RefusalError(Reason.NOT_FOUND, f"nothing is served at {request.path!r}")
            response = self._refuse_request(request, peer, refusal)
        except ConnectionError:
            if request.transport is None or request.transport.is_closing():
                raise asyncio.CancelledError("the peer closed the connection") from None
            raise
        finally:
            self._serving_connections.pop(connection, None)
            if not request.content.is_eof():
                connection.abort_after(MAX_DISCARDED_BYTES)
        if not request.content.is_eof():
            response.force_close()
        return response

    async def abort_invalid_streams(self) -> None:
        """End the transfers and WebSockets whose certificate has since expired or been revoked."""
        while True:
            await asyncio.sleep(CERTIFICATE_CHECK_SECONDS)
            for connection in self._serving_connections:
                try:
                    self._check_certificate(connection.identity)
                except RefusalError:
                    connection.abort()

    def _cancel_revoked_handlers(self) -> None:
        """End a revoked coordinator's requests, which may wait for the catch-up that revealed it."""
        for connection, task in self._serving_connections.items():
            peer = connection.identity
            if task is not None and peer.role is Role.COORDINATOR and peer.serial in self._revocations:
                task.cancel()
                connection.abort()

    async def _wait_for_revocations(self) -> None:
        if not await self._revocations.wait_until_current(REVOCATION_WAIT_SECONDS):
            raise RefusalError(
                Reason.UNAVAILABLE,
                "this server serves nobody until a majority of the coordinators has told it the revocations",
            )

    def _check_certificate(self, peer: Identity) -> None:
        if peer.serial in self._revocations:
            raise RefusalError(
                Reason.CERTIFICATE_REVOKED, f"certificate {peer.serial:x} of {peer.name} is revoked"
            )
        if not peer.is_in_validity_period:
            start, end, clock = (
                datetime.fromtimestamp(int(value), UTC)
                for value in (peer.not_before, peer.not_after, time.time())
            )
            raise RefusalError(
                Reason.CERTIFICATE_EXPIRED,
                f"the certificate of {peer.name} is valid from {start} to {end}; the server's time: {clock}",
            )

    def _refuse_request(self, request: web.BaseRequest, peer: Identity, error: RefusalError) -> web.Response:
        log_event(
            "request_refused", peer=peer.name, path=request.path, reason=error.reason, detail=error.detail
        )
        if self._on_refusal is not None:
            self._on_refusal(peer, error)
        response = web.Response(
            status=error.reason.http_status,
            body=msgspec.json.encode(Refusal(error.reason, error.detail)),
            content_type=REFUSAL_CONTENT_TYPE,
        )
        if error.reason in (Reason.CERTIFICATE_EXPIRED, Reason.CERTIFICATE_REVOKED):
            # Only a new handshake can present a renewed certificate.
            response.force_close()
        return response


def _is_startup_request(peer: Identity, request: web.BaseRequest) -> bool:
    """Return whether `request` serves to learn the revocations, to wait for them, or to diagnose the wait."""
    is_diagnosis = peer.role is Role.OPERATOR and request.path in (HELLO_PATH, STATUS_PATH, METRICS_PATH)
    is_waiting = request.path == SESSION_PATH and WAIT_PARAMETER in request.query
    return is_diagnosis or is_waiting or peer.role is Role.COORDINATOR or peer.name == AUTHORITY_DELEGATE_NAME


def _check_version(request: web.BaseRequest) -> None:
    """Refuse another protocol version. Generic HTTP clients, such as Prometheus, may GET without one."""
    is_generic_read = request.method == hdrs.METH_GET and VERSION_HEADER not in request.headers
    peer_version = request.headers.get(VERSION_HEADER)
    if peer_version != str(PROTOCOL_VERSION) and not is_generic_read and request.path != HELLO_PATH:
        raise RefusalError(
            Reason.PROTOCOL_MISMATCH,
            f"the client speaks protocol version {peer_version!r} (header {VERSION_HEADER}) and this server "
            f"version {PROTOCOL_VERSION}; install the same release of fallowmere on both",
        )
