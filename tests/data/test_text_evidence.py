"""A value's reading depends neither on the row order, nor on batches, nor on the requested columns."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats import csv_files
from fallowmere.data.formats.columns import convert_numbers, encode_categories
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

SCHEMA = Schema(numeric=("amount", "fee"), categorical=("id",), label="label", source="source", segment="id")


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", 200)


def write_table(tmp_path, separator, **columns):
    """Write 100 rows, as Parquet if `separator` is None. Each column repeats its first value."""
    columns = {"amount": ["7"], "fee": ["7"], "id": ["a"], "key": ["k"]} | columns
    columns = {name: values[:1] * (100 - len(values)) + values for name, values in columns.items()}
    path = tmp_path / "table"
    if separator is None:
        pq.write_table(pa.table(columns).cast(pa.schema(dict.fromkeys(columns, pa.large_string()))), path)
    else:
        rows = [columns, *zip(*columns.values(), strict=True)]
        path.write_text("".join(separator.join(f'"{cell}"' for cell in row) + "\n" for row in rows))
    return path


def read_values(path, name, *other_names):
    """Return the distinct readings of the column `name`, in order."""
    values = []
    for batch in read_batches(path, [name, *other_names], schema=SCHEMA):
        values += encode_categories(batch, name)[0] if name == "id" else list(convert_numbers(batch, name))
    return list(dict.fromkeys(values))


@pytest.mark.parametrize("separator", [",", ";", "|", None])
@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["5.000", "1.000.000"], [5000, 1e6]),
        (["5,000", "1,000,000"], [5000, 1e6]),
        (["5,000", "0,5"], [5, 0.5]),
        (["5.000", "1.250,5"], [5000, 1250.5]),
        (["1,250.5", "5,000"], [1250.5, 5000]),
    ],
)
def test_last_row_decides_the_decimal_mark(tmp_path, separator, texts, expected):
    assert read_values(write_table(tmp_path, separator, amount=texts), "amount") == expected


@pytest.mark.parametrize("separator", ["\t", None])
@pytest.mark.parametrize(
    "columns",
    [
        {"amount": ["12.500", "450"]},
        {"amount": ["12.500"], "fee": ["1", "0,5"]},
        {"amount": ["12.500", "0,5"]},
    ],
)
def test_last_row_makes_the_first_ambiguous(tmp_path, separator, columns):
    with pytest.raises(InputError, match=r"row [12]: .*thousands separator"):
        read_values(write_table(tmp_path, separator, **columns), "amount")


@pytest.mark.parametrize("separator", [",", ";", "\t", "|"])
@pytest.mark.parametrize("other_names", [(), ("key",), ("amount", "fee", "key")])
@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["1.005", "999", "1.010", "1.234.567"], ["1005", "999", "1010", "1234567"]),
        (["1.005", "1.5"], ["1.005", "1.5"]),
        (["10.100.230.110"], ["10.100.230.110"]),
        (["10.100.230.110", "10.0.0.1"], ["10.100.230.110", "10.0.0.1"]),
        (["10.100.230.110", "10.100.930.110"], ["10100230110", "10100930110"]),
    ],
)
def test_categories_with_points_beside_decimal_commas(tmp_path, separator, other_names, texts, expected):
    path = write_table(tmp_path, separator, id=texts, amount=["7", "7,5"], key=["2024.00017"])
    assert read_values(path, "id", *other_names) == expected


@pytest.mark.parametrize(
    ("separator", "texts"), [(";", ["1.005"]), (";", ["1,005"]), ("\t", ["1.010", "999"])]
)
def test_category_that_may_be_a_fraction_is_refused(tmp_path, separator, texts):
    with pytest.raises(InputError, match=r"row 2: .*could be a fraction"):
        read_values(write_table(tmp_path, separator, id=texts), "id")


@pytest.mark.parametrize("separator", [";", None])
@pytest.mark.parametrize(
    "text", ["9.95425613344826e+17", "9.954256133448261E17", "-1,2345678901e+18", "1e+16", "4.45101e+14"]
)
def test_rounded_id_is_refused(tmp_path, separator, text):
    with pytest.raises(InputError, match=r"row 10[01]: .*round"):
        read_values(write_table(tmp_path, separator, id=["17", text]), "id")


def test_six_digits_are_exact_if_other_ids_have_more(tmp_path):
    path = write_table(tmp_path, ",", id=["4.45101e+14", "4.45101000000007e+14"])
    assert read_values(path, "id") == ["445101000000000", "445101000000007"]


@pytest.mark.parametrize(
    "text",
    [
        *(
            f"2024-03-01{time}"
            for time in (" 10.45", "T10,5", " 10:45.5", "+01:00", "-05:00", " 10:45+05.30")
        ),
        *("20240301", "1709251200", "13:00 AM"),
    ],
)
def test_time_that_is_not_iso_8601_is_refused(tmp_path, text):
    with pytest.raises(InputError, match="row 101: expected a time"):
        read_values(write_table(tmp_path, ",", amount=["2024-03-01 10:45", text]), "amount")


def test_times_and_numbers_do_not_mix_across_row_groups(tmp_path, monkeypatch):
    monkeypatch.setattr("fallowmere.data.formats.parquet_files.BATCH_ROW_COUNT", 10)
    for texts in (["2024-03-01", "45352"], ["45352", "2024-03-01"]):
        pq.write_table(pa.table({"amount": np.repeat(texts, 10)}), tmp_path / "table")
        with pytest.raises(InputError, match="row 11: expected a"):
            read_values(tmp_path / "table", "amount")


@pytest.mark.parametrize("number_format", ["%.15g", "%.14E", "%.12g", "%.10g", "%e", "%.2e"])
@pytest.mark.parametrize("mark", ".,")
def test_id_that_is_rounded_to_any_digit_count_is_refused(tmp_path, number_format, mark):
    ids = [4_123_456_789_012_345, 5_987_654_321_098_761]
    path = write_table(tmp_path, ";", id=[(number_format % value).replace(".", mark) for value in ids])
    with pytest.raises(InputError, match=r"row 2: .*round"):
        read_values(path, "id")


@pytest.mark.parametrize(
    ("text", "expected"),
    [("4.123456789012340e+15", "4123456789012340"), ("1.000541E7", "10005410"), ("2.5e+07", "25000000")],
)
def test_exact_id_with_an_exponent_is_read(tmp_path, text, expected):
    assert read_values(write_table(tmp_path, ",", id=[text]), "id") == [expected]


@pytest.mark.parametrize("separator", [",", ";", "\t", "|"])
@pytest.mark.parametrize("texts", [["12.500"], ["12.500", "1.234"], ["2.472", "450"], ["12.501", "7.342"]])
def test_three_decimals_without_evidence_are_refused(tmp_path, separator, texts):
    with pytest.raises(InputError, match=r"table, column 'amount', row 2: .*thousands separator"):
        read_values(write_table(tmp_path, separator, amount=texts), "amount")


@pytest.mark.parametrize("separator", [",", ";", "\t", "|", None])
@pytest.mark.parametrize(
    "columns",
    [{"amount": ["12.500", "0.250"]}, {"amount": ["12.500", "1200.000"]}, {"fee": ["7", "0.5"]}],
)
def test_three_decimals_with_evidence_are_fractions(tmp_path, separator, columns):
    path = write_table(tmp_path, separator, **{"amount": ["12.500"]} | columns)
    assert read_values(path, "amount")[0] == 12.5


def test_three_decimals_in_parquet_text_are_refused(tmp_path):
    with pytest.raises(InputError, match="thousands separator"):
        read_values(write_table(tmp_path, None, amount=["12.501", "7.342"]), "amount")


def test_declaration_decides_grouped_numbers_that_never_end_in_zero(tmp_path):
    (tmp_path / "table-format.json").write_text('{"thousands_mark": "."}')
    assert read_values(write_table(tmp_path, ",", amount=["450", "12.501"]), "amount") == [450, 12_501]
