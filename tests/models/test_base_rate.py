"""Trusted tables that are enriched, selected or small, and the interval of a bank's fraud rate."""

import numpy as np
import pytest

from fallowmere.bilevel.registry import complete_options
from fallowmere.models.base_rate import LogitHistogram, estimate_enrichment, estimate_rate_interval
from fallowmere.models.logistic import apply_sigmoid
from tests.models.test_fraud_model import score_test_rows
from tests.support.frame_banks import read_test_column, write_banks
from tests.support.synthetic_banks import run_simulator


def draw_rows(rng, row_count, shift=0.0, enrichment=1.0):
    """Return logits, and labels whose logits are higher by `shift`, with `enrichment` times the frauds."""
    logits = (-5 + 2 * rng.standard_normal(round(row_count * enrichment))).astype(np.float32)
    labels = rng.random(len(logits)) < apply_sigmoid(logits + shift)
    is_kept = labels | (rng.random(len(logits)) < 1 / enrichment)
    return logits[is_kept], labels[is_kept]


def estimate_from_draw(rng, row_count, **arguments):
    logits, labels = draw_rows(rng, row_count, **arguments)
    trusted, population = map(LogitHistogram.from_logits, (logits, draw_rows(rng, 10_000)[0]))
    enrichment = estimate_enrichment(trusted, labels.sum(), population, 0)
    return enrichment.log_factor if enrichment.share else 0


@pytest.mark.parametrize("row_count", [5, 30, 300, 3000])
@pytest.mark.parametrize("shift", [-1, 0, 0.7])
def test_representative_table_is_rarely_taken_for_enriched(row_count, shift):
    rng = np.random.default_rng(row_count)
    assert np.mean([estimate_from_draw(rng, row_count, shift=shift) > 0 for _ in range(100)]) <= 0.05


def test_enrichment_is_told_from_missed_labels():
    rng = np.random.default_rng(0)
    for factor in (5, 30):
        assert estimate_from_draw(rng, 2000, enrichment=factor) == pytest.approx(np.log(factor), abs=0.4)
    assert estimate_from_draw(rng, 2000, shift=np.log(5)) == 0


@pytest.mark.parametrize(
    ("sampling", "algorithm", "head"),
    [("by_label", "default", "local"), ("by_label", "fedadam", "global"), ("by_amount", "default", "global")],
)
def test_unrepresentative_trusted_table_gives_the_rate_of_the_population(tmp_path, sampling, algorithm, head):
    def create_columns(rng, table_name, row_count):
        amounts = rng.standard_normal(row_count)
        probabilities = apply_sigmoid(-4.8 + 1.8 * amounts)
        labels = rng.random(row_count) < probabilities
        is_kept = labels | (rng.random(row_count) < 0.04) if sampling == "by_label" else amounts > 1.2
        columns = {"amount": amounts, "probability": probabilities, "label": labels}
        return {name: values[is_kept | (table_name != "validation")] for name, values in columns.items()}

    directory = write_banks(tmp_path / "data", create_columns, (30_000, 15_000, 5000), numeric=("amount",))
    options = complete_options(algorithm, {}, round_count=40, bank_count=3)
    simulator = run_simulator(directory, 40, algorithm=algorithm, head=head, options=options)
    _, scores = score_test_rows(simulator, directory, "bank-0")
    assert 0.7 < scores.sum() / read_test_column(directory, "probability").sum() < 1.4


def measure_threefold_excess(tmp_path, intercept, slope, is_enriched, trusted_row_count):
    """Return predicted over actual frauds, if the trusted table is enriched or the labels miss frauds."""

    def create_columns(rng, table_name, row_count):
        amounts = rng.standard_normal(row_count)
        probabilities = apply_sigmoid(intercept + slope * amounts)
        labels, is_sampled = rng.random(row_count) < probabilities, rng.random(row_count) < 1 / 3
        is_kept = np.ones(row_count, bool)
        if table_name == "validation":
            is_kept = is_sampled | labels & is_enriched
        elif table_name == "train" and not is_enriched:
            labels &= is_sampled
        columns = {"amount": amounts, "probability": probabilities, "label": labels}
        return {name: values[is_kept] for name, values in columns.items()}

    directory = write_banks(
        tmp_path / "data", create_columns, (30_000, 3 * trusted_row_count, 5000), numeric=("amount",)
    )
    _, scores = score_test_rows(run_simulator(directory, 40), directory, "bank-0")
    return scores.sum() / read_test_column(directory, "probability").sum()


