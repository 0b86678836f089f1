"""What a `BankSession` asks its connection to send. A round is a committed one of `run`."""

from dataclasses import dataclass

from fallowmere.codec.view_parts import select_parts
from fallowmere.protocol.bank_messages import Cancellation, CatalogUpdate, Charges, RunUnavailable
from fallowmere.protocol.messages import BankRunState
from fallowmere.protocol.records import CommitRecord


@dataclass(frozen=True)
class SendCatchUp:
    """Send a `CatchUp` with `state`, and with the proof of `pending_round` unless that is None."""

    run: str
    state: BankRunState
    pending_round: int | None


@dataclass(frozen=True)
class SendOutcome:
    """Send the `Outcome` of `round`."""

    run: str
    round: int


@dataclass(frozen=True)
class SendPrefetch:
    """Send `blobs`, then a `Prefetch` of `round`."""

    run: str
    round: int
    blobs: tuple[str, ...]


@dataclass(frozen=True)
class SendEncryptedView:
    """Send `ciphertext` as `EncryptedChunk`s."""

    run: str
    ciphertext: bytes


@dataclass(frozen=True)
class SendAssignment:
    """Send `blobs`, then an `Assignment` that is based on `round`."""

    run: str
    round: int
    blobs: tuple[str, ...]
    grant: int
    attempt: int
    max_seconds: float
    view_key: bytes = b""


@dataclass(frozen=True)
class SendModel:
    """Send the blob `model`, then `Finished` for `round`."""

    run: str
    round: int
    model: str


CompleteMessage = CatalogUpdate | Charges | Cancellation | RunUnavailable
"""These need no proof and no blob, and are sent as they are."""
SessionAction = (
    CompleteMessage
    | SendCatchUp
    | SendOutcome
    | SendPrefetch
    | SendEncryptedView
    | SendAssignment
    | SendModel
)


def answer_model_request(run: str, head: CommitRecord) -> SendModel | SendPrefetch:
    """Return what gives the model of `head` to a process that has no view."""
    if head.model:
        return SendModel(run, head.round, head.model)
    return SendPrefetch(run, head.round, list_missing_blobs(head, -1))


def list_missing_blobs(head: CommitRecord, view_round: int) -> tuple[str, ...]:
    """Return the blobs that a bank with the view of `view_round`, or -1, needs for that of `head`."""
    return () if view_round == head.round else (*select_parts(head.view_parts, view_round), head.view)
