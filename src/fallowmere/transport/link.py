"""The WebSocket over which an aggregator and the leader exchange reports and directives."""

from collections.abc import Callable
from contextlib import suppress

import msgspec

from fallowmere.concurrency import Signal, open_task_group, wait_for_event
from fallowmere.protocol.membership import HEARTBEAT_SECONDS, LIVENESS_TIMEOUT_SECONDS
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.protocol.tree import MAX_PUSHED_SUM_BYTES
from fallowmere.transport.frames import WebSocket as WebSocket
from fallowmere.transport.frames import count_received_bytes, read_round_trip, receive_frame, send_frame
from fallowmere.transport.routes import Message

LINK_TIMEOUT_SECONDS = 2 * LIVENESS_TIMEOUT_SECONDS
# The timeouts of a link's setup, which takes several round trips, grow to this.
MAX_SETUP_TIMEOUT_SECONDS = 8 * LINK_TIMEOUT_SECONDS
CLOSE_TIMEOUT_SECONDS = 0.5
# While a message is overdue, the link is checked for new bytes at this interval.
PROGRESS_CHECK_SECONDS = 1.2 * HEARTBEAT_SECONDS
# Changes that are not urgent are coalesced into one message for each interval.
COALESCING_SECONDS = 0.02
# A report has one sum, of up to several cohorts after top-ups, and after a takeover the evidence of every
# masked upload. A directive has the new blobs of every run. A larger sum ends the link, and is then pulled.
MAX_LINK_MESSAGE_BYTES = 32 * MAX_PUSHED_SUM_BYTES


async def receive_message(
    socket: WebSocket,
    message_type: type[Message],
    timeout_seconds: float = LINK_TIMEOUT_SECONDS,
    on_progress: Callable[[], None] = lambda: None,
) -> Message:
    """Return the next message. Raise `ConnectionError`, or `TimeoutError` after `timeout_seconds` of silence.

    `on_progress` is called while the bytes of a message arrive slowly. The time in which a lost packet is
    sent again counts as such, and not as silence, so a distant peer gets that much longer.
    """
    decoder, silence_seconds = msgspec.msgpack.Decoder(message_type), 0.0
    byte_count, gap_seconds = count_received_bytes(socket), 0.0
    while silence_seconds < timeout_seconds:
        with suppress(TimeoutError):
            return await receive_frame(socket, decoder, PROGRESS_CHECK_SECONDS)
        previous_count, byte_count = byte_count, count_received_bytes(socket)
        gap_seconds = 0.0 if byte_count > previous_count else gap_seconds + PROGRESS_CHECK_SECONDS
        if gap_seconds <= compute_timeout(0.0, read_round_trip(socket)):
            silence_seconds = 0.0
            on_progress()
        else:
            silence_seconds += PROGRESS_CHECK_SECONDS
    raise TimeoutError(f"no byte arrived for {timeout_seconds:g} seconds")


async def exchange_messages(
    socket: WebSocket,
    changes: Signal,
    create_message: Callable[[], msgspec.Struct],
    message_type: type[Message],
    handle_message: Callable[[Message], None],
    has_urgent_change: Callable[[], bool] = lambda: True,
    on_progress: Callable[[], None] = lambda: None,
    first_timeout_seconds: float = LINK_TIMEOUT_SECONDS,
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
        handle_message(await receive_message(socket, message_type, first_timeout_seconds, on_progress))
        while True:
            handle_message(await receive_message(socket, message_type, on_progress=on_progress))
