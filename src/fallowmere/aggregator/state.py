"""What the link to the leader and the request handlers of one aggregator share."""

import asyncio
import math
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from fallowmere.aggregator.accumulator import Accumulator, probe_spool
from fallowmere.aggregator.status import AggregatorStatus
from fallowmere.aggregator.upstream import Upstream
from fallowmere.concurrency import Signal, get_loop_time, open_task_group, wait_for_event
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.membership import HEARTBEAT_SECONDS
from fallowmere.protocol.messages import BankState, Directive
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.tree import is_sum_pushed
from fallowmere.transport.identity import Identity, Role

# A query to the leader fails once no directive has arrived for this long.
BANK_STATE_TIMEOUT_SECONDS = 2.0
# Smaller payloads are added in the event loop. A thread would wait for the GIL after each of hundreds of
# NumPy calls, which takes several times as long as the calls (journal/round-path.md).
MAX_INLINE_PAYLOAD_BYTES = 200_000
# After a failed write, the spool is probed at this interval, with room for this many payloads.
PROBE_INTERVAL_SECONDS = 5.0
PROBE_PAYLOAD_COUNT = 8


class AggregatorState:
    """The `AggregatorCore` with the caches and the sum that follow its head.

    Attributes:
        changes: Notified when the leader should get a new report.
        directive_listeners: Called after each directive that is followed, and when the spool fails.
        directive_time: When a leader that can use this aggregator was last heard from.
        batch_sum: The encoded sum of `core.batch`.
        batch_push_count: The number of consecutive links on which `batch_sum` was pushed.
    """

    def __init__(self, policy: Policy, upstream: Upstream, spool_directory: Path) -> None:
        self.core = AggregatorCore(policy, incarnation=secrets.token_hex(8))
        self.upstream = upstream
        self.changes = Signal()
        self.directive_listeners: list[Callable[[], None]] = []
        self.directive_time = get_loop_time()
        self.batch_sum = b""
        self.batch_push_count = 0
        self._spool_directory = spool_directory
        self._decoder = ThreadPoolExecutor(max_workers=1, thread_name_prefix="decoder")
        self._directives = Signal()
        self._metered_bytes = 0
        self._budget_wait_ends: dict[str, float] = {}
        self._is_sum_pushed = False
        self._accumulator: Accumulator | None = None

    async def run(self) -> None:
        """Close batches and recover from spool failures until cancelled."""
        async with open_task_group() as group:
            group.create_task(self._close_batches())
            group.create_task(self._probe_failed_spool())

    def receive_directive(self, coordinator: str, directive: Directive) -> None:
        """Follow `directive` from `coordinator`."""
        previous_head, previous = self.core.head, self.core.directive
        self.core.receive_directive(directive, get_loop_time())
        if self.core.directive is not directive:
            return
        if not self.core.is_suspended:
            self.directive_time = get_loop_time()
        self.upstream.leader, self.upstream.parent = coordinator, directive.parent
        if previous is None or previous.epoch != directive.epoch:
            log_event("leader_followed", leader=coordinator, epoch=directive.epoch)
        head = self.core.head
        if head is not None and head is not previous_head:
            self.upstream.publish(head, directive.blobs)
            if self._accumulator is not None:
                asyncio.get_running_loop().run_in_executor(None, self._accumulator.close)
            self._accumulator = self._create_accumulator(head)
            self._is_sum_pushed = is_sum_pushed(head.layout, self.core.policy.cohort_size)
        self._directives.notify()
        self._announce_change()

    def report_failure(self, cause: str) -> None:
        """Send the banks to other aggregators until the spool, which failed with `cause`, works again."""
        if self.core.failure is None:
            self.core.failure = f"cannot store uploads: {cause}"
            log_event("spool_failed", cause=cause)
            self._announce_change()

    async def fetch_bank_state(
        self, bank: str, is_acceptable: Callable[[BankState], bool] = lambda _: True
    ) -> BankState:
        """Return what a leader knew of `bank` at some time after this call, once that `is_acceptable`.

        It waits for as long as directives arrive, whatever their latency, and then raises `RefusalError`.
        """
        query_id = self.core.open_query(bank)
        try:
            self.changes.notify()
            while await wait_for_event(self._directives.next_change, BANK_STATE_TIMEOUT_SECONDS):
                if (bank_state := self.core.get_bank_state(query_id)) and is_acceptable(bank_state):
                    return bank_state
                self.core.discard_bank_state(query_id)
        finally:
            self.core.close_query(query_id)
            self.changes.notify()
        raise RefusalError(
            Reason.UNAVAILABLE, f"no leader was heard for {BANK_STATE_TIMEOUT_SECONDS:g} seconds"
        )

    async def fetch_leader_round(self) -> int:
        """Return the latest committed round at some time after this call, or raise `RefusalError`."""
        # The query names no bank, because the leader takes a named one for a starting client.
        return (await self.fetch_bank_state("")).head_round

    async def add_payload(self, offer: Offer, payload: Buffer) -> None:
        """Validate `payload` and add it to the open round's sum, or raise `RefusalError` or `OSError`."""
        accumulator = self.get_accumulator(offer.round)
        # In the thread, the second step waits behind later uploads, so a burst is added in batches.
        for step in (partial(accumulator.store_payload, offer, payload), accumulator.add_pending_payloads):
            if offer.size <= MAX_INLINE_PAYLOAD_BYTES:
                step()
            else:
                await asyncio.get_running_loop().run_in_executor(self._decoder, step)

    def get_accumulator(self, round_number: int) -> Accumulator:
        """Return the sum of round `round_number`, which must be open."""
        if self._accumulator is None or self._accumulator.round != round_number:
            raise RefusalError(Reason.WRONG_BASE, f"round {round_number} is not open at this aggregator")
        return self._accumulator

    def meter_bytes(self, peer: Identity, byte_count: int) -> bool:
        """Charge bytes from a bank to its budget; return whether its connection may stay open."""
        if peer.role is not Role.CLIENT:
            return True
        self._metered_bytes += byte_count
        return self.core.meter_bytes(peer.name, byte_count, get_loop_time())

    def record_budget_wait(self, bank: str, seconds: float) -> None:
        """Record for `get_status` that the meter of `bank` has no room for `seconds`."""
        self._budget_wait_ends[bank] = get_loop_time() + seconds

    def get_status(self) -> AggregatorStatus:
        """Return this aggregator's health."""
        waits = {bank: ends_at - get_loop_time() for bank, ends_at in self._budget_wait_ends.items()}
        return AggregatorStatus(
            head_round=self.core.head.round if self.core.head else -1,
            leader_silence_seconds=get_loop_time() - self.directive_time,
            polling_bank_count=self.core.candidate_count,
            metered_bytes=self._metered_bytes,
            suspension=self.core.suspension,
            banks_ahead=self.core.list_banks_ahead(),
            declined_banks=self.core.list_declined_banks(),
            budget_waits={bank: seconds for bank, seconds in waits.items() if 0 < seconds < math.inf},
        )

    def _create_accumulator(self, head: CommitRecord) -> Accumulator:
        return Accumulator(head.round + 1, head.layout, self._spool_directory)

    def _announce_change(self) -> None:
        for listener in self.directive_listeners:
            listener()
        self.changes.notify()

    async def _close_batches(self) -> None:
        while True:
            change, now = self.changes.next_change, get_loop_time()
            deadline = self.core.get_batch_deadline(now) if self._is_sum_pushed else math.inf
            if now < deadline:
                await wait_for_event(change, min(deadline - now, HEARTBEAT_SECONDS))
            else:
                assert self._accumulator is not None
                self.batch_sum = self._accumulator.encode_sum(self.core.close_batch())
                self.batch_push_count = 0
                self.changes.notify()

    async def _probe_failed_spool(self) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if self.core.failure and self.core.head:
                byte_count = PROBE_PAYLOAD_COUNT * self.core.head.layout.payload_size
                with suppress(OSError):
                    await asyncio.to_thread(probe_spool, self._spool_directory, byte_count)
                    self.core.failure = None
                    log_event("spool_recovered")
