"""The definitions that every reported figure rests on."""

import pytest

from benchmarks.learning.comparison import ALGORITHMS, SeedResults, format_speedup, list_methods, list_runs
from benchmarks.learning.runs import Checkpoint, list_evaluated_rounds
from benchmarks.learning.storage import REFERENCE_BANK_COUNT, Dataset
from benchmarks.learning.usefulness import UsefulnessCriteria, compute_hours, compute_share_worse
from fallowmere.bilevel.registry import parse_options
from fallowmere.training.quality import BankQuality, Quality


def create_checkpoint(total_bytes, average_precision):
    return Checkpoint(0, 0, total_bytes, total_bytes, 0.0, Quality({}, average_precision))


@pytest.mark.parametrize(
    ("average_precision", "total_bytes", "expected"),
    [
        (0.25, 50, False),  # Closes 75% of the gap.
        (0.27, 50, True),
        (0.27, 100, False),  # A baseline is better at equal bytes.
        (0.27, 200, False),  # That baseline has overfitted since, but it could have stopped.
        (0.29, 200, True),
    ],
)
def test_useful_needs_both_conditions(average_precision, total_bytes, expected):
    baselines = [create_checkpoint(50, 0.2), create_checkpoint(100, 0.28), create_checkpoint(200, 0.22)]
    assert UsefulnessCriteria(0.1, 0.3, baselines).is_useful(average_precision, total_bytes) == expected


def test_hours_are_the_greater_of_wall_time_and_budget_time():
    assert compute_hours(1800, 80_000_000, 5_200_000) == 2
    assert compute_hours(3 * 3600, 80_000_000, 5_200_000) == 3
    assert compute_hours(0, 20_000_000, 2_600_000) == 1


def test_share_worse_compares_each_bank_with_itself():
    def create_quality(**precisions):
        return Quality({name: BankQuality(value, 0, 0, 0) for name, value in precisions.items()})

    assert compute_share_worse(create_quality(b=0.4, a=0.2), create_quality(a=0.1, b=0.5)) == 0.5


def test_evaluated_rounds_end_at_round_count():
    assert list_evaluated_rounds(77) == (5, 10, 15, 20, 25, 30, 35, 40, 45, 50, 60, 70, 77)


@pytest.mark.parametrize("method", list_methods(*ALGORITHMS), ids=str)
def test_every_pass_over_the_banks_ends_with_an_evaluation(method):
    for run in list_runs(Dataset(), method):
        parse_options(method.algorithm, "global", run.settings.options)
        counts = [round_count * run.cohort_size for round_count in run.evaluated_rounds]
        passes = range(REFERENCE_BANK_COUNT, counts[-1] + 1, REFERENCE_BANK_COUNT)
        assert {count for count in passes if count >= counts[0]} <= set(counts)


@pytest.mark.parametrize(
    ("default_precision", "baselines", "expected"),
    [
        (0.3, ["slow"], "4.0"),
        (0.3, ["slow", "fast"], "1.5"),
        (0.3, ["slow", "stopped"], ">3.0"),  # It might have become useful just after its run ended.
        (0.2, ["fast"], "-"),
    ],
)
def test_speedup_is_against_the_cheapest_baseline(default_precision, baselines, expected):
    checkpoints = {
        "default": [create_checkpoint(50, 0.1), create_checkpoint(100, default_precision)],
        "fast": [create_checkpoint(150, 0.3), create_checkpoint(300, 0.3)],
        "slow": [create_checkpoint(100, 0.2), create_checkpoint(400, 0.3)],
        "stopped": [create_checkpoint(100, 0.2), create_checkpoint(300, 0.2)],
    }
    results = SeedResults(None, UsefulnessCriteria(0.1, 0.3, []), 1, [], checkpoints)
    speedup = format_speedup(results, "default", baselines, SeedResults.is_useful)
    assert speedup == expected
