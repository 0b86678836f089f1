"""The adaptation of norm limits."""

import numpy as np
import pytest

from fallowmere.codec.layout import BUCKET_COUNT, Segment
from fallowmere.codec.norm_limits import INITIAL_LIMIT, assess_segment
from fallowmere.codec.payload import get_bucket


def assess(limit, norms, is_new=False, bits=1):
    histogram = np.bincount([get_bucket(norm) for norm in norms], minlength=BUCKET_COUNT)
    return assess_segment(Segment("x", 4096, bits, limit, is_calibrating=is_new), histogram)


@pytest.mark.parametrize("scale", [1e-9, 0.01, 1, 1e9])
def test_limit_fits_any_scale_after_one_round(scale):
    norms = scale * np.random.default_rng(0).lognormal(sigma=0.5, size=30)
    second = assess(assess(INITIAL_LIMIT, norms, is_new=True).norm_limit, norms)
    assert second.is_usable
    assert second.clipped_count <= 3
    assert second.norm_limit < 1.5 * norms.max()


@pytest.mark.parametrize("scale", [1e-7, 1e-3, 1, 1e4])
def test_first_round_is_usable_at_any_ordinary_scale(scale):
    assert assess(INITIAL_LIMIT, scale * np.random.default_rng(0).lognormal(size=30), is_new=True).is_usable


@pytest.mark.parametrize("bank_count", [2, 3, 30])
@pytest.mark.parametrize("reported_norm", [0, 1e-15, 1e30])
def test_one_bank_neither_inflates_the_limit_nor_blocks_rounds(bank_count, reported_norm):
    limit = 1.0
    usable_count = 0
    for _ in range(100):
        assessment = assess(limit, [reported_norm] + [1.0] * (bank_count - 1))
        limit = assessment.norm_limit
        usable_count += assessment.is_usable
        assert limit <= 1.0
    # Of two banks, neither is a majority.
    assert usable_count == 100 or bank_count == 2


def test_outlier_under_a_loose_limit_is_not_applied():
    assessment = assess(16.0, [0.01] * 29 + [0.2], is_new=True)
    assert not assessment.is_usable
    assert assessment.norm_limit < 0.015


@pytest.mark.parametrize(("bits", "is_usable"), [(1, True), (32, False)])
def test_mostly_clipped_updates_are_applied_but_statistics_are_not(bits, is_usable):
    assessment = assess(1.0, [100.0] * 30, bits=bits)
    assert assessment.is_usable == is_usable
    assert assessment.norm_limit >= 100


def test_cyclic_and_heavy_tailed_norms_lose_no_round():
    rng = np.random.default_rng(0)
    limit, clipped_count = INITIAL_LIMIT, 0
    for index in range(300):
        norms = 0.3 ** (index % 5) * rng.lognormal(sigma=1, size=30) * (rng.random(30) < 0.7)
        assessment = assess(limit, norms, is_new=index == 0)
        assert assessment.is_usable
        limit, clipped_count = assessment.norm_limit, clipped_count + assessment.clipped_count
    assert clipped_count < 0.05 * 300 * 30


def test_single_report_among_zeros_does_not_move_the_limit():
    assert assess(2.0, [0, 0, 1e9]).norm_limit == 2.0
    assert not assess(2.0**16, [0, 0, 1e9], is_new=True).is_usable
