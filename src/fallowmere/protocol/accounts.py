"""An aggregator's count of the banks' bytes, and the statements in which it reports them to the ledger."""

from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass

from fallowmere.protocol.bank_messages import MAX_EAGER_PAYLOAD_BYTES
from fallowmere.protocol.messages import Grant, Statement
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.protocol.window import SlidingWindow, get_request_bound

# A statement is closed at about this size, because a ledger entry with several must fit one write to etcd.
MAX_STATEMENT_BYTES = 400_000


def get_item_size(bank: str) -> int:
    """Return an upper bound on what a byte count or a closed grant of `bank` adds to an encoded statement."""
    return len(bank.encode()) + 12


def get_statement_size(statement: Statement) -> int:
    """Return the sum of `get_item_size` over the items of `statement`."""
    return sum(map(get_item_size, [*statement.bytes_by_bank, *(bank for _, bank in statement.closed_grants)]))


@dataclass
class _Assignment:
    """A grant under which a bank may be sending.

    Attributes:
        covered_bytes: The bytes received since the assignment for which the grant's reservation stands.
    """

    grant: Grant
    covered_bytes: int = 0
    is_admitted: bool = False

    def get_max_bytes(self) -> int:
        """Return the most that an honest bank can have sent. A large payload waits for its admission."""
        is_eager = self.grant.reserved_bytes <= get_request_bound(MAX_EAGER_PAYLOAD_BYTES)
        return self.grant.reserved_bytes if is_eager or self.is_admitted else get_request_bound(0)


class UsageMeter:
    """The ledger counts each byte once: in the reservation of an open grant, or in a statement."""

    def __init__(self, budget: BudgetSettings, incarnation: str) -> None:
        self._budget = budget
        self._incarnation = incarnation
        self._windows: defaultdict[str, SlidingWindow] = defaultdict(
            lambda: SlidingWindow(budget.window_seconds)
        )
        self._assignments: dict[str, _Assignment] = {}
        self._unstated_bytes: defaultdict[str, int] = defaultdict(int)
        self._unstated_size = 0
        self._lost_grant_bytes: defaultdict[str, int] = defaultdict(int)
        self._closed_grants: list[Grant] = []
        self._statements: deque[Statement] = deque()
        self._statement_number = 0

    def meter_bytes(self, bank: str, byte_count: int, now: float) -> None:
        """Charge `byte_count` received bytes to `bank`."""
        self._windows[bank].charge(byte_count, now)
        if (assignment := self._assignments.get(bank)) and now < assignment.grant.deadline:
            covered_bytes = min(byte_count, assignment.grant.reserved_bytes - assignment.covered_bytes)
            assignment.covered_bytes += covered_bytes
            byte_count -= covered_bytes
        self._add_unstated_bytes(bank, byte_count)

    def is_within_budget(self, bank: str, payload_size: int, now: float) -> bool:
        """Return whether `bank` can afford a payload of `payload_size` bytes, of which some may be here."""
        assignment = self._assignments.get(bank)
        remaining_bytes = max(payload_size - (assignment.covered_bytes if assignment else 0), 0)
        return self._windows[bank].get_total(now) + remaining_bytes <= self._budget.get_limit()

    def assign_grant(self, grant: Grant) -> None:
        """Keep `grant` charged in the ledger until `settle_grant`."""
        self._assignments[grant.bank] = _Assignment(grant)

    def admit_grant(self, grant: Grant) -> None:
        """Note that the bank of `grant` may send its payload, whatever its size."""
        if assignment := self._find_assignment(grant):
            assignment.is_admitted = True

    def is_admitted(self, grant: Grant) -> bool:
        """Return whether the assigned `grant` has admitted an upload."""
        assignment = self._find_assignment(grant)
        return assignment is not None and assignment.is_admitted

    def settle_grant(self, grant: Grant, is_answered: bool) -> None:
        """End `assign_grant`. Unless the whole answer has arrived, charge all that may have been sent."""
        assignment = self._assignments.pop(grant.bank)
        max_bytes = 0 if is_answered else assignment.get_max_bytes()
        self._add_unstated_bytes(grant.bank, max(assignment.covered_bytes, max_bytes))
        self._lost_grant_bytes[grant.bank] += max_bytes

    def get_lost_grant_bytes(self, bank: str) -> int:
        """Return the charges for all assignments that `bank` has not answered, including an open one."""
        assignment = self._assignments.get(bank)
        return self._lost_grant_bytes[bank] + (assignment.get_max_bytes() if assignment else 0)

    def close_grant(self, grant: Grant) -> None:
        """Release `grant`, which admits no more bytes, in the first statement after it is settled."""
        self._closed_grants.append(grant)
        self._unstated_size += get_item_size(grant.bank)

    def get_covering_number(self, bank: str) -> int:
        """Return the number of the statement after which the ledger has all bytes of `bank` so far."""
        if bank in self._unstated_bytes:
            return self._statement_number + 1
        return max((item.number for item in self._statements if bank in item.bytes_by_bank), default=0)

    def is_recorded(self, number: int) -> bool:
        """Return whether the ledger has the statements up to `number`."""
        return number < (self._statements[0].number if self._statements else self._statement_number + 1)

    def get_statement(self) -> Statement | None:
        """Return the statement that awaits the ledger, or a new one if there is anything to state."""
        if not self._statements:
            self._add_statement()
        return self._statements[0] if self._statements else None

    def confirm_statement(self, number: int) -> None:
        """Note that the ledger has the statements up to `number`."""
        if self._statements and number >= self._statements[0].number:
            self._statements.popleft()

    def list_final_statements(self) -> tuple[Statement, ...]:
        """Return all that the ledger may lack, once no more bytes can arrive."""
        for assignment in list(self._assignments.values()):
            self.settle_grant(assignment.grant, is_answered=False)
        self._add_statement()
        return tuple(self._statements)

    def adopt_statements(self, statements: Sequence[Statement]) -> None:
        """Report the final `statements` of an earlier process first. The numbers continue from theirs."""
        assert self._statement_number == 0
        self._statements.extend(statements)
        self._statement_number = statements[-1].number if statements else 0

    def _add_statement(self) -> None:
        settled_grants = [grant for grant in self._closed_grants if not self._find_assignment(grant)]
        if self._unstated_bytes or settled_grants:
            self._statement_number += 1
            statement = Statement(
                self._incarnation,
                self._statement_number,
                dict(self._unstated_bytes),
                tuple((grant.sequence, grant.bank) for grant in settled_grants),
            )
            self._statements.append(statement)
            self._unstated_bytes.clear()
            self._unstated_size = 0
            self._closed_grants = [grant for grant in self._closed_grants if self._find_assignment(grant)]

    def _find_assignment(self, grant: Grant) -> _Assignment | None:
        assignment = self._assignments.get(grant.bank)
        return assignment if assignment and assignment.grant.sequence == grant.sequence else None

    def _add_unstated_bytes(self, bank: str, byte_count: int) -> None:
        if not byte_count:
            return
        if bank not in self._unstated_bytes:
            self._unstated_size += get_item_size(bank)
        self._unstated_bytes[bank] += byte_count
        if self._unstated_size > MAX_STATEMENT_BYTES:
            self._add_statement()
