"""A TCP relay whose latency and rate a test can change."""

import asyncio
import time
from contextlib import suppress

from tests.support.counting_proxy import CountingProxy


class ShapedProxy(CountingProxy):
    """Relays to `target_port`.

    Attributes:
        delay_seconds: The latency in each direction.
        bytes_per_second: The rate of each connection towards the target, or None.
        cut_directions: Which of `upstream` and `downstream` forward nothing, without closing a connection.
    """

    def __init__(self, target_port):
        super().__init__(target_port)
        self.delay_seconds = 0.0
        self.bytes_per_second = None
        self.cut_directions = ()

    async def _copy(self, reader, writer, is_counted):
        chunks = asyncio.Queue()

        async def read_chunks():
            with suppress(OSError):
                while chunk := await reader.read(4096):
                    self.byte_count += len(chunk) * is_counted
                    chunks.put_nowait((time.monotonic() + self.delay_seconds, chunk))
            chunks.put_nowait((time.monotonic() + self.delay_seconds, b""))

        reading = asyncio.create_task(read_chunks())
        try:
            with suppress(OSError):
                while True:
                    due_time, chunk = await chunks.get()
                    await asyncio.sleep(due_time - time.monotonic())
                    if is_counted and self.bytes_per_second:
                        await asyncio.sleep(len(chunk) / self.bytes_per_second)
                    while ("upstream" if is_counted else "downstream") in self.cut_directions:  # noqa: ASYNC110
                        await asyncio.sleep(0.1)
                    if not chunk:
                        break
                    writer.write(chunk)
                    await writer.drain()
        finally:
            reading.cancel()
            writer.close()
