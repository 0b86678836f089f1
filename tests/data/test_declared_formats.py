"""`table-format.json`, and the optional columns of the schema."""

import csv
import gzip
import io
import json

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fallowmere.data.formats import csv_files
from fallowmere.data.formats.columns import convert_numbers, encode_categories
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.indexing.index import open_index
from fallowmere.data.indexing.versions import has_changed, identify_data
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from tests.support.tables import SCHEMA as BANK_SCHEMA
from tests.support.tables import create_table, replace_column, write_bank

SCHEMA = Schema(numeric=("amount",), categorical=("shop",), label="y", source="s", segment="shop")


def read_values(directory, content, name, file_name="table.csv", **declaration):
    if declaration:
        (directory / "table-format.json").write_text(json.dumps(declaration))
    (path := directory / file_name).write_bytes(content.encode() if isinstance(content, str) else content)
    values = []
    for batch in read_batches(path, SCHEMA.feature_columns, schema=SCHEMA):
        texts, indices = encode_categories(batch, "shop")
        values += convert_numbers(batch, name).tolist() if name == "amount" else [texts[i] for i in indices]
    return values


@pytest.mark.parametrize("separator", ",;\t|")
@pytest.mark.parametrize("mark", ".,")
def test_ambiguous_number_needs_a_declaration(tmp_path, separator, mark):
    text, other = f'amount{separator}shop\n"12{mark}500"{separator}a\n', {".": ",", ",": "."}[mark]
    with pytest.raises(InputError, match=r"'amount', row 2: .*decimal_mark.*table-format\.json.*found '12"):
        read_values(tmp_path, text, "amount")
    assert read_values(tmp_path, text, "amount", decimal_mark=mark) == [12.5]
    assert read_values(tmp_path, text, "amount", decimal_mark=other) == [12_500]
    assert read_values(tmp_path, text, "amount", thousands_mark=mark) == [12_500]


@pytest.mark.parametrize(
    ("text", "time_format"),
    [
        ("01.03.2024 18:00", "%d.%m.%Y %H:%M"),
        ("3/1/24 6:00 PM", "%m/%d/%y %I:%M %p"),
        ("01-MAR-2024 19:00 +0100", "%d-%b-%Y %H:%M %z"),
        ("March 1, 2024 18:00", "%B %d, %Y %H:%M"),
    ],
)
def test_time_in_another_format_needs_a_declaration(tmp_path, text, time_format):
    content = f"amount;shop\n{text};a\n2024-03-01 18:00;b\n;c\n"
    with pytest.raises(InputError, match=r"'amount', row 2: .*time_formats.*table-format\.json"):
        read_values(tmp_path, content, "amount")
    declared, iso, null = read_values(tmp_path, content, "amount", time_formats=["%d %b %Y", time_format])
    assert declared == iso
    assert np.isnan(null)
    assert read_values(tmp_path, "amount;shop\n1.5;a\n", "amount") == [1.5]


@pytest.mark.parametrize(
    "time_formats",
    [
        ["%d/%m/%Y", "%m/%d/%Y"],
        ["%d/%m"],
        ["%Y%m%d"],
        ["DD.MM.YYYY"],
        ["%d.%m.%Y %I:%M"],
        ["%d %b %Y %Z"],
        ["%d %d"],
    ],
)
def test_time_format_that_could_misread_a_value_is_refused(tmp_path, time_formats):
    with pytest.raises(InputError, match=r"table-format\.json: time_formats"):
        read_values(tmp_path, "amount,shop\n1,a\n", "amount", time_formats=time_formats)


def test_three_decimals_need_no_declaration_beside_another_fraction(tmp_path):
    assert read_values(tmp_path, "amount,shop\n12.500,a\n0.5,b\n", "amount") == [12.5, 0.5]


