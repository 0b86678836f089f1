"""Commit records: the hash chain that defines the committed history."""

from collections.abc import Iterable

import msgspec
from msgspec import Struct

from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.view_parts import ViewPart
from fallowmere.errors import FallowmereError
from fallowmere.hashing import compute_digest

COMMIT_FORMAT_VERSION = 6
MAX_PERMANENT_SNAPSHOT_BYTES = 4 << 20
# With five key holders and a certificate for RSA-4096, an envelope has about 4 kB.
MAX_ENVELOPE_BYTES = 6144


class Contribution(Struct, frozen=True, order=True, array_like=True):
    """One bank's upload for one round. Its id is the pair of bank and round.

    Attributes:
        bank: The name in the uploader's certificate.
        digest: The digest of the payload.
        attempt: The attempt in which the upload was granted.
    """

    bank: str
    digest: str
    attempt: int


class RunIdentity(Struct, frozen=True):
    """The values of `CommitRecord` for a leader that begins a run, or imports one of an earlier release."""

    run_id: str = ""
    spec_id: str = ""
    spec: str = ""


class CommitRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One committed round. Round 0 is the initial state and has no parent and no contributions.

    The fields that earlier versions lack have defaults, and defaults are not encoded. An earlier record
    therefore encodes to the bytes from which it was decoded, and keeps its digest.

    Attributes:
        job: The digest of the training settings and the schema.
        run_id: Drawn at random for round 0, and the same in all rounds, so it distinguishes two executions
            of one spec. It names the run's stream in the log. Empty in a run that began before version 3.
        index: Its position in the log of all runs. `Leadership.commit_round` sets it; read `log_index`.
        log_parent: The digest of the record before it in that log; read `log_parent_digest`.
        spec_id: The id of the run's `RunSpec`. Empty before version 4.
        spec: The JSON text of that spec, in the first record that has `spec_id`.
        settings: In round 0 of version 3, the training settings and the schema by key.
        attempt: How many attempts at this round were aborted.
        epoch: The epoch of the leader that committed it.
        parent: The digest of the record of this run's previous round.
        state: The digest of the blob with all sequences, momenta and server optimizer state if
            `is_snapshot`, and otherwise with their changes since the previous round.
        state_size: The bytes of that blob; 0 in version 1.
        is_applied: Whether the merge changed the state. If not, no bank may advance its private state.
        view: The digest of the blob that a client downloads to train on this state.
        view_parts: The blobs that complete `view` for a client that lacks the previous view.
        model: The digest of the exact model, stored when this round ends the run.
        layout: The format of the next round's uploads.
        masking: The encoded `masking.keys.RoundMasking` of the next round; empty unless `layout` is masked.
        seal: If this round was masked and sealed, the hexadecimal digest of its seal.
        mask_sums: With `retention.payloads`, the digest of the blob with the released mask sums.
        quorum: The quorum that was in force.
        bank_count: The banks that its leader had configured, from which a default quorum follows; 0 before
            version 5.
        contributions: What was merged, ordered by bank.
        earlier_sums: If this round was skipped and the next repeats its values: the banks of the earlier
            sums of those values, and of a seal that was not merged.
        replicas: In version 1, the replicas that had fsynced the blobs. A later record is stored
            together with its blobs, so the event `round_committed` names them.
        time: The leader's wall clock, for display only.
    """

    # The result of a factory is always encoded.
    format_version: int = msgspec.field(default_factory=lambda: COMMIT_FORMAT_VERSION)
    job: str
    run_id: str = ""
    index: int | None = None
    log_parent: str | None = None
    spec_id: str = ""
    spec: str = ""
    settings: dict[str, str] = {}
    round: int
    attempt: int
    epoch: int
    parent: str | None
    state: str
    is_snapshot: bool = True
    state_size: int = 0
    is_applied: bool = True
    view: str
    view_parts: tuple[ViewPart, ...] = ()
    model: str | None
    layout: UploadLayout
    masking: bytes = b""
    seal: str | None = None
    mask_sums: str | None = None
    quorum: int
    bank_count: int = 0
    contributions: tuple[Contribution, ...]
    earlier_sums: tuple[tuple[str, ...], ...] = ()
    replicas: tuple[str, ...] = ()
    metrics: dict[str, float]
    time: float

    @property
    def log_index(self) -> int:
        """Its position in the log. Before version 5, a log had one run."""
        return self.round if self.index is None else self.index

    @property
    def log_parent_digest(self) -> str | None:
        """The digest of the record before it in the log, of any run."""
        return self.parent if self.index is None else self.log_parent

    @property
    def client_blobs(self) -> tuple[str, ...]:
        """The digests of the blobs that a client may download."""
        return (self.view, *(part.digest for part in self.view_parts), *filter(None, [self.model]))

    @property
    def blobs(self) -> tuple[str, ...]:
        """The digests of all blobs of this round."""
        return (self.state, *self.client_blobs, *filter(None, [self.mask_sums]))

    @property
    def is_state_permanent(self) -> bool:
        """Whether replicas keep `state` for good. They also keep a large snapshot that a delta follows."""
        return not self.is_snapshot or 0 < self.state_size <= MAX_PERMANENT_SNAPSHOT_BYTES

    @property
    def is_skipped(self) -> bool:
        """Whether this round applied none of its contributions. Version 1 says so only in `metrics`."""
        return not self.is_applied or self.metrics.get("skipped") == 1

    def includes(self, bank: str, digest: str) -> bool:
        """Return whether this round applied the payload `digest` of `bank`."""
        return not self.is_skipped and any(
            entry.bank == bank and entry.digest == digest for entry in self.contributions
        )


def get_upload_size(layout: UploadLayout) -> int:
    """Return the most bytes of a payload of `layout` and of its envelope."""
    return layout.payload_size + MAX_ENVELOPE_BYTES * layout.is_masked


def group_records(records: Iterable[CommitRecord]) -> dict[str, list[CommitRecord]]:
    """Return the `records` of a log by `run_id`, in the order in which the runs began."""
    streams: dict[str, list[CommitRecord]] = {}
    for record in records:
        streams.setdefault(record.run_id, []).append(record)
    return streams


def encode_record(record: CommitRecord) -> bytes:
    """Return the canonical form of `record`: one line of JSON."""
    return msgspec.json.encode(record, order="deterministic")


def decode_record(encoded: bytes) -> CommitRecord:
    """Invert `encode_record`."""
    record = msgspec.json.decode(encoded, type=CommitRecord)
    if record.format_version > COMMIT_FORMAT_VERSION:
        raise FallowmereError(f"commit record format {record.format_version} needs a newer release")
    return record


def compute_record_digest(record: CommitRecord) -> str:
    """Return the digest by which the next record names `record` as its parent."""
    return compute_digest(encode_record(record))
