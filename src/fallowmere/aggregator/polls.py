"""Long polls: a bank asks once, and the response streams notices until there is work."""

import asyncio
import time

import msgspec
from aiohttp import web

from fallowmere.aggregator.state import AggregatorState
from fallowmere.concurrency import wait_for_event
from fallowmere.protocol.bank_messages import Heartbeat, Notice, Outcome, Poll
from fallowmere.protocol.refusals import RefusalError
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import MAX_POLL_BYTES, decode_message
from fallowmere.transport.server import get_peer, read_body

POLL_HEARTBEAT_SECONDS = 3.0
# An aggregator that has not heard from a leader for this long ends its polls, so that banks try another.
ISOLATION_SECONDS = 8.0


async def handle_poll(state: AggregatorState, request: web.Request) -> web.StreamResponse:
    """Stream one JSON line for each notice, ending with an `Assignment` or `Finished`."""
    bank = get_peer(request, Role.CLIENT).name
    poll = decode_message(await read_body(request, MAX_POLL_BYTES), Poll)
    opened_at = time.monotonic()
    state.leaf.open_poll(bank, poll, opened_at)
    state.poll_wakeups[bank] = wakeup = asyncio.Event()
    state.changes.notify()
    response = web.StreamResponse()

    async def send_notice(notice: Notice) -> None:
        await response.write(msgspec.json.encode(notice) + b"\n")

    try:
        await response.prepare(request)
        pending = poll.pending
        while state.poll_wakeups.get(bank) is wakeup:
            wakeup.clear()
            now = time.monotonic()
            if pending and state.leaf.has_outcome(bank):
                record = await state.upstream.get_record(pending.round)
                await send_notice(
                    Outcome(pending.round, pending.digest, record.includes(bank, pending.digest))
                )
                if state.poll_wakeups.get(bank) is wakeup:
                    state.leaf.confirm_outcome(bank, record)
                pending = None
            elif work := state.leaf.get_work(bank, now):
                await send_notice(work)
                break
            elif now > max(opened_at, state.directive_time) + ISOLATION_SECONDS:
                break
            elif await wait_for_event(wakeup, POLL_HEARTBEAT_SECONDS):
                await state.wait_for_poll_turn()
            else:
                await send_notice(Heartbeat())
    except RefusalError:
        # No coordinator has the record at hand. The stream ends without work, as it does in isolation.
        pass
    finally:
        if state.poll_wakeups.get(bank) is wakeup:
            del state.poll_wakeups[bank]
            state.leaf.close_poll(bank)
            state.changes.notify()
    return response
