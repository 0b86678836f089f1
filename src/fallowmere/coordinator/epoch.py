"""Carries out the decisions of the `Leader` state machine for one epoch."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.concurrency import Signal, get_loop_time, open_task_group, wait_for_event
from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.keys import (
    encode_ledger_write,
    read_ledger,
    read_revoked_serials,
    write_revoked_serials,
)
from fallowmere.events import log_event
from fallowmere.failpoints import RoundPhase, evaluate_failpoint
from fallowmere.hashing import Buffer
from fallowmere.protocol.actions import Resignation, Seal, Suspension, Unseal, WriteEntry
from fallowmere.protocol.leader import Leader
from fallowmere.protocol.ledger import LedgerEntry
from fallowmere.protocol.membership import HEARTBEAT_SECONDS
from fallowmere.protocol.messages import Directive, Report, SumRequest
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.settings import NEXT_MODEL_COUNT_METRIC, Policy
from fallowmere.protocol.status import Phase
from fallowmere.protocol.tree import Parents
from fallowmere.replication.leadership import Leadership, LeadershipLostError
from fallowmere.transport.sums import SumUnavailableError

# A leader that hears from no aggregator for this long may be cut off from them, and lets another replica try.
ISOLATION_SECONDS = 2.0
# Before its first report, the aggregators may still be starting.
INITIAL_ISOLATION_SECONDS = 15.0
# All directives of a round together carry this many bytes of client blobs. The others pass down the tree.
MAX_ATTACHED_BLOB_BYTES = 8_000_000

PushedSums = Sequence[tuple[SumRequest, bytes]]
# Returns the total of the sums that it fetches for the requests, and of the pushed sums. Its last argument
# gets the name of each aggregator whose answer has begun.
TotalFetcher = Callable[
    [Sequence[SumRequest], PushedSums, UploadLayout, Callable[[str], None]], Awaitable[IntegerSum]
]


@dataclass
class Link:
    """One connection of `aggregator`, whose certificate has the number `serial`."""

    aggregator: str
    serial: int
    reported_round: int = -1
    sent_round: int | None = None
    sent_proof: bytes = b""


async def create_leader(
    policy: Policy,
    parents: Parents,
    leadership: Leadership,
    committer: Committer,
    local_revoked_serials: frozenset[int],
    rng: random.Random,
) -> Leader:
    """Return the state machine of a new epoch, after storing the revocations that only this node knew."""
    head = await committer.load_head()
    entries = await read_ledger(leadership)
    stored_serials = await read_revoked_serials(leadership)
    if new_serials := local_revoked_serials - stored_serials:
        await write_revoked_serials(leadership, new_serials)
    # Replaying a long ledger would block the event loop.
    leader = await asyncio.to_thread(
        Leader,
        policy,
        epoch=leadership.epoch,
        head=head,
        entries=entries,
        parents=parents,
        rng=rng,
        now=get_loop_time(),
        head_age_seconds=max(time.time() - head.time, 0.0),
    )
    leader.revoke_serials(local_revoked_serials | stored_serials)
    return leader


class EpochRunner:
    """One epoch of one coordinator's leadership.

    Attributes:
        changes: Notified when the aggregators should get new directives, and when the epoch ends.
    """

    def __init__(
        self,
        leader: Leader,
        leadership: Leadership,
        committer: Committer,
        fetch_total: TotalFetcher,
        sign_record: Callable[[CommitRecord], bytes],
    ) -> None:
        self.leader = leader
        self.changes = Signal()
        self._leadership = leadership
        self._committer = committer
        self._fetch_total = fetch_total
        self._sign_record = sign_record
        self._wakeup = asyncio.Event()
        self._is_over = False
        self._granted_round = 0
        self._remaining_silence_seconds = INITIAL_ISOLATION_SECONDS
        self._silence_counted_at = get_loop_time()
        self._links: dict[str, Link] = {}
        self._pushed_sums: dict[str, tuple[frozenset[Contribution], bytes]] = {}
        self._head_blobs: dict[str, bytes] = {}
        self._seal: Seal | None = None

    async def run(self) -> None:
        """Run rounds until `LeadershipLostError` is raised."""
        try:
            async with open_task_group() as group:
                group.create_task(self._advance_leader(group))
                await self._leadership.wait_until_lost()
                raise LeadershipLostError(f"epoch {self.leader.epoch} has ended")
        finally:
            self._is_over = True
            self.changes.notify()

    def open_link(self, aggregator: str, serial: int) -> Link:
        """Return a link to `aggregator`, whose certificate has `serial`. It replaces any earlier one."""
        self._leadership.confirm_aggregator()
        link = self._links[aggregator] = Link(aggregator, serial)
        return link

    def close_link(self, link: Link) -> None:
        """Treat the aggregator of `link` as down, unless it has connected again."""
        if self._links[link.aggregator] is link:
            self.leader.scheduler.membership.mark_down(link.aggregator)
            self._wakeup.set()

    def receive_report(self, link: Link, report: Report) -> None:
        """Take in `report`, or raise `RefusalError` or `ConnectionError` to end `link`."""
        self._check_link(link)
        self.leader.receive_report(link.aggregator, link.serial, report, get_loop_time())
        # Another replica may reach an aggregator that can store uploads.
        if report.failure is None or self.leader.scheduler.has_all_aggregators(get_loop_time()):
            self._reset_silence()
        if report.batch and report.batch_sum is not None and report.head_round == self.leader.head.round:
            self._pushed_sums[link.aggregator] = frozenset(report.batch), report.batch_sum
        link.reported_round = report.head_round
        self._wakeup.set()

    def receive_partial_report(self, link: Link) -> None:
        """Note that bytes of a report have arrived on `link`, or raise `ConnectionError` to end it."""
        self._check_link(link)
        self.leader.scheduler.membership.receive_partial_report(link.aggregator, get_loop_time())
        self._reset_silence()

    def create_directive(self, link: Link) -> Directive:
        """Return the next directive, or raise `RefusalError` or `ConnectionError` to end `link`."""
        self._check_link(link)
        directive, head = self.leader.get_directive(link.aggregator, get_loop_time()), self.leader.head
        # Blobs would queue up on the link of an aggregator that is more than one round behind.
        if link.sent_round == link.reported_round == head.round - 1:
            directive = replace(directive, blobs=self._head_blobs)
        if (proof := self._sign_record(head)) != link.sent_proof:
            directive = replace(directive, proof=proof)
        link.sent_round, link.sent_proof = head.round, proof
        return directive

    async def revoke_certificates(self, serials: Iterable[int]) -> None:
        """Durably revoke `serials`. No commit after the return has a contribution by or through them."""
        serials = frozenset(serials)
        self.leader.revoke_serials(serials)
        self._seal = None
        self._announce_change()
        if self.leader.machine.phase is Phase.MERGING:
            merged_round = self.leader.round
            await self.changes.wait_until(lambda: self._is_over or self.leader.round > merged_round)
        # This write also proves that no later leader, which may not know `serials`, has started.
        await write_revoked_serials(self._leadership, serials)
        log_event("certificates_revoked", serials=sorted(serials))

    def _reset_silence(self) -> None:
        self._remaining_silence_seconds, self._silence_counted_at = ISOLATION_SECONDS, get_loop_time()

    def _check_link(self, link: Link) -> None:
        if self._is_over:
            raise ConnectionAbortedError(f"epoch {self.leader.epoch} has ended")
        if self._links[link.aggregator] is not link:
            raise ConnectionAbortedError(f"aggregator {link.aggregator} has opened a newer link")

    async def _advance_leader(self, group: asyncio.TaskGroup) -> None:
        merge_task = None
        while True:
            self._wakeup.clear()
            now = get_loop_time()
            # This loop runs at each heartbeat, so a longer interval is a pause of this process.
            self._remaining_silence_seconds -= min(now - self._silence_counted_at, HEARTBEAT_SECONDS)
            self._silence_counted_at = now
            if self._remaining_silence_seconds <= 0:
                self._leadership.resign("no aggregator reports")
            for action in self.leader.advance(now):
                match action:
                    case WriteEntry():
                        group.create_task(self._write_entry(action))
                    case Seal():
                        self._seal = action
                        merge_task = group.create_task(self._merge_round(action))
                    case Unseal():
                        assert merge_task is not None
                        merge_task.cancel()
                        log_event("round_unsealed", round=self.leader.round, cause=action.cause)
                    case Suspension():
                        log_event("aggregator_suspended", round=self.leader.round, **vars(action))
                    case Resignation():
                        self._leadership.resign(action.cause)
                self.changes.notify()
            await wait_for_event(self._wakeup, self.leader.wakeup_time - now)

    def _announce_change(self) -> None:
        self._wakeup.set()
        self.changes.notify()

    async def _write_entry(self, write: WriteEntry) -> None:
        await self._leadership.write(*encode_ledger_write(write.entry, write.obsolete))
        if write.is_abort:
            log_event("attempt_aborted", round=write.entry.round, attempt=write.entry.attempt - 1)
        await self._announce_grants(write.entry)
        self.leader.confirm_entry()
        self._announce_change()

    async def _announce_grants(self, entry: LedgerEntry) -> None:
        if not entry.grants:
            return
        opens_round, self._granted_round = entry.round > self._granted_round, entry.round
        if opens_round:
            await evaluate_failpoint(RoundPhase.OPEN, entry.round)
        log_event(
            "grants_issued",
            sequence=entry.sequence,
            round=entry.round,
            attempt=entry.attempt,
            grant_count=len(entry.grants),
        )
        if opens_round:
            await evaluate_failpoint(RoundPhase.COLLECT, entry.round)

    async def _merge_round(self, seal: Seal) -> None:
        pushed_sums = self._find_pushed_sums(seal)
        pushed_names = {request.aggregator for request, _ in pushed_sums}
        requests = [request for request in seal.requests if request.aggregator not in pushed_names]
        self.leader.machine.sums.confirm_pushed_sums(pushed_names)
        log_event(
            "round_sealed",
            round=seal.round,
            contribution_count=len(seal.contributions),
            pulled_sum_count=len(requests),
        )
        await evaluate_failpoint(RoundPhase.SEAL, seal.round)
        try:
            total = await self._fetch_total(
                requests, pushed_sums, self.leader.head.layout, self.leader.machine.sums.confirm_answer
            )
        except SumUnavailableError as error:
            if error.aggregator in pushed_names:
                self._pushed_sums.pop(error.aggregator, None)
            # A revocation unseals the round before this task is cancelled.
            if self._seal is seal:
                self.leader.machine.fail_sum(error.aggregator, str(error), get_loop_time())
        else:
            if self._seal is seal:
                log_event("round_summed", round=seal.round)
                self.leader.machine.begin_merge(get_loop_time())
                await self._commit_round(seal, total)
        self._announce_change()

    def _find_pushed_sums(self, seal: Seal) -> PushedSums:
        return [
            (request, pushed_sum[1])
            for request in seal.requests
            if (pushed_sum := self._pushed_sums.get(request.aggregator))
            and pushed_sum[0] == frozenset(request.contributions)
            and not request.children
        ]

    async def _commit_round(self, seal: Seal, total: IntegerSum) -> None:
        merged = await self._committer.merge_round(self.leader.head, seal, total)
        await self.changes.wait_until(lambda: self.leader.scheduler.pending_write is None)
        model_count = int(merged.record.metrics.get(NEXT_MODEL_COUNT_METRIC, 0))
        write = self.leader.machine.begin_commit(
            None if merged.is_final else merged.layout, get_loop_time(), model_count
        )
        record = await self._committer.commit_merged(
            merged, *encode_ledger_write(write.entry, write.obsolete)
        )
        await evaluate_failpoint(RoundPhase.PUBLISH, seal.round)
        await self._announce_grants(write.entry)
        self.leader.machine.confirm_commit(record, get_loop_time())
        self._head_blobs = _select_small_blobs(
            merged.client_blobs, MAX_ATTACHED_BLOB_BYTES // len(self._links)
        )
        self._pushed_sums.clear()


def _select_small_blobs(blobs: Mapping[str, Buffer], max_bytes: int) -> dict[str, bytes]:
    selected, remaining_bytes = {}, max_bytes
    for digest, blob in blobs.items():
        if len(blob) <= remaining_bytes:
            selected[digest] = bytes(blob)
            remaining_bytes -= len(blob)
    return selected
