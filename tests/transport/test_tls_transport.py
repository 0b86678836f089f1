"""The server's TLS transport: its bytes, its flow control and its shutdown."""

import asyncio
import os
import threading
from contextlib import asynccontextmanager

import pytest

from fallowmere.transport import tls_transport
from fallowmere.transport.handshake_queue import HandshakeThreads
from fallowmere.transport.identity import Role, parse_identity
from fallowmere.transport.tls import create_client_context, create_server_context
from fallowmere.transport.tls_transport import TlsTransport, create_read_buffer
from tests.support.bundles import HOST


class RecordingProtocol(asyncio.Protocol):
    def __init__(self):
        self.received = asyncio.StreamReader()
        self.is_writable = True
        self.is_lost = asyncio.Event()

    def data_received(self, data):
        self.received.feed_data(data)

    def pause_writing(self):
        self.is_writable = False

    def resume_writing(self):
        self.is_writable = True

    def connection_lost(self, exc):
        self.is_lost.set()


@pytest.fixture
def connect(server):
    """Return a context with both ends of a connection. The client sends `early_bytes` without waiting."""

    @asynccontextmanager
    async def open_connection(early_bytes=b"", step_threads=None):
        threads, protocol = HandshakeThreads(), RecordingProtocol()

        async def run_step(step):
            await threads.run_step(lambda: (step_threads.append(threading.current_thread()), step()))

        context = create_server_context(server.get_credentials("aggregator-0"))
        run = threads.run_step if step_threads is None else run_step
        transport = TlsTransport(context, protocol, create_read_buffer(), run)
        async with await asyncio.get_running_loop().create_server(lambda: transport, HOST, 0) as listener:
            opening = asyncio.create_task(transport.open_connection())
            client_context = create_client_context(server.get_credentials("bank-a"), Role.AGGREGATOR)
            reader, writer = await asyncio.open_connection(
                *listener.sockets[0].getsockname(), ssl=client_context
            )
            writer.write(early_bytes)
            assert parse_identity(await opening).name == "bank-a"
            yield transport, protocol, reader, writer
            writer.transport.abort()
            await protocol.is_lost.wait()
        threads.close()

    return open_connection


@pytest.mark.parametrize("byte_count", [1, 16_384, 16_385, 3_000_000])
async def test_bytes_arrive_in_both_directions_also_if_sent_during_the_handshake(connect, byte_count):
    content = os.urandom(byte_count)
    async with connect(early_bytes=content) as (transport, protocol, reader, _):
        assert await protocol.received.readexactly(byte_count) == content
        transport.write(content)
        assert await reader.readexactly(byte_count) == content


async def test_event_loop_computes_no_handshake(connect):
    step_threads = []
    async with connect(step_threads=step_threads):
        assert len(step_threads) >= 2 and threading.current_thread() not in step_threads


async def test_writer_is_paused_until_the_peer_reads(connect):
    async with connect() as (transport, protocol, reader, _):
        transport.write(bytes(30_000_000))
        assert not protocol.is_writable and transport.get_write_buffer_size()
        await reader.readexactly(30_000_000)
        assert protocol.is_writable


async def test_close_delivers_the_last_answer_although_the_peer_still_sends(connect):
    async with connect() as (transport, _, reader, writer):
        transport.pause_reading()
        writer.write(bytes(500_000))
        transport.write(b"refusal")
        transport.close()
        assert await reader.read() == b"refusal"


async def test_close_ends_although_the_peer_does_not_answer(connect, monkeypatch):
    monkeypatch.setattr(tls_transport, "SHUTDOWN_TIMEOUT_SECONDS", 0.05)
    async with connect() as (transport, protocol, _, writer):
        writer.transport.pause_reading()
        transport.write(bytes(30_000_000))
        transport.close()
        await protocol.is_lost.wait()


async def test_invalid_record_ends_the_connection(connect):
    async with connect() as (_, protocol, _, writer):
        os.write(writer.get_extra_info("socket").fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))
        await protocol.is_lost.wait()
