"""The leader's round state machine.

    COLLECTING --quorum--> SUMMING --all sums arrived--> MERGING --commit--> COLLECTING or FINISHED
       ^    |                 |
       +----+ abort           | an aggregator is lost, revoked or too slow
       +----------------------+

Only the ledger and the commit records are durable. Each commit carries the ledger entry with the next round's
grants. A new leader continues the open attempt, and learns from the reports which contributions exist.
"""

import math
import random
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import islice

from fallowmere.codec.layout import MAX_CONTRIBUTORS, UploadLayout
from fallowmere.errors import InputError
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.deadlines import GRACE_FRACTION, CollectionTimer, RecentDurations
from fallowmere.protocol.ledger import Ledger, LedgerEntry
from fallowmere.protocol.membership import HEARTBEAT_SECONDS, Member, Membership
from fallowmere.protocol.messages import BankState, Directive, Grant, Report, Statement, SumRequest
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.selection import Predicate
from fallowmere.protocol.settings import NEXT_MODEL_COUNT_METRIC, Policy
from fallowmere.protocol.status import BankStatus, LeaderStatus, Participation, Phase
from fallowmere.protocol.tally import LatencyTracker, Tally, is_unresolved
from fallowmere.protocol.tree import (
    Parents,
    build_sum_requests,
    find_live_ancestor,
    is_sum_pushed,
    walk_requests,
)
from fallowmere.protocol.window import get_request_bound
from fallowmere.serial_numbers import is_revoked

# A leader without commits records statements and its ledger time this often. A failover loses that time.
ENTRY_INTERVAL_SECONDS = 1.0
# A new leader waits this long for the aggregators with grants, before it asks their banks to upload again.
TAKEOVER_WAIT_SECONDS = 2.0
# It also waits until this long after its process started: a half-open link to the previous one must time out.
RESTART_WAIT_SECONDS = 4.5
# After the cutoff, batches are awaited for as long as the quorum took, within these bounds.
MIN_BATCH_WAIT_SECONDS = 0.25
MAX_BATCH_WAIT_SECONDS = 2.0
# Sums may take this multiple of their typical time. The timeout doubles each time it expires in a round.
SUM_TIMEOUT_FACTOR = 4
MIN_SUM_TIMEOUT_SECONDS = 2.0
INITIAL_TREE_TIMEOUT_SECONDS = 20.0
# The last usable aggregator cannot be suspended, so a sum that fails at once would be retried without end.
SUM_RETRY_SECONDS = 0.1
# Another replica may reach the aggregators. It gets its turn once this many seals of a round have got no
# answer over this time, plus this many of their round trips.
MAX_SUM_FAILURE_COUNT = 3
MAX_SUM_FAILURE_SECONDS = 8.0
SUM_FAILURE_ROUND_TRIP_COUNT = 8
# If the banks of a suspended aggregator have not made a quorum elsewhere after this long, it is used again.
MAX_SUSPENDED_STALL_SECONDS = 5.0
# A restarted bank gets no work until the payload that a lost aggregator may hold of it is stale.
BLOCKED_ATTEMPT_SECONDS = 3.0
# A late top-up aims at this multiple of the quorum instead of a whole cohort.
TOP_UP_QUORUM_FACTOR = 1.25


@dataclass(frozen=True)
class WriteEntry:
    """Durably add `entry` and delete the entries `obsolete`, then call `Leader.confirm_entry`."""

    entry: LedgerEntry
    obsolete: tuple[int, ...]
    is_abort: bool


@dataclass(frozen=True)
class Seal:
    """Get the sums `requests`, then call `Leader.begin_merge` or `Leader.fail_sum`."""

    round: int
    attempt: int
    contributions: tuple[Contribution, ...]
    requests: tuple[SumRequest, ...]


@dataclass(frozen=True)
class Unseal:
    """Stop fetching the sums of the latest `Seal`."""

    cause: str


@dataclass(frozen=True)
class Suspension:
    """Log that `aggregator` is not used for a while; with `is_relay_only`, only not for others' sums."""

    aggregator: str
    cause: str
    is_relay_only: bool


@dataclass(frozen=True)
class Resignation:
    """End the epoch, so that another replica leads."""

    cause: str


@dataclass(frozen=True)
class SendDirectives:
    """Send new directives. Every other action implies this."""


Action = WriteEntry | Seal | Unseal | Suspension | Resignation | SendDirectives


