"""The budget ledger: a fold over durable entries, so that every leader derives the same accounts.

Times are *ledger time*. It advances with the leader's monotonic clock, and a new leader continues from
the last recorded value. It can therefore only lag real time, which delays the expiry of a charge but
never hastens it, whatever the wall clocks say.
"""

from collections import defaultdict, deque
from collections.abc import Iterable
from itertools import islice, takewhile

from msgspec import Struct

from fallowmere.errors import FallowmereError
from fallowmere.protocol.messages import Grant, Statement
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.window import REQUEST_OVERHEAD_BYTES, SlidingWindow

LEDGER_FORMAT_VERSION = 1
# etcd accepts 128 operations in a transaction.
MAX_DELETIONS_PER_ENTRY = 64


class LedgerEntry(Struct, frozen=True, kw_only=True):
    """Grants, metered bytes and the open attempt. Nothing in it may be acted on before it is durable."""

    format_version: int = LEDGER_FORMAT_VERSION
    sequence: int
    time: float
    round: int
    attempt: int
    grants: tuple[Grant, ...]
    statements: tuple[Statement, ...]


class Ledger:
    """What each bank has sent and may still send.

    A grant is charged in full until its aggregator closes it with a statement. If the aggregator dies
    first, the charge stays until every byte that the grant could have admitted has left the window.
    """

    def __init__(self, policy: Policy, entries: Iterable[LedgerEntry] = ()) -> None:
        control_reserve = policy.budget_bytes // 100 + 3 * REQUEST_OVERHEAD_BYTES
        self.max_reservable_bytes = policy.budget_bytes - control_reserve
        self._policy = policy
        self._horizon = policy.grant_lifetime + policy.window_seconds
        self._entry_times: deque[tuple[int, float]] = deque()
        self._metered: defaultdict[str, SlidingWindow] = defaultdict(
            lambda: SlidingWindow(policy.window_seconds)
        )
        self._open_grants: dict[tuple[int, str], Grant] = {}
        self._reserved: defaultdict[str, int] = defaultdict(int)
        self._statement_numbers: dict[str, int] = {}
        self._latest_grants: dict[str, int] = {}
        self.sequence = 0
        self.time = 0.0
        self.round = 0
        self.attempt = 0
        # The aggregator processes that were given grants for `round`.
        self.round_incarnations: set[str] = set()
        for entry in entries:
            self.apply(entry)

    @property
    def open_grants(self) -> Iterable[Grant]:
        """The grants that no statement has closed."""
        return self._open_grants.values()

    def apply(self, entry: LedgerEntry) -> None:
        """Fold in the next durable `entry`."""
        if entry.format_version != LEDGER_FORMAT_VERSION:
            raise FallowmereError(f"ledger format {entry.format_version} needs a newer release")
        if entry.round != self.round:
            self.round_incarnations.clear()
        self.sequence, self.time = entry.sequence, entry.time
        self.round, self.attempt = entry.round, entry.attempt
        self._entry_times.append((entry.sequence, entry.time))
        for statement in entry.statements:
            self._statement_numbers[statement.incarnation] = statement.number
            for bank, byte_count in statement.bytes_by_bank.items():
                self._metered[bank].charge(byte_count, entry.time)
            for grant_id in statement.closed_grants:
                self._release(grant_id)
        for grant in entry.grants:
            self._open_grants[grant.sequence, grant.bank] = grant
            self._reserved[grant.bank] += grant.reserved_bytes
            self._latest_grants[grant.bank] = grant.sequence
            self.round_incarnations.add(grant.incarnation)

    def pop_obsolete_entries(self, time: float) -> tuple[int, ...]:
        """Release expired grants, and return the sequence numbers of entries that no longer charge anyone."""
        expired = takewhile(lambda item: item[1] + self._horizon < time, self._entry_times)
        sequences = tuple(sequence for sequence, _ in islice(expired, MAX_DELETIONS_PER_ENTRY))
        for _ in sequences:
            self._entry_times.popleft()
        if sequences:
            for grant_id in list(takewhile(lambda key: key[0] <= sequences[-1], self._open_grants)):
                self._release(grant_id)
        return sequences

    def get_usage(self, bank: str, time: float) -> int:
        """Return the metered and reserved bytes of `bank` in the window that ends at `time`."""
        return self._metered[bank].get_total(time) + self._reserved[bank]

    def get_paced_usage(self, time: float) -> float:
        """Return the usage of a bank that has sent at the budget's rate since the run began.

        Above this usage, bytes rather than wall time set the run's hours.
        """
        return self._policy.budget_bytes * min(time / self._policy.window_seconds, 1)

    def get_usages(self, time: float) -> dict[str, int]:
        """Return `get_usage` for every bank that the ledger knows."""
        return {bank: self.get_usage(bank, time) for bank in sorted({*self._metered, *self._reserved})}

    def can_reserve(self, bank: str, byte_count: int, time: float) -> bool:
        """Return whether `bank` can send `byte_count` more bytes and still afford its control requests."""
        return self.get_usage(bank, time) + byte_count <= self.max_reservable_bytes

    def get_statement_number(self, incarnation: str) -> int:
        """Return the number of the latest recorded statement of `incarnation`, or 0."""
        return self._statement_numbers.get(incarnation, 0)

    def get_latest_grant(self, bank: str) -> int:
        """Return the sequence number of the latest grant to `bank`, or 0."""
        return self._latest_grants.get(bank, 0)

    def _release(self, grant_id: tuple[int, str]) -> None:
        if grant := self._open_grants.pop(grant_id, None):
            self._reserved[grant.bank] -= grant.reserved_bytes
