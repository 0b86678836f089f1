"""State directories of version 1 resume, and every round of a chain of deltas can be read back."""

import asyncio
import shutil
from pathlib import Path

from fallowmere.audit.files import read_verified
from fallowmere.protocol.records import encode_record
from fallowmere.replication.commit_log import read_commits
from fallowmere.replication.state_chain import read_state_chain
from fallowmere.replication.sync import snapshots
from fallowmere.replication.sync.blobs import Blobs
from tests.support.replica_cluster import provision_replicas
from tests.support.replica_tasks import commit_state, run_replicas, wait_for_leader, wait_until

# Written by the release with version 1 of the mirror and of the commit records.
VERSION_1_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "replica_v1"


def test_records_of_version_1_encode_to_their_stored_bytes():
    lines = (VERSION_1_DIRECTORY / "commits.jsonl").read_bytes().splitlines()
    assert [encode_record(record) for record in read_commits(VERSION_1_DIRECTORY)[0]] == lines
    assert len(lines) == 3


async def test_round_that_is_only_staged_is_exported_audited_and_recovered(tmp_path, monkeypatch):
    run = provision_replicas(tmp_path, 1)
    async with run_replicas(tmp_path, run) as replicas:
        name, leadership = await wait_for_leader(replicas)
        monkeypatch.setattr(Blobs, "ensure_chain", lambda *_: asyncio.Event().wait())
        record = await commit_state(leadership, b"state")
    monkeypatch.undo()
    assert not any((tmp_path / name / "blobs").iterdir())
    assert read_state_chain(tmp_path / name, [record], 0) == [b"state"]
    assert read_verified(tmp_path / name / "blobs", record.state) == b"state"
    async with run_replicas(tmp_path, run) as replicas:
        await wait_for_leader(replicas)
        assert (replicas[name].head, await replicas[name].read_state_chain("", 0)) == (record, [b"state"])


async def test_corrupt_deltas_are_repaired_before_the_replica_serves(tmp_path):
    run, chain = provision_replicas(tmp_path, 3), [b"+%d" % index for index in range(40)]
    async with run_replicas(tmp_path, run) as replicas:
        name, leadership = await wait_for_leader(replicas)
        records = [await commit_state(leadership, item, is_snapshot=item == chain[0]) for item in chain]
        await wait_until(lambda: all(replica.head == records[-1] for replica in replicas.values()))
    for path in (tmp_path / name / "blobs").iterdir():
        path.write_bytes(b"corrupt")
    async with run_replicas(tmp_path, run):
        contents = [read_verified(tmp_path / name / "blobs", record.state) for record in records]
    assert contents == chain


async def test_run_of_version_1_continues_with_deltas_and_every_round_stays_readable(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshots, "MIN_SNAPSHOT_INTERVAL_ROUNDS", 12)
    run = provision_replicas(tmp_path, 3)
    for config in run.coordinators[:2]:
        shutil.copytree(VERSION_1_DIRECTORY, tmp_path / config.name)
    chain = [b"state-2", *(b"+%d" % round_number for round_number in range(3, 30))]
    async with run_replicas(tmp_path, run) as replicas:
        _, leadership = await wait_for_leader(replicas)
        assert await leadership.read_prefix("") == {"ledger/1": b"entry"}
        for delta in chain[1:]:
            head = await commit_state(leadership, delta, is_snapshot=False)
        await wait_until(lambda: all(replica.head == head for replica in replicas.values()))
        await wait_until(lambda: all(any((tmp_path / name).glob("snapshots/[0-9]*")) for name in replicas))
        for replica in replicas.values():
            loaded = await replica.read_state_chain("", head.round)
            assert b"".join(loaded) == b"".join(chain)
            assert len(loaded) < len(chain)
    for name in replicas:
        records, _ = read_commits(tmp_path / name)
        for round_number in range(2, 30):
            loaded = read_state_chain(tmp_path / name, records, round_number)
            assert b"".join(loaded) == b"".join(chain[: round_number - 1])
