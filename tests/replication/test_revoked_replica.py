"""A revoked coordinator gets no data and no vote, from the replicas or from their etcd members."""

import asyncio
import shutil
from contextlib import suppress

import pytest
from cryptography import x509

from fallowmere.hashing import compute_digest
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication import member
from fallowmere.replication.errors import EtcdError, PeerError
from fallowmere.replication.etcd_client import EtcdClient, create_etcd_session
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.replication.peer_http import connect_peer
from fallowmere.replication.reports import Watermark
from fallowmere.replication.service import PeerService
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role
from tests.support.records import create_record
from tests.support.replica_cluster import WAIT_SECONDS, provision_replicas
from tests.support.replica_tasks import (
    load_replica_node,
    run_replica,
    run_replicas,
    wait_for_leader,
    wait_until,
)


def list_revocation_keys(node):
    paths = (node.credentials.certificate_path, node.etcd_credentials.certificate_path)
    return [f"revoked/{x509.load_pem_x509_certificate(path.read_bytes()).serial_number}" for path in paths]


async def list_member_names(node, server_name):
    async with create_etcd_session(node.etcd_credentials) as session:
        client = EtcdClient(session, member.get_client_url(node.run.get_server(server_name)), {})
        return {item.name for item in await client.list_members()}


@pytest.mark.parametrize("is_leader_revoked", [False, True])
async def test_revoked_replica_gets_no_state_and_loses_its_member(tmp_path, is_leader_revoked):
    async with (
        run_replicas(tmp_path, provision_replicas(tmp_path, 3)) as replicas,
        asyncio.timeout(WAIT_SECONDS),
    ):
        leader_name, leadership = await wait_for_leader(replicas)
        revoked_name = leader_name if is_leader_revoked else min(replicas.keys() - {leader_name})
        revoked_node, revoked = load_replica_node(tmp_path, revoked_name), replicas.pop(revoked_name)
        # The followers of a revoked leader refuse it before they acknowledge.
        with suppress(LeadershipLostError):
            await leadership.write(dict.fromkeys(list_revocation_keys(revoked_node), b""))

        leader_name, leadership = await wait_for_leader(replicas)
        record = None
        for index in range(20):
            state = b"secret-%d" % index
            record = create_record(record, leadership.epoch, compute_digest(state))
            record, holders = await leadership.commit_round(record, {record.state: state}, {}, ())
            assert holders == sorted(replicas)
        while revoked_name in await list_member_names(load_replica_node(tmp_path, leader_name), leader_name):
            await leadership.write({"key": b""})
        with pytest.raises(EtcdError):
            await list_member_names(revoked_node, leader_name)
        await wait_until(lambda: not revoked.get_status().reachable_peers)
    paths = filter(lambda path: path.is_file(), revoked_node.state_directory.rglob("*"))
    assert not any(b"secret-" in path.read_bytes() for path in paths)


async def test_request_that_is_open_during_its_senders_revocation_is_not_acknowledged(tmp_path, monkeypatch):
    wait_for_watermark, is_open, is_revoked = PeerService.wait_for_watermark, asyncio.Event(), asyncio.Event()

    async def answer_after_revocation(self, target):
        if target != Watermark():
            return await wait_for_watermark(self, target)
        is_open.set()
        return await is_revoked.wait()

    monkeypatch.setattr(PeerService, "wait_for_watermark", answer_after_revocation)
    async with (
        run_replicas(tmp_path, provision_replicas(tmp_path, 3)) as replicas,
        asyncio.timeout(WAIT_SECONDS),
    ):
        name, leadership = await wait_for_leader(replicas)
        revoked_name, follower_name = replicas.keys() - {name}
        node = load_replica_node(tmp_path, revoked_name)
        async with create_session(node.credentials, Role.COORDINATOR) as session:
            peer = connect_peer(node.run.get_server(follower_name).url, session, session, session)
            request = asyncio.create_task(peer.wait_for_watermark(Watermark()))
            await is_open.wait()
            await leadership.write(dict.fromkeys(list_revocation_keys(node), b""))
            is_revoked.set()
            with pytest.raises(PeerError):
                await request


async def test_replica_that_lost_a_revocation_serves_no_state_until_it_has_caught_up(tmp_path):
    async with run_replicas(tmp_path, provision_replicas(tmp_path, 3)) as replicas:
        leader_name, leadership = await wait_for_leader(replicas)
        revoked_name, wiped_name = replicas.keys() - {leader_name}
        await leadership.write(
            dict.fromkeys(list_revocation_keys(load_replica_node(tmp_path, revoked_name)), b"")
        )
    shutil.rmtree(tmp_path / wiped_name)
    (load_replica_node(tmp_path, wiped_name).bundle_directory / "revoked.json").unlink()
    async with run_replica(tmp_path, wiped_name) as wiped, run_replica(tmp_path, revoked_name):
        await wait_until(lambda: wiped.get_status().reachable_peers)
        with (
            pytest.raises(RefusalError, match="does not know the revocations"),
            wiped.serve_peer(revoked_name, True),
        ):
            pass
