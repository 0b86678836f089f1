"""Training reads no held-out row of one table through its copy in the other."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import SPLIT_VERSION, create_identity_scaling
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT, draw_noisy_rows
from fallowmere.models.fraud.trusted import MAX_CLASS_ROW_COUNT, TrustedSample
from tests.data.test_stable_splits import ID_SCHEMA, ROW_COUNT, SCHEMA, create_columns

KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def open_bank(directory, schema, train, validation):
    for name, columns in (("train", train), ("validation", validation)):
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
    scaling = replace(
        create_identity_scaling(schema),
        encoding_version=np.array([SPLIT_VERSION], np.float32),
        stopping_rows_by_identity=np.ones(1, np.float32),
    )
    return BankData(directory, schema, scaling, directory / "cache")


def draw_row_hashes(bank, is_held_out):
    """Return the hashes of `row` in all of the training table's fitted or held-out rows."""
    rates, rng = np.ones(MAX_SOURCE_COUNT, np.float32), np.random.default_rng(0)
    return draw_noisy_rows(bank.train, rates, ROW_COUNT, ROW_COUNT, rng, is_held_out).rows.hashes[:, 0]


@pytest.mark.parametrize(
    ("schema", "age_shift"),
    [(SCHEMA, 0), (ID_SCHEMA, 0), (ID_SCHEMA, 7), pytest.param(SCHEMA, 7, marks=KNOWN_ISSUE)],
)
def test_network_trains_on_no_copy_of_a_held_out_row(tmp_path, schema, age_shift):
    columns = create_columns()
    bank = open_bank(tmp_path, schema, columns, columns | {"age": columns["age"] + age_shift})
    fitted_rows, stopping_rows = (draw_row_hashes(bank, is_held_out) for is_held_out in (False, True))
    held_out_rows = bank.held_out.read(ROW_COUNT).hashes[:, 0]
    assert not np.isin(held_out_rows, fitted_rows).any()
    assert len(np.union1d(stopping_rows, held_out_rows)) + len(fitted_rows) == ROW_COUNT
    assert len(stopping_rows) > 0.06 * ROW_COUNT
    trusted_rows = TrustedSample(bank.trusted, np.random.default_rng(0)).rows.hashes[:, 0]
    assert len(trusted_rows) > 1.5 * MAX_CLASS_ROW_COUNT
    assert not np.isin(trusted_rows, stopping_rows).any()


def test_frequent_combination_of_features_is_no_copy(tmp_path):
    columns = create_columns()
    columns |= {"row": columns["device"], "age": columns["age"] % 40}
    bank = open_bank(tmp_path, SCHEMA, columns, {name: values[:500] for name, values in columns.items()})
    row_count = sum(len(draw_row_hashes(bank, is_held_out)) for is_held_out in (False, True))
    assert row_count == ROW_COUNT
