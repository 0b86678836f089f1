"""Selects banks in fixed groups, which enter and leave the cohort together.

With independent selection, a regression of many sums on their cohort lists recovers each bank's mean upload.
With groups it recovers only each group's (journal/masking.md).
"""

import math
import random
from collections.abc import Iterable, Sequence

from fallowmere.protocol.selection import TENURE_ROUND_COUNT, Predicate, Selector

Groups = tuple[tuple[str, ...], ...]
"""Stored for the deployment: other groups in a later run would separate the banks again."""

MIN_GROUP_SIZE = 3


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
        min(extended, key=len).append(bank)
    return tuple(map(tuple, extended))


class GroupSelector:
    """A `Selector` whose units are groups. A group is available if any of its banks is."""

    def __init__(self, rng: random.Random, groups: Groups) -> None:
        self._groups = {group[0]: group for group in groups}
        self._mean_size = sum(map(len, groups)) / len(groups)
        self._selector = Selector(rng, self._groups)

    @property
    def upcoming_banks(self) -> tuple[str, ...]:
        """The banks that join the cohort next, in order."""
        return tuple(bank for name in self._selector.upcoming_banks for bank in self._groups[name])

    def select_cohort(self, size: int, is_available: Predicate = lambda bank: True) -> list[str]:
        """Start the next round, and return the available banks of the groups that make up about `size`."""
        names = self._selector.select_cohort(self._count_groups(size), self._create_predicate(is_available))
        return self._list_banks(names, is_available)

    def extend_cohort(self, count: int, is_available: Predicate) -> list[str]:
        """Add whole groups with about `count` banks to the cohort of the current round, and return those."""
        names = self._selector.extend_cohort(self._count_groups(count), self._create_predicate(is_available))
        return self._list_banks(names, is_available)

    def _count_groups(self, bank_count: int) -> int:
        return math.ceil(bank_count / self._mean_size - 1e-9)

    def _create_predicate(self, is_available: Predicate) -> Predicate:
        return lambda name: any(map(is_available, self._groups[name]))

    def _list_banks(self, names: Sequence[str], is_available: Predicate) -> list[str]:
        return [bank for name in names for bank in self._groups[name] if is_available(bank)]
