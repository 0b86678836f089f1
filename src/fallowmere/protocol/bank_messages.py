"""What a bank and an aggregator send each other. docs/protocol.md describes the exchanges.

Each message is one binary WebSocket frame: a MessagePack array of the class name and the fields.
A connection belongs to the deployment. `run` is always the id of a `RunSpec`.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from fallowmere.protocol.records import MAX_ENVELOPE_BYTES
from fallowmere.protocol.refusals import Reason

# A larger payload waits for `Continue`, which costs a round trip but saves the bytes of a refused upload.
MAX_EAGER_PAYLOAD_BYTES = 1_000_000
# The runs that one connection may have enrolled in or refused, and its unanswered blob and outcome requests.
MAX_RUNS_PER_CONNECTION = 256
MAX_DETAIL_LENGTH = 500

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
RunId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{16}\Z")]
Count = Annotated[int, Meta(ge=0, le=2**53)]
RefusalCause = Literal["awaiting_approval", "failed"]


class _Message(Struct, frozen=True, array_like=True, tag=True):
    pass


class Chunk(_Message, frozen=True):
    """A piece of the payload of the previous `Offer`, or of a blob for the next notice."""

    content: memoryview
    is_last: bool


# Bank to aggregator


class Join(_Message, frozen=True):
    """The bank takes its work from this connection from now on. An `Enroll` need not wait for an answer.

    Attributes:
        has_charges: This process of the bank has received `Charges`, here or elsewhere.
    """

    has_charges: bool = False


class PendingUpload(Struct, frozen=True, array_like=True):
    """A payload whose outcome its bank does not know yet."""

    round: Count
    digest: Digest


class Enroll(_Message, frozen=True):
    """The bank takes part in `run` until `Finished`, `RunUnavailable` or its own `RefuseRun`.

    The enrollment in a queued or paused run takes effect when that runs. A second one replaces the first.

    Attributes:
        highest_round: The highest committed round of `run` that the bank has seen.
        view_round: The round of the view that it has cached, or -1.
        view: The digest of that view. After a loss of rounds, `view_round` does not identify it.
        is_caught_up: This process of the bank has received a `CatchUp` of `run`, here or elsewhere.
    """

    run: RunId
    highest_round: Count = 0
    view_round: Annotated[int, Meta(ge=-1, le=2**53)] = -1
    view: Digest | None = None
    pending: PendingUpload | None = None
    is_caught_up: bool = False


class RefuseRun(_Message, frozen=True):
    """The bank takes no part in `run`, or no further part. It still answers an `Assignment` on its way."""

    run: RunId
    cause: RefusalCause
    detail: Annotated[str, Meta(max_length=MAX_DETAIL_LENGTH)]


class BlobRequest(_Message, frozen=True):
    """Asks for a spec text or a model that the catalog names. The answer is `BlobAnswer`."""

    digest: Digest


class OutcomeRequest(_Message, frozen=True):
    """Asks for the proof of `round` of a run that has ended. The answer is `OutcomeAnswer`."""

    run: RunId
    round: Count


class ModelRequest(_Message, frozen=True):
    """Sent in place of `Join`.

    The answer is `Finished`, a `Prefetch` with the whole latest view of `run`, or `RunUnavailable`.
    """

    run: RunId


class Offer(_Message, frozen=True):
    """Answers an `Assignment` with a payload, whose chunks follow.

    Attributes:
        base: The digest of the state that the payload was computed against.
        grant: The sequence number of the bank's upload grant.
        attempt: The attempt in which the payload was computed.
        envelope: In a masked round, the encoded envelope with the bank's certified key.
    """

    bank: str
    run: RunId
    round: Count
    base: Digest
    grant: Count
    digest: Digest
    size: Count
    attempt: Count = 0
    envelope: Annotated[bytes, Meta(max_length=MAX_ENVELOPE_BYTES)] = b""

    @property
    def is_eager(self) -> bool:
        """Whether the chunks follow without a `Continue`."""
        return self.size <= MAX_EAGER_PAYLOAD_BYTES


class Decline(_Message, frozen=True):
    """Answers an `Assignment` without a payload.

    Attributes:
        budget_wait_seconds: The time until the bank's meter has room, which may hold another run's bytes.
        has_forbidden_payload: Its policy forbids its stored payload, which it replaces once that is stale.
    """

    run: RunId
    budget_wait_seconds: float = 0.0
    has_forbidden_payload: bool = False


class PrefetchAck(_Message, frozen=True):
    """Answers a `Prefetch`. Until then the bank gets no other of `run`, so none queue up on a slow link."""

    run: RunId


class ReturnedRevocations(_Message, frozen=True):
    """An earlier catalog with a revocation that the latest one lacks, as after a restore of all servers."""

    signed_catalog: bytes


Request = (
    Join
    | ReturnedRevocations
    | Enroll
    | RefuseRun
    | BlobRequest
    | OutcomeRequest
    | ModelRequest
    | Offer
    | Chunk
    | Decline
    | PrefetchAck
)


# Aggregator to bank. A `proof` is a coordinator's signed statement of one committed round.


class Heartbeat(_Message, frozen=True):
    """Some frame follows every `interval_seconds`. Unless `is_serving`, the bank should try elsewhere.

    Attributes:
        lost_grant_bytes: What this aggregator process charges for the assignments that were not answered on
            the bank's earlier connections. The bank may have received no byte of them.
    """

    interval_seconds: Annotated[float, Meta(gt=0, le=60)]
    is_serving: bool
    lost_grant_bytes: Count = 0


class CatalogUpdate(_Message, frozen=True):
    """The signed catalog. It is the first notice after `Join`, and follows each change."""

    signed_catalog: bytes


class Charges(_Message, frozen=True):
    """The bank's usage in the ledger after a fenced write that began after its `Join`.

    Unless `Join.has_charges`, it precedes every notice of a run.

    Attributes:
        charges: Pairs of age in seconds and bytes.
    """

    charges: tuple[tuple[float, int], ...]


class BlobAnswer(_Message, frozen=True):
    """The preceding blob has `digest`, unless `error` says why the aggregator has not sent it."""

    digest: str
    error: str | None = None


class OutcomeAnswer(_Message, frozen=True):
    """The proof of `round` of `run`, or None if the leader has no such committed round."""

    run: str
    round: int
    proof: bytes | None


class CatchUp(_Message, frozen=True):
    """What a leader knew of `run` after a fenced write that began after the bank's `Enroll`.

    It is sent unless `Enroll.is_caught_up`, and also if the leader lacks `Enroll.highest_round`.

    Attributes:
        round: The latest committed round.
        head_proof: The proof of `round`.
        pending_proof: The proof of the round of the bank's pending payload, if that round is committed.
        last_contribution_round: The latest round that merged or holds a contribution of the bank, or 0.
    """

    run: str
    round: int
    head_proof: bytes
    pending_proof: bytes | None
    last_contribution_round: int


class Outcome(_Message, frozen=True):
    """The round of the bank's pending payload is committed. `proof` says whether it merged the payload.

    It is left out if an `Assignment` with the same proof follows.
    """

    run: str
    proof: bytes


class Prefetch(_Message, frozen=True):
    """The bank is likely to be selected soon. The preceding blobs update its view to the round of `proof`."""

    run: str
    proof: bytes


class EncryptedChunk(_Message, frozen=True):
    """A piece of the encrypted view of a round that is being committed. `offset` 0 begins another view."""

    run: str
    offset: Count
    content: memoryview


class Assignment(_Message, frozen=True):
    """The bank may contribute to the round after that of `proof`. The preceding blobs update its view.

    The bank gets no other assignment, of any run, before it has answered. No round waits for one that takes
    longer than `max_seconds`, which is 0 while it is unknown. A `view_key` decrypts the latest
    `EncryptedChunk`s of `run`, which then count as one of the preceding blobs.
    """

    run: str
    proof: bytes
    grant: Count
    attempt: Count
    max_seconds: float = 0.0
    view_key: bytes = b""


class Cancellation(_Message, frozen=True):
    """The assigned round was committed, or its run has stopped, so an upload would be refused."""

    run: str
    round: int


class Continue(_Message, frozen=True):
    """The aggregator has admitted an `Offer` that is not eager, and waits for its chunks."""


class Receipt(_Message, frozen=True):
    """The aggregator holds the offered payload. Only an `Outcome` says whether it was merged."""

    is_duplicate: bool


class Refused(_Message, frozen=True):
    """The aggregator refuses the latest `Offer` if `is_upload`, and otherwise ends the connection."""

    reason: Reason
    detail: str
    is_upload: bool


class Finished(_Message, frozen=True):
    """`run` ended with the round of `proof`. The preceding blob is its model."""

    run: str
    proof: bytes


class RunUnavailable(_Message, frozen=True):
    """Ends an enrollment: `run` has failed or was cancelled, or the leader does not know it. Not signed."""

    run: str
    detail: str


RunNotice = CatchUp | Outcome | Prefetch | Assignment | Finished | RunUnavailable
Notice = CatalogUpdate | Charges | BlobAnswer | OutcomeAnswer | RunNotice
Response = Notice | Heartbeat | Chunk | EncryptedChunk | Cancellation | Continue | Receipt | Refused
