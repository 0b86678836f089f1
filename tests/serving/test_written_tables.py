"""The keys that `predict` copies, and the rows that `evaluate` reads and writes."""

import csv
from pathlib import Path
from uuid import UUID

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.data.held_out import find_held_out_rows
from fallowmere.serving.export import export_model, load_export
from fallowmere.training.quality import evaluate_predictions
from tests.support.commands import invoke_command, run_command
from tests.support.encodings import export_with_vocabulary
from tests.support.tables import SCHEMA, create_table, write_bank

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "export_v1"
TABLE = create_table(300, 30)


@pytest.fixture(autouse=True)
def create_export(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    export_model(load_export(FIXTURE_DIRECTORY), None, Path("model"))


def copy_keys(keys, output):
    pq.write_table(TABLE.slice(0, len(keys)).append_column("key", [keys]), "table.parquet")
    return invoke_command("predict", "model", "table.parquet", "--key", "key", "--output", output)


def read_keys(path):
    return [row["key"] for row in csv.DictReader(Path(path).read_text().splitlines())]


def test_formula_is_escaped_reversibly_in_csv_only(caplog):
    formulas = ["=1+1", "+1+1", "-2+3", "@SUM(A1)", "\t=A1", "'=1+1", "-cmd|x!y"]
    others = ["-5", "+44 20", "-1.5e+07", "-k3_x", "a=b", "'quoted'"]
    copy_keys(formulas + others, "scores.csv")
    assert read_keys("scores.csv") == [f"'{key}" for key in formulas] + others
    assert "7 values" in caplog.text
    copy_keys(formulas, "scores.parquet")
    assert pq.read_table("scores.parquet")["key"].to_pylist() == formulas


@pytest.mark.parametrize("key_type", [pa.uuid(), pa.binary(16), pa.binary()], ids=str)
def test_uuid_key_is_text_in_csv_and_keeps_its_type_in_parquet(key_type):
    key = UUID("8f14e45f-ceea-467f-a0e6-1b2c3d4e5f60")
    keys = pa.array([key.bytes, None], key_type)
    for output in ("scores.csv", "scores.parquet"):
        assert copy_keys(keys, output).exit_code == 0
    assert read_keys("scores.csv") == [str(key), ""]
    assert pq.read_table("scores.parquet")["key"] == pa.chunked_array([keys])


def test_binary_key_that_csv_cannot_hold_is_refused():
    assert "write Parquet" in copy_keys([b"\xff\xfe"], "scores.csv").output
    assert not Path("scores.csv").exists()


@pytest.mark.parametrize("title", [b"", b"Reviewed transactions\n"])
@pytest.mark.parametrize("separator", ",;\t|")
def test_held_out_rows_keep_all_their_columns(separator, title):
    export_with_vocabulary(FIXTURE_DIRECTORY, Path("model"))
    Path("bank").mkdir()
    with Path("bank/validation.csv").open("wb") as file:
        file.write(title)
        pyarrow.csv.write_csv(TABLE, file, pyarrow.csv.WriteOptions(delimiter=separator))
    run_command("evaluate", "model", "--data", "bank", "--write-held-out", "rows.csv")
    rows, mask = pyarrow.csv.read_csv("rows.csv"), find_held_out_rows(Path("bank/validation.csv"), SCHEMA)
    assert rows.column_names == TABLE.column_names
    assert rows["row_id"].to_pylist() == mask.nonzero()[0].tolist()


def test_csv_table_partitioned_by_its_label_is_evaluated():
    directory = write_bank(Path("data/bank")) / "test"
    for label, part in ((1, TABLE.slice(0, 30)), (0, TABLE.slice(30))):
        (directory / f"fraud={label}").mkdir(parents=True)
        pyarrow.csv.write_csv(part.drop_columns("fraud"), directory / f"fraud={label}" / "part.csv")
    assert "300 rows with 30 frauds" in run_command("evaluate", "model", "--table", directory)
    run_command("predict", "model", directory, "--output", "predictions/bank.parquet")
    assert evaluate_predictions(Path("data"), Path("predictions")).banks["bank"].fraud_rate == 0.1
