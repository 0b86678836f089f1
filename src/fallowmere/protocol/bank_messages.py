"""What a bank and an aggregator send each other. docs/protocol.md describes the exchanges."""

from typing import Annotated

from msgspec import Meta, Struct

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Count = Annotated[int, Meta(ge=0, le=2**53)]
SessionId = Annotated[str, Meta(max_length=32)]


# Client to aggregator


class PendingUpload(Struct, frozen=True, array_like=True):
    """A payload whose outcome its bank does not know yet. `session` computed it in `attempt` of `round`."""

    round: Count
    digest: Digest
    attempt: Count = 0
    session: SessionId = ""


class Poll(Struct, frozen=True, array_like=True):
    """A bank's request for work.

    Attributes:
        highest_round: The highest committed round that the bank has seen.
        missed_count: How many of its latest contributions in a row were not merged.
        work_seconds: How long its latest assignment took, with the download and the upload.
        session: The random id of the bank's process.
        is_caught_up: This process has received its `CatchUp`. Until then it gets nothing else.
    """

    job: str
    highest_round: Count
    pending: PendingUpload | None = None
    missed_count: Count = 0
    work_seconds: Annotated[float, Meta(ge=0, le=1e7)] = 0.0
    session: SessionId = ""
    is_caught_up: bool = True

    def get_origin(self, round_number: int) -> str:
        """Return the session that computed, or would compute, the bank's payload for `round_number`."""
        return self.pending.session if self.pending and self.pending.round == round_number else self.session


class Offer(Struct, frozen=True):
    """The part of an upload request that precedes the payload.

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


# Aggregator to client


class Heartbeat(Struct, frozen=True, tag=True):
    """The aggregator is alive and has nothing else to say."""


class CatchUp(Struct, frozen=True, tag=True):
    """What a leader knew when it made a fenced write, which began after the bank's process had started.

    Attributes:
        round: The latest committed round.
        charges: The bank's usage in the ledger, as pairs of age in seconds and bytes.
        is_merged: A committed round merged the bank's pending payload. The aggregator fills this in.
    """

    round: int
    charges: tuple[tuple[float, int], ...]
    is_merged: bool = False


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
    attempt: int = 0


class Finished(Struct, frozen=True, tag=True):
    """The run ended with round `round`, whose state is `state` and whose exact model is the blob `model`."""

    round: int
    state: Digest
    model: Digest


Notice = Heartbeat | Outcome | Assignment | Finished


class Receipt(Struct, frozen=True):
    """The aggregator holds the contribution. Only an `Outcome` says whether it was merged."""

    is_duplicate: bool
