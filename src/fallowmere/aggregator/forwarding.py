"""Sends a round's last envelopes straight to the followers, which send their openings to the leader.

The leader would need a round trip to ask for them. It still asks, so a lost request costs only that time
(journal/round-tail.md).
"""

import asyncio
from collections import Counter
from contextlib import suppress

import aiohttp
import msgspec

from fallowmere.aggregator.state import AggregatorState
from fallowmere.config import RunConfig
from fallowmere.protocol.messages import ForwardedEnvelopes, Report
from fallowmere.transport.client import CONNECTION_ERRORS
from fallowmere.transport.routes import ENVELOPES_PATH

MAX_OPEN_REQUEST_COUNT = 8
MAX_ENVELOPE_COUNT = 64
_TIMEOUT = aiohttp.ClientTimeout(total=2.0)


class EnvelopeForwarder:
    """Runs its requests in `tasks`."""

    def __init__(
        self, state: AggregatorState, run: RunConfig, session: aiohttp.ClientSession, tasks: asyncio.TaskGroup
    ) -> None:
        self._state = state
        self._urls = {coordinator.name: coordinator.url + ENVELOPES_PATH for coordinator in run.coordinators}
        self._session = session
        self._tasks = tasks
        self._request_counts: Counter[str] = Counter()

    def forward_envelopes(self, report: Report) -> None:
        """Forward the envelopes in `report` of each run that has this aggregator's share of its quorum."""
        for run, part in report.runs.items():
            collector = self._state.core.collectors[run]
            if not (part.evidence and collector.head and (part.batch or collector.has_cutoff())):
                continue
            envelopes = tuple(evidence.envelope for evidence in part.evidence[-MAX_ENVELOPE_COUNT:])
            body = msgspec.msgpack.encode(ForwardedEnvelopes(collector.head.run_id, envelopes))
            for name in self._urls:
                if (
                    name != self._state.upstream.leader
                    and self._request_counts[name] < MAX_OPEN_REQUEST_COUNT
                ):
                    self._request_counts[name] += 1
                    self._tasks.create_task(self._post_envelopes(name, body))

    async def _post_envelopes(self, name: str, body: bytes) -> None:
        with suppress(*CONNECTION_ERRORS):
            async with self._session.post(self._urls[name], data=body, timeout=_TIMEOUT) as response:
                await response.read()
        self._request_counts[name] -= 1
