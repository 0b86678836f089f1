"""The rounds of one run at the leader.

    COLLECTING --quorum--> SUMMING --all sums arrived--> MERGING --commit--> COLLECTING or FINISHED
       ^    |                 |
       +----+ abort           | an aggregator is lost, revoked or too slow
       +----------------------+

In a masked round, only accepted uploads are sealed, and the caller replicates the seal and unmasks its sum
during MERGING. `bypass_collection` enters MERGING without a `Seal`. Only a retry, for which the caller draws
a new secret, leads back from there to the same round.

Only the ledger and the commit records are durable. Each commit carries the ledger entry with the next round's
grants. A new leader continues the open attempt, and learns from the reports which contributions exist.
"""

import math
import random
from collections.abc import Collection, Mapping
from itertools import chain

from fallowmere.protocol.actions import (
    Commit,
    RunFailure,
    Seal,
    SendDirectives,
    Unseal,
    VerifyUpload,
    WriteEntry,
)
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.deadlines import (
    MIN_SILENCE_SECONDS,
    SILENCE_FACTOR,
    CollectionTimer,
)
from fallowmere.protocol.grant_planner import GrantPlanner
from fallowmere.protocol.groups import Groups
from fallowmere.protocol.ledger import OpenAttempt
from fallowmere.protocol.messages import Candidate, Evidence, Grant, RunReport
from fallowmere.protocol.open_round import Holdings, OpenRound
from fallowmere.protocol.participation import RoundParticipation
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.round_measurements import RoundMeasurements
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.settings import NEXT_MODEL_COUNT_METRIC, Policy
from fallowmere.protocol.sharing import Arbiter
from fallowmere.protocol.status import Phase
from fallowmere.protocol.sum_tracker import SumTracker
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.protocol.tree import build_sum_requests, walk_requests

# After the cutoff, batches and verdicts are awaited for as long as the quorum took, within these bounds.
MIN_BATCH_WAIT_SECONDS = 0.25
MAX_BATCH_WAIT_SECONDS = 2.0
# A restarted bank gets no work until the payload that a lost aggregator may hold of it is stale.
# Nor does a bank whose policy forbids its stored payload.
BLOCKED_ATTEMPT_SECONDS = 3.0
# A round whose quorum needs rejected banks waits this long for others, and twice as long after each retry.
REJECTION_WAIT_SECONDS = 2.0


