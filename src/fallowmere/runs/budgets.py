"""The part of each bank's budget for which a new run plans its uploads."""

from collections.abc import Iterable, Sequence
from statistics import median

from fallowmere.protocol.settings import Policy

# Charges that leave the window within about the duration of a run do not hold it up.
EXPIRY_HORIZON_SECONDS = 120.0
# With less, the census and the uploads would shrink, which costs more than waiting for the window.
MIN_PLANNED_BYTES = 8_000_000


def plan_budget(policy: Policy, running_count: int, charges: Iterable[Sequence[tuple[float, int]]]) -> int:
    """Return an equal share, among `running_count` runs, of what a typical bank has free.

    Args:
        charges: For each bank of a sample, pairs of age in seconds and bytes.
    """
    max_age_seconds = policy.window_seconds - EXPIRY_HORIZON_SECONDS
    usages = [sum(size for age, size in items if age < max_age_seconds) for items in charges]
    free_bytes = policy.budget_bytes - int(median(usages or [0]))
    return min(max(free_bytes // running_count, MIN_PLANNED_BYTES), policy.budget_bytes)
