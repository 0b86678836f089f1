"""Tables as xz, Spark, Hive, Delta Lake and spreadsheets write them are read whole and once, or refused."""

import gzip
import json
import lzma

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats import csv_files
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.held_out import find_held_out_rows
from fallowmere.errors import InputError
from tests.support.commands import run_command
from tests.support.tables import SCHEMA, create_table, write_bank


def read_column(path, name="id"):
    return [value for batch in read_batches(path, ["id", name]) for value in batch.columns[name].to_pylist()]


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content if isinstance(content, bytes) else content.encode())


@pytest.mark.parametrize("padding_size", [4, 200_000])
def test_xz_streams_with_padding_are_read(tmp_path, padding_size):
    streams = (lzma.compress(text) + bytes(padding_size) for text in (b"id\n1\n", b"", b"2\n", b"3\n"))
    write_files(tmp_path, {"a.csv.xz": b"".join(streams)})
    assert read_column(tmp_path) == ["1", "2", "3"]


def test_damage_anywhere_in_a_later_xz_stream_is_refused(tmp_path):
    first, second = lzma.compress(b"id\n1\n"), lzma.compress(b"2\n")
    for index in range(len(second)):
        flipped = second[:index] + bytes([second[index] ^ 1]) + second[index + 1 :]
        for damaged in (flipped, second[: index or 1]):
            write_files(tmp_path, {"a.csv.xz": first + damaged})
            with pytest.raises(InputError, match="cannot read"):
                read_column(tmp_path)


@pytest.mark.parametrize(
    "name", ["base_0000001", "base_0000001_v0000007", "day=1/delete_delta_0000002_0000002"]
)
def test_transactional_hive_table_is_refused(tmp_path, name):
    write_files(tmp_path, {f"{name}/000000_0": "id\n1\n"})
    for path in (tmp_path, tmp_path / name):
        with pytest.raises(InputError, match="transactional Hive"):
            read_column(path)


@pytest.mark.parametrize(
    "name",
    [
        "snapshot/snapshot-2024-03-01.tar",
        "snapshot/snapshot-1",
        "metadata/1-a.metadata.json",
        "base_0000001/a",
    ],
)
def test_unrelated_file_in_an_ancestor_is_ignored(tmp_path, name):
    write_files(tmp_path, {name: "other", "bank/train/a.csv": "id\n1\n"})
    assert read_column(tmp_path / "bank" / "train") == ["1"]


@pytest.mark.parametrize(
    ("added", "cause"),
    [([0], "does not list part-1"), ([0, 1, 2], "lists part-2-tid-7-a.csv, which is missing")],
)
def test_files_must_match_their_commit(tmp_path, added, cause):
    names = [f"part-{index}-tid-7-a.csv" for index in range(3)]
    write_files(
        tmp_path, dict.fromkeys(names[:2], "id\n1\n") | {"_committed_7": json.dumps({"added": names[:2]})}
    )
    assert len(read_column(tmp_path)) == 2
    write_files(tmp_path, {"_committed_7": json.dumps({"added": [names[index] for index in added]})})
    with pytest.raises(InputError, match=cause):
        read_column(tmp_path)


def test_empty_parts_are_skipped_unless_there_is_no_other(tmp_path):
    write_bank(tmp_path / "bank")
    directory = tmp_path / "bank" / "train"
    write_files(
        directory, {"day=1/0.csv": "", "day=1_$folder$": "", "1.csv.gz": gzip.compress(b""), "2": "\n"}
    )
    with pytest.raises(InputError, match="is empty"):
        read_column(directory)
    directory.with_suffix(".parquet").rename(directory / "3.parquet")
    assert "errors: 0" in run_command("check-data", tmp_path)
    write_files(directory, {"4.parquet": ""})
    assert "4.parquet is empty" in run_command("check-data", tmp_path, exit_code=1)


def test_delta_log_supplies_added_and_partition_columns(tmp_path):
    (tmp_path / "x7").mkdir()
    pq.write_table(pa.table({"id": [1]}), tmp_path / "x7" / "a.parquet")
    pq.write_table(pa.table({"id": [2], "HOUR": [5]}), tmp_path / "x7" / "b.parquet")
    schema = json.dumps({"fields": [{"name": name} for name in ("id", "hour", "day")]})
    actions = [
        {"metaData": {"schemaString": schema, "partitionColumns": ["day"]}},
        *({"add": {"path": f"x7/{day}.parquet", "partitionValues": {"day": day}}} for day in "ab"),
    ]
    write_files(tmp_path, {f"_delta_log/{0:020}.json": "\n".join(map(json.dumps, actions))})
    assert (read_column(tmp_path, "hour"), read_column(tmp_path, "day")) == ([None, 5], ["a", "b"])
    with pytest.raises(InputError, match="lacks the columns"):
        read_column(tmp_path, "minute")


def test_delta_statistics_are_not_decoded(tmp_path):
    pq.write_table(pa.table({"id": [1]}), tmp_path / "a.parquet")
    add_type = pa.struct({"path": pa.string(), "stats_parsed": pa.timestamp("ms")})
    checkpoint = pa.table({"add": pa.array([{"path": "a.parquet", "stats_parsed": 10**15}], add_type)})
    (tmp_path / "_delta_log").mkdir()
    pq.write_table(checkpoint, tmp_path / "_delta_log" / f"{0:020}.checkpoint.parquet")
    assert read_column(tmp_path) == [1]


def test_far_date_in_an_error_is_no_traceback(tmp_path):
    table = (
        create_table()
        .drop_columns("fraud")
        .append_column("fraud", pa.array([10**15] * 60, pa.timestamp("ms")))
    )
    write_bank(tmp_path / "bank", table)
    assert "expected a label" in run_command("check-data", tmp_path, exit_code=1)


