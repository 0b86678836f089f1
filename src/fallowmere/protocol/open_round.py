"""The leader's soft state of a run's open round, joined with what the ledger and the reports say about it."""

import math
from collections.abc import Iterable
from itertools import chain

from fallowmere.codec.layout import MAX_CONTRIBUTORS
from fallowmere.protocol.deadlines import CollectionTimer
from fallowmere.protocol.membership import Member
from fallowmere.protocol.messages import Grant
from fallowmere.protocol.participation import LatencyTracker, RoundParticipation, is_unresolved
from fallowmere.protocol.records import CommitRecord, Contribution, get_upload_size
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.tree import is_sum_pushed
from fallowmere.protocol.verdicts import Verdicts, list_repeated_sums
from fallowmere.protocol.window import get_request_bound

# A round that waits for budget looks at its candidates again after this time, or after a ledger entry.
BUDGET_POLL_SECONDS = 0.1

# The contributions at each aggregator.
Holdings = dict[str, list[Contribution]]


class OpenRound:
    """The round after `head` of `run`, under `policy`.

    Attributes:
        upload_bytes: What a grant of this round reserves.
        timer: Runs while the open attempt has grants.
        started_at: When the timer of this leader's first attempt started.
        budget_wait_at: When the round last lacked banks while a candidate had no budget.
        is_stalled: The held and the working banks are fewer than the quorum.
        lacks_banks_since: Since when the candidates have been fewer than the quorum.
        blocked_since: Since when only the rejected banks could have made up for that.
        required_count: The latest result of `get_required_count`.
        budget_wait_sequence: The ledger sequence number at `budget_wait_at`.
        overdue_sequence: Grants up to this sequence number stay valid, but nothing waits for them.
        closing_at: When the leader stopped waiting for uploads.
        withheld_banks: Those that the latest `select_sealable` has left out to protect others.
        is_over: The run has finished or failed, so this round never gets a grant.
        waiting_since: Since when it has waited for its turn at banks that other runs use.
        complete_by: Until when it waits for those banks although the free ones could make its quorum.
        expected_until: Until when other runs wait for the banks that have its grants.
    """

    def __init__(
        self, scheduler: Scheduler, run: str, policy: Policy, head: CommitRecord, opened_at: float
    ) -> None:
        self.run = run
        self.policy = policy
        self.head = head
        self.number = head.round + 1
        self.opened_at = opened_at
        self.upload_bytes = get_upload_bytes(head)
        self.is_sum_pushed = is_sum_pushed(head.layout, policy.cohort_size)
        self.latencies = LatencyTracker(self.number, self.is_sum_pushed)
        self.timer: CollectionTimer | None = None
        self.started_at = math.inf
        self.budget_wait_at = -math.inf
        self.is_stalled = False
        self.lacks_banks_since = self.blocked_since = math.inf
        self.required_count = policy.quorum
        self.budget_wait_sequence = -1
        self.overdue_sequence = 0
        self.closing_at: float | None = None
        self.withheld_banks: set[str] = set()
        self.is_over = False
        self.waiting_since = self.complete_by = self.expected_until = math.inf
        self._scheduler = scheduler
        # As of the ledger entry with that sequence number.
        self._fresh_grants: tuple[int, list[Grant]] = -1, []
        self.verdicts = Verdicts(bool(head.masking), self.get_durable_rejections())

    @property
    def attempt(self) -> int:
        """How many attempts at this round were aborted."""
        return self._scheduler.ledger.get_open_attempt(self.head.run_id, self.number).attempt

    def get_durable_rejections(self) -> dict[str, str]:
        """Return those of `Verdicts.rejections` that every later leader knows. Only they may be disclosed."""
        return self._scheduler.ledger.get_open_attempt(self.head.run_id, self.number).rejections

    def get_required_count(self, participation: RoundParticipation) -> int:
        """Return the banks that a seal needs: the quorum, or more if held banks demand larger sums."""
        quorum, held_count = self.policy.quorum, len(participation.held)
        if held_count < quorum or not self.verdicts.is_masked:
            return quorum
        is_enough = self.verdicts.count_sealable(participation.list_contributions()) >= quorum
        return quorum if is_enough else held_count + 1

    def needs_rejected_banks(self, participation: RoundParticipation) -> bool:
        """Return whether the candidates, which are too few, would be enough with the rejected banks."""
        rejected_count = len(self.verdicts.rejections)
        missing_count = max(self.required_count - rejected_count, 0)
        return rejected_count > 0 and participation.has_candidates(missing_count)

    def select_sealable(self, holdings: Holdings) -> Holdings | None:
        """Return the part of `holdings` that may be sealed, or `None` if that lacks the quorum."""
        quorum, head = self.policy.quorum, self.head
        sealable = self.verdicts.select_sealable(chain(*holdings.values()), get_max_contributor_count(head))
        if len(sealable) < quorum:
            return None
        if self.verdicts.is_masked and (previous_sums := list_repeated_sums(head)):
            widened = self.verdicts.widen_differences(sealable, previous_sums, quorum)
            self.withheld_banks, sealable = {entry.bank for entry in sealable - widened}, widened
        return {name: [entry for entry in entries if entry in sealable] for name, entries in holdings.items()}

    def is_waiting_for_budget(self, now: float) -> bool:
        """Return whether it has lacked only budget just now, and the ledger has not changed since."""
        is_recent = now < self.budget_wait_at + BUDGET_POLL_SECONDS
        is_unchanged = self.budget_wait_sequence == self._scheduler.ledger.sequence
        return is_recent and is_unchanged and self.lacks_banks_since == math.inf

    def leave_queue(self) -> None:
        """Stop waiting for a turn at the banks."""
        self.waiting_since = self.complete_by = math.inf

    def is_unresolved(self, grant: Grant) -> bool:
        """Return `participation.is_unresolved` for all aggregators that have reported."""
        return is_unresolved(grant, self._scheduler.membership.members)

    def list_all_grants(self) -> list[Grant]:
        """Return the durable grants of this round in order, also the closed and the stale ones."""
        grants = self._scheduler.ledger.list_grants(self.head.run_id)
        return [grant for grant in grants if grant.round == self.number]

    def list_fresh_grants(self) -> list[Grant]:
        """Return those of `list_all_grants` that are not stale."""
        sequence = self._scheduler.ledger.sequence
        if self._fresh_grants[0] != sequence:
            oldest_attempt = self.policy.get_oldest_attempt(self.attempt)
            grants = [grant for grant in self.list_all_grants() if grant.attempt >= oldest_attempt]
            self._fresh_grants = sequence, grants
        return list(self._fresh_grants[1])

    def list_awaited_grants(self, participation: RoundParticipation) -> list[Grant]:
        """Return the working grants of `participation` that are not overdue."""
        return [grant for grant in participation.working.values() if grant.sequence > self.overdue_sequence]

    def get_participation(self, now: float) -> RoundParticipation:
        """Return the banks at the usable aggregators. Grants that are being written count as working."""
        grants, write = self.list_fresh_grants(), self._scheduler.pending_write
        if write and (write.entry.run_id, write.entry.round) == (self.head.run_id, self.number):
            grants += write.entry.grants
        return self._create_participation(self._scheduler.membership.get_usable_members(now), grants)

    def get_reported_participation(self) -> RoundParticipation:
        """Return the held contributions, also at aggregators that are down and may come back with them."""
        return self._create_participation(self._scheduler.membership.members, ())

    def _create_participation(
        self, members: dict[str, Member], grants: Iterable[Grant]
    ) -> RoundParticipation:
        oldest_attempt = self.policy.get_oldest_attempt(self.attempt)
        return RoundParticipation(
            self.run,
            members,
            grants,
            self.number,
            oldest_attempt,
            self._scheduler.revoked_serials,
            self.verdicts.rejections,
        )


def get_max_contributor_count(head: CommitRecord) -> int:
    """Return the most payloads that the sum of the round after `head` holds."""
    return head.layout.masking.max_contributor_count if head.layout.masking else MAX_CONTRIBUTORS


def get_upload_bytes(head: CommitRecord) -> int:
    """Return what a grant of the round after `head` reserves."""
    return get_request_bound(get_upload_size(head.layout))
