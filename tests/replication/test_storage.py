"""The mirror, the commit log and the blob store of one replica."""

import asyncio
import errno
import io
import os
import re
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest

from fallowmere.coordinator.parent_model import VERIFIED_RUN_FILE_NAME
from fallowmere.coordinator.replica_set import REPLICA_SET_FILE_NAME
from fallowmere.coordinator.revocations import INODE_FILE_NAME
from fallowmere.errors import FallowmereError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import encode_record
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication import mirror as mirror_module
from fallowmere.replication.archive import write_archive
from fallowmere.replication.blob_store import BATCH_BYTES, BlobStore
from fallowmere.replication.commit_log import CommitLog, read_commits
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.disk import Disk
from fallowmere.replication.errors import DataUnavailableError, StorageError, SupersededError
from fallowmere.replication.mirror import Mirror, MirrorState
from fallowmere.replication.reports import Watermark
from fallowmere.replication.writes import StagedWrite, encode_write, split_chunks
from tests.support.records import create_record

_FSYNC_SOURCE = rb"""
#include <stdio.h>
#include <unistd.h>
int fsync(int descriptor) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) < 0 || dprintf(1, "%s\n", path) < 0;
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"""
# The last transaction is larger than the log at which SQLite would checkpoint by itself.
_TRANSACTIONS_SCRIPT = """
import pathlib, sys
from fallowmere.replication.mirror import Mirror, Watermark
mirror = Mirror(pathlib.Path(sys.argv[1]), None)
for revision, size in enumerate((1, 1, 5_000_000), 1):
    mirror.apply_changes(Watermark(1, revision), {"key": bytes(size)})
    print("COMMITTED", flush=True)
"""


def create_chain(count):
    records = []
    for index in range(count):
        records.append(create_record(records[-1] if records else None, 1, f"state-{index}", "view"))
    return records


def write_log(directory, records, **retention):
    log = CommitLog(directory, COMMIT_RECORD_CODEC, RetentionSettings(**retention))
    assert log.append_records([encode_record(record) for record in records]) == len(records)
    return log


def write_mirror(directory):
    mirror = Mirror(directory, COMMIT_RECORD_CODEC)
    mirror.replace_entries(Watermark(3, 5), {"a/1": b"first", "a/2": b"second", "b": b""})
    mirror.apply_changes(Watermark(3, 6), {"a/1": None, "a/2": b"marker-value", "absent": None})
    mirror.close()


@pytest.fixture
async def store(tmp_path):
    disk = Disk(tmp_path)
    store = BlobStore(disk)
    await store.open()
    yield store
    await disk.close()


def test_abandoned_copy_has_the_files_that_a_restore_needs(tmp_path):
    names = [REPLICA_SET_FILE_NAME, INODE_FILE_NAME, VERIFIED_RUN_FILE_NAME]
    write_log(tmp_path, create_chain(2)).close()
    for name in names:
        (tmp_path / name).write_text(name)
    write_archive(tmp_path, Mirror(tmp_path, COMMIT_RECORD_CODEC), [])
    assert [(tmp_path / "abandoned" / "1" / name).read_text() for name in names] == names


@pytest.mark.skipif(not shutil.which("cc"), reason="counting SQLite's fsyncs needs a C compiler")
def test_transaction_of_the_mirror_fsyncs_its_log_and_then_its_database_once(tmp_path):
    library_path = tmp_path / "print_fsyncs.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-o", library_path, "-"], input=_FSYNC_SOURCE, check=True
    )
    output = subprocess.check_output(
        [sys.executable, "-c", _TRANSACTIONS_SCRIPT, tmp_path], env={**os.environ, "LD_PRELOAD": library_path}
    )
    for paths in output.decode().split("COMMITTED")[-3:-1]:
        assert [Path(path).name for path in paths.split()] == ["mirror.sqlite-wal", "mirror.sqlite"]


async def test_directory_among_the_blobs_is_no_blob(store, tmp_path):
    (tmp_path / "blobs" / "lost+found").mkdir()
    await store.open()
    for digest in list(store.digests):
        await store.read_blob(digest)
    assert not store.digests


