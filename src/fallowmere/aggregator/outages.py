"""Tells an aggregator that is cut off from a deployment that has no leader at all.

In the first case its banks must move. In the second, each would open a connection to every aggregator.
"""

import asyncio
import time
from collections.abc import Collection
from contextlib import suppress

import aiohttp
from aiohttp import web

from fallowmere.aggregator.state import AggregatorState
from fallowmere.protocol.refusals import RefusalError
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import LEADER_CONTACT_PATH
from fallowmere.transport.server import get_peer

# An aggregator has no leader once no directive has arrived for this long, over two of their intervals.
SILENCE_SECONDS = 0.6
POLL_SECONDS = 0.2
# The other aggregators' answers count for this long after they were asked.
ANSWER_LIFETIME_SECONDS = 1.0


class OutageDetector:
    """Asks the aggregators at `peer_urls` whether they have a leader, while `state` has none."""

    def __init__(
        self, state: AggregatorState, peer_urls: Collection[str], session: aiohttp.ClientSession
    ) -> None:
        self._state = state
        self._peer_urls = peer_urls
        self._session = session
        self._directive_time = self._confirmed_until = float("-inf")
        state.directive_listeners.append(self._record_directive)

    @property
    def is_outage(self) -> bool:
        """Whether every other aggregator has just said that it has no leader either."""
        return time.monotonic() < self._confirmed_until

    async def handle_contact_request(self, request: web.Request) -> web.Response:
        """Answer whether this aggregator has a leader."""
        get_peer(request, Role.AGGREGATOR)
        return web.json_response(self._has_leader())

    async def poll_peers(self) -> None:
        """Keep `is_outage` current until cancelled."""
        while self._peer_urls:
            await asyncio.sleep(POLL_SECONDS)
            if not self._has_leader():
                started_at = time.monotonic()
                is_common = all(await asyncio.gather(*map(self._lacks_leader, self._peer_urls)))
                self._confirmed_until = started_at + ANSWER_LIFETIME_SECONDS * is_common

    def _record_directive(self) -> None:
        self._directive_time = time.monotonic()

    def _has_leader(self) -> bool:
        return time.monotonic() < self._directive_time + SILENCE_SECONDS

    async def _lacks_leader(self, url: str) -> bool:
        """Return False for a peer that does not answer: the banks may reach it, and it the leader."""
        with suppress(*CONNECTION_ERRORS, RefusalError):
            timeout = aiohttp.ClientTimeout(total=5 * ANSWER_LIFETIME_SECONDS)
            async with self._session.get(url + LEADER_CONTACT_PATH, timeout=timeout) as response:
                await raise_for_refusal(response)
                return await response.read() == b"false"
        return False
