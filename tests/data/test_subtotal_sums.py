"""A subtotal is refused whatever its label is, and a table without one is read."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fallowmere.data.files.snapshot import take_snapshot
from fallowmere.data.formats import csv_files
from fallowmere.data.formats.subtotal_sums import SubtotalSearch
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

SCHEMA = Schema(
    numeric=("amount", "count"), categorical=("merchant", "channel"), label="y", source="s", segment="channel"
)


def count_rows(tmp_path, lines, separator=",", schema=SCHEMA):
    text = "\n".join(["id,amount,count,merchant,channel", *lines])
    text = text.replace(",", ";").replace(".", ",") if separator == ";" else text
    (path := tmp_path / "table.csv").write_text(text)
    return sum(len(batch.columns) for batch in read_batches(path, ["channel"], schema=schema))


def create_report(template, group_sizes, precedes_terms=False):
    rng, lines = np.random.default_rng(0), []
    for group, size in enumerate(group_sizes):
        amounts = rng.lognormal(3, 1, size).round(2)
        rows = [f"t{index},{amount},2,Shell,c{group}" for index, amount in enumerate(amounts)]
        rows.insert(0 if precedes_terms else size, template.format(f"{amounts.sum():.2f}", f"c{group}"))
        lines += rows
    return lines


@pytest.mark.parametrize(
    "template",
    [
        ",{},,,Teilergebnis",
        ",{},,,Somme {}",
        ",{},,,Sous-total\u00a0: {}",
        "小計,{},,,{}",
        "Razem,{},,wszyscy,{}",
        ",{},,,",
        "NULL,{},NULL,NULL,{}",
        "7,{},9,Total March,",
    ],
)
@pytest.mark.parametrize("group_sizes", [(40, 30), (1, 2, 1, 3, 2)])
@pytest.mark.parametrize(("separator", "block_size"), [(",", 100), (";", csv_files.BLOCK_BYTES)])
def test_subtotal_is_refused(tmp_path, monkeypatch, template, group_sizes, separator, block_size):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", block_size)
    with pytest.raises(InputError, match=f"row {group_sizes[0] + 2}: this is a totals row"):
        count_rows(tmp_path, [*create_report(template, group_sizes), "t,1.5,2,Shell,c9"], separator)
    with pytest.raises(InputError, match="row 2: this is a totals row"):
        count_rows(tmp_path, create_report(template, group_sizes, precedes_terms=True), separator)


@pytest.mark.parametrize("label", ["Total", "Razem"])
@pytest.mark.parametrize("block_size", [100, csv_files.BLOCK_BYTES])
def test_subtotal_without_a_blank_is_refused(tmp_path, monkeypatch, label, block_size):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", block_size)
    with pytest.raises(InputError, match="row 42: this is a totals row"):
        count_rows(tmp_path, create_report(f"0,{{}},0,{label},{{}}", (40, 30)))


@pytest.mark.parametrize("block_size", [*range(60, 130, 10), csv_files.BLOCK_BYTES])
def test_single_repayment_of_all_purchases_is_read(tmp_path, monkeypatch, block_size):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", block_size)
    lines = create_report("0,{},2,Repayment,{}", (40, 30))[:-1]
    assert count_rows(tmp_path, lines) == 71


def test_repayments_are_read_with_ids_or_a_declaration(tmp_path):
    lines = create_report("t,{},2,Repayment,{}", (40, 30))
    assert count_rows(tmp_path, lines, schema=replace(SCHEMA, id="id")) == 72
    with pytest.raises(InputError, match=r"row 42: .*check_totals.*table-format\.json"):
        count_rows(tmp_path, lines)
    (tmp_path / "table-format.json").write_text('{"check_totals": false}')
    assert count_rows(tmp_path, lines) == 72
    assert count_rows(tmp_path, ["Subtotal,5,,,", *lines, "Total,7,,,"]) == 74


@pytest.mark.parametrize("block_size", [100, csv_files.BLOCK_BYTES])
def test_single_total_without_a_blank_or_a_known_word_is_refused(tmp_path, monkeypatch, block_size):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", block_size)
    with pytest.raises(InputError, match="row 42: this is a totals row"):
        count_rows(tmp_path, create_report("0,{},0,Razem,{}", (40,)))


@pytest.mark.parametrize("null_text", ["", " ", "NULL", "\\N"])
def test_row_without_the_declared_id_is_refused(tmp_path, null_text):
    # The amount is no sum of the rows above it, as after a filter.
    lines = ["t1,10.25,2,Shell,chip"] * 20
    lines.insert(8, f"{null_text},999.5,3,Razem,chip")
    assert count_rows(tmp_path, lines) == 21
    with pytest.raises(InputError, match="column 'id', row 10: the id is null"):
        count_rows(tmp_path, lines, schema=replace(SCHEMA, id="ID"))


def test_snapshot_is_searched_until_one_whole_pass_finds_no_subtotal(tmp_path, monkeypatch):
    searches, find_row_number = [], SubtotalSearch.find_row_number
    monkeypatch.setattr(
        SubtotalSearch, "find_row_number", lambda self: searches.append(self) or find_row_number(self)
    )
    for lines, expected_count in (
        (["t,1.5,2,Shell,chip"] * 9, 1),
        ([*create_report(",{},,,", (40, 30)), "t,1,2,a,b"], 3),
    ):
        (path := tmp_path / "table.csv").write_text("\n".join(["id,amount,count,merchant,channel", *lines]))
        snapshot = take_snapshot(path)
        searches.clear()
        next(read_batches(snapshot, ["channel"], schema=SCHEMA))
        for _ in range(3):
            with suppress(InputError):
                list(read_batches(snapshot, ["channel"], schema=SCHEMA))
        assert len(searches) == expected_count


def test_parquet_file_with_a_null_id_is_refused(tmp_path):
    pq.write_table(
        pa.table({"id": [1, 2, None], "channel": ["chip"] * 3}), path := tmp_path / "table.parquet", 2
    )
    with pytest.raises(InputError, match="column 'id': the id is null"):
        list(read_batches(path, ["channel"], schema=replace(SCHEMA, id="id")))


@pytest.mark.parametrize("merchant", ["Total Wine", "Total", "Relais Total", "Dim Sum", "Count Basie Center"])
def test_purchase_with_the_only_null_is_read(tmp_path, merchant):
    rows = [f"{index},{index}.25,2,Shell,chip" for index in range(20)]
    assert count_rows(tmp_path, [*rows, f"77,19.5,3,{merchant},", *rows]) == 41


def test_sum_by_chance_is_read_if_other_rows_have_its_nulls(tmp_path):
    rows = ["1,10.25,2,Shell,chip"] * 20
    assert count_rows(tmp_path, [*rows, "1,205,2,Shell,", *["1,7,2,Shell,"] * 2, *rows]) == 43


@pytest.mark.parametrize("cells", ["Total,chip", "Shell,average", "Shell,"])
def test_repeated_null_code_is_no_sum(tmp_path, cells):
    rows = [*["1,10.25,2,Shell,chip"] * 20, "1,2147483647,2,Shell,chip", f"t,2147483647,2,{cells}"]
    assert count_rows(tmp_path, [*rows, rows[0]]) == 23


def test_small_sum_beside_a_merchant_named_total_is_read(tmp_path):
    row = "t,10.25,1,Shell,chip"
    assert count_rows(tmp_path, [row, row, "t,7.5,2,Total,", row]) == 4


def test_random_tables_with_nulls_are_read(tmp_path):
    rng = np.random.default_rng(0)
    for _ in range(300):
        size = int(rng.choice([5, 30, 200]))
        amounts = rng.choice(
            [rng.choice([9.99, 19.98, 10, 20, 50, 100], size), rng.normal(size=size).round(1)]
        )
        columns = [range(size), amounts, rng.zipf(2, size) - 1, ["Shell"] * size, ["chip"] * size]
        cells = np.array([list(map(str, column)) for column in columns]).T
        cells[:, 1:][rng.random((size, 4)) < rng.choice([0.01, 0.1, 0.5])] = ""
        assert count_rows(tmp_path, map(",".join, cells)) == size
