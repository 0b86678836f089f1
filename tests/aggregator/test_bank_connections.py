"""Real processes, and connections of banks that work in one direction, are slow, or are many."""

import asyncio
import resource
import socket

from fallowmere.client.channel import UPLINK_TIMEOUT_SECONDS
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.wire import WRITE_CHUNK_BYTES
from tests.support.bundles import HOST
from tests.support.proxied_deployment import BANKS, FAULTS


def list_failures(deployment):
    events = deployment.list_events("bank-a", "request_failed")
    return [event["reason"] for event in events if event["aggregator"] == "leaf"]


async def test_bank_detects_that_only_its_uplink_is_cut(deployment, stack):
    (proxy,) = await deployment.start_run(stack, [("bank-a", "leaf")], ["coordinator-0", "leaf", *BANKS])
    failure_count = len(list_failures(deployment))
    vars(proxy).update(FAULTS["cut_upstream"])
    await deployment.wait_until(lambda: list_failures(deployment)[failure_count:])
    assert list_failures(deployment)[failure_count] == "uplink_timeout"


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
