"""A bank's choice among aggregators that only send heartbeats, over real connections."""

import asyncio
import socket
from contextlib import AsyncExitStack, closing, suppress

import pytest
from aiohttp import ThreadedResolver, WSMsgType, web

from fallowmere.client import router as router_module
from fallowmere.client.endpoint import ChannelReplacedError, Endpoint
from fallowmere.client.meter import Meter
from fallowmere.client.router import open_router
from fallowmere.cluster.addresses import PortReservations
from fallowmere.config import AggregatorConfig, load_node
from fallowmere.protocol.bank_messages import Heartbeat, Offer
from fallowmere.protocol.routing import SilenceEstimator, rank_aggregators
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.transport import handshake_queue
from fallowmere.transport.diagnosis import UplinkTimeoutError
from fallowmere.transport.frames import send_frame
from fallowmere.transport.handshake_queue import HandshakeQueue
from fallowmere.transport.routes import SESSION_PATH
from fallowmere.transport.server import serve
from tests.support.bundles import HOST, create_run, get_member_credentials

NAMES = rank_aggregators("bank-a", {"east": None, "west": None}, {})
HEARTBEAT_SECONDS = 0.05
# The start of a binary WebSocket frame of 120,000 bytes.
FRAME_HEADER = b"\x82\x7f" + (120_000).to_bytes(8)


class ScriptedAggregator:
    def __init__(self, name):
        self.name = name
        self.is_serving = True
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.connection_count = 0
        self.lost_grant_bytes = 0

    async def handle_connection(self, request):
        await self.is_running.wait()
        self.connection_count += 1
        self.transport = request.transport
        socket = self.socket = web.WebSocketResponse(autoping=False)
        await socket.prepare(request)
        with suppress(ConnectionError):
            while await self.is_running.wait():
                await send_frame(socket, Heartbeat(HEARTBEAT_SECONDS, self.is_serving, self.lost_grant_bytes))
                await asyncio.sleep(HEARTBEAT_SECONDS)
        return socket


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """The router of a bank that is connected to its first choice, and both aggregators."""
    monkeypatch.setattr(router_module, "MIN_FAILBACK_SECONDS", 0.2)
    # The aggregators share this process, so a stall of it would look like their silence.
    monkeypatch.setattr("fallowmere.protocol.routing.MIN_SILENCE_MARGIN_SECONDS", 5.0)
    aggregators = [ScriptedAggregator(name) for name in NAMES]
    async with AsyncExitStack() as stack:
        ports = stack.enter_context(PortReservations())
        configs = tuple(AggregatorConfig(name=name, host=HOST, port=ports.reserve_port()) for name in NAMES)
        provision(create_run(aggregators=configs), tmp_path)
        for aggregator, config in zip(aggregators, configs, strict=True):
            app, credentials = web.Application(), get_member_credentials(tmp_path, config.name)
            app.router.add_get(SESSION_PATH, aggregator.handle_connection)
            credentials.revocations.mark_current()
            await stack.enter_async_context(serve(app, credentials, HOST, config.port))
        node = load_node(get_bundle_directory(tmp_path, "bank-a"))
        meter = stack.enter_context(closing(Meter(tmp_path, node.run.get_policy())))
        router = await stack.enter_async_context(open_router(node, meter))
        await wait_for_aggregator(router, aggregators[0])
        yield router, *aggregators


async def wait_for_aggregator(router, aggregator):
    async with asyncio.timeout(60):
        while (channel := await router.wait_for_channel()).aggregator != aggregator.name:  # noqa: ASYNC110
            await asyncio.sleep(0.02)
    return channel


async def test_upload_to_a_silent_aggregator_ends_and_the_bank_returns_later(cluster):
    router, first, second = cluster
    channel = await router.wait_for_channel()
    first.is_running.clear()
    with pytest.raises(TimeoutError):
        await channel.upload_payload(Offer("bank-a", "run", 1, "base", 1, "digest", 900_000), bytes(900_000))
    channel = await wait_for_aggregator(router, second)
    first.is_running.set()
    # The bank moves only while it waits for work.
    with pytest.raises(ChannelReplacedError):
        await channel.receive_notice()
    await wait_for_aggregator(router, first)


async def test_bank_returns_to_a_cut_uplink_only_if_no_other_aggregator_serves(cluster):
    router, first, second = cluster
    (await router.wait_for_channel()).fail(UplinkTimeoutError("no byte arrives"))
    channel = await wait_for_aggregator(router, second)
    notice = asyncio.create_task(channel.receive_notice())
    assert not (await asyncio.wait([notice], timeout=4))[0]
    second.is_serving = False
    await wait_for_aggregator(router, first)
    await asyncio.gather(notice, return_exceptions=True)


@pytest.mark.parametrize("sizes", [[5_000_000], [1000, 1000]])
async def test_bank_does_not_return_to_an_aggregator_that_loses_its_uploads(cluster, sizes):
    router, first, second = cluster
    for size in sizes:
        channel = await wait_for_aggregator(router, first)
        upload = asyncio.create_task(
            channel.upload_payload(Offer("bank-a", "run", 1, "base", 1, "digest", size), bytes(size))
        )
        await asyncio.sleep(0)
        channel.fail(ConnectionResetError())
        await asyncio.gather(upload, return_exceptions=True)
        notice = asyncio.gather(
            (await wait_for_aggregator(router, second)).receive_notice(), return_exceptions=True
        )
    assert not (await asyncio.wait([notice], timeout=4))[0]
    second.is_serving = False
    await wait_for_aggregator(router, first)
    await notice


