"""The leader's round state machine.

    COLLECTING --quorum--> SUMMING --all sums arrived--> MERGING --commit--> COLLECTING or FINISHED
       ^    |                 |
       +----+ abort           | an aggregator is lost
       +----------------------+

Only the ledger and the commit records are durable. A new leader continues the open attempt, and learns
from the aggregators' reports which contributions they hold.
"""

import random
from collections.abc import Iterable
from dataclasses import dataclass
from enum import StrEnum

from msgspec import Struct

from fallowmere.errors import InputError
from fallowmere.protocol.deadlines import SLOW_BANK_ALLOWANCE, AttemptTimer
from fallowmere.protocol.ledger import Ledger, LedgerEntry
from fallowmere.protocol.membership import LIVENESS_TIMEOUT_SECONDS, Membership
from fallowmere.protocol.messages import Directive, Grant, Report, Statement, SumRequest
from fallowmere.protocol.ranking import (
    ArrivalTracker,
    DeliveryRate,
    is_catch_up_round,
    is_slow,
    rank_candidates,
    select_candidates,
)
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.tally import RoundTracker, Tally
from fallowmere.protocol.tree import Parents, build_sum_requests, find_live_ancestor, walk_requests
from fallowmere.protocol.window import get_request_bound

# Statements are recorded with the next grants, and otherwise after this long.
STATEMENT_DELAY_SECONDS = 0.5
# An idle leader still records its ledger time this often, as a fraction of the window.
TIME_RECORD_FRACTION = 1 / 20


class Phase(StrEnum):
    """What the leader does for the open round."""

    COLLECTING = "collecting"
    SUMMING = "summing"
    MERGING = "merging"
    FINISHED = "finished"


@dataclass(frozen=True)
class WriteEntry:
    """Durably add `entry` and delete the entries `obsolete`, then call `Leader.confirm_entry`."""

    entry: LedgerEntry
    obsolete: tuple[int, ...]
    is_abort: bool


@dataclass(frozen=True)
class Seal:
    """Fetch the sums `requests`, then call `Leader.begin_merge` or `Leader.fail_sum`."""

    round: int
    attempt: int
    contributions: tuple[Contribution, ...]
    requests: tuple[SumRequest, ...]


@dataclass(frozen=True)
class Unseal:
    """Stop fetching the sums of the latest `Seal`."""


Action = WriteEntry | Seal | Unseal


class LeaderStatus(Struct, frozen=True, kw_only=True):
    """What the open round has and lacks. Counts are of banks.

    Attributes:
        overdue_count: The working banks for which the leader has stopped waiting. Their grants stay valid.
    """

    epoch: int
    round: int
    attempt: int
    phase: Phase
    quorum: int
    contributed_count: int
    working_count: int
    overdue_count: int
    eligible_count: int
    over_budget_count: int
    live_aggregators: tuple[str, ...]
    budget_bytes: int
    usage_by_bank: dict[str, int]


