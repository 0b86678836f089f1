"""Count-min sketches (Cormode and Muthukrishnan, 2005), in which a mostly empty histogram can be masked."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.rows import FINE_BUCKET_COUNT
from fallowmere.masking.streams import KeyStream

ROW_COUNT = 8
# More buckets than this would share the cells of every row.
_MAX_BUCKET_COUNT, _MAX_CANDIDATE_COUNT = 1024, 8192


def sketch_buckets(shares: NDArray[np.floating], width: int) -> NDArray[np.float32]:
    """Return ROW_COUNT rows of `width` cells, each of which adds up all of the fine buckets' `shares`."""
    buckets = np.flatnonzero(shares)
    weights = np.tile(shares[buckets], ROW_COUNT)
    return np.bincount(_list_cells(width)[:, buckets].ravel(), weights, ROW_COUNT * width).astype(np.float32)


def recover_buckets(sketch: NDArray[np.floating]) -> NDArray[np.float32]:
    """Return the shares that a sum of `sketch_buckets` has. They are exact while most cells are empty.

    A bucket's share is at most its smallest cell. The largest such bound is taken out of the sketch first, so
    that it no longer raises those of the buckets with which it shares cells.
    """
    cells, remainder = _list_cells(len(sketch) // ROW_COUNT), sketch.astype(np.float64)
    bounds = remainder[cells].min(axis=0)
    candidates = np.argsort(-bounds, kind="stable")[: min(np.count_nonzero(bounds > 0), _MAX_CANDIDATE_COUNT)]
    shares = np.zeros(FINE_BUCKET_COUNT, np.float32)
    for _ in range(_MAX_BUCKET_COUNT):
        bounds = remainder[cells[:, candidates]].min(axis=0)
        candidates, bounds = candidates[bounds > 0], bounds[bounds > 0]
        if not len(candidates):
            break
        bucket = candidates[bounds.argmax()]
        shares[bucket] = bounds.max()
        remainder[cells[:, bucket]] -= bounds.max()
    return shares


@cache
def _list_cells(width: int) -> NDArray[np.uint16]:
    """Return the cell of each bucket in each row. `width` divides 2**16."""
    words = KeyStream(b"", "bucket sketch").read_uint16(ROW_COUNT * FINE_BUCKET_COUNT).reshape(ROW_COUNT, -1)
    return np.asarray(words % width + width * np.arange(ROW_COUNT, dtype=np.uint16)[:, None], np.uint16)
