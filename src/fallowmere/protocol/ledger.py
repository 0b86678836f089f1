"""The budget ledger: a fold over durable entries, so that every leader derives the same accounts.

Times are *ledger time*. It advances with the leader's monotonic clock, and a new leader continues from
the last recorded value. It can therefore only lag real time, which delays the expiry of a charge but
never hastens it, whatever the wall clocks say.
"""

import heapq
from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice, takewhile

from msgspec import Struct

from fallowmere.errors import FallowmereError
from fallowmere.protocol.messages import Grant, Statement
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.protocol.window import (
    CONNECTION_BURST_BYTES,
    REQUEST_OVERHEAD_BYTES,
    SlidingWindow,
    get_connection_reserve,
)

# Format 2 added two fields with defaults to `Grant`, so format 1 decodes as it is. Format 3 added the two
# fields of `LedgerEntry` that `migration.upgrade_entry` fills in. Format 4 added `Grant.run`,
# `open_attempts` and entries of no run.
LEDGER_FORMAT_VERSION = 4
# Bounds the size of the write after a long wait.
MAX_DELETIONS_PER_ENTRY = 64


class OpenAttempt(Struct, frozen=True, array_like=True):
    """What the round `round` of the run with `stream` must remember for as long as it is open or paused.

    Attributes:
        rejections: Why each bank that failed the checks of a masked upload is left out.
    """

    stream: str
    round: int
    attempt: int
    rejections: dict[str, str]


class LedgerEntry(Struct, frozen=True, kw_only=True):
    """Metered bytes, and one run's grants and open attempt. Nothing may act on it before it is durable.

    Attributes:
        run_id: The stream of that run, which is its `CommitRecord.run_id`; `None` in an entry of no run.
        grant_seconds: For how long after `time` its grants can admit bytes.
        open_attempts: All rounds of any run that have an abort or a rejection. Each entry repeats them,
            so they outlast the deletion of expired entries.
    """

    format_version: int = LEDGER_FORMAT_VERSION
    sequence: int
    time: float
    run_id: str | None = ""
    round: int
    attempt: int
    grants: tuple[Grant, ...]
    grant_seconds: float = 0.0
    statements: tuple[Statement, ...]
    open_attempts: tuple[OpenAttempt, ...] = ()


@dataclass
class _RunGrants:
    """The open and closed `grants` of one run's latest `round`, and what it has reserved of each bank."""

    round: int = 0
    grants: list[Grant] = field(default_factory=list)
    windows: dict[str, SlidingWindow] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class _StoredEntry:
    """What decides the expiry of a `LedgerEntry`. Its grants to `banks` are charged until `expiry_time`.

    Attributes:
        closed_sequences: The entries of the grants that its statements have closed.
    """

    time: float
    expiry_time: float
    stream: str | None
    round: int
    banks: tuple[str, ...]
    closed_sequences: set[int] = field(default_factory=set)


