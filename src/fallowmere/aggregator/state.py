"""What the link to the leader and the request handlers of one aggregator share."""

import asyncio
import math
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from fallowmere.aggregator.accumulator import Accumulator, probe_spool
from fallowmere.aggregator.payload_readers import MaskedReader, PlainReader
from fallowmere.aggregator.status import AggregatorStatus, CollectorStatus
from fallowmere.aggregator.upstream import Upstream
from fallowmere.concurrency import Signal, get_loop_time, open_task_group, wait_for_event
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.protocol.aggregator import AggregatorCore, RunEnd
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.membership import HEARTBEAT_SECONDS
from fallowmere.protocol.messages import Directive, Evidence, Query, RunDirective
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.round_collector import RoundCollector
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.protocol.tree import is_sum_pushed
from fallowmere.runs.catalog import Catalog, CatalogRun
from fallowmere.runs.status import RunStatus
from fallowmere.transport.identity import Identity, Role

# A query to the leader fails once no directive has arrived for this long.
QUERY_TIMEOUT_SECONDS = 2.0
# Smaller payloads are added in the event loop. A thread would wait for the GIL after each of hundreds of
# NumPy calls, which takes several times as long as the calls (journal/round-path.md).
MAX_INLINE_PAYLOAD_BYTES = 200_000
# A masked payload takes about 1 ms for each 120 kB. This covers a large network's with its covariances.
MAX_INLINE_MASKED_BYTES = 1_000_000
# The checks of payloads of this size are prepared while the banks compute, once most views have left.
MIN_PREPARED_PAYLOAD_BYTES = 50_000
PREPARATION_DELAY_SECONDS = 0.05
# After a failed write, the spool is probed at this interval, with room for this many payloads.
PROBE_INTERVAL_SECONDS = 5.0
PROBE_PAYLOAD_COUNT = 8


@dataclass(eq=False)
class BatchSum:
    """The encoded sum of a collector's batch, and the number of consecutive links on which it was pushed."""

    content: bytes
    push_count: int = 0


@dataclass(frozen=True)
class _OpenRound:
    head: CommitRecord
    accumulator: Accumulator
    is_sum_pushed: bool
    challenge: bytes

    def is_current(self, head: CommitRecord, challenge: bytes) -> bool:
        """A retry replaces the challenge, and a finished run has none until it is extended."""
        return head is self.head and challenge in (b"", self.challenge)


