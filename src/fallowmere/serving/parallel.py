"""Spreads the batches of a table over the cores, and keeps their order (journal/scoring-speed.md)."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from typing import Any, TypeVar

import pyarrow as pa

from fallowmere.data.formats.tables import Batch
from fallowmere.data.schema import Schema
from fallowmere.data.values.column_scans import is_text_type
from fallowmere.serving.evidence import refuse_search
from fallowmere.serving.worker_pool import map_in_workers

# Bounds a worker's memory. With fewer cells, the fixed costs of a batch would show.
TASK_CELL_COUNT, MIN_TASK_ROW_COUNT = 400_000, 1024

_Encoded = TypeVar("_Encoded")
_Result = TypeVar("_Result")


def map_batches(
    batches: Iterable[Batch],
    schema: Schema,
    encode: Callable[[Batch], _Encoded],
    compute: Callable[[Batch, _Encoded], _Result],
    can_fork: bool,
) -> Iterator[_Result]:
    """Yield `compute(part, encode(part))` for consecutive nonempty parts of `batches`.

    Only `encode` may use `Batch.decimal_marks`, which search the file on demand and remember earlier batches.
    So a batch that needs them, as every batch of a CSV file does, is encoded in this process.
    """
    needs_evidence = False

    def iterate_items() -> Iterator[tuple[Batch, _Encoded | None]]:
        for batch in batches:
            is_dependent = needs_evidence or _has_text_numbers(batch, schema)
            yield from ((part, encode(part) if is_dependent else None) for part in _split_batch(batch))

    def compute_item(item: tuple[Batch, _Encoded | None]) -> _Result:
        batch, encoded = item
        return compute(batch, encode(batch) if encoded is None else encoded)

    def compute_locally(item: tuple[Batch, _Encoded | None]) -> _Result:
        nonlocal needs_evidence
        result = compute_item(item)
        needs_evidence |= item[0].decimal_marks.has_searched
        return result

    def compute_packed(packed: tuple[Any, ...]) -> _Result:
        path, stream, row_numbers, declared, encoded = packed
        columns = pa.ipc.open_stream(stream).read_next_batch()
        return compute_item((Batch(path, columns, row_numbers, refuse_search(declared)), encoded))

    if not can_fork:
        return map(compute_item, iterate_items())
    return map_in_workers(compute_locally, iterate_items(), compute_packed, _pack_item)


def _pack_item(item: tuple[Batch, object]) -> tuple[Any, ...]:
    """Pickling a slice of a batch would copy the whole batch."""
    batch, encoded = item

    def write_stream(sink: pa.NativeFile) -> None:
        with pa.ipc.new_stream(sink, batch.columns.schema) as writer:
            writer.write_batch(batch.columns)

    # A buffer that grows would be copied several times.
    write_stream(counter := pa.MockOutputStream())
    write_stream(pa.FixedSizeBufferWriter(stream := pa.allocate_buffer(counter.size())))
    return batch.path, stream, batch.row_numbers, batch.decimal_marks.declared, encoded


def _has_text_numbers(batch: Batch, schema: Schema) -> bool:
    fields = batch.columns.schema
    is_csv = batch.decimal_marks.separator is not None
    return is_csv or any(is_text_type(fields.field(name).type) for name in schema.numeric)


def _split_batch(batch: Batch) -> Iterator[Batch]:
    row_count = len(batch.columns)
    part_count = -(-row_count // max(TASK_CELL_COUNT // batch.columns.num_columns, MIN_TASK_ROW_COUNT))
    for index in range(part_count):
        rows = slice(row_count * index // part_count, row_count * (index + 1) // part_count)
        yield replace(batch, columns=batch.columns[rows], row_numbers=batch.row_numbers[rows])
