import datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.formats.parquet_files import BATCH_ROW_COUNT
from fallowmere.data.reader import SCORING_ROW_COUNT, has_labels, iterate_rows, write_scores
from fallowmere.data.rows import concatenate_rows
from fallowmere.errors import InputError
from tests.support.tables import SCHEMA, create_table, read_records, replace_column

TABLE = create_table()


def round_trip(tmp_path, table):
    pq.write_table(table, tmp_path / "train.parquet")
    return read_records(tmp_path / "train.parquet")


def test_values_and_nulls(tmp_path):
    records = round_trip(tmp_path, TABLE)
    np.testing.assert_array_equal(records["numeric"][:, 0], TABLE["amount"].to_numpy().astype(np.float32))
    np.testing.assert_array_equal(records["label"], TABLE["fraud"])
    pairs = set(zip(TABLE["merchant"].to_pylist(), records["categorical"][:, 0], strict=True))
    assert len(pairs) == len(dict(pairs)) == len(set(records["categorical"][:, 0]))


@pytest.mark.parametrize(
    ("name", "arrow_type"),
    [
        ("fraud", pa.bool_()),
        ("fraud", pa.float64()),
        ("fraud", pa.string()),
        ("amount", pa.decimal128(12, 2)),
        ("amount", pa.float32()),
        ("amount", pa.string()),
        ("row_id", pa.uint8()),
        ("row_id", pa.float16()),
        ("merchant", pa.string()),
        ("merchant", pa.uint64()),
        ("merchant", pa.float64()),
        ("merchant", pa.decimal128(22, 2)),
        ("card type", pa.large_string()),
        pytest.param(
            "card type",
            pa.string_view(),
            marks=pytest.mark.skipif(pa.cpp_version_info.major < 21, reason="pyarrow cannot write it"),
        ),
        ("card type", pa.binary()),
        ("card type", pa.dictionary(pa.int8(), pa.string())),
        ("origin", pa.dictionary(pa.int32(), pa.string())),
    ],
    ids=str,
)
def test_column_type_does_not_change_the_records(tmp_path, name, arrow_type):
    table = replace_column(TABLE, name, TABLE[name].combine_chunks().cast(arrow_type))
    assert round_trip(tmp_path, table).tobytes() == round_trip(tmp_path, TABLE).tobytes()


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (True, 1),
        (None, np.nan),
        (Decimal("-12.5"), -12.5),
        (2**62 + 1, 2.0**62),
        (datetime.date(1970, 1, 3), 2 * 86400),
        (datetime.datetime(1970, 1, 1, 2, tzinfo=datetime.UTC), 7200),
        (datetime.time(1, 30), 5400),
        ("1970-01-03", 2 * 86400),
        ("1970-01-01 02:00:00.5", 7200.5),
        ("1970-01-01T02:00:00+01:00", 3600),
        (datetime.timedelta(minutes=2), 120),
    ],
    ids=repr,
)
def test_numeric_conversion(tmp_path, value, expected):
    records = round_trip(tmp_path, replace_column(TABLE, "amount", pa.array([value] * len(TABLE))))
    np.testing.assert_array_equal(records["numeric"][:, 0], expected)


@pytest.mark.parametrize("arrow_type", [pa.binary(), pa.binary(16), pa.uuid()], ids=str)
def test_binary_ids_need_not_be_text(tmp_path, arrow_type):
    ids = pa.array([bytes([0xFF, index % 5]) * 8 for index in range(len(TABLE))], arrow_type)
    records = round_trip(tmp_path, replace_column(TABLE, "merchant", ids))
    assert len(set(records["categorical"][:, 0])) == 5


def test_reordered_renamed_and_extra_columns(tmp_path):
    table = TABLE.select(TABLE.column_names[::-1]).append_column("tags", [[[1]] * len(TABLE)])
    table = table.rename_columns({"card type": "CARD_TYPE"})
    assert round_trip(tmp_path, table).tobytes() == round_trip(tmp_path, TABLE).tobytes()


@pytest.mark.parametrize("partition_columns", [["card type", "fraud"], ["merchant"]])
def test_partitioned_directory(tmp_path, partition_columns):
    pq.write_to_dataset(TABLE, tmp_path / "train", partition_cols=partition_columns)
    (tmp_path / "train" / "_SUCCESS").touch()
    records = read_records(tmp_path / "train")
    assert records[np.argsort(records["numeric"][:, 1])].tobytes() == round_trip(tmp_path, TABLE).tobytes()


def test_files_are_read_in_numeric_order(tmp_path):
    (tmp_path / "train").mkdir()
    for index in range(12):
        pq.write_table(TABLE.slice(5 * index, 5), tmp_path / "train" / f"part-{index}.parquet")
    expected = np.arange(60)
    np.testing.assert_array_equal(read_records(tmp_path / "train")["numeric"][:, 1], expected)


def test_one_large_row_group_is_streamed_in_order(tmp_path):
    row_count = 2 * BATCH_ROW_COUNT + 5
    expected = np.arange(row_count) % 999
    table = replace_column(create_table(row_count), "row_id", expected)
    pq.write_table(table.drop_columns(["fraud", "origin"]), tmp_path / "test.parquet")
    batches = list(iterate_rows(tmp_path / "test.parquet", SCHEMA, create_identity_scaling(SCHEMA)))
    assert max(map(len, batches)) == SCORING_ROW_COUNT
    np.testing.assert_allclose(np.sinh(concatenate_rows(batches).numeric[:, 1]), expected, rtol=1e-5)


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        (TABLE, True),
        (TABLE.drop_columns("fraud"), False),
        (replace_column(TABLE, "fraud", pa.nulls(len(TABLE), pa.int8())), False),
        (TABLE.slice(0, 0), False),
    ],
)
def test_has_labels(tmp_path, table, expected):
    pq.write_table(table, tmp_path / "test.parquet")
    assert has_labels(tmp_path / "test.parquet", SCHEMA) is expected


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        (replace_column(TABLE, "merchant", pa.array([b"caf\xe9"] * 60).view(pa.string())), "UTF8"),
        (TABLE.drop_columns("amount"), r"lacks the columns \['amount'\]"),
        (TABLE.append_column("amount", TABLE["row_id"]), "2 columns named 'amount'"),
        (replace_column(TABLE, "fraud", [0] * 59 + [2]), "column 'fraud', row 60: .* found 2"),
        (replace_column(TABLE, "fraud", [0, None] * 30), "column 'fraud', row 2: .* found null"),
        (replace_column(TABLE, "amount", ["1", "2", "$3"] * 20), r"column 'amount', row 3: .* found '\$3'"),
        (replace_column(TABLE, "merchant", [[1]] * 60), "column 'merchant', row 1: expected a single value"),
    ],
)
def test_invalid_table_names_the_cause(tmp_path, table, cause):
    with pytest.raises(InputError, match=f"train.parquet.*{cause}"):
        round_trip(tmp_path, table)


def test_truncated_file_is_named(tmp_path):
    round_trip(tmp_path, TABLE)
    path = tmp_path / "train.parquet"
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(InputError, match=r"cannot read .*train\.parquet"):
        read_records(path)


def test_failed_scoring_keeps_the_old_file(tmp_path):
    def iterate_scores():
        yield np.ones(3)
        raise InputError("bad row")

    path = tmp_path / "scores.parquet"
    assert write_scores(path, [np.array([0.25]), np.array([0.5])]) == 2
    with pytest.raises(InputError):
        write_scores(path, iterate_scores())
    assert pq.read_table(path).to_pydict() == {"score": [0.25, 0.5]}
    assert list(tmp_path.iterdir()) == [path]
