"""How many banks a round selects, and how it treats slow ones. `selection.py` decides on their order."""

import math
import random
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from itertools import filterfalse, islice

from fallowmere.protocol.deadlines import RecentDurations
from fallowmere.protocol.groups import Groups, GroupSelector, split_groups
from fallowmere.protocol.selection import LOOKAHEAD_ROUND_COUNT, Predicate, Selector
from fallowmere.protocol.settings import MAX_COHORT_SIZE, Policy

# The weight of the past in the moving average of the share of selected banks that deliver.
DELIVERY_DECAY = 0.75
# Limits the selected banks to 5/3 of the cohort size, whatever keeps the others from delivering.
MIN_DELIVERY_RATE = 0.6
MAX_RETAINED_STRAGGLER_RATIO = 0.2
# A bank that missed two rounds is awaited for this multiple of the time that it took, within a limit.
WORK_TIME_ALLOWANCE = 1.2
# With spare banks, many miss two rounds by chance. One that was ever on time must miss this many.
CHRONIC_MISS_COUNT = 4
# That limit in an ordinary round, as a multiple of the typical time to the quorum.
ORDINARY_WAIT_FACTOR = 1.5
# Every round divisible by this also selects slow banks, and has a higher limit for them.
EXTENDED_ROUND_INTERVAL = 8
EXTENDED_WAIT_FACTOR = 2.0
MIN_EXTENDED_WAIT_SECONDS = 0.5
# The limit while enough banks need it to fill an extended round. A few stragglers never cause this wait.
LONG_WAIT_FACTOR = 4.5
MIN_LONG_WAIT_BANK_COUNT = 3
# A round divisible by 16, 32, 64 and so on has this limit for each round of that interval.
INTERVAL_WAIT_FACTOR = 0.5
# A slow bank that misses its round has no other chance soon, so its allowance is higher.
SLOW_WORK_TIME_ALLOWANCE = 2.0
# Banks that share a host are often slow because they compute at once. An extended round takes this many,
# less the host's other banks in that round, but at least the host's equal share of the slow ones.
MAX_SLOW_BANKS_PER_HOST = 2
# An evaluation has one round for each sum, and the slowest banks tend to have most of its evidence. Without
# spare banks, it waits for all: this multiple of the typical time to the quorum, for each scored model.
EVALUATION_WAIT_FACTOR = 4.5
# Earlier rounds do not bound that work: a large bank weights the trees for 100 times as long as a round of
# boosting takes. So a bank that answers its assignments gets at least this long for each model.
MIN_MODEL_WAIT_SECONDS = 3.0


