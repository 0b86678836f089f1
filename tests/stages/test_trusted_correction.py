"""The Newton steps on the trusted correction, for a logistic model whose error is known."""

import numpy as np
import pytest

from fallowmere.bilevel.default.evaluation import CorrectionTerms
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.stages.trusted_correction import (
    MAX_BIAS_STEP,
    create_correction_segments,
    fit_change,
    report_terms,
)

FEATURE_COUNT, SIZE, ROW_COUNT = 8, 11, 4000
HEAD = np.full(FEATURE_COUNT, 0.5, np.float32)
LAYOUT = UploadLayout(create_correction_segments(SIZE), 0)
SEGMENT_ERROR = np.eye(SIZE, dtype=np.float32)[FEATURE_COUNT]


def draw_bank(rng, error):
    """Return the inputs, the model's logits and the labels, whose true logits have `error` added."""
    segments = np.arange(SIZE - FEATURE_COUNT)[:, None] == rng.integers(4, size=ROW_COUNT)
    inputs = np.vstack([rng.standard_normal((FEATURE_COUNT, ROW_COUNT)), segments]).astype(np.float32)
    logits = HEAD @ inputs[:FEATURE_COUNT] - 4.5
    return inputs, logits, rng.random(ROW_COUNT) < apply_sigmoid(logits + error @ inputs)


def fit_correction(banks, present_share=1.0, other_uploads=()):
    change = np.zeros(SIZE, np.float32)
    for _ in range(2):
        uploads = list(other_uploads)
        for inputs, logits, labels in banks:
            scores = apply_sigmoid(logits + change @ inputs)
            terms = CorrectionTerms(
                inputs @ (scores - labels), inputs * scores * (1 - scores) @ inputs.T, 100
            )
            uploads.append(report_terms(terms, 1, LAYOUT))
        total = IntegerSum(LAYOUT)
        for seed, upload in enumerate(uploads):
            total.add_payload(encode_payload(LAYOUT, upload, seed))
        change = fit_change(total.decode(), change, HEAD, present_share)
    return change


@pytest.mark.parametrize(
    "error",
    [SEGMENT_ERROR, np.pad(0.3 * HEAD, (0, 3)), 0.3 * np.eye(SIZE)[0] - 0.3 * np.eye(SIZE)[1]],
    ids=["segment", "scale", "features"],
)
def test_error_is_recovered(error):
    rng = np.random.default_rng(0)
    change = fit_correction([draw_bank(rng, error) for _ in range(12)])
    assert np.linalg.norm(change - error) < 0.3 * np.linalg.norm(error)


def test_model_without_an_error_is_rarely_changed():
    rng = np.random.default_rng(0)
    changes = [fit_correction([draw_bank(rng, np.zeros(SIZE)) for _ in range(3)]) for _ in range(60)]
    assert np.mean([change.any() for change in changes]) < 0.02


@pytest.mark.parametrize("other_count", [0, 2, 5])
def test_one_bank_with_a_wrong_label_column_changes_nothing(other_count):
    rng = np.random.default_rng(0)
    (inputs, logits, _), *others = (draw_bank(rng, np.zeros(SIZE)) for _ in range(1 + other_count))
    assert not fit_correction([(inputs, logits, inputs[0] < -1.3), *others]).any()


def test_few_of_the_banks_move_the_correction_by_their_share():
    banks = [draw_bank(np.random.default_rng(seed), 0.6 * SEGMENT_ERROR) for seed in range(6)]
    whole, part = (fit_correction(banks, share)[FEATURE_COUNT] for share in (1, 0.2))
    assert 0.1 * whole < part < 0.3 * whole


def test_negative_curvature_of_a_dishonest_bank_gives_a_bounded_change():
    banks = [draw_bank(np.random.default_rng(seed), np.zeros(SIZE)) for seed in range(3)]
    upload = report_terms(
        CorrectionTerms(1e6 * SEGMENT_ERROR, -1e8 * np.eye(SIZE, dtype=np.float32), 1), 1, LAYOUT
    )
    assert np.abs(fit_correction(banks, other_uploads=[upload])).max() <= 2.001 * MAX_BIAS_STEP
