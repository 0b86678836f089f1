"""Rows that are appended to a CSV file are read by themselves, with the result of reading the whole file."""

from pathlib import Path

import numpy as np
import pytest

from fallowmere.data.formats import csv_files
from fallowmere.data.indexing import cache_builder, pages
from fallowmere.data.indexing.index import list_entries, open_index
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from tests.data.test_index_updates import list_strata, read_all_records
from tests.support.table_writers import append_bytes, wait_for_tick

SCHEMA = Schema(
    numeric=("amount", "row_id"), categorical=("shop",), label="fraud", source="origin", segment="shop"
)
HEADER = "shop,amount,row_id,fraud,origin\n"
ROW_COUNT = 300


def format_rows(day, shop="s{}", amount="{}.25"):
    row_ids = range(day * ROW_COUNT, (day + 1) * ROW_COUNT)
    return "".join(
        f"{shop.format(row % 7)},{amount.format(row * 37 % 101 + 1)},"
        f"{row + 1000},{int(row % 5 == 0)},o{row % 3}\n"
        for row in row_ids
    )


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(cache_builder, "MIN_UPDATED_BYTES", 0)
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", 2000)
    (tmp_path / "validation.csv").write_text(HEADER + format_rows(0))
    return tmp_path / "train.csv"


def append_text(path, text):
    wait_for_tick()
    append_bytes(path, text.encode())


def describe_index(path, cache_name=".cache"):
    """Return the digest, the strata and the sorted rows of the index, or its error."""
    try:
        cache = open_index(path.parent, SCHEMA, path.parent / cache_name).train
    except InputError as error:
        return str(error)
    records = read_all_records(cache)
    records["is_stopping_row"] = 0
    return cache.table_digest, list_strata(cache), sorted(record.tobytes() for record in records)


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
def test_only_the_appended_rows_are_parsed(path, monkeypatch, line_end):
    path.write_bytes(("Report\n" + HEADER + format_rows(0)).replace("\n", line_end).encode("utf-8-sig"))
    describe_index(path)
    texts, parse_rows = [], csv_files.CsvFile._parse_rows
    monkeypatch.setattr(
        csv_files.CsvFile,
        "_parse_rows",
        lambda file, text, row: texts.append(text) or parse_rows(file, text, row),
    )
    for day in range(1, 4):
        append_text(path, rows := format_rows(day).replace("\n", line_end))
        texts.clear()
        description = describe_index(path)
        assert set(b"".join(texts).decode().split()) == set(rows.split())
        assert description == describe_index(path, f".{day}")


TOTAL = sum(row * 37 % 101 + 1.25 for row in range(2 * ROW_COUNT))
STARTS = {
    "plain": format_rows(0),
    "ambiguous numbers": format_rows(0, amount="{}.125").replace(",1000,", ",1000.5,"),
    "integers": format_rows(0, amount="{}"),
    "decimal commas": format_rows(0, amount='"{},25"'),
    "times": format_rows(0, amount="2024-03-01 10:00:00"),
    "no line break": format_rows(0).rstrip(),
    "lists": format_rows(0, shop='"{},5"'),
    "backslashes": format_rows(0, shop=r"\\host\share{}"),
}
ENDINGS = {
    "plain": format_rows(1),
    "grouped numbers": format_rows(1, amount="{}.234.567"),
    "decimal commas": format_rows(1, amount='"{},25"'),
    "ambiguous numbers": format_rows(1, amount="{}.500"),
    "invalid number": format_rows(1) + "s1,5 EUR,1,0,o1\n",
    "points": format_rows(1, shop="{}.5"),
    "escaped quotes": format_rows(1, shop=r'"a \"{}\" b"'),
    "total": format_rows(1) + f"Total,{TOTAL},,0,o1\n",
    "running total": format_rows(1) + f"Total,{TOTAL},5,0,o1\n" + format_rows(2),
    "subtotal": format_rows(1) + "Subtotal,17.5,,,\n" + format_rows(2),
    "open quote": 's1,"5,1,0,o1\n' + format_rows(1),
    "blank rows": "\n,,,,\n",
}


@pytest.mark.parametrize("start", STARTS)
def test_result_is_that_of_the_whole_file(path, start):
    for ending, text in ENDINGS.items():
        wait_for_tick()
        path.write_text(HEADER + STARTS[start])
        assert not isinstance(describe_index(path, f".{ending}"), str)
        for index, appended in enumerate([text, format_rows(3)]):
            append_text(path, appended)
            assert describe_index(path, f".{ending}") == describe_index(path, f".{ending} {index}"), ending


@pytest.mark.parametrize("change_metadata", [Path.touch, lambda path: path.write_bytes(path.read_bytes())])
def test_unchanged_bytes_keep_all_rows_after_an_append(path, change_metadata):
    path.write_text(HEADER + format_rows(0))
    describe_index(path)
    append_text(path, format_rows(1))
    expected = describe_index(path)
    wait_for_tick()
    change_metadata(path)
    assert describe_index(path) == expected


def test_edit_of_an_earlier_row_is_noticed(path):
    path.write_text(HEADER + format_rows(0))
    describe_index(path)
    wait_for_tick()
    path.write_text(HEADER + format_rows(0).replace(",1,o", ",0,o", 1) + format_rows(1))
    assert describe_index(path) == describe_index(path, ".new")


def test_page_reads_every_part(path, monkeypatch):
    monkeypatch.setattr(cache_builder, "MAX_RECORD_COUNTS", (200, 200))
    path.write_text(HEADER)
    for day in range(3):
        append_text(path, format_rows(day))
        cache = open_index(path.parent, SCHEMA, path.parent / ".cache").train
    list_entries(path.parent, SCHEMA, path.parent / ".cache")[0].build_page(0)
    cached, paged = (
        read_all_records(item)["numeric"][:, 1] for item in (cache, *pages.load_pages(cache, SCHEMA))
    )
    assert not set(cached) & set(paged)
    np.testing.assert_allclose(np.histogram(paged, 3, (1000, 1900))[0], 200 / 3, rtol=0.35)
