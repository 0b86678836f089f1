"""The `[rounds]`, `[budget]` and `[retention]` tables, and the policy that they resolve to."""

import math
from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from fallowmere.codec.layout import MAX_CONTRIBUTORS
from fallowmere.errors import InputError

# A top-up can double the contributions of a round.
MAX_COHORT_SIZE = MAX_CONTRIBUTORS // 2

# A policy travels in every directive, so none of its values may be too large to encode.
MAX_COUNT = 2**31

PositiveInt = Annotated[int, Meta(ge=1, le=MAX_COUNT)]
ContributorCount = Annotated[int, Meta(ge=1, le=MAX_COHORT_SIZE)]
NonNegativeInt = Annotated[int, Meta(ge=0, le=MAX_COUNT)]
PositiveSeconds = Annotated[float, Meta(gt=0, le=1e7)]

FULL_BUDGET_BYTES = 40_000_000
DEFAULT_COHORT_SIZE = 60
VERSION_ONE_COHORT_SIZE = 30
# A fifth of the cohort changes in each round, so this many cohorts all get their turn within 96 rounds.
MAX_DEFAULT_COHORT_COUNT = 20
# The last commit record format whose default cohort did not grow with the consortium.
FIXED_COHORT_FORMAT_VERSION = 4
# Leaves room for 30% dropout plus its sampling variation.
DEFAULT_QUORUM_FRACTION = 0.6
MAX_TIMEOUT_DOUBLINGS = 4
# A grant lasts for at most one budget window, or this long if that is more.
LONG_GRANT_SECONDS = 600.0
# An algorithm that detects convergence reports this metric in every round, as 0 or 1.
CONVERGED_METRIC = "converged"
# Reported before a round of an evaluation: the number of models that each bank then scores.
NEXT_MODEL_COUNT_METRIC = "next_model_count"
# Reported once a run has rounds without a usable sum: their number. They do not count towards its length.
ABANDONED_COUNT_METRIC = "abandoned_round_count"
# Without `rounds.count`: the length of a run without that metric, and the longest run with it.
DEFAULT_ROUND_COUNT = 150
MAX_AUTOMATIC_ROUND_COUNT = 1000


def count_rounds(round_number: int, metrics: Mapping[str, float]) -> int:
    """Return how many rounds count towards `rounds.count`, up to round `round_number` with `metrics`."""
    return round_number - round(metrics.get(ABANDONED_COUNT_METRIC, 0))


def is_final_round(round_count: int | None, round_number: int, metrics: Mapping[str, float]) -> bool:
    """Return whether a run whose `rounds.count` is `round_count` ends with the round that has `metrics`."""
    if round_count is not None:
        return count_rounds(round_number, metrics) >= round_count
    if CONVERGED_METRIC not in metrics:
        return count_rounds(round_number, metrics) >= DEFAULT_ROUND_COUNT
    return metrics[CONVERGED_METRIC] == 1 or round_number >= MAX_AUTOMATIC_ROUND_COUNT


class RoundSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """How rounds are scheduled.

    Attributes:
        count: Rounds to commit before the run ends; by default it ends when the algorithm has converged.
        cohort_size: Banks that should contribute to a round; by default 60, or all banks if there are fewer,
            or a twentieth of over 1,200 banks.
            Up to two thirds more are selected while some fail to deliver and the budget has room.
        quorum: Contributions without which a round is not merged; by default 60% of the cohort.
        timeout_seconds: Time after which an attempt without a quorum is aborted and retried.
        staleness_limit: Aborted attempts that a contribution may outlive and still be merged.
    """

    count: PositiveInt | None = None
    cohort_size: ContributorCount | None = None
    quorum: ContributorCount | None = None
    timeout_seconds: PositiveSeconds = 120.0
    staleness_limit: NonNegativeInt = 2


class BudgetSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """How much a bank may send.

    Attributes:
        limit_bytes: Bytes in any one window; by default 40 MB.
        window_seconds: Length of the sliding window.
    """

    limit_bytes: Annotated[int, Meta(ge=50_000)] | None = None
    window_seconds: PositiveSeconds = 3600.0

    def get_limit(self) -> int:
        """Return the bytes allowed in one window."""
        return self.limit_bytes or FULL_BUDGET_BYTES


class RetentionSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What is kept on disk. Commit records are always kept.

    Attributes:
        recent_rounds: The blobs of this many latest rounds are kept.
        checkpoint_interval: The blobs of every round divisible by this are kept too; 0 keeps none.
        payloads: Banks keep each payload that they upload, and replicas keep the blobs of every round,
            so that the audit can recompute all rounds. Off by default because disk use then grows with
            every round; turn it on for a run that must be verifiable bit for bit (journal/protocol.md).
        finished_runs: Only this many latest finished runs keep their states, from which any round can be
            exported. The others keep their final model and view. By default all runs keep their states.
    """

    recent_rounds: Annotated[int, Meta(ge=2)] = 8
    checkpoint_interval: NonNegativeInt = 0
    payloads: bool = False
    finished_runs: Annotated[int, Meta(ge=2)] | None = None

    def is_retained(self, round_number: int, head_round: int) -> bool:
        """Return whether the blobs of `round_number` are kept when `head_round` is the latest round."""
        is_checkpoint = self.checkpoint_interval > 0 and round_number % self.checkpoint_interval == 0
        return self.payloads or is_checkpoint or round_number > head_round - self.recent_rounds


class Policy(Struct, frozen=True, kw_only=True):
    """The settings of a run with every default resolved.

    `job` is the digest of the training settings and the schema, on which all processes must agree.
    """

    job: str
    bank_count: int
    round_count: int | None
    cohort_size: int
    quorum: int
    timeout_seconds: float
    staleness_limit: int
    budget_bytes: int
    window_seconds: float

    @property
    def has_spare_banks(self) -> bool:
        """Whether more banks can be selected to make up for stragglers."""
        return self.bank_count > self.cohort_size

    def get_payload_lifetime(self, attempt: int) -> float:
        """Return the seconds after which a payload of `attempt` is about to be stale."""
        return self.get_timeout(attempt) * (self.staleness_limit + 1)

    def get_grant_lifetime(self, attempt: int) -> float:
        """Return the seconds for which a grant of `attempt` is valid.

        A lost grant is charged for this long and one window, in the budget that all runs share. So the run's
        settings raise it only to a limit. A bank that takes longer sends its payload under another grant.
        """
        return min(self.get_payload_lifetime(attempt), max(self.window_seconds, LONG_GRANT_SECONDS))

    def is_final_round(self, round_number: int, metrics: Mapping[str, float]) -> bool:
        """Return whether the run ends with round `round_number`, whose merge reported `metrics`."""
        return is_final_round(self.round_count, round_number, metrics)

    def get_timeout(self, attempt: int) -> float:
        """Return the seconds after which `attempt` is aborted.

        The timeout doubles each time a round's payloads go stale. Otherwise a quorum whose payloads are stale
        by the time they are computed could never deliver.
        """
        return math.ldexp(
            self.timeout_seconds, min(attempt // (self.staleness_limit + 1), MAX_TIMEOUT_DOUBLINGS)
        )

    def get_oldest_attempt(self, open_attempt: int) -> int:
        """Return the earliest attempt whose payloads may be merged in `open_attempt`."""
        return open_attempt - self.staleness_limit

    def is_stale(self, contribution_attempt: int, open_attempt: int) -> bool:
        """Return whether a payload computed in `contribution_attempt` is past the staleness limit."""
        return contribution_attempt < self.get_oldest_attempt(open_attempt)


def get_default_cohort_size(bank_count: int) -> int:
    """Return the size of a cohort with which each of `bank_count` banks contributes to a default run."""
    scaled_size = min(math.ceil(bank_count / MAX_DEFAULT_COHORT_COUNT), MAX_COHORT_SIZE)
    return min(max(DEFAULT_COHORT_SIZE, scaled_size), bank_count)


def resolve_cohort(rounds: RoundSettings, bank_count: int) -> tuple[int, int]:
    """Return the cohort size and the quorum, with their defaults for `bank_count` banks."""
    cohort_size = rounds.cohort_size or min(
        max(get_default_cohort_size(bank_count), rounds.quorum or 0), bank_count
    )
    quorum = rounds.quorum or math.ceil(DEFAULT_QUORUM_FRACTION * min(cohort_size, bank_count))
    if not 1 <= quorum <= min(cohort_size, bank_count):
        raise InputError(
            f"rounds.quorum is {quorum}; it must be at least 1 and at most both "
            f"rounds.cohort_size ({cohort_size}) and the number of banks ({bank_count})"
        )
    return cohort_size, quorum


def apply_fixed_cohort(
    rounds: RoundSettings, bank_count: int, size: int = DEFAULT_COHORT_SIZE
) -> RoundSettings:
    """Return `rounds` with the default cohort size of a run that began with format versions 2 to 4."""
    default_size = min(max(size, rounds.quorum or 0), bank_count)
    return replace(rounds, cohort_size=rounds.cohort_size or default_size)


def apply_version_one_cohort(rounds: RoundSettings, bank_count: int) -> RoundSettings:
    """Return `rounds` with the default cohort size of a run that began with format version 1."""
    return apply_fixed_cohort(rounds, bank_count, VERSION_ONE_COHORT_SIZE)


def resolve_policy(rounds: RoundSettings, budget: BudgetSettings, *, job: str, bank_count: int) -> Policy:
    """Fill in the defaults that depend on `bank_count`."""
    cohort_size, quorum = resolve_cohort(rounds, bank_count)
    return Policy(
        job=job,
        bank_count=bank_count,
        round_count=rounds.count,
        cohort_size=cohort_size,
        quorum=quorum,
        timeout_seconds=rounds.timeout_seconds,
        staleness_limit=rounds.staleness_limit,
        budget_bytes=budget.get_limit(),
        window_seconds=budget.window_seconds,
    )
