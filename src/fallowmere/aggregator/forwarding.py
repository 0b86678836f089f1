"""Sends a round's last envelopes straight to the followers, which send their openings to the leader.

The leader would need a round trip to ask for them. It still asks, so a lost request costs only that time
(journal/round-tail.md). An envelope precedes its payload, so it is opened while that is still arriving.
"""

import asyncio
from collections import Counter, defaultdict, deque
from contextlib import suppress

import aiohttp
import msgspec

from fallowmere.aggregator.state import AggregatorState
from fallowmere.concurrency import Signal
from fallowmere.config import RunConfig
from fallowmere.masking.envelopes import EnvelopeError
from fallowmere.masking.keys import decode_envelope
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.messages import ForwardedEnvelopes, Report
from fallowmere.transport.client import CONNECTION_ERRORS
from fallowmere.transport.routes import ENVELOPES_PATH

MAX_OPEN_REQUEST_COUNT = 8
MAX_ENVELOPE_COUNT = 64
# Offers that follow each other more closely share a request.
OFFER_INTERVAL_SECONDS = 0.01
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
        # By `CommitRecord.run_id`.
        self._unsent_envelopes: defaultdict[str, list[bytes]] = defaultdict(list)
        # Those of offers, which no report repeats. Older ones are only sent twice.
        self._offered_envelopes = deque[bytes](maxlen=MAX_ENVELOPE_COUNT)
        self._offers = Signal()
        state.offer_listeners.append(self._add_offer)

    async def forward_offers(self) -> None:
        """Forward the envelopes of the offers that may be among the last of their batch, until cancelled."""
        while True:
            await self._offers.wait_until(lambda: self._unsent_envelopes)
            self._send_envelopes()
            await asyncio.sleep(OFFER_INTERVAL_SECONDS)

    def forward_envelopes(self, report: Report) -> None:
        """Forward the envelopes in `report` of each run that has this aggregator's share of its quorum."""
        for run, part in report.runs.items():
            collector = self._state.core.collectors[run]
            if collector.head and (part.batch or collector.has_cutoff()):
                for evidence in part.evidence[-MAX_ENVELOPE_COUNT:]:
                    if evidence.envelope not in self._offered_envelopes:
                        self._unsent_envelopes[collector.head.run_id].append(evidence.envelope)
        self._send_envelopes()

    def _add_offer(self, offer: Offer) -> None:
        collector = self._state.core.collectors[offer.run]
        is_late = collector.batch is not None or collector.directive.is_closing
        if is_late or not (offer.envelope and collector.head and collector.has_cutoff()):
            return
        # A follower would refuse the whole request for a malformed envelope.
        with suppress(EnvelopeError):
            if decode_envelope(offer.envelope).envelope.bank == offer.bank:
                self._offered_envelopes.append(offer.envelope)
                self._unsent_envelopes[collector.head.run_id].append(offer.envelope)
                self._offers.notify()

    def _send_envelopes(self) -> None:
        while self._unsent_envelopes:
            run_id, envelopes = self._unsent_envelopes.popitem()
            body = msgspec.msgpack.encode(ForwardedEnvelopes(run_id, tuple(envelopes[-MAX_ENVELOPE_COUNT:])))
            for name in self._urls.keys() - {self._state.upstream.leader}:
                if self._request_counts[name] < MAX_OPEN_REQUEST_COUNT:
                    self._request_counts[name] += 1
                    self._tasks.create_task(self._post_envelopes(name, body))

    async def _post_envelopes(self, name: str, body: bytes) -> None:
        with suppress(*CONNECTION_ERRORS):
            async with self._session.post(self._urls[name], data=body, timeout=_TIMEOUT) as response:
                await response.read()
        self._request_counts[name] -= 1
