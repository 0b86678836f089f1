"""The id column that splits validation rows with equal features."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.held_out import find_held_out_rows
from fallowmere.data.schema import Schema

SCHEMA = Schema(
    label="label", source="source", segment="channel", numeric=("amount",), categorical=("channel",)
)
ROW_IDS = np.arange(500)
COLUMNS = {
    "transaction_id": ROW_IDS,
    "reference": ROW_IDS + 1000,
    "created_at": ROW_IDS + 2000,
    "booked_at": ROW_IDS + 3000,
    "card": ROW_IDS % 300,
}


def split_rows(tmp_path, names, version):
    features = {"amount": np.ones(len(ROW_IDS)), "channel": ["chip"] * len(ROW_IDS)}
    path = tmp_path / "validation.parquet"
    pq.write_table(pa.table(features | {name: COLUMNS[name] for name in names}), path)
    return np.flatnonzero(find_held_out_rows(path, SCHEMA, version)).tolist()


@pytest.mark.parametrize("first_name", ["created_at", "card"])
def test_version_2_uses_the_first_distinct_column(tmp_path, first_name):
    actual = split_rows(tmp_path, [first_name, "transaction_id"], version=2)
    assert actual == split_rows(tmp_path, [first_name], version=2)
    assert actual != split_rows(tmp_path, ["transaction_id"], version=2)


@pytest.mark.parametrize("names", [["transaction_id", "reference"], ["created_at", "booked_at"]])
def test_version_3_ignores_column_order(tmp_path, names):
    assert split_rows(tmp_path, names, version=3) == split_rows(tmp_path, names[::-1], version=3)
