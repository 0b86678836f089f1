"""Connects the `Leader` state machine of one epoch to the aggregators, the ledger and each run's driver."""

import asyncio
import random
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from fallowmere.concurrency import Signal, get_loop_time, open_task_group, wait_for_event
from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.keys import (
    encode_ledger_write,
    read_groups,
    read_ledger,
    read_revoked_serials,
    write_groups,
    write_revoked_serials,
)
from fallowmere.coordinator.rounds import RecordSigner, RoundDriver, TotalFetcher
from fallowmere.events import log_event
from fallowmere.hashing import compute_digest
from fallowmere.protocol.actions import (
    Action,
    Commit,
    Resignation,
    SendDirectives,
    Suspension,
    VerifyUpload,
    WriteEntry,
)
from fallowmere.protocol.groups import STORED_GROUP_SIZE, assign_groups
from fallowmere.protocol.leader import Leader
from fallowmere.protocol.membership import HEARTBEAT_SECONDS
from fallowmere.protocol.messages import Directive, Report
from fallowmere.protocol.migration import upgrade_entry
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import BudgetSettings, Policy
from fallowmere.protocol.status import Phase
from fallowmere.protocol.tree import Parents
from fallowmere.replication.leadership import Leadership, LeadershipLostError

# A leader that hears from no aggregator for this long may be cut off from them, and lets another replica try.
ISOLATION_SECONDS = 2.0
# Before its first report, the aggregators may still be starting.
INITIAL_ISOLATION_SECONDS = 15.0
MAX_SAMPLED_BANK_COUNT = 100
# How long a pause or a revocation waits for a merge. Its stored seal might otherwise have to be abandoned.
MERGE_TIMEOUT_SECONDS = 5.0
# While a round collects, `Leader.advance` takes about 2 microseconds for each bank of its cohort. After every
# report and verdict of a large cohort, that would starve the uploads' checks (journal/commit-sequence.md).
MIN_PACED_BANK_COUNT, ADVANCE_INTERVAL_SECONDS_PER_BANK = 250, 20e-6


@dataclass
class Link:
    """One connection of `aggregator`, whose certificate has the number `serial`."""

    aggregator: str
    serial: int
    catalog_digest: str = ""


async def create_leader(
    first_policy: Policy,
    parents: Parents,
    leadership: Leadership,
    local_revoked_serials: frozenset[int],
    rng: random.Random,
    banks: Iterable[str] = (),
) -> Leader:
    """Return the state machine of a new epoch, after storing the revocations that only this node knew.

    Args:
        first_policy: That of the first run in the log, which owns the ledger entries of earlier releases.
        banks: The configured ones. Each gets a selection group, which it keeps for good.
    """
    first_stream = next(iter(leadership.list_streams()), "")
    entries = [upgrade_entry(entry, first_stream, first_policy) for entry in await read_ledger(leadership)]
    stored_serials = await read_revoked_serials(leadership)
    if new_serials := local_revoked_serials - stored_serials:
        await write_revoked_serials(leadership, new_serials)
    stored_groups = await read_groups(leadership)
    if (groups := assign_groups(stored_groups, banks, STORED_GROUP_SIZE, rng)) != stored_groups:
        await write_groups(leadership, groups)
    # Replaying a long ledger would block the event loop.
    leader = await asyncio.to_thread(
        Leader,
        BudgetSettings(limit_bytes=first_policy.budget_bytes, window_seconds=first_policy.window_seconds),
        epoch=leadership.epoch,
        entries=entries,
        parents=parents,
        rng=rng,
        now=get_loop_time(),
        groups=groups,
    )
    leader.revoke_serials(local_revoked_serials | stored_serials)
    return leader


