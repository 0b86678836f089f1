"""Keeps large resident values, such as a seal, out of etcd, whose gateway takes over 100 ms a megabyte.

etcd gets a reference with the value's digest. The value travels in the staged write, and a mirror moves on
only once it has the value, so every disk and every new generation has values alone (journal/round-tail.md).
"""

from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from typing import TypeVar

from fallowmere.concurrency import open_task_group
from fallowmere.hashing import compute_digest
from fallowmere.replication.errors import DataUnavailableError, PeerError
from fallowmere.replication.peers import Moment, Peers
from fallowmere.replication.ports import Storage
from fallowmere.replication.sync.blobs import Blobs
from fallowmere.replication.writes import DATA_PREFIX, RESIDENT_PREFIX, Changes, Entries

# Small resident values are MessagePack, in which nothing begins with this byte. A large one may begin with
# it, and etcd has those that a generation was seeded with, so a reference is also told by its size.
REFERENCE_MARKER = b"\xc1"
MIN_REFERENCED_BYTES = 1024
# The values of earlier writes are kept only while a peer lags, and up to this size. A peer that misses one
# reads etcd's latest revision instead.
RECENT_WRITE_COUNT = 8
MAX_HELD_BYTES = 64 << 20
_KEY_PREFIX = DATA_PREFIX + RESIDENT_PREFIX

_Value = TypeVar("_Value", bytes, bytes | None)


class Values:
    """The values to which etcd refers, on one replica."""

    def __init__(self, storage: Storage, blobs: Blobs, peers: Peers) -> None:
        self._storage = storage
        self._blobs = blobs
        self._peers = peers
        self._recent_writes = deque[tuple[Moment, Entries]]()
        self._held_bytes = 0

    def hold_in_memory(self, changes: Changes) -> Entries:
        """Hold the large resident values of `changes` in memory, and return the reference to each by key."""
        large = _select_large_values(changes)
        digests = {key: compute_digest(value) for key, value in large.items()}
        if large:
            values = {digests[key]: value for key, value in large.items()}
            self._recent_writes.append((self._peers.get_moment(), values))
            self._held_bytes += sum(map(len, values.values()))
        while len(self._recent_writes) > RECENT_WRITE_COUNT:
            moment, _ = self._recent_writes[RECENT_WRITE_COUNT]
            if self._held_bytes <= MAX_HELD_BYTES and self._peers.is_any_behind(moment):
                break
            self._held_bytes -= sum(map(len, self._recent_writes.popleft()[1].values()))
        return {key: REFERENCE_MARKER + digest.encode() for key, digest in digests.items()}

    async def read_local_value(self, digest: str) -> bytes:
        """Return the value `digest` from this replica's memory or disk, or raise `DataUnavailableError`."""
        if (value := self._find_in_memory(digest)) is not None:
            return value
        # The staged write is read first, because the mirror replaces it.
        staged = self._storage.staged_write
        for changes in (staged.changes if staged else {}, await self._storage.read_entries(_KEY_PREFIX)):
            for value in _select_large_values(changes).values():
                if compute_digest(value) == digest:
                    return value
        raise DataUnavailableError(f"this replica has no value {digest}")

    async def resolve_references(self, changes: Mapping[str, _Value], is_live: bool) -> dict[str, _Value]:
        """Return `changes` with values in place of references, or raise `DataUnavailableError`.

        If `is_live`, the leader's own transfer of a value may still arrive.
        """
        resolved = dict(changes)

        async def resolve_reference(key: str, digest: str) -> None:
            if is_live:
                await self._blobs.wait_for_transfer(partial(self._find_in_memory, digest))
            resolved[key] = await self._obtain_value(key, digest)

        async with open_task_group() as tasks:
            for key, value in changes.items():
                if value and key.startswith(_KEY_PREFIX) and _is_reference(value):
                    tasks.create_task(resolve_reference(key, value.removeprefix(REFERENCE_MARKER).decode()))
        return resolved

    def _find_in_memory(self, digest: str) -> bytes | None:
        return next((values[digest] for _, values in reversed(self._recent_writes) if digest in values), None)

    async def _obtain_value(self, key: str, digest: str) -> bytes:
        with suppress(DataUnavailableError):
            return await self.read_local_value(digest)
        for name in self._peers.list_sources():
            with suppress(PeerError):
                async with self._peers.open_transfer(name) as peer:
                    if compute_digest(value := await peer.read_value(digest)) == digest:
                        return value
        raise DataUnavailableError(f"no reachable replica has the value of {key}")


def _is_reference(value: bytes) -> bool:
    return value.startswith(REFERENCE_MARKER) and len(value) < MIN_REFERENCED_BYTES


def _select_large_values(changes: Changes) -> Entries:
    return {
        key: value
        for key, value in changes.items()
        if value and len(value) >= MIN_REFERENCED_BYTES and key.startswith(_KEY_PREFIX)
    }
