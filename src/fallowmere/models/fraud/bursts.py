"""Estimates how many independent events a bank's fraud labels stand for.

The priors and the horizon follow the number of fraud labels. A burst of nearly equal rows is one event, and
the network memorizes it if each row counts. Held-out rows cannot show that, because they share its bursts.
A burst is a few rows that are far closer to each other than to any other fraud label. Rows of a smooth
distribution have no such gap, unless they have only one or two dimensions. Discrete values, such as list
prices, have gaps too, but their groups consist mostly of legitimate rows.
See journal/bugs/bursts-counted-as-frauds.md.
"""

import math
from dataclasses import replace

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fallowmere.bilevel.default.objective import FIFTH_REVISION, RoundContext
from fallowmere.bilevel.problem import Matrix
from fallowmere.data.bank import BankData
from fallowmere.models.bank_cache import cache_per_bank

MAX_ROW_COUNT, MAX_QUERY_COUNT, MAX_BURST_SIZE = 8000, 200, 40
MIN_GAP_RATIO = 2.5  # The distance of the nearest row outside a burst, over that of the farthest inside.
MAX_RELATIVE_RADIUS = 0.25  # The limit on the latter, as a share of the median distance between fraud labels.
MIN_DISTANCE = 1e-4  # Rows that are closer have equal values, as all rows of a few discrete columns do.
MAX_LEGITIMATE_COUNT, MAX_LEGITIMATE_RATIO = 30_000, 2.0  # A burst's missed labels, over its fraud labels.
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
    table, rng = bank.train, np.random.default_rng(0)
    fraud_count = min(int(table.cache.count_records(1).sum()), MAX_ROW_COUNT)
    frauds = table.sample(rng, fraud_count, 0).numeric
    if measure_event_share(frauds, frauds[:0], 0) == 1:  # Most banks need not read their legitimate rows.
        return 1.0
    count = min(int(table.cache.count_records(0).sum()), MAX_LEGITIMATE_COUNT)
    weight = table.negative_count / max(count, 1) * fraud_count / table.positive_count
    return measure_event_share(frauds, table.sample(rng, 0, count).numeric, weight)


def measure_event_share(frauds: Matrix, legitimate: Matrix, legitimate_weight: float) -> float:
    """Return `estimate_event_share` for [row, column] values. A fraud label has the weight 1."""
    if len(frauds) <= 2 * MAX_BURST_SIZE or not frauds.size:
        return 1.0
    stride = math.ceil(len(frauds) / MAX_QUERY_COUNT)
    distances = _measure_distances(frauds[::stride], frauds)
    max_radius = MAX_RELATIVE_RADIUS * np.median(distances[:, ::stride])
    # Column k has the distance of the k-th nearest other row.
    nearest = np.sort(np.partition(distances, MAX_BURST_SIZE)[:, : MAX_BURST_SIZE + 1])
    radii = nearest[:, :-1]
    is_edge = (radii > MIN_DISTANCE) & (radii < max_radius) & (nearest[:, 1:] > MIN_GAP_RATIO * radii)
    sizes = (is_edge * np.arange(1, MAX_BURST_SIZE + 1)).max(axis=1).clip(1)
    limits = MIN_GAP_RATIO * np.take_along_axis(radii, sizes[:, None] - 1, axis=1)
    legitimate_counts = (_measure_distances(frauds[::stride], legitimate) < limits).sum(axis=1)
    sizes[legitimate_weight * legitimate_counts > MAX_LEGITIMATE_RATIO * sizes] = 1
    share = float(np.mean(1 / sizes))
    return share if share < MAX_EVENT_SHARE else 1.0


def _measure_distances(queries: Matrix, rows: Matrix) -> NDArray[np.float64]:
    """Return the Euclidean distances as [query, row]."""
    first, second = queries.astype(np.float64), rows.astype(np.float64)
    squares = np.square(first).sum(axis=1)[:, None] + np.square(second).sum(axis=1) - 2 * first @ second.T
    distances: NDArray[np.float64] = np.sqrt(squares.clip(0))
    return distances
