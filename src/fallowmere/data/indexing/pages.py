"""Pages: further samples of a class that its cache holds only in part (journal/distinct-rows.md).

A page is a cache file with one label. It belongs to one complete cache, whose name starts its own. A trainer
requests the next page with an empty file, and the client's `BankIndexer` has it built.
"""

from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from fallowmere.data.indexing.cache import TableCache, load_cache
from fallowmere.data.schema import Schema

# Of each label. One more stays on disk, since a round may still be reading it.
SERVED_PAGE_COUNT = 2
# It is empty until the first page.
POSITIONS_FILE_NAME = "page-positions.msgpack"

_Position = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
# `ChunkEntry.positions` by `ChunkEntry.key`. They outlast the versions of a table.
Positions = dict[str, tuple[_Position, _Position]]


def get_request_path(cache: TableCache, label: int) -> Path:
    """Return the file that exists while a page with `label` is requested."""
    return cache.path.with_name(f"{cache.path.name}.{label}.request")


def request_page(cache: TableCache, label: int) -> None:
    """Ask for more rows with `label`, if the table has more than `cache`."""
    if label in cache.thinned_labels:
        with suppress(OSError):  # Training continues on the rows that it has.
            get_request_path(cache, label).touch(mode=0o600)


def list_requested_labels(cache: TableCache) -> list[int]:
    """Return the labels for which `request_page` was called since their last page."""
    return [label for label in cache.thinned_labels if get_request_path(cache, label).exists()]


def list_page_paths(cache: TableCache, label: int) -> list[Path]:
    """Return the pages of `cache` with `label`, the newest first."""
    return sorted(cache.path.parent.glob(f"{cache.path.name}.{label}.*.page"), reverse=True)


def get_next_page_path(cache: TableCache, label: int) -> Path:
    """Return the path that follows those of `list_page_paths`."""
    number = 1 + next((int(path.suffixes[-2][1:]) for path in list_page_paths(cache, label)), 0)
    return cache.path.with_name(f"{cache.path.name}.{label}.{number:09d}.page")


def load_pages(cache: TableCache, schema: Schema) -> tuple[TableCache, ...]:
    """Return the newest pages of each label, the newest first, without damaged ones."""
    paths = (
        path for label in cache.thinned_labels for path in list_page_paths(cache, label)[:SERVED_PAGE_COUNT]
    )
    return tuple(filter(None, (load_cache(path, schema) for path in paths)))


def read_positions(path: Path) -> Positions:
    """Return the positions in `path`. If they are lost, pages only repeat rows."""
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=Positions)
    except (OSError, ValueError, msgspec.DecodeError):
        return {}
