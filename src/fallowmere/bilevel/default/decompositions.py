"""The server's matrix decompositions, which are most of a merge (journal/round-tail.md).

The curvature changes in one round of four, so results are cached by the content of their input. The cache
changes no bit of a result.
"""

from collections.abc import Callable
from functools import lru_cache
from typing import TypeVar

import numpy as np

from fallowmere.bilevel.problem import Matrix

# Above the number of factors of all networks that one leader trains at a time.
_CACHED_FACTOR_COUNT = 96

_Result = TypeVar("_Result")


def _cache_by_content(function: Callable[[Matrix], _Result]) -> Callable[[Matrix], _Result]:
    @lru_cache(maxsize=_CACHED_FACTOR_COUNT)
    def call_function(content: bytes, shape: tuple[int, ...], dtype: str) -> _Result:
        return function(np.frombuffer(content, dtype).reshape(shape))

    return lambda factor: call_function(factor.tobytes(), factor.shape, factor.dtype.str)


def _protect_array(array: Matrix) -> Matrix:
    array.flags.writeable = False
    return array


@_cache_by_content
def invert_factor(factor: Matrix) -> Matrix:
    """Return the read-only inverse of each block of `factor`."""
    return _protect_array(np.linalg.inv(factor))


@_cache_by_content
def decompose_factor(factor: Matrix) -> tuple[Matrix, Matrix]:
    """Return the read-only absolute eigenvalues and the eigenvectors of each block of `factor`."""
    values, vectors = np.linalg.eigh(factor)
    return _protect_array(np.abs(values)), _protect_array(vectors)
