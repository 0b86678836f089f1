"""Carries out the decisions of the `Leader` state machine for one epoch."""

import asyncio
import time
from collections.abc import Iterable, Mapping

import aiohttp

from fallowmere.concurrency import Signal, open_task_group, wait_for_event
from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.keys import write_ledger_entry, write_revoked_serials
from fallowmere.events import log_event
from fallowmere.failpoints import RoundPhase, evaluate_failpoint
from fallowmere.protocol.leader import Leader, Seal, Unseal, WriteEntry
from fallowmere.protocol.messages import Directive, Report
from fallowmere.replication.leadership import Leadership, LeadershipLostError
from fallowmere.transport.sums import SumUnavailableError, fetch_total

TICK_SECONDS = 0.025
# A leader that hears from no aggregator for this long may be cut off from them, and lets another replica try.
ISOLATION_SECONDS = 15.0


class Term:
    """One epoch of one coordinator's leadership.

    Attributes:
        changes: Notified when the aggregators should get new directives, and when the term ends.
    """

    def __init__(
        self,
        leader: Leader,
        leadership: Leadership,
        committer: Committer,
        session: aiohttp.ClientSession,
        aggregator_urls: Mapping[str, str],
    ) -> None:
        self.leader = leader
        self.changes = Signal()
        self._leadership = leadership
        self._committer = committer
        self._session = session
        self._aggregator_urls = aggregator_urls
        self._wakeup = asyncio.Event()
        self._is_over = False
        self._granted_round = 0
        self._reported_at = time.monotonic()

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

    def receive_report(self, aggregator: str, report: Report) -> None:
        """Take in `report` from `aggregator`."""
        self._reported_at = time.monotonic()
        self.leader.receive_report(aggregator, report, self._reported_at)
        self._wakeup.set()

    def create_directive(self, aggregator: str) -> Directive:
        """Return the directive for `aggregator`; raise `ConnectionError` to end its link after the term."""
        if self._is_over:
            raise ConnectionAbortedError(f"epoch {self.leader.epoch} has ended")
        return self.leader.get_directive(aggregator, time.monotonic())

    async def revoke_certificates(self, serials: Iterable[int]) -> None:
        """Durably revoke `serials`, and tell the aggregators."""
        serials = frozenset(serials)
        await write_revoked_serials(self._leadership, serials - self.leader.revoked_serials)
        self.leader.revoked_serials |= serials
        log_event("certificates_revoked", serials=sorted(serials))
        self.changes.notify()

    async def _advance_leader(self, group: asyncio.TaskGroup) -> None:
        merge_task = None
        while True:
            self._wakeup.clear()
            if time.monotonic() > self._reported_at + ISOLATION_SECONDS:
                self._leadership.resign(f"no aggregator has reported for {ISOLATION_SECONDS:g} seconds")
            for action in self.leader.advance(time.monotonic()):
                match action:
                    case WriteEntry():
                        group.create_task(self._write_entry(action))
                    case Seal():
                        merge_task = group.create_task(self._merge_round(action))
                        self.changes.notify()
                    case Unseal():
                        assert merge_task is not None
                        merge_task.cancel()
                        log_event("round_unsealed", round=self.leader.round, cause="an aggregator is down")
                        self.changes.notify()
            await wait_for_event(self._wakeup, TICK_SECONDS)

    def _announce_change(self) -> None:
        self._wakeup.set()
        self.changes.notify()

    async def _write_entry(self, write: WriteEntry) -> None:
        entry = write.entry
        opens_round = bool(entry.grants) and entry.round > self._granted_round
        if opens_round:
            self._granted_round = entry.round
            await evaluate_failpoint(RoundPhase.OPEN, entry.round)
        await write_ledger_entry(self._leadership, entry, write.obsolete)
        if entry.grants:
            log_event(
                "grants_issued",
                sequence=entry.sequence,
                round=entry.round,
                attempt=entry.attempt,
                grant_count=len(entry.grants),
            )
        if write.is_abort:
            log_event("attempt_aborted", round=entry.round, attempt=entry.attempt - 1)
        if opens_round:
            await evaluate_failpoint(RoundPhase.COLLECT, entry.round)
        self.leader.confirm_entry()
        self._announce_change()

    async def _merge_round(self, seal: Seal) -> None:
        head = self.leader.head
        log_event("round_sealed", round=seal.round, contribution_count=len(seal.contributions))
        await evaluate_failpoint(RoundPhase.SEAL, seal.round)
        try:
            total = await fetch_total(self._session, self._aggregator_urls, seal.requests, head.layout)
        except SumUnavailableError as error:
            log_event("round_unsealed", round=seal.round, cause=str(error))
            self.leader.fail_sum(error.aggregator, time.monotonic())
        else:
            log_event("round_summed", round=seal.round)
            self.leader.begin_merge()
            record = await self._committer.commit_round(head, seal, total)
            await evaluate_failpoint(RoundPhase.PUBLISH, seal.round)
            self.leader.confirm_commit(record)
        self._announce_change()
