"""The id column that splits validation rows with equal features."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fallowmere.data.checking.checks import check_table
from fallowmere.data.held_out import find_held_out_rows
from fallowmere.data.indexing.index import find_id_column, open_index
from fallowmere.data.indexing.index_loader import open_offline_index
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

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


@pytest.mark.parametrize("names", [["transaction_id", "reference"], ["created_at", "booked_at"]])
def test_column_order_is_ignored(tmp_path, names):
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
        (open_index, "empty"),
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


DECLARED_SCHEMA = replace(SCHEMA, id="rrn")


def find_held_out_ids(path, table, schema=DECLARED_SCHEMA, version=3):
    (pyarrow.csv.write_csv if path.suffix == ".csv" else pq.write_table)(table, path)
    return set(table["rrn"].to_numpy()[find_held_out_rows(path, schema, version)].astype(int))


def test_declared_id_fixes_the_held_out_rows_after_a_lost_cache(tmp_path):
    write_charges(tmp_path, 500)
    expected = count_held_out_frauds(open_index(tmp_path, DECLARED_SCHEMA, tmp_path / "cache"))
    write_charges(tmp_path, 501)
    assert count_held_out_frauds(open_index(tmp_path, DECLARED_SCHEMA, tmp_path / "empty")) == expected > 10


@pytest.mark.parametrize("name", ["later.parquet", "later.csv"])
def test_declared_id_alone_decides(tmp_path, name):
    ids = np.arange(3000)
    table = pa.table({"rrn": ids, "amount": ids // 4, "channel": ["chip"] * len(ids)})
    expected = find_held_out_ids(tmp_path / "first.parquet", table.slice(0, 2000))
    assert 160 < len(expected) < 240
    # Other amounts, groups of 5 equal rows, another order, another type of id, and more rows.
    later = pa.table({"amount": ids // 5, "channel": ["web"] * len(ids), "rrn": ids[::-1].astype(float)})
    assert {id for id in find_held_out_ids(tmp_path / name, later) if id < 2000} == expected


def test_version_2_keeps_the_rows_of_a_parent_without_a_declared_id(tmp_path):
    ids = np.arange(2000)
    table = pa.table({"rrn": ids, "amount": ids.clip(500), "channel": ["chip"] * len(ids)})
    expected = find_held_out_ids(path := tmp_path / "table.parquet", table, SCHEMA)
    assert find_held_out_ids(path, table, version=2) == expected != find_held_out_ids(path, table)


@pytest.mark.parametrize(
    ("ids", "cause"),
    [(None, r"lacks the columns \['rrn'\]"), (["a", " ", *"b" * 498], "'rrn', row 2: expected the id")],
)
def test_validation_table_needs_the_declared_id(tmp_path, ids, cause):
    write_charges(tmp_path, 500)
    table = pq.read_table(path := tmp_path / "validation.parquet").drop_columns("rrn")
    pq.write_table(table.append_column("rrn", [ids]) if ids else table, path)
    with pytest.raises(InputError, match=cause):
        open_index(tmp_path, DECLARED_SCHEMA, tmp_path / "cache")
    assert [finding.severity for finding in check_table(path, "validation", DECLARED_SCHEMA).findings] == [
        "error"
    ]
