"""The interface of `Replica` and `Leadership`, with real etcd members and replicas in this process."""

import asyncio
import shutil
import socket
import ssl
import threading

import pytest

from fallowmere.errors import FallowmereError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import encode_record
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication import disk, member
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.environment import create_replica
from fallowmere.replication.errors import EtcdError
from fallowmere.replication.etcd_client import PAGE_KEY_COUNT, EtcdClient, create_etcd_session
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.replication.mirror import Mirror
from fallowmere.replication.sync import blobs, history
from fallowmere.transport.client import create_session, raise_for_refusal
from fallowmere.transport.identity import Credentials, Role
from tests.support.bundles import get_member_credentials
from tests.support.records import create_record
from tests.support.replica_cluster import WAIT_SECONDS, provision_replicas
from tests.support.replica_process import compact_chain
from tests.support.replica_tasks import (
    commit_state,
    load_replica_node,
    run_replica,
    run_replicas,
    wait_for_leader,
    wait_until,
)


def block_disks(monkeypatch, names):
    """Hold back the file operations of the replicas `names` until the returned event is set."""
    run_operation, is_released = disk.Disk._run_in_executor, asyncio.Event()

    async def delay_operation(self, *arguments):
        if self.directory.name in names:
            await is_released.wait()
        return await run_operation(self, *arguments)

    monkeypatch.setattr(disk.Disk, "_run_in_executor", delay_operation)
    return is_released


def list_blobs(directory):
    return {path.name for path in (directory / "blobs").iterdir()}


async def test_single_replica_keeps_rounds_and_many_keys_across_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(history, "EXPORT_BATCH_BYTES", 10_000)
    run = provision_replicas(tmp_path, 1)
    entries = {f"ledger/{index:05d}": b"%d" % index for index in range(2 * PAGE_KEY_COUNT + 5)}
    async with run_replicas(tmp_path, run) as replicas:
        _, leadership = await wait_for_leader(replicas)
        assert await leadership.read_head("") is None
        await leadership.write({**entries, "ledger/deleted": b"x", "other/é": b""})
        await leadership.write({}, ["ledger/deleted"])
        records = [await commit_state(leadership, content) for content in (b"zero", b"one")]
    with pytest.raises(LeadershipLostError):
        await leadership.write({"late": b""})
    async with run_replicas(tmp_path, run) as replicas:
        name, leadership = await wait_for_leader(replicas)
        assert (leadership.epoch, await leadership.read_head("")) == (2, records[1])
        assert await leadership.read_prefix("ledger/") == entries
        assert await replicas[name].read_prefix("other/") == {"other/é": b""}
        assert await replicas[name].get_record("", 0) == records[0]
        assert await replicas[name].get_blob(records[1].state) == b"one"
        with pytest.raises(RefusalError, match="no committed round 2"):
            await replicas[name].get_record("", 2)
        with pytest.raises(ValueError, match="expected 2"):
            await leadership.commit_round(
                create_record(records[0], leadership.epoch, records[0].state), {}, {}, ()
            )


async def test_leader_resigns_if_its_log_shows_a_later_epoch_before_its_mirror_does(tmp_path):
    async with run_replicas(tmp_path, provision_replicas(tmp_path, 1)) as replicas:
        _, leadership = await wait_for_leader(replicas)
        parent = await commit_state(leadership, b"zero")
        successor_record = create_record(parent, leadership.epoch + 1, parent.state)
        await leadership._history.log_head(COMMIT_RECORD_CODEC.decode_entry(encode_record(successor_record)))
        with pytest.raises(LeadershipLostError, match="another replica claimed epoch 2"):
            await leadership.commit_round(create_record(parent, leadership.epoch, parent.state), {}, {}, ())


async def test_lost_responses_and_delayed_duplicates_apply_each_write_once(tmp_path, monkeypatch):
    compare_and_swap = EtcdClient.compare_and_swap
    requests = []

    async def lose_first_response(*arguments):
        revision = await compare_and_swap(*arguments)
        if arguments not in requests:
            requests.append(arguments)
            raise EtcdError("the response was lost")
        return revision

    monkeypatch.setattr(EtcdClient, "compare_and_swap", lose_first_response)
    async with run_replicas(tmp_path, provision_replicas(tmp_path, 1)) as replicas:
        name, leadership = await wait_for_leader(replicas)
        revision = replicas[name].get_status().report.watermark.revision
        await asyncio.gather(*(leadership.write({"key": b"%d" % index}) for index in range(3)))
        assert [await compare_and_swap(*arguments) for arguments in requests[:-1]] == [None] * 3
        assert await leadership.read_prefix("key") == {"key": b"2"}
        assert (leadership.epoch, replicas[name].get_status().report.watermark.revision) == (1, revision + 3)


