"""A bank's products with the whiteners, whose factors are triangular (journal/bank-computation.md).

The server uses `Basis`, whose results the audit repeats bit for bit.
"""

import numpy as np

from fallowmere.bilevel.default.curvature import Basis
from fallowmere.bilevel.default.kronecker import Factors
from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.kernels.loader import load_kernel
from fallowmere.models.kernels.target import ALIGNMENT_PADDING, MAX_TILE_SIZE, detect_target

MIN_KERNEL_SIZE = 32  # A matrix with fewer rows or columns has too few zeros in its factors.


class TriangularBasis:
    """A `basis` with lower triangular factors or, if `is_transposed`, the transpose of it."""

    def __init__(self, basis: Basis, is_transposed: bool = False) -> None:
        self._layout, self._is_lower = basis.layout, not is_transposed
        self._factors = (basis.transpose() if is_transposed else basis).factors
        self._operands = list(map(_arrange_operands, self._factors))

    def multiply(self, vector: Vector) -> Vector:
        """Return the image of `vector`."""
        vector, result = np.ascontiguousarray(vector, np.float32), np.empty(len(vector), np.float32)
        kernel = load_kernel("product_code", "triangular_product", detect_target(is_exact=True))
        pairs = zip(self._layout.split_matrices(vector), self._layout.split_matrices(result), strict=True)
        for (matrix, image), factors, operands in zip(pairs, self._factors, self._operands, strict=True):
            if operands is None:
                image[:] = factors.multiply(matrix)
                continue
            (height, width), partial = matrix.shape, np.empty_like(matrix)
            panel = np.empty(max(height, width) * MAX_TILE_SIZE + ALIGNMENT_PADDING, np.float32)
            kernel(matrix, operands[1], partial, panel, height, width, width, False, self._is_lower)
            kernel(operands[0], partial, image, panel, height, height, width, True, self._is_lower)
        return result


def _arrange_operands(factors: Factors) -> tuple[Matrix, Matrix] | None:
    """Return `left` and `right'` as the kernel reads them, or None if a factor is split or small."""
    if any(len(side) > 1 or side.shape[1] < MIN_KERNEL_SIZE for side in factors):
        return None
    return np.ascontiguousarray(factors.left[0], np.float32), np.ascontiguousarray(
        factors.right[0].T, np.float32
    )
