"""What the leader's state machines ask their caller to do."""

from dataclasses import dataclass, field

from fallowmere.protocol.ledger import LedgerEntry
from fallowmere.protocol.messages import Evidence, SumRequest
from fallowmere.protocol.records import Contribution


@dataclass(frozen=True)
class WriteEntry:
    """Durably add `entry` and delete the entries `obsolete`, then call `Leader.confirm_entry`."""

    entry: LedgerEntry
    obsolete: tuple[int, ...]
    is_abort: bool


@dataclass(frozen=True)
class Commit:
    """Store `write` with the record of `RoundMachine.request_commit`, then call `confirm_commit`.

    After `request_retry`, store it with the round's new secret, then call `confirm_retry`.
    """

    run: str
    write: WriteEntry


@dataclass(frozen=True)
class VerifyUpload:
    """Check a masked upload, then call `RoundMachine.accept_upload` or `RoundMachine.reject_upload`."""

    run: str
    round: int
    evidence: Evidence


@dataclass(frozen=True)
class Seal:
    """Get the sums `requests`, then call `RoundMachine.begin_merge` or `RoundMachine.fail_sum`.

    Attributes:
        envelopes: In a masked round, the accepted `Evidence.envelope` of each of `contributions`.
        serials: The name and the certificate's serial number of each bank and aggregator in the sums.
    """

    run: str
    round: int
    attempt: int
    contributions: tuple[Contribution, ...]
    requests: tuple[SumRequest, ...]
    envelopes: tuple[bytes, ...] = ()
    serials: tuple[tuple[str, int], ...] = ()


@dataclass(frozen=True)
class Unseal:
    """Stop fetching the sums of the latest `Seal` of `run`."""

    run: str
    cause: str


@dataclass(frozen=True)
class RunFailure:
    """Record that `run` cannot continue, and call `Leader.remove_run`."""

    run: str
    cause: str


@dataclass(frozen=True)
class Suspension:
    """Log that `aggregator` is not used for a while; with `is_relay_only`, only not for others' sums."""

    aggregator: str
    cause: str
    is_relay_only: bool


@dataclass(frozen=True)
class Resignation:
    """End the epoch, so that another replica leads."""

    cause: str


@dataclass(frozen=True)
class SendDirectives:
    """Send new directives. Every other action implies this, except `Commit` and `VerifyUpload`."""


Action = (
    WriteEntry
    | Commit
    | VerifyUpload
    | Seal
    | Unseal
    | RunFailure
    | Suspension
    | Resignation
    | SendDirectives
)


@dataclass
class Outbox:
    """The output of all state machines of one leader: their `actions`, and their earliest deadline."""

    wakeup_time: float
    actions: list[Action] = field(default_factory=list)

    def has_passed(self, deadline: float, now: float) -> bool:
        """Return whether `deadline` has passed, and otherwise have `Leader.advance` called when it does."""
        if now < deadline:
            self.wakeup_time = min(self.wakeup_time, deadline)
        return now >= deadline

    def withdraw_actions(self, run: str) -> None:
        """Remove the actions that name `run`, and have the aggregators told that it is gone."""
        self.actions = [action for action in self.actions if getattr(action, "run", None) != run]
        self.actions.append(SendDirectives())

    def pop_actions(self) -> list[Action]:
        """Remove and return all actions, oldest first."""
        actions, self.actions = self.actions, []
        return actions
