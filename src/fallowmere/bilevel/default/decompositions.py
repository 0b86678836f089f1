"""Caches and parallelizes the server's matrix decompositions (journal/commit-sequence.md).

The curvature changes in one round of four, and the leader computes what needs no sum while the banks work.
Nothing here changes a bit of a result.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache, wraps
from typing import TypeVar, TypeVarTuple

import numpy as np

from fallowmere.bilevel.default.kronecker import Factors
from fallowmere.bilevel.problem import Matrix
from fallowmere.hashing import compute_digest
from fallowmere.parallel import map_in_parallel

# Above the number of networks that one leader trains at a time.
_CACHED_RESULT_COUNT = 6
# A call for smaller blocks is shorter than the two handovers of the GIL that a thread needs.
_MIN_PARALLEL_BLOCK_SIZE = 64

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


@dataclass(frozen=True)
class _Call:
    description: tuple[object, ...]
    compute_result: Callable[[], object] = field(compare=False)


def cache_by_content(function: Callable[[*_Arguments], _Result]) -> Callable[[*_Arguments], _Result]:
    """Cache a `function` with a read-only result. Each argument is an array, or has a complete `repr`."""
    get_result = lru_cache(_CACHED_RESULT_COUNT)(lambda call: call.compute_result())

    @wraps(function)
    def call_function(*arguments: *_Arguments) -> _Result:
        result: _Result = get_result(
            _Call(tuple(map(_describe_value, arguments)), lambda: function(*arguments))
        )
        return result

    return call_function


def map_factors(
    function: Callable[[Matrix], _Result], pairs: Sequence[Factors]
) -> list[tuple[_Result, _Result]]:
    """Return `function`, which is one LAPACK call, of the left and of the right factor of each pair."""
    factors = [factor for pair in pairs for factor in pair]
    indices = [index for index, factor in enumerate(factors) if factor.shape[1] >= _MIN_PARALLEL_BLOCK_SIZE]
    large = dict(zip(indices, map_in_parallel(function, [factors[index] for index in indices]), strict=True))
    results = [large[index] if index in large else function(factor) for index, factor in enumerate(factors)]
    return list(zip(results[::2], results[1::2], strict=True))


def protect_array(array: Matrix) -> Matrix:
    """Make `array` read-only, and return it."""
    array.flags.writeable = False
    return array


def _describe_value(value: object) -> object:
    if isinstance(value, np.ndarray):
        return value.shape, value.dtype.str, compute_digest(value.ravel().view(np.uint8).data)
    return repr(value)
