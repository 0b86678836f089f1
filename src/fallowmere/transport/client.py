"""Client sessions over mutual TLS."""

import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import aiohttp
import msgspec
from aiohttp import hdrs
from aiohttp.abc import AbstractStreamWriter
from aiohttp.connector import Connection
from blake3 import blake3
from yarl import URL

from fallowmere.errors import InputError
from fallowmere.protocol.refusals import PROTOCOL_VERSION, RefusalError
from fallowmere.transport.identity import Credentials, Role
from fallowmere.transport.metering import SendMeteredSocket
from fallowmere.transport.resolver import FallbackResolver
from fallowmere.transport.silence import limit_silence
from fallowmere.transport.tls import create_client_context
from fallowmere.transport.wire import (
    IDLE_TIMEOUT_SECONDS,
    REFUSAL_CONTENT_TYPE,
    VERSION_HEADER,
    Refusal,
    limit_write_stall,
    widen_receive_window,
)

DEFAULT_TIMEOUT = aiohttp.ClientTimeout(connect=20.0, sock_read=60.0)
MAX_BLOB_BYTES = 1 << 32

CONNECTION_ERRORS = (aiohttp.ClientError, ConnectionError, TimeoutError)
"""What a request raises, apart from `RefusalError`, when the network or the server fails."""


class CorruptBlobError(aiohttp.ClientPayloadError):
    """A downloaded blob does not have a valid length or the expected digest."""


class _Request(aiohttp.ClientRequest):
    """A request to a server of the consortium, as opposed to a CONNECT request to a proxy."""

    async def write_bytes(
        self, writer: AbstractStreamWriter, conn: Connection, *args: Any, **kwargs: Any
    ) -> None:
        # If the connection is lost just before the headers are sent, this error stays in a task that
        # nobody awaits, and is printed. The request fails with an error of its own.
        with suppress(aiohttp.ClientConnectionResetError):
            await super().write_bytes(writer, conn, *args, **kwargs)


class _ReplicaRequest(_Request):
    async def send(self, conn: Connection) -> aiohttp.ClientResponse:
        # A connection that has just been lost fails the request by itself.
        if conn.transport is not None and (connection := conn.transport.get_extra_info("socket")):
            with suppress(OSError):
                limit_silence(connection)
        return await super().send(conn)


class _Connector(aiohttp.TCPConnector):
    """Verifies an `https://` proxy with the system's authorities; aiohttp would use the server's context."""

    def _get_ssl_context(self, req: aiohttp.ClientRequest) -> ssl.SSLContext | None:
        is_tls_proxy = req.is_ssl() and not isinstance(req, _Request)
        return ssl.create_default_context() if is_tls_proxy else super()._get_ssl_context(req)


