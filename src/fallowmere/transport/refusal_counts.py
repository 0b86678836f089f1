"""Counts of refused requests that survive a restart of the server."""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.files import write_atomically

REFUSALS_FILE_NAME = "refusals.json"
SAVE_INTERVAL_SECONDS = 2.0

RefusalsByPeer = dict[str, dict[str, int]]
"""For each peer's name, the number of its refused requests by reason."""


class _RefusalsFile(msgspec.Struct, frozen=True):
    counts: RefusalsByPeer
    format_version: Literal[1] = 1


class RefusalCounts:
    """The refusals of all processes that have used `state_directory`.

    Attributes:
        saved: The counts of the latest write, which is repeated if it failed. Only these are reported.
    """

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / REFUSALS_FILE_NAME
        self.saved: RefusalsByPeer = {}
        with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            self.saved = msgspec.json.decode(self._path.read_bytes(), type=_RefusalsFile).counts
        self._counts = defaultdict(Counter, {peer: Counter(counts) for peer, counts in self.saved.items()})
        self._changed = asyncio.Event()

    def add_refusal(self, peer: str, reason: str) -> None:
        """Count one refused request of `peer`."""
        self._counts[peer][str(reason)] += 1
        self._changed.set()

    async def save_changes(self) -> None:
        """Write changed counts, at most once in `SAVE_INTERVAL_SECONDS`, until cancelled."""
        while True:
            await self._changed.wait()
            self._changed.clear()
            counts = {peer: dict(reasons) for peer, reasons in self._counts.items()}
            # Statistics must not stop a server whose disk is full.
            try:
                encoded = msgspec.json.encode(_RefusalsFile(counts))
                await asyncio.to_thread(write_atomically, self._path, encoded)
            except OSError:
                self._changed.set()
            self.saved = counts
            await asyncio.sleep(SAVE_INTERVAL_SECONDS)
