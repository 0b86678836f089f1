"""Banks of one group are selected together, so cohort lists cannot separate them."""

import random
from collections import Counter

import numpy as np
import pytest

from fallowmere.masking.groups import GroupSelector, assign_groups, choose_group_size
from fallowmere.protocol.selection import Selector


def list_banks(count):
    return [f"bank-{index}" for index in range(count)]


@pytest.mark.parametrize("bank_count", [1, 3, 10, 60, 61, 131])
def test_groups_partition_the_banks_and_a_whole_consortium_is_selected(bank_count):
    banks, size = list_banks(bank_count), choose_group_size(min(bank_count, 60))
    groups = assign_groups((), banks, size, random.Random(0))
    assert sorted(sum(groups, ())) == sorted(banks)
    assert min(map(len, groups)) >= min(size, bank_count)
    assert sorted(GroupSelector(random.Random(0), groups).select_cohort(bank_count)) == sorted(banks)


@pytest.mark.parametrize("added_count", [0, 1, 11, 12, 30])
def test_no_bank_changes_its_group(added_count):
    groups = assign_groups((), list_banks(60), 12, random.Random(0))
    extended = assign_groups(groups, list_banks(60 + added_count)[5:], 12, random.Random(1))
    assert all(new[: len(old)] == old for old, new in zip(groups, extended, strict=False))
    assert len(sum(extended, ())) == 60 + added_count and min(map(len, extended)) >= 12


def test_cohort_lists_have_the_rank_of_the_groups_and_are_fair():
    banks = list_banks(240)
    groups = assign_groups((), banks, choose_group_size(60), random.Random(0))
    ranks = []
    for selector in (Selector(random.Random(0), banks), GroupSelector(random.Random(0), groups)):
        cohorts = [set(selector.select_cohort(60)) for _ in range(200)]
        ranks.append(np.linalg.matrix_rank([[float(bank in cohort) for bank in banks] for cohort in cohorts]))
    assert ranks[0] > 150 and ranks[1] == len(groups)
    counts = Counter(bank for cohort in cohorts for bank in cohort)
    assert set(map(len, cohorts)) == {60} and max(counts.values()) - min(counts.values()) <= 10


def test_top_up_adds_whole_groups_without_their_unavailable_banks():
    groups = assign_groups((), list_banks(120), 12, random.Random(0))
    absent = {group[0] for group in groups}
    selector = GroupSelector(random.Random(0), groups)
    cohort = selector.select_cohort(60, lambda bank: bank not in absent)
    upcoming = selector.upcoming_banks
    added = selector.extend_cohort(3, lambda bank: bank not in absent)
    assert len(cohort) == 55 and not set(added) & set(cohort)
    assert tuple(added) == upcoming[1:12]
