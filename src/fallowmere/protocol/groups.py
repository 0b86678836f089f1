"""Selects banks in fixed groups, which enter and leave the cohort together.

With independent selection, a regression of many sums on their cohort lists recovers each bank's mean upload.
With groups it recovers only each group's (journal/masking.md).
"""

import math
import random
import statistics
import zlib
from collections.abc import Iterable, Mapping
from functools import cache

from fallowmere.protocol.selection import TENURE_ROUND_COUNT, Predicate, Selector

Groups = tuple[tuple[str, ...], ...]
"""Stored for the deployment: other groups in a later run would separate the banks again."""

MIN_GROUP_SIZE = 3
# That of the stored groups. Smaller cohorts use their halves and quarters.
STORED_GROUP_SIZE = 12


def choose_group_size(cohort_size: int) -> int:
    """Return the number of banks that join the cohort in each round."""
    return max(math.ceil(cohort_size / TENURE_ROUND_COUNT), MIN_GROUP_SIZE)


def assign_groups(groups: Groups, banks: Iterable[str], group_size: int, rng: random.Random) -> Groups:
    """Return `groups` with the `banks` that they lack. No bank ever changes its group.

    New banks form groups of their own while there are enough, and the others join the smallest groups.
    """
    new_banks = sorted(set(banks).difference(*groups))
    rng.shuffle(new_banks)
    extended = [list(group) for group in groups]
    while len(new_banks) >= group_size or (new_banks and not extended):
        extended.append(new_banks[:group_size])
        del new_banks[:group_size]
    for bank in new_banks:
        group = min(extended, key=len)
        group.insert(_find_insertion_index(len(group)), bank)
    return tuple(map(tuple, extended))


def _find_insertion_index(size: int) -> int:
    """Return where a group of `size` banks takes another, so that none changes its half or its quarter."""
    middle = size // 2
    if middle < MIN_GROUP_SIZE:
        return size
    return _find_insertion_index(middle) if size % 2 else middle + _find_insertion_index(middle)


def split_groups(groups: Groups, cohort_size: int) -> Groups:
    """Return `groups`, halved until about five make a cohort; none if `cohort_size` is too small for that.

    All runs halve them in the same way, so together they separate no more banks than the finest does.
    """
    size = cohort_size / TENURE_ROUND_COUNT
    if size < MIN_GROUP_SIZE:
        return ()

    def split_group(group: tuple[str, ...]) -> Groups:
        middle = len(group) // 2
        if middle < MIN_GROUP_SIZE or len(group) <= math.sqrt(2) * size:
            return (group,)
        return split_group(group[:middle]) + split_group(group[middle:])

    return tuple(part for group in groups for part in split_group(group))


class GroupSelector:
    """A `Selector` whose units are groups. A group is available if any of its banks is.

    Attributes:
        mean_size: The available banks of a group in the latest cohort.
    """

    def __init__(
        self,
        rng: random.Random,
        groups: Groups,
        previous_cohort: Iterable[str] = (),
        hosts: Mapping[str, int] | None = None,
    ) -> None:
        """Continue the tenures of the groups of `previous_cohort`. The caller keeps `hosts` current."""
        self._hosts = {} if hosts is None else hosts
        self.mean_size = sum(map(len, groups)) / len(groups)
        self._groups = {group[0]: list(group) for group in groups}
        self._group_names = {bank: group[0] for group in groups for bank in group}
        names = dict.fromkeys(
            self._group_names[bank] for bank in previous_cohort if bank in self._group_names
        )
        self._selector = Selector(rng, names, self._list_hosts)
        self._cohort_names = self._selector.select_cohort(len(names))
        self._selected_banks: set[str] = set()
        for name in self._groups:
            self._selector.add_bank(name)

    @property
    def upcoming_banks(self) -> tuple[str, ...]:
        """The banks that join the cohort next, in order."""
        return tuple(bank for name in self._selector.upcoming_banks for bank in self._groups[name])

    def add_bank(self, bank: str) -> None:
        """Put a `bank` that the stored groups lack into one, which every leader chooses alike."""
        if bank not in self._group_names:
            name = list(self._groups)[zlib.crc32(bank.encode()) % len(self._groups)]
            self._group_names[bank] = name
            self._groups[name].append(bank)

    def select_cohort(self, size: int, is_available: Predicate = lambda bank: True) -> list[str]:
        """Start the next round, and return the available banks of the groups that come closest to `size`."""
        # While banks connect, the groups may have grown several times since the latest round.
        sizes = [sum(map(is_available, self._groups[name])) for name in self._cohort_names]
        self.mean_size = max(self.mean_size, statistics.fmean([*filter(None, sizes)] or [0]))
        group_count = max(round(size / self.mean_size), 1)
        self._cohort_names = self._selector.select_cohort(group_count, self._create_predicate(is_available))
        self._selected_banks = set()
        banks = self._take_banks(self._cohort_names, is_available, size)
        if self._cohort_names:
            self.mean_size = len(banks) / len({self._group_names[bank] for bank in banks})
        return banks + self.extend_cohort(math.ceil(size - len(banks) - self.mean_size / 2), is_available)

    def extend_cohort(self, count: int, is_available: Predicate) -> list[str]:
        """Add the banks that the cohort's groups lack, and then whole groups up to at least `count` banks."""
        present_names = {self._group_names[bank] for bank in self._selected_banks}
        banks = self._take_banks(filter(present_names.__contains__, self._cohort_names), is_available)
        # The groups that `select_cohort` has left out come first.
        absent_names = [name for name in reversed(self._cohort_names) if name not in present_names]
        is_group_available = self._create_predicate(is_available)
        while len(banks) < count:
            if not absent_names:
                # Each call scans the queue, so it takes as many groups as are certainly needed.
                group_count = max((count - len(banks)) // (2 * STORED_GROUP_SIZE), 1)
                absent_names = self._selector.extend_cohort(group_count, is_group_available)[::-1]
                self._cohort_names += reversed(absent_names)
            if not absent_names:
                break
            banks += self._take_banks([absent_names.pop()], is_available)
        return banks

    def _list_hosts(self, name: str) -> list[int]:
        return [self._hosts.get(bank, 0) for bank in self._groups[name]]

    def _create_predicate(self, is_available: Predicate) -> Predicate:
        return cache(lambda name: any(map(is_available, self._groups[name])))

    def _take_banks(self, names: Iterable[str], is_available: Predicate, size: float = math.inf) -> list[str]:
        """Select the available banks of the groups `names`, while their number gets closer to `size`."""
        banks: list[str] = []
        for name in names:
            group = [
                bank for bank in self._groups[name] if bank not in self._selected_banks and is_available(bank)
            ]
            if banks and len(banks) + len(group) / 2 > size:
                break
            banks += group
        self._selected_banks.update(banks)
        return banks
