"""The id column that splits validation rows with equal features."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.held_out import find_held_out_rows
from fallowmere.data.index import find_id_column, open_index
from fallowmere.data.index_loader import open_offline_index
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


def write_charges(bank_directory, row_count):
    """Write equal charges, of which only those after the first 500 repeat a `booked_at`."""
    row_ids = np.arange(row_count)
    constants = {"amount": 1.0, "channel": "chip", "source": "review"}
    columns = {name: [value] * row_count for name, value in constants.items()}
    table = pa.table(columns | {"label": row_ids < 250, "rrn": row_ids + 1000, "booked_at": row_ids % 500})
    for name in ("train", "validation"):
        pq.write_table(table, bank_directory / f"{name}.parquet")


def count_held_out_frauds(index):
    return index.validation.select_group(1, 3).count_rows(1)


@pytest.mark.parametrize(
    ("open_later_index", "cache_name"),
    [
        (open_index, "cache"),
        (open_offline_index, "cache"),
        pytest.param(
            open_index,
            "empty",
            marks=pytest.mark.xfail(strict=True, reason="only the cache has the id column"),
        ),
    ],
)
def test_added_row_does_not_change_the_id_column(tmp_path, open_later_index, cache_name):
    write_charges(tmp_path, 500)
    expected = count_held_out_frauds(open_index(tmp_path, SCHEMA, tmp_path / "cache"))
    write_charges(tmp_path, 501)
    assert count_held_out_frauds(open_later_index(tmp_path, SCHEMA, tmp_path / cache_name)) == expected


def test_id_column_is_used_again_after_an_index_without_it(tmp_path):
    write_charges(tmp_path, 500)
    open_index(tmp_path, SCHEMA, tmp_path / "cache")
    assert (expected := find_id_column(SCHEMA, tmp_path / "cache"))
    path = tmp_path / "validation.parquet"
    pq.write_table(pq.read_table(path).drop_columns(["rrn", "booked_at"]), path)
    open_index(tmp_path, SCHEMA, tmp_path / "cache")
    write_charges(tmp_path, 500)
    open_index(tmp_path, SCHEMA, tmp_path / "cache")
    assert find_id_column(SCHEMA, tmp_path / "cache") == expected


def test_float_ids_keep_the_split_of_stored_models(tmp_path):
    write_charges(tmp_path, 500)
    table = pq.read_table(tmp_path / "validation.parquet").drop_columns(["rrn", "booked_at"])
    splits = []
    for index, fraction in enumerate(("", ".0")):
        ids = pa.array(f"{9276000000168504 + 2 * row}{fraction}" for row in range(500))
        pq.write_table(table.append_column("rrn", ids), path := tmp_path / f"{index}.parquet")
        splits.append(find_held_out_rows(path, SCHEMA, version=2))
    np.testing.assert_array_equal(*splits)