@pytest.mark.parametrize("padding_count", [0, 300_000])
@pytest.mark.parametrize("is_quote_first", [False, True])
@pytest.mark.parametrize("cell", [r'"A\\B"', r"A\\B"])
def test_double_backslash_is_refused_beside_escaped_quotes(tmp_path, cell, is_quote_first, padding_count):
    rows = [f"1,{cell},x", *["2,x,x"] * padding_count, r'3,x,"TV 55\" black"']
    lines = ["id,merchant,note", *(reversed(rows) if is_quote_first else rows)]
    write_files(tmp_path, {"a.csv": "\n".join(lines)})
    with pytest.raises(InputError, match=f"'merchant', row {lines.index(rows[0]) + 1}: two backslashes"):
        read_column(tmp_path, "merchant")
    assert set(read_column(tmp_path, "note")) == {"x", 'TV 55" black'}


def test_escaped_quote_does_not_unescape_another_column(tmp_path):
    write_files(tmp_path, {"a.csv": "id,merchant,note\n" + r'1,"A\\","TV 55\" black"'})
    with pytest.raises(InputError, match="'merchant', row 2: two backslashes"):
        read_column(tmp_path, "merchant")


def test_double_backslash_in_an_extra_column_is_accepted(tmp_path):
    header = ",".join([*SCHEMA.feature_columns, "note", "path"])
    write_files(tmp_path, {"a.csv": "\n".join([header, *[r'1,1,m,debit,"TV 55\" black","A\\B"'] * 9])})
    assert len(find_held_out_rows(tmp_path, SCHEMA)) == 9


def test_backslashes_are_literal_beside_doubled_quotes(tmp_path):
    write_files(tmp_path, {"a.csv": "id,merchant,note\n" + r'1,"\\A\B","TV 55"" black"'})
    assert read_column(tmp_path, "merchant") == [r"\\A\B"]


def test_first_row_may_have_backslash_escapes(tmp_path):
    write_files(tmp_path, {"a.csv": 'id,device,note\n1,"{\\"a\\":1,\\"b\\":2}",\n2,none,ok\n'})
    assert read_column(tmp_path, "device") == ['{"a":1,"b":2}', "none"]


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        (' "SHOP 1"', "SHOP 1"),
        ('  "1, Main St" ', "1, Main St"),
        (' "a"", ""b"', 'a", "b'),
        (' "TV 55\\", black"', 'TV 55", black'),
        (' "TV" 55', ' "TV" 55'),
        ('"a, ""b"", c"', 'a, "b", c'),
    ],
)
def test_quoted_cell_after_a_space(tmp_path, cell, expected):
    write_files(tmp_path, {"a.csv": f'"id", "note", "last"\n1,{cell}, x\n2,{cell}, x\n'})
    assert read_column(tmp_path, "note") == [expected] * 2


@pytest.mark.parametrize(
    ("row", "later_rows"),
    [
        ("Total,465,", ""),
        ("TOTAL:,,", "\n"),
        ("Total rows: 30,,", ""),
        ("Итого,465.00,", ""),
        (",465,", ",,\n"),
        ("Exported by the risk team,,", ""),
        ("online Total,12,", ""),
        ("Average,15.5,", ""),
        ("Subtotal,465,", "t31,1,Shell\n"),
        ("online Total,12,", "t31,1,Shell\n"),
        ("Total for online:,12,", "t31,1,Shell\n"),
        (",465,Shell Ergebnis", "t31,1,Shell\n"),
        (",465,Zwischensumme", "t31,1,Shell\n"),
        (",465,Sous-total Shell", "t31,1,Shell\n"),
        ("Total,465,", "t31,1,Shell\n"),
    ],
)
def test_totals_row_is_refused_with_its_number(tmp_path, row, later_rows):
    text = "reference,id,merchant\n" + "".join(f"t{index},{index},Total\n" for index in range(1, 31))
    write_files(tmp_path, {"a.csv": f"{text}{row}\n{later_rows}"})
    with pytest.raises(InputError, match="row 32: this is a totals row"):
        read_column(tmp_path)
    write_files(tmp_path, {"a.csv": f"{text}t31,466,\n"})
    assert len(read_column(tmp_path)) == 31


@pytest.mark.parametrize("block_size", [50, csv_files.BLOCK_BYTES])
def test_subtotal_is_told_from_a_merchant_by_the_whole_file(tmp_path, monkeypatch, block_size):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", block_size)
    text = "merchant,id,zip\nRelais Total,12,\nTotal,3,\n" + "Shell,1,75001\n" * 30 + "Shell,2,\n"
    write_files(tmp_path, {"a.csv": text})
    assert len(read_column(tmp_path)) == 33
    write_files(tmp_path, {"a.csv": text + "Relais,12,75002\n"})
    with pytest.raises(InputError, match="row 2: this is a totals row"):
        read_column(tmp_path)
    write_files(tmp_path, {"a.csv": text + "Relais,12,75002\nRelais Total,5,75003\n"})
    assert len(read_column(tmp_path)) == 35


def test_subtotal_with_two_text_cells_is_refused(tmp_path):
    write_files(tmp_path, {"a.csv": "id,amount,hour,channel\n1,5,3,chip\nSubtotal,5,,chip\n2,7,4,online\n"})
    with pytest.raises(InputError, match="totals row"):
        read_column(tmp_path)


def test_merchant_named_total_with_the_only_null_is_read(tmp_path):
    write_files(tmp_path, {"a.csv": "id,merchant,channel\n1,Shell,chip\n2,Total Wine,\n3,Shell,chip\n"})
    assert read_column(tmp_path) == ["1", "2", "3"]