@dataclass
class _OpenRound:
    """The leader's soft state of the open round.

    Attributes:
        timer: Runs while the open attempt has grants.
        started_at: When the timer of this leader's first attempt started.
        budget_wait_at: When the round last lacked banks while a candidate had no budget.
        is_stalled: The held and the working banks are fewer than the quorum.
        overdue_sequence: Grants up to this sequence number stay valid, but nothing waits for them.
        closing_at: When the leader stopped waiting for uploads.
        sealed_members: The aggregator processes that the latest seal needs.
        missing_sums: The requests of that seal whose sums are pulled.
        answering_aggregators: Those of them that have begun to answer.
        sum_failure_times: When each seal began that failed or got no answer.
    """

    opened_at: float
    upload_bytes: int
    is_sum_pushed: bool
    latencies: LatencyTracker
    timer: CollectionTimer | None = None
    started_at: float = math.inf
    budget_wait_at: float = -math.inf
    is_stalled: bool = False
    overdue_sequence: int = 0
    closing_at: float | None = None
    seal: Seal | None = None
    sealed_at: float = 0.0
    reseal_at: float = -math.inf
    sealed_members: list[Member] = field(default_factory=list)
    missing_sums: dict[str, SumRequest] = field(default_factory=dict)
    answering_aggregators: set[str] = field(default_factory=set)
    sum_timeout_count: int = 0
    sum_failure_times: list[float] = field(default_factory=list)
    sum_failure: str | None = None


