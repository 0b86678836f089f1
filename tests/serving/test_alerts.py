"""The threshold for a budget, against a search over all thresholds."""

import numpy as np
import pytest

from fallowmere.serving.alerts import describe_alerts, find_threshold


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("counts_all_rows", [False, True])
def test_threshold_has_the_most_alerts_within_the_budget(dtype, counts_all_rows):
    rng = np.random.default_rng(0)
    for _ in range(500):
        # Tied, negative and adjacent values.
        values = rng.standard_normal(5).astype(dtype)
        scores = rng.choice(np.concatenate([values, np.nextafter(values, np.inf, dtype=dtype)]), 100)
        is_counted = np.ones(100, bool) if counts_all_rows else rng.random(100) < 0.8
        percent = int(rng.integers(101))
        counts = [
            (scores >= threshold).sum()
            for threshold in (*scores, np.inf)
            if 100 * (scores[is_counted] >= threshold).sum() <= percent * is_counted.sum()
        ]
        threshold = find_threshold(scores, percent / 100, None if counts_all_rows else is_counted)
        assert (scores >= threshold).sum() == (scores.astype(float) >= threshold).sum() == max(counts)


def test_amounts_count_by_magnitude_and_undefined_figures_are_none():
    scores, labels = np.array([0.9, 0.8, 0.1, 0.1]), np.array([True, True, True, False])
    point = describe_alerts("model", scores, labels, 0.85, np.array([-30, np.nan, 10, 1000]), rows_per_day=8)
    assert (point.recall, point.recall_by_amount, point.alerts_per_day) == (1 / 3, 0.75, 2)
    point = describe_alerts("model", scores, np.zeros(4, bool), 1.0, np.ones(4))
    assert (point.precision, point.recall, point.recall_by_amount, point.false_positive_rate) == (
        None,
        None,
        None,
        0,
    )
