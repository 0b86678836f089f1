"""The statistics with which an evaluation compares models, through the codec."""

import numpy as np
import pytest

from fallowmere.bilevel.default.evaluation import NO_LOSSES, RowLosses, compute_tempered_losses
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.stages.evaluation import ACCEPTANCE_QUANTILE, INTERVAL_QUANTILE
from fallowmere.stages.paired_losses import (
    MAX_DIFFERENCE,
    PRIOR_FRAUD_COUNT,
    PairedLosses,
    create_loss_segments,
    report_losses,
    summarize_losses,
    weigh_checkpoints,
)

LAYOUT = UploadLayout(create_loss_segments(1), 0)
FRAUD_COUNTS = (1, 3, 8, 15, 40, 90, 300)


def create_upload(rng, fraud_count, mean_difference=0.0, weight=1.0):
    is_fraud = np.arange(9 * fraud_count) < fraud_count
    differences = np.where(is_fraud, mean_difference, 0) + rng.normal(0, np.where(is_fraud, 0.2, 0.03))
    losses = rng.exponential(size=len(is_fraud))
    return report_losses(RowLosses(losses, is_fraud), [RowLosses(losses + differences, is_fraud)], weight)


def summarize_uploads(uploads):
    total = IntegerSum(LAYOUT)
    for seed, upload in enumerate(uploads):
        total.add_payload(encode_payload(LAYOUT, upload, seed))
    return summarize_losses(total.decode(), 1)


def draw_summaries(mean_difference, count=300):
    rng = np.random.default_rng(0)
    return [
        summarize_uploads(create_upload(rng, item, mean_difference) for item in FRAUD_COUNTS)
        for _ in range(count)
    ]


@pytest.mark.parametrize(("mean_difference", "low", "high"), [(0, 0.005, 0.06), (-0.06, 0.9, 1)])
def test_acceptance_rate_is_low_only_for_an_equal_model(mean_difference, low, high):
    is_accepted = [
        item.differences[0] + ACCEPTANCE_QUANTILE * item.standard_errors[0] < 0
        for item in draw_summaries(mean_difference)
    ]
    assert low <= np.mean(is_accepted) <= high


def test_interval_covers_the_expected_total():
    counts = np.array(FRAUD_COUNTS)
    expected = -0.02 * np.sum(counts / np.sqrt(counts + PRIOR_FRAUD_COUNT))
    is_covered = [
        abs(item.differences[0] - expected) < INTERVAL_QUANTILE * item.standard_errors[0]
        for item in draw_summaries(-0.02)
    ]
    assert 0.93 < np.mean(is_covered) < 0.995


def test_one_bank_has_a_bounded_effect():
    honest = [create_upload(np.random.default_rng(seed), 100, 0.1) for seed in range(5)]
    dishonest = {name: np.full(1, -1e9, np.float32) for name in honest[0]}
    before, after = summarize_uploads(honest), summarize_uploads([*honest, dishonest])
    assert after.differences[0] == pytest.approx(before.differences[0] - MAX_DIFFERENCE, abs=0.02)
    assert after.differences[0] > 0


def test_bank_without_frauds_or_with_wrong_labels_adds_nothing():
    uploads = (
        report_losses(NO_LOSSES, [NO_LOSSES], 1),
        create_upload(np.random.default_rng(0), 50, 1, weight=0),
    )
    assert not any(values.any() for upload in uploads for values in upload.values())


def test_upload_states_only_a_lower_bound_of_the_fraud_count():
    rng = np.random.default_rng(0)
    summary = summarize_uploads(create_upload(rng, count) for count in (3, 25, 400))
    assert (summary.bank_count, summary.fraud_count) == (3, 3 + 20 + 20)


def test_checkpoints_are_averaged_unless_the_losses_tell_them_apart():
    def compute_weights(*differences, bank_count=5):
        return weigh_checkpoints(
            [10, 20, 30, 40], PairedLosses(bank_count, 99, np.array(differences), np.ones(3))
        )

    np.testing.assert_allclose(compute_weights(0, 0, 0), np.array([1, 2, 2, 1]) / 6, atol=0.01)
    assert compute_weights(0, -10, 0)[1] > 0.999
    assert compute_weights(3000, 2000, 10)[3] > 0.999
    assert compute_weights(0, -20, 0, bank_count=100) == pytest.approx(compute_weights(0, -1, 0))


def test_overconfidence_alone_does_not_raise_the_loss():
    rng = np.random.default_rng(0)
    logits = rng.normal(0, 1.5, 20_000).astype(np.float32)
    is_fraud, weights = rng.logistic(size=len(logits)) < logits, np.ones_like(logits)
    calibrated, overconfident, reordered = (
        compute_tempered_losses(item, is_fraud, weights).losses.mean()
        for item in (logits, 2 * logits, logits + rng.normal(0, 1, len(logits)))
    )
    assert overconfident == pytest.approx(calibrated, rel=1e-3)
    assert reordered > 1.05 * calibrated


def test_far_worse_model_is_no_less_significant_than_a_worse_one():
    def compute_quantile(factor):
        is_fraud = np.arange(900) < 100
        differences = factor * (np.random.default_rng(0).normal(0, 0.5, 900) + 0.5) * is_fraud
        upload = report_losses(RowLosses(0 * differences, is_fraud), [RowLosses(differences, is_fraud)], 1)
        losses = summarize_uploads([upload])
        return losses.differences[0] / losses.standard_errors[0]

    assert compute_quantile(5) == pytest.approx(compute_quantile(0.2), rel=0.05)
