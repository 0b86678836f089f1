"""Property: every form of one table gives the same rows and scores, or an error that names the cause."""

import bz2
import csv
import gzip
import io
import json
import lzma
import random
import re
import zipfile
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats import csv_files
from fallowmere.data.indexing.index import open_index
from fallowmere.serving.export import export_model
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.commands import invoke_command, run_command
from tests.support.encodings import create_rows, train_banks
from tests.support.tables import SCHEMA, write_bank

ROW_COUNT = 240
MERCHANTS = [
    [7, 450, 1005, 12_500, 10_005_411, 445_100_000_000_007],
    [1005, 1010, 12_500],
    [0.5, 1.25, 17.0],
    ["10.100.230.110", "10.1.2.3", "017", "12e45", "NA"],
    ["Café Müller", 'TV 55"', "a,b;c|d", "two\nlines", "Joe's", "=1+1", "Total"],
    [UUID(int=index * 7**44).bytes for index in range(1, 5)],
]
COMPRESSORS = {
    "": bytes,
    ".gz": gzip.compress,
    ".bz2": bz2.compress,
    ".xz": lzma.compress,
    ".zst": lambda content: pa.compress(content, "zstd", asbytes=True),
    ".lz4": lambda content: pa.compress(content, "lz4", asbytes=True),
}


@dataclass(frozen=True)
class Form:
    """How a table is stored. `separator` is None for Parquet."""

    separator: str | None
    decimal_mark: str
    has_thousands_separator: bool
    compression: str
    partition_name: str | None
    is_upper_case: bool
    null_text: str
    line_ending: str
    quoting: int
    has_title: bool


def draw_form(rng):
    return Form(
        separator=rng.choice([None, *",;\t|"]),
        decimal_mark=rng.choice(".,"),
        has_thousands_separator=rng.random() < 0.3,
        compression=rng.choice([*COMPRESSORS, ".zip"]),
        partition_name=rng.choice([None, None, "part", SCHEMA.label, SCHEMA.segment, SCHEMA.source]),
        is_upper_case=rng.random() < 0.5,
        null_text=rng.choice(["", "NULL", "\\N"]),
        line_ending=rng.choice(["\n", "\r\n"]),
        quoting=rng.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]),
        has_title=rng.random() < 0.2,
    )


def draw_table(rng, merchants):
    digit_count, scale = rng.choice([0, 2, 3]), rng.choice([3, 7, 12])

    def draw_column(draw_value, null_share=0.1):
        return [None if rng.random() < null_share else draw_value() for _ in range(ROW_COUNT)]

    return pa.table(
        {
            "key": [f"2024.{index:05}" for index in range(ROW_COUNT)],
            "amount": draw_column(lambda: round(rng.lognormvariate(scale, 1), digit_count or None)),
            "row_id": range(ROW_COUNT),
            "merchant": draw_column(lambda: rng.choice(merchants)),
            "card type": draw_column(lambda: rng.choice(["debit", "crédit", "NA", "a/b"])),
            "fraud": draw_column(lambda: int(rng.random() < 0.2), 0),
            "origin": draw_column(lambda: rng.choice(["review", "chargeback"]), 0),
            "part": draw_column(lambda: rng.randrange(12), 0),
        }
    )


def format_cell(value, form):
    if value is None:
        return form.null_text
    if isinstance(value, bytes | str):
        text = value if isinstance(value, str) else str(UUID(bytes=value))
        return text.upper() if form.is_upper_case else text
    text = f"{value:,}" if form.has_thousands_separator else str(value)
    return text.translate(str.maketrans(".,", ",.")) if form.decimal_mark == "," else text


def write_file(table, stem, form):
    if form.is_upper_case:
        table = table.rename_columns([name.upper().replace(" ", "_") for name in table.column_names])
    suffix = ".parquet" if form.separator is None else f".csv{form.compression}"
    path = stem.with_name((stem.name + suffix).upper() if form.is_upper_case else stem.name + suffix)
    path.parent.mkdir(parents=True, exist_ok=True)
    if form.separator is None:
        pq.write_table(table, path, row_group_size=50)
        return path
    text = io.StringIO()
    writer = csv.writer(text, delimiter=form.separator, lineterminator=form.line_ending, quoting=form.quoting)
    writer.writerows([*([["Transactions"], []] if form.has_title else []), table.column_names])
    writer.writerows([format_cell(value, form) for value in row.values()] for row in table.to_pylist())
    if form.compression == ".zip":
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr("table.csv", text.getvalue())
    else:
        path.write_bytes(COMPRESSORS[form.compression](text.getvalue().encode()))
    return path


