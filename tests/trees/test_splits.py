"""The search of all histograms at once, against a loop over each one's candidates."""

import numpy as np
import pytest

from fallowmere.trees.splits import MIN_HESSIAN, find_splits

PENALTY, CATEGORY_PENALTY = 5.0, 20.0


def split_histogram(histogram, is_categorical):
    """Return the best gain and its left cells, in the order of operations that stored runs depend on."""
    gradients, hessians = histogram.T.tolist()
    cells = list(range(len(histogram)))
    orders, penalty = [cells, cells[1:]], PENALTY + CATEGORY_PENALTY * is_categorical
    if is_categorical:
        steps = {
            cell: gradients[cell] / (hessians[cell] + PENALTY / 2) for cell in cells if hessians[cell] > 1
        }
        orders = [sorted(steps, key=steps.get, reverse=is_reversed) for is_reversed in (True, False)]
    total_gradient, total_hessian = np.cumsum([gradients, hessians], axis=1)[:, -1]
    best_gain, left_cells = 0.0, []
    for order in orders:
        gradient = hessian = 0.0
        for index, cell in enumerate(order):
            gradient, hessian = gradient + gradients[cell], hessian + hessians[cell]
            if min(hessian, total_hessian - hessian) >= MIN_HESSIAN:
                gain = gradient**2 / (hessian + penalty)
                gain += (total_gradient - gradient) ** 2 / (total_hessian - hessian + penalty)
                gain -= total_gradient**2 / (max(total_hessian, 0) + PENALTY)
                if gain > best_gain:
                    best_gain, left_cells = gain, order[: index + 1]
    return np.float32(best_gain), sorted(left_cells)


@pytest.mark.parametrize("scale", [0.3, 3, 100])
@pytest.mark.parametrize("count", [0, 1, 200])
def test_each_histogram_gets_its_best_split(count, scale):
    rng = np.random.default_rng(count)
    is_categorical = rng.random(count) < 0.5
    sizes = rng.integers(1, np.where(is_categorical, 64, 9))
    # Integers give equal steps and equal gains. The noise of a masked sum makes some Hessians negative.
    sums = np.rint(scale * rng.normal((0, 1), 1, (sizes.sum(), 2))).astype(np.float32)
    gains, is_right = find_splits(sums, sizes, is_categorical, PENALTY, CATEGORY_PENALTY)
    for gain, end, size, kind in zip(gains, sizes.cumsum(), sizes, is_categorical, strict=True):
        cells = slice(end - size, end)
        assert (gain, np.flatnonzero(~is_right[cells]).tolist()) == split_histogram(sums[cells], kind)
