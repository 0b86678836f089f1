"""The limits under which each round ran. An operator may change them between two starts of a run."""

from collections.abc import Callable, Iterable
from itertools import groupby
from typing import NamedTuple

from fallowmere.audit.event_logs import NodeLog, RoundCommitted, SettingsLoaded
from fallowmere.protocol.settings import RetentionSettings


class Budget(NamedTuple):
    """The most bytes that a bank may send in any window of `window_seconds`."""

    limit_bytes: int
    window_seconds: float


BudgetLookup = Callable[[str, int], Budget | None]
"""Returns `SettingsHistory.get_budget` for a run and a round."""


class RoundLimits(NamedTuple):
    """The settings that the promises refer to and that commit records lack."""

    budget: Budget
    staleness_limit: int
    retention: RetentionSettings
    bank_count: int | None = None


class SettingsHistory:
    """Gives each round the limits of the process that committed it, or else all that any process had.

    Attributes:
        configured: The limits in the audited `run.toml`. They stand in for those that a log lacks.
        candidates: The limits of all processes.
    """

    def __init__(
        self, coordinator_logs: Iterable[NodeLog], configured: RoundLimits, staleness_limit: int | None = None
    ) -> None:
        """`coordinator_logs` have the events of one run. A submitted run has its own `staleness_limit`."""
        self.configured = configured
        self.candidates: set[RoundLimits] = set()
        self._limits_by_round: dict[int, RoundLimits] = {}
        for process in (process for log in coordinator_logs for process in log.processes):
            limits = None
            for event in process.events:
                if isinstance(event, SettingsLoaded):
                    budget = Budget(event.budget_bytes, event.window_seconds)
                    limits = RoundLimits(budget, event.staleness_limit, event.retention, event.bank_count)
                elif isinstance(event, RoundCommitted) and limits:
                    self._limits_by_round[event.round] = limits
            self.candidates.add(limits or configured)
        self.candidates = self.candidates or {configured}
        self._staleness_limit = staleness_limit

    @property
    def may_delete_finished_runs(self) -> bool:
        """Whether any process had, or `run.toml` has, `retention.finished_runs`."""
        return any(limits.retention.finished_runs for limits in (*self.candidates, self.configured))

    def get_staleness_limit(self, round_number: int) -> int:
        """Return the highest staleness limit that may have applied to `round_number`."""
        if self._staleness_limit is not None:
            return self._staleness_limit
        return max(limits.staleness_limit for limits in self._list_limits(round_number))

    def get_lowest_staleness_limit(self, round_number: int) -> int:
        """Return the lowest staleness limit that may have applied while `round_number` was open."""
        if self._staleness_limit is not None:
            return self._staleness_limit
        return min(limits.staleness_limit for limits in self._list_open_limits(round_number))

    def get_bank_count(self, round_number: int, configured_count: int) -> int:
        """Return the fewest banks from which the default quorum of `round_number` may have been derived."""
        return min(limits.bank_count or configured_count for limits in self._list_limits(round_number))

    def has_bank_count(self, round_number: int) -> bool:
        """Return whether every process that may have committed `round_number` logged its number of banks."""
        return all(limits.bank_count for limits in self._list_limits(round_number))

    def get_budget(self, round_number: int) -> Budget | None:
        """Return the budget while `round_number` was open, or None if it may have changed in that time."""
        budgets = {limits.budget for limits in self._list_open_limits(round_number)}
        return budgets.pop() if len(budgets) == 1 else None

    def list_budget_changes(self) -> list[tuple[int, Budget | None]]:
        """Return round 0 and each round for which `get_budget` differs from the previous, with its result."""
        rounds = range(max(self._limits_by_round, default=0) + 3)
        return [(next(group), budget) for budget, group in groupby(rounds, self.get_budget)]

    def list_retained_rounds(self, head_round: int) -> list[int]:
        """Return the rounds whose blobs were retained at all times until `head_round` was committed."""
        last_rounds = {
            limits.retention: round_number
            for round_number in range(head_round + 1)
            for limits in self._list_limits(round_number)
        }
        # A finished run may have been started again, with a shorter retention.
        last_rounds[self.configured.retention] = head_round
        return [
            round_number
            for round_number in range(head_round + 1)
            if all(retention.is_retained(round_number, last) for retention, last in last_rounds.items())
        ]

    def _list_open_limits(self, round_number: int) -> set[RoundLimits]:
        return self._list_limits(round_number - 1) | self._list_limits(round_number)

    def _list_limits(self, round_number: int) -> set[RoundLimits]:
        limits = self._limits_by_round.get(round_number)
        return {limits} if limits else self.candidates