class RoundMachine:
    """The run `run` with `policy`. It reaches other runs only through `scheduler` and `arbiter`.

    Attributes:
        last_merged_rounds: The latest round that merged each bank. The caller may add earlier epochs' rounds.
        written_sequence: The sequence number of its latest ledger entry in this epoch, or 0.
        is_committing: Its `Commit` awaits `confirm_commit` or `confirm_retry`.
    """

    phase: Phase
    open_round: OpenRound

    def __init__(
        self,
        scheduler: Scheduler,
        arbiter: Arbiter,
        run: str,
        policy: Policy,
        head: CommitRecord,
        rng: random.Random,
        groups: Groups,
        opened_at: float,
    ) -> None:
        self.run = run
        self.policy = policy
        previous_cohort = [grant.bank for grant in scheduler.ledger.list_grants(head.run_id)]
        self.cohorts = CohortPlanner(policy, rng, previous_cohort, groups if head.layout.is_masked else ())
        self.sums = SumTracker(scheduler)
        self.measurements = RoundMeasurements(scheduler, self.cohorts)
        self.last_merged_rounds: dict[str, int] = {}
        self.written_sequence = 0
        self.is_committing = False
        self._scheduler = scheduler
        self._arbiter = arbiter
        self._outbox = scheduler.outbox
        self._grant_planner = GrantPlanner(scheduler, arbiter, policy, self.cohorts)
        self._merged_record: CommitRecord | None = None
        self._is_retry_due = False
        self._rejection_wait_seconds = REJECTION_WAIT_SECONDS
        self._begin_round(head, opened_at)
        scheduler.membership.observe_bank_count(policy.bank_count)
        for member in scheduler.membership.members.values():
            self._observe_candidates(member.get_run(run).candidates)

    @property
    def head(self) -> CommitRecord:
        """The latest commit record."""
        return self.open_round.head

    @property
    def round(self) -> int:
        """The number of the open round."""
        return self.open_round.number

    @property
    def attempt(self) -> int:
        """How many attempts at the open round were aborted."""
        return self.open_round.attempt

    @property
    def revoked_serials(self) -> frozenset[int]:
        """Those of the scheduler."""
        return self._scheduler.revoked_serials

    def list_blocking_banks(self, now: float) -> tuple[str, ...]:
        """Return the rejected banks if the round has waited long enough for others to replace them."""
        state, seconds = self.open_round, min(self._rejection_wait_seconds, self.policy.timeout_seconds)
        return tuple(sorted(state.verdicts.rejections)) if now >= state.blocked_since + seconds else ()

    # Events

    def observe_report(self, aggregator: str, report: RunReport, now: float) -> None:
        """Note the candidates and the arrivals in `report`, which the scheduler has applied."""
        state = self.open_round
        self._observe_candidates(report.candidate_changes.candidates)
        state.latencies.observe_report(aggregator, report, now)
        if report.head_round == state.head.round and self.phase in (Phase.COLLECTING, Phase.SUMMING):
            # A stale payload may be masked under the secret that a retry has replaced.
            oldest_attempt = self.policy.get_oldest_attempt(state.attempt)
            stale_banks = {entry.bank for entry in report.contributions if entry.attempt < oldest_attempt}
            fresh = (evidence for evidence in report.evidence if evidence.bank not in stale_banks)
            for evidence in filter(state.verdicts.add_evidence, fresh):
                self._outbox.actions.append(VerifyUpload(self.run, state.number, evidence))

    def accept_upload(self, round_number: int, evidence: Evidence, min_bank_count: int) -> None:
        """Count the upload of a `VerifyUpload`, whose bank demands a sum of `min_bank_count` banks."""
        if round_number == self.round:
            self.open_round.verdicts.accept_evidence(evidence, min_bank_count)

    def reject_upload(self, round_number: int, bank: str, reason: str) -> None:
        """Leave `bank` out of round `round_number`, also after an acceptance, unless the merge has begun."""
        if round_number != self.round or self.phase is Phase.MERGING:
            return
        self.open_round.verdicts.rejections.setdefault(bank, reason)
        if self.phase is Phase.SUMMING and any(entry.bank == bank for entry in self.sums.seal.contributions):
            self._unseal_round(f"the upload of bank {bank!r} was rejected")

    def observe_revocation(self) -> None:
        """Abandon a seal whose merge has not begun, because it may name a newly revoked certificate."""
        if self.phase is Phase.SUMMING:
            self._unseal_round("certificates were revoked")

    def advance(self, now: float) -> None:
        """Add what this run must do at `now` to the scheduler's outbox."""
        write = self._scheduler.pending_write
        try:
            self._advance_round(now)
        except Exception as error:
            # Otherwise the same state would end each leader in turn. A begun merge or write cannot be undone.
            if self.phase is Phase.MERGING or self._scheduler.pending_write is not write:
                raise
            self._fail_run(f"the leader cannot schedule round {self.round}: {error!r}")

    def _advance_round(self, now: float) -> None:
        if self.phase is Phase.SUMMING and (
            cause := self.sums.check_sums(self.open_round.is_sum_pushed, now)
        ):
            self._unseal_round(cause)
        write = self._scheduler.pending_write
        is_aborting = write and write.is_abort and write.entry.run_id == self.head.run_id
        if self._merged_record is not None and write is None:
            self._begin_commit(self._merged_record, now)
        elif self._is_retry_due and write is None:
            self._begin_retry(now)
        elif self.phase is Phase.COLLECTING and not is_aborting:
            state = self.open_round
            if write is None and len(state.verdicts.rejections) > len(state.get_durable_rejections()):
                self._write_entry(state.attempt, (), now)
            self._collect_contributions(now)

    def confirm_abort(self) -> None:
        """Begin the next attempt: the entry that aborts the open one is durable."""
        self.open_round.timer, self.open_round.expected_until = None, math.inf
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
        self.measurements.observe_seal(self.open_round, self.sums.seal, now)

    def bypass_collection(self, now: float) -> None:
        """Begin the merge without a `Seal`, to complete a stored seal or to skip the round."""
        assert self.phase in (Phase.COLLECTING, Phase.SUMMING)
        if self.phase is Phase.SUMMING:
            self._unseal_round("the round is skipped")
        self.phase, self.open_round.timer, self.open_round.closing_at = Phase.MERGING, None, now
        self.open_round.leave_queue()
        self.sums.reset_failures()
        self._outbox.actions.append(SendDirectives())

    def request_commit(self, record: CommitRecord) -> None:
        """Have `advance` return a `Commit` for the merged `record` as soon as this run may write."""
        assert self.phase is Phase.MERGING and record.round == self.round and not self.is_committing
        self._merged_record = record

    def confirm_commit(self, record: CommitRecord, now: float) -> None:
        """Publish the committed `record`, and open the next round with the entry of its `Commit`."""
        state = self.open_round
        assert self.is_committing and record.round == state.number
        self.measurements.observe_commit(state, now)
        self.is_committing = False
        self._scheduler.confirm_write()
        self._rejection_wait_seconds = REJECTION_WAIT_SECONDS
        self._begin_round(record, now)

    def request_retry(self) -> None:
        """Have `advance` return a `Commit` that makes all payloads stale, and lifts the rejections."""
        assert self.phase is Phase.MERGING and not self.is_committing
        self._is_retry_due = True

    def confirm_retry(self) -> None:
        """Collect the open round again: the entry of its `Commit` and its new secret are durable."""
        assert self.is_committing
        self.is_committing = False
        self._scheduler.confirm_write()
        self._rejection_wait_seconds *= 2
        self._begin_round(self.head, self.open_round.opened_at)

    # Collection

    def _begin_round(self, head: CommitRecord, opened_at: float) -> None:
        self.cohorts.model_count = _get_model_count(head)
        self.phase = Phase.FINISHED if self._is_final(head) else Phase.COLLECTING
        if not head.is_skipped:
            self.last_merged_rounds |= {contribution.bank: head.round for contribution in head.contributions}
        state = OpenRound(self._scheduler, self.run, self.policy, head, opened_at)
        self.open_round = self._arbiter.rounds[self.run] = state
        ledger = self._scheduler.ledger
        if self.phase is Phase.COLLECTING and state.upload_bytes > ledger.max_reservable_bytes:
            self._fail_run(
                f"budget.limit_bytes is {ledger.budget.get_limit()}, which leaves "
                f"{ledger.max_reservable_bytes} bytes for uploads, but one upload for round {state.number} "
                f"needs {state.upload_bytes}; raise the limit"
            )
        state.is_over = self.phase is not Phase.COLLECTING
        self._outbox.actions.append(SendDirectives())

    def _fail_run(self, cause: str) -> None:
        if self.phase is Phase.SUMMING:
            self._unseal_round(cause)
        self.phase, self.open_round.is_over = Phase.FAILED, True
        self._outbox.actions.append(RunFailure(self.run, cause))

    def _is_final(self, record: CommitRecord) -> bool:
        return record.model is not None and self.policy.is_final_round(record.round, record.metrics)

    def _observe_candidates(self, candidates: Mapping[str, Candidate | str | None]) -> None:
        for bank, candidate in candidates.items():
            if isinstance(candidate, Candidate):
                self.cohorts.observe_bank(bank, candidate.work_seconds, candidate.host)

    def _begin_commit(self, record: CommitRecord, now: float) -> None:
        self._merged_record, self.is_committing = None, True
        self.cohorts.model_count = _get_model_count(record)
        grants: tuple[Grant, ...] = ()
        if not self._is_final(record):
            grants = self._grant_planner.plan_next_round(self.open_round, record, now)
        write = self._begin_write(OpenAttempt(record.run_id, record.round + 1, 0, {}), grants, now)
        self._outbox.actions.append(Commit(self.run, write))

    def _begin_retry(self, now: float) -> None:
        self._is_retry_due, self.is_committing = False, True
        attempt = self.attempt + self.policy.staleness_limit + 1
        write = self._begin_write(OpenAttempt(self.head.run_id, self.round, attempt, {}), (), now)
        self._outbox.actions.append(Commit(self.run, write))

    def _write_entry(self, attempt: int, grants: tuple[Grant, ...], now: float) -> None:
        """Have `grants` and the rejections recorded. A later `attempt` than the open one aborts that."""
        change = OpenAttempt(self.head.run_id, self.round, attempt, dict(self.open_round.verdicts.rejections))
        self._outbox.actions.append(self._begin_write(change, grants, now))

    def _begin_write(self, change: OpenAttempt, grants: tuple[Grant, ...], now: float) -> WriteEntry:
        write = self._scheduler.begin_write(
            now, change, grants, self.policy.get_grant_lifetime(change.attempt)
        )
        self.written_sequence = write.entry.sequence
        return write

    def _collect_contributions(self, now: float) -> None:
        """Seal, abort or issue grants, in this order of priority, if any of them is due."""
        state = self.open_round
        participation = state.get_participation(now)
        quorum = state.required_count = state.get_required_count(participation)
        if participation.held or participation.working:
            state.leave_queue()
        if state.timer is None and (participation.held or state.list_fresh_grants()):
            state.timer = CollectionTimer(now, self.policy.has_spare_banks)
            state.started_at = min(state.started_at, now)
            typical_seconds = self.cohorts.quorum_durations.median_seconds
            state.expected_until = now + max(SILENCE_FACTOR * typical_seconds, MIN_SILENCE_SECONDS)
        is_timed_out = False
        if timer := state.timer:
            timer.observe_count(len(participation.held), quorum, now)
            is_timed_out = self._outbox.has_passed(timer.started_at + self._get_timeout(participation), now)
            if len(participation.held) >= quorum:
                state.blocked_since = math.inf
                self._close_round(participation, timer, is_timed_out, now)
                return
            if self._outbox.has_passed(timer.get_top_up_time(self.cohorts.quorum_durations), now):
                timer.record_top_up(now)
                state.overdue_sequence = self._scheduler.ledger.sequence
        state.closing_at = None
        state.is_stalled = len(participation.held) + len(participation.working) < quorum
        lacks_banks = state.is_stalled and not participation.has_candidates(quorum)
        state.lacks_banks_since = min(state.lacks_banks_since, now) if lacks_banks else math.inf
        is_blocked = lacks_banks and state.needs_rejected_banks(participation)
        state.blocked_since = min(state.blocked_since, now) if is_blocked else math.inf
        if self._scheduler.pending_write is not None:
            return
        if is_timed_out:
            self.measurements.compare_aggregators(state, now)
            self._write_entry(state.attempt + 1, (), now)
        elif grants := self._grant_planner.plan_open_round(state, participation, now):
            self._write_entry(state.attempt, grants, now)

    def _get_timeout(self, participation: RoundParticipation) -> float:
        """Return the open attempt's timeout, which is short if only aborts can free the banks it needs."""
        timeout_seconds = self.policy.get_timeout(self.open_round.attempt)
        blocked_banks = participation.find_blocked_banks()
        if not (blocked_banks or participation.starting_banks):
            return timeout_seconds
        blocked_banks |= {
            grant.bank
            for grant in self.open_round.list_fresh_grants()
            if (aggregator := participation.starting_banks.get(grant.bank))
            and grant.aggregator != aggregator
            and self.open_round.is_unresolved(grant)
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
                timer.started_at + participation.get_wait_seconds(grant)
                for grant in state.list_awaited_grants(participation)
                if not (state.is_sum_pushed and participation.is_past_batch(grant))
            ]
            has_most_uploads = timer.has_most_uploads(len(wait_times), self.policy.cohort_size)
            cutoff = now if has_most_uploads else timer.get_cutoff(len(wait_times))
            if wait_times and not is_timed_out and not has_passed(max(cutoff, *wait_times), now):
                return
            state.closing_at = now
            self._outbox.actions.append(SendDirectives())
        if not has_passed(self.sums.reseal_at, now):
            return
        wait_seconds = min(max(timer.quorum_seconds or 0, MIN_BATCH_WAIT_SECONDS), MAX_BATCH_WAIT_SECONDS)
        wait_seconds = compute_timeout(wait_seconds, participation.get_batch_round_trip())
        awaits_verdict = any(map(state.verdicts.is_awaited, participation.list_contributions()))
        awaits_batch = state.is_sum_pushed and participation.has_open_batch()
        if state.is_sum_pushed and not awaits_batch:
            awaits_verdict = any(
                map(state.verdicts.is_awaited, chain(*participation.find_batches().values()))
            )
        if (awaits_verdict or awaits_batch) and not has_passed(state.closing_at + wait_seconds, now):
            return
        holdings = state.select_sealable(participation.find_batches()) if state.is_sum_pushed else None
        if holdings is None and state.is_sum_pushed and participation.has_batch_in_transit():
            # A pull would send the same sum again over the same slow link.
            return
        if holdings := holdings or state.select_sealable(participation.group_contributions()):
            relays = () if state.is_sum_pushed else self._scheduler.list_relays(now)
            self._seal_round(participation, holdings, relays, now)
        elif has_passed(state.closing_at + wait_seconds, now):
            state.verdicts.mark_overdue(participation.list_contributions())

    def _seal_round(
        self, participation: RoundParticipation, holdings: Holdings, relays: Collection[str], now: float
    ) -> None:
        state = self.open_round
        requests = build_sum_requests(self.run, state.number, holdings, self._scheduler.parents, relays)
        contributions = tuple(sorted(chain(*holdings.values())))
        envelopes = state.verdicts.list_envelopes(contributions)
        serials = (
            *((entry.bank, participation.get_serial(entry.bank)) for entry in contributions),
            *(
                (request.aggregator, participation.members[request.aggregator].serial)
                for request in walk_requests(requests)
            ),
        )
        seal = Seal(self.run, state.number, state.attempt, contributions, requests, envelopes, serials)
        self.phase = Phase.SUMMING
        self.sums.begin_seal(seal, participation.members, now)
        self._outbox.actions.append(seal)

    def _unseal_round(self, cause: str) -> None:
        self.phase = Phase.COLLECTING
        self._outbox.actions.append(Unseal(self.run, cause))


def _get_model_count(record: CommitRecord) -> int:
    return int(record.metrics.get(NEXT_MODEL_COUNT_METRIC, 0))
