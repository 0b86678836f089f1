"""Banks of one group are selected together, so cohort lists cannot separate them."""

import random
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.codec.mask_plan import MaskPlan
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.groups import GroupSelector, assign_groups, choose_group_size, split_groups
from fallowmere.protocol.selection import Selector
from fallowmere.protocol.settings import BudgetSettings, RoundSettings, resolve_policy
from tests.protocol.script import LAYOUT, RUN, STEP_SECONDS, Script

GROUPED_LAYOUT = replace(LAYOUT, masking=MaskPlan((), (), max_contributor_count=60))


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
    for cohort_size in (15, 30, 60):
        parts = zip(split_groups(groups, cohort_size), split_groups(extended, cohort_size), strict=False)
        assert all(set(new).intersection(list_banks(60)) == set(old) for old, new in parts)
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


@pytest.mark.parametrize(
    ("cohort_size", "expected_size"), [(14, None), (15, 3), (30, 6), (60, 12), (200, 12)]
)
def test_smaller_cohorts_use_parts_of_the_stored_groups(cohort_size, expected_size):
    groups = assign_groups((), list_banks(240), 12, random.Random(0))
    parts = split_groups(groups, cohort_size)
    assert {len(part) for part in parts} == ({expected_size} if expected_size else set())
    assert all(any(set(part) <= set(group) for group in groups) for part in parts)


def start_grouped_run(present_banks, layout=GROUPED_LAYOUT):
    groups = assign_groups((), list_banks(120), 12, random.Random(0))
    script = Script(layout, groups=groups, bank_count=120, cohort_size=30, quorum=18)
    script.connect(present_banks)
    return script, split_groups(groups, 30)


def run_round(script, dropout_rate=0.0, rng=None):
    """Return the merged banks. A bank that drops out declines."""
    while script.seal is None:
        script.advance(STEP_SECONDS)
        for bank in script.list_assigned_banks():
            if dropout_rate and rng.random() < dropout_rate:
                script.get_core(bank).decline(RUN, bank)
            else:
                script.upload([bank])
    banks = {entry.bank for entry in script.seal.contributions}
    script.commit()
    return banks


def test_masked_run_merges_whole_groups_also_after_a_failover():
    script, groups = start_grouped_run(list_banks(120))
    cohorts = [run_round(script) for _ in range(10)]
    script.elect_leader()
    cohorts += [run_round(script) for _ in range(30)]
    assert all(set(group) <= cohort or cohort.isdisjoint(group) for group in groups for cohort in cohorts)
    assert {len(cohort) for cohort in cohorts} == {30} and len(set().union(*cohorts)) == 120


@pytest.mark.parametrize("present_count", [18, 40])
def test_groups_with_absent_banks_still_fill_the_cohort(present_count):
    script, _ = start_grouped_run(list_banks(present_count))
    assert min(len(run_round(script)) for _ in range(20)) >= min(present_count, 27)


def test_banks_that_connect_late_or_are_in_no_stored_group_complete_the_quorum():
    script, _ = start_grouped_run(list_banks(18))
    script.advance()
    for bank in list_banks(10):
        script.get_core(bank).remove_candidate(RUN, bank)
    script.connect([*list_banks(23)[18:], *(f"new-{index}" for index in range(5))])
    assert (len(run_round(script)), script.head.attempt) == (18, 0)


def test_groups_cost_no_contributions_and_no_time_at_30_percent_dropout():
    results = []
    for layout in (LAYOUT, GROUPED_LAYOUT):
        script, rng = start_grouped_run(list_banks(120), layout)[0], random.Random(0)
        results.append((sum(len(run_round(script, 0.3, rng)) for _ in range(60)), script.now))
    (plain_count, plain_seconds), (grouped_count, grouped_seconds) = results
    assert grouped_count >= 0.95 * plain_count and grouped_seconds <= 1.05 * plain_seconds


def test_default_cohort_merges_each_of_5000_banks_within_100_rounds():
    banks, rng, merged = list_banks(5000), random.Random(0), set()
    policy = resolve_policy(RoundSettings(), BudgetSettings(), job="job", bank_count=len(banks))
    planner = CohortPlanner(policy, rng, (), assign_groups((), banks, 12, rng))
    for round_number in range(1, 101):
        merged.update(planner.select_first_banks(round_number, lambda bank: True))
    assert merged == set(banks)


def test_cohort_keeps_its_groups_and_staggered_tenures_while_the_banks_connect():
    banks, rng = list_banks(600), random.Random(0)
    selector = GroupSelector(rng, assign_groups((), banks, 12, rng))
    cohorts, upcoming_counts = [], []
    for connected_count in (60, 300, *(8 * [600])):
        cohorts.append(set(selector.select_cohort(60, set(banks[:connected_count]).__contains__)))
        upcoming_counts.append(len(selector.upcoming_banks))
    assert cohorts[2].intersection(banks[:300]) <= cohorts[1]
    assert all(len(later - earlier) <= 36 for earlier, later in pairwise(cohorts[2:]))
    assert max(upcoming_counts) <= 72
