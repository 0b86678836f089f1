"""Real processes, and connections of banks that work in one direction, are slow, or are many."""

import asyncio
import resource
import signal
import socket

import msgspec
from aiohttp import WSMsgType

from fallowmere.client.channel import UPLINK_TIMEOUT_SECONDS
from fallowmere.config import load_node
from fallowmere.protocol.bank_messages import Heartbeat, ModelRequest
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.client import create_session
from fallowmere.transport.frames import send_frame
from fallowmere.transport.guard import REVOCATION_WAIT_SECONDS
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import SESSION_PATH, WAIT_PARAMETER
from fallowmere.transport.wire import WRITE_CHUNK_BYTES
from tests.support.bundles import HOST
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, run_command
from tests.support.processes import pause_process
from tests.support.proxied_deployment import BANKS, FAULTS
from tests.support.tables import SCHEMA, write_bank


def list_failures(deployment):
    events = deployment.list_events("bank-a", "request_failed")
    return [event["reason"] for event in events if event["aggregator"] == "leaf"]


async def test_bank_detects_that_only_its_uplink_is_cut(deployment, stack):
    (proxy,) = await deployment.start_run(stack, [("bank-a", "leaf")], ["coordinator-0", "leaf", *BANKS])
    failure_count = len(list_failures(deployment))
    vars(proxy).update(FAULTS["cut_upstream"])
    await deployment.wait_until(lambda: list_failures(deployment)[failure_count:])
    assert list_failures(deployment)[failure_count] == "uplink_timeout"


async def test_new_connection_learns_of_an_assignment_that_its_bank_has_not_answered(deployment, stack):
    await deployment.start_run(stack, [], ["coordinator-0", "leaf", *BANKS])
    node = load_node(deployment.get_bundle("bank-a"))
    url = f"{node.run.get_server('leaf').url}{SESSION_PATH}"
    session = await stack.enter_async_context(create_session(node.credentials, Role.AGGREGATOR))

    async def fetch_lost_grant_bytes():
        async with session.ws_connect(url) as link:
            return msgspec.msgpack.decode(await link.receive_bytes(), type=Heartbeat).lost_grant_bytes

    pause_process(deployment.processes["bank-a"].pid)
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not (byte_count := await fetch_lost_grant_bytes()):  # noqa: ASYNC110
            await asyncio.sleep(0.2)
    await deployment.stop_process("bank-a", signal.SIGKILL)
    assert await fetch_lost_grant_bytes() >= byte_count


async def test_bank_keeps_an_uplink_on_which_one_frame_outlasts_the_uplink_timeout(deployment, stack):
    training = TrainingSettings(algorithm="noop", model="full")
    (proxy,) = await deployment.start_run(
        stack, [("bank-a", "leaf")], ["coordinator-0", "leaf", *BANKS], training=training
    )
    failures = list_failures(deployment)
    proxy.bytes_per_second = WRITE_CHUNK_BYTES / (3 * UPLINK_TIMEOUT_SECONDS)
    await asyncio.sleep(1.8 * UPLINK_TIMEOUT_SECONDS)
    proxy.bytes_per_second = None
    await deployment.wait_for_commits()
    assert list_failures(deployment) == failures


async def test_aggregator_accepts_more_connections_than_its_initial_descriptor_limit(deployment, stack):
    await deployment.start_run(stack, [], ["coordinator-0", "leaf", *BANKS])
    await deployment.stop_process("leaf")
    follow_count = len(deployment.list_events("leaf", "leader_followed"))
    deployment.start_member("leaf")
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    # The process is still importing its modules.
    resource.prlimit(deployment.processes["leaf"].pid, resource.RLIMIT_NOFILE, (64, hard_limit))
    await deployment.wait_until(lambda: len(deployment.list_events("leaf", "leader_followed")) > follow_count)
    for _ in range(100):
        stack.enter_context(socket.create_connection((HOST, deployment.aggregators[-1].port)))
    await deployment.restart_member("bank-a")
    await deployment.wait_for_commits()
    assert not deployment.list_events("leaf", "accept_failed")


async def test_bank_spends_no_budget_while_it_waits_for_the_coordinators_to_start(deployment):
    write_bank(deployment.directory / "data")
    await deployment.provision(schema=SCHEMA, banks=BANKS, budget=BudgetSettings(limit_bytes=400_000))
    for name in ("root", "leaf", "bank-a", "coordinator-0"):
        deployment.copy_bundle(name)
    for name in ("root", "leaf", "bank-a"):
        deployment.start_member(name)
    await deployment.wait_until(lambda: "unavailable" in list_failures(deployment))
    await asyncio.sleep(10 * REVOCATION_WAIT_SECONDS)
    assert not deployment.list_events("bank-a", "budget_wait")
    deployment.start_member("coordinator-0")
    await deployment.wait_until(lambda: deployment.list_events("bank-a", "caught_up"))


async def test_waiting_session_of_a_revoked_bank_gets_only_heartbeats(deployment):
    await deployment.provision(schema=SCHEMA, banks=BANKS)
    for name in ("coordinator-0", "root", "leaf", "bank-a"):
        deployment.copy_bundle(name)
    for name in ("coordinator-0", "root"):
        deployment.start_member(name)
    await deployment.wait_until(lambda: deployment.list_events("root", "leader_followed"))
    exit_code, output = await run_command(
        "provision", "revoke", deployment.output_directory, "bank-a", "--timeout", 200
    )
    assert exit_code == 0, output
    await deployment.stop_process("coordinator-0")
    write_bank(deployment.directory / "data")
    for name in ("leaf", "bank-a"):
        deployment.start_member(name)
    await deployment.wait_until(lambda: "unavailable" in list_failures(deployment))
    node = load_node(deployment.get_bundle("bank-a"))
    url = f"{node.run.get_server('leaf').url}{SESSION_PATH}?{WAIT_PARAMETER}"
    async with create_session(node.credentials, Role.AGGREGATOR) as session, session.ws_connect(url) as link:
        await send_frame(link, ModelRequest(node.run.get_spec().id))
        deployment.start_member("coordinator-0")
        frames = [frame async for frame in link if frame.type is WSMsgType.BINARY]
    assert {msgspec.msgpack.decode(frame.data)[0] for frame in frames} - {"Refused"} == {"Heartbeat"}