class EpochRunner:
    """One epoch of one coordinator's leadership.

    Attributes:
        changes: Notified when the aggregators should get new directives, and when the epoch ends.
        drivers: By run id. The caller of `add_run` runs each.
    """

    def __init__(
        self,
        leader: Leader,
        leadership: Leadership,
        fetch_total: TotalFetcher,
        sign_catalog: Callable[[], bytes],
    ) -> None:
        self.leader = leader
        self.changes = Signal()
        self.drivers: dict[str, RoundDriver] = {}
        self._leadership = leadership
        self._fetch_total = fetch_total
        self._sign_catalog = sign_catalog
        self._wakeup = asyncio.Event()
        self._is_over = False
        self._remaining_silence_seconds = INITIAL_ISOLATION_SECONDS
        self._silence_counted_at = get_loop_time()
        self._links: dict[str, Link] = {}

    async def run(self) -> None:
        """Advance the leader until `LeadershipLostError` is raised."""
        async with open_task_group() as group:
            try:
                group.create_task(self._advance_leader(group))
                await self._leadership.wait_until_lost()
                raise LeadershipLostError(f"epoch {self.leader.epoch} has ended")
            finally:
                # Before the group ends: a directive without the stopping runs would discard their uploads.
                self._is_over = True
                self.changes.notify()

    def add_run(
        self, run: str, committer: Committer, head: CommitRecord, sign_record: RecordSigner
    ) -> RoundDriver:
        """Open the round after `head`, whose state `committer` has loaded unless the run is finished."""
        head_age_seconds = max(time.time() - head.time, 0.0)
        machine = self.leader.add_run(run, committer.policy, head, get_loop_time(), head_age_seconds)
        driver = RoundDriver(
            machine,
            committer,
            sign_record,
            self._fetch_total,
            self._wakeup.set,
            self.changes.notify,
            len(self.leader.scheduler.parents),
        )
        self.drivers[run] = driver
        driver.open_round()
        self._announce_change()
        return driver

    async def wait_for_merge(self, run: str) -> None:
        """Return at a moment at which `run` can be removed, if possible after its merge."""
        await self.changes.wait_until(lambda: self._find_merged_round(run) is None, MERGE_TIMEOUT_SECONDS)
        await self.wait_for_commit(run)

    async def wait_for_commit(self, run: str) -> None:
        """Return at a moment at which no commit of `run` is being written."""
        await self.changes.wait_until(
            lambda: self._is_over or run not in self.drivers or not self.drivers[run].is_writing
        )

    def sample_charges(self) -> list[tuple[tuple[float, int], ...]]:
        """Return `Ledger.list_charges` for some of the banks that have any."""
        ledger, now = self.leader.scheduler.ledger, self.leader.scheduler.get_ledger_time(get_loop_time())
        banks = list(ledger.get_usages(now))
        return [ledger.list_charges(bank, now) for bank in banks[:: len(banks) // MAX_SAMPLED_BANK_COUNT + 1]]

    def remove_run(self, run: str) -> None:
        """Stop granting and collecting for `run`, if it was added. Its driver must not run again."""
        # The end of the epoch may have interrupted a commit, which the leader then never confirms.
        if self.drivers.pop(run, None) is not None and not self._is_over:
            self.leader.remove_run(run)
            self._announce_change()

    def open_link(self, aggregator: str, serial: int) -> Link:
        """Return a link to `aggregator`, whose certificate has `serial`. It replaces any earlier one."""
        self._leadership.confirm_aggregator()
        for driver in self.drivers.values():
            driver.reset_link(aggregator)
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
        link.catalog_digest = report.catalog_digest
        for run, driver in self.drivers.items():
            if run in report.runs:
                driver.receive_report(link.aggregator, report.runs[run])
        self._wakeup.set()

    def receive_partial_report(self, link: Link) -> None:
        """Note that bytes of a report have arrived on `link`, or raise `ConnectionError` to end it."""
        self._check_link(link)
        self.leader.scheduler.membership.receive_partial_report(link.aggregator, get_loop_time())
        self._reset_silence()

    def create_directive(self, link: Link) -> Directive:
        """Return the next directive, or raise `RefusalError` or `ConnectionError` to end `link`."""
        self._check_link(link)
        directive = self.leader.get_directive(link.aggregator, get_loop_time())
        runs = {
            run: self.drivers[run].complete_directive(link.aggregator, part)
            for run, part in directive.runs.items()
        }
        catalog = self._sign_catalog()
        has_catalog = compute_digest(catalog) == link.catalog_digest
        return replace(directive, runs=runs, catalog=b"" if has_catalog else catalog)

    async def revoke_certificates(self, serials: Iterable[int]) -> None:
        """Durably revoke `serials`. No commit after the return has a contribution by or through them."""
        serials = frozenset(serials)
        self.leader.revoke_serials(serials)
        self._announce_change()
        merges = {(run, self._find_merged_round(run)) for run in self.drivers}

        def list_merging_runs() -> list[str]:
            return sorted(run for run, number in merges if number and self._find_merged_round(run) == number)

        await self.changes.wait_until(lambda: not list_merging_runs(), MERGE_TIMEOUT_SECONDS)
        for run in list_merging_runs():
            await self.changes.wait_until(
                lambda: run not in list_merging_runs() or not self.drivers[run].is_writing  # noqa: B023
            )
            if run in list_merging_runs() and (driver := self.drivers[run]).merges_revoked_upload():
                # The service loads the run again, and judges its round against `serials`.
                log_event("merge_interrupted", run=run, round=driver.machine.round)
                driver.cancel_task()
                self.remove_run(run)
        # This write also proves that no later leader, which may not know `serials`, has started.
        await write_revoked_serials(self._leadership, serials)
        log_event("certificates_revoked", serials=sorted(serials))

    def _find_merged_round(self, run: str) -> int | None:
        driver = None if self._is_over else self.drivers.get(run)
        return driver.machine.round if driver and driver.machine.phase is Phase.MERGING else None

    def _reset_silence(self) -> None:
        self._remaining_silence_seconds, self._silence_counted_at = ISOLATION_SECONDS, get_loop_time()

    def _check_link(self, link: Link) -> None:
        if self._is_over:
            raise ConnectionAbortedError(f"epoch {self.leader.epoch} has ended")
        if self._links[link.aggregator] is not link:
            raise ConnectionAbortedError(f"aggregator {link.aggregator} has opened a newer link")

    async def _advance_leader(self, group: asyncio.TaskGroup) -> None:
        while True:
            self._wakeup.clear()
            now = get_loop_time()
            # This loop runs at each heartbeat, so a longer interval is a pause of this process.
            self._remaining_silence_seconds -= min(now - self._silence_counted_at, HEARTBEAT_SECONDS)
            self._silence_counted_at = now
            if self._remaining_silence_seconds <= 0:
                self._leadership.resign("no aggregator reports")
            for action in self.leader.advance(now):
                self._begin_action(action, group)
                if not isinstance(action, Commit | VerifyUpload):
                    self.changes.notify()
            if interval_seconds := self._get_advance_interval():
                await asyncio.sleep(interval_seconds)
            await wait_for_event(self._wakeup, self.leader.wakeup_time - now - interval_seconds)

    def _get_advance_interval(self) -> float:
        collecting = (item for item in self.leader.machines.values() if item.phase is Phase.COLLECTING)
        bank_count = sum(machine.policy.cohort_size for machine in collecting)
        return bank_count * ADVANCE_INTERVAL_SECONDS_PER_BANK if bank_count >= MIN_PACED_BANK_COUNT else 0.0

    def _begin_action(self, action: Action, group: asyncio.TaskGroup) -> None:
        match action:
            case WriteEntry():
                group.create_task(self._write_entry(action))
            case Suspension():
                log_event("aggregator_suspended", **vars(action))
            case Resignation():
                self._leadership.resign(action.cause)
            case SendDirectives():
                pass
            case _ if action.run in self.drivers:
                self.drivers[action.run].receive_action(action)

    def _announce_change(self) -> None:
        self._wakeup.set()
        self.changes.notify()

    async def _write_entry(self, write: WriteEntry) -> None:
        entry = write.entry
        await self._leadership.write(*encode_ledger_write(entry, write.obsolete))
        for run, driver in list(self.drivers.items()):
            if driver.machine.head.run_id == entry.run_id:
                if write.is_abort:
                    log_event("attempt_aborted", run=run, round=entry.round, attempt=entry.attempt - 1)
                await driver.announce_grants(entry)
        self.leader.confirm_entry()
        self._announce_change()
