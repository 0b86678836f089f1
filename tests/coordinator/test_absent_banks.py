"""Which banks of its parent or baseline a run lacks, according to the commit records."""

import asyncio
import random
from types import SimpleNamespace

import numpy as np
import pytest

from fallowmere.coordinator.absent_banks import MAX_ANCESTOR_COUNT, AbsenceCheck
from fallowmere.coordinator.committer import Committer
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.selection import Selector
from fallowmere.serial_numbers import EPOCH_SECONDS, encode_cutoff
from fallowmere.stages.states import EVALUATION_ROUNDS_METRIC, AbsentBanks
from fallowmere.training.state import RoundResult
from tests.runs.states import create_service_with_version, describe_parent_gain
from tests.support.records import create_record

ROUND_COUNT = 9  # That of each version of `StoredService`.
RECORD_TIME = EPOCH_SECONDS + 1000
KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


class History:
    """A service whose first version has the banks `cohort` in each round, or else `cohorts`."""

    def __init__(self, cohort="abc", cohorts=None):
        self.service, self.revoked_serials = create_service_with_version(), []
        self._cohorts = {"first": cohorts or [cohort] * ROUND_COUNT}

    def start_run(self, cohorts, **fields):
        self.run = self.service.submit_run(**fields)
        self._cohorts[self.run] = cohorts
        return AbsenceCheck(self.run, lambda: self.service.state, self.get_record, self.read_revoked_serials)

    def count_absent_banks(self, cohorts, parent="current"):
        """Return the result for a new run whose training rounds have `cohorts`."""
        check = self.start_run(cohorts, parent=parent)
        head, last = (asyncio.run(self.get_record(self.run, len(cohorts) - offset)) for offset in (1, 0))
        return asyncio.run(check.count_absent_banks(head, last.contributions))

    async def get_record(self, stream, number):
        names = self._cohorts[stream][number - 1] if number else ()
        if names is None:
            raise RefusalError(Reason.NOT_FOUND, "the record is damaged")
        contributions = tuple(Contribution(name, "", 0) for name in names)
        return create_record(
            None, 1, "", run_id=stream, round=number, contributions=contributions, time=RECORD_TIME
        )

    async def read_revoked_serials(self):
        return self.revoked_serials


@pytest.mark.parametrize(
    ("cohorts", "expected"),
    [
        (["bcd"] * 9, AbsentBanks(1, 0)),
        (["abcd"] * 5 + ["bcd"] * 15, AbsentBanks(1, 0)),
        (["abcd"] * 9, None),
        (["ab", "bc", "ca"] * 3, None),
        (["bcd"] * 5 + ["abcd"] * 15, None),
        (["b", "c"], None),
        (["abc"] * 12 + ["bc"] * 10 + ["abc"] * 22, AbsentBanks(1, 0)),
        (["bc"] * 28 + ["abc"] * 16, AbsentBanks(1, 0)),
        (["abc"] * 20 + ["bc"] * 5 + ["abc"] * 19, None),
    ],
    ids=[
        "replaced",
        "stopped",
        "added",
        "dropouts",
        "late",
        "too short",
        "interrupted",
        "returned",
        "briefly down",
    ],
)
def test_new_bank_does_not_hide_an_absent_one(cohorts, expected):
    assert History().count_absent_banks(cohorts) == expected


def test_bank_that_was_as_slow_in_the_parent_is_not_absent():
    cohorts = ["abc", "bc", "bc"]
    assert History(cohorts=cohorts * 3).count_absent_banks(cohorts * 14) is None
    assert History().count_absent_banks(cohorts * 14) == AbsentBanks(1, 0)


@pytest.mark.parametrize("dropout_rate", [0.05, 0.3])
def test_random_dropouts_are_rarely_taken_for_an_absence(dropout_rate):
    rng, names = np.random.default_rng(0), np.array([f"bank-{index}" for index in range(20)])
    results = [
        History(names.tolist()).count_absent_banks(
            [names[rng.random(len(names)) > dropout_rate].tolist() for _ in range(44)]
        )
        for _ in range(50)
    ]
    assert results.count(None) >= 44


def select_cohorts(names, cohort_size, round_count, seed, absent_name=None):
    selector = Selector(random.Random(seed), names)
    return [selector.select_cohort(cohort_size, lambda name: name != absent_name) for _ in range(round_count)]