class Leader:
    """The decisions of one epoch. Call `advance` after every event and at least every 50 ms."""

    head: CommitRecord
    phase: Phase
    _timer: AttemptTimer | None

    def __init__(
        self,
        policy: Policy,
        *,
        epoch: int,
        head: CommitRecord,
        entries: Iterable[LedgerEntry],
        parents: Parents,
        rng: random.Random,
        now: float,
    ) -> None:
        self.epoch = epoch
        self.revoked_serials: frozenset[int] = frozenset()
        self._policy = policy
        self._parents = parents
        self._rng = rng
        self._ledger = Ledger(policy, entries)
        self._ledger_offset = self._ledger.time - now
        self._arrivals = ArrivalTracker(self._ledger, policy.bank_count)
        self._delivery_rate = DeliveryRate(self._ledger)
        self._membership = Membership()
        self._elected_at = now
        self._directive_number = 0
        self._write: WriteEntry | None = None
        self._previous_round_seconds = 0.0
        self._open_round(head)

    @property
    def round(self) -> int:
        """The number of the open round."""
        return self.head.round + 1

    @property
    def attempt(self) -> int:
        """How many attempts at the open round were aborted."""
        return self._ledger.attempt if self._ledger.round == self.round else 0

    def receive_report(self, aggregator: str, report: Report, now: float) -> None:
        """Take in the state of `aggregator`."""
        if report.job != self._policy.job:
            raise RefusalError(
                Reason.MODEL_MISMATCH,
                f"aggregator {aggregator} runs job {report.job}, not {self._policy.job}",
            )
        head = self.head
        if report.head_round >= head.round and (report.head_round, report.head_state) != (
            head.round,
            head.state,
        ):
            # This leader is deposed, or a forced recovery has abandoned the rounds that the aggregator knows.
            raise RefusalError(
                Reason.WRONG_BASE,
                f"aggregator {aggregator} has round {report.head_round} with state {report.head_state}, "
                f"which is not in this history; restart it if rounds were lost in a forced recovery",
            )
        self._membership.receive_report(aggregator, report, now)

    def lose_link(self, aggregator: str) -> None:
        """Treat `aggregator` as down until it reports again."""
        self._membership.mark_down(aggregator)

    def advance(self, now: float) -> list[Action]:
        """Return what must be done at `now`."""
        live = self._membership.get_live_reports(now)
        actions: list[Action] = []
        if self.phase is Phase.SUMMING and not self._can_sum(live):
            self.phase = Phase.COLLECTING
            actions.append(Unseal())
        action = self._collect(live, now) if self.phase is Phase.COLLECTING else None
        if action is None and self._write is None and self._is_entry_due(now):
            action = self._begin_write(now)
        return [*actions, action] if action else actions

    def confirm_entry(self) -> None:
        """Act on the entry of the latest `WriteEntry`, which is now durable."""
        assert self._write is not None
        self._ledger.apply(self._write.entry)
        if self._write.is_abort:
            self._timer = None
            self._write_off_grants()
        self._write = None

    def fail_sum(self, aggregator: str, now: float) -> None:
        """Collect again, and do without `aggregator` for a while: its sum could not be fetched."""
        assert self.phase is Phase.SUMMING
        self.phase = Phase.COLLECTING
        self._membership.suspend(aggregator, now)

    def begin_merge(self) -> None:
        """Make the latest `Seal` final: all its sums have arrived."""
        assert self.phase is Phase.SUMMING
        self.phase = Phase.MERGING
        for aggregator in self._sealed_incarnations:
            self._membership.confirm_sum(aggregator)

    def confirm_commit(self, record: CommitRecord) -> None:
        """Publish the committed `record` and open the next round."""
        assert self.phase is Phase.MERGING
        assert record.round == self.round
        self._delivery_rate.observe_round(len(self._selected_banks), len(record.contributions))
        self._open_round(record)

    def get_directive(self, aggregator: str, now: float) -> Directive:
        """Return what `aggregator`, which has reported, must know now."""
        report = self._membership.get_report(aggregator)
        self._directive_number += 1
        return Directive(
            epoch=self.epoch,
            number=self._directive_number,
            incarnation=report.incarnation,
            head=self.head if report.head_round < self.head.round else None,
            attempt=self.attempt,
            is_sealed=self.phase is not Phase.COLLECTING,
            is_finished=self.phase is Phase.FINISHED,
            is_suspended=self._membership.is_suspended(aggregator, now),
            sequence=self._ledger.sequence,
            grants=tuple(
                grant
                for grant in self._ledger.open_grants
                if grant.incarnation == report.incarnation and grant.sequence > report.sequence
            ),
            recorded_statement=self._ledger.get_statement_number(report.incarnation),
            parent=find_live_ancestor(aggregator, self._parents, self._membership.get_live_reports(now)),
            revoked_serials=self.revoked_serials,
        )

    def get_status(self, now: float) -> LeaderStatus:
        """Return the progress of the open round."""
        tally = self._tally_banks(self._membership.get_live_reports(now))
        idle = tally.find_idle_banks()
        eligible_count = sum(self._can_afford_upload(bank, now) for bank in idle)
        return LeaderStatus(
            epoch=self.epoch,
            round=self.round,
            attempt=self.attempt,
            phase=self.phase,
            quorum=self._policy.quorum,
            contributed_count=len(tally.held),
            working_count=len(tally.working),
            overdue_count=len(tally.working) - len(self._find_awaited_banks(tally)),
            eligible_count=eligible_count,
            over_budget_count=len(idle) - eligible_count,
            live_aggregators=tuple(sorted(tally.live)),
            budget_bytes=self._policy.budget_bytes,
            usage_by_bank=self._ledger.get_usages(now + self._ledger_offset),
        )

    def _open_round(self, head: CommitRecord) -> None:
        self.head = head
        is_finished = head.model is not None and head.round >= self._policy.round_count
        self.phase = Phase.FINISHED if is_finished else Phase.COLLECTING
        self._upload_bytes = get_request_bound(head.layout.payload_size)
        if not is_finished and self._upload_bytes > self._ledger.max_reservable_bytes:
            raise InputError(
                f"budget.limit_bytes is {self._policy.budget_bytes}, which leaves "
                f"{self._ledger.max_reservable_bytes} bytes for uploads, but one upload for round "
                f"{self.round} needs {self._upload_bytes}; raise the limit"
            )
        self._timer = None
        self._tracker = RoundTracker(self._policy, self.round)
        self._selection_count = self._delivery_rate.compute_selection_count(self._policy.cohort_size)
        self._selected_banks: set[str] = set()
        self._sealed_incarnations: dict[str, str] = {}
        self._slow_bank_deadlines: dict[str, float] = {}
        # Grants up to this sequence number stay valid, but nothing waits for them any more.
        self._written_off_sequence = 0

    def _write_off_grants(self) -> None:
        self._written_off_sequence = self._ledger.sequence

    def _collect(self, live: dict[str, Report], now: float) -> Action | None:
        """Seal, abort or issue grants, in this order of priority, if any of them is due."""
        if self._write is not None and self._write.is_abort:
            return None
        tally = self._tally_banks(live)
        has_quorum = len(tally.held) >= self._policy.quorum
        if self._timer is None and (tally.held or tally.working):
            self._timer = AttemptTimer(now, self._policy.timeout_seconds)
        if timer := self._timer:
            timer.observe(len(tally.held), has_quorum, now)
            if timer.take_top_up(self._previous_round_seconds, now):
                self._write_off_grants()
        awaited = self._find_awaited_banks(tally)
        if timer and has_quorum:
            is_due = self._is_seal_due(timer, awaited, now)
            return self._seal_round(tally, now - timer.started_at) if is_due else None
        if self._write is not None:
            return None
        if timer and timer.is_timed_out(now):
            return self._begin_write(now, is_abort=True)
        grants = self._create_grants(tally, len(awaited), now)
        return self._begin_write(now, grants) if grants else None

    def _tally_banks(self, live: dict[str, Report]) -> Tally:
        unconfirmed = self._write.entry.grants if self._write else ()
        return self._tracker.tally_banks(live, (*self._ledger.open_grants, *unconfirmed), self.attempt)

    def _find_awaited_banks(self, tally: Tally) -> set[str]:
        return {bank for bank, sequence in tally.working.items() if sequence > self._written_off_sequence}

    def _is_seal_due(self, timer: AttemptTimer, awaited: set[str], now: float) -> bool:
        awaits_slow_bank = any(now < self._slow_bank_deadlines.get(bank, now) for bank in awaited)
        return not awaited or timer.is_timed_out(now) or (timer.is_grace_over(now) and not awaits_slow_bank)

    def _seal_round(self, tally: Tally, elapsed_seconds: float) -> Seal:
        requests = build_sum_requests(self.round, tally.group_contributions(), self._parents)
        self.phase = Phase.SUMMING
        self._previous_round_seconds = elapsed_seconds
        aggregators = (request.aggregator for request in walk_requests(requests))
        self._sealed_incarnations = {name: tally.live[name].incarnation for name in aggregators}
        return Seal(self.round, self.attempt, tally.list_contributions(), requests)

    def _can_sum(self, live: dict[str, Report]) -> bool:
        return all(
            aggregator in live and live[aggregator].incarnation == incarnation
            for aggregator, incarnation in self._sealed_incarnations.items()
        )

    def _can_afford_upload(self, bank: str, now: float) -> bool:
        return self._ledger.can_reserve(bank, self._upload_bytes, now + self._ledger_offset)

    def _create_grants(self, tally: Tally, awaited_count: int, now: float) -> tuple[Grant, ...]:
        expected_count = len(tally.held) + awaited_count
        vacancy_count = self._selection_count - expected_count
        if vacancy_count <= 0 or self._awaits_takeover_reports(tally.live, now):
            return ()
        idle = tally.find_idle_banks()
        self._arrivals.observe_banks(idle, now + self._ledger_offset)
        eligible = [entry.candidate for bank, entry in idle.items() if self._can_afford_upload(bank, now)]
        if len(tally.held) + len(tally.working) + len(eligible) < self._policy.quorum:
            # No bank spends its budget on a round that cannot reach the quorum yet. This paces the rounds.
            return ()
        ranked = rank_candidates(eligible, self.round, self._ledger, self._rng)
        selected = select_candidates(ranked, self.round, vacancy_count, self._policy.quorum - expected_count)
        # An attempt that has begun must not wait, because its timeout is running.
        if self._timer is None and self._arrivals.should_defer(selected, now + self._ledger_offset):
            return ()
        self._selected_banks.update(candidate.bank for candidate in selected)
        if is_catch_up_round(self.round):
            for candidate in filter(is_slow, selected):
                self._slow_bank_deadlines[candidate.bank] = now + SLOW_BANK_ALLOWANCE * candidate.work_seconds
        return tuple(
            self._create_grant(candidate.bank, idle[candidate.bank].report) for candidate in selected
        )

    def _create_grant(self, bank: str, report: Report) -> Grant:
        return Grant(
            sequence=self._ledger.sequence + 1,
            bank=bank,
            incarnation=report.incarnation,
            round=self.round,
            attempt=self.attempt,
            reserved_bytes=self._upload_bytes,
            # The report's clock was read before the reservation, so the grant expires first.
            deadline=report.clock + self._policy.grant_lifetime,
        )

    def _awaits_takeover_reports(self, live: dict[str, Report], now: float) -> bool:
        """Return whether an aggregator that may hold contributions has yet to find this leader."""
        if now >= self._elected_at + LIVENESS_TIMEOUT_SECONDS or self._ledger.round != self.round:
            return False
        return not self._ledger.round_incarnations <= {report.incarnation for report in live.values()}

    def _find_new_statements(self) -> tuple[Statement, ...]:
        return tuple(
            statement
            for statement in self._membership.get_statements()
            if statement.number > self._ledger.get_statement_number(statement.incarnation)
        )

    def _is_entry_due(self, now: float) -> bool:
        age = now + self._ledger_offset - self._ledger.time
        if age < STATEMENT_DELAY_SECONDS:
            return False
        return age >= TIME_RECORD_FRACTION * self._policy.window_seconds or bool(self._find_new_statements())

    def _begin_write(self, now: float, grants: tuple[Grant, ...] = (), is_abort: bool = False) -> WriteEntry:
        entry = LedgerEntry(
            sequence=self._ledger.sequence + 1,
            time=now + self._ledger_offset,
            round=self.round,
            attempt=self.attempt + is_abort,
            grants=grants,
            statements=self._find_new_statements(),
        )
        self._write = WriteEntry(entry, self._ledger.pop_obsolete_entries(entry.time), is_abort)
        return self._write
