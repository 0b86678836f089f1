"""What a leader knows of the key holders: their keys, and which of them can answer."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from typing import Protocol, TypeVar

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.coordinator.masking.messages import HolderApi
from fallowmere.coordinator.masking.store import encode_key
from fallowmere.events import log_event
from fallowmere.masking.keys import AnnouncedKey
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication.errors import PeerError
from fallowmere.replication.peers import RETRY_SECONDS
from fallowmere.replication.replica import Replica
from fallowmere.replication.reports import get_majority
from fallowmere.replication.writes import Entries

KEY_POLL_SECONDS = 1.0
# How long an epoch's first masked round waits for a reachable replica that has never announced a key.
ANNOUNCEMENT_TIMEOUT_SECONDS = 0.5
REQUEST_TIMEOUT_SECONDS = 30.0

_Result = TypeVar("_Result")


class HolderKeyVerifier(Protocol):
    """The part of `KeyVerifier` that a leader needs."""

    def list_valid_holders(self, holders: Sequence[AnnouncedKey]) -> list[int]:
        """Return the indices of the `holders` that have a key, with a certificate that is valid now."""


class HolderDirectory:
    """The `holders` of one epoch by name, of which `own_name` leads. `stored_keys` are replicated."""

    def __init__(
        self,
        own_name: str,
        replica: Replica,
        holders: Mapping[str, HolderApi],
        verifier: HolderKeyVerifier,
        stored_keys: Mapping[str, AnnouncedKey],
    ) -> None:
        self.own_name = own_name
        self.names = sorted(holders)
        self._replica = replica
        self._holders = holders
        self._verifier = verifier
        self._keys = dict(stored_keys)
        self._unstored_names: set[str] = set()
        self._held_keys: dict[str, frozenset[bytes]] = {}
        self._changes = Signal()
        self._has_waited = False

    async def poll_keys(self) -> None:
        """Keep the keys current, until cancelled."""
        async with open_task_group() as tasks:
            for name in self.names:
                tasks.create_task(self._poll_holder(name))

    async def select_holders(self) -> tuple[AnnouncedKey, ...]:
        """Return the holders of a new round. Wait until a majority has distinct, valid keys."""
        if not self._has_waited:
            await self._changes.wait_until(self._has_all_reachable_keys, ANNOUNCEMENT_TIMEOUT_SECONDS)
            self._has_waited = True
        while not await self._changes.wait_until(self._has_majority_of_keys, 5 * KEY_POLL_SECONDS):
            names = [holder.name for holder in self.list_holders() if not holder.public_key]
            log_event(
                "key_holders_missing", reason=f"{', '.join(names)} have no valid masking key of their own"
            )
        return self.list_holders()

    def take_key_entries(self) -> Entries:
        """Return the entries of the keys that have changed since the last call, for the next write."""
        names, self._unstored_names = sorted(self._unstored_names), set()
        return {key: value for name in names for key, value in encode_key(self._keys[name]).items()}

    def list_capable_names(self, holders: Sequence[AnnouncedKey]) -> list[str]:
        """Return those of a round's `holders` for which banks encrypt, unless they have lost that key."""
        valid_holders = (holders[index] for index in self._verifier.list_valid_holders(holders))
        return [
            holder.name
            for holder in valid_holders
            if holder.name in self._holders
            and holder.public_key in self._held_keys.get(holder.name, {holder.public_key})
        ]

    def is_serving(self, name: str) -> bool:
        """Return whether `name` is reachable and has caught up."""
        return self._replica.is_serving(name)

    async def call_holder(self, name: str, request: Callable[[HolderApi], Awaitable[_Result]]) -> _Result:
        """Repeat `request` whenever `name` is reachable, until it answers."""
        while True:
            if self._replica.is_reachable(name):
                with suppress(RefusalError, PeerError, TimeoutError):
                    async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS), self._replica.watch_peer(name):
                        return await request(self._holders[name])
            await asyncio.sleep(RETRY_SECONDS)

    async def _poll_holder(self, name: str) -> None:
        while True:
            keys = await self.call_holder(name, lambda holder: holder.get_keys())
            known, current = self._keys.get(name, AnnouncedKey(name)), keys.current
            self._held_keys[name] = keys.public_keys
            # Each process signs its key anew.
            is_new = (known.public_key, known.certificate) != (current.public_key, current.certificate)
            if is_new and current.name == name:
                self._keys[name] = current
                self._unstored_names.add(name)
            self._changes.notify()
            await asyncio.sleep(KEY_POLL_SECONDS)

    def _has_all_reachable_keys(self) -> bool:
        return all(name in self._held_keys for name in self.names if self._replica.is_reachable(name))

    def _has_majority_of_keys(self) -> bool:
        return sum(bool(holder.public_key) for holder in self.list_holders()) >= get_majority(len(self.names))

    def list_holders(self) -> tuple[AnnouncedKey, ...]:
        """Return each coordinator's present key, which is empty unless it is valid and distinct."""
        announced = [self._keys.get(name, AnnouncedKey(name)) for name in self.names]
        # A key that two coordinators share would give each the seeds of both.
        by_key = {
            announced[index].public_key: index for index in self._verifier.list_valid_holders(announced)
        }
        return tuple(
            key if index in by_key.values() else AnnouncedKey(key.name) for index, key in enumerate(announced)
        )
