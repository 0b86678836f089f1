"""Serves the partial sums that the leader pulls."""

import asyncio
from contextlib import aclosing

import aiohttp
from aiohttp import web

from fallowmere.aggregator.state import AggregatorState
from fallowmere.config import NodeConfig
from fallowmere.events import log_event
from fallowmere.masking.masked_sum import create_sum
from fallowmere.protocol.messages import SumRequest
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.tree import compute_contributions_digest, find_live_ancestor, list_contributions
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import MAX_SERVER_MESSAGE_BYTES, decode_message
from fallowmere.transport.server import get_peer, read_body
from fallowmere.transport.sums import CONTRIBUTIONS_HEADER, SumUnavailableError, add_partial_sums


async def handle_sum_request(
    state: AggregatorState, session: aiohttp.ClientSession, node: NodeConfig, request: web.Request
) -> web.StreamResponse:
    """Serve the sum of exactly the requested contributions, this aggregator's and its descendants'."""
    peer = get_peer(request, Role.COORDINATOR, Role.AGGREGATOR)
    # A sum of one contribution reveals that bank's update, so no other aggregator may choose the subset.
    if peer.role is Role.AGGREGATOR and not find_live_ancestor(node.name, node.run.parents, {peer.name}):
        raise RefusalError(Reason.WRONG_ROLE, f"aggregator {peer.name} is not an ancestor of {node.name}")
    sum_request = decode_message(await read_body(request, MAX_SERVER_MESSAGE_BYTES), SumRequest)
    accumulator = state.get_accumulator(sum_request.run, sum_request.round)
    if sum_request.contributions:
        total = await asyncio.to_thread(accumulator.copy_sum, sum_request.contributions)
    else:
        total = await asyncio.to_thread(create_sum, accumulator.layout)
    response = web.StreamResponse(
        headers={CONTRIBUTIONS_HEADER: compute_contributions_digest(list_contributions(sum_request))}
    )
    urls = node.run.aggregator_urls
    try:
        async with aclosing(add_partial_sums(session, urls, sum_request.children, total)) as frame_indices:
            async for index in frame_indices:
                await response.prepare(request)
                await response.write(total.encode_frame(index))
    except SumUnavailableError as error:
        if not response.prepared:
            raise RefusalError(Reason.UNAVAILABLE, str(error)) from error
        # It is too late for a refusal. An abort tells the requester, even after the last frame.
        log_event("sum_interrupted", run=sum_request.run, round=sum_request.round, cause=str(error))
        if request.transport is not None:
            request.transport.abort()
    return response
