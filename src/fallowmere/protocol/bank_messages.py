"""What a bank and an aggregator send each other. docs/protocol.md describes the exchanges."""

from typing import Annotated

from msgspec import Meta, Struct

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Count = Annotated[int, Meta(ge=0, le=2**53)]


# Client to aggregator


class PendingUpload(Struct, frozen=True, array_like=True):
    """A contribution whose outcome its bank does not know yet."""

    round: Count
    digest: Digest


class Poll(Struct, frozen=True, array_like=True):
    """A bank's request for work.

    Attributes:
        highest_round: The highest committed round that the bank has seen.
        missed_count: How many of its latest contributions in a row were not merged.
        work_seconds: How long its latest assignment took.
    """

    job: str
    highest_round: Count
    pending: PendingUpload | None = None
    missed_count: Count = 0
    work_seconds: Annotated[float, Meta(ge=0, le=1e7)] = 0.0


class Offer(Struct, frozen=True):
    """The part of an upload request that precedes the payload.

    Attributes:
        base: The digest of the state that the payload was computed against.
        grant: The sequence number of the bank's upload grant.
    """

    bank: str
    round: Count
    base: Digest
    grant: Count
    digest: Digest
    size: Count


# Aggregator to client


class Heartbeat(Struct, frozen=True, tag=True):
    """The aggregator is alive and has nothing else to say."""


class Outcome(Struct, frozen=True, tag=True):
    """Round `round` is committed, with or without the bank's pending payload `digest`."""

    round: int
    digest: str
    is_merged: bool


class Assignment(Struct, frozen=True, tag=True):
    """The bank may contribute to `round`, training on the blob `view` of the committed state `base`."""

    round: int
    base: Digest
    view: Digest
    grant: int


class Finished(Struct, frozen=True, tag=True):
    """The run ended with round `round`, whose state is `state` and whose exact model is the blob `model`."""

    round: int
    state: Digest
    model: Digest


Notice = Heartbeat | Outcome | Assignment | Finished


class Receipt(Struct, frozen=True):
    """The aggregator holds the contribution. Only an `Outcome` says whether it was merged."""

    is_duplicate: bool
