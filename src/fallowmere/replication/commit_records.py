"""The log format in which each body is a `CommitRecord`, and an entry's index is its round."""

import msgspec

from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import decode_record, encode_record
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.log.entry import EntryCodec, LogEntry


def _decode_entry(encoded: bytes) -> LogEntry:
    try:
        record = decode_record(encoded)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DataUnavailableError(f"a commit record is damaged: {error}") from error
    return LogEntry(
        index=record.round,
        parent=record.parent,
        epoch=record.epoch,
        state=record.state,
        is_snapshot=record.is_snapshot,
        is_state_permanent=record.is_state_permanent,
        served_blobs=record.client_blobs,
        body=record,
        encoded=encoded,
        digest=compute_digest(encoded),
    )


COMMIT_RECORD_CODEC = EntryCodec(encode_record, _decode_entry)
