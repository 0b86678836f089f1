"""Tells a listener how far the passes over a table are."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from contextvars import ContextVar
from typing import TypeAlias

import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.formats.tables import Batch

# Given a pass's label and its row count if that is known, it provides a function that counts finished rows.
ProgressDisplay: TypeAlias = Callable[[str, int | None], AbstractContextManager[Callable[[int], object]]]

_display: ContextVar[ProgressDisplay | None] = ContextVar("progress_display", default=None)


@contextmanager
def report_progress(display: ProgressDisplay) -> Iterator[None]:
    """Make `track_batches` use `display` in this block."""
    token = _display.set(display)
    try:
        yield
    finally:
        _display.reset(token)


def track_batches(label: str, table: TableSnapshot, batches: Iterable[Batch]) -> Iterator[Batch]:
    """Yield `batches`, which are all rows of `table`."""
    if (display := _display.get()) is None:
        yield from batches
        return
    with display(label, _count_rows(table)) as add_rows:
        for batch in batches:
            yield batch
            add_rows(len(batch.columns))


def _count_rows(table: TableSnapshot) -> int | None:
    """Return None unless all files are Parquet."""
    with suppress(OSError, pa.ArrowException):
        return sum(pq.read_metadata(file.path.absolute()).num_rows for file in table.files)
    return None
