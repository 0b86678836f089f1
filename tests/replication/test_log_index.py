"""The log with entries that are no commit records, and with a first index above 0."""

import json

import pytest

from fallowmere.hashing import compute_digest
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.commit_log import CommitLog
from fallowmere.replication.errors import CompactedError
from fallowmere.replication.log.entry import EntryCodec, LogEntry
from fallowmere.replication.log.index import LogIndex, LogTail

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


def test_index_continues_after_its_base_and_refuses_compacted_entries():
    entries = create_chain("abcdef")
    log = LogIndex(CODEC, RETENTION, base=LogTail(2, entries[2].digest))
    assert [log.decode_successor(entry.encoded) for entry in entries[2:5]] == [None, entries[3], None]
    for entry in entries[3:]:
        log.append_entry(entry)
    assert (log.first_index, log.tail.index) == (3, 5)
    assert [summary.digest for summary in log.list_summaries(4, 9)] == [entry.digest for entry in entries[4:]]
    assert all(log.has_entry(entry.index, entry.digest) for entry in entries[2:])
    assert not log.has_entry(2, entries[1].digest) and not log.has_entry(6, entries[5].digest)
    assert set(log.retained_blobs) == {*entries[4].blobs, *entries[5].blobs}
    assert log.list_required_blobs() == set(entries[5].blobs)
    with pytest.raises(CompactedError, match="entry 2 is compacted: the log begins at index 3"):
        log.get_summary(2)
    # Whether a compacted entry had this digest is unknown, which differs from a fork.
    with pytest.raises(CompactedError):
        log.has_entry(1, entries[1].digest)
