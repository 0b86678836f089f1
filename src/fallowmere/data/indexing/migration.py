"""Reads what earlier releases stored in a cache directory."""

import os
import struct
from pathlib import Path

import msgspec

from fallowmere.data.indexing.cache import Footer, read_footer
from fallowmere.data.rows import ID_FIELD, create_record_dtype
from fallowmere.data.schema import Schema

_FOOTER_SIZE = struct.Struct("<Q")


def read_unchecked_footer(path: Path) -> Footer | None:
    """Return the footer of a cache of version 4, or None if it is absent or truncated."""
    try:
        with path.open("rb") as file:
            end = file.seek(-_FOOTER_SIZE.size, os.SEEK_END)
            [size] = _FOOTER_SIZE.unpack(file.read())
            file.seek(max(end - size, -1))
            return msgspec.json.decode(file.read(size), type=Footer)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        return None


def describe_record_without_id(schema: Schema) -> list[object]:
    """Return the `descr` of a record of version 6 as 16a64fb stored it, which is part of its file names."""
    return [field for field in create_record_dtype(schema).descr if field[0] != ID_FIELD]


def describe_earlier_record(schema: Schema) -> list[object]:
    """Return the `descr` of a record of versions 4 and 5."""
    fields = describe_record_without_id(schema)
    return [*fields[:4], *fields[-2:], *fields[4:-2]]


# By format version, the newest first. The records are built again, but `id_column` cannot be recomputed.
FOOTER_READERS = {5: read_footer, 4: read_unchecked_footer}