async def test_round_is_invisible_until_a_majority_has_fsynced_it(tmp_path, monkeypatch):
    async with run_replicas(tmp_path, provision_replicas(tmp_path, 3)) as replicas:
        leader_name, leadership = await wait_for_leader(replicas)
        leader = replicas[leader_name]
        revision = leader.get_status().report.watermark.revision
        is_released = block_disks(monkeypatch, replicas.keys() - {leader_name})
        commit = asyncio.create_task(commit_state(leadership, b"state"))
        await wait_until(lambda: leader.get_status().report.watermark.revision > revision)
        await asyncio.sleep(0.5)
        assert not commit.done()
        assert [replica.head for replica in replicas.values()] == [None] * 3
        assert not leader.is_committed_blob(compute_digest(b"state"))

        # The next leader completes the commit that this one abandons.
        leadership.resign("the test asks for it")
        with pytest.raises(LeadershipLostError):
            await commit
        is_released.set()
        _, leadership = await wait_for_leader(replicas)
        assert (await leadership.read_head("")).state == compute_digest(b"state")
        await wait_until(lambda: all(replica.head is not None for replica in replicas.values()))


async def test_blobs_are_replicated_repaired_and_pruned(tmp_path, monkeypatch):
    monkeypatch.setattr(blobs, "SCRUB_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(blobs, "SCRUB_PAUSE_SECONDS", 0.01)
    run = provision_replicas(tmp_path, 3, retention=RetentionSettings(recent_rounds=2))
    async with run_replicas(tmp_path, run) as replicas:
        leader_name, leadership = await wait_for_leader(replicas)
        fast_name, slow_name = (name for name in replicas if name != leader_name)
        is_released = block_disks(monkeypatch, [slow_name])
        anchor = await commit_state(leadership, b"anchor")
        await leadership._replicator.store_blobs({compute_digest(b"abandoned"): b"abandoned"}, 1)
        records = []
        for state in (b"0", b"1", b"2", b"3"):
            record = create_record(
                await leadership.read_head(""), leadership.epoch, compute_digest(state), anchor.state
            )
            record, holders = await leadership.commit_round(record, {record.state: state}, {}, ())
            assert holders == sorted([leader_name, fast_name])
            records.append(record)

        is_released.set()
        retained = {anchor.state, records[-2].state, records[-1].state}
        await wait_until(lambda: all(list_blobs(tmp_path / name) == retained for name in replicas))
        assert not replicas[leader_name].is_committed_blob(records[0].state)

        (tmp_path / slow_name / "blobs" / records[-1].state).write_bytes(b"corrupt")
        assert await replicas[slow_name].get_blob(records[-1].state) == b"3"
        unread_path = tmp_path / fast_name / "blobs" / records[-2].state
        unread_path.write_bytes(b"corrupt")

        def is_repaired():
            try:
                return unread_path.stat().st_size == 1
            except FileNotFoundError:
                return False

        await wait_until(is_repaired)
        with pytest.raises(RefusalError) as refusal:
            await replicas[fast_name].get_blob(compute_digest(b"abandoned"))
        assert refusal.value.reason is Reason.NOT_FOUND


async def test_leader_with_a_hanging_disk_gives_way(tmp_path, monkeypatch):
    stage_write = Mirror.stage_write
    is_released = threading.Event()

    def hang_on_leader(self, *arguments):
        if self._path.parent.name == leader_name:
            is_released.wait(WAIT_SECONDS)
        return stage_write(self, *arguments)

    async with run_replicas(tmp_path, provision_replicas(tmp_path, 3)) as replicas:
        leader_name, leadership = await wait_for_leader(replicas)
        monkeypatch.setattr(Mirror, "stage_write", hang_on_leader)
        with pytest.raises(LeadershipLostError):
            await leadership.write({"key": b"value"})
        next_name, leadership = await wait_for_leader(replicas)
        assert next_name != leader_name
        record = await commit_state(leadership, b"state")
        is_released.set()
        await wait_until(lambda: replicas[leader_name].head == record)


async def test_replica_answers_nothing_before_it_has_caught_up(tmp_path):
    run = provision_replicas(tmp_path, 3)
    async with run_replicas(tmp_path, run) as replicas:
        name, leadership = await wait_for_leader(replicas)
        record = await commit_state(leadership, b"state")
    async with run_replica(tmp_path, name) as replica:
        await wait_until(lambda: "waiting for" in (replica.get_status().wait_reason or ""))
        assert replica.get_status().report.head_round == 0
        assert (replica.head, replica.is_committed_blob(record.state)) == (None, False)
        with pytest.raises(RefusalError, match="has not caught up"):
            await replica.get_blob(record.state)


async def test_run_is_restored_from_one_state_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(history, "MAX_PAGE_RECORD_COUNT", 2)
    run = provision_replicas(tmp_path, 3)
    async with run_replicas(tmp_path, run) as replicas:
        name, leadership = await wait_for_leader(replicas)
        records = [await commit_state(leadership, b"%d" % index) for index in range(6)]
        await leadership.write({"key": b"value"})
    copy_name, empty_name = replicas.keys() - {name}
    for other_name in (copy_name, empty_name):
        shutil.rmtree(tmp_path / other_name)
    shutil.copytree(tmp_path / name, tmp_path / copy_name)
    async with run_replicas(tmp_path, run) as replicas:
        replica = replicas[empty_name]
        await wait_until(lambda: replica.head == records[-1])
        assert [await replica.get_record("", index) for index in range(6)] == records
        assert await replica.read_prefix("") == {"key": b"value"}
        await wait_until(lambda: list_blobs(tmp_path / empty_name) == {record.state for record in records})


async def test_only_coordinators_reach_etcd_and_the_replica_routes(tmp_path):
    run = provision_replicas(tmp_path, 1)
    config = run.coordinators[0]
    own = load_replica_node(tmp_path, config.name).etcd_credentials
    bank = get_member_credentials(tmp_path, "bank-a")
    async with run_replicas(tmp_path, run):
        async with create_etcd_session(own) as session:
            assert (await EtcdClient(session, member.get_client_url(config), {}).get_status()).is_leader
        async with create_etcd_session(
            Credentials(own.ca_path, bank.certificate_path, bank.key_path)
        ) as session:
            for url in (member.get_client_url(config), member.get_peer_url(config)):
                with pytest.raises(EtcdError) as failure:
                    await EtcdClient(session, url, {}).get_status()
                assert isinstance(failure.value.__cause__, ssl.SSLError | OSError)
        async with (
            create_session(bank, Role.COORDINATOR) as session,
            session.post(f"{config.url}/v1/replica/promises/99") as response,
        ):
            with pytest.raises(RefusalError, match="wrong_role"):
                await raise_for_refusal(response)


async def test_occupied_etcd_port_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(member, "PORT_WAIT_SECONDS", 0.1)
    (config,) = provision_replicas(tmp_path, 1).coordinators
    (tmp_path / config.name).mkdir()
    with (
        socket.create_server((config.host, config.etcd_peer_port)),
        pytest.raises(FallowmereError, match=f"port {config.etcd_peer_port}"),
    ):
        await create_replica(load_replica_node(tmp_path, config.name), compact_chain).run()


async def test_replica_stops_when_etcd_has_no_disk_space(tmp_path, monkeypatch):
    monkeypatch.setattr(member, "MIN_FREE_BYTES", 1 << 62)
    (config,) = provision_replicas(tmp_path, 1).coordinators
    (tmp_path / config.name).mkdir()
    with pytest.raises(FallowmereError, match=r"storage failure.*free bytes"):
        await create_replica(load_replica_node(tmp_path, config.name), compact_chain).run()


async def test_wiped_replica_serves_only_once_it_has_every_retained_blob(tmp_path):
    run = provision_replicas(tmp_path, 3, retention=RetentionSettings(payloads=True))
    async with run_replicas(tmp_path, run) as replicas:
        leader_name, leadership = await wait_for_leader(replicas)
        records = [await commit_state(leadership, b"%d" % index) for index in range(40)]
    wiped_name = min(replicas.keys() - {leader_name})
    shutil.rmtree(tmp_path / wiped_name)
    # A blob that no replica has must not keep this one from serving.
    for path in tmp_path.glob(f"*/blobs/{records[0].state}"):
        path.unlink()
    async with run_replicas(tmp_path, run) as replicas:
        await wait_until(lambda: replicas[wiped_name].head is not None)
        stored = {path.name for path in (tmp_path / wiped_name / "blobs").iterdir()}
        assert {record.state for record in records[1:]} <= stored
