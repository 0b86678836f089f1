"""What a bank and an aggregator send each other. docs/protocol.md describes the exchanges.

Each message is one binary WebSocket frame: a MessagePack array of the class name and the fields.
"""

from typing import Annotated

from msgspec import Meta, Struct

from fallowmere.protocol.refusals import Reason

# A larger payload waits for `Continue`, which costs a round trip but saves the bytes of a refused upload.
MAX_EAGER_PAYLOAD_BYTES = 1_000_000

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Count = Annotated[int, Meta(ge=0, le=2**53)]


class _Message(Struct, frozen=True, array_like=True, tag=True):
    pass


class Chunk(_Message, frozen=True):
    """A piece of the payload of the previous `Offer`, or of a blob for the next notice."""

    content: memoryview
    is_last: bool


# Bank to aggregator


class PendingUpload(Struct, frozen=True, array_like=True):
    """A payload whose outcome its bank does not know yet."""

    round: Count
    digest: Digest


class Join(_Message, frozen=True):
    """The bank takes its work from this connection from now on.

    Attributes:
        highest_round: The highest committed round that the bank has seen.
        view_round: The round of the view that it has cached, or -1.
        is_caught_up: This process of the bank has received a `CatchUp`, here or elsewhere.
        view: The digest of the cached view. After a loss of rounds, `view_round` does not identify it.
    """

    highest_round: Count
    view_round: Annotated[int, Meta(ge=-1, le=2**53)] = -1
    pending: PendingUpload | None = None
    is_caught_up: bool = False
    view: Digest | None = None


class ModelRequest(_Message, frozen=True):
    """Sent in place of `Join`. The answer is `Finished`, or a `Prefetch` with the whole latest view."""


class Offer(_Message, frozen=True):
    """Answers an `Assignment` with a payload, whose chunks follow.

    Attributes:
        base: The digest of the state that the payload was computed against.
        grant: The sequence number of the bank's upload grant.
        attempt: The attempt in which the payload was computed.
    """

    bank: str
    round: Count
    base: Digest
    grant: Count
    digest: Digest
    size: Count
    attempt: Count = 0

    @property
    def is_eager(self) -> bool:
        """Whether the chunks follow without a `Continue`."""
        return self.size <= MAX_EAGER_PAYLOAD_BYTES


class Decline(_Message, frozen=True):
    """Answers an `Assignment` without a payload.

    Attributes:
        budget_wait_seconds: The time until the bank's meter has room, which may hold an earlier run's bytes.
    """

    budget_wait_seconds: float = 0.0


class PrefetchAck(_Message, frozen=True):
    """Answers a `Prefetch`. Until then the bank gets no other, so none queue up on a slow link."""


Request = Join | ModelRequest | Offer | Chunk | Decline | PrefetchAck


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


class CatchUp(_Message, frozen=True):
    """What a leader knew after a fenced write that began after the bank's `Join`.

    Attributes:
        round: The latest committed round.
        charges: The bank's usage in the ledger, as pairs of age in seconds and bytes.
        pending_proof: The proof of the round of the bank's pending payload, if that round is committed.
            For a bank that has seen a round after `round`, the proof of `round`, which names the run.
        last_contribution_round: The latest round that merged or holds a contribution of the bank, or 0.
        head_proof: The proof of `round`. Earlier releases send none.
    """

    round: int
    charges: tuple[tuple[float, int], ...]
    pending_proof: bytes | None
    last_contribution_round: int = 0
    head_proof: bytes | None = None


class Outcome(_Message, frozen=True):
    """The round of the bank's pending payload is committed. `proof` says whether it merged the payload.

    It is left out if an `Assignment` with the same proof follows.
    """

    proof: bytes


class Prefetch(_Message, frozen=True):
    """The bank is likely to be selected soon. The preceding blobs update its view to the round of `proof`."""

    proof: bytes


class Assignment(_Message, frozen=True):
    """The bank may contribute to the round after that of `proof`. The preceding blobs update its view.

    No round waits for an assignment that takes longer than `max_seconds`, which is 0 while it is unknown.
    """

    proof: bytes
    grant: Count
    attempt: Count
    max_seconds: float = 0.0


class Cancellation(_Message, frozen=True):
    """The assigned round `round` was committed before the bank answered, so an upload would be refused."""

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
    """The run ended with the round of `proof`. The preceding blob is its model."""

    proof: bytes


Notice = CatchUp | Outcome | Prefetch | Assignment | Finished
Response = Notice | Heartbeat | Chunk | Cancellation | Continue | Receipt | Refused
