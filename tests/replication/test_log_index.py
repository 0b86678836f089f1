"""The log with entries that are no commit records, and its checkpoints."""

import json
import os

import pytest

from fallowmere.hashing import compute_digest
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.checkpoints import CHECKPOINT_FILE_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME, CommitLog
from fallowmere.replication.errors import DamagedRecordError
from fallowmere.replication.log.entry import EntryCodec, LogEntry

RETENTION = RetentionSettings(recent_rounds=2)


def decode_entry(encoded):
    index, parent, text = body = json.loads(encoded)
    return LogEntry(
        index=index,
        parent=parent,
        stream="",
        round=index,
        stream_parent=parent,
        is_final=False,
        epoch=1,
        state=f"state of {text}",
        is_snapshot=True,
        is_state_permanent=False,
        served_blobs=(f"view of {text}",),
        body=body,
        encoded=encoded,
        digest=compute_digest(encoded),
    )


CODEC = EntryCodec(lambda body, *position: json.dumps([*position, body]).encode(), decode_entry)


def create_chain(texts):
    entries = []
    for index, text in enumerate(texts):
        entries.append(decode_entry(CODEC.encode_body(text, index, entries[-1].digest if entries else None)))
    return entries


def test_log_stores_and_reloads_entries_of_any_format(tmp_path):
    entries = create_chain("abc")
    log = CommitLog(tmp_path, CODEC, RETENTION)
    assert log.append_records([entry.encoded for entry in entries]) == 3
    log.close()
    reopened = CommitLog(tmp_path, CODEC, RETENTION)
    assert reopened.index.tail.entry == entries[-1]
    assert reopened.read_records(1, 5) == [entry.encoded for entry in entries[1:]]
    reopened.close()


def append_entries(directory, entries):
    log = CommitLog(directory, CODEC, RETENTION)
    assert log.append_records([entry.encoded for entry in entries]) == len(entries)
    log.close()


def describe_log(directory):
    """Return how many records a start does not read, and all that it knows of the log."""
    log = CommitLog(directory, CODEC, RETENTION)
    log.close()
    index = log.index
    return log.unread_count, (index.list_summaries(0, 99), index.tail, index.retained_blobs, index.byte_count)


@pytest.fixture
def checkpointed_entries(tmp_path, monkeypatch):
    monkeypatch.setattr("fallowmere.replication.log.index.ACTIVE_ENTRY_COUNT", 3)
    monkeypatch.setattr("fallowmere.replication.checkpoints.CHECKPOINT_ENTRY_COUNT", 2)
    append_entries(tmp_path, entries := create_chain("abcdefghij"))
    return entries


@pytest.mark.usefixtures("checkpointed_entries")
@pytest.mark.parametrize(("kept_share", "expected_count"), [(1.0, 6), (0.9, 4), (0.5, 2), (0.0, 0)])
def test_start_from_whole_or_torn_checkpoints_equals_a_start_without(tmp_path, kept_share, expected_count):
    path = tmp_path / CHECKPOINT_FILE_NAME
    os.truncate(path, int(kept_share * path.stat().st_size))
    unread_count, description = describe_log(tmp_path)
    assert (unread_count, describe_log(tmp_path)[0]) == (expected_count, 6)
    path.unlink()
    assert describe_log(tmp_path) == (0, description)


@pytest.mark.usefixtures("checkpointed_entries")
def test_checkpoints_of_another_history_are_not_used(tmp_path):
    entries = create_chain("abcXefghij")
    (tmp_path / COMMIT_FILE_NAME).write_bytes(b"".join(entry.encoded + b"\n" for entry in entries))
    unread_count, (_, tail, *_) = describe_log(tmp_path)
    assert (unread_count, tail.entry) == (2, entries[-1])


@pytest.mark.parametrize("record_count", [0, 3, 4])
def test_truncated_log_continues_with_other_entries(tmp_path, checkpointed_entries, record_count):
    log = CommitLog(tmp_path, CODEC, RETENTION)
    log.truncate(record_count)
    assert log.index.tail.entry == [None, *checkpointed_entries][record_count]
    log.close()
    entries = create_chain("abcd"[:record_count] + "STUVWXYZ")
    append_entries(tmp_path, entries[record_count:])
    assert [summary.digest for summary in describe_log(tmp_path)[1][0]] == [entry.digest for entry in entries]


def test_damaged_unread_record_is_never_returned_and_is_repaired_in_place(tmp_path, checkpointed_entries):
    path = tmp_path / COMMIT_FILE_NAME
    content = path.read_bytes()
    path.write_bytes(content.replace(b'"c"]\n', b'"X"] '))
    log = CommitLog(tmp_path, CODEC, RETENTION)
    assert log.index.tail.entry == checkpointed_entries[-1]
    with pytest.raises(DamagedRecordError, match="index 2"):
        log.read_records(0, 10)
    assert not log.repair_record(2, checkpointed_entries[4].encoded)
    assert log.repair_record(2, checkpointed_entries[2].encoded)
    log.close()
    assert path.read_bytes() == content
