"""A random orthogonal map after which every value of a vector is about normal, with one variance.

Each of two passes flips signs and applies the Walsh-Hadamard transform to blocks of `BLOCK_SIZE` values. A
transposition between them spreads each block over all others, so that a few large table rows do not fill one.
"""

from functools import lru_cache, reduce
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE
from fallowmere.masking.streams import KeyStream, hash_fields

_Float = TypeVar("_Float", np.float32, np.float64)

# The transform of a block is the Kronecker product of this matrix with itself.
_FACTOR = reduce(np.kron, [np.array([[1, 1], [1, -1]], np.int8)] * (BLOCK_SIZE.bit_length() // 2))


def rotate_values(values: NDArray[_Float], seed: int) -> NDArray[_Float]:
    """Return the rotation of `values`, whose length is a multiple of `BLOCK_SIZE`."""
    first_signs, second_signs = _get_signs(seed, len(values))
    spread = _transform_blocks(values * first_signs)
    spread *= second_signs
    rotated = _transform_blocks(spread).reshape(BLOCK_SIZE, -1).T.ravel()
    rotated /= BLOCK_SIZE
    return rotated


def restore_integers(integers: NDArray[np.int16], seed: int) -> NDArray[np.float64]:
    """Invert `rotate_values`. All sums are integers below 2**53, so any BLAS gives the same bits."""
    first_signs, second_signs = _get_signs(seed, len(integers))
    spread = _transform_blocks(integers.astype(np.float64)).reshape(BLOCK_SIZE, -1).T.ravel()
    restored, factor = spread * second_signs, _FACTOR.astype(np.float64)
    for _ in range(2):
        restored = restored.reshape(len(factor), -1).T @ factor
    return np.asarray(restored.ravel() * first_signs / BLOCK_SIZE, np.float64)


def _transform_blocks(values: NDArray[_Float]) -> NDArray[_Float]:
    """Return the first value of every transformed block, then the second of each, and so on."""
    factor = _FACTOR.astype(values.dtype)
    for _ in range(2):
        values = factor @ values.reshape(-1, len(factor)).T
    return values.ravel()


@lru_cache(maxsize=64)
def _get_signs(seed: int, count: int) -> NDArray[np.int8]:
    return KeyStream(hash_fields("rotation seed", seed), "rotation").read_signs(2 * count).reshape(2, count)
