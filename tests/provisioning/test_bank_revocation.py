"""Once `revoke` returns, no commit counts the bank. No copied bundle lists the revocation."""

import asyncio
import shutil
import signal

from fallowmere.config import load_node
from fallowmere.coordinator.revocations import get_host_copy_path
from fallowmere.protocol.refusals import Reason
from fallowmere.transport.client import CONNECTION_ERRORS
from tests.support.processes import pause_process


async def test_upload_of_a_revoked_bank_at_an_unreachable_aggregator_is_not_merged(cluster):
    revoked, _, *absent = cluster.banks
    paused = await cluster.hold_upload_at_leaf()
    pause_process(cluster.processes["leaf"].pid)
    first_round = await cluster.revoke_member(revoked)
    await cluster.kill_members(cluster.list_coordinators_by_term()[0])
    for process in (cluster.processes["leaf"], paused):
        process.send_signal(signal.SIGCONT)
    cluster.start_members(*absent[1:])
    await cluster.wait_for_rounds(5)
    assert {entry.bank for entry in cluster.list_contributions(first_round)} == set(cluster.banks[1:])


async def test_restarted_servers_serve_nobody_until_they_know_the_revocations(cluster):
    revoked, valid, *_ = cluster.banks
    first_round = await cluster.revoke_member(revoked)
    await cluster.kill_members(*cluster.server_roles)
    wiped_names = "leaf", "root", cluster.coordinator_names[0]
    for name in wiped_names:
        await asyncio.to_thread(shutil.rmtree, cluster.get_state_directory(name))
        (cluster.get_bundle(name) / "revoked.json").unlink()
    get_host_copy_path(load_node(cluster.get_bundle(wiped_names[-1]))).unlink()
    cluster.start_members(*wiped_names)

    async def wait_for_refusal(name, server_name):
        while True:
            try:
                return await cluster.get_refusal(name, server_name)
            except CONNECTION_ERRORS:
                await asyncio.sleep(0.2)

    requests = [wait_for_refusal(name, server) for name in (revoked, valid) for server in wiped_names]
    assert set(await asyncio.gather(*requests)) == {Reason.UNAVAILABLE}
    cluster.start_members(*cluster.coordinator_names[1:])
    await cluster.wait_for_rounds(5)
    await cluster.wait_until(cluster.are_replicas_serving)
    for name in cluster.server_roles:
        assert await cluster.get_refusal(revoked, name) is Reason.CERTIFICATE_REVOKED
    assert revoked not in {entry.bank for entry in cluster.list_contributions(first_round)}
