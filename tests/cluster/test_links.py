import asyncio
import os
import socket
import time
from contextlib import ExitStack, asynccontextmanager, closing
from pathlib import Path
from unittest import mock

from benchmarks.cluster.evidence import compute_peak_bytes
from fallowmere.cluster.faults.links import LinkRule, LinkTable, Shaper
from fallowmere.cluster.faults.network import TrafficRecord
from fallowmere.cluster.faults.socket_owners import TABLE_READ_COUNT, SocketOwners

A, B = frozenset({"a"}), frozenset({"b"})


@asynccontextmanager
async def open_link(links, source, destination, count_bytes=None):
    """Yield a function that sends on the link, and the reader at its other end."""
    sender = asyncio.StreamReader()
    (_, writer), (receiver, receiver_writer) = [
        await asyncio.open_connection(sock=end) for end in socket.socketpair()
    ]
    with closing(receiver_writer):
        relay = asyncio.create_task(links.relay_stream(source, destination, sender, writer, count_bytes))
        yield sender.feed_data, receiver
        sender.feed_eof()
        await relay
        assert await receiver.read() == b""


async def test_one_way_partition_holds_back_one_direction_and_counts_bytes_when_sent():
    links, counts = LinkTable(), []
    async with (
        open_link(links, "a", "b", counts.append) as (send_forward, forward),
        open_link(links, "b", "a") as (send_backward, backward),
    ):
        with links.apply_rule(LinkRule(A, B, is_blocked=True)):
            send_forward(b"request")
            send_backward(b"reply")
            assert await backward.readexactly(5) == b"reply"
            arrival = asyncio.create_task(forward.readexactly(7))
            assert not (await asyncio.wait([arrival], timeout=0.2))[0]
            assert counts == [7]
        assert await arrival == b"request"


async def test_slow_link_adds_the_transfer_time_to_the_delay():
    links = LinkTable()
    async with open_link(links, "a", "b") as (send, receiver):
        with links.apply_rule(LinkRule(A, B, delay_seconds=0.1, bytes_per_second=10_000)):
            started_at = time.monotonic()
            send(bytes(2000))
            await receiver.readexactly(2000)
            assert time.monotonic() - started_at >= 0.29


async def test_connections_of_a_node_share_its_total_rate():
    links = LinkTable()
    async with open_link(links, "a", "b") as (send_to_b, b), open_link(links, "a", "c") as (send_to_c, c):
        with links.apply_rule(LinkRule(A, frozenset("bc"), shapers={"a": Shaper(10_000)})):
            started_at = time.monotonic()
            send_to_b(bytes(2000))
            send_to_c(bytes(2000))
            await asyncio.gather(b.readexactly(2000), c.readexactly(2000))
            assert time.monotonic() - started_at >= 0.39


def test_connection_is_attributed_to_the_process_or_to_its_parent():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as client,
    ):
        addresses = client.getsockname(), server.getsockname()
        assert SocketOwners().find_owner(*addresses, {os.getpid(): "self"}) == "self"
        assert SocketOwners().find_owner(*addresses, {os.getppid(): "parent"}) == "parent"
        assert SocketOwners().find_owner(*addresses, {}) is None


def test_one_listing_attributes_all_open_connections_and_later_ones_get_another():
    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        owners, address = SocketOwners(), server.getsockname()

        def connect():
            return stack.enter_context(socket.create_connection(address)).getsockname()

        first, second = connect(), connect()
        assert owners.find_owner(first, address, {os.getpid(): "earlier"}) == "earlier"
        assert owners.find_owner(second, address, {}) == "earlier"
        assert owners.find_owner(connect(), address, {os.getpid(): "later"}) == "later"


def test_waiting_lookups_of_closed_connections_share_the_reads_of_the_socket_table():
    owners, accepted_at = SocketOwners(), time.monotonic()
    with mock.patch.object(Path, "open", autospec=True, side_effect=Path.open) as open_file:
        for port in range(1, 51):
            assert owners.find_owner(("127.0.0.1", port), ("127.0.0.1", port), {}, accepted_at) is None
    assert open_file.call_count == TABLE_READ_COUNT


def test_peak_is_taken_over_sliding_windows():
    records = [TrafficRecord("a", time, 10) for time in (0, 9, 9.5, 10.5, 11, 25)]
    assert compute_peak_bytes(records, window_seconds=10) == 40
