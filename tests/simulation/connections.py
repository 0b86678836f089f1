"""Connections between the processes of a simulated consortium."""

import asyncio
from collections import defaultdict, deque
from functools import partial
from types import SimpleNamespace

import aiohttp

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
        self._packets = deque()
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
        deliver = partial(self.peer._messages.put_nowait, message)
        if network.rng.random() >= network.loss_rate:
            self._transmit(deliver, byte_count)
        if network.rng.random() < network.duplicate_rate:
            network.links.schedule_call(network.rng.random(), partial(self._transmit, deliver, 0))

    async def receive_message(self, timeout_seconds=None):
        async with asyncio.timeout(timeout_seconds):
            message = await self._messages.get()
        if message is _END or self._is_closed:
            raise ConnectionResetError("the connection is closed")
        return message

    def close(self):
        # A killed process closes its connections. After a power loss, only the restarted machine resets them.
        if self.process in self._network.powerless_processes:
            self._network.half_open_sockets[self.process.name].append(self)
        elif not self._is_closed:
            self.send_reset()
        self._is_closed = True
        self._messages.put_nowait(_END)

    def send_reset(self):
        self._deliver_in_order(_END, 0)

    def get_extra_info(self, name):
        """Messages arrive whole, so there is no kernel socket that shows partial ones."""

    async def send_bytes(self, content):
        self.send_message(SimpleNamespace(type=aiohttp.WSMsgType.BINARY, data=content), len(content))

    async def receive(self, timeout_seconds):
        return await self.receive_message(timeout_seconds)

    def _transmit(self, deliver, byte_count):
        self._network.links.send_message(self.process.name, self.peer.process.name, deliver, byte_count)

    def _deliver_in_order(self, message, byte_count):
        packet = SimpleNamespace(message=message, has_arrived=False)
        self._packets.append(packet)

        def deliver():
            packet.has_arrived = True
            while self._packets and self._packets[0].has_arrived:
                self.peer._messages.put_nowait(self._packets.popleft().message)

        self._transmit(deliver, byte_count)


class Network:
    """Listening services on top of the `links` that the replicas use too."""

    def __init__(self, links, rng, scenario):
        self.links = links
        self.rng = rng
        self.loss_rate = scenario.loss_rate
        self.duplicate_rate = scenario.duplicate_rate
        self.powerless_processes = set()
        self.half_open_sockets = defaultdict(list)
        self._handlers = {}
        links.long_delay_rate = scenario.long_delay_rate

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

    def reset_connections(self, name):
        """Answer the next heartbeat on each connection that `name` had before it lost power."""
        for socket in self.half_open_sockets.pop(name, ()):
            self.links.schedule_call(self.rng.random(), socket.send_reset)

    def end_faults(self):
        self.loss_rate = self.duplicate_rate = self.links.long_delay_rate = 0.0


def _finish_handler(task, socket):
    socket.close()
    if not task.cancelled() and not isinstance(task.exception(), ConnectionError | TimeoutError):
        task.result()
