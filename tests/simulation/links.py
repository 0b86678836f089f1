"""Simulated connections between machines: delayed, limited in rate, and stalled by partitions."""

import asyncio
import contextvars
from collections import defaultdict


class Links:
    """Delivers every message eventually, as TCP does. Messages may overtake each other.

    Attributes:
        round_trips: Seconds for each pair of names, as a frozenset.
        rates: The bytes that each machine can send, and receive, in a second.
        long_delay_rate: The share of messages that take up to three seconds longer.
    """

    def __init__(self, rng):
        self.round_trips = defaultdict(lambda: 0.004)
        self.rates = defaultdict(lambda: 125e6)
        self.long_delay_rate = 0.0
        self._rng = rng
        self._loop = asyncio.get_running_loop()
        self._blocked_until = {}
        self._busy_until = defaultdict(float)
        self._context = contextvars.Context()

    def block_link(self, source, destination, seconds):
        """Hold what `source` sends to `destination`; the opposite direction is unaffected."""
        self._blocked_until[source, destination] = self._loop.time() + seconds

    def is_connected(self, first, second):
        pairs = ((first, second), (second, first))
        return max(self._blocked_until.get(pair, 0.0) for pair in pairs) <= self._loop.time()

    def draw_delay(self, source, destination):
        if source == destination:
            return 0.0003
        seconds = self.round_trips[frozenset((source, destination))] * self._rng.uniform(0.5, 0.55)
        return seconds + (3.0 * self._rng.random() ** 2 if self._rng.random() < self.long_delay_rate else 0.0)

    def send_message(self, source, destination, deliver, size=0):
        """Call `deliver`, outside any process, when `size` bytes have reached `destination`."""
        now = end_time = self._loop.time()
        if size:
            for queue in ((source, "out"), (destination, "in")):
                self._busy_until[queue] = max(self._busy_until[queue], now) + size / self.rates[queue[0]]
                end_time = max(end_time, self._busy_until[queue])
        end_time = max(end_time, self._blocked_until.get((source, destination), 0.0))
        self.schedule_call(end_time - now + self.draw_delay(source, destination), deliver)

    def schedule_call(self, seconds, callback):
        self._loop.call_later(seconds, callback, context=self._context)

    async def send_request(self, source, destination, handle_request):
        """Call `handle_request(reply)` at `destination`. Return or raise what it passes to `reply`."""
        future = self._loop.create_future()

        def reply(value):
            reply_size = len(value) if isinstance(value, bytes | memoryview) else 0
            self.send_message(
                destination, source, lambda: future.done() or future.set_result(value), reply_size
            )

        self.send_message(source, destination, lambda: handle_request(reply))
        if isinstance(value := await future, Exception):
            raise value
        return value
