"""Passes over the scores of a large table, which stay on disk (journal/scoring-speed.md)."""

import os
import tempfile
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain
from typing import Any, TypeAlias, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fallowmere.errors import FallowmereError
from fallowmere.serving.worker_pool import map_in_workers

CHUNK_ROW_COUNT = 1 << 17
# Forking the workers takes as long as a pass over this many chunks.
MAX_LOCAL_CHUNK_COUNT = 32
MAX_RESIDENT_BYTES = 32 << 20

_Result = TypeVar("_Result")


@contextmanager
def translate_disk_errors() -> Iterator[None]:
    """Name TMPDIR in an error of a temporary file."""
    try:
        yield
    except OSError as error:
        raise FallowmereError(
            f"cannot write the scores to a temporary file: {error}. Set TMPDIR to a directory with space"
        ) from error


class SpilledVector:
    """The concatenation of `parts` in a temporary file without a name. Workers may share it."""

    def __init__(self, parts: Iterable[NDArray[Any]], dtype: DTypeLike) -> None:
        self.dtype, self._length = np.dtype(dtype), 0
        with translate_disk_errors():
            self._file = tempfile.TemporaryFile()  # noqa: SIM115
        weakref.finalize(self, self._file.raw.close)
        for part in parts:
            with translate_disk_errors():
                self._file.write(np.ascontiguousarray(part, dtype).data)
            self._length += len(part)
        with translate_disk_errors():
            self._file.flush()

    def __len__(self) -> int:
        return self._length

    def __getitem__(self, rows: slice) -> NDArray[Any]:
        (start, stop, _), size = rows.indices(self._length), self.dtype.itemsize
        return np.frombuffer(os.pread(self._file.fileno(), (stop - start) * size, start * size), self.dtype)


StoredVector: TypeAlias = NDArray[Any] | SpilledVector


def iterate_chunks(*vectors: StoredVector) -> Iterator[tuple[NDArray[Any], ...]]:
    """Yield the same consecutive rows of each of `vectors`, which have one length."""
    for start in range(0, len(vectors[0]), CHUNK_ROW_COUNT):
        yield tuple(vector[start : start + CHUNK_ROW_COUNT] for vector in vectors)


def map_chunks(function: Callable[..., _Result], *vectors: StoredVector) -> Iterator[_Result]:
    """Yield `function(*chunk)` for each of `iterate_chunks`, computed on all cores."""

    def compute_chunk(start: int) -> _Result:
        return function(*(vector[start : start + CHUNK_ROW_COUNT] for vector in vectors))

    starts = range(0, len(vectors[0]), CHUNK_ROW_COUNT)
    return (
        map_in_workers(compute_chunk, starts)
        if len(starts) > MAX_LOCAL_CHUNK_COUNT
        else map(compute_chunk, starts)
    )


def select_rows(vector: StoredVector, mask: NDArray[np.bool_]) -> NDArray[Any]:
    """Return `vector[mask]`."""
    return join_parts((part[is_selected] for part, is_selected in iterate_chunks(vector, mask)), vector.dtype)


def join_parts(parts: Iterable[NDArray[Any]], dtype: DTypeLike) -> NDArray[Any]:
    """Return `np.concatenate(parts)` without holding all parts beside it. A large buffer grows in place."""
    buffer = bytearray()
    for part in parts:
        buffer += np.ascontiguousarray(part, dtype).data
    return np.frombuffer(buffer, dtype)


def store_parts(parts: Iterable[NDArray[Any]], dtype: DTypeLike) -> StoredVector:
    """Return the concatenation of `parts`: in memory up to MAX_RESIDENT_BYTES, and otherwise on disk."""
    iterator, first_parts, byte_count = iter(parts), [], 0
    for part in iterator:
        first_parts.append(part)
        if (byte_count := byte_count + len(part) * np.dtype(dtype).itemsize) > MAX_RESIDENT_BYTES:
            return SpilledVector(chain(first_parts, iterator), dtype)
    return join_parts(first_parts, dtype)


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