class Ledger:
    """What each bank has sent and may still send, across all runs.

    A grant is charged in full until its aggregator closes it with a statement. If the aggregator dies
    first, the charge stays until every byte that the grant could have admitted has left the window.

    Attributes:
        max_reservable_bytes: The size of the largest grant.
        shared_bytes: What the runs' grants can use of a bank's budget.
    """

    def __init__(self, budget: BudgetSettings, entries: Iterable[LedgerEntry] = ()) -> None:
        budget_bytes, self._window_seconds = budget.get_limit(), budget.window_seconds
        control_reserve = budget_bytes // 100 + 3 * REQUEST_OVERHEAD_BYTES
        self.max_reservable_bytes = budget_bytes - control_reserve
        self._connection_reserve = get_connection_reserve(budget_bytes, budget.window_seconds)
        self.shared_bytes = self.max_reservable_bytes - self._connection_reserve
        self.budget = budget
        self._entries: OrderedDict[int, _StoredEntry] = OrderedDict()
        # The entries that `_pop_independent_entries` has yet to examine.
        self._unexamined_sequences: deque[int] = deque()
        # A heap of the expiry time and the sequence number of each entry with grants.
        self._grant_expiries: list[tuple[float, int]] = []
        self._metered: defaultdict[str, SlidingWindow] = defaultdict(
            lambda: SlidingWindow(budget.window_seconds)
        )
        self._open_grants: dict[tuple[int, str], Grant] = {}
        self._reserved: defaultdict[str, int] = defaultdict(int)
        self._statement_numbers: dict[str, int] = {}
        self._runs: defaultdict[str, _RunGrants] = defaultdict(_RunGrants)
        self._open_attempts: dict[str, OpenAttempt] = {}
        self._is_last_entry_empty = False
        self._charged_until = 0.0
        self.sequence = 0
        self.time = 0.0
        for entry in entries:
            self.apply_entry(entry)
        # The statement that closed an expired grant may be deleted.
        self._release_expired_grants(self.time)

    @property
    def open_grants(self) -> Iterable[Grant]:
        """The grants that no statement has closed."""
        return self._open_grants.values()

    @property
    def has_charges(self) -> bool:
        """Whether a charge may still be in the window that ends at the latest entry."""
        return self.time < self._charged_until

    def list_grants(self, stream: str) -> list[Grant]:
        """Return the open and closed grants of the latest round of the run with `stream`, in order."""
        return self._runs[stream].grants

    def get_open_attempt(self, stream: str, round_number: int) -> OpenAttempt:
        """Return the aborts and the rejections of the open round `round_number` of the run with `stream`."""
        stored = self._open_attempts.get(stream)
        return stored if stored and stored.round == round_number else OpenAttempt(stream, round_number, 0, {})

    def list_open_attempts(self, change: OpenAttempt | None) -> tuple[OpenAttempt, ...]:
        """Return `LedgerEntry.open_attempts` for the next entry, which makes `change`."""
        attempts = self._open_attempts | ({change.stream: change} if change else {})
        return tuple(attempt for attempt in attempts.values() if attempt.attempt or attempt.rejections)

    def forget_stream(self, stream: str) -> None:
        """Drop all but the charges of the run with `stream`."""
        self._runs.pop(stream, None)
        self._open_attempts.pop(stream, None)

    def get_granted_bytes(self, stream: str, bank: str, time: float) -> int:
        """Return what the run with `stream` has reserved of `bank` in the window that ends at `time`."""
        window = self._runs[stream].windows.get(bank)
        return window.get_total(time) if window else 0

    def apply_entry(self, entry: LedgerEntry) -> None:
        """Fold in the next durable `entry`."""
        if entry.format_version > LEDGER_FORMAT_VERSION:
            raise FallowmereError(f"ledger format {entry.format_version} needs a newer release")
        self._open_attempts = {attempt.stream: attempt for attempt in entry.open_attempts}
        self.sequence, self.time = entry.sequence, entry.time
        expiry_time = entry.time + entry.grant_seconds + self._window_seconds
        banks = tuple(grant.bank for grant in entry.grants)
        stored = _StoredEntry(entry.time, expiry_time, entry.run_id, entry.round, banks)
        self._entries[entry.sequence] = stored
        self._unexamined_sequences.append(entry.sequence)
        if banks:
            heapq.heappush(self._grant_expiries, (expiry_time, entry.sequence))
        self._is_last_entry_empty = not (entry.grants or entry.statements)
        if not self._is_last_entry_empty:
            self._charged_until = max(self._charged_until, expiry_time)
        for statement in entry.statements:
            self._statement_numbers[statement.incarnation] = statement.number
            for bank, byte_count in statement.bytes_by_bank.items():
                self._metered[bank].charge(byte_count, entry.time)
            for grant_id in statement.closed_grants:
                # A stored statement may stem from an abandoned history, which used the same sequence numbers.
                if (grant := self._open_grants.get(grant_id)) and grant.incarnation == statement.incarnation:
                    self._release_grant(grant_id)
                    stored.closed_sequences.add(grant.sequence)
        for grant in entry.grants:
            self._open_grants[grant.sequence, grant.bank] = grant
            self._reserved[grant.bank] += grant.reserved_bytes
        if entry.run_id is not None:
            self._add_run_grants(self._runs[entry.run_id], entry)

    def pop_obsolete_entries(self, time: float) -> tuple[int, ...]:
        """Release expired grants, and return the entries that the next one makes obsolete."""
        # An entry that holds only the time and the attempts is superseded by the next one.
        superseded = (self._entries.popitem()[0],) if self._is_last_entry_empty else ()
        self._is_last_entry_empty = False
        self._release_expired_grants(time)
        # Entries leave in order, because the statements of a later one close the grants of an earlier one.
        obsolete = takewhile(lambda sequence: self._is_obsolete(sequence, time), self._entries)
        sequences = tuple(islice(obsolete, MAX_DELETIONS_PER_ENTRY))
        for sequence in sequences:
            del self._entries[sequence]
        return (
            sequences
            + self._pop_independent_entries(time, MAX_DELETIONS_PER_ENTRY - len(sequences))
            + superseded
        )

    def get_usage(self, bank: str, time: float) -> int:
        """Return the metered and reserved bytes of `bank` in the window that ends at `time`."""
        return self._metered[bank].get_total(time) + self._reserved[bank]

    def list_charges(self, bank: str, time: float) -> tuple[tuple[float, int], ...]:
        """Return the usage of `bank` as pairs of age and bytes, oldest first. Reserved bytes have age 0."""
        if bank not in self._metered and bank not in self._reserved:
            return ()
        charges = [*self._metered[bank].charges, (time, self._reserved[bank])]
        return tuple(
            (max(time - charged_at, 0.0), byte_count)
            for charged_at, byte_count in charges
            if byte_count and time - charged_at < self._window_seconds
        )

    def get_reservation_delay(self, bank: str, byte_count: int, time: float) -> float:
        """Return the seconds until `bank` can reserve `byte_count`, if none of its open grants is closed."""
        charges, window_seconds = list(self._metered[bank].charges), self._window_seconds
        if self._reserved[bank]:
            charges += [
                (entry.expiry_time - window_seconds, grant.reserved_bytes)
                for sequence, entry in self._entries.items()
                if (grant := self._open_grants.get((sequence, bank)))
            ]
        window = SlidingWindow(window_seconds, sorted(charges))
        return window.get_delay(self._get_max_usage(byte_count), time)

    def list_banks(self) -> set[str]:
        """Return every bank that the ledger knows."""
        return {*self._metered, *self._reserved}

    def get_usages(self, time: float) -> dict[str, int]:
        """Return `get_usage` for each of `list_banks`."""
        return {bank: self.get_usage(bank, time) for bank in sorted(self.list_banks())}

    def can_reserve(self, bank: str, byte_count: int, time: float) -> bool:
        """Return whether `bank` can send `byte_count` more bytes and still afford its control requests."""
        return self.get_usage(bank, time) <= self._get_max_usage(byte_count)

    def get_statement_number(self, incarnation: str) -> int:
        """Return the number of the latest recorded statement of `incarnation`, or 0."""
        return self._statement_numbers.get(incarnation, 0)

    def _add_run_grants(self, run: _RunGrants, entry: LedgerEntry) -> None:
        if entry.round != run.round:
            run.round, run.grants = entry.round, []
        # The holders of grants of earlier formats speak another protocol version, so they deliver nothing.
        if entry.format_version > 3:
            run.grants += entry.grants
        for grant in entry.grants:
            if grant.bank not in run.windows:
                run.windows[grant.bank] = SlidingWindow(self._window_seconds)
            run.windows[grant.bank].charge(grant.reserved_bytes, entry.time)

    def _release_expired_grants(self, time: float) -> None:
        while self._grant_expiries and self._grant_expiries[0][0] < time:
            for grant_id in self._list_open_grant_ids(heapq.heappop(self._grant_expiries)[1]):
                self._release_grant(grant_id)

    def _pop_independent_entries(self, time: float, max_count: int) -> tuple[int, ...]:
        """Return obsolete entries behind a long-lived one, unless a stored grant needs their statements."""
        queue, sequences = self._unexamined_sequences, list[int]()
        while queue and len(sequences) < max_count:
            # By then, grants of an ordinary lifetime have expired.
            if (entry := self._entries.get(queue[0])) and entry.time + 2 * self._window_seconds >= time:
                break
            if entry and self._is_obsolete(queue[0], time):
                closed_entries = filter(None, map(self._entries.get, entry.closed_sequences))
                if all(closed.expiry_time < time for closed in closed_entries):
                    sequences.append(queue[0])
                    del self._entries[queue[0]]
            queue.popleft()
        return tuple(sequences)

    def _get_max_usage(self, byte_count: int) -> int:
        """Return the highest usage at which a bank can reserve `byte_count` bytes."""
        free_bytes = self.max_reservable_bytes - byte_count
        # An upload that needs nearly the whole budget must stay possible, also after a few connections.
        return min(free_bytes, max(free_bytes - self._connection_reserve, CONNECTION_BURST_BYTES))

    def _is_obsolete(self, sequence: int, time: float) -> bool:
        """Return whether that entry has expired, or is a window old and has no grant that still matters."""
        entry = self._entries[sequence]
        if entry.expiry_time < time:
            return True
        run = None if entry.stream is None else self._runs.get(entry.stream)
        is_round_open = bool(entry.banks and run and run.round == entry.round)
        is_old = entry.time + self._window_seconds < time
        return is_old and not (is_round_open or self._list_open_grant_ids(sequence))

    def _list_open_grant_ids(self, sequence: int) -> list[tuple[int, str]]:
        banks = self._entries[sequence].banks if sequence in self._entries else ()
        return [(sequence, bank) for bank in banks if (sequence, bank) in self._open_grants]

    def _release_grant(self, grant_id: tuple[int, str]) -> None:
        if grant := self._open_grants.pop(grant_id, None):
            self._reserved[grant.bank] -= grant.reserved_bytes
