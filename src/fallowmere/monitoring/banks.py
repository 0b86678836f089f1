"""Each bank's state, budget share and refusals."""

from enum import StrEnum

import msgspec

from fallowmere.monitoring.observation import Observation
from fallowmere.monitoring.progress import RunState
from fallowmere.monitoring.refusals import sum_refusals
from fallowmere.protocol.status import Participation

# An unavailable bank is missing once it has not contributed for this long, and for this many of the
# intervals at which a bank is selected on average.
MIN_ABSENCE_SECONDS = 20.0
MIN_ABSENCE_INTERVALS = 4


class BankState(StrEnum):
    """What a bank is doing, the most urgent first."""

    REFUSED = "refused"
    NOT_TAKING_PART = "not_taking_part"
    REJECTED = "rejected"
    AHEAD = "ahead"
    DECLINED = "declined"
    MISSING = "missing"
    OUT_OF_BUDGET = "out_of_budget"
    LATE = "late"
    BUSY = "busy"
    OTHER_RUN = "in_another_run"
    TRAINING = "training"
    UPLOADED = "uploaded"
    READY = "ready"
    FINISHED = "finished"
    NEVER_CONTRIBUTED = "never_contributed"
    REVOKED = "revoked"
    STOPPED = "stopped"
    UNKNOWN = "unknown"

    @property
    def label(self) -> str:
        """The state in words."""
        return self.replace("_", " ")


_STATES = {
    Participation.CONTRIBUTED: BankState.UPLOADED,
    Participation.WORKING: BankState.TRAINING,
    Participation.OVERDUE: BankState.LATE,
    Participation.ELIGIBLE: BankState.READY,
    Participation.OVER_BUDGET: BankState.OUT_OF_BUDGET,
    Participation.BUSY: BankState.OTHER_RUN,
    Participation.REFUSED: BankState.NOT_TAKING_PART,
    Participation.REJECTED: BankState.REJECTED,
    Participation.UNAVAILABLE: BankState.BUSY,
}


class BankRow(msgspec.Struct, frozen=True, kw_only=True):
    """One bank. `usage_bytes` and `budget_share` are None while no leader reports them.

    Attributes:
        reason: Why it does not take part, such as a missing approval, or why its upload was rejected.
    """

    name: str
    state: BankState
    is_slow: bool
    merged_rounds: int
    last_merged_round: int | None
    usage_bytes: int | None
    budget_share: float | None
    refusals: dict[str, int]
    reason: str | None = None

    @property
    def is_absent(self) -> bool:
        """Whether the run lacks this bank."""
        return self.state in (
            BankState.REFUSED,
            BankState.NOT_TAKING_PART,
            BankState.REJECTED,
            BankState.AHEAD,
            BankState.DECLINED,
            BankState.MISSING,
            BankState.NEVER_CONTRIBUTED,
        )


def list_banks(observation: Observation, run_state: RunState) -> list[BankRow]:
    """Return the configured banks and those that joined later: the absent ones first, then by name."""
    history, leader = observation.history, observation.leader
    statuses = leader.banks if leader else {}
    refusals = sum_refusals(observation.refusals.values())
    max_absence_seconds = _compute_max_absence(observation)
    rows = []
    for name in observation.bank_names:
        usage_bytes = observation.bytes_by_bank.get(name, 0) if leader or observation.is_stored else None
        rows.append(
            BankRow(
                name=name,
                state=_get_bank_state(observation, run_state, name, max_absence_seconds),
                is_slow=name in statuses and statuses[name].is_slow,
                merged_rounds=history.merged_counts.get(name, 0),
                last_merged_round=history.last_merged_rounds.get(name),
                usage_bytes=usage_bytes,
                budget_share=None if usage_bytes is None else usage_bytes / observation.budget_bytes,
                refusals=dict(refusals[name].most_common()),
                reason=statuses[name].reason if name in statuses else None,
            )
        )
    return sorted(rows, key=lambda row: (not row.is_absent, row.name))


def _compute_max_absence(observation: Observation) -> float:
    history = observation.history
    cohort_size = history.rounds[-1].contribution_count if history.rounds else 0
    interval_seconds = history.typical_round_seconds * len(history.merged_counts) / max(cohort_size, 1)
    return max(MIN_ABSENCE_SECONDS, MIN_ABSENCE_INTERVALS * interval_seconds)


def _get_bank_state(
    observation: Observation, run_state: RunState, name: str, max_absence_seconds: float
) -> BankState:
    if name in observation.revoked_names:
        return BankState.REVOKED
    last_round = observation.history.last_merged_rounds.get(name)
    if run_state is RunState.FINISHED:
        return BankState.NEVER_CONTRIBUTED if last_round is None else BankState.FINISHED
    if observation.leader is None:
        is_stopped = run_state in (RunState.STOPPED, RunState.PAUSED, RunState.FAILED, RunState.CANCELLED)
        return BankState.STOPPED if is_stopped else BankState.UNKNOWN
    if observation.is_refused(name):
        return BankState.REFUSED
    status = observation.leader.banks.get(name)
    state = _STATES[status.state] if status else BankState.MISSING
    if state is BankState.LATE and run_state is RunState.STALLED:
        return BankState.MISSING
    if state not in (BankState.BUSY, BankState.MISSING):
        return state
    if not observation.leader.live_aggregators or observation.unused_bank_counts:
        # The leader learns of a bank only through an aggregator that it uses.
        return BankState.UNKNOWN
    has_connected = last_round is not None or (status is not None and status.usage_bytes > 0)
    is_overdue = min(observation.get_absence_seconds(name), observation.uptime_seconds) > max_absence_seconds
    if run_state is not RunState.STALLED and not is_overdue and has_connected:
        return state
    if name in observation.declined_banks:
        return BankState.DECLINED
    return BankState.AHEAD if name in observation.banks_ahead else BankState.MISSING
