"""The log format in which each body is a `CommitRecord`, and each run is a stream."""

import msgspec
from msgspec.structs import replace

from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord, decode_record, encode_record
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.log.entry import EntryCodec, LogEntry


def _encode_body(record: CommitRecord, index: int, parent: str | None) -> bytes:
    return encode_record(replace(record, index=index, log_parent=parent))


def _decode_entry(encoded: bytes) -> LogEntry:
    try:
        record = decode_record(encoded)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DataUnavailableError(f"a commit record is damaged: {error}") from error
    return LogEntry(
        index=record.log_index,
        parent=record.log_parent_digest,
        stream=record.run_id,
        round=record.round,
        stream_parent=record.parent,
        is_final=record.model is not None,
        epoch=record.epoch,
        state=record.state,
        is_snapshot=record.is_snapshot,
        is_state_permanent=record.is_state_permanent,
        served_blobs=record.blobs[1:],
        permanent_blobs=tuple(filter(None, [record.model])),
        body=record,
        encoded=encoded,
        digest=compute_digest(encoded),
    )


COMMIT_RECORD_CODEC = EntryCodec(_encode_body, _decode_entry)
