"""The rounds of one run at the leader.

    COLLECTING --quorum--> SUMMING --all sums arrived--> MERGING --commit--> COLLECTING or FINISHED
       ^    |                 |
       +----+ abort           | an aggregator is lost, revoked or too slow
       +----------------------+

Only the ledger and the commit records are durable. Each commit carries the ledger entry with the next round's
grants. A new leader continues the open attempt, and learns from the reports which contributions exist.
"""

import random
from collections.abc import Collection

from fallowmere.codec.layout import UploadLayout
from fallowmere.errors import InputError
from fallowmere.protocol.actions import Seal, SendDirectives, Unseal, WriteEntry
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.deadlines import CollectionTimer, RecentDurations
from fallowmere.protocol.grant_planner import GrantPlanner
from fallowmere.protocol.messages import BankState, Grant, Report
from fallowmere.protocol.open_round import OpenRound
from fallowmere.protocol.participation import RoundParticipation, is_unresolved
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.settings import NEXT_MODEL_COUNT_METRIC, Policy
from fallowmere.protocol.status import Phase
from fallowmere.protocol.sum_tracker import SumTracker
from fallowmere.protocol.tree import build_sum_requests
from fallowmere.protocol.window import get_request_bound

# After the cutoff, batches are awaited for as long as the quorum took, within these bounds.
MIN_BATCH_WAIT_SECONDS = 0.25
MAX_BATCH_WAIT_SECONDS = 2.0
# A restarted bank gets no work until the payload that a lost aggregator may hold of it is stale.
BLOCKED_ATTEMPT_SECONDS = 3.0


