"""The WebSocket over which an aggregator and the leader exchange reports and directives."""

from collections.abc import Callable

import msgspec

from fallowmere.concurrency import Signal, open_task_group, wait_for_event
from fallowmere.protocol.membership import HEARTBEAT_SECONDS, LIVENESS_TIMEOUT_SECONDS
from fallowmere.protocol.tree import MAX_PUSHED_SUM_BYTES
from fallowmere.transport.frames import WebSocket as WebSocket
from fallowmere.transport.frames import receive_frame, send_frame
from fallowmere.transport.routes import Message

LINK_TIMEOUT_SECONDS = 2 * LIVENESS_TIMEOUT_SECONDS
CLOSE_TIMEOUT_SECONDS = 0.5
# Changes that are not urgent are coalesced into one message for each interval.
COALESCING_SECONDS = 0.02
# Top-ups can give one aggregator a batch of several cohorts. A larger sum ends the link, and is then pulled.
MAX_LINK_MESSAGE_BYTES = 4 * MAX_PUSHED_SUM_BYTES


async def receive_message(socket: WebSocket, message_type: type[Message]) -> Message:
    """Return the next message, or raise `ConnectionError` or `TimeoutError`."""
    return await receive_frame(socket, msgspec.msgpack.Decoder(message_type), LINK_TIMEOUT_SECONDS)


async def exchange_messages(
    socket: WebSocket,
    changes: Signal,
    create_message: Callable[[], msgspec.Struct],
    message_type: type[Message],
    handle_message: Callable[[Message], None],
    has_urgent_change: Callable[[], bool] = lambda: True,
) -> None:
    """Send `create_message()` after `changes` and as a heartbeat, and receive, until the link fails."""

    async def send_messages() -> None:
        while True:
            change = changes.next_change
            await send_frame(socket, create_message())
            await changes.wait_until(has_urgent_change, COALESCING_SECONDS)
            await wait_for_event(change, HEARTBEAT_SECONDS)

    async with open_task_group() as group:
        group.create_task(send_messages())
        while True:
            handle_message(await receive_message(socket, message_type))
