"""A value means the same in every format, type and spelling, or it is refused."""

import bz2
import csv
import datetime
import gzip
import lzma
import zipfile
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.files.layout import require_table
from fallowmere.data.formats.columns import convert_labels, convert_numbers, encode_categories
from fallowmere.data.formats.tables import read_batches
from fallowmere.errors import InputError


def convert_categories(batch, name):
    texts, indices = encode_categories(batch, name)
    return [texts[index] for index in indices]


def read_values(path, convert):
    return [value for batch in read_batches(path, ["x", "other"]) for value in convert(batch, "x")]


def write_csv(tmp_path, values, separator=",", other="1", unused="3,17"):
    with (tmp_path / "table.csv").open("w", encoding="utf-8", newline="") as file:
        rows = [[value, other, unused] for value in values]
        csv.writer(file, delimiter=separator).writerows([["x", "other", "unused"], *rows])
    return tmp_path / "table.csv"


def write_parquet(tmp_path, values, **options):
    pq.write_table(pa.table({"x": values, "other": [1] * len(values)}), tmp_path / "table.parquet", **options)
    return tmp_path / "table.parquet"


@pytest.mark.parametrize("write_table", [write_csv, write_parquet])
@pytest.mark.parametrize(
    ("expected", "spellings"),
    [
        ("SHOP 1", ["SHOP 1      ", " SHOP 1", "SHOP 1\u00a0", "SHOP 1\0\0"]),
        ("17", ["17.0", "17.00", "17.000", "17.", "17,00", "1.7e+01", " 17.0 "]),
        (
            "10005411",
            ["1.0005411E7", "1.0005411e+07", "1,0005411E7", "10,005,411", "10 005 411", "10'005'411"],
        ),
        ("100000", ["1e+05", "1.0E5"]),
        ("0", ["0E-10", "0.00", ".00"]),
        ("1.5", ["1.50"]),
        ("crédit", ["cre\u0301dit"]),
        ("2024-03-01", ["2024-03-01 00:00:00", "2024-03-01T00:00:00.000Z"]),
        ("", ["", None, "   ", "NULL", "\\N", "NaN", "<NA>"]),
    ],
)
def test_spellings_of_one_category(tmp_path, write_table, expected, spellings):
    assert read_values(write_table(tmp_path, spellings), convert_categories) == [expected] * len(spellings)


@pytest.mark.parametrize("write_table", [write_csv, write_parquet])
def test_codes_that_resemble_numbers_or_nulls_are_kept(tmp_path, write_table):
    codes = ["017", "12e45", "1E5", "+44", "NA", "None", "1.2.30", "192.168.100.200", "3,17", "-", ".", "100"]
    assert read_values(write_table(tmp_path, codes), convert_categories) == codes


@pytest.mark.parametrize(
    ("type_name", "arguments", "text"),
    [
        ("float64", (), "445100000000007"),
        ("float64", (), "445100000000000"),
        ("float32", (), "0.1"),
        ("decimal32", (9, 2), "17"),
        ("decimal64", (18, 2), "17"),
        ("decimal128", (38, 2), "1234567890" * 3),
        ("decimal256", (60, 10), "1234567890" * 4),
    ],
)
def test_typed_number_is_the_category_of_its_text(tmp_path, type_name, arguments, text):
    if not hasattr(pa, type_name):
        pytest.skip(f"pyarrow {pa.__version__} has no {type_name}")
    values = pa.array([Decimal(text) if arguments else float(text), None], getattr(pa, type_name)(*arguments))
    path = write_parquet(tmp_path, values)
    assert read_values(path, convert_categories) == [text, ""]
    if len(text) < 38:
        assert read_values(path, convert_numbers)[0] == pytest.approx(float(text))


@pytest.mark.parametrize(
    "values",
    [pa.array([1, 2.0**24 + 2], pa.float32()), pa.array([1, 1.2e18]), pa.array(["1", "4.45101E+14"])],
    ids=range(3),
)
def test_id_that_has_lost_digits_is_refused(tmp_path, values):
    with pytest.raises(InputError, match=r"column 'x', row 2: .*round"):
        read_values(write_parquet(tmp_path, values), convert_categories)


