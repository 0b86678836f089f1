"""The sums over rows that form a Fisher information, in one pass over the features."""

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.kernels.loader import load_kernel
from fallowmere.models.kernels.target import ALIGNMENT_PADDING, detect_target

BLOCK_WIDTH = 4
CHUNK_ROW_COUNT = 512
CHUNK_STRIDE = (
    CHUNK_ROW_COUNT + ALIGNMENT_PADDING
)  # Units that are a power of 2 apart would share cache sets.


def compute_row_moments(features: Matrix, weights: Vector, others: Matrix) -> tuple[Matrix, Matrix]:
    """Return `(features * weights) features'` and `others features'`, for matrices as [unit, row]."""
    (count, row_count), target = features.shape, detect_target(is_exact=True)
    if weights.shape != (row_count,) or others.shape[1:] != (row_count,):
        raise ValueError(
            f"weights of shape {weights.shape} or others of shape {others.shape} lack {row_count} rows"
        )
    if features.dtype != np.float32 or features.strides[1] != features.itemsize:
        features = np.ascontiguousarray(features, np.float32)
    width, other_height = (size + -size % BLOCK_WIDTH for size in (count, len(others)))
    height, block_height = width + other_height, target.lane_count // BLOCK_WIDTH
    blocks = np.zeros((height // block_height, width // BLOCK_WIDTH, block_height, BLOCK_WIDTH), np.float32)
    load_kernel("product_code", "row_moments", target)(
        features,
        count,
        features.strides[0] // features.itemsize,
        np.ascontiguousarray(weights, np.float32),
        np.ascontiguousarray(others, np.float32),
        len(others),
        row_count,
        np.zeros((width + height) * CHUNK_STRIDE + ALIGNMENT_PADDING, np.float32),
        blocks,
    )
    products = blocks.swapaxes(1, 2).reshape(height, width)[:, :count]
    lower = products[:count]
    return np.where(np.tri(count, dtype=np.bool_), lower, lower.T), products[width : width + len(others)]
