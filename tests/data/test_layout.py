"""No bank, table or file is left out or read twice without a message."""

import json
from pathlib import Path

import pyarrow.csv
import pytest

from fallowmere.data.files.layout import find_table, list_banks, list_files
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.reader import write_scores
from fallowmere.errors import InputError
from fallowmere.generator.writer import SCHEMA
from fallowmere.training.quality import evaluate_predictions
from tests.support.commands import run_command
from tests.support.tables import create_table, write_bank


def create_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("id\n1\n")


@pytest.mark.parametrize("name", ["train.CSV", "Train.csv", "TRAIN.PARQUET", "train.Csv.GZ", "TRAIN/a.csv"])
def test_table_name_matches_in_any_letter_case(tmp_path, name):
    create_files(tmp_path, f"bank/{name}")
    assert list_banks(tmp_path) == ["bank"]
    assert list_files(find_table(tmp_path / "bank", "train")) == [tmp_path / "bank" / name]


@pytest.mark.parametrize("name", ["test.xlsx", "test.snappy.parquet", "test.txt", "test.zip"])
def test_table_with_an_unsupported_suffix_is_refused(tmp_path, name):
    create_files(tmp_path, "test.py", "test.parquet.bak")
    assert find_table(tmp_path, "test") is None
    create_files(tmp_path, name)
    with pytest.raises(InputError, match=f"{name} has no supported suffix"):
        find_table(tmp_path, "test")


@pytest.mark.parametrize("name", ["bank-b", "bank-a/test.parquet", "bank-c/train.parquet"])
def test_broken_link_is_an_error(tmp_path, name):
    write_bank(tmp_path / "bank-a")
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).symlink_to("unmounted")
    assert f"{name} is a broken link" in run_command("check-data", tmp_path, exit_code=1)


def test_directory_without_tables_is_named(tmp_path, caplog):
    write_bank(tmp_path / "bank-a")
    create_files(tmp_path, "bank-b/training.csv", "_truth/a.csv")
    (tmp_path / "bank-c").mkdir()
    tables = json.loads(run_command("check-data", tmp_path, "--json"))["tables"]
    assert [table["path"] for table in tables if table["findings"]] == [
        str(tmp_path / name) for name in ("bank-b", "bank-c")
    ]
    assert list_banks(tmp_path) == ["bank-a"]
    assert [name in caplog.text for name in ("bank-b", "bank-c", "_truth")] == [True, True, False]


def test_upper_case_table_is_checked_by_its_name(tmp_path):
    write_bank(tmp_path / "bank")
    pyarrow.csv.write_csv(create_table(), tmp_path / "bank" / "TEST.CSV")
    assert "errors: 0" in run_command("check-data", tmp_path / "bank" / "TEST.CSV")


@pytest.mark.parametrize(
    "copy", ["MARCH.zip", "MARCH.CSV.GZ", "march.snappy.parquet", "March.zstd.parquet", "MARCH.CSV.old"]
)
def test_two_forms_of_one_file_are_refused(tmp_path, copy):
    create_files(tmp_path, "MARCH.CSV", "march.2.csv", "2023/march.zip")
    assert len(list_files(tmp_path)) == 3
    create_files(tmp_path, copy)
    with pytest.raises(InputError, match="two forms of one file"):
        list_files(tmp_path)


def test_hard_links_of_one_file_are_refused(tmp_path):
    create_files(tmp_path, "march.csv")
    (tmp_path / "latest.csv").hardlink_to(tmp_path / "march.csv")
    with pytest.raises(InputError, match="read twice"):
        list_files(tmp_path)


@pytest.mark.parametrize("name", ["run-2030-01-01T08:30", "run:1"])
def test_relative_path_with_a_colon(tmp_path, monkeypatch, name):
    monkeypatch.chdir(tmp_path)
    run_command("generate", name, "--banks=2", "--min-rows=100", "--test-frauds=3", "--workers=1")
    run_command("check-data", name)
    for bank in list_banks(Path(name)):
        [batch] = read_batches(Path(name, bank, "test.parquet"), [SCHEMA.label])
        write_scores(Path(name, f"{bank}.parquet"), [batch.columns[0].to_numpy()])
    assert evaluate_predictions(Path(name), Path(name)).mean_average_precision == 1


def test_lost_and_found_is_neither_a_bank_nor_a_part_of_a_table(tmp_path, caplog):
    create_files(tmp_path, "bank/train/a.csv", "bank/train/lost+found/#12", "lost+found/train.csv")
    assert list_banks(tmp_path) == ["bank"]
    assert list_files(tmp_path / "bank" / "train") == [tmp_path / "bank" / "train" / "a.csv"]
    assert not caplog.text