@pytest.mark.parametrize(
    ("texts", "separator", "other", "expected"),
    [
        (["12,500.25", "12,500", "1,00,000"], ",", "1", [12500.25, 12500, 100_000]),
        (["1.234.567", "12.500"], ";", "1", [1234567, 12500]),
        (["12 500,5", "1\u00a0250"], ";", "1", [12500.5, 1250]),
        (["12'500.5"], ";", "1", [12500.5]),
        (["12,500", "0,125"], ";", "1", [12.5, 0.125]),
        (["12,500"], ";", "0,5", [12.5]),
        (["1.125", "3"], ",", "0.5", [1.125, 3]),
        (["3"] * 1000 + ["12,5"], ";", "1", [3] * 1000 + [12.5]),
        (["(12.5)", "12.5-", "\u221212.5"], ",", "1", [-12.5] * 3),
        (["06:21", "6:21:30.5 PM", "12:00 AM"], ",", "1", [22860, 66090.5, 0]),
    ],
)
def test_number_spellings(tmp_path, texts, separator, other, expected):
    assert read_values(write_csv(tmp_path, texts, separator, other), convert_numbers) == expected


@pytest.mark.parametrize(
    ("texts", "separator", "other"),
    [
        (["450", "12,500"], ",", "1"),
        (["", "12,501"], ",", "3,17"),
        (["450", "12,500"], ";", "3,17"),
        (["450", "12.500"], ",", "1"),
        (["450", "2.472"], ";", "1"),
        (["450", "2.472"], "\t", "0,5"),
    ],
)
def test_ambiguous_number_is_refused(tmp_path, texts, separator, other):
    with pytest.raises(InputError, match=f"row 3: .*thousands separator.*{texts[1]}"):
        read_values(write_csv(tmp_path, texts, separator, other), convert_numbers)


def test_time_spellings(tmp_path):
    suffixes = ["00 UTC", "00.000 +0000", "00Z", "00+00", "00 GMT", "00.000000000 +0000 UTC"]
    texts = [f"1970-01-02 01:00:{suffix}" for suffix in suffixes] + [
        "1970/01/02 01:00",
        "1970-01-02 02:00:00 +01:00",
        "1970-01-02 02:00:00 UTC+01:00",
        "1970-01-01 20:00:00.000 -0500",
        "1970-01-02 02:00:00 Europe/Berlin",
        "1970-01-02T02:00+01:00[Europe/Berlin]",
    ]
    assert read_values(write_csv(tmp_path, texts), convert_numbers) == [90_000] * len(texts)
    with pytest.raises(InputError, match=r"row 2: expected a time.*CST"):
        read_values(write_csv(tmp_path, ["1970-01-02 01:00:00 CST"]), convert_numbers)


@pytest.mark.parametrize("year", [1, 1600, 9999])
def test_int96_time_does_not_overflow(tmp_path, year):
    time = datetime.datetime(year, 12, 31, tzinfo=datetime.UTC)
    path = write_parquet(tmp_path, [time], use_deprecated_int96_timestamps=True, store_schema=False)
    assert read_values(path, convert_numbers) == [np.float32(time.timestamp())]


@pytest.mark.parametrize(
    "texts", [["0.00", "1.00"], ["0,0", "1,0"], ["0,000", "1,000"], ["0E-10", "1.0e+00"]]
)
def test_label_spellings(tmp_path, texts):
    assert read_values(write_csv(tmp_path, texts, ";"), convert_labels) == [0, 1]


@pytest.mark.parametrize("text", ["x;other;\n5;1\n6;1\n", "x;other\n5;1;\n6;1;\n", "x;other;;\n5;1;\n6;1;\n"])
def test_trailing_separator(tmp_path, text):
    (tmp_path / "table.csv").write_text(text)
    assert read_values(tmp_path / "table.csv", convert_numbers) == [5, 6]


def test_value_after_a_trailing_separator_is_refused(tmp_path):
    (tmp_path / "table.csv").write_text("x;other\n5;1;\n6;1;2\n")
    with pytest.raises(InputError, match="row 3: a value has no header"):
        read_values(tmp_path / "table.csv", convert_numbers)


@pytest.mark.parametrize("suffix", ["gz", "bz2", "xz", "zst", "lz4", "zip"])
def test_compressed_table_is_read_whole_or_refused(tmp_path, suffix):
    text = b"x,other\n" + b"".join(b"%d,some other text\n" % index for index in range(60_000))
    path = tmp_path / f"train.csv.{suffix}"
    if suffix == "zip":
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr("train.csv", text)
    else:
        codec = {"gz": gzip, "bz2": bz2, "xz": lzma, "zst": pa.Codec("zstd"), "lz4": pa.Codec("lz4")}[suffix]
        # Parallel compressors write several frames.
        path.write_bytes(bytes(codec.compress(text[:999])) + bytes(codec.compress(text[999:])))
    assert read_values(require_table(tmp_path, "train"), convert_numbers) == list(range(60_000))
    path.write_bytes(path.read_bytes()[:-100])
    with pytest.raises(InputError, match="cannot read"):
        read_values(path, convert_numbers)