def test_mirror_survives_a_restart(tmp_path):
    write_mirror(tmp_path)
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    assert mirror.state == MirrorState(promised_generation=3, watermark=Watermark(3, 6))
    assert mirror.read_prefix("") == {"a/2": b"marker-value", "b": b""}
    assert list(mirror.read_prefix("a/")) == ["a/2"]


@pytest.mark.parametrize("is_torn", [False, True])
def test_write_ahead_log_counts_only_if_the_database_is_not_whole_without_it(tmp_path, is_torn):
    write_mirror(tmp_path)
    path, log_path = tmp_path / "mirror.sqlite", tmp_path / "mirror.sqlite-wal"
    backup = path.read_bytes()
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    mirror.apply_changes(Watermark(3, 7), {"a/2": b"later"})
    later, crashed_log = path.read_bytes(), log_path.read_bytes()
    mirror.close()
    # A crash in the checkpoint, or a backup that is copied over a crashed replica.
    path.write_bytes(later[:8192] + backup[8192:] if is_torn else backup)
    log_path.write_bytes(crashed_log)
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    expected = (7, b"later") if is_torn else (6, b"marker-value")
    assert (mirror.state.watermark.revision, mirror.read_value("a/2")) == expected


def test_promise_durably_refuses_earlier_generations(tmp_path):
    write_mirror(tmp_path)
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    mirror.promise_generation(7)
    mirror.close()
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    with pytest.raises(SupersededError):
        mirror.apply_changes(Watermark(3, 7), {"b": b"late"})
    with pytest.raises(SupersededError):
        mirror.promise_generation(6)
    assert (mirror.state.watermark, mirror.read_value("b")) == (Watermark(3, 6), b"")