class RoundMachine:
    """The run with `policy` whose latest commit is `head`. It reaches other runs only through `scheduler`.

    Attributes:
        last_merged_rounds: The latest round that merged each bank. The caller may add earlier epochs' rounds.
        round_durations: From a round's first grants to its commit.
    """

    phase: Phase
    open_round: OpenRound

    def __init__(
        self, scheduler: Scheduler, policy: Policy, head: CommitRecord, rng: random.Random, opened_at: float
    ) -> None:
        self.policy = policy
        previous_cohort = [grant.bank for grant in scheduler.ledger.get_position(head.run_id).grants]
        self.cohorts = CohortPlanner(policy, rng, previous_cohort)
        self.sums = SumTracker(scheduler)
        self.round_durations = RecentDurations()
        self.last_merged_rounds: dict[str, int] = {}
        self._scheduler = scheduler
        self._outbox = scheduler.outbox
        self._grant_planner = GrantPlanner(scheduler, policy, self.cohorts)
        self._begin_round(head, opened_at)

    # Events

    def check_report(self, aggregator: str, report: Report) -> None:
        """Refuse `report` of `aggregator` unless it is well-formed and describes this run's history."""
        head = self.open_round.head
        if report.job != self.policy.job:
            raise RefusalError(
                Reason.MODEL_MISMATCH, f"aggregator {aggregator} runs job {report.job}, not {self.policy.job}"
            )
        if any(contribution.bank not in report.serials for contribution in report.contributions):
            raise RefusalError(Reason.MALFORMED, f"aggregator {aggregator} omits a contribution's serial")
        is_same_head = (report.head_round, report.head_state) == (head.round, head.state)
        if report.head_round >= head.round and not is_same_head:
            # This leader is deposed, or a forced recovery has abandoned the rounds that the aggregator knows.
            raise RefusalError(
                Reason.WRONG_BASE,
                f"aggregator {aggregator} has round {report.head_round} with state {report.head_state}, "
                f"which is not in this history; restart it if rounds were lost in a forced recovery",
            )

    def observe_report(self, aggregator: str, report: Report, now: float) -> None:
        """Note the candidates and the arrivals in `report`, which the scheduler has applied."""
        for bank, candidate in report.candidate_changes.candidates.items():
            if candidate is not None:
                self.cohorts.observe_bank(bank, candidate.work_seconds)
        self.open_round.latencies.observe_report(aggregator, report, now)

    def observe_revocation(self) -> None:
        """Abandon a seal whose merge has not begun, because it may name a newly revoked certificate."""
        if self.phase is Phase.SUMMING:
            self._unseal_round("certificates were revoked")

    def advance(self, now: float) -> None:
        """Add what this run must do at `now` to the scheduler's outbox."""
        if self.phase is Phase.SUMMING and (
            cause := self.sums.check_sums(self.open_round.is_sum_pushed, now)
        ):
            self._unseal_round(cause)
        write = self._scheduler.pending_write
        is_aborting = write and write.is_abort and write.entry.run_id == self.open_round.head.run_id
        if self.phase is Phase.COLLECTING and not is_aborting:
            self._collect_contributions(now)

    def write_entry(self, attempt: int, grants: tuple[Grant, ...], now: float) -> None:
        """Have `grants` of the open round recorded. A later `attempt` than the open one aborts that."""
        self._outbox.actions.append(self._begin_write(self.open_round.number, attempt, grants, now))

    def confirm_abort(self) -> None:
        """Begin the next attempt: the entry that aborts the open one is durable."""
        self.open_round.timer = None
        self.open_round.overdue_sequence = self._scheduler.ledger.sequence

    def fail_sum(self, aggregator: str, cause: str, now: float) -> None:
        """Collect again: the sum which the latest `Seal` requested from `aggregator` is not available."""
        assert self.phase is Phase.SUMMING
        self.sums.fail_sum(aggregator, cause, now)
        self._unseal_round(cause)

    def begin_merge(self, now: float) -> None:
        """Make the latest `Seal` final: all its sums have arrived."""
        assert self.phase is Phase.SUMMING
        self.phase = Phase.MERGING
        self.sums.complete_seal(now)
        self._measure_round(now)

    def begin_commit(self, layout: UploadLayout | None, now: float, model_count: int = 0) -> WriteEntry:
        """Return the entry to write with the commit. `layout` is the next round's, or `None` at the end.

        `model_count` is the commit's `NEXT_MODEL_COUNT_METRIC`.
        """
        assert self.phase is Phase.MERGING
        self.cohorts.model_count = model_count
        grants: tuple[Grant, ...] = ()
        if layout is not None:
            upload_bytes = get_request_bound(layout.payload_size)
            grants = self._grant_planner.plan_next_round(self.open_round, upload_bytes, now)
        return self._begin_write(self.open_round.number + 1, 0, grants, now)

    def confirm_commit(self, record: CommitRecord, now: float) -> None:
        """Publish the committed `record`, and open the next round with the entry of `begin_commit`."""
        state = self.open_round
        assert self.phase is Phase.MERGING and state.timer is not None and record.round == state.number
        if self._is_measurable():
            self.round_durations.add_sample(now - state.timer.started_at)
        self._scheduler.confirm_write()
        self._begin_round(record, now)

    # Queries

    def get_bank_state(self, bank: str, now: float) -> BankState:
        """Return what a starting process of `bank` must know before it takes work."""
        state, scheduler = self.open_round, self._scheduler
        grants = [grant for grant in state.list_fresh_grants() if grant.bank == bank]
        held = state.get_reported_participation().held.get(bank) if grants else None
        unresolved = (grant for grant in grants if is_unresolved(grant, scheduler.membership.members))
        return BankState(
            head_round=state.head.round,
            charges=scheduler.ledger.list_charges(bank, scheduler.get_ledger_time(now)),
            contribution=held.contribution if held else None,
            unresolved_attempt=max((grant.attempt for grant in unresolved), default=None),
            last_merged_round=self.last_merged_rounds.get(bank, 0),
        )

    # Collection

    def _begin_round(self, head: CommitRecord, opened_at: float) -> None:
        self.cohorts.model_count = int(head.metrics.get(NEXT_MODEL_COUNT_METRIC, 0))
        is_finished = head.model is not None and self.policy.is_final_round(head.round, head.metrics)
        self.phase = Phase.FINISHED if is_finished else Phase.COLLECTING
        if not head.is_skipped:
            self.last_merged_rounds |= {contribution.bank: head.round for contribution in head.contributions}
        state = self.open_round = OpenRound(self._scheduler, self.policy, head, opened_at)
        max_bytes = self._scheduler.ledger.max_reservable_bytes
        if not is_finished and state.upload_bytes > max_bytes:
            raise InputError(
                f"budget.limit_bytes is {self.policy.budget_bytes}, which leaves {max_bytes} bytes for "
                f"uploads, but one upload for round {state.number} needs {state.upload_bytes}; "
                "raise the limit"
            )

    def _begin_write(
        self, round_number: int, attempt: int, grants: tuple[Grant, ...], now: float
    ) -> WriteEntry:
        run_id, grant_seconds = self.open_round.head.run_id, self.policy.get_grant_lifetime(attempt)
        return self._scheduler.begin_write(run_id, round_number, attempt, grants, grant_seconds, now)

    def _collect_contributions(self, now: float) -> None:
        """Seal, abort or issue grants, in this order of priority, if any of them is due."""
        state, quorum = self.open_round, self.policy.quorum
        participation = state.get_participation(now)
        if state.timer is None and (participation.held or state.list_fresh_grants()):
            state.timer = CollectionTimer(now, self.policy.has_spare_banks)
            state.started_at = min(state.started_at, now)
        is_timed_out = False
        if timer := state.timer:
            timer.observe_count(len(participation.held), quorum, now)
            is_timed_out = self._outbox.has_passed(timer.started_at + self._get_timeout(participation), now)
            if len(participation.held) >= quorum:
                self._close_round(participation, timer, is_timed_out, now)
                return
            if self._outbox.has_passed(timer.get_top_up_time(self.cohorts.quorum_durations), now):
                timer.record_top_up(now)
                state.overdue_sequence = self._scheduler.ledger.sequence
        state.closing_at = None
        state.is_stalled = len(participation.held) + len(participation.working) < quorum
        if state.is_stalled:
            self._scheduler.observe_stall(state.opened_at, now)
        if self._scheduler.pending_write is not None:
            return
        if is_timed_out:
            self._compare_aggregators(now)
            self.write_entry(state.attempt + 1, (), now)
        elif grants := self._grant_planner.plan_open_round(state, participation, now):
            self.write_entry(state.attempt, grants, now)

    def _get_timeout(self, participation: RoundParticipation) -> float:
        """Return the open attempt's timeout, which is short if only aborts can free the banks it needs."""
        timeout_seconds = self.policy.get_timeout(self.open_round.attempt)
        blocked_banks = {
            grant.bank
            for grant in self.open_round.list_fresh_grants()
            if (aggregator := participation.starting_banks.get(grant.bank))
            and grant.aggregator != aggregator
            and is_unresolved(grant, self._scheduler.membership.members)
        }
        busy_count = len(participation.held) + len(participation.working.keys() - blocked_banks)
        is_blocked = bool(blocked_banks) and busy_count < self.policy.quorum
        return min(timeout_seconds, BLOCKED_ATTEMPT_SECONDS) if is_blocked else timeout_seconds

    # Seals

    def _close_round(
        self, participation: RoundParticipation, timer: CollectionTimer, is_timed_out: bool, now: float
    ) -> None:
        """With the quorum: wait for stragglers until the cutoff, then for the batches, and seal."""
        state, has_passed = self.open_round, self._outbox.has_passed
        if state.closing_at is None:
            wait_times = [
                timer.started_at + grant.wait_seconds
                for grant in state.list_awaited_grants(participation)
                if not (state.is_sum_pushed and participation.is_past_batch(grant))
            ]
            if (
                wait_times
                and not is_timed_out
                and not has_passed(max(timer.get_cutoff(len(wait_times)), *wait_times), now)
            ):
                return
            state.closing_at = now
            self._outbox.actions.append(SendDirectives())
        if not has_passed(self.sums.reseal_at, now):
            return
        if not state.is_sum_pushed:
            relays = self._scheduler.list_relays(now)
            self._seal_round(participation, participation.group_contributions(), relays, now)
            return
        wait_seconds = min(max(timer.quorum_seconds or 0, MIN_BATCH_WAIT_SECONDS), MAX_BATCH_WAIT_SECONDS)
        if participation.has_open_batch() and not has_passed(state.closing_at + wait_seconds, now):
            return
        batches = participation.find_batches()
        has_quorum = sum(map(len, batches.values())) >= self.policy.quorum
        if not has_quorum and participation.has_batch_in_transit():
            # A pull would send the same sum again over the same slow link.
            return
        self._seal_round(
            participation, batches if has_quorum else participation.group_contributions(), (), now
        )

    def _seal_round(
        self,
        participation: RoundParticipation,
        groups: dict[str, list[Contribution]],
        relays: Collection[str],
        now: float,
    ) -> None:
        state = self.open_round
        requests = build_sum_requests(state.number, groups, self._scheduler.parents, relays)
        contributions = sorted(contribution for group in groups.values() for contribution in group)
        seal = Seal(state.number, state.attempt, tuple(contributions), requests)
        self.phase = Phase.SUMMING
        self.sums.begin_seal(seal, participation.members, now)
        self._outbox.actions.append(seal)

    def _unseal_round(self, cause: str) -> None:
        self.phase = Phase.COLLECTING
        self._outbox.actions.append(Unseal(cause))

    # Measurements

    def _is_measurable(self) -> bool:
        """Return whether this leader has timed the open round from its first grants."""
        grants = self.open_round.list_fresh_grants()
        is_own = bool(grants) and grants[0].sequence > self._scheduler.inherited_sequence
        return self.open_round.attempt == 0 and is_own

    def _measure_round(self, now: float) -> None:
        """Update the typical durations, the banks' delivery and the aggregators' lateness."""
        state = self.open_round
        assert state.timer is not None
        if state.attempt > 0:
            self._compare_aggregators(now)
        if not self._is_measurable():
            return
        self.cohorts.quorum_durations.add_sample(state.timer.quorum_seconds or 0.0)
        # The first rounds' times mostly show which banks are still starting.
        if self.cohorts.quorum_durations.is_settled:
            self._compare_aggregators(now)
        merged_banks = {contribution.bank for contribution in self.sums.seal.contributions}
        self.cohorts.observe_round((grant.bank for grant in state.list_fresh_grants()), merged_banks)

    def _compare_aggregators(self, now: float) -> None:
        """At the end of an attempt, compare how soon this leader's first grants of the round were used."""
        state, scheduler = self.open_round, self._scheduler
        grants = [grant for grant in state.list_all_grants() if grant.sequence > scheduler.inherited_sequence]
        first_grants = [
            grant
            for grant in grants
            if grant.sequence == grants[0].sequence and not self.cohorts.is_slow(grant.bank)
        ]
        membership = scheduler.membership
        latencies = state.latencies.compute_latencies(first_grants, membership.members, state.started_at, now)
        for name in membership.record_latencies(latencies, state.started_at, now):
            scheduler.suspend_aggregator(name, "its contributions keep arriving later than the others'", now)
