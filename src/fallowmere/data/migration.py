"""Reads what earlier releases stored in a cache directory."""

import os
import struct
from pathlib import Path

import msgspec

from fallowmere.data.cache import Footer

# Its records have no digest, so they are built again. Its `id_column` cannot be recomputed.
UNCHECKED_CACHE_VERSION = 4
_FOOTER_SIZE = struct.Struct("<Q")


def read_unchecked_footer(path: Path) -> Footer | None:
    """Return the footer of a cache of UNCHECKED_CACHE_VERSION, or None if it is absent or truncated."""
    try:
        with path.open("rb") as file:
            end = file.seek(-_FOOTER_SIZE.size, os.SEEK_END)
            [size] = _FOOTER_SIZE.unpack(file.read())
            file.seek(max(end - size, -1))
            return msgspec.json.decode(file.read(size), type=Footer)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        return None
