import csv
import io
import unicodedata

import pyarrow.parquet as pq
import pytest

from fallowmere.errors import InputError
from tests.support.tables import create_table, read_records

TABLE = create_table()


def format_csv(table=TABLE, convert=lambda value: value, **dialect):
    text = io.StringIO()
    writer = csv.writer(text, **{"lineterminator": "\n"} | dialect)
    writer.writerow(table.column_names)
    writer.writerows([convert(value) for value in row.values()] for row in table.to_pylist())
    return text.getvalue()


def read_text(tmp_path, text, encoding="utf-8"):
    (tmp_path / "train.csv").write_bytes(text.encode(encoding))
    return read_records(tmp_path / "train.csv")


def use_decimal_comma(value):
    return str(value).replace(".", ",") if isinstance(value, float) else value


CLEAN = format_csv()
VARIANTS = {
    "clean": CLEAN,
    "semicolons": format_csv(delimiter=";"),
    "tabs": format_csv(delimiter="\t"),
    "pipes": format_csv(delimiter="|"),
    "decimal commas": format_csv(convert=use_decimal_comma, delimiter=";"),
    "quoted": format_csv(quoting=csv.QUOTE_ALL),
    "windows": "\ufeff" + format_csv(lineterminator="\r\n"),
    "carriage returns": format_csv(lineterminator="\r"),
    "upper case": CLEAN.replace("amount", "AMOUNT")
    .replace("card type", "Card_Type")
    .replace("debit", "DEBIT"),
    "decomposed accents": unicodedata.normalize("NFD", CLEAN),
    "padded": CLEAN.replace(",", " , "),
    "title": "Fraud export, amount in EUR\n\n" + CLEAN,
    "separator hint": "sep=;\n" + format_csv(delimiter=";"),
    "empty rows": CLEAN.replace("\n", "\n\n,,,,,\n  \n,,\n", 4) + "\n\n",
    "no final newline": CLEAN.rstrip(),
    "trailing separators": CLEAN.replace("\n", ",,\n"),
    "null keyword": format_csv(convert=lambda value: "NULL" if value is None else value),
    "integers as floats": format_csv(convert=lambda value: float(value) if isinstance(value, int) else value),
}


@pytest.mark.parametrize("name", VARIANTS)
def test_variant_gives_the_records_of_parquet(tmp_path, name):
    pq.write_table(TABLE, tmp_path / "train.parquet")
    assert read_text(tmp_path, VARIANTS[name]).tobytes() == read_records(tmp_path / "train.parquet").tobytes()


HEADER = "amount,row_id,merchant,card type,fraud,origin\n"


def test_leading_zeros_distinguish_ids(tmp_path):
    records = read_text(tmp_path, HEADER + "1,1,0742,debit,False,a\n1,1,742,debit,TRUE,a\n")
    assert records["categorical"][0, 0] != records["categorical"][1, 0]
    assert records["label"].tolist() == [0, 1]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("Title\n" + HEADER + "1,1,m,d,0,a\n\n \n12 EUR,1,m,d,0,a\n", "column 'amount', row 6: .*'12 EUR'"),
        (HEADER + '"1,234",1,m,d,0,a\n', "row 2: .*without a thousands separator.*'1,234'"),
        (HEADER.replace(",", ";") + "1,5;1;m;d;0;a\n2,5;1;m;d;0;a\n1.234;1;m;d;0;a\n", "row 4: .*'1.234'"),
        (HEADER + "2024-01-02,1,m,d,0,a\n2024-13-02,1,m,d,0,a\n", "row 3: expected a time"),
        (HEADER + "01/02/2024,1,m,d,0,a\n", "row 2: expected a number"),
        (HEADER + "1,1,m,d,maybe,a\n", "column 'fraud', row 2: .*'maybe'"),
        (HEADER + "1,1,m,d,0,a\n1,1,m\n", "row 3: expected 6 cells, found 3"),
        ("1,1,m,d,0,a\n", "has no header"),
        ("", "has no header"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, text, cause):
    with pytest.raises(InputError, match=f"train.csv.*{cause}"):
        read_text(tmp_path, text)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_other_encodings_are_refused(tmp_path, encoding):
    with pytest.raises(InputError, match="not UTF-8"):
        read_text(tmp_path, CLEAN, encoding)


def test_row_numbers_hold_across_blocks(tmp_path):
    text = HEADER + "1.5,1,m,debit,0,review\n \n" * 60_000 + "x,1,m,d,0,a\n"
    with pytest.raises(InputError, match="row 120002: "):
        read_text(tmp_path, text)
