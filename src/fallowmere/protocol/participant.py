"""A bank's progress, and the pure transitions on it.

A stored progress may be old or missing, so a process applies `accept_catch_up` before any other transition.
"""

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Enroll, Offer, PendingUpload
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.window import get_request_bound

PROGRESS_FORMAT_VERSION = 3


class Pending(Struct, frozen=True):
    """A computed payload, and the private state that takes effect only if the payload is merged.

    Attributes:
        payload: Empty if an earlier release computed it, in a format that is no longer accepted.
        attempt: The attempt at `round` in which it was computed.
        envelope: The `Offer.envelope` of a masked payload.
    """

    round: int
    base: str
    digest: str
    payload: bytes
    private_state: bytes
    attempt: int = 0
    envelope: bytes = b""

    @property
    def request_bound(self) -> int:
        """The most bytes that an upload of it sends."""
        return get_request_bound(len(self.payload) + len(self.envelope))


class Progress(Struct, frozen=True, kw_only=True):
    """What a client keeps of one run across restarts.

    Attributes:
        run_id: That of the first proof that the bank has accepted, or None before that.
        spec_id: The id of the `RunSpec` that the bank has joined. Empty before that, and in earlier releases.
        highest_round: The highest committed round seen.
        private_state: The algorithm's state at this bank, as of its latest merged contribution.
        pending: The only payload that this bank sends for the round after `highest_round`, until it is stale.
    """

    format_version: int = PROGRESS_FORMAT_VERSION
    job: str
    run_id: str | None = None
    spec_id: str = ""
    highest_round: int = 0
    private_state: bytes | None = None
    pending: Pending | None = None


def create_enrollment(
    run: str, progress: Progress, view_round: int, is_caught_up: bool, view: str | None = None
) -> Enroll:
    """Return the first message of `run` on a connection."""
    pending = PendingUpload(progress.pending.round, progress.pending.digest) if progress.pending else None
    return Enroll(run, progress.highest_round, view_round, view, pending, is_caught_up)


def accept_outcome(progress: Progress, round_number: int, is_merged: bool) -> Progress:
    """Advance the private state if `round_number` merged the pending payload, and discard the payload."""
    pending = progress.pending
    if pending is None or pending.round != round_number:
        raise ProtocolViolationError(f"the outcome of round {round_number} is not for the pending payload")
    private_state = pending.private_state if is_merged else progress.private_state
    return replace(progress, highest_round=round_number, private_state=private_state, pending=None)


def accept_catch_up(progress: Progress, head_round: int) -> Progress:
    """Refuse every round before `head_round`, the leader's latest, from now on."""
    return _advance_round(progress, max(progress.highest_round, head_round))


def accept_round(progress: Progress, round_number: int, state: str) -> Progress:
    """Move on to the committed `round_number` with the digest `state`, which must not be an earlier one."""
    if round_number < progress.highest_round:
        raise ProtocolViolationError(f"round {round_number} was served after round {progress.highest_round}")
    progress = _advance_round(progress, round_number)
    if progress.pending and progress.pending.base != state:
        raise ProtocolViolationError(f"round {round_number} was served with two different states")
    return progress


def get_reusable_payload(progress: Progress, attempt: int, policy: Policy) -> Pending | None:
    """Return the payload to send in `attempt` at the open round, or None if one must be computed."""
    pending = progress.pending
    return pending if pending and pending.payload and not policy.is_stale(pending.attempt, attempt) else None


def add_pending(
    progress: Progress, base: str, attempt: int, payload: bytes, private_state: bytes, envelope: bytes = b""
) -> Progress:
    """Keep what was computed against `base`, the state of the highest round, until its outcome is known."""
    digest = compute_digest(payload)
    pending = Pending(progress.highest_round + 1, base, digest, payload, private_state, attempt, envelope)
    return replace(progress, pending=pending)


def create_offer(bank: str, run: str, pending: Pending, grant: int) -> Offer:
    """Return the message with which `bank` uploads `pending` under `grant`."""
    return Offer(
        bank,
        run,
        pending.round,
        pending.base,
        grant,
        pending.digest,
        len(pending.payload),
        pending.attempt,
        pending.envelope,
    )


def _advance_round(progress: Progress, round_number: int) -> Progress:
    if progress.pending and round_number >= progress.pending.round:
        raise ProtocolViolationError(f"round {round_number} was served before the pending outcome")
    return replace(progress, highest_round=round_number)