@pytest.mark.parametrize(("bank_count", "cohort_size"), [(6, 5), (14, 4), (30, 20), (70, 60), (600, 60)])
def test_bank_that_waits_for_its_turn_is_not_absent(bank_count, cohort_size):
    names = [f"bank-{index}" for index in range(bank_count)]
    for round_count in (*range(2, 50, 3), 70, 100):
        cohorts = select_cohorts(names, cohort_size, round_count, seed=round_count)
        assert History(names).count_absent_banks(cohorts) is None, round_count


@pytest.mark.parametrize(
    ("bank_count", "cohort_size", "round_count"),
    [(6, 4, 40), (14, 4, 100), (14, 4, 24), (60, 12, 35), (4, 4, 6)],
)
def test_absent_bank_is_found_among_rotating_ones(bank_count, cohort_size, round_count):
    names = [f"bank-{index}" for index in range(bank_count)]
    cohorts = select_cohorts([*names, "new"], cohort_size, round_count, 0, absent_name=names[0])
    assert History(names).count_absent_banks(cohorts) == AbsentBanks(1, 0)


def test_new_banks_do_not_hide_a_quarter_of_a_large_consortium():
    names = [f"bank-{index}" for index in range(750)]
    cohorts = select_cohorts(names[150:], 60, 80, seed=0)
    assert History(names[:600]).count_absent_banks(cohorts) == AbsentBanks(150, 0)


@KNOWN_ISSUE
def test_bank_that_stops_after_its_first_tenure_is_found_in_a_small_cohort():
    names = [f"bank-{index}" for index in range(14)]
    first = select_cohorts(names, 4, 5, seed=0)
    cohorts = first + select_cohorts(names, 4, 35, seed=1, absent_name=first[0][0])
    assert History(names).count_absent_banks(cohorts) == AbsentBanks(1, 0)


def test_damaged_records_are_skipped():
    history = History(cohorts=["abc", None, "abc"] * 3)
    assert history.count_absent_banks(["bcd"] * 4 + [None] + ["bcd"] * 4) == AbsentBanks(1, 0)


def test_cold_start_lacks_the_bank_of_its_baseline():
    assert History().count_absent_banks(["bcd"] * 9, parent=None) == AbsentBanks(0, 1)


@pytest.mark.parametrize(("absent_count", "expected"), [(30, None), (130, AbsentBanks(130, 0))])
def test_large_consortium_may_lose_a_fifth_of_its_banks_during_a_run(absent_count, expected):
    names = [f"bank-{index}" for index in range(600)]
    assert History(names).count_absent_banks([names] * 5 + [names[absent_count:]] * 15) == expected


@pytest.mark.parametrize(("offset_seconds", "expected"), [(60, None), (-60, AbsentBanks(1, 0))])
def test_bank_has_left_if_it_was_revoked_after_its_last_contribution(offset_seconds, expected):
    history = History()
    history.revoked_serials.append(encode_cutoff("a", RECORD_TIME + offset_seconds))
    assert history.count_absent_banks(["bcd"] * 9) == expected


@pytest.mark.parametrize(
    ("first_cohort", "round_count"),
    [("bcd", ROUND_COUNT), ("abcd", 24), pytest.param("abcd", ROUND_COUNT, marks=KNOWN_ISSUE)],
    ids=["absent", "leaves early", "leaves a short run early"],
)
def test_bank_has_left_after_seven_runs(first_cohort, round_count):
    history = History()
    cohorts = [first_cohort] + ["bcd"] * (round_count - 1)
    for _ in range(MAX_ANCESTOR_COUNT):
        assert history.count_absent_banks(cohorts) == AbsentBanks(1, 0)
        history.service.finish_run(history.run, describe_parent_gain(0))
    assert history.count_absent_banks(cohorts) is None


def test_committer_merges_the_last_training_round_with_the_absent_banks():
    history = History()
    check = history.start_run(["bcd"] * 9, parent="current")
    head, last = (asyncio.run(history.get_record(history.run, number)) for number in (8, 9))

    def merge_round(state, total, contributor_count, absent_banks=None):
        metrics = {EVALUATION_ROUNDS_METRIC: 4.0}
        return RoundResult(repr(absent_banks).encode(), True, b"view", (), {}, head.layout, metrics)

    policy = SimpleNamespace(job="job", quorum=1, bank_count=3, is_final_round=lambda *_: False)
    trainer, log = SimpleNamespace(merge_round=merge_round), SimpleNamespace(epoch=1)
    committer = Committer(policy, trainer, None, log, absence_check=check)
    seal = SimpleNamespace(attempt=0, contributions=last.contributions)
    merged = asyncio.run(committer.merge_round(head, seal, None))
    assert merged.result.state == repr(AbsentBanks(1, 0)).encode()
