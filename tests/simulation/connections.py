"""Connections between the processes of a simulated consortium."""

import asyncio
import contextvars
from types import SimpleNamespace

import aiohttp

from fallowmere.concurrency import get_loop_time
from tests.simulation.virtual_loop import current_process

_END = object()


class Socket:
    """One end of a connection. `send_bytes` and `receive` make it a WebSocket for the real link code."""

    def __init__(self, network, process, is_lossy):
        self.process = process
        self.peer = None
        self._network = network
        self._is_lossy = is_lossy
        self._is_closed = False
        self._arrival_time = 0.0
        self._messages = asyncio.Queue()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def send_message(self, message, byte_count=0):
        """Deliver `message` in order, or on a lossy connection any number of times and in any order."""
        if not self.process.is_alive or self._is_closed:
            return
        network = self._network
        if not self._is_lossy:
            self._deliver_in_order(message, byte_count)
            return
        if network.rng.random() >= network.loss_rate:
            self._deliver(message, self._draw_arrival_time(byte_count))
        if network.rng.random() < network.duplicate_rate:
            self._deliver(message, self._draw_arrival_time(0) + network.rng.random())

    async def receive_message(self, timeout_seconds=None):
        async with asyncio.timeout(timeout_seconds):
            message = await self._messages.get()
        if message is _END or self._is_closed:
            raise ConnectionResetError("the connection is closed")
        return message

    def close(self):
        # A killed process closes its connections; a machine that loses power does not.
        if not self._is_closed and self.process not in self._network.powerless_processes:
            self._deliver_in_order(_END, 0)
        self._is_closed = True
        self._messages.put_nowait(_END)

    async def send_bytes(self, content):
        self.send_message(SimpleNamespace(type=aiohttp.WSMsgType.BINARY, data=content), len(content))

    async def receive(self, timeout_seconds):
        return await self.receive_message(timeout_seconds)

    def _draw_arrival_time(self, byte_count):
        return self._network.draw_arrival_time(self.process.name, self.peer.process.name, byte_count)

    def _deliver_in_order(self, message, byte_count):
        self._arrival_time = max(self._arrival_time, self._draw_arrival_time(byte_count))
        self._deliver(message, self._arrival_time)

    def _deliver(self, message, time):
        # In an empty context, a pause of the sender does not hold the message.
        loop = asyncio.get_running_loop()
        loop.call_at(time, self.peer._messages.put_nowait, message, context=contextvars.Context())


class Network:
    """Delays messages, and holds those on a blocked path as TCP does."""

    def __init__(self, rng, scenario):
        self.rng = rng
        self.loss_rate = scenario.loss_rate
        self.duplicate_rate = scenario.duplicate_rate
        self.powerless_processes = set()
        self._long_delay_rate = scenario.long_delay_rate
        self._blocked_until = {}
        self._handlers = {}

    def listen(self, service, handler):
        """Run `await handler(socket)` in the calling process for each connection to its `service`."""
        process = current_process.get()
        self._handlers[process.name, service] = process, handler

    def connect(self, name, service, is_lossy=False):
        process, handler = self._handlers.get((name, service), (None, None))
        if process is None or not process.is_alive:
            raise ConnectionRefusedError(f"{name} is not running")
        socket, peer = Socket(self, current_process.get(), is_lossy), Socket(self, process, is_lossy)
        socket.peer, peer.peer = peer, socket
        process.spawn(handler(peer)).add_done_callback(lambda task: _finish_handler(task, peer))
        return socket

    def block_path(self, source, destination, seconds):
        """Hold what `source` sends to `destination`; the opposite direction is unaffected."""
        self._blocked_until[source, destination] = get_loop_time() + seconds

    def end_faults(self):
        self.loss_rate = self.duplicate_rate = self._long_delay_rate = 0.0

    def draw_arrival_time(self, source, destination, byte_count):
        sent_at = max(get_loop_time(), self._blocked_until.get((source, destination), 0.0))
        return sent_at + self.draw_delay(source, destination, byte_count)

    def draw_delay(self, source, destination, byte_count):
        if self.rng.random() < self._long_delay_rate:
            return 5.0 * self.rng.random() ** 2
        return 0.001 + 0.01 * self.rng.random()


def _finish_handler(task, socket):
    socket.close()
    if not task.cancelled() and not isinstance(task.exception(), ConnectionError | TimeoutError):
        task.result()
