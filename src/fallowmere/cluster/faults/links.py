"""The state of the directed links between nodes, and the relay that applies it to a byte stream."""

import asyncio
import math
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

CHUNK_BYTES = 1 << 18
# The relay reads ahead of a blocked link, so that bytes are counted when they are sent.
MAX_QUEUED_CHUNKS = 256
# A shaper makes up for timers that fire this late.
BURST_SECONDS = 0.002


@dataclass
class Shaper:
    """Limits the total rate of several streams. Each reserves one chunk at a time, so they take turns."""

    bytes_per_second: float
    _idle_time: float = 0.0

    def reserve_bytes(self, byte_count: int, now: float) -> float:
        """Return the seconds from `now` until `byte_count` more bytes have passed."""
        self._idle_time = max(self._idle_time, now - BURST_SECONDS) + byte_count / self.bytes_per_second
        return self._idle_time - now


@dataclass(frozen=True, eq=False)
class LinkRule:
    """Conditions on the bytes that any node of `sources` sends to another node of `destinations`.

    Attributes:
        bytes_per_second: The limit on each connection.
        shapers: The limit on all those connections of a source or destination together.
    """

    sources: frozenset[str]
    destinations: frozenset[str]
    is_blocked: bool = False
    delay_seconds: float = 0.0
    bytes_per_second: float = math.inf
    shapers: Mapping[str, Shaper] = field(default_factory=dict)


class LinkTable:
    """The rules in force. Like TCP, a blocked link delays bytes and never drops or reorders them."""

    def __init__(self) -> None:
        self._rules: list[LinkRule] = []
        self._rule_removed = asyncio.Event()

    @contextmanager
    def apply_rule(self, rule: LinkRule) -> Iterator[None]:
        """Keep `rule` in force during the block."""
        self._rules.append(rule)
        try:
            yield
        finally:
            self._rules.remove(rule)
            self._rule_removed.set()
            self._rule_removed.clear()

    async def wait_until_open(self, source: str, destination: str) -> None:
        """Return when no rule blocks the link from `source` to `destination`."""
        while any(rule.is_blocked for rule in self._find_rules(source, destination)):
            await self._rule_removed.wait()

    async def relay_stream(
        self,
        source: str,
        destination: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        count_bytes: Callable[[int], None] | None = None,
    ) -> None:
        """Copy `reader` to `writer`, then close `writer`. Returns when `reader` has ended."""
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_QUEUED_CHUNKS)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._deliver_chunks(source, destination, queue, writer))
            idle_time = 0.0
            with suppress(OSError):
                while chunk := await reader.read(CHUNK_BYTES):
                    if count_bytes:
                        count_bytes(len(chunk))
                    rules = self._find_rules(source, destination)
                    rate = min((rule.bytes_per_second for rule in rules), default=math.inf)
                    idle_time = max(idle_time, time.monotonic()) + len(chunk) / rate
                    await queue.put((idle_time + sum(rule.delay_seconds for rule in rules), chunk))
            await queue.put((0.0, b""))

    async def _deliver_chunks(
        self,
        source: str,
        destination: str,
        queue: asyncio.Queue[tuple[float, bytes]],
        writer: asyncio.StreamWriter,
    ) -> None:
        while True:
            arrival_time, chunk = await queue.get()
            if (delay := arrival_time - time.monotonic()) > 0:
                await asyncio.sleep(delay)
            for rule in self._find_rules(source, destination):
                shaper = rule.shapers.get(source) or rule.shapers.get(destination)
                if shaper and (delay := shaper.reserve_bytes(len(chunk), time.monotonic())) > 0:
                    await asyncio.sleep(delay)
            await self.wait_until_open(source, destination)
            if not chunk:
                writer.close()
                return
            if not writer.is_closing():
                writer.write(chunk)
                with suppress(OSError):
                    await writer.drain()

    def _find_rules(self, source: str, destination: str) -> list[LinkRule]:
        return [
            rule
            for rule in self._rules
            if source != destination and source in rule.sources and destination in rule.destinations
        ]
