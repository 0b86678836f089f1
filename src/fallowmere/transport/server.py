"""Serves an aiohttp application over mutual TLS."""

import asyncio
import fcntl
import socket
import termios
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from importlib.metadata import version

import msgspec
from aiohttp import hdrs, web

from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.protocol.messages import Hello
from fallowmere.protocol.refusals import PROTOCOL_VERSION, Reason, RefusalError
from fallowmere.transport.guard import MAX_DISCARD_SECONDS, PEER_KEY, Guard
from fallowmere.transport.identity import Credentials, Identity, Role
from fallowmere.transport.listener import ByteObserver, Listener
from fallowmere.transport.routes import HELLO_PATH
from fallowmere.transport.tls import create_server_context
from fallowmere.transport.tls_transport import SHUTDOWN_TIMEOUT_SECONDS
from fallowmere.transport.transfer_queue import TransferQueue
from fallowmere.transport.wire import IDLE_TIMEOUT_SECONDS, WRITE_CHUNK_BYTES, widen_receive_window

LISTEN_BACKLOG = 4096
BODY_STALL_SECONDS = 60.0
DELIVERY_CHECK_SECONDS = 0.02

_TRANSFER_QUEUE_KEY = web.AppKey("transfer_queue", TransferQueue)
_REFUSAL_OBSERVER_KEY: web.AppKey[Callable[[Identity, RefusalError], None]] = web.AppKey("on_refusal")


@asynccontextmanager
async def serve(
    app: web.Application,
    credentials: Credentials,
    host: str,
    port: int,
    *,
    on_bytes_received: ByteObserver | None = None,
    on_refusal: Callable[[Identity, RefusalError], None] | None = None,
) -> AsyncIterator[int]:
    """Serve `app` until the context exits, and yield the bound port.

    A `RefusalError` from a handler becomes a typed response. A handler is cancelled
    when its connection is lost.

    Args:
        on_bytes_received: Gets every byte count of every connection whose certificate is valid.
        on_refusal: Gets every refusal, including those for the certificate and the protocol version.
    """
    context = create_server_context(credentials)
    app[_TRANSFER_QUEUE_KEY] = TransferQueue()
    if on_refusal is not None:
        app[_REFUSAL_OBSERVER_KEY] = on_refusal
    runner = web.AppRunner(
        app,
        access_log=None,
        auto_decompress=False,
        handler_cancellation=True,
        keepalive_timeout=IDLE_TIMEOUT_SECONDS,
        lingering_time=MAX_DISCARD_SECONDS,
        shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS / 4,
    )
    async with AsyncExitStack() as stack:
        listening_socket = stack.enter_context(_bind_socket(host, port))
        listener = Listener(listening_socket, context, credentials.revocations, on_bytes_received)
        await runner.setup()
        stack.push_async_callback(listener.abort_connections)
        stack.push_async_callback(runner.cleanup)
        assert runner.server is not None
        # A middleware would run only after the expect handler, which must be guarded too.
        guard = Guard(runner.server.request_handler, listener, credentials.revocations, on_refusal)
        runner.server.request_handler = guard.handle_request
        for coroutine in (
            listener.accept_connections(runner.server),
            listener.report_deferred_bytes(),
            guard.abort_invalid_streams(),
        ):
            stack.push_async_callback(_cancel_task, asyncio.create_task(coroutine))
        yield listening_socket.getsockname()[1]


def get_peer(request: web.BaseRequest, *roles: Role) -> Identity:
    """Return the sender of `request`, and refuse it unless it has one of `roles` (any, if none is given)."""
    peer = request[PEER_KEY]
    if roles and peer.role not in roles:
        raise RefusalError(
            Reason.WRONG_ROLE, f"{peer.name} has role {peer.role}; {request.path} needs {' or '.join(roles)}"
        )
    return peer


def record_refusal(request: web.Request, error: RefusalError) -> None:
    """Log and count a refusal that is sent over the WebSocket of `request`."""
    peer = request[PEER_KEY]
    log_event("request_refused", peer=peer.name, path=request.path, reason=error.reason, detail=error.detail)
    if on_refusal := request.app.get(_REFUSAL_OBSERVER_KEY):
        on_refusal(peer, error)


def start_transfer(request: web.Request, byte_count: int) -> Callable[[], Awaitable[None]]:
    """Return the function that a transfer awaits before each chunk, to take turns with the others."""
    return request.app[_TRANSFER_QUEUE_KEY].start_transfer(byte_count)


async def wait_for_delivery(request: web.Request) -> None:
    """Return once the peer of `request` has acknowledged all that was written to it, or has left."""
    while (transport := request.transport) is not None and not transport.is_closing():
        connection = transport.get_extra_info("socket")
        if connection is None or connection.fileno() < 0:
            return
        unacknowledged_count = fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4))
        if not any(unacknowledged_count) and not transport.get_write_buffer_size():
            return
        await asyncio.sleep(DELIVERY_CHECK_SECONDS)


async def read_body(
    request: web.Request, max_size: int, stall_seconds: float = BODY_STALL_SECONDS
) -> bytearray:
    """Return the body of `request`. One that is declared longer than `max_size` is refused unread."""
    if request.body_exists and request.content_length is None:
        raise RefusalError(Reason.MALFORMED, "the request has a body but no Content-Length")
    size = request.content_length or 0
    if size > max_size:
        raise RefusalError(Reason.OVERSIZED, f"the body has {size} bytes, at most {max_size} are allowed")
    body = bytearray(size)
    offset = 0
    try:
        while offset < size:
            async with asyncio.timeout(stall_seconds):
                chunk = await request.content.readany()
            if not chunk:
                raise ConnectionResetError
            body[offset : offset + len(chunk)] = chunk
            offset += len(chunk)
    except (TimeoutError, ConnectionError, web.RequestPayloadError) as error:
        raise RefusalError(Reason.TRUNCATED, f"the body stopped after {offset} of {size} bytes") from error
    return body


async def send_blob(request: web.Request, buffer: Buffer) -> web.StreamResponse:
    """Answer `request` with `buffer`, at the pace at which the peer reads it."""
    content = memoryview(buffer).cast("B")
    response = web.StreamResponse(headers={hdrs.CONTENT_TYPE: "application/octet-stream"})
    response.content_length = len(content)
    await response.prepare(request)
    wait_for_turn = start_transfer(request, len(content))
    for offset in range(0, len(content), WRITE_CHUNK_BYTES):
        await wait_for_turn()
        await response.write(content[offset : offset + WRITE_CHUNK_BYTES])
    await response.write_eof()
    return response


def add_hello_route(app: web.Application, role: Role, name: str, job: str) -> None:
    """Let every member of the consortium read this server's identity, versions, `job` digest and clock."""
    package_version = version("fallowmere")

    async def get_hello(request: web.Request) -> web.Response:
        hello = Hello(
            role=role,
            name=name,
            version=package_version,
            protocol_version=PROTOCOL_VERSION,
            job=job,
            time=time.time(),
        )
        return web.json_response(body=msgspec.json.encode(hello))

    app.router.add_get(HELLO_PATH, get_hello)


def _bind_socket(host: str, port: int) -> socket.socket:
    try:
        # A name with addresses of both families gets IPv4, the lower number.
        family = min(address[0] for address in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        listening_socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
    except OSError as error:
        raise FallowmereError(f"cannot listen on host {host}, port {port}: {error}") from error
    listening_socket.setblocking(False)
    return widen_receive_window(listening_socket)


async def _cancel_task(task: asyncio.Task[None]) -> None:
    task.cancel()
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()
