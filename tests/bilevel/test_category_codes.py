"""A global head must learn patterns that differ between the values of a frequent category."""

import numpy as np

from fallowmere.bilevel.default import category_codes
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.row_values import RowValues
from fallowmere.training.quality import compute_bank_quality
from tests.support.frame_banks import read_test_column, write_banks
from tests.support.synthetic_banks import run_simulator


def test_global_head_learns_a_slope_for_each_country(tmp_path):
    def create_columns(rng, table_name, row_count):
        amounts, countries = rng.standard_normal(row_count), rng.integers(8, size=row_count)
        probabilities = apply_sigmoid(-4.5 + 1.8 * amounts * (-1) ** countries)
        labels = rng.random(row_count) < probabilities
        return {"amount": amounts, "country": countries, "probability": probabilities, "label": labels}

    fields = {"numeric": ("amount",), "categorical": ("country",)}
    directory = write_banks(tmp_path / "data", create_columns, (20_000, 2000, 20_000), **fields)
    best = compute_bank_quality(*(read_test_column(directory, name) for name in ("label", "probability")))
    quality = run_simulator(directory, 20, head="global").evaluate(["bank-0"])
    assert quality.mean_average_precision > 0.85 * best.average_precision


def test_only_the_rows_with_the_most_curvature_get_distinct_codes():
    indices, embedding = np.arange(200), np.zeros((300, 4), np.float32)
    embedding[199] = 0.9
    history = RowValues(indices, np.column_stack([indices, np.ones(200)]).astype(np.float32))
    change = category_codes.add_codes(embedding.ravel(), RowValues(indices[:3], embedding[:3]), history)
    assert change.indices.tolist() == [0, 1, 2, *range(200 - category_codes.CODE_COUNT, 199)]
    assert len(np.unique(change.values[3:], axis=0)) == category_codes.CODE_COUNT - 1
