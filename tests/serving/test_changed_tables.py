"""What a run with real processes does about a disagreeing column, and about labels corrected afterwards."""

import numpy as np
import pyarrow.csv
import pytest

from fallowmere.serving.export import load_export
from tests.support.commands import invoke_command, run_command
from tests.support.tables import create_table, replace_column, write_bank


def write_validation(data_directory, fraud_count):
    path = data_directory / "bank-1" / "validation.csv"
    pyarrow.csv.write_csv(create_table(1000, fraud_count), path)
    return path.stat().st_size


@pytest.fixture(scope="module")
def directories(tmp_path_factory):
    """The data and the finished run of four banks, of which bank-0 trains on amounts in thousandths."""
    data_directory, run_directory = (tmp_path_factory.mktemp(name) for name in ("data", "run"))
    for index in range(4):
        table = create_table(2000, 100, index)
        amounts = table["amount"].to_numpy() * (1 if index else 1000)
        write_bank(data_directory / f"bank-{index}", replace_column(table, "amount", amounts), table, table)
    (data_directory / "bank-1" / "validation.parquet").unlink()
    write_validation(data_directory, 20)
    run_command("simulate", data_directory, "--output", run_directory, "--rounds", 4)
    return data_directory, run_directory


def test_only_the_disagreeing_bank_is_told(directories):
    [path] = (path for path in directories[1].rglob("events.jsonl") if "column_disagrees" in path.read_text())
    assert "bank-0" in path.parts
    assert "column 'amount' of the train table has a typical magnitude" in path.read_text()


def test_corrected_labels_change_neither_predictions_nor_exports(directories, tmp_path):
    data_directory, run_directory = directories
    predictions_path = run_directory / "predictions" / "bank-1.parquet"
    expected_predictions = predictions_path.read_bytes()

    def export_parameters():
        run_command("export", run_directory, "--bank", "bank-1", "--output", tmp_path)
        return load_export(tmp_path).parameters

    expected_parameters = export_parameters()
    assert write_validation(data_directory, 20) == write_validation(data_directory, 200)
    np.testing.assert_equal(export_parameters(), expected_parameters)
    result = invoke_command("simulate", data_directory, "--output", run_directory, "--rounds", 4)
    assert result.exit_code != 0
    assert "changed (bank-1)" in result.output
    assert predictions_path.read_bytes() == expected_predictions
