"""A column whose values have the opposite sign of the consortium's is reported, and no other."""

import numpy as np
import pytest

from fallowmere.data.checking.comparison import fit_reference
from fallowmere.data.checking.disagreements import find_disagreements
from fallowmere.data.rows import create_record_dtype
from fallowmere.data.schema import Schema

SCHEMA = Schema(numeric=("amount",), categorical=(), label="fraud", source="origin", segment="channel")
SIGNED_COLUMNS = {
    "purchases": lambda rng, count: rng.lognormal(3, 1, count).round(2),
    "debits": lambda rng, count: -rng.lognormal(3, 1, count),
    "with refunds": lambda rng, count: rng.lognormal(3, 1, count) * rng.choice([1, -1], count, p=[0.9, 0.1]),
    "half zeros": lambda rng, count: rng.lognormal(3, 1, count) * rng.integers(2, size=count),
    "half nulls": lambda rng, count: rng.exponential(5, count) * rng.choice([1, np.nan], count),
    "counts": lambda rng, count: rng.poisson(0.7, count),
    "mostly zeros": lambda rng, count: rng.lognormal(3, 1, count) * (rng.random(count) < 0.2),
    "rare fees": lambda rng, count: -rng.exponential(2, count) * (rng.random(count) < 0.08),
    "fractions near zero": lambda rng, count: rng.beta(0.1, 5, count),
}
SKEWED_COLUMNS = {
    "around its median": lambda rng, count: rng.exponential(1, count) - np.log(2),
    "around its mean": lambda rng, count: rng.gamma(2, 50, count) - 100,
    "with overdrafts": lambda rng, count: rng.lognormal(6, 1, count) - 300,
}
CENTERED_COLUMNS = SKEWED_COLUMNS | {
    "skewed and shifted": lambda rng, count: rng.exponential(1, count) - rng.uniform(0.2, 1.5),
    "heavy tails": lambda rng, count: rng.standard_t(2, count) + rng.uniform(-1, 1),
    "normal": lambda rng, count: rng.normal(size=count),
    "shifted at each bank": lambda rng, count: rng.normal(rng.uniform(0.3, 1.5), 1, count),
    "sparse changes": lambda rng, count: rng.normal(size=count) * (rng.random(count) < 0.2),
}


def create_records(values):
    records = np.zeros(len(values), create_record_dtype(SCHEMA))
    records["numeric"][:, 0] = values
    return records


def create_check(rng, draw_values):
    """Return a function from a column to its disagreement with three banks that have `draw_values`."""
    scaling = fit_reference([create_records(draw_values(rng, 3000)) for _ in range(3)], SCHEMA)
    return lambda values: find_disagreements(create_records(values), SCHEMA, scaling).get("amount", "")


@pytest.mark.parametrize("name", SIGNED_COLUMNS | SKEWED_COLUMNS)
def test_negated_column_is_reported(name):
    rng, draw_values = np.random.default_rng(0), (SIGNED_COLUMNS | SKEWED_COLUMNS)[name]
    assert "check its sign" in create_check(rng, draw_values)(-draw_values(rng, 500))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_negated_column_that_is_nearly_symmetric_is_reported():
    def draw_values(rng, count):
        return rng.normal(0.2, 1, count)

    rng = np.random.default_rng(0)
    assert "sign" in create_check(rng, draw_values)(-draw_values(rng, 2000))


@pytest.mark.parametrize("name", SIGNED_COLUMNS | CENTERED_COLUMNS)
def test_sign_of_an_unchanged_column_is_not_reported(name):
    rng, draw_values = np.random.default_rng(1), (SIGNED_COLUMNS | CENTERED_COLUMNS)[name]
    describe_column = create_check(rng, draw_values)
    assert not any(
        "sign" in describe_column(draw_values(rng, count)) for count in [5, 20, 40, 200, 1000] * 50
    )