@pytest.mark.parametrize(("intercept", "slope"), [(-4, 1), (-6.3, 1.8)])
@pytest.mark.parametrize("is_enriched", [True, False])
def test_threefold_enrichment_is_told_from_missed_labels(tmp_path, intercept, slope, is_enriched):
    assert 0.6 < measure_threefold_excess(tmp_path, intercept, slope, is_enriched, 10_000) < 1.4


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/enriched-trusted-table.md")
def test_threefold_enrichment_with_25_trusted_frauds_gives_the_right_rate(tmp_path, caplog):
    ratio = measure_threefold_excess(tmp_path, -6.3, 1.8, True, 3000)
    if "enriched with frauds" not in caplog.text:
        pytest.fail("the bank was not told the cause")
    assert ratio < 1.4


def test_enrichment_that_the_features_cannot_show_is_named_and_widens_the_interval():
    scores, labels = np.full(3000, 0.03, np.float32), np.arange(3000) < 90
    interval = estimate_rate_interval(scores, labels, scores, label_rate=0.009)
    assert "enriched with frauds or the training labels miss them" in interval.enrichment.describe_effect()
    assert not interval.is_calibrated
    assert interval.low < 0.01 < 0.03 < interval.high


@pytest.mark.parametrize(("row_count", "max_ratio"), [(100, 9), (5000, 1.5)])
def test_interval_covers_the_fraud_rate(row_count, max_ratio):
    rng = np.random.default_rng(0)
    population, is_covered, ratios = draw_rows(rng, 10_000)[0], [], []
    for shift in rng.normal(0, 0.6, 200):
        logits, labels = draw_rows(rng, row_count, shift)
        interval = estimate_rate_interval(apply_sigmoid(logits), labels, apply_sigmoid(population))
        is_covered.append(interval.low < apply_sigmoid(population + shift).mean() < interval.high)
        ratios.append(interval.high / interval.low)
        assert interval.is_calibrated == (labels.sum() >= 10 and not interval.enrichment.describe_effect())
    assert np.mean(is_covered) > 0.9
    assert np.quantile(ratios, 0.1) < max_ratio


def test_bank_without_trusted_rows_is_uncalibrated():
    empty = np.zeros(0, np.float32)
    interval = estimate_rate_interval(empty, empty, np.full(100, 0.01, np.float32))
    assert not interval.is_calibrated
    assert interval.low < interval.rate / 3 < interval.rate * 3 < interval.high


@pytest.mark.parametrize("is_enriched", [True, False])
def test_twofold_excess_with_weak_features_is_not_called_calibrated(is_enriched):
    """An enriched table beside complete labels looks like a random one beside labels that miss half."""
    rng = np.random.default_rng(0)
    for _ in range(10):
        logits, population = (
            (-4 + 0.3 * rng.standard_normal(count)).astype(np.float32) for count in (6000, 9000)
        )
        labels = rng.random(len(logits)) < (1 if is_enriched else 2) * apply_sigmoid(logits)
        is_kept = (rng.random(len(logits)) < 0.5) | labels & is_enriched
        label_rate = float(apply_sigmoid(population).mean())
        trusted_scores, scores = (2 * apply_sigmoid(part) for part in (logits[is_kept], population))
        interval = estimate_rate_interval(trusted_scores, labels[is_kept], scores, label_rate)
        assert not interval.is_calibrated
        assert (
            "enriched with frauds or the training labels miss them" in interval.enrichment.describe_effect()
        )
        assert interval.low < label_rate < 2 * label_rate < interval.high
