"""The banks that one aggregator offers to the leader for one run. Reports carry only what changed."""

from itertools import takewhile
from typing import NamedTuple

from fallowmere.protocol.messages import Candidate, CandidateChanges


class _Bank(NamedTuple):
    highest_round: int
    work_seconds: float
    host: int


class _Change(NamedTuple):
    version: int
    bank: str
    candidate: Candidate | str | None


class CandidateTable:
    """A versioned table. No operation takes time for the banks that it does not concern."""

    def __init__(self) -> None:
        self._banks: dict[str, _Bank] = {}
        self._head_round = -1
        self._attempt = 0
        self._declined_banks: set[str] = set()
        self._withheld_banks: set[str] = set()
        self._dirty_banks: set[str] = set()
        self._version = 0
        # The latest change of each bank, ordered by version.
        self._changes: dict[str, _Change] = {}

    def __len__(self) -> int:
        return len(self._banks)

    def set_bank(self, bank: str, highest_round: int, work_seconds: float, host: int = 0) -> None:
        """Offer `bank` while the head is at `highest_round` or later."""
        if self._banks.get(bank) != (highest_round, work_seconds, host):
            self._banks[bank] = _Bank(highest_round, work_seconds, host)
            self._dirty_banks.add(bank)

    def remove_bank(self, bank: str, refusal: str | None = None) -> None:
        """Stop offering `bank`. `refusal` says why it takes no part, though it is connected."""
        self._banks.pop(bank, None)
        self._record_change(bank, refusal)

    def withhold_bank(self, bank: str) -> None:
        """Stop offering `bank` until the next attempt or round."""
        self._declined_banks.add(bank)
        self._dirty_banks.add(bank)

    def readmit_bank(self, bank: str) -> None:
        """Undo `withhold_bank`."""
        self._declined_banks.discard(bank)
        self._dirty_banks.add(bank)

    def open_attempt(self, head_round: int, attempt: int) -> None:
        """Note that `attempt` of the round after `head_round` is open."""
        if (head_round, attempt) != (self._head_round, self._attempt):
            self._head_round, self._attempt = head_round, attempt
            self._dirty_banks |= self._withheld_banks
            self._declined_banks, self._withheld_banks = set(), set()

    def is_offered(self, bank: str) -> bool:
        """Return whether `bank` can take work in the open attempt."""
        entry = self._banks.get(bank)
        return (
            entry is not None and entry.highest_round <= self._head_round and bank not in self._declined_banks
        )

    def list_banks_ahead(self) -> dict[str, int]:
        """Return the highest round of each bank that has seen a later one than the head."""
        rounds = {bank: entry.highest_round for bank, entry in self._banks.items()}
        return {
            bank: round_number for bank, round_number in rounds.items() if round_number > self._head_round
        }

    def list_declined_banks(self) -> list[str]:
        """Return the connected banks that have no usable update for the open attempt."""
        return sorted(self._declined_banks & self._banks.keys())

    def get_changes(self, base_version: int, now: float) -> CandidateChanges:
        """Return what a leader lacks that knows the table up to `base_version`."""
        for bank in sorted(self._dirty_banks & self._banks.keys()):
            if self.is_offered(bank):
                previous = self._get_candidate(bank)
                connected_at = previous.connected_at if isinstance(previous, Candidate) else now
                _, work_seconds, host = self._banks[bank]
                self._record_change(bank, Candidate(work_seconds, connected_at, host))
            else:
                self._withheld_banks.add(bank)
                self._record_change(bank, None)
        self._dirty_banks.clear()
        changes = takewhile(lambda change: change.version > base_version, reversed(self._changes.values()))
        return CandidateChanges(base_version, self._version, {bank: value for _, bank, value in changes})

    def _get_candidate(self, bank: str) -> Candidate | str | None:
        return self._changes[bank].candidate if bank in self._changes else None

    def _record_change(self, bank: str, candidate: Candidate | str | None) -> None:
        if candidate != self._get_candidate(bank):
            self._version += 1
            self._changes.pop(bank, None)
            self._changes[bank] = _Change(self._version, bank, candidate)
