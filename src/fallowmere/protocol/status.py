"""What the leader tells operators about the open rounds."""

from enum import StrEnum

from msgspec import Struct


class Phase(StrEnum):
    """What the leader does for the open round."""

    COLLECTING = "collecting"
    SUMMING = "summing"
    MERGING = "merging"
    FINISHED = "finished"
    FAILED = "failed"


class Participation(StrEnum):
    """A bank's part in the open round."""

    CONTRIBUTED = "contributed"
    WORKING = "working"
    OVERDUE = "overdue"  # The leader has stopped waiting for it. Its grant stays valid.
    ELIGIBLE = "eligible"
    OVER_BUDGET = "over_budget"
    BUSY = "busy"  # It has a grant of another run.
    REFUSED = "refused"  # It has refused the run.
    REJECTED = "rejected"  # Its masked upload has failed the checks.
    UNAVAILABLE = "unavailable"  # It is at no usable aggregator, has abstained, or works on an earlier round.


class BankStatus(Struct, frozen=True, kw_only=True, gc=False):
    """One bank as the leader sees it.

    Attributes:
        aggregator: Where it is a candidate.
        is_slow: It is selected only for extended rounds.
        usage_bytes: Its metered and reserved bytes in the current window, across all runs.
        reason: Why it has refused the run, or why its upload was rejected.
    """

    state: Participation
    aggregator: str | None
    is_slow: bool
    usage_bytes: int
    last_merged_round: int | None
    reason: str | None = None


class SchedulerStatus(Struct, frozen=True, kw_only=True):
    """What does not depend on a run. `LeaderStatus` describes the fields."""

    epoch: int
    live_aggregators: tuple[str, ...]
    suspended_aggregators: dict[str, str]
    budget_bytes: int
    usage_by_bank: dict[str, int]


class LeaderStatus(Struct, frozen=True, kw_only=True):
    """What the open round of `run` has and lacks. Counts are of banks.

    Attributes:
        round_seconds: The time since the previous commit.
        idle_seconds: That time up to the first grant or the end of a wait for budget; 0 without a grant.
        typical_round_seconds: The median duration of this leader's recent rounds, or 0.
        resume_seconds: If the round waits for budget, the time until enough banks have it again.
        working_count: Includes the overdue banks.
        suspended_aggregators: The cause for each aggregator that reports and is not used.
        sum_failure: Why the latest seal of the open round did not get its sums, if it did not.
        refusal_counts: The number of banks that refuse the run, for each reason.
        timeout_seconds: The run's `rounds.timeout_seconds`.
    """

    epoch: int
    round: int
    attempt: int
    phase: Phase
    round_seconds: float
    typical_round_seconds: float
    resume_seconds: float | None
    quorum: int
    contributed_count: int
    working_count: int
    overdue_count: int
    eligible_count: int
    over_budget_count: int
    live_aggregators: tuple[str, ...]
    suspended_aggregators: dict[str, str]
    budget_bytes: int
    usage_by_bank: dict[str, int]
    banks: dict[str, BankStatus]
    sum_failure: str | None = None
    idle_seconds: float = 0.0
    run: str = ""
    busy_count: int = 0
    refusal_counts: dict[str, int] = {}
    timeout_seconds: float | None = None