class AggregatorState:
    """The `AggregatorCore` with the caches and the sums that follow its heads.

    Attributes:
        changes: Notified when the leader should get a new report.
        directive_listeners: Called after each directive that is followed, and when the spool fails.
        offer_listeners: Called with each offer that is admitted, before its payload is read.
        directive_time: When a leader that can use this aggregator was last heard from.
        batch_sums: By run, the sum of its collector's batch.
        catalog_blobs: The digests of the blobs that a bank may ask for.
    """

    def __init__(self, budget: BudgetSettings, upstream: Upstream, spool_directory: Path) -> None:
        self.core = AggregatorCore(budget, incarnation=secrets.token_hex(8))
        self.upstream = upstream
        self.changes = Signal()
        self.directive_listeners: list[Callable[[], None]] = []
        self.offer_listeners: list[Callable[[Offer], None]] = []
        self.directive_time = get_loop_time()
        self.batch_sums: dict[str, BatchSum] = {}
        self.catalog = Catalog()
        self.catalog_blobs: frozenset[str] = frozenset()
        self.spool_directory = spool_directory
        self._decoder = ThreadPoolExecutor(max_workers=1, thread_name_prefix="decoder")
        self._directives = Signal()
        self._metered_bytes = 0
        self._window_seconds = budget.window_seconds
        self._budget_wait_ends: dict[str, float] = {}
        self._rounds: dict[str, _OpenRound] = {}
        self._latest_round = -1
        self._probe_bytes = 0

    async def run(self) -> None:
        """Close batches, evict blobs and recover from spool failures until cancelled."""
        async with open_task_group() as group:
            group.create_task(self._close_batches())
            group.create_task(self._maintain_resources())

    def receive_catalog(self, signed_catalog: bytes, catalog: Catalog) -> None:
        """Serve the verified `catalog`. Call this before `receive_directive` for its directive."""
        self.catalog, self.catalog_blobs = catalog, catalog.list_blobs()
        self.core.set_catalog(signed_catalog, {entry.id: _get_run_end(entry) for entry in catalog.runs})
        if ended := [entry.last_round for entry in catalog.runs if entry.last_round is not None]:
            self._latest_round = self._latest_round if len(ended) < len(catalog.runs) else ended[-1]

    def receive_directive(self, coordinator: str, directive: Directive) -> None:
        """Follow `directive` from `coordinator`."""
        previous = self.core.directive
        self.core.receive_directive(directive, get_loop_time())
        if self.core.directive is not directive:
            return
        if not self.core.is_suspended:
            self.directive_time = get_loop_time()
        self.upstream.leader, self.upstream.parent = coordinator, directive.parent
        if previous is None or previous.epoch != directive.epoch:
            log_event("leader_followed", leader=coordinator, epoch=directive.epoch)
        for run in self._rounds.keys() - self.core.collectors.keys():
            self._close_round(run)
            self.upstream.discard_run(run)
        for run, collector in self.core.collectors.items():
            head, part, previous_round = collector.head, directive.runs[run], self._rounds.get(run)
            if head and not (previous_round and previous_round.is_current(head, part.challenge)):
                self._open_round(run, head, part)
        self._directives.notify()
        self._announce_change()

    def report_failure(self, cause: str, payload_size: int) -> None:
        """Send the banks to other aggregators until the spool, which failed with `cause`, works again."""
        self._probe_bytes = PROBE_PAYLOAD_COUNT * payload_size
        if self.core.failure is None:
            self.core.failure = f"cannot store uploads: {cause}"
            log_event("spool_failed", cause=cause)
            self._announce_change()

    async def fetch_leader_round(self, run: str) -> int | None:
        """Return the latest round of `run` at some time after this call, or None if it is not running then.

        It waits for as long as directives arrive, whatever their latency, and then raises `RefusalError`.
        """
        # The query names no bank, because the leader takes a named one for a starting client.
        query_id = self.core.open_query(Query("", run))
        try:
            self.changes.notify()
            while await wait_for_event(self._directives.next_change, QUERY_TIMEOUT_SECONDS):
                if answer := self.core.get_bank_state(query_id):
                    return answer.run.head_round if answer.run else None
        finally:
            self.core.close_query(query_id)
            self.changes.notify()
        raise RefusalError(Reason.UNAVAILABLE, f"no leader was heard for {QUERY_TIMEOUT_SECONDS:g} seconds")

    async def add_payload(self, offer: Offer, payload: Buffer) -> Evidence | None:
        """Validate `payload` and add it to its round's sum, or raise `RefusalError` or `OSError`.

        Returns:
            What the key holders need to verify it, if it is masked.
        """
        accumulator = self.get_accumulator(offer.run, offer.round)
        layout = accumulator.layout
        is_only_masked = layout.is_masked and layout.public_layout is None
        if offer.size <= (MAX_INLINE_MASKED_BYTES if is_only_masked else MAX_INLINE_PAYLOAD_BYTES):
            evidence = accumulator.store_payload(offer, payload)
            accumulator.add_pending_payloads()
            return evidence
        loop = asyncio.get_running_loop()
        evidence = await loop.run_in_executor(self._decoder, accumulator.store_payload, offer, payload)
        # This waits behind later uploads, so a burst is added in batches.
        await loop.run_in_executor(self._decoder, accumulator.add_pending_payloads)
        return evidence

    def get_accumulator(self, run: str, round_number: int) -> Accumulator:
        """Return the sum of round `round_number` of `run`, which must be open."""
        if run not in self._rounds or self._rounds[run].head.round + 1 != round_number:
            raise RefusalError(
                Reason.WRONG_BASE, f"round {round_number} of run {run} is not open at this aggregator"
            )
        return self._rounds[run].accumulator

    def meter_bytes(self, peer: Identity, byte_count: int) -> bool:
        """Charge bytes from a bank to its budget; return whether its connection may stay open."""
        if peer.role is not Role.CLIENT:
            return True
        self._metered_bytes += byte_count
        return self.core.meter_bytes(peer.name, byte_count, get_loop_time())

    def record_budget_wait(self, bank: str, seconds: float) -> None:
        """Record for `get_status` that the meter of `bank` has no room for `seconds`, or one window."""
        self._budget_wait_ends[bank] = get_loop_time() + min(seconds, self._window_seconds)

    def get_status(self, bank_count: int) -> AggregatorStatus:
        """Return the health of this aggregator, which `bank_count` banks have joined."""
        waits = {bank: ends_at - get_loop_time() for bank, ends_at in self._budget_wait_ends.items()}
        return AggregatorStatus(
            has_directive=self.core.directive is not None,
            head_round=self._latest_round,
            leader_silence_seconds=get_loop_time() - self.directive_time,
            polling_bank_count=bank_count,
            metered_bytes=self._metered_bytes,
            suspension=self.core.suspension,
            budget_waits={bank: seconds for bank, seconds in waits.items() if seconds > 0},
            runs={run: _get_collector_status(item) for run, item in self.core.collectors.items()},
        )

    def _open_round(self, run: str, head: CommitRecord, directive: RunDirective) -> None:
        is_new_head = run not in self._rounds or self._rounds[run].head is not head
        self._close_round(run)
        if is_new_head:
            log_event("head_received", run=run, round=head.round)
            view = self.core.collectors[run].decrypted_view
            self.upstream.publish(run, head, directive.blobs | ({head.view: view.content} if view else {}))
        is_pushed = is_sum_pushed(head.layout, directive.policy.cohort_size)
        parent = replace(head, masking=directive.masking or head.masking)
        accumulator = self._create_accumulator(run, parent, directive)
        self._rounds[run] = _OpenRound(head, accumulator, is_pushed, directive.challenge)
        self._latest_round = head.round

    def _close_round(self, run: str) -> None:
        if previous := self._rounds.pop(run, None):
            asyncio.get_running_loop().run_in_executor(None, previous.accumulator.close)
            self.batch_sums.pop(run, None)

    def _create_accumulator(self, run: str, head: CommitRecord, directive: RunDirective) -> Accumulator:
        reader = (
            MaskedReader(head, directive.challenge) if head.layout.is_masked else PlainReader(head.layout)
        )
        if head.layout.payload_size >= MIN_PREPARED_PAYLOAD_BYTES and self.core.collectors[run].candidates:
            asyncio.get_running_loop().call_later(
                PREPARATION_DELAY_SECONDS, self._decoder.submit, reader.prepare_checks
            )
        return Accumulator(head.round + 1, reader, self.spool_directory)

    def _announce_change(self) -> None:
        for listener in self.directive_listeners:
            listener()
        self.changes.notify()

    async def _close_batches(self) -> None:
        while True:
            now, timeout_seconds = get_loop_time(), HEARTBEAT_SECONDS
            for run, open_round in self._rounds.items():
                deadline = self.core.get_batch_deadline(run, now) if open_round.is_sum_pushed else math.inf
                if now < deadline:
                    timeout_seconds = min(timeout_seconds, deadline - now)
                else:
                    batch = self.core.collectors[run].close_batch()
                    self.batch_sums[run] = BatchSum(open_round.accumulator.encode_sum(batch))
                    self.changes.notify()
            await wait_for_event(self.changes.next_change, timeout_seconds)

    async def _maintain_resources(self) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            self.upstream.evict_blobs()
            if self.core.failure:
                with suppress(OSError):
                    await asyncio.to_thread(probe_spool, self.spool_directory, self._probe_bytes)
                    self.core.failure = None
                    log_event("spool_recovered")


def _get_run_end(entry: CatalogRun) -> RunEnd | None:
    if not entry.status.has_ended or entry.last_round is None:
        return None
    detail = ": ".join(filter(None, [f"the status of run {entry.id} is {entry.status}", entry.failure]))
    return RunEnd(
        entry.last_round, entry.model_digest if entry.status is RunStatus.FINISHED else None, detail
    )


def _get_collector_status(collector: RoundCollector) -> CollectorStatus:
    return CollectorStatus(
        head_round=collector.head.round if collector.head else -1,
        polling_bank_count=len(collector.candidates),
        banks_ahead=collector.candidates.list_banks_ahead(),
        declined_banks=collector.candidates.list_declined_banks(),
    )
