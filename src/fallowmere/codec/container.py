"""The format of every stored blob: a typed header and named arrays. docs/codec.md specifies it."""

import math
import struct
from collections.abc import Mapping
from typing import Any, Literal, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.errors import FallowmereError
from fallowmere.hashing import Buffer

# Version 3 is only for a state delta with recurrences, of which a reader of version 2 would miss arrays.
DEFAULT_FORMAT_VERSION, CONTAINER_FORMAT_VERSION = 2, 3
CONTAINER_MAGIC = b"FMBL"
_PREFIX = struct.Struct("<4sIQ")
_ALIGNMENT = 64

NamedArrays = dict[str, NDArray[Any]]
_Header = TypeVar("_Header", bound=msgspec.Struct)


class ContainerError(FallowmereError):
    """A blob is truncated, malformed, of another kind or of an unknown format version."""


class _ArrayEntry(msgspec.Struct, frozen=True, array_like=True):
    group: str
    name: str
    dtype: Literal["<f4", "<f8", "<i4", "<i8", "|u1", "<u2", "<u4", "<u8"]
    shape: tuple[int, ...]


class _Index(msgspec.Struct, frozen=True):
    kind: str
    header: msgspec.Raw
    groups: list[str]
    arrays: list[_ArrayEntry]


def pack_container(
    header: msgspec.Struct, version: int = DEFAULT_FORMAT_VERSION, /, **groups: Mapping[str, NDArray[Any]]
) -> memoryview:
    """Serialize `header` and groups of named arrays, preserving their order."""
    entries = [
        msgspec.convert((group, name, array.dtype.str, array.shape), _ArrayEntry)
        for group, arrays in groups.items()
        for name, array in arrays.items()
    ]
    # msgspec gives a type with over 15 fields a longer prefix, even if some are unset. A new field must not
    # change the bytes of the earlier rounds that the audit recomputes.
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(header), type=dict[str, msgspec.Raw])
    raw_header = msgspec.Raw(msgspec.msgpack.encode(fields))
    index = msgspec.msgpack.encode(_Index(type(header).__name__, raw_header, list(groups), entries))
    parts = [np.frombuffer(_PREFIX.pack(CONTAINER_MAGIC, version, len(index)) + index, np.uint8)]
    offset = parts[0].nbytes
    for entry in entries:
        array = groups[entry.group][entry.name]
        padding = -offset % _ALIGNMENT
        parts += [np.zeros(padding, np.uint8), array.ravel().view(np.uint8)]
        offset += padding + array.nbytes
    # Unlike `bytes`, a large NumPy array gets huge pages, which saves most of the page faults.
    return np.concatenate(parts).data.toreadonly()


def unpack_container(blob: Buffer, header_type: type[_Header]) -> tuple[_Header, dict[str, NamedArrays]]:
    """Invert `pack_container`, or raise `ContainerError`. The arrays are read-only views of `blob`."""
    try:
        return _parse_container(memoryview(blob).toreadonly(), header_type)
    except (struct.error, msgspec.DecodeError, ValueError, KeyError, OverflowError) as error:
        raise ContainerError(f"cannot read blob as {header_type.__name__}: {error}") from error


def has_version_one(blob: Buffer) -> bool:
    """Return whether `blob` is a container of format version 1, whose contents need a migration."""
    return blob[:8] == _PREFIX.pack(CONTAINER_MAGIC, 1, 0)[:8]


def _parse_container(
    buffer: memoryview, header_type: type[_Header]
) -> tuple[_Header, dict[str, NamedArrays]]:
    magic, version, index_size = _PREFIX.unpack_from(buffer)
    if magic != CONTAINER_MAGIC or not 1 <= version <= CONTAINER_FORMAT_VERSION:
        raise ValueError(f"unknown magic {magic!r} or format version {version}")
    offset = _PREFIX.size + index_size
    index = msgspec.msgpack.decode(buffer[_PREFIX.size : offset], type=_Index)
    if index.kind != header_type.__name__:
        raise ValueError(f"its kind is {index.kind!r}")
    groups: dict[str, NamedArrays] = {group: {} for group in index.groups}
    for entry in index.arrays:
        offset += -offset % _ALIGNMENT
        array = np.frombuffer(buffer, entry.dtype, math.prod(entry.shape), offset)
        groups[entry.group][entry.name] = array.reshape(entry.shape)
        offset += array.nbytes
    if offset != len(buffer):
        raise ValueError(f"it has {len(buffer)} bytes, expected {offset}")
    return msgspec.msgpack.decode(index.header, type=header_type), groups
