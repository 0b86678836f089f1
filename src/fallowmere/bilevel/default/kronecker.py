"""Linear algebra on a pair of Kronecker factors, which act on a matrix X as `left X right'`.

A factor is block-diagonal, and is held as [block count, block size, block size]. The last block is padded.
"""

from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default.structure import Shape, join_arrays, split_vector
from fallowmere.bilevel.problem import Matrix, Vector

MAX_BLOCK_SIZE = 192


class Factors(NamedTuple):
    """The factor for the rows of a matrix, and that for its columns."""

    left: Matrix
    right: Matrix

    def multiply(self, matrix: Matrix) -> Matrix:
        """Return `left matrix right'`."""
        return _multiply_blocks(self.left, _multiply_blocks(self.right, matrix.T).T)

    def transform(self, function: Callable[[Matrix], Matrix]) -> "Factors":
        """Return `function` of each factor."""
        return Factors(function(self.left), function(self.right))

    def transpose(self) -> "Factors":
        """Return the transpose of each factor."""
        return Factors(self.left.mT, self.right.mT)

    def change_basis(self, basis: "Factors") -> "Factors":
        """Return `basis factor basis'` for each factor."""
        return Factors(*(change @ factor @ change.mT for change, factor in zip(basis, self, strict=True)))


def get_block_shapes(shape: Shape) -> list[Shape]:
    """Return the block count and the block size of both factors of a matrix of `shape`.

    A factor that is split has blocks no larger than the other dimension, so it is no larger than the matrix.
    """
    counts = [
        1 if size <= MAX_BLOCK_SIZE else -(-size // min(other_size, MAX_BLOCK_SIZE))
        for size, other_size in (shape, shape[::-1])
    ]
    return [(count, -(-size // count)) for size, count in zip(shape, counts, strict=True)]


def group_rows(matrix: Matrix, block_count: int, block_size: int) -> Matrix:
    """Return `matrix` as [block_count, block_size, columns], padded with rows of zeros."""
    if missing_count := block_count * block_size - len(matrix):
        matrix = np.concatenate([matrix, np.zeros((missing_count, matrix.shape[1]), np.float32)])
    return matrix.reshape(block_count, block_size, -1)


def _multiply_blocks(factor: Matrix, matrix: Matrix) -> Matrix:
    product = factor @ group_rows(matrix, *factor.shape[:2])
    return product.reshape(-1, matrix.shape[1])[: len(matrix)]


def compute_trace(factor: Matrix) -> float:
    """Return the trace of a block-diagonal factor."""
    return float(np.einsum("bii->", factor))


def compute_second_moments(matrices: NDArray[np.float32]) -> Factors:
    """Return the diagonal blocks of the sums of X X' and of X' X over the first axis of `matrices`."""
    sides = np.hstack(list(matrices)), matrices.reshape(-1, matrices.shape[-1]).T
    block_shapes = get_block_shapes((len(sides[0]), len(sides[1])))
    groups = [group_rows(side, *shape) for side, shape in zip(sides, block_shapes, strict=True)]
    return Factors(*(group @ group.mT for group in groups))


def create_identity(shape: Shape) -> Factors:
    """Return identity factors for a matrix of `shape`."""
    return Factors(
        *(np.tile(np.eye(size, dtype=np.float32), (count, 1, 1)) for count, size in get_block_shapes(shape))
    )


@cache
def _get_triangle_mask(block_count: int, block_size: int) -> NDArray[np.bool_]:
    return np.tile(np.tri(block_size, dtype=np.bool_), (block_count, 1, 1))


def count_triangle_values(shape: Shape) -> int:
    """Return the length of `pack_triangles` for the factors of a matrix of `shape`."""
    return sum(count * size * (size + 1) // 2 for count, size in get_block_shapes(shape))


def pack_triangles(factors: Sequence[Factors]) -> Vector:
    """Return the lower triangles of all `factors` as one vector."""
    return join_arrays([side[_get_triangle_mask(*side.shape[:2])] for pair in factors for side in pair])


def unpack_triangles(vector: Vector, shapes: Sequence[Shape]) -> list[Factors]:
    """Invert `pack_triangles` for lower triangular factors of matrices of `shapes`."""
    block_shapes = [block_shape for shape in shapes for block_shape in get_block_shapes(shape)]
    parts = split_vector(vector, [count * size * (size + 1) // 2 for count, size in block_shapes])
    sides = [np.zeros((count, size, size), np.float32) for count, size in block_shapes]
    for side, part in zip(sides, parts, strict=True):
        side[_get_triangle_mask(*side.shape[:2])] = part
    return [Factors(*pair) for pair in zip(sides[::2], sides[1::2], strict=True)]


def unpack_symmetric(vector: Vector, shapes: Sequence[Shape]) -> list[Factors]:
    """Invert `pack_triangles` for symmetric factors."""
    return [
        pair.transform(lambda side: np.where(_get_triangle_mask(*side.shape[:2]), side, side.mT))
        for pair in unpack_triangles(vector, shapes)
    ]
