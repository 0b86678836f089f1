"""What all runs of a leader share: the ledger and its writes, the aggregators, and the revocations."""

import math
from collections.abc import Iterable

from fallowmere.protocol.accounts import get_statement_size
from fallowmere.protocol.actions import Outbox, Suspension, WriteEntry
from fallowmere.protocol.ledger import Ledger, LedgerEntry, OpenAttempt
from fallowmere.protocol.membership import Member, Membership
from fallowmere.protocol.messages import Grant, Report, Statement
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.tree import Parents
from fallowmere.serial_numbers import is_revoked

# A leader without commits records statements and its ledger time this often. A failover loses that time.
ENTRY_INTERVAL_SECONDS = 1.0
# Without an open round, it records the time this often in a window, until all charges have expired.
IDLE_ENTRY_COUNT = 60
# A new leader waits this long for the aggregators with grants, before it asks their banks to upload again.
TAKEOVER_WAIT_SECONDS = 2.0
# It also waits until this long after its process started: a half-open link to the previous one must time out.
RESTART_WAIT_SECONDS = 4.5
# If the banks of a suspended aggregator have not made a quorum elsewhere after this long, it is used again.
MAX_SUSPENDED_STALL_SECONDS = 5.0
# An entry takes no further statement beyond this size. Its grants and a commit record share the same write.
MAX_ENTRY_STATEMENT_BYTES = 500_000


