"""The keys in etcd, and the form in which a leader sends a write to the replicas' disks."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Mapping

import msgspec
from msgspec import Struct

from fallowmere.hashing import DIGEST_LENGTH, Buffer, compute_digest
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.reports import Ancestor, Watermark

GENERATION_KEY = "generation"
ANCESTRY_KEY = "ancestry"
EPOCH_KEY = "epoch"
TOKEN_KEY = "token"
HEAD_KEY = "head"
HISTORY_KEY = "history"
BARRIER_KEY = "barrier"
# Only in a mirror: the name of the replica that has loaded it from etcd.
OWNER_KEY = "owner"
DATA_PREFIX = "data/"
REVOKED_PREFIX = "revoked/"
# Each replica also keeps these entries in memory. A read of the mirror queues behind its fsyncs.
RESIDENT_PREFIX = "masking/"
# The `Inheritance` of the present history, until a leader has applied it. It follows `DATA_PREFIX`.
INHERITANCE_KEY = RESIDENT_PREFIX + "inheritance"

CHUNK_BYTES = 256 << 10
FRAME_HEADER_SIZE = DIGEST_LENGTH + 8

Entries = dict[str, bytes]
Changes = Mapping[str, bytes | None]
"""New values by key. None deletes the key."""


class StagedWrite(Struct, frozen=True):
    """A write that replicas fsync while etcd is still ordering it.

    Attributes:
        base: The watermark that the write directly follows, if etcd accepts it at the next revision.
        previous_token: The value of `TOKEN_KEY` that its compare-and-swap expects.
        blobs: The small new blobs of the commit record in `changes`, by digest.
    """

    base: Watermark
    previous_token: bytes
    changes: dict[str, bytes | None]
    blobs: dict[str, memoryview]


class Inheritance(Struct, frozen=True):
    """What a history has taken over from the history `history_id`, whatever a restore has lost.

    Attributes:
        settled_keys: The resident keys, without `DATA_PREFIX`, whose value etcd had ordered and a majority
            had stored. Every later leader of that history saw those values.
        staged_keys: Those whose value is in no mirror. It has never been in the mirrors of a majority, unless
            a majority was rolled back.
        is_restored: No majority had disks of their own, so any later write may be lost.
    """

    history_id: str
    settled_keys: frozenset[str] = frozenset()
    staged_keys: frozenset[str] = frozenset()
    is_restored: bool = False


def encode_frame(content: bytes) -> bytes:
    """Return the digest and the length of `content`, followed by it."""
    return b"".join([compute_digest(content).encode(), len(content).to_bytes(8), content])


def decode_frame(encoded: Buffer) -> memoryview:
    """Invert `encode_frame`, ignoring trailing bytes. Raise `DataUnavailableError` for a torn frame."""
    view = memoryview(encoded)
    content = view[FRAME_HEADER_SIZE:][: int.from_bytes(view[DIGEST_LENGTH:FRAME_HEADER_SIZE])]
    if compute_digest(content).encode() != view[:DIGEST_LENGTH]:
        raise DataUnavailableError("the stored frame does not match its digest")
    return content


def encode_write(write: StagedWrite) -> bytes:
    """Return `write` as it is sent and stored."""
    return encode_frame(msgspec.msgpack.encode(write))


def decode_write(encoded: Buffer) -> StagedWrite:
    """Invert `encode_write`, or raise `DataUnavailableError`."""
    return msgspec.msgpack.decode(decode_frame(encoded), type=StagedWrite)


def decode_ancestry(encoded: bytes | None) -> tuple[Ancestor, ...]:
    """Decode the value of `ANCESTRY_KEY`, which a generation that 9d71605 seeded may lack."""
    return () if encoded is None else msgspec.json.decode(encoded, type=tuple[Ancestor, ...])


async def split_chunks(content: Buffer) -> AsyncIterator[Buffer]:
    """Yield `content` in chunks, and let other tasks run between them."""
    view = memoryview(content).cast("B")
    for offset in range(0, len(view), CHUNK_BYTES):
        yield view[offset : offset + CHUNK_BYTES]
        await asyncio.sleep(0)


def parse_revoked_serials(keys: Iterable[str]) -> list[int]:
    """Return the serial numbers of the certificates that the etcd `keys` revoke."""
    prefix = DATA_PREFIX + REVOKED_PREFIX
    return [int(key.removeprefix(prefix)) for key in keys if key.startswith(prefix)]
