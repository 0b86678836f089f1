"""Expected failures in reading and splitting tables. Each asserts what a user would expect."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import SPLIT_VERSION, create_identity_scaling
from tests.data.test_stable_splits import ID_SCHEMA, ROW_COUNT, SCHEMA, create_columns, read_splits

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_shifted_column_moves_no_held_out_row_of_a_table_without_id(tmp_path):
    columns = create_columns()
    before = read_splits(tmp_path / "before", SCHEMA, columns, is_by_identity=True)[1]
    columns["age"] = columns["age"] + 1
    after = read_splits(tmp_path / "after", SCHEMA, columns, is_by_identity=True)[1]
    moved_count = len(before - after)
    assert moved_count == 0, f"training now reads {moved_count} of {len(before)} held-out rows"


@pytest.mark.parametrize("schema", [SCHEMA, ID_SCHEMA], ids=["without_id", "with_id"])
def test_network_trains_on_no_copy_of_a_held_out_trusted_row(tmp_path, schema):
    for name in ("train", "validation"):
        pq.write_table(pa.table(create_columns()), tmp_path / f"{name}.parquet")
    scaling = replace(
        create_identity_scaling(schema),
        encoding_version=np.array([SPLIT_VERSION], np.float32),
        stopping_rows_by_identity=np.ones(1, np.float32),
    )
    bank = BankData(tmp_path, schema, scaling, tmp_path / "cache")
    train, held_out = (table.cache.read_records(ROW_COUNT) for table in (bank.train, bank.held_out))
    fitted_rows = train["categorical"][train["is_stopping_row"] == 0, 0]
    copy_count = np.isin(held_out["categorical"][:, 0], fitted_rows).sum()
    assert copy_count == 0, f"training reads {copy_count} of {len(held_out)} held-out rows"