def write_table(table, stem, form):
    if (name := form.partition_name) is None:
        return write_file(table, stem, form)
    values = table[name].to_pylist()
    for value in set(values):
        directory = (
            f"{quote(name)}={'__HIVE_DEFAULT_PARTITION__' if value is None else quote(str(value), '')}"
        )
        part = table.filter([other == value for other in values]).drop_columns(name)
        write_file(part, stem / directory / "part-0", form)
    return stem


@pytest.fixture(scope="module")
def model_path(tmp_path_factory):
    """An export that has a score of its own for each of MERCHANTS."""
    directory = tmp_path_factory.mktemp("model")
    for index, merchants in enumerate(3 * MERCHANTS):
        table = draw_table(random.Random(index), merchants)
        write_bank(directory / "data" / f"bank-{index}", table, table)
    simulator = Simulator(TrainingSettings(), directory / "data", directory / "cache")
    for _ in range(3):
        simulator.run_round(simulator.bank_ids)
    model = simulator.get_model()
    assert len(model.scaling.vocabulary.values) > len(set().union(*MERCHANTS))
    export_model(model, None, directory / "export")
    return directory / "export"


def read_indexed_rows(bank_directory):
    records = open_index(bank_directory, SCHEMA, bank_directory / ".cache").train.read_records(2 * ROW_COUNT)
    records = records[np.argsort(records["numeric"][:, 1])]
    return np.column_stack([records[name] for name in ("numeric", "categorical", "source", "label")])


@pytest.mark.parametrize("seed", range(60))
def test_form_does_not_change_rows_or_scores(tmp_path, monkeypatch, model_path, seed):
    monkeypatch.chdir(tmp_path)
    rng = random.Random(seed)
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", rng.choice([1024, csv_files.BLOCK_BYTES]))
    table, form = draw_table(rng, rng.choice(MERCHANTS)), draw_form(rng)
    plain, bank = write_bank(Path("plain"), table, table), Path("bank")
    shuffled = table.select(rng.sample(table.column_names, table.num_columns))
    path, _ = (write_table(shuffled, bank / name, form) for name in ("train", "validation"))
    commands = [
        ("check-data", bank),
        ("predict", model_path, path, "--output", "scores.parquet"),
        ("predict", model_path, path, "--key", "key", "--output", "keyed.parquet"),
        ("evaluate", model_path, "--data", bank, "--write-held-out", "held-out.parquet"),
        ("evaluate", model_path, "--table", path, "--json"),
    ]
    results = [invoke_command(*command) for command in commands]
    if results[0].exit_code:
        assert form.separator is not None, form
        assert form.has_thousands_separator or form.decimal_mark == ",", results[0].output
        for result in results:
            assert result.exit_code, form
            assert re.search(r"bank/.*column '(amount|merchant)', row \d+: .*thousands", result.output), form
        return
    assert [result.output for result in results if result.exit_code] == [], form
    np.testing.assert_array_equal(read_indexed_rows(bank), read_indexed_rows(plain), str(form))
    run_command("predict", model_path, plain / "train.parquet", "--output", "expected.parquet")
    keyed, expected = pq.read_table("keyed.parquet"), pq.read_table("expected.parquet")
    assert keyed["score"] == pq.read_table("scores.parquet")["score"]
    assert keyed.sort_by("key")["key"] == table["key"]
    np.testing.assert_allclose(keyed.sort_by("key")["score"], expected["score"], rtol=1e-5)
    comparison = json.loads(results[-1].stdout)
    assert (comparison["row_count"], comparison["fraud_count"]) == (
        ROW_COUNT,
        sum(table["fraud"].to_pylist()),
    )


def test_thousands_points_between_commas_need_a_declaration(tmp_path, caplog):
    amounts = range(1000, 900_000, 1001)
    export_model(
        train_banks(tmp_path, *[create_rows(amount=amounts)] * 2).get_model(), None, tmp_path / "model"
    )
    rows = (f"{amount / 1000:.3f},{index},1,debit" for index, amount in enumerate(amounts))
    (path := tmp_path / "table.csv").write_text("\n".join(["amount,row_id,merchant,card type", *rows]))
    arguments = "predict", tmp_path / "model", path, "--output", tmp_path / "s.csv"
    assert "column 'amount'" in run_command(*arguments, exit_code=1)
    (tmp_path / "table-format.json").write_text('{"thousands_mark": "."}')
    assert "column 'amount'" not in run_command(*arguments) + caplog.text


def test_label_with_nulls_can_be_a_key(tmp_path, model_path):
    labels = pa.array([1, None, 0] * (ROW_COUNT // 3))
    table = draw_table(random.Random(0), MERCHANTS[0]).drop_columns("fraud").append_column("fraud", labels)
    pq.write_table(table, path := tmp_path / "table.parquet")
    run_command("predict", model_path, path, "--key", "fraud", "--output", tmp_path / "scores.parquet")
    assert pq.read_table(tmp_path / "scores.parquet")["fraud"] == table["fraud"]
