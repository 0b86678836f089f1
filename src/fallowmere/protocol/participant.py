"""A bank's durable progress, and the pure transitions on it.

Each function returns the new progress, which the client must store before it acts on it.
"""

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Assignment, Finished, Offer, Outcome, PendingUpload, Poll
from fallowmere.protocol.refusals import ProtocolViolationError

PROGRESS_FORMAT_VERSION = 1


class Pending(Struct, frozen=True):
    """A computed payload, and the private state that takes effect only if the payload is merged."""

    round: int
    base: str
    digest: str
    payload: bytes
    private_state: bytes


class Progress(Struct, frozen=True, kw_only=True):
    """Everything that a client must remember across restarts, apart from its meter.

    Attributes:
        highest_round: The highest committed round seen.
        private_state: The algorithm's state at this bank, as of its latest merged contribution.
        pending: The only payload that this bank will ever send for the round after `highest_round`.
    """

    format_version: int = PROGRESS_FORMAT_VERSION
    job: str
    highest_round: int = 0
    private_state: bytes | None = None
    pending: Pending | None = None
    missed_count: int = 0


def create_poll(progress: Progress, work_seconds: float) -> Poll:
    """Return the request for work that follows from `progress`."""
    pending = PendingUpload(progress.pending.round, progress.pending.digest) if progress.pending else None
    return Poll(progress.job, progress.highest_round, pending, progress.missed_count, work_seconds)


def accept_outcome(progress: Progress, outcome: Outcome) -> Progress:
    """Advance the private state if the pending payload was merged, and otherwise discard the payload."""
    pending = progress.pending
    if pending is None or (outcome.round, outcome.digest) != (pending.round, pending.digest):
        raise ProtocolViolationError(f"the outcome of round {outcome.round} is not for the pending payload")
    progress = replace(progress, highest_round=outcome.round, pending=None)
    if outcome.is_merged:
        return replace(progress, private_state=pending.private_state, missed_count=0)
    return replace(progress, missed_count=progress.missed_count + 1)


def accept_work(progress: Progress, work: Assignment | Finished) -> Progress:
    """Move on to the committed round that `work` names, which must not be an earlier one."""
    committed_round = work.round - 1 if isinstance(work, Assignment) else work.round
    if committed_round < progress.highest_round:
        raise ProtocolViolationError(
            f"round {committed_round} was served after round {progress.highest_round}"
        )
    if pending := progress.pending:
        if committed_round >= pending.round:
            raise ProtocolViolationError(f"round {committed_round} was served before the pending outcome")
        if isinstance(work, Assignment) and work.base != pending.base:
            raise ProtocolViolationError(f"round {committed_round} was served with two different states")
    return replace(progress, highest_round=committed_round)


def add_pending(progress: Progress, assignment: Assignment, payload: bytes, private_state: bytes) -> Progress:
    """Keep the result of `assignment` until its outcome is known."""
    assert progress.pending is None
    pending = Pending(assignment.round, assignment.base, compute_digest(payload), payload, private_state)
    return replace(progress, pending=pending)


def create_offer(bank: str, pending: Pending, assignment: Assignment) -> Offer:
    """Return the header with which `bank` uploads `pending` under the grant of `assignment`."""
    return Offer(bank, pending.round, pending.base, assignment.grant, pending.digest, len(pending.payload))
