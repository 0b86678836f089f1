"""Joins scores with rows on an id in bounded memory (journal/scoring-speed.md).

Both sides are partitioned on disk by a hash of the id, and each pair of partitions is joined in memory. The
results are partitioned again, by row index, which restores the order of the rows.
"""

import tempfile
import zlib
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.errors import InputError
from fallowmere.plurals import format_count
from fallowmere.serving.score_chunks import StoredVector, store_parts, translate_disk_errors

# Each partition has an open file in three sets, and a process may be limited to 1,024 files.
PARTITION_ROW_COUNT, MAX_PARTITION_COUNT = 1 << 19, 200
_MAX_RESIDENT_BYTES = 1 << 18


class IdColumn(NamedTuple):
    """The ids of the table `path`, in consecutive `parts` of type large_string without nulls."""

    path: Path
    row_count: int
    parts: Iterable[pa.Array]


class JoinError(InputError):
    """A row has no score, or an id is not unique."""


def join_scores(name: str, row_ids: IdColumn, score_ids: IdColumn, scores: StoredVector) -> StoredVector:
    """Return for each of `row_ids` the one of `scores` whose entry of `score_ids` is the same.

    Raises:
        JoinError: There is no such score or more than one, or two rows have the same id in the column `name`.
    """
    max_row_count = max(row_ids.row_count, score_ids.row_count)
    partition_count = min(max_row_count // PARTITION_ROW_COUNT + 1, MAX_PARTITION_COUNT)
    range_size = row_ids.row_count // partition_count + 1
    with ExitStack() as stack:
        row_partitions = _Partitions(stack, partition_count, id=pa.large_string(), index=pa.int64())
        for rows, ids in _number_parts(row_ids.parts):
            row_partitions.add_rows(_hash_ids(ids) % partition_count, ids, np.arange(rows.start, rows.stop))
        score_partitions = _Partitions(stack, partition_count, id=pa.large_string(), score=pa.float64())
        for rows, ids in _number_parts(score_ids.parts):
            score_partitions.add_rows(_hash_ids(ids) % partition_count, ids, scores[rows])
        results = _Partitions(stack, partition_count, index=pa.int64(), score=pa.float64())
        missing_count, missing_examples, duplicate_problem = 0, [], ""
        for (expected, row_indices), (actual, values) in zip(row_partitions, score_partitions, strict=True):
            matches = pc.index_in(expected, actual)
            if matches.null_count:
                first = pc.index(matches.is_null(), True).as_py()
                missing_examples.append((row_indices[first].as_py(), expected[first].as_py()))
                missing_count += matches.null_count
            elif not duplicate_problem:
                duplicate_problem = _describe_duplicate(row_ids.path, score_ids.path, actual, matches)
                results.add_rows(row_indices.to_numpy() // range_size, row_indices, values.take(matches))
        prefix = f"cannot join {score_ids.path} with {row_ids.path} on the column {name!r}"
        if missing_count:
            _, example = min(missing_examples)
            raise JoinError(
                f"{prefix}: no score for {format_count(missing_count, 'row')}, such as {example!r}"
            )
        if duplicate_problem:
            raise JoinError(f"{prefix}: {duplicate_problem}")
        return store_parts(
            (_order_scores(indices, values, range_size) for indices, values in results), np.float64
        )


class _Partitions:
    """`count` tables with the columns `types`, in temporary files that `stack` closes. They are read once."""

    def __init__(self, stack: ExitStack, count: int, **types: pa.DataType) -> None:
        self._schema = pa.schema(types)
        self._files = [tempfile.SpooledTemporaryFile(_MAX_RESIDENT_BYTES) for _ in range(count)]  # noqa: SIM115
        stack.callback(self._close_files)
        for file in self._files:
            file.write(self._schema.serialize())

    def add_rows(self, partition_indices: NDArray[np.integer], *columns: Any) -> None:
        """Append each row of `columns` to the partition with its index."""
        # A stable sort of 16-bit keys is a radix sort.
        order = np.argsort(partition_indices.astype(np.uint16), stable=True)
        batch, start = pa.record_batch(list(columns), schema=self._schema).take(order), 0
        with translate_disk_errors():
            for file, count in zip(self._files, np.bincount(partition_indices).tolist(), strict=False):
                file.write(batch.slice(start, count).serialize())
                start += count

    def __iter__(self) -> Iterator[list[pa.Array]]:
        for file in self._files:
            with translate_disk_errors(), file:
                file.seek(0)
                table = pa.ipc.open_stream(file.read()).read_all()
            yield [column.combine_chunks() for column in table.columns]

    def _close_files(self) -> None:
        for file in self._files:
            # After a failed write, closing tries that write again.
            with suppress(OSError):
                file.close()


def _number_parts(parts: Iterable[pa.Array]) -> Iterator[tuple[slice, pa.Array]]:
    start = 0
    for part in parts:
        yield slice(start, start := start + len(part)), part


def _hash_ids(ids: pa.Array) -> NDArray[np.int64]:
    contents = ids.cast(pa.large_binary()).to_numpy(zero_copy_only=False)
    return np.fromiter(map(zlib.crc32, contents), np.int64, len(ids))


def _describe_duplicate(rows_path: Path, scores_path: Path, actual: pa.Array, matches: pa.Array) -> str:
    """Return which table repeats a row's id, or "". `matches` has each row's first index in `actual`."""
    row_counts = np.bincount(matches.to_numpy(), minlength=len(actual))
    score_counts = np.bincount(pc.index_in(actual, actual).to_numpy(), minlength=len(actual))
    for path, counts in ((rows_path, row_counts), (scores_path, score_counts * (row_counts > 0))):
        if counts.max(initial=0) > 1:
            return f"{path} has {actual[int(counts.argmax())].as_py()!r} more than once"
    return ""


def _order_scores(row_indices: pa.Array, scores: pa.Array, range_size: int) -> NDArray[np.float64]:
    ordered = np.empty(len(scores), np.float64)
    ordered[row_indices.to_numpy() % range_size] = scores.to_numpy()
    return ordered
