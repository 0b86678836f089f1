"""Fairness, tenures and lookahead of the selector."""

import random
from collections import Counter
from itertools import groupby, pairwise

import pytest

from fallowmere.protocol.selection import TENURE_ROUND_COUNT, Selector


def create_selector(bank_count, seed=0):
    return Selector(random.Random(seed), [f"bank-{index}" for index in range(bank_count)])


@pytest.mark.parametrize(("bank_count", "size"), [(40, 30), (31, 30), (7, 3), (600, 60), (3, 1), (5, 9)])
def test_banks_take_part_equally_often(bank_count, size):
    selector = create_selector(bank_count)
    cohorts = [selector.select_cohort(size) for _ in range(300)]
    assert {len(set(cohort)) for cohort in cohorts} == {min(size, bank_count)}
    counts = Counter(bank for cohort in cohorts for bank in cohort)
    assert len(counts) == bank_count
    assert max(counts.values()) - min(counts.values()) <= 2 * TENURE_ROUND_COUNT


def test_tenures_last_five_rounds_and_are_staggered():
    selector = create_selector(600)
    cohorts = [set(selector.select_cohort(30)) for _ in range(90)]
    assert {len(later - earlier) for earlier, later in pairwise(cohorts)} == {6}
    for bank in set().union(*cohorts) - cohorts[0] - cohorts[-1]:
        runs = groupby(bank in cohort for cohort in cohorts)
        assert [len(list(run)) for is_member, run in runs if is_member] == [TENURE_ROUND_COUNT]


def test_each_pass_forms_other_cohorts():
    selector = create_selector(600)
    cohorts = [set(selector.select_cohort(30)) for _ in range(300)]
    assert max(len(cohorts[20] & cohort) for cohort in cohorts[25:]) <= 10


def test_bank_is_upcoming_for_three_rounds_before_it_joins():
    selector = create_selector(600)
    rounds = [(set(selector.select_cohort(60)), set(selector.upcoming_banks)) for _ in range(150)]
    for index in range(3, len(rounds)):
        joined = rounds[index][0] - rounds[index - 1][0]
        assert joined and all(joined <= upcoming for _, upcoming in rounds[index - 3 : index])


def test_unavailable_bank_is_replaced_and_makes_up_for_no_pass():
    selector = create_selector(20)
    absent = selector.select_cohort(5)[0]
    for _ in range(100):
        cohort = selector.select_cohort(5, lambda bank: bank != absent)
        assert len(cohort) == 5 and absent not in cohort
    assert 5 <= sum(absent in selector.select_cohort(5) for _ in range(40)) <= 15


def test_cohorts_avoid_shared_hosts_and_keep_the_turns_equal():
    banks = [str(index) for index in range(600)]

    def measure_selection(list_hosts):
        selector = Selector(random.Random(0), banks, list_hosts)
        cohorts = [selector.select_cohort(60) for _ in range(200)]
        loads = [Counter(int(bank) // 10 for bank in cohort) for cohort in cohorts]
        counts = Counter(bank for cohort in cohorts for bank in cohort)
        assert len(counts) == len(banks)
        assert max(counts.values()) - min(counts.values()) <= 2 * TENURE_ROUND_COUNT
        return sum(count * (count - 1) for load in loads for count in load.values())

    assert measure_selection(lambda bank: [1 + int(bank) // 10]) < 0.7 * measure_selection(lambda bank: [0])


def test_fractional_turnover_is_not_rounded_up_for_each_upcoming_round():
    selector = create_selector(50)
    rounds = [(set(selector.select_cohort(6)), set(selector.upcoming_banks)) for _ in range(100)]
    assert {len(upcoming) for _, upcoming in rounds[10:]} == {4}
    for (previous, upcoming), (cohort, _) in pairwise(rounds[10:]):
        assert cohort - previous <= upcoming


def test_fewer_banks_are_upcoming_once_the_cohort_has_shrunk():
    selector = Selector(random.Random(0), map(str, range(1000)))
    selector.select_cohort(200)
    selector.select_cohort(50)
    assert len(selector.upcoming_banks) == 30