@pytest.mark.parametrize(
    "damage",
    [
        lambda content: content.replace(b"marker-value", b"marker-valve"),
        lambda content: content.replace(b'"revision":6', b'"revision":9'),
        lambda content: content.replace(b"a/2", b"a/\xff"),
        lambda content: content[: len(content) // 2],
        lambda content: b"not a database" * 100,
    ],
    ids=["value", "watermark", "key", "truncated", "garbage"],
)
def test_corrupt_mirror_counts_as_empty(tmp_path, damage):
    write_mirror(tmp_path)
    path = tmp_path / "mirror.sqlite"
    path.write_bytes(damage(path.read_bytes()))
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    assert (mirror.state, mirror.read_prefix("")) == (MirrorState(), {})
    assert (tmp_path / "mirror.corrupt").exists()


def test_mirror_with_any_sector_zeroed_is_intact_or_counts_as_empty(tmp_path):
    entries = {f"key/{index}": b"value" * 20 for index in range(100)}
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    mirror.replace_entries(Watermark(3, 5), entries)
    mirror.close()
    path = tmp_path / "mirror.sqlite"
    content = path.read_bytes()
    for offset in range(0, len(content), 512):
        path.write_bytes(content[:offset] + bytes(512) + content[offset + 512 :])
        mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
        actual = (mirror.state.watermark, mirror.read_prefix(""))
        assert actual in ((Watermark(3, 5), entries), (Watermark(), {}))
        mirror.close()


def test_damage_to_an_open_mirror_is_detected(tmp_path):
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    # Larger than SQLite's page cache, so that the first entry is read from the file again.
    padding = {f"padding/{index}": bytes(1000) for index in range(5000)}
    mirror.replace_entries(Watermark(3, 5), {"first": b"marker-value", **padding})
    mirror.verify_entries()
    for path in tmp_path.glob("mirror.sqlite*"):
        path.write_bytes(path.read_bytes().replace(b"marker-value", b"marker-valve"))
    with pytest.raises(sqlite3.DatabaseError, match="checksum"):
        mirror.verify_entries()


def test_inaccessible_mirror_is_not_discarded(tmp_path):
    open_mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    open_mirror.promise_generation(3)
    with pytest.raises(sqlite3.OperationalError, match="locked"):
        Mirror(tmp_path, COMMIT_RECORD_CODEC)
    assert not (tmp_path / "mirror.corrupt").exists()


def test_mirror_of_another_format_is_refused(tmp_path, monkeypatch):
    write_mirror(tmp_path)
    monkeypatch.setattr(mirror_module, "MIRROR_FORMAT_VERSION", 3)
    with pytest.raises(FallowmereError, match="has format 4"):
        Mirror(tmp_path, COMMIT_RECORD_CODEC)


def test_log_accepts_only_the_next_link_of_the_chain(tmp_path):
    first, second, third = create_chain(3)
    log = write_log(tmp_path, [first])
    foreign = create_record(create_record(None, 2, "other"), 2, "state")
    assert [log.append_records([encode_record(record)]) for record in (first, third, foreign)] == [0, 0, 0]
    assert log.append_records([encode_record(second)]) == 1
    assert read_commits(tmp_path)[0] == [first, second]


def test_newer_format_in_the_log_is_damage_only_if_the_mirror_has_reached_that_round(tmp_path):
    first, second = map(encode_record, create_chain(2))
    content = b"%s\n%s\n" % (first, re.sub(rb'"format_version":\d', b'"format_version":9', second))
    (tmp_path / "commits.jsonl").write_bytes(content)
    with pytest.raises(FallowmereError, match="newer release"):
        CommitLog(tmp_path, COMMIT_RECORD_CODEC, RetentionSettings(), mirrored_index=0)
    assert (tmp_path / "commits.jsonl").read_bytes() == content
    assert (
        CommitLog(tmp_path, COMMIT_RECORD_CODEC, RetentionSettings(), mirrored_index=1).index.tail.index == 0
    )


def test_reader_continues_from_an_offset_and_skips_an_incomplete_line(tmp_path):
    assert read_commits(tmp_path) == ([], 0)
    records = create_chain(3)
    log = write_log(tmp_path, records[:2])
    _, offset = read_commits(tmp_path)
    log.append_records([encode_record(records[2])])
    with (tmp_path / "commits.jsonl").open("ab") as file:
        file.write(b'{"format_ver')
    assert read_commits(tmp_path, offset)[0] == records[2:]


def test_reader_ignores_the_rest_of_a_line_that_is_written_meanwhile(tmp_path, monkeypatch):
    records = create_chain(2)
    first, second = (encode_record(record) + b"\n" for record in records)
    path, remainders = tmp_path / "commits.jsonl", [second[20:]]
    path.write_bytes(first + second[:20])

    class GrowingFile(io.FileIO):
        def readinto(self, buffer):
            byte_count = super().readinto(buffer)
            if not byte_count and remainders:
                with io.FileIO(path, "a") as file:
                    file.write(remainders.pop())
            return byte_count

    monkeypatch.setattr(Path, "open", lambda self, _: io.BufferedReader(GrowingFile(self)))
    assert read_commits(tmp_path) == (records[:1], len(first))
    assert read_commits(tmp_path, len(first)) == (records[1:], len(first + second))


@pytest.mark.parametrize(
    ("damage", "expected_round"),
    [(lambda content: content[:-9], 3), (lambda content: content.replace(b'"round":2', b'"round":\xff'), 1)],
    ids=["torn", "corrupt"],
)
def test_log_keeps_the_intact_prefix_and_discards_the_rest(tmp_path, damage, expected_round):
    records = create_chain(5)
    write_log(tmp_path, records).close()
    path = tmp_path / "commits.jsonl"
    damaged = damage(path.read_bytes())
    path.write_bytes(damaged)
    log = CommitLog(tmp_path, COMMIT_RECORD_CODEC, RetentionSettings())
    assert log.index.tail.entry.body == records[expected_round]
    assert path.read_bytes() + (tmp_path / "commits.discarded").read_bytes() == damaged
    log.append_records([encode_record(record) for record in records[expected_round + 1 :]])
    assert read_commits(tmp_path)[0] == records


def test_log_never_returns_a_record_that_changed_on_disk(tmp_path):
    log = write_log(tmp_path, create_chain(3))
    path = tmp_path / "commits.jsonl"
    path.write_bytes(path.read_bytes().replace(b"state-1", b"state-7"))
    with pytest.raises(OSError, match="corrupt"):
        log.read_records(1, 1)


def test_retained_blobs_follow_the_policy(tmp_path):
    log = write_log(tmp_path, create_chain(8), recent_rounds=2, checkpoint_interval=4)
    assert set(log.index.retained_blobs) == {"state-7", "view", "state-6", "state-4", "state-0"}


def test_deltas_their_base_and_small_snapshots_are_kept_for_good(tmp_path):
    large, delta = {"state_size": 1 << 30}, {"is_snapshot": False}
    records = [None]
    for index, fields in enumerate([large, large, delta, delta, {"state_size": 9}, large, large, large]):
        records.append(create_record(records[-1], 1, f"state-{index}", f"view-{index}", **fields))
    retained = write_log(tmp_path, records[1:], recent_rounds=2).index.retained_blobs
    assert set(retained) == {"view-6", "view-7", *(f"state-{index}" for index in (1, 2, 3, 4, 6, 7))}


def stage_write(mirror, base, previous_token=b"own"):
    write = StagedWrite(base, previous_token, {"token": b"next"}, {"digest": memoryview(b"delta")})
    return mirror.stage_write(write, encode_write(write))


def test_only_the_direct_successor_is_staged(tmp_path):
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    mirror.replace_entries(Watermark(3, 5), {"token": b"own"})
    assert not any(stage_write(mirror, Watermark(*base)) for base in [(3, 4), (3, 6), (4, 5)])
    assert not stage_write(mirror, Watermark(3, 5), b"deposed")
    assert stage_write(mirror, Watermark(3, 5))
    mirror.promise_generation(7)
    assert not stage_write(mirror, Watermark(3, 5))
    assert mirror.state.has_staged_write


@pytest.mark.parametrize("event", ["none", "torn", "applied"])
def test_staged_write_survives_a_restart_unless_it_is_torn_or_obsolete(tmp_path, event):
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    mirror.replace_entries(Watermark(3, 5), {"token": b"own"})
    stage_write(mirror, Watermark(3, 5))
    if event == "applied":
        mirror.apply_changes(Watermark(3, 6), {"barrier": b""})
    mirror.close()
    if event == "torn":
        (tmp_path / "staged.bin").write_bytes((tmp_path / "staged.bin").read_bytes()[:-2] + b"??")
    mirror = Mirror(tmp_path, COMMIT_RECORD_CODEC)
    assert mirror.state.has_staged_write == (mirror.staged_write is not None) == (event == "none")


@pytest.mark.parametrize("size", [0, 1, 2 * BATCH_BYTES + 1])
async def test_blob_round_trip(store, size):
    content = os.urandom(size)
    await store.write_blob(compute_digest(content), split_chunks(content))
    assert await store.read_blob(compute_digest(content)) == content


async def test_blob_with_another_digest_leaves_no_file(store, tmp_path):
    with pytest.raises(DataUnavailableError):
        await store.write_blob(compute_digest(b"expected"), split_chunks(b"actual"))
    assert not list((tmp_path / "blobs").iterdir())


async def test_cancelled_transfer_leaves_no_file(store, tmp_path):
    has_started = asyncio.Event()

    async def iterate_stalled_chunks():
        yield bytes(BATCH_BYTES)
        has_started.set()
        await asyncio.Event().wait()

    task = asyncio.create_task(store.write_blob(compute_digest(b""), iterate_stalled_chunks()))
    await has_started.wait()
    task.cancel()
    await asyncio.wait([task])
    assert not list((tmp_path / "blobs").iterdir())


async def test_corrupt_blob_is_never_returned(store, tmp_path):
    digest = compute_digest(b"content")
    await store.write_blob(digest, split_chunks(b"content"))
    (tmp_path / "blobs" / digest).write_bytes(b"cOntent")
    with pytest.raises(DataUnavailableError, match="corrupt"):
        await store.read_blob(digest)
    assert store.digests == set()


async def test_failed_fsync_publishes_nothing_and_is_never_retried(store, tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    digest = compute_digest(b"content")
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_fsync)
        with pytest.raises(StorageError, match="Input/output error"):
            await store.write_blob(digest, split_chunks(b"content"))
    with pytest.raises(StorageError, match="Input/output error"):
        await store.write_blob(digest, split_chunks(b"content"))
    assert not (tmp_path / "blobs" / digest).exists()