class CohortPlanner:
    """Selects the banks of each round from the delivery rates and times that one leader has observed.

    A bank is *slow* if it misses ordinary rounds and would fit an extended one. A bank that is too slow for
    those too is *very slow*. It takes its ordinary turns, in which no round waits for it, and is awaited at
    an interval of rounds that grows with the time that it needs.

    Attributes:
        quorum_durations: From a round's first grants to its quorum.
        model_count: The `NEXT_MODEL_COUNT_METRIC` of the round that is being selected; 0 in training.
    """

    def __init__(
        self, policy: Policy, rng: random.Random, previous_cohort: Sequence[str], groups: Groups = ()
    ) -> None:
        """Continue the tenures of `previous_cohort`, which has the current view. Keep `groups` whole."""
        self.quorum_durations = RecentDurations()
        self.model_count = 0
        self._policy = policy
        self._hosts: dict[str, int] = {}
        self._selector: Selector | GroupSelector
        if policy.has_spare_banks and (groups := split_groups(groups, policy.cohort_size)):
            self._selector = GroupSelector(rng, groups, previous_cohort, self._hosts)
        else:
            self._selector = Selector(rng, previous_cohort, lambda bank: [self._hosts.get(bank, 0)])
            self._selector.select_cohort(len(previous_cohort))
        self._delivery_rate = 1.0
        self._work_seconds: dict[str, float] = {}
        self._missed_counts: Counter[str] = Counter()
        # The missed rounds since a bank last ended an assignment. One that waited for all banks counts more.
        self._unanswered_counts: Counter[str] = Counter()
        self._merged_banks: set[str] = set()
        # Ordered sets: the least recently selected bank comes first.
        self._slow_banks: dict[str, None] = {}
        self._very_slow_banks: dict[str, None] = {}

    @property
    def selection_count(self) -> int:
        """The number of banks of which `cohort_size` are expected to deliver."""
        size = self._policy.cohort_size
        return min(round(size / self._delivery_rate), int(size / MIN_DELIVERY_RATE), MAX_COHORT_SIZE)

    @property
    def max_work_seconds(self) -> float:
        """The longest assignment that gets its whole allowance in an extended round; 0 if unknown."""
        return (
            self._extended_wait_seconds / WORK_TIME_ALLOWANCE if self.quorum_durations.median_seconds else 0.0
        )

    def observe_bank(self, bank: str, work_seconds: float, host: int = 0) -> None:
        """Note that `bank` is a candidate on `host`, and that its latest assignment took `work_seconds`."""
        self._selector.add_bank(bank)
        self._hosts[bank] = host
        if work_seconds != self._work_seconds.get(bank):
            self._unanswered_counts[bank] = 0
        self._work_seconds[bank] = work_seconds
        self._classify_bank(bank)

    def observe_round(self, selected_banks: Iterable[str], merged_banks: Collection[str]) -> None:
        """Note which of `selected_banks` a sealed round merges."""
        ordinary_count = merged_count = 0
        self._merged_banks.update(filterfalse(self._is_slow_or_very_slow, merged_banks))
        for bank in dict.fromkeys(selected_banks):
            count = self._unanswered_counts[bank] + (CHRONIC_MISS_COUNT if self._awaits_all_banks else 1)
            self._unanswered_counts[bank] = 0 if bank in merged_banks else count
            if not self.is_slow(bank):
                ordinary_count += 1
                merged_count += bank in merged_banks
                is_on_time = bank in merged_banks and bank not in self._very_slow_banks
                self._missed_counts[bank] = 0 if is_on_time else self._missed_counts[bank] + 1
            self._classify_bank(bank)
        rate = max(merged_count, 1) / max(ordinary_count, 1)
        self._delivery_rate = DELIVERY_DECAY * self._delivery_rate + (1 - DELIVERY_DECAY) * rate

    def is_slow(self, bank: str) -> bool:
        """Return whether `bank` needs an extended round."""
        return bank in self._slow_banks

    def find_replaced_banks(self, stragglers: Collection[str], contributor_count: int) -> set[str]:
        """Return those of the latest round's `stragglers` that the next round does not select.

        A few that miss one round are usually done by its commit, and keep their tenure. Many are dropouts.
        """
        is_few = len(stragglers) <= math.ceil(MAX_RETAINED_STRAGGLER_RATIO * contributor_count)
        return {
            bank
            for bank in filterfalse(self._is_evaluation_awaited, stragglers)
            if not is_few or self._missed_counts[bank] > 1
        }

    def select_first_banks(self, round_number: int, is_available: Predicate) -> list[str]:
        """Return the banks with which round `round_number` starts."""
        is_ordinary = self._exclude_slow_banks(round_number, is_available)
        size, extended_banks = self.selection_count, []
        if _is_extended_round(round_number) and not self._awaits_all_banks:
            extended_banks = self._list_extended_banks(is_available)
            # Slow banks beyond a quarter of the cohort take the turns of others, so the sum gets no wider.
            size -= max(len(extended_banks) - self._max_slow_count, 0)
        banks = self._selector.select_cohort(size, is_ordinary)
        if isinstance(self._selector, GroupSelector):
            banks += self._selector.extend_cohort(self._policy.quorum - len(banks), is_ordinary)

        def is_new(bank: str) -> bool:
            return bank not in banks and is_available(bank)

        if extended_banks:
            extended_banks = self._list_extended_banks(is_available, banks)
        banks += _rotate_banks(self._slow_banks, len(extended_banks), extended_banks.__contains__)
        slow_count = len(self._slow_banks) if self._awaits_all_banks else self._policy.quorum - len(banks)
        banks += _rotate_banks(self._slow_banks, slow_count, is_new)
        banks += _rotate_banks(
            self._very_slow_banks,
            self._max_slow_count,
            lambda bank: self.get_wait_seconds(bank, round_number) > 0 and is_new(bank),
        )
        return banks + _rotate_banks(self._very_slow_banks, self._policy.quorum - len(banks), is_new)

    def select_more_banks(
        self,
        round_number: int,
        count: int,
        required_count: int,
        selected_banks: Iterable[str],
        is_available: Predicate,
    ) -> list[str]:
        """Return up to `count` more banks, or whole groups, with slow ones only to reach `required_count`.

        `selected_banks` has the bank of each grant of the round so far. A bank with one grant comes first,
        because it may have a payload. A bank with more comes last, so that it cannot keep the others out.
        """
        grant_counts = Counter(selected_banks)
        repeated = sorted(filter(is_available, grant_counts), key=grant_counts.__getitem__)
        preferred = [bank for bank in repeated if grant_counts[bank] == 1]

        def is_new(bank: str) -> bool:
            return bank not in grant_counts and is_available(bank)

        new_count, is_ordinary = (
            max(count - len(preferred), 0),
            self._exclude_slow_banks(round_number, is_new),
        )
        if isinstance(self._selector, GroupSelector):
            # The count is rounded to whole groups, and upwards only for the quorum.
            new_count = max(
                math.ceil(new_count - self._selector.mean_size / 2), required_count - len(preferred)
            )
        new_banks = self._selector.extend_cohort(new_count, is_ordinary)
        banks, count = preferred + new_banks, max(count, len(new_banks) + min(len(preferred), count))
        for slow_banks in (self._slow_banks, self._very_slow_banks):
            grant_counts.update(banks)
            banks += _rotate_banks(slow_banks, required_count - len(banks), is_new)
        return (banks + repeated[len(preferred) :])[:count]

    def list_upcoming_banks(self, round_number: int) -> list[str]:
        """Return the banks that are expected to be selected soon after round `round_number`."""
        is_extended_round_near = -round_number % EXTENDED_ROUND_INTERVAL in range(
            1, LOOKAHEAD_ROUND_COUNT + 1
        )
        slow_banks = self._list_extended_banks(lambda bank: True) if is_extended_round_near else []
        return [*self._selector.upcoming_banks, *slow_banks]

    def get_wait_seconds(self, bank: str, round_number: int) -> float:
        """Return how long round `round_number` waits for `bank`, or 0 to leave that to the cutoff."""
        is_awaited = self._is_evaluation_awaited(bank)
        if is_awaited or (self._awaits_all_banks and bank not in self._very_slow_banks):
            model_seconds = EVALUATION_WAIT_FACTOR * self.quorum_durations.median_seconds
            model_seconds = max(model_seconds, MIN_MODEL_WAIT_SECONDS * is_awaited)
            return min(self.model_count * model_seconds, self._policy.timeout_seconds / 2)
        if not self._misses_often(bank):
            return 0.0
        allowance, limit_seconds = WORK_TIME_ALLOWANCE, self._ordinary_wait_seconds
        if self._policy.has_spare_banks:
            limit_seconds = ORDINARY_WAIT_FACTOR * self.quorum_durations.current_seconds
        if _is_extended_round(round_number) and (self.is_slow(bank) or bank in self._very_slow_banks):
            allowance = SLOW_WORK_TIME_ALLOWANCE
            limit_seconds = max(self._get_slow_wait_limit(), self._get_interval_wait_limit(round_number))
        work_seconds = self._work_seconds[bank]
        return min(allowance * work_seconds, limit_seconds) if work_seconds <= limit_seconds else 0.0

    @property
    def _awaits_all_banks(self) -> bool:
        return self.model_count > 0 and not self._policy.has_spare_banks

    @property
    def _max_slow_count(self) -> int:
        return math.ceil(self._policy.cohort_size / 4)

    @property
    def _extended_slow_count(self) -> int:
        """The slow banks of an extended round: enough for equal turns, while others can make the quorum."""
        size = self._policy.cohort_size
        turn_count = len(self._slow_banks) * EXTENDED_ROUND_INTERVAL * size / max(len(self._work_seconds), 1)
        return max(
            min(math.ceil(turn_count), self._max_slow_count + size - self._policy.quorum),
            self._max_slow_count,
        )

    @property
    def _ordinary_wait_seconds(self) -> float:
        return ORDINARY_WAIT_FACTOR * self.quorum_durations.median_seconds

    @property
    def _extended_wait_seconds(self) -> float:
        return max(EXTENDED_WAIT_FACTOR * self.quorum_durations.median_seconds, MIN_EXTENDED_WAIT_SECONDS)

    @property
    def _long_wait_seconds(self) -> float:
        return max(LONG_WAIT_FACTOR * self.quorum_durations.median_seconds, MIN_EXTENDED_WAIT_SECONDS)

    def _list_extended_banks(self, is_available: Predicate, cohort: Iterable[str] = ()) -> list[str]:
        """Return the slow banks that join `cohort` in the next extended round."""
        count, host_counts = self._extended_slow_count, Counter[int]()
        equal_count = math.ceil(count / max(len(set(self._hosts.values())), 1))
        loads = Counter(self._hosts.get(bank, 0) for bank in cohort)

        def fits_host(bank: str) -> bool:
            host = self._hosts[bank]
            host_counts[host] += 1
            return not host or host_counts[host] <= max(MAX_SLOW_BANKS_PER_HOST - loads[host], equal_count)

        return list(islice(filter(fits_host, filter(is_available, self._slow_banks)), count))

    def _is_evaluation_awaited(self, bank: str) -> bool:
        """Return whether the round waits for all banks, and `bank` gets `MIN_MODEL_WAIT_SECONDS` in it."""
        return (
            self._awaits_all_banks
            and self._unanswered_counts[bank] < CHRONIC_MISS_COUNT
            and self._work_seconds.get(bank, 0.0) <= self.model_count * MIN_MODEL_WAIT_SECONDS
        )

    def _is_slow_or_very_slow(self, bank: str) -> bool:
        return bank in self._slow_banks or bank in self._very_slow_banks

    def _misses_often(self, bank: str) -> bool:
        """Return whether `bank` is to be awaited or, if it needs too long for that, is slow."""
        is_represented = self._policy.has_spare_banks and bank in self._merged_banks
        return self._missed_counts[bank] >= (CHRONIC_MISS_COUNT if is_represented else 2)

    def _get_slow_wait_limit(self) -> float:
        limit_seconds = self._extended_wait_seconds
        slower_count = sum(self._work_seconds[bank] > limit_seconds for bank in self._slow_banks)
        is_full = slower_count >= max(self._max_slow_count, MIN_LONG_WAIT_BANK_COUNT)
        return self._long_wait_seconds if is_full else limit_seconds

    def _get_interval_wait_limit(self, round_number: int) -> float:
        interval = round_number & -round_number  # The highest power of two that divides it.
        if interval <= EXTENDED_ROUND_INTERVAL:
            return 0.0
        limit_seconds = INTERVAL_WAIT_FACTOR * interval * self.quorum_durations.median_seconds
        return min(limit_seconds, self._policy.timeout_seconds)

    def _classify_bank(self, bank: str) -> None:
        work_seconds = self._work_seconds.get(bank, 0.0) if self._misses_often(bank) else 0.0
        for banks, is_member in (
            (self._slow_banks, self._ordinary_wait_seconds < work_seconds <= self._long_wait_seconds),
            (self._very_slow_banks, self._long_wait_seconds < work_seconds <= self._policy.timeout_seconds),
        ):
            if is_member:
                banks.setdefault(bank)
            else:
                banks.pop(bank, None)

    def _is_reserved(self, bank: str, round_number: int) -> bool:
        """Return whether a turn in `round_number` could last until a round that awaits `bank`."""
        if bank not in self._very_slow_banks or not self.quorum_durations.median_seconds:
            return False
        busy_round_count = self._work_seconds[bank] / self.quorum_durations.median_seconds
        interval: int = 2 ** math.ceil(math.log2(busy_round_count / INTERVAL_WAIT_FACTOR))
        return -round_number % interval <= busy_round_count

    def _exclude_slow_banks(self, round_number: int, is_available: Predicate) -> Predicate:
        return lambda bank: (
            not (self.is_slow(bank) or self._is_reserved(bank, round_number)) and is_available(bank)
        )


def _rotate_banks(queue: dict[str, None], count: int, is_available: Predicate) -> list[str]:
    """Return up to `count` available banks from the front of `queue`, and move them to its end."""
    banks = list(islice(filter(is_available, queue), max(count, 0)))
    for bank in banks:
        queue[bank] = queue.pop(bank)
    return banks


def _is_extended_round(round_number: int) -> bool:
    return round_number % EXTENDED_ROUND_INTERVAL == 0
