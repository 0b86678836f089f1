"""Once `revoke` returns, no commit counts the server. No copied bundle lists the revocation."""

import asyncio
import signal

import pytest

from fallowmere.config import load_node
from fallowmere.replication.etcd_client import create_etcd_session
from fallowmere.transport.client import CONNECTION_ERRORS
from tests.support.deployment import run_command


async def check_etcd_refuses(cluster, name, server_name):
    server = cluster.coordinators[cluster.coordinator_names.index(server_name)]
    for port in (server.etcd_client_port, server.etcd_peer_port):
        url = f"https://{server.host}:{port}/version"
        async with (
            create_etcd_session(load_node(cluster.get_bundle(server_name)).etcd_credentials) as valid_session,
            create_etcd_session(load_node(cluster.get_bundle(name)).etcd_credentials) as revoked_session,
            valid_session.get(url) as response,
        ):
            assert response.status == 200
            with pytest.raises(CONNECTION_ERRORS):
                await revoked_session.get(url)


async def test_revoked_follower_gets_no_state_and_never_counts(cluster):
    leader, revoked, follower = cluster.list_coordinators_by_term()
    first_round = await cluster.revoke_member(revoked)
    await cluster.wait_for_rounds(10)
    await check_etcd_refuses(cluster, revoked, leader)

    # Only the revoked replica could complete a majority, before and after both restart.
    await cluster.kill_members(follower)
    await asyncio.sleep(2)
    commit_count = len(cluster.list_commits())
    await asyncio.sleep(3)
    await cluster.kill_members(leader, revoked)
    cluster.start_members(leader, revoked)
    await asyncio.sleep(8)
    assert len(cluster.list_commits()) == commit_count

    cluster.start_members(follower)
    await cluster.wait_for_rounds(5)
    assert cluster.list_acknowledgers(first_round) == {leader, follower}
    stored_names = {path.name for path in cluster.get_state_directory(revoked).rglob("*")}
    later_states = {record.state for record in cluster.list_commits()[first_round:]}
    assert later_states & {path.name for path in cluster.get_state_directory(leader).rglob("*")}
    assert not later_states & stored_names


async def test_revoked_leader_is_replaced_and_returns_with_a_new_key(cluster):
    revoked, *others = cluster.list_coordinators_by_term()
    first_round = await cluster.revoke_member(revoked)
    await cluster.wait_for_rounds(10)
    assert cluster.list_acknowledgers(first_round) == set(others)

    assert (await run_command("provision", "rekey", cluster.output_directory, revoked))[0] == 0
    cluster.copy_bundle(revoked, "*.pem")
    state = cluster.list_commits()[-1].state
    await cluster.wait_until(lambda: any(cluster.get_state_directory(revoked).glob(f"*/{state}")))
    await cluster.wait_until(cluster.are_replicas_serving)
    await cluster.kill_members(others[0])
    await cluster.wait_for_rounds(5)
    assert revoked in cluster.list_acknowledgers(len(cluster.list_commits()) - 3)


async def test_revoked_aggregator_stays_out_after_restarts_and_banks_learn_of_it(cluster):
    assert cluster.list_events("leaf", "upload_accepted")
    first_round = await cluster.revoke_member("leaf")
    await cluster.wait_for_rounds(5)
    for _ in range(2):
        await cluster.kill_members(*cluster.coordinator_names)
        cluster.start_members(*cluster.coordinator_names)
        await cluster.wait_for_rounds(5)

    # A bank sends a payload that the revoked aggregator held again, so the digest alone shows no path.
    records, contributions = cluster.list_commits()[first_round:], cluster.list_contributions(first_round)
    root_uploads = cluster.list_events("root", "upload_accepted")
    for record in records:
        root_digests = {event["digest"] for event in root_uploads if event["time"] < record.time}
        assert {entry.digest for entry in record.contributions} <= root_digests
    assert max(event["round"] for event in cluster.list_events("leaf", "upload_accepted")) <= first_round
    followed_epoch = max(event["epoch"] for event in cluster.list_events("leaf", "leader_followed"))
    assert followed_epoch <= cluster.list_commits()[first_round].epoch
    with pytest.raises(CONNECTION_ERRORS, match="of server leaf is revoked"):
        await cluster.get_refusal(contributions[-1].bank, "leaf")


async def test_upload_that_only_a_revoked_aggregator_holds_is_not_merged(cluster):
    bank, *_, absent = cluster.banks
    paused = await cluster.hold_upload_at_leaf()
    await cluster.kill_members(bank)
    first_round = await cluster.revoke_member("leaf")
    paused.send_signal(signal.SIGCONT)
    cluster.start_members(absent)
    await cluster.wait_for_rounds(3)
    assert bank not in {entry.bank for entry in cluster.list_contributions(first_round)}