@pytest.mark.parametrize(
    ("value", "declaration"),
    [
        ("12.5", {"decimal_mark": ","}),
        ("12,5", {"decimal_mark": "."}),
        ("12.500", {"decimal_mark": ",", "thousands_mark": ""}),
        ("12.500", {"decimal_mark": ",", "thousands_mark": " "}),
    ],
)
def test_number_that_contradicts_the_declaration_is_refused(tmp_path, value, declaration):
    with pytest.raises(InputError, match="'amount', row 3: expected a number"):
        read_values(tmp_path, f"amount;shop\n1;a\n{value};a\n", "amount", **declaration)


def test_declared_marks_apply_to_nulls_groups_and_categories(tmp_path):
    text = "amount;shop\n12\u00a0500,5;1.005\n;17,0\n"
    amounts = read_values(tmp_path, text, "amount", decimal_mark=",", thousands_mark=" ")
    np.testing.assert_array_equal(amounts, [12_500.5, np.nan])
    assert read_values(tmp_path, text, "shop") == ["1.005", "17"]
    assert read_values(tmp_path, "amount;shop\n1;1.005\n", "shop", thousands_mark=".") == ["1005"]


@pytest.mark.parametrize("cell", [r"A\\B", r'"A\\B"'])
def test_doubled_backslashes_need_a_declaration(tmp_path, cell):
    text = f"amount,shop\n1,{cell}\n"
    with pytest.raises(InputError, match=r"'shop', row 2: two backslashes.*escape_character.*table-format"):
        read_values(tmp_path, text, "shop")
    assert read_values(tmp_path, text, "shop", escape_character="\\") == [r"A\B"]
    assert read_values(tmp_path, text, "shop", escape_character='"') == [r"A\\B"]


def test_single_backslashes_need_no_declaration(tmp_path):
    shops = [r"A\B", r"\\host\share", "C:\\"]
    assert read_values(tmp_path, "amount,shop\n" + "".join(f"1,{shop}\n" for shop in shops), "shop") == shops


@pytest.mark.parametrize("separator", ",;\t|")
@pytest.mark.parametrize(
    ("escape_character", "quoting"),
    [('"', csv.QUOTE_MINIMAL), ("\\", csv.QUOTE_MINIMAL), ("\\", csv.QUOTE_ALL), ("\\", csv.QUOTE_NONE)],
)
def test_declared_escapes_restore_any_value(tmp_path, monkeypatch, separator, escape_character, quoting):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", 100)
    rng = np.random.default_rng(0)
    shops = ["".join(rng.choice([*'ab"\\\\', separator], rng.integers(1, 7))) for _ in range(300)] + ["a\nb"]
    options = {"escapechar": "\\", "doublequote": False} if escape_character == "\\" else {}
    writer = csv.writer(file := io.StringIO(), delimiter=separator, quoting=quoting, **options)
    writer.writerows([("shop", "amount"), *((shop, 1) for shop in shops)])
    read_values(tmp_path, file.getvalue(), "amount", escape_character=escape_character)
    batches = read_batches(tmp_path / "table.csv", SCHEMA.feature_columns, schema=SCHEMA)
    assert [shop for batch in batches for shop in batch.columns["shop"].to_pylist()] == shops


def test_null_text_of_a_database_stays_null_beside_escapes(tmp_path):
    assert read_values(tmp_path, "amount\tshop\n1\t\\N\n", "shop", escape_character="\\") == [""]


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16", "cp500"])
@pytest.mark.parametrize("file_name", ["table.csv", "table.csv.gz"])
def test_declared_encoding_is_read(tmp_path, monkeypatch, encoding, file_name):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", 101)
    content = ("amount;shop\r\n" + "1;café\r\n" * 100).encode(encoding)
    content = gzip.compress(content) if file_name.endswith(".gz") else content
    with pytest.raises(InputError, match=r'not UTF-8.*"encoding".*table-format\.json'):
        read_values(tmp_path, content, "shop", file_name)
    assert read_values(tmp_path, content, "shop", file_name, encoding=encoding) == ["café"] * 100


