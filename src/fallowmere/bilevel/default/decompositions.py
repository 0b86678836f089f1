"""Caches the server's matrix decompositions, which are most of a merge (journal/round-tail.md).

The curvature changes in one round of four, and the leader computes what needs no sum while the banks work.
The cache changes no bit of a result.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache, wraps
from typing import TypeVar, TypeVarTuple

import numpy as np

from fallowmere.bilevel.problem import Matrix
from fallowmere.hashing import compute_digest

# Above the number of networks that one leader trains at a time.
_CACHED_RESULT_COUNT = 6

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


def protect_array(array: Matrix) -> Matrix:
    """Make `array` read-only, and return it."""
    array.flags.writeable = False
    return array


def _describe_value(value: object) -> object:
    if isinstance(value, np.ndarray):
        return value.shape, value.dtype.str, compute_digest(value.ravel().view(np.uint8).data)
    return repr(value)
