"""No added, shifted or repaired column moves a row to the other side of a split."""

from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import SPLIT_VERSION, create_identity_scaling
from fallowmere.data.row_keys import STOPPING_SHARE
from fallowmere.data.schema import Schema

SCHEMA = Schema(numeric=("age",), categorical=("row",), label="fraud", source="source", segment="row")
ID_SCHEMA = msgspec.structs.replace(SCHEMA, id="reference")
ROW_COUNT = 5000


def create_columns():
    rng, rows = np.random.default_rng(0), np.arange(ROW_COUNT)
    return {
        "row": rows,
        "reference": 7 * rows + 1,
        "age": rng.integers(1000, size=ROW_COUNT),  # Equal values are split by their order.
        "score": rng.random(ROW_COUNT),
        "device": rng.integers(5, size=ROW_COUNT),
        "time": 1_750_000_000 + 601 * rows,
        "source": np.zeros(ROW_COUNT, int),
        "fraud": rng.random(ROW_COUNT) < 0.2,
    }


def read_splits(directory, schema, columns, is_by_identity=False, train_suffix=".parquet", omitted_names=()):
    """Return the hashes of `row`: of the training table's stopping rows, and of the held-out trusted rows."""
    directory.mkdir()
    write_table = pq.write_table if train_suffix == ".parquet" else pyarrow.csv.write_csv
    write_table(pa.table(columns).drop_columns(list(omitted_names)), directory / f"train{train_suffix}")
    pq.write_table(pa.table(columns), directory / "validation.parquet")
    scaling = replace(
        create_identity_scaling(schema),
        encoding_version=np.array([SPLIT_VERSION], np.float32),
        stopping_rows_by_identity=np.ones(1, np.float32) if is_by_identity else None,
    )
    bank = BankData(directory, schema, scaling, directory / "cache")
    train, held_out = (table.cache.read_records(ROW_COUNT) for table in (bank.train, bank.held_out))
    stopping_rows = set(train["categorical"][train["is_stopping_row"] == 1, 0].tolist())
    assert len(stopping_rows) == pytest.approx(STOPPING_SHARE * ROW_COUNT, rel=0.25)
    return stopping_rows, set(held_out["categorical"][:, 0].tolist())


def test_id_decides_whatever_the_values_the_labels_the_order_and_the_format(tmp_path):
    columns = create_columns()
    stopping_rows, held_out_rows = read_splits(tmp_path / "first", ID_SCHEMA, columns, is_by_identity=True)
    columns |= {"age": columns["age"] + 1, "fraud": columns["score"] < 0.2}
    columns = {name: values[::-1] for name, values in columns.items()}
    schema = msgspec.structs.replace(ID_SCHEMA, numeric=("age", "score"))
    assert read_splits(tmp_path / "second", schema, columns, True, ".csv") == (stopping_rows, held_out_rows)
    assert stopping_rows < held_out_rows  # No stopping row is trained on as a trusted row.


@pytest.mark.parametrize(("is_by_identity", "omitted_names"), [(False, ()), (True, ("reference",))])
def test_earlier_model_and_table_without_id_keep_the_split_by_values(tmp_path, is_by_identity, omitted_names):
    columns = create_columns()
    stopping_rows = read_splits(
        tmp_path / "id", ID_SCHEMA, columns, is_by_identity, omitted_names=omitted_names
    )[0]
    assert stopping_rows == read_splits(tmp_path / "values", SCHEMA, columns)[0]


def test_earlier_model_holds_out_no_whole_hours(tmp_path):
    columns, schema = create_columns(), msgspec.structs.replace(SCHEMA, time="time")
    assert read_splits(tmp_path / "time", schema, columns) == read_splits(tmp_path / "plain", SCHEMA, columns)


@pytest.mark.parametrize(
    "fields", [{"numeric": ("age", "score")}, {"categorical": ("row", "device")}, {"time": "time"}]
)
def test_added_column_moves_no_row_under_the_earlier_split(tmp_path, fields):
    columns, schema = create_columns(), msgspec.structs.replace(SCHEMA, **fields)
    expected = read_splits(tmp_path / "first", SCHEMA, columns, is_by_identity=True)
    assert read_splits(tmp_path / "moved", schema, columns, is_by_identity=True) != expected
    schema = msgspec.structs.replace(schema, split=SCHEMA.split_columns)
    assert read_splits(tmp_path / "second", schema, columns, is_by_identity=True) == expected
