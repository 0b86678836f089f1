"""Trusted tables that are enriched, selected or small, and the interval of a bank's fraud rate."""

import numpy as np
import pytest

from fallowmere.bilevel.registry import complete_options
from fallowmere.models.base_rate import LogitHistogram, estimate_enrichment, estimate_rate_interval
from fallowmere.models.stratified import apply_sigmoid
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
    return estimate_enrichment(trusted, labels.sum(), population, 0)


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


@pytest.mark.parametrize(("row_count", "max_ratio"), [(100, 9), (5000, 1.5)])
def test_interval_covers_the_fraud_rate(row_count, max_ratio):
    rng = np.random.default_rng(0)
    population, is_covered, ratios = draw_rows(rng, 10_000)[0], [], []
    for shift in rng.normal(0, 0.6, 200):
        logits, labels = draw_rows(rng, row_count, shift)
        interval = estimate_rate_interval(apply_sigmoid(logits), labels, apply_sigmoid(population))
        is_covered.append(interval.low < apply_sigmoid(population + shift).mean() < interval.high)
        ratios.append(interval.high / interval.low)
        assert interval.is_calibrated == (labels.sum() >= 10 and interval.enrichment == 1)
    assert np.mean(is_covered) > 0.9
    assert np.quantile(ratios, 0.1) < max_ratio


def test_bank_without_trusted_rows_is_uncalibrated():
    empty = np.zeros(0, np.float32)
    interval = estimate_rate_interval(empty, empty, np.full(100, 0.01, np.float32))
    assert not interval.is_calibrated
    assert interval.low < interval.rate / 3 < interval.rate * 3 < interval.high
