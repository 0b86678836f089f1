"""Which banks contribute to each round. The leader and the in-process simulator share this selector."""

import bisect
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from typing import NamedTuple

# A bank stays in the cohort for this many consecutive rounds (journal/selection.md).
TENURE_ROUND_COUNT = 5
# A bank is listed as upcoming about this many rounds before it joins the cohort.
LOOKAHEAD_ROUND_COUNT = 3

# A cohort that shrinks by this factor keeps members of every remaining tenure.
SHRINKING_RATIO = 1.4

# Each bank that leaves the queue is the best of this many at its front.
OPTION_COUNT = 16

Predicate = Callable[[str], bool]


class _QueueEntry(NamedTuple):
    pass_index: int
    random_key: float
    bank: str


class Selector:
    """Gives every bank one tenure in each pass over the consortium, in a new random order for each pass.

    The ends of the tenures are spread evenly, so a fifth of the cohort changes in each round. An unavailable
    bank keeps its position in the queue, and an unavailable member of the cohort is replaced.

    Banks on one host share its cores and its link, and the round waits for the busiest hosts. Within a pass,
    the next bank is therefore one whose `list_hosts` have few of the latest ones. A host of 0 is unknown.
    """

    def __init__(
        self,
        rng: random.Random,
        banks: Iterable[str] = (),
        list_hosts: Callable[[str], Sequence[int]] = lambda bank: [0],
    ) -> None:
        self._rng = rng
        self._list_hosts = list_hosts
        self._size = self._upcoming_count = 0
        self._round_index = 0
        self._pass_index = 0
        self._entries: dict[str, _QueueEntry] = {}
        # Each bank is in exactly one of these three. The cohort maps a bank to its last round index.
        self._queue: list[_QueueEntry] = []
        self._upcoming: list[str] = []
        self._cohort: dict[str, int] = {}
        for bank in banks:
            self.add_bank(bank)

    @property
    def upcoming_banks(self) -> tuple[str, ...]:
        """The banks that join the cohort next, in order. A cohort that has shrunk needs fewer of them."""
        return tuple(self._upcoming[: self._upcoming_count])

    def add_bank(self, bank: str) -> None:
        """Queue `bank` unless it is known."""
        if bank not in self._entries:
            self._entries[bank] = _QueueEntry(self._pass_index, self._rng.random(), bank)
            self._enqueue_bank(bank)

    def select_cohort(self, size: int, is_available: Predicate = lambda bank: True) -> list[str]:
        """Start the next round, and return its cohort: `size` available banks, or all if there are fewer."""
        self._round_index, self._size = self._round_index + 1, size
        members = sorted(self._cohort.items(), key=lambda member: -member[1])
        retained = [item for item in members if item[1] >= self._round_index and is_available(item[0])]
        if len(retained) >= SHRINKING_RATIO * size:
            # Those with the longest tenures would all leave in the same round.
            retained = [retained[index * len(retained) // size] for index in range(size)]
        self._cohort = dict(retained[:size])
        for bank, _ in members:
            if bank not in self._cohort:
                self._enqueue_bank(bank)
        joined_count = len(self.extend_cohort(size - len(self._cohort), is_available))
        # Of six groups, 1.2 join in a round. Rounding that up would send views to a whole cohort in vain.
        mean_turnover = size / TENURE_ROUND_COUNT
        turnover = joined_count if joined_count > math.ceil(mean_turnover) else mean_turnover
        self._upcoming_count = min(math.ceil(LOOKAHEAD_ROUND_COUNT * turnover), size)
        self._upcoming += self._dequeue_banks(self._upcoming_count - len(self._upcoming), is_available)
        return list(self._cohort)

    def extend_cohort(self, count: int, is_available: Predicate) -> list[str]:
        """Add up to `count` available banks to the cohort of the current round, and return them."""
        upcoming = []
        for bank in self._upcoming:
            if is_available(bank):
                upcoming.append(bank)
            else:
                self._enqueue_bank(bank)
        self._upcoming = upcoming
        banks = upcoming[:count] + self._dequeue_banks(count - len(upcoming), is_available)
        self._upcoming = upcoming[count:]
        ending_counts = Counter(self._cohort.values())
        last_indexes = range(self._round_index + TENURE_ROUND_COUNT - 1, self._round_index - 1, -1)
        for bank in banks:
            self._cohort[bank] = min(last_indexes, key=ending_counts.__getitem__)
            ending_counts[self._cohort[bank]] += 1
            # A bank that was absent for several passes does not make up for them.
            self._pass_index = max(self._pass_index, self._entries[bank].pass_index)
            self._entries[bank] = _QueueEntry(self._pass_index + 1, self._rng.random(), bank)
        return banks

    def _enqueue_bank(self, bank: str) -> None:
        bisect.insort(self._queue, self._entries[bank])

    def _dequeue_banks(self, count: int, is_available: Predicate) -> list[str]:
        if count <= 0:
            return []
        available = (entry for entry in self._queue if is_available(entry.bank))
        options = list(islice(available, count + OPTION_COUNT - 1))
        hosts = {entry.bank: self._list_hosts(entry.bank) for entry in options}
        loads, banks = self._count_loads(), list[str]()

        def get_order(entry: _QueueEntry) -> tuple[int, float]:
            own_hosts = hosts[entry.bank]
            return entry.pass_index, sum(loads[host] for host in own_hosts if host) / len(own_hosts)

        while options and len(banks) < count:
            options.remove(entry := min(options[:OPTION_COUNT], key=get_order))
            del self._queue[bisect.bisect_left(self._queue, entry)]
            banks.append(entry.bank)
            for host in hosts[entry.bank]:
                loads[host] += max(self._size, 1)
        return banks

    def _count_loads(self) -> Counter[int]:
        """Return the latest banks on each host, weighted by the rounds that they share with the next one."""
        members = sorted(self._cohort, key=self._cohort.__getitem__)
        loads: Counter[int] = Counter()
        for weight, bank in zip(
            range(self._size, 0, -1), reversed([*members, *self._upcoming]), strict=False
        ):
            for host in self._list_hosts(bank):
                loads[host] += weight
        return loads
