"""The part of each bank's budget for which a new run plans its uploads."""

from collections.abc import Callable, Iterable, Sequence
from statistics import median

from fallowmere.codec.layout import UploadLayout
from fallowmere.errors import InputError
from fallowmere.protocol.ledger import Ledger
from fallowmere.protocol.records import get_upload_size
from fallowmere.protocol.settings import BudgetSettings, Policy
from fallowmere.protocol.window import get_request_bound

# Charges that leave the window within about the duration of a run do not hold it up.
EXPIRY_HORIZON_SECONDS = 120.0
# With less, the census and the uploads would shrink, which costs more than waiting for the window.
MIN_PLANNED_BYTES = 8_000_000
# More than a numeric column takes with the largest cohort. Only a schema near the budget is planned exactly.
MAX_COLUMN_BYTES = 8000


def plan_budget(policy: Policy, running_count: int, charges: Iterable[Sequence[tuple[float, int]]]) -> int:
    """Return an equal share, among `running_count` runs, of what a typical bank has free.

    Args:
        charges: For each bank of a sample, pairs of age in seconds and bytes.
    """
    max_age_seconds = policy.window_seconds - EXPIRY_HORIZON_SECONDS
    usages = [sum(size for age, size in items if age < max_age_seconds) for items in charges]
    free_bytes = policy.budget_bytes - int(median(usages or [0]))
    return min(max(free_bytes // running_count, MIN_PLANNED_BYTES), policy.budget_bytes)


def check_histogram_size(policy: Policy, column_count: int, plan_layout: Callable[[], UploadLayout]) -> None:
    """Raise `InputError` if the `column_count` numeric columns of a cold start exceed the budget in round 1.

    Args:
        plan_layout: Returns the layout of that round, whose histograms cannot shrink.
    """
    if MAX_COLUMN_BYTES * column_count <= policy.budget_bytes:
        return
    upload_bytes = get_request_bound(get_upload_size(plan_layout()))
    budget = BudgetSettings(limit_bytes=policy.budget_bytes, window_seconds=policy.window_seconds)
    if upload_bytes > (max_bytes := Ledger(budget).max_reservable_bytes):
        raise InputError(
            f"with {column_count} numeric columns and a cohort of {policy.cohort_size}, one upload of "
            f"round 1 needs {upload_bytes} bytes, but budget.limit_bytes leaves {max_bytes}; raise that "
            "limit, lower rounds.cohort_size, or list fewer columns"
        )