@pytest.mark.parametrize("encoding", ["cp1252", "latin-1", "cp850", "gbk"])
@pytest.mark.parametrize("file_name", ["table.csv", "table.csv.gz"])
def test_utf_8_under_another_declared_encoding_is_refused(tmp_path, monkeypatch, encoding, file_name):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", 101)
    content = ("amount;shop\n" + "1;bar\n" * 100 + "1;café\n" * 100).encode()
    content = gzip.compress(content) if file_name.endswith(".gz") else content
    with pytest.raises(InputError, match=f"is UTF-8 text, but table-format.json declares '{encoding}'"):
        read_values(tmp_path, content, "shop", file_name, encoding=encoding)


@pytest.mark.parametrize(
    ("encoding", "shops"),
    [("cp1252", ["bar"]), ("cp1252", ["ß«", "café"]), ("utf-16-le", ["банк"]), ("UTF8", ["café"])],
)
def test_declared_encoding_that_the_whole_file_allows_is_read(tmp_path, encoding, shops):
    content = ("amount;shop\n" + "".join(f"1;{shop}\n" for shop in shops)).encode(encoding)
    assert read_values(tmp_path, content, "shop", encoding=encoding) == list(map(str.casefold, shops))


@pytest.mark.parametrize(
    ("declaration", "cause"),
    [
        ({"decimal": ","}, "table-format.json.*unknown field `decimal`"),
        ({"decimal_mark": ";"}, r"table-format.json.*\$.decimal_mark"),
        ({"decimal_mark": ",", "thousands_mark": ","}, "are both ','"),
        ({"thousands_mark": " "}, "needs decimal_mark"),
        ({"encoding": "ansi-1252"}, "'ansi-1252' is unknown"),
        ({"encoding": "rot13"}, "'rot13' is unknown"),
        ({"encoding": "ascii"}, "table.csv is not Parquet and not ascii text"),
        ({"encoding": "utf-16"}, "table.csv is not Parquet and not utf-16 text"),
        ({"separator": ";"}, "no header.*separated by the declared ';'"),
    ],
)
def test_wrong_declaration_names_the_cause(tmp_path, declaration, cause):
    with pytest.raises(InputError, match=cause):
        read_values(tmp_path, "amount,shop\n1,café\n", "shop", **declaration)


def test_new_declaration_is_a_change_of_the_tables(tmp_path):
    table = replace_column(create_table(), "amount", ["12.500"] * 60)
    location = write_bank(tmp_path / "bank", table), BANK_SCHEMA, tmp_path / "cache"
    (path := location[0] / "table-format.json").write_text('{"decimal_mark": "."}')
    assert open_index(*location).train.read_records(1)["numeric"][0, 0] == 12.5
    version = identify_data(*location)
    path.write_text('{"decimal_mark": ","}')
    assert has_changed(location[0], version)
    assert open_index(*location).train.read_records(1)["numeric"][0, 0] == 12_500


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_optional_column_is_null_where_it_is_absent(tmp_path, suffix):
    table, names = create_table(), ("amount", "merchant")
    nulls = replace_column(replace_column(table, "amount", pa.nulls(60)), "merchant", pa.nulls(60))
    records = []
    for bank, later in (("absent", table.drop_columns(names)), ("null", nulls)):
        (directory := write_bank(tmp_path / bank) / "train").mkdir()
        directory.with_suffix(".parquet").rename(directory / "0.parquet")
        (pyarrow.csv.write_csv if suffix == ".csv" else pq.write_table)(later, directory / f"1{suffix}")
        index = open_index(tmp_path / bank, replace(BANK_SCHEMA, optional=names), tmp_path / f"{bank}-cache")
        records.append(index.train.read_records(120).tobytes())
    assert records[0] == records[1]
    with pytest.raises(InputError, match=r"lacks the columns \['merchant'\]"):
        open_index(tmp_path / "absent", replace(BANK_SCHEMA, optional=names[:1]), tmp_path / "cache")
