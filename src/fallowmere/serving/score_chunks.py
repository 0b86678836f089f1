"""Passes over the scores of a large table that need no second array of its length."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

CHUNK_ROW_COUNT = 1 << 18


def iterate_chunks(*arrays: NDArray[Any]) -> Iterator[tuple[NDArray[Any], ...]]:
    """Yield the same consecutive rows of each of `arrays`, which have one length."""
    for start in range(0, len(arrays[0]), CHUNK_ROW_COUNT):
        yield tuple(array[start : start + CHUNK_ROW_COUNT] for array in arrays)


def join_parts(parts: Iterable[NDArray[Any]], dtype: DTypeLike) -> NDArray[Any]:
    """Return `np.concatenate(parts)` without holding all parts beside it. A large buffer grows in place."""
    buffer = bytearray()
    for part in parts:
        buffer += np.ascontiguousarray(part, dtype).data
    return np.frombuffer(buffer, dtype)


def select_largest(parts: Iterable[NDArray[np.floating]], count: int) -> NDArray[np.floating]:
    """Return the `count` largest values of `parts`, the largest first. There is a part, and `count` > 0."""
    kept: list[NDArray[np.floating]] = []
    bound = -np.inf
    for part in parts:
        kept.append(part[part >= bound] if bound == -np.inf else part[part > bound])
        if sum(map(len, kept)) > 2 * count:
            values = np.concatenate(kept)
            values.partition(len(values) - count)
            kept, bound = [values[-count:].copy()], values[-count]
    return np.sort(np.concatenate(kept))[::-1][:count]