def create_session(
    credentials: Credentials,
    server_role: Role,
    proxy: str | None = None,
    on_bytes_sent: Callable[[int], None] | None = None,
    on_receive: Callable[[int], None] | None = None,
    timeout: aiohttp.ClientTimeout = DEFAULT_TIMEOUT,
    raises_refusals: bool = False,
    context: ssl.SSLContext | None = None,
    limits_silence: bool = False,
    resolver: FallbackResolver | None = None,
) -> aiohttp.ClientSession:
    """Return a session that talks only to servers with `server_role`.

    Args:
        proxy: The `http[s]://[user:password@]host:port` URL of a proxy that tunnels HTTPS with CONNECT.
        on_bytes_sent: Gets the size of each write to a socket before it happens. It may raise a
            `FallowmereError` to prevent the write, which fails the request with a connection error.
        on_receive: With `on_bytes_sent`, is called with the size of each read.
        raises_refusals: Apply `raise_for_refusal` to every response, such as that to a WebSocket handshake.
        context: The result of `create_client_context`, if several sessions share it.
        limits_silence: Apply `limit_silence` to each connection. Its probes are not metered.
        resolver: Keeps the addresses of the hosts, if the caller also connects to them without the session.
    """

    def create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
        if on_bytes_sent is None:
            connection = socket.socket(*address[:3])
        else:
            connection = SendMeteredSocket(*address[:3], on_bytes_sent, on_receive)
        # The kernel would repeat an unanswered SYN at ever longer intervals, and find a restarted host late.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 1)
        return limit_write_stall(widen_receive_window(connection))

    proxy_url = None if proxy is None else parse_proxy(proxy)
    connector = _Connector(
        ssl=context or create_client_context(credentials, server_role),
        socket_factory=create_socket,
        resolver=resolver or FallbackResolver(),
        # The client must close first: a request on a connection that the server just closed would fail.
        keepalive_timeout=0.9 * IDLE_TIMEOUT_SECONDS,
        limit=0,
    )
    return aiohttp.ClientSession(
        connector=connector,
        request_class=_ReplicaRequest if limits_silence else _Request,
        proxy=proxy_url,
        timeout=timeout,
        raise_for_status=raise_for_refusal if raises_refusals else False,
        headers={VERSION_HEADER: str(PROTOCOL_VERSION)},
        skip_auto_headers=(hdrs.ACCEPT, hdrs.ACCEPT_ENCODING, hdrs.CONTENT_TYPE, hdrs.USER_AGENT),
        cookie_jar=aiohttp.DummyCookieJar(),
        auto_decompress=False,
    )


def create_replica_session(credentials: Credentials) -> aiohttp.ClientSession:
    """Return a session for the requests of one coordinator to the others."""
    return create_session(credentials, Role.COORDINATOR, limits_silence=True)


def parse_proxy(proxy: str) -> URL:
    """Return the URL `proxy`. The error does not repeat it, because it may hold a password."""
    expected = "expected http://[user:password@]host:port, or the same with https://"
    try:
        url = URL(proxy)
    except ValueError:
        raise InputError(f"proxy is not a URL; {expected}") from None
    if url.scheme not in ("http", "https") or not url.host:
        raise InputError(f"proxy has another scheme or no host; {expected}")
    user, password = url.user or "", url.password or ""
    if ":" in user or max(user + password, default="") > "\xff":
        raise InputError(
            "proxy has credentials that basic authentication cannot send: expected Latin-1 characters only, "
            "and no colon in the user name"
        )
    return url


async def raise_for_refusal(response: aiohttp.ClientResponse) -> None:
    """Raise `RefusalError` for a typed refusal, and `aiohttp.ClientResponseError` for another failure."""
    if response.content_type == REFUSAL_CONTENT_TYPE:
        try:
            refusal = msgspec.json.decode(await response.read(), type=Refusal)
        except msgspec.DecodeError as error:
            raise aiohttp.ClientPayloadError(f"malformed refusal from {response.url}: {error}") from error
        raise RefusalError(refusal.reason, refusal.detail)
    response.raise_for_status()


async def fetch_blob(
    session: aiohttp.ClientSession,
    url: str,
    digest: str,
    client_timeout: aiohttp.ClientTimeout = DEFAULT_TIMEOUT,
) -> bytearray:
    """Download `url`, and raise `CorruptBlobError` unless it has `digest`."""
    async with session.get(url, timeout=client_timeout) as response:
        await raise_for_refusal(response)
        length = response.content_length
        if length is None or length > MAX_BLOB_BYTES:
            raise CorruptBlobError(f"{url} has length {length}, expected at most {MAX_BLOB_BYTES}")
        blob = bytearray(length)
        # Hashing each chunk on arrival keeps the pauses of the event loop short.
        hasher = blake3()
        offset = 0
        async for chunk in response.content.iter_any():
            blob[offset : offset + len(chunk)] = chunk
            hasher.update(chunk)
            offset += len(chunk)
    if hasher.hexdigest() != digest:
        raise CorruptBlobError(f"{url} has digest {hasher.hexdigest()}, expected {digest}")
    return blob