@pytest.mark.parametrize(
    ("byte_count", "charges"), [(12_000, [0, 0]), (0, [1000, 1000]), (0, [5_000_000]), (12_000, [5_000_000])]
)
async def test_bank_does_not_return_to_an_aggregator_that_cuts_its_downloads(cluster, byte_count, charges):
    router, first, second = cluster
    for charge in charges:
        await wait_for_aggregator(router, first)
        first.transport.write(FRAME_HEADER + bytes(byte_count))
        first.transport.close()
        first.lost_grant_bytes += charge
        channel = await wait_for_aggregator(router, second)
        notice = asyncio.gather(channel.receive_notice(), return_exceptions=True)
    assert not (await asyncio.wait([notice], timeout=4))[0]


@pytest.mark.parametrize(("byte_count", "charges"), [(0, [0, 0, 0]), (12_000, [1000])])
async def test_bank_returns_after_idle_connections_or_one_download_were_cut(cluster, byte_count, charges):
    router, first, second = cluster
    for charge in charges:
        first.transport.write(FRAME_HEADER + bytes(byte_count))
        first.transport.close()
        first.lost_grant_bytes += charge
        channel = await wait_for_aggregator(router, second)
        notice = asyncio.gather(channel.receive_notice(), return_exceptions=True)
        await wait_for_aggregator(router, first)
        await notice


async def test_bank_leaves_an_aggregator_that_does_not_serve(cluster):
    router, first, second = cluster
    first.is_serving = False
    channel = await wait_for_aggregator(router, second)
    await asyncio.sleep(2)
    assert await router.wait_for_channel() is channel


async def test_bank_fails_over_while_its_certificate_file_is_being_copied(cluster, tmp_path):
    router, first, second = cluster
    get_member_credentials(tmp_path, "bank-a").certificate_path.write_bytes(b"")
    first.is_serving = False
    await wait_for_aggregator(router, second)


async def test_outage_of_the_leader_costs_one_handshake_with_each_aggregator(cluster):
    router, first, second = cluster
    channel, counts = await router.wait_for_channel(), (first.connection_count, second.connection_count)
    first.is_serving = second.is_serving = False
    await asyncio.sleep(3)
    first.is_serving = second.is_serving = True
    await asyncio.sleep(1)
    assert await router.wait_for_channel() is channel
    assert (first.connection_count, second.connection_count) == (counts[0], counts[1] + 1)


def test_near_aggregators_share_the_banks_and_precede_far_ones():
    round_trips = {"root": 0.040, "east": 0.041, "west": 0.048, "overseas": 0.150, "far": 0.090}
    parents = {"east": "root", "west": "root"}
    orders = [rank_aggregators(f"bank-{index}", round_trips, parents) for index in range(300)]
    assert {tuple(order[3:]) for order in orders} == {("far", "overseas")}
    assert all(75 < sum(order[0] == name for order in orders) < 125 for name in ("root", "east", "west"))
    assert rank_aggregators("bank", round_trips, {"east": "root"})[2] == "root"
    assert rank_aggregators("bank", round_trips | {"root": 0.01}, {"east": "root"})[0] == "root"


def test_timeout_follows_late_bytes_and_recovers():
    silences = SilenceEstimator()
    initial_timeout = silences.get_timeout(0.4)
    silences.observe_silence(3.0, 0.4)
    assert silences.get_timeout(0.4) > 2 * 3.0
    for _ in range(100):
        silences.observe_message()
    assert silences.get_timeout(0.4) == pytest.approx(initial_timeout, abs=0.01)


@pytest.mark.parametrize(("min_reported_count", "expected_count"), [(1, 1), (2, 2)])
async def test_bank_does_not_hedge_an_aggregator_that_reports_a_queue(
    cluster, monkeypatch, min_reported_count, expected_count
):
    router, _, second = cluster
    used_queues = set()
    with monkeypatch.context() as patches:
        patches.setattr(handshake_queue, "_MIN_REPORTED_COUNT", min_reported_count)
        patches.setattr(HandshakeQueue, "_start_next_handshake", lambda queue: used_queues.add(queue))
        (await router.wait_for_channel()).fail(UplinkTimeoutError("no byte arrives"))
        await asyncio.sleep(4 * router_module.HEDGE_SECONDS)
        assert len(used_queues) == expected_count
    await wait_for_aggregator(router, second)


async def test_round_trip_is_measured_although_each_name_lookup_outlasts_a_probe(tmp_path, monkeypatch):
    lookup_ends = asyncio.Semaphore(0)

    async def resolve_slowly(resolver, host, port, family):
        await lookup_ends.acquire()
        return [{"host": HOST}]

    monkeypatch.setattr(ThreadedResolver, "resolve", resolve_slowly)
    provision(create_run(), tmp_path)
    node = load_node(get_bundle_directory(tmp_path, "bank-a"))
    with socket.create_server((HOST, 0)) as listener:
        aggregator = AggregatorConfig(name="east", host="east.invalid", port=listener.getsockname()[1])
        endpoint = Endpoint(node, aggregator, None, None, None)
        async with AsyncExitStack() as stack:
            stack.push_async_callback(endpoint.close)
            await endpoint.measure_round_trip()
            assert endpoint.round_trip_seconds is None
            lookup_ends.release()
            for _ in range(5):
                await endpoint.measure_round_trip()
            assert endpoint.round_trip_seconds is not None


async def test_bank_answers_a_ping(cluster):
    router, first, _ = cluster
    channel = await router.wait_for_channel()
    await first.socket.ping()
    assert ((await first.socket.receive()).type, channel.error) == (WSMsgType.PONG, None)