class Leader:
    """The decisions of one epoch. Call `advance` after every other call, and at `wakeup_time`.

    Attributes:
        last_merged_rounds: The latest round that merged each bank. The caller may add earlier epochs' rounds.
    """

    head: CommitRecord
    phase: Phase
    _open: _OpenRound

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
        head_age_seconds: float = 0.0,
    ) -> None:
        self.epoch = epoch
        self.wakeup_time = now
        self.revoked_serials: frozenset[int] = frozenset()
        self.last_merged_rounds: dict[str, int] = {}
        self._policy = policy
        self._parents = parents
        self._ledger = Ledger(policy, entries)
        self._ledger_offset = self._ledger.time - now
        self._inherited_sequence = self._ledger.sequence
        self._planner = CohortPlanner(policy, rng, [grant.bank for grant in self._ledger.round_grants])
        self._membership = Membership(epoch)
        self._round_durations = RecentDurations()
        self._pull_durations = RecentDurations()
        self._latest_pull_seconds = 0.0
        self._takeover_deadline = now + TAKEOVER_WAIT_SECONDS
        self._suspended_at = -math.inf
        self._directive_number = 0
        self._write: WriteEntry | None = None
        self._actions: list[Action] = []
        self._open_round(head, now - head_age_seconds)

    @property
    def round(self) -> int:
        """The number of the open round."""
        return self.head.round + 1

    @property
    def attempt(self) -> int:
        """How many attempts at the open round were aborted."""
        return self._ledger.attempt if self._ledger.round == self.round else 0

    @property
    def is_writing(self) -> bool:
        """Whether a `WriteEntry` is unconfirmed."""
        return self._write is not None

    # Events

    def receive_report(self, aggregator: str, serial: int, report: Report, now: float) -> None:
        """Take in the state of `aggregator`, whose certificate has the number `serial`."""
        self._check_report(aggregator, serial, report)
        member = self._membership.receive_report(aggregator, serial, report, now)
        if member is None:
            return
        for bank, candidate in report.candidate_changes.candidates.items():
            if candidate is not None:
                self._planner.observe_bank(bank, candidate.work_seconds)
        # Only a write that begins after a query proves that this replica still led when it was asked.
        sequence = self._ledger.sequence + self.is_writing + 1
        member.query_sequences = {key: member.query_sequences.get(key, sequence) for key in report.queries}
        self._open.latencies.observe_report(aggregator, report, now)

    def receive_partial_report(self, aggregator: str, now: float) -> None:
        """Note that bytes of a report of `aggregator` have arrived, over a link too slow for its size."""
        self._membership.receive_partial_report(aggregator, now)

    def observe_process_start(self, started_at: float) -> None:
        """Note that this replica's process has been running since `started_at`."""
        self._takeover_deadline = max(self._takeover_deadline, started_at + RESTART_WAIT_SECONDS)

    def mark_aggregator_down(self, aggregator: str) -> None:
        """Treat `aggregator` as down until it reports again."""
        self._membership.mark_down(aggregator)

    def revoke_serials(self, serials: Iterable[int]) -> None:
        """Leave the certificates `serials` out of every round whose merge has not begun."""
        self.revoked_serials |= frozenset(serials)
        self._membership.remove_revoked(self.revoked_serials)
        if self.phase is Phase.SUMMING:
            self._unseal_round("certificates were revoked")

    def advance(self, now: float) -> list[Action]:
        """Return what must be done at `now`."""
        self.wakeup_time = now + HEARTBEAT_SECONDS
        for name in self._membership.record_lags(now):
            self._suspend_aggregator(name, "its link to the leader is slower than the others'", now)
        if self.phase is Phase.SUMMING:
            self._check_sums(now)
        if self.phase is Phase.COLLECTING and not (self._write and self._write.is_abort):
            self._collect_contributions(now)
        if self._write is None and self._is_entry_due(now):
            self._actions.append(self._begin_write(self.round, self.attempt, (), now))
        actions, self._actions = self._actions, []
        return actions

    def confirm_entry(self) -> None:
        """Act on the entry of the latest `WriteEntry`, which is now durable."""
        assert self._write is not None
        self._ledger.apply_entry(self._write.entry)
        if self._write.is_abort:
            self._open.timer = None
            self._open.overdue_sequence = self._ledger.sequence
        self._write = None

    def confirm_sums(self, aggregators: Iterable[str]) -> None:
        """Note that the sums which the latest `Seal` requested from `aggregators` have arrived."""
        for aggregator in aggregators:
            del self._open.missing_sums[aggregator]

    def confirm_sum_answer(self, aggregator: str) -> None:
        """Note that `aggregator` has begun to send the sum which the latest `Seal` requested."""
        self._open.answering_aggregators.add(aggregator)

    def fail_sum(self, aggregator: str, cause: str, now: float) -> None:
        """Collect again: the sum which the latest `Seal` requested from `aggregator` is not available."""
        assert self.phase is Phase.SUMMING and self._open.seal is not None
        (request,) = (request for request in self._open.seal.requests if request.aggregator == aggregator)
        self._suspend_sender(request, cause, now)
        self._record_sum_failure(cause, now)
        self._open.reseal_at = now + SUM_RETRY_SECONDS
        self._unseal_round(cause)

    def begin_merge(self, now: float) -> None:
        """Make the latest `Seal` final: all its sums have arrived."""
        assert self.phase is Phase.SUMMING
        self.phase = Phase.MERGING
        self._measure_round(now)

    def begin_commit(self, layout: UploadLayout | None, now: float, model_count: int = 0) -> WriteEntry:
        """Return the entry to write with the commit. `layout` is the next round's, or `None` at the end.

        `model_count` is the commit's `NEXT_MODEL_COUNT_METRIC`.
        """
        assert self.phase is Phase.MERGING
        self._planner.model_count = model_count
        grants: tuple[Grant, ...] = ()
        if layout is not None:
            tally, upload_bytes = self._tally_banks(now), get_request_bound(layout.payload_size)
            replaced_banks = self._planner.find_replaced_banks(tally.working, len(tally.held))
            is_available = self._create_availability_test(tally, replaced_banks, upload_bytes, now)
            if _has_available_banks(tally, is_available, self._policy.quorum):
                banks = self._planner.select_first_banks(self.round + 1, is_available)
                grants = self._create_grants(banks, tally, self.round + 1, 0, upload_bytes)
        return self._begin_write(self.round + 1, 0, grants, now)

    def confirm_commit(self, record: CommitRecord, now: float) -> None:
        """Publish the committed `record`, and open the next round with the entry of `begin_commit`."""
        assert self.phase is Phase.MERGING and self._open.timer is not None
        assert record.round == self.round
        if self._is_measurable():
            self._round_durations.add_sample(now - self._open.timer.started_at)
        self.confirm_entry()
        self._open_round(record, now)

    # Queries

    def has_all_aggregators(self, now: float) -> bool:
        """Return whether every configured aggregator reports, so that no other leader could reach more."""
        members = self._membership.members
        return all(name in members and now < members[name].live_until for name in self._parents)

    def get_directive(self, aggregator: str, now: float) -> Directive:
        """Return what `aggregator`, which has reported, must know now."""
        member = self._membership.members.get(aggregator)
        if member is None:
            raise RefusalError(Reason.CERTIFICATE_REVOKED, f"aggregator {aggregator} is revoked")
        report = member.report
        relays = () if self._open.is_sum_pushed else self._list_relays(now)
        self._directive_number += 1
        return Directive(
            epoch=self.epoch,
            number=self._directive_number,
            clock=now,
            incarnation=report.incarnation,
            head=self.head if report.head_round < self.head.round else None,
            attempt=self.attempt,
            is_closing=self._open.closing_at is not None,
            is_sealed=self.phase is not Phase.COLLECTING,
            is_finished=self.phase is Phase.FINISHED,
            suspension=self._membership.get_suspension(member, now),
            sequence=self._ledger.sequence,
            grants=tuple(
                grant
                for grant in self._ledger.open_grants
                if grant.incarnation == report.incarnation and grant.sequence > report.sequence
            ),
            quorum_share=self._policy.quorum / min(self._planner.selection_count, self._policy.bank_count),
            work_seconds=self._planner.max_work_seconds,
            upcoming_banks=frozenset(
                bank for bank in self._planner.list_upcoming_banks(self.round) if bank in member.candidates
            ),
            candidate_version=member.candidate_version,
            # A process first reports the final statements of its predecessor.
            recorded_statement=self._ledger.get_statement_number((report.statement or report).incarnation),
            bank_states={
                query_id: self._get_bank_state(report.queries[query_id], now)
                for query_id, sequence in member.query_sequences.items()
                if sequence <= self._ledger.sequence
            },
            parent=find_live_ancestor(aggregator, self._parents, relays),
            revoked_serials=self.revoked_serials,
        )

    def get_status(self, now: float, configured_banks: Iterable[str] = ()) -> LeaderStatus:
        """Return the progress of the open round, with `configured_banks` and all banks in the ledger."""
        tally, usages = self._tally_banks(now), self._ledger.get_usages(now + self._ledger_offset)
        names = sorted({*configured_banks, *usages, *tally.held, *tally.iterate_candidates()})
        banks = {bank: self._get_bank_status(bank, tally, usages.get(bank, 0), now) for bank in names}
        counts = Counter(status.state for status in banks.values())
        delays = sorted(
            self._ledger.get_reservation_delay(bank, self._open.upload_bytes, now + self._ledger_offset)
            for bank, status in banks.items()
            if status.state is Participation.OVER_BUDGET
        )
        missing_count = (
            self._policy.quorum - len(tally.held) - len(tally.working) - counts[Participation.ELIGIBLE]
        )
        waits_for_budget = self.phase is Phase.COLLECTING and 0 < missing_count <= len(delays)
        idle_seconds = max(self._open.started_at, self._open.budget_wait_at) - self._open.opened_at
        return LeaderStatus(
            epoch=self.epoch,
            round=self.round,
            attempt=self.attempt,
            phase=self.phase,
            round_seconds=now - self._open.opened_at,
            idle_seconds=idle_seconds if math.isfinite(idle_seconds) else 0.0,
            typical_round_seconds=self._round_durations.median_seconds,
            resume_seconds=delays[missing_count - 1] if waits_for_budget else None,
            quorum=self._policy.quorum,
            contributed_count=len(tally.held),
            working_count=len(tally.working),
            overdue_count=counts[Participation.OVERDUE],
            eligible_count=counts[Participation.ELIGIBLE],
            over_budget_count=counts[Participation.OVER_BUDGET],
            live_aggregators=tuple(sorted(tally.members)),
            suspended_aggregators={
                name: cause
                for name, member in self._membership.members.items()
                if (cause := member.report.failure or self._membership.get_suspension(member, now))
            },
            budget_bytes=self._policy.budget_bytes,
            usage_by_bank=usages,
            banks=banks,
            sum_failure=self._open.sum_failure,
        )

    def _get_bank_status(self, bank: str, tally: Tally, usage_bytes: int, now: float) -> BankStatus:
        member = tally.locate_bank(bank)
        if bank in tally.held:
            state = Participation.CONTRIBUTED
        elif grant := tally.working.get(bank):
            is_overdue = grant.sequence <= self._open.overdue_sequence
            state = Participation.OVERDUE if is_overdue else Participation.WORKING
        elif member is None:
            state = Participation.UNAVAILABLE
        elif self._ledger.can_reserve(bank, self._open.upload_bytes, now + self._ledger_offset):
            state = Participation.ELIGIBLE
        else:
            state = Participation.OVER_BUDGET
        return BankStatus(
            state=state,
            aggregator=member.name if member else None,
            is_slow=self._planner.is_slow(bank),
            usage_bytes=usage_bytes,
            last_merged_round=self.last_merged_rounds.get(bank),
        )

    def _get_bank_state(self, bank: str, now: float) -> BankState:
        members = self._membership.members
        grants = [grant for grant in self._list_round_grants() if grant.bank == bank]
        # Aggregators that are down count too: they may come back with what they held.
        holding = self._tally_members(members, ()).held.get(bank) if grants else None
        return BankState(
            head_round=self.head.round,
            charges=self._ledger.list_charges(bank, now + self._ledger_offset),
            contribution=holding.contribution if holding else None,
            unresolved_attempt=max(
                (grant.attempt for grant in grants if is_unresolved(grant, members)), default=None
            ),
            last_merged_round=self.last_merged_rounds.get(bank, 0),
        )

    # The open round

    def _check_report(self, aggregator: str, serial: int, report: Report) -> None:
        if is_revoked(aggregator, serial, self.revoked_serials):
            raise RefusalError(Reason.CERTIFICATE_REVOKED, f"aggregator {aggregator} is revoked")
        if report.job != self._policy.job:
            raise RefusalError(
                Reason.MODEL_MISMATCH,
                f"aggregator {aggregator} runs job {report.job}, not {self._policy.job}",
            )
        if any(contribution.bank not in report.serials for contribution in report.contributions):
            raise RefusalError(Reason.MALFORMED, f"aggregator {aggregator} omits a contribution's serial")
        is_same_head = (report.head_round, report.head_state) == (self.head.round, self.head.state)
        if report.head_round >= self.head.round and not is_same_head:
            # This leader is deposed, or a forced recovery has abandoned the rounds that the aggregator knows.
            raise RefusalError(
                Reason.WRONG_BASE,
                f"aggregator {aggregator} has round {report.head_round} with state {report.head_state}, "
                f"which is not in this history; restart it if rounds were lost in a forced recovery",
            )

    def _open_round(self, head: CommitRecord, opened_at: float) -> None:
        self.head = head
        self._planner.model_count = int(head.metrics.get(NEXT_MODEL_COUNT_METRIC, 0))
        is_finished = head.model is not None and self._policy.is_final_round(head.round, head.metrics)
        self.phase = Phase.FINISHED if is_finished else Phase.COLLECTING
        if not head.is_skipped:
            self.last_merged_rounds |= {contribution.bank: head.round for contribution in head.contributions}
        upload_bytes = get_request_bound(head.layout.payload_size)
        is_pushed = is_sum_pushed(head.layout, self._policy.cohort_size)
        self._open = _OpenRound(opened_at, upload_bytes, is_pushed, LatencyTracker(self.round, is_pushed))
        if not is_finished and upload_bytes > self._ledger.max_reservable_bytes:
            raise InputError(
                f"budget.limit_bytes is {self._policy.budget_bytes}, which leaves "
                f"{self._ledger.max_reservable_bytes} bytes for uploads, but one upload for round "
                f"{self.round} needs {upload_bytes}; raise the limit"
            )

    def _has_passed(self, deadline: float, now: float) -> bool:
        """Return whether `deadline` has passed, and otherwise have `advance` called when it does."""
        if now < deadline:
            self.wakeup_time = min(self.wakeup_time, deadline)
        return now >= deadline

    def _list_round_grants(self) -> list[Grant]:
        """Return the durable grants of the open round that are not stale."""
        round_number, attempt = self.round, self.attempt
        return [
            grant
            for grant in self._ledger.round_grants
            if grant.round == round_number and not self._policy.is_stale(grant.attempt, attempt)
        ]

    def _tally_members(self, members: dict[str, Member], grants: Iterable[Grant]) -> Tally:
        oldest_attempt = self._policy.get_oldest_attempt(self.attempt)
        return Tally(members, grants, self.round, oldest_attempt, self.revoked_serials)

    def _tally_banks(self, now: float) -> Tally:
        grants = self._list_round_grants()
        if self._write and self._write.entry.round == self.round:
            grants += self._write.entry.grants
        return self._tally_members(self._membership.get_usable_members(now), grants)

    def _collect_contributions(self, now: float) -> None:
        """Seal, abort or issue grants, in this order of priority, if any of them is due."""
        state, tally, quorum = self._open, self._tally_banks(now), self._policy.quorum
        if state.timer is None and (tally.held or self._list_round_grants()):
            state.timer = CollectionTimer(now, self._policy.has_spare_banks)
            state.started_at = min(state.started_at, now)
        is_timed_out = False
        if timer := state.timer:
            timer.observe_count(len(tally.held), quorum, now)
            is_timed_out = self._has_passed(timer.started_at + self._get_timeout(tally), now)
            if len(tally.held) >= quorum:
                self._close_round(tally, timer, is_timed_out, now)
                return
            if self._has_passed(timer.get_top_up_time(self._planner.quorum_durations), now):
                timer.record_top_up(now)
                state.overdue_sequence = self._ledger.sequence
        state.closing_at = None
        state.is_stalled = len(tally.held) + len(tally.working) < quorum
        if state.is_stalled and now > max(self._suspended_at, state.opened_at) + MAX_SUSPENDED_STALL_SECONDS:
            self._membership.end_suspensions()
        if self._write is not None:
            return
        if is_timed_out:
            self._compare_aggregators(now)
            self._actions.append(self._begin_write(self.round, self.attempt + 1, (), now))
        elif banks := self._select_banks(tally, now):
            grants = self._create_grants(banks, tally, self.round, self.attempt, state.upload_bytes)
            self._actions.append(self._begin_write(self.round, self.attempt, grants, now))

    def _get_timeout(self, tally: Tally) -> float:
        """Return the open attempt's timeout, which is short if only aborts can free the banks it needs."""
        timeout_seconds = self._policy.get_timeout(self.attempt)
        blocked_banks = {
            grant.bank
            for grant in self._list_round_grants()
            if (aggregator := tally.starting_banks.get(grant.bank))
            and grant.aggregator != aggregator
            and is_unresolved(grant, self._membership.members)
        }
        busy_count = len(tally.held) + len(tally.working.keys() - blocked_banks)
        is_blocked = bool(blocked_banks) and busy_count < self._policy.quorum
        return min(timeout_seconds, BLOCKED_ATTEMPT_SECONDS) if is_blocked else timeout_seconds

    def _list_awaited_grants(self, tally: Tally) -> list[Grant]:
        return [grant for grant in tally.working.values() if grant.sequence > self._open.overdue_sequence]

    # Grants

    def _select_banks(self, tally: Tally, now: float) -> list[str]:
        """Return the banks that the open round needs in addition to those that its commit selected."""
        quorum, timer = self._policy.quorum, self._open.timer
        busy_count = len(tally.held) + len(tally.working)
        expected_count = len(tally.held) + len(self._list_awaited_grants(tally))
        count = min(self._planner.selection_count - expected_count, MAX_CONTRIBUTORS - busy_count)
        grace_seconds = GRACE_FRACTION * (self._planner.quorum_durations.median_seconds or math.inf)
        # A bank that starts later than this would miss the cutoff.
        is_too_late = timer is not None and (
            expected_count < busy_count or now > timer.started_at + grace_seconds
        )
        if count <= 0 or (is_too_late and expected_count >= quorum) or self._awaits_takeover_reports(now):
            return []
        busy_banks = tally.held.keys() | tally.working.keys()
        is_available = self._create_availability_test(tally, busy_banks, self._open.upload_bytes, now)
        if not _has_available_banks(tally, is_available, max(quorum - busy_count, 1)):
            # No bank spends its budget on a round that cannot reach the quorum yet. This paces the rounds.
            if not all(
                self._ledger.can_reserve(bank, self._open.upload_bytes, now + self._ledger_offset)
                for bank in tally.iterate_candidates()
                if bank not in busy_banks
            ):
                self._open.budget_wait_at = now
            return []
        if is_too_late:
            # Each further bank must first download the view, which delays the uploads that the round needs.
            count = min(count, math.ceil(TOP_UP_QUORUM_FACTOR * quorum) - expected_count)
            is_available = _avoid_lagging_aggregators(tally, is_available, count)
        if selected_banks := [grant.bank for grant in self._ledger.round_grants if grant.round == self.round]:
            return self._planner.select_more_banks(
                self.round, count, quorum - expected_count, selected_banks, is_available
            )
        return self._planner.select_first_banks(self.round, is_available)

    def _create_availability_test(
        self, tally: Tally, busy_banks: Collection[str], upload_bytes: int, now: float
    ) -> Predicate:
        return lambda bank: (
            bank not in busy_banks
            # A grant for a half-open connection of its previous process would withhold its catch-up again.
            and bank not in tally.starting_banks
            and tally.locate_bank(bank) is not None
            and self._ledger.can_reserve(bank, upload_bytes, now + self._ledger_offset)
        )

    def _create_grants(
        self, banks: Sequence[str], tally: Tally, round_number: int, attempt: int, upload_bytes: int
    ) -> tuple[Grant, ...]:
        return tuple(
            Grant(
                sequence=self._ledger.sequence + 1,
                bank=bank,
                incarnation=member.report.incarnation,
                round=round_number,
                attempt=attempt,
                reserved_bytes=upload_bytes,
                # The report's clock was read before the reservation, so the grant expires first.
                deadline=member.report.clock + self._policy.get_grant_lifetime(attempt),
                aggregator=member.name,
                wait_seconds=self._planner.get_wait_seconds(bank, round_number),
            )
            for bank in banks
            if (member := tally.locate_bank(bank))
        )

    def _awaits_takeover_reports(self, now: float) -> bool:
        """Return whether an aggregator that may hold contributions has yet to find this leader."""
        return now < self._takeover_deadline and any(
            grant.aggregator not in self._membership.members for grant in self._list_round_grants()
        )

    # Sums

    def _close_round(self, tally: Tally, timer: CollectionTimer, is_timed_out: bool, now: float) -> None:
        """With the quorum: wait for stragglers until the cutoff, then for the batches, and seal."""
        state = self._open
        if state.closing_at is None:
            wait_times = [
                timer.started_at + grant.wait_seconds
                for grant in self._list_awaited_grants(tally)
                if not (state.is_sum_pushed and tally.is_past_batch(grant))
            ]
            if (
                wait_times
                and not is_timed_out
                and not self._has_passed(max(timer.get_cutoff(len(wait_times)), *wait_times), now)
            ):
                return
            state.closing_at = now
            self._actions.append(SendDirectives())
        if not self._has_passed(state.reseal_at, now):
            return
        if not state.is_sum_pushed:
            self._seal_round(tally, tally.group_contributions(), self._list_relays(now), now)
            return
        wait_seconds = min(max(timer.quorum_seconds or 0, MIN_BATCH_WAIT_SECONDS), MAX_BATCH_WAIT_SECONDS)
        if tally.has_open_batch() and not self._has_passed(state.closing_at + wait_seconds, now):
            return
        batches = tally.find_batches()
        has_quorum = sum(map(len, batches.values())) >= self._policy.quorum
        if not has_quorum and tally.has_batch_in_transit():
            # A pull would send the same sum again over the same slow link.
            return
        self._seal_round(tally, batches if has_quorum else tally.group_contributions(), (), now)

    def _seal_round(
        self, tally: Tally, groups: dict[str, list[Contribution]], relays: Collection[str], now: float
    ) -> None:
        state = self._open
        requests = build_sum_requests(self.round, groups, self._parents, relays)
        contributions = sorted(contribution for group in groups.values() for contribution in group)
        self.phase = Phase.SUMMING
        state.seal, state.sealed_at = Seal(self.round, self.attempt, tuple(contributions), requests), now
        state.sealed_members = [tally.members[request.aggregator] for request in walk_requests(requests)]
        state.missing_sums = {request.aggregator: request for request in requests}
        state.answering_aggregators = set()
        self._actions.append(state.seal)

    def _unseal_round(self, cause: str) -> None:
        self.phase = Phase.COLLECTING
        self._actions.append(Unseal(cause))

    def _list_relays(self, now: float) -> list[str]:
        members = self._membership.get_usable_members(now)
        return [name for name, member in members.items() if now >= member.relay_suspension.ends_at]

    def _check_sums(self, now: float) -> None:
        """Unseal the round if one of its aggregators is down, or if its sums take too long."""
        state = self._open
        for member in state.sealed_members:
            if now >= member.live_until or self._membership.members.get(member.name) is not member:
                self._unseal_round(f"aggregator {member.name} is down")
                return
        expected_seconds = max(
            SUM_TIMEOUT_FACTOR * self._pull_durations.median_seconds, 2 * self._latest_pull_seconds
        )
        if not expected_seconds and not state.is_sum_pushed:
            expected_seconds = INITIAL_TREE_TIMEOUT_SECONDS
        timeout_seconds = max(MIN_SUM_TIMEOUT_SECONDS, expected_seconds) * 2**state.sum_timeout_count
        if state.missing_sums and self._has_passed(state.sealed_at + timeout_seconds, now):
            state.sum_timeout_count += 1
            cause = f"a sum took more than {timeout_seconds:.1f} seconds"
            silent_names = state.missing_sums.keys() - state.answering_aggregators
            for name, request in state.missing_sums.items():
                # Sums are read in lockstep, so among several that have begun the slow one is not known.
                is_only_silent = name in silent_names and bool(state.answering_aggregators)
                if request.children or len(state.missing_sums) == 1 or is_only_silent:
                    self._suspend_sender(request, cause, now)
            if silent_names:
                self._record_sum_failure(f"no answer from aggregator {min(silent_names)}: {cause}", now)
            self._unseal_round(cause)

    def _record_sum_failure(self, cause: str, now: float) -> None:
        state = self._open
        state.sum_failure = cause
        state.sum_failure_times.append(state.sealed_at)
        round_trip_seconds = max(now - member.acknowledged_at for member in state.sealed_members)
        max_seconds = MAX_SUM_FAILURE_SECONDS + SUM_FAILURE_ROUND_TRIP_COUNT * round_trip_seconds
        times = state.sum_failure_times
        if len(times) >= MAX_SUM_FAILURE_COUNT and now > times[0] + max_seconds:
            self._actions.append(Resignation(f"the sums of round {self.round} cannot be fetched: {cause}"))

    # Health

    def _suspend_sender(self, request: SumRequest, cause: str, now: float) -> None:
        # A sum with children may have failed in a descendant. Asking them directly next shows where.
        self._suspend_aggregator(request.aggregator, cause, now, is_relay_only=bool(request.children))

    def _suspend_aggregator(self, name: str, cause: str, now: float, is_relay_only: bool = False) -> None:
        if member := self._membership.members.get(name):
            (member.relay_suspension if is_relay_only else member.suspension).start(cause, now)
            self._suspended_at = now
            self._actions.append(Suspension(name, cause, is_relay_only))

    def _is_measurable(self) -> bool:
        """Return whether this leader has timed the open round from its first grants."""
        grants = self._list_round_grants()
        return self.attempt == 0 and bool(grants) and grants[0].sequence > self._inherited_sequence

    def _measure_round(self, now: float) -> None:
        """Update the typical durations, the banks' delivery and the aggregators' lateness."""
        state, grants = self._open, self._list_round_grants()
        assert state.seal is not None and state.timer is not None
        state.sum_failure = None
        if state.missing_sums:
            self._latest_pull_seconds = now - state.sealed_at
            self._pull_durations.add_sample(self._latest_pull_seconds)
        if self.attempt > 0:
            self._compare_aggregators(now)
        if not self._is_measurable():
            return
        self._planner.quorum_durations.add_sample(state.timer.quorum_seconds or 0.0)
        # The first rounds' times mostly show which banks are still starting.
        if self._planner.quorum_durations.is_settled:
            self._compare_aggregators(now)
        merged_banks = {contribution.bank for contribution in state.seal.contributions}
        self._planner.observe_round((grant.bank for grant in grants), merged_banks)

    def _compare_aggregators(self, now: float) -> None:
        """At the end of an attempt, compare how soon this leader's first grants of the round were used."""
        grants = [
            grant
            for grant in self._ledger.round_grants
            if grant.round == self.round and grant.sequence > self._inherited_sequence
        ]
        first_grants = [
            grant
            for grant in grants
            if grant.sequence == grants[0].sequence and not self._planner.is_slow(grant.bank)
        ]
        started_at, members = self._open.started_at, self._membership.members
        latencies = self._open.latencies.compute_latencies(first_grants, members, started_at, now)
        for name in self._membership.record_latencies(latencies, started_at, now):
            self._suspend_aggregator(name, "its contributions keep arriving later than the others'", now)

    # The ledger

    def _find_new_statements(self) -> tuple[Statement, ...]:
        return tuple(
            statement
            for member in self._membership.members.values()
            if (statement := member.report.statement)
            and statement.number > self._ledger.get_statement_number(statement.incarnation)
        )

    def _is_entry_due(self, now: float) -> bool:
        """Return whether to write an entry without grants. During a merge, the commit's entry serves."""
        if self.phase in (Phase.SUMMING, Phase.MERGING):
            return False
        members = self._membership.members.values()
        if any(max(member.query_sequences.values(), default=0) > self._ledger.sequence for member in members):
            return True
        statements = self._find_new_statements()
        queried_banks = {bank for member in members for bank in member.report.queries.values()}
        if any(not queried_banks.isdisjoint(statement.bytes_by_bank) for statement in statements):
            # A catch-up waits for these bytes.
            return True
        if self._open.is_stalled and any(statement.closed_grants for statement in statements):
            # The round may be waiting for the budget that these grants reserve.
            return True
        is_old = now + self._ledger_offset >= self._ledger.time + ENTRY_INTERVAL_SECONDS
        return is_old and (self.phase is Phase.COLLECTING or bool(statements))

    def _begin_write(
        self, round_number: int, attempt: int, grants: tuple[Grant, ...], now: float
    ) -> WriteEntry:
        assert self._write is None
        entry = LedgerEntry(
            sequence=self._ledger.sequence + 1,
            time=now + self._ledger_offset,
            round=round_number,
            attempt=attempt,
            grants=grants,
            statements=self._find_new_statements(),
        )
        self._write = WriteEntry(entry, self._ledger.pop_obsolete_entries(entry.time), attempt > self.attempt)
        return self._write


def _avoid_lagging_aggregators(tally: Tally, is_available: Predicate, count: int) -> Predicate:
    """Return `is_available` without the banks of lagging aggregators, if `count` others remain."""
    lagging_names = tally.find_lagging_aggregators()

    def is_preferred(bank: str) -> bool:
        member = tally.locate_bank(bank)
        return member is not None and member.name not in lagging_names and is_available(bank)

    return is_preferred if _has_available_banks(tally, is_preferred, count) else is_available


def _has_available_banks(tally: Tally, is_available: Predicate, count: int) -> bool:
    return len(list(islice(filter(is_available, tally.iterate_candidates()), count))) == count
