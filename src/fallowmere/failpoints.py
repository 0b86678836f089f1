"""The one function through which fault injection observes, delays or kills a node."""

from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from enum import StrEnum


class RoundPhase(StrEnum):
    """The leader's steps in a round, in order."""

    OPEN = "open"  # The first grants are durable.
    COLLECT = "collect"  # They are about to be sent.
    SEAL = "seal"  # The contributors are chosen; their sums are about to be fetched.
    MERGE = "merge"  # The sums have arrived.
    STORE = "store"  # The new state exists in memory only.
    COMMIT = "commit"  # The state was sent to a follower; the commit record is about to be written.
    PUBLISH = "publish"  # The round is committed, and no aggregator knows yet.


class ClientPhase(StrEnum):
    """A bank's steps in a round, in order."""

    DOWNLOAD = "download"
    COMPUTE = "compute"
    UPLOAD = "upload"  # The payload is durable, and about to be sent.
    TRANSFER = "transfer"  # Half of it is sent.
    UPLOADED = "uploaded"  # The upload was answered. If the handler returns true, it is sent again.
    PREDICT = "predict"


FailpointHandler = Callable[[RoundPhase | ClientPhase, int], Awaitable[bool]]

failpoint_handler: ContextVar[FailpointHandler | None] = ContextVar("failpoint_handler", default=None)
"""Set by a test harness before it starts a node. Production code never sets it."""


async def evaluate_failpoint(phase: RoundPhase | ClientPhase, round_number: int) -> bool:
    """Run the handler, if any, before `phase` of round `round_number`, and return its answer."""
    handler = failpoint_handler.get()
    return handler is not None and await handler(phase, round_number)