class Scheduler:
    """The state of one epoch that belongs to the deployment. It knows no run's settings or open round.

    Attributes:
        pending_write: The write that awaits `confirm_write`. There is one at a time, across all runs.
        summed_at: When any run last got all sums of a seal.
    """

    def __init__(self, ledger: Ledger, parents: Parents, epoch: int, now: float) -> None:
        self.epoch = epoch
        self.ledger = ledger
        self.parents = parents
        self.membership = Membership(epoch)
        self.outbox = Outbox(now)
        self.revoked_serials: frozenset[int] = frozenset()
        self.pending_write: WriteEntry | None = None
        self._ledger_offset = ledger.time - now
        self._takeover_deadline = now + TAKEOVER_WAIT_SECONDS
        self.summed_at = -math.inf
        self._suspended_at = -math.inf

    # Aggregators

    def check_serial(self, aggregator: str, serial: int) -> None:
        """Refuse `aggregator` if its certificate with the number `serial` is revoked."""
        if is_revoked(aggregator, serial, self.revoked_serials):
            raise RefusalError(Reason.CERTIFICATE_REVOKED, f"aggregator {aggregator} is revoked")

    def revoke_serials(self, serials: Iterable[int]) -> None:
        """Add `serials` to `revoked_serials`, and discard the aggregators that they cover."""
        self.revoked_serials |= frozenset(serials)
        self.membership.remove_revoked(self.revoked_serials)

    def receive_report(self, aggregator: str, serial: int, report: Report, now: float) -> bool:
        """Apply `report` of `aggregator`. Return False if a later report has overtaken it."""
        member = self.membership.receive_report(aggregator, serial, report, now)
        if member is None:
            return False
        # Only a write that begins after a query proves that this replica still led when it was asked.
        sequence = self.ledger.sequence + (self.pending_write is not None) + 1
        member.query_sequences = {key: member.query_sequences.get(key, sequence) for key in report.queries}
        return True

    def observe_process_start(self, started_at: float) -> None:
        """Note that this replica's process has been running since `started_at`."""
        self._takeover_deadline = max(self._takeover_deadline, started_at + RESTART_WAIT_SECONDS)

    def awaits_takeover_reports(self, grants: Iterable[Grant], now: float) -> bool:
        """Return whether an aggregator that may hold contributions under `grants` has yet to report."""
        return now < self._takeover_deadline and any(
            grant.aggregator not in self.membership.members for grant in grants
        )

    def has_all_aggregators(self, now: float) -> bool:
        """Return whether every configured aggregator reports, so that no other leader could reach more."""
        members = self.membership.members
        return all(name in members and now < members[name].live_until for name in self.parents)

    def list_relays(self, now: float) -> list[str]:
        """Return the aggregators that may add and forward the sums of their descendants."""
        members = self.membership.get_usable_members(now)
        return [name for name, member in members.items() if now >= member.relay_suspension.ends_at]

    def suspend_aggregator(self, name: str, cause: str, now: float, is_relay_only: bool = False) -> None:
        """Stop using the aggregator `name` for a while; with `is_relay_only`, only for others' sums."""
        member = self.membership.members.get(name)
        exclusion = member and (member.relay_suspension if is_relay_only else member.suspension)
        # Each concurrent run may report the same fault, which must not lengthen the suspension.
        if exclusion and now >= exclusion.ends_at:
            exclusion.start(cause, now)
            self._suspended_at = now
            self.outbox.actions.append(Suspension(name, cause, is_relay_only))

    def suspend_lagging_aggregators(self, now: float) -> None:
        """Suspend the aggregators that have acknowledged directives late for too long."""
        for name in self.membership.record_lags(self.ledger.open_grants, now):
            self.suspend_aggregator(name, "its link to the leader is slower than the others'", now)

    def observe_stall(self, opened_at: float, lacks_banks_since: float | None, now: float) -> None:
        """Note that a round, which is open since `opened_at`, is stalled. This can end all suspensions.

        Args:
            lacks_banks_since: Its `OpenRound.lacks_banks_since` if other runs proceed. The stall then counts
                only if the latest suspension may have taken its banks.
        """
        if lacks_banks_since is not None and not self._suspended_at <= lacks_banks_since <= now:
            return
        if now > max(self._suspended_at, opened_at) + MAX_SUSPENDED_STALL_SECONDS:
            self.membership.end_suspensions(now)

    # The ledger

    def get_ledger_time(self, now: float) -> float:
        """Return the ledger time at `now`, which is on the leader's monotonic clock."""
        return now + self._ledger_offset

    def can_reserve(self, bank: str, byte_count: int, now: float) -> bool:
        """Return whether the budget of `bank` has room for a grant of `byte_count` bytes."""
        return self.ledger.can_reserve(bank, byte_count, self.get_ledger_time(now))

    def list_new_grants(self, member: Member) -> tuple[Grant, ...]:
        """Return the open grants of `member` that it has not reported receiving."""
        report = member.report
        return tuple(
            grant
            for grant in self.ledger.open_grants
            if grant.incarnation == report.incarnation and grant.sequence > report.sequence
        )

    def is_entry_due(self, now: float, is_collecting: bool, awaits_budget: bool) -> bool:
        """Return whether to write an entry without grants.

        Args:
            is_collecting: Some round is open, so the ledger time must advance.
            awaits_budget: Some round lacks banks with budget.
        """
        members = self.membership.members.values()
        if any(max(member.query_sequences.values(), default=0) > self.ledger.sequence for member in members):
            return True
        statements = self._find_new_statements()
        queried_banks = {query.bank for member in members for query in member.report.queries.values()}
        if any(not queried_banks.isdisjoint(statement.bytes_by_bank) for statement in statements):
            # A catch-up waits for these bytes.
            return True
        if awaits_budget and any(statement.closed_grants for statement in statements):
            # The round may be waiting for the budget that these grants reserve.
            return True
        age_seconds = self.get_ledger_time(now) - self.ledger.time
        if age_seconds < ENTRY_INTERVAL_SECONDS:
            return False
        is_idle_entry_due = age_seconds >= self.ledger.budget.window_seconds / IDLE_ENTRY_COUNT
        return is_collecting or bool(statements) or (self.ledger.has_charges and is_idle_entry_due)

    def begin_write(
        self,
        now: float,
        attempt: OpenAttempt | None = None,
        grants: tuple[Grant, ...] = (),
        grant_seconds: float = 0.0,
    ) -> WriteEntry:
        """Return the write of the next entry, with new statements and one run's `attempt` and `grants`."""
        assert self.pending_write is None
        ledger = self.ledger
        entry = LedgerEntry(
            sequence=ledger.sequence + 1,
            time=self.get_ledger_time(now),
            run_id=attempt.stream if attempt else None,
            round=attempt.round if attempt else 0,
            attempt=attempt.attempt if attempt else 0,
            grants=grants,
            grant_seconds=grant_seconds,
            statements=_limit_statements(self._find_new_statements()),
            open_attempts=ledger.list_open_attempts(attempt),
        )
        is_abort = (
            attempt is not None
            and attempt.attempt > ledger.get_open_attempt(attempt.stream, attempt.round).attempt
        )
        self.pending_write = WriteEntry(entry, ledger.pop_obsolete_entries(entry.time), is_abort)
        return self.pending_write

    def confirm_write(self) -> WriteEntry:
        """Apply and return `pending_write`, which is now durable."""
        write, self.pending_write = self.pending_write, None
        assert write is not None
        self.ledger.apply_entry(write.entry)
        return write

    def _find_new_statements(self) -> tuple[Statement, ...]:
        return tuple(
            statement
            for member in self.membership.members.values()
            if (statement := member.report.statement)
            and statement.number > self.ledger.get_statement_number(statement.incarnation)
        )


def _limit_statements(statements: tuple[Statement, ...]) -> tuple[Statement, ...]:
    """Return those of `statements` that one entry takes. The aggregators repeat the others."""
    byte_count = 0
    for index, statement in enumerate(statements):
        if byte_count > MAX_ENTRY_STATEMENT_BYTES:
            return statements[:index]
        byte_count += get_statement_size(statement)
    return statements
