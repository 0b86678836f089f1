"""The long polls of protocol version 1 on top of `AggregatorCore`."""

import time

from msgspec.structs import replace

from fallowmere.protocol.aggregator import Admission, AggregatorCore
from fallowmere.protocol.bank_messages import Assignment, Finished, Poll
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import Policy

__all__ = ["Admission", "Leaf"]


class Leaf(AggregatorCore):
    """A bank is a candidate while its poll is open."""

    def __init__(self, policy: Policy, incarnation: str) -> None:
        super().__init__(policy, incarnation)
        self._polls: dict[str, Poll] = {}

    def open_poll(self, bank: str, poll: Poll, now: float) -> None:
        """Offer `bank` to the leader until `close_poll`. A later poll of the bank replaces this one."""
        if poll.job != self.policy.job:
            raise RefusalError(
                Reason.MODEL_MISMATCH,
                f"the bank's training settings or schema (job {poll.job!r}) differ from the consortium's "
                f"(job {self.policy.job!r})",
            )
        self.check_budget(bank, 0, now)
        self._polls[bank] = poll
        self.set_candidate(bank, poll.highest_round, poll.work_seconds)

    def close_poll(self, bank: str) -> None:
        """Stop offering `bank` to the leader."""
        self._polls.pop(bank, None)
        self._candidates.remove_bank(bank)

    def has_outcome(self, bank: str) -> bool:
        """Return whether the pending upload in the open poll of `bank` is for a round that is committed."""
        pending = self._polls[bank].pending
        return pending is not None and self.head is not None and pending.round <= self.head.round

    def confirm_outcome(self, bank: str, record: CommitRecord) -> None:
        """Note that `bank` was told the outcome of its pending upload, which `record` decided."""
        self._polls[bank] = replace(self._polls[bank], pending=None)

    def get_work(self, bank: str, now: float) -> Assignment | Finished | None:
        """Return the answer to the open poll of `bank`, or `None` while it must wait."""
        head, directive = self.head, self.directive
        if head is None or directive is None or head.round < self._polls[bank].highest_round:
            return None
        if directive.is_finished and head.model:
            return Finished(head.round, head.state, head.model)
        grant = self.get_grant(bank, now)
        return (
            Assignment(grant.round, head.state, head.view, grant.sequence, grant.attempt) if grant else None
        )

    def accept_upload(self, admission: Admission, now: float | None = None) -> None:
        """Hold the valid payload of `admission`."""
        super().accept_upload(admission, now or time.monotonic())
