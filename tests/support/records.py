"""Commit records for tests of the protocol and replication cores."""

from msgspec.structs import replace

from fallowmere.codec.layout import UploadLayout
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord, compute_record_digest


def create_record(parent, epoch, state, view=None, **changes):
    """Return the record that follows `parent`."""
    record = CommitRecord(
        job="test",
        round=0 if parent is None else parent.round + 1,
        attempt=0,
        epoch=epoch,
        parent=None if parent is None else compute_record_digest(parent),
        state=state,
        view=view or state,
        model=None,
        layout=UploadLayout(segments=(), rotation_seed=0),
        quorum=1,
        contributions=(),
        metrics={},
        time=0.0,
    )
    return replace(record, **changes)


def create_initial_record(policy, layout):
    """Return the record of round 0."""
    state = compute_digest(b"initial state")
    return create_record(None, 0, state, "view", job=policy.job, layout=layout, quorum=policy.quorum)
