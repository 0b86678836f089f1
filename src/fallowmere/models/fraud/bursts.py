"""Estimates how many independent events a bank's fraud labels stand for.

The priors and the horizon follow the number of fraud labels. A burst of nearly equal rows is one event, and
the network memorizes it if each row counts. Held-out rows cannot show that, because they share its bursts.
A burst is a few rows that are far closer to each other than to any other fraud label. Rows of a smooth
distribution have no such gap, unless they have only one or two dimensions.
See journal/bugs/bursts-counted-as-frauds.md.
"""

import math
from dataclasses import replace

import numpy as np
from msgspec import structs

from fallowmere.bilevel.default.objective import FIFTH_REVISION, RoundContext
from fallowmere.bilevel.problem import Matrix
from fallowmere.data.bank import BankData
from fallowmere.models.bank_cache import cache_per_bank

MAX_ROW_COUNT, MAX_QUERY_COUNT, MAX_BURST_SIZE = 8000, 200, 40
MIN_GAP_RATIO = 2.5  # The distance of the nearest row outside a burst, over that of the farthest inside.
MAX_RELATIVE_RADIUS = 0.25  # The limit on the latter, as a share of the median distance between fraud labels.
MIN_DISTANCE = 1e-4  # Rows that are closer have equal values, as all rows of a few discrete columns do.
MAX_EVENT_SHARE = 0.55  # A larger share changes little, and chance gives about 0.7 in one dimension.


def limit_to_events(bank: BankData, label_count: int, context: RoundContext) -> tuple[int, RoundContext]:
    """Return the events among the bank's `label_count` fraud labels, and a context that draws no more.

    The server takes the fraud labels of a round for independent, so it must not get all rows of a burst.
    """
    if context.revision <= FIFTH_REVISION or (share := estimate_event_share(bank)) == 1:
        return label_count, context
    event_count = math.ceil(share * label_count)
    options = structs.replace(context.options, fraud_rows=min(context.options.fraud_rows, event_count))
    return event_count, replace(context, options=options)


@cache_per_bank
def estimate_event_share(bank: BankData) -> float:
    """Return the number of bursts and single fraud labels over that of all fraud labels, or 1."""
    count = min(int(bank.train.cache.count_records(1).sum()), MAX_ROW_COUNT)
    return measure_event_share(bank.train.sample(np.random.default_rng(0), count, 0).numeric)


def measure_event_share(values: Matrix) -> float:
    """Return `estimate_event_share` for the [row, column] `values`."""
    if len(values) <= 2 * MAX_BURST_SIZE or not values.size:
        return 1.0
    points = values.astype(np.float64)
    norms, stride = np.square(points).sum(axis=1), -(-len(points) // MAX_QUERY_COUNT)
    squares = (norms[::stride, None] + norms - 2 * points[::stride] @ points.T).clip(0)
    max_radius = MAX_RELATIVE_RADIUS * np.sqrt(np.median(squares[:, ::stride]))
    # Column k has the distance of the k-th nearest other row.
    nearest = np.sqrt(np.sort(np.partition(squares, MAX_BURST_SIZE)[:, : MAX_BURST_SIZE + 1]))
    radii = nearest[:, :-1]
    is_edge = (radii > MIN_DISTANCE) & (radii < max_radius) & (nearest[:, 1:] > MIN_GAP_RATIO * radii)
    sizes = (is_edge * np.arange(1, MAX_BURST_SIZE + 1)).max(axis=1).clip(1)
    share = float(np.mean(1 / sizes))
    return share if share < MAX_EVENT_SHARE else 1.0
