import json

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from tests.support.commands import invoke_command
from tests.support.tables import create_table, replace_column, write_bank

TABLE = create_table()


def run_check(*arguments):
    return invoke_command("check-data", *arguments)


def check_as_json(*arguments):
    """Return the tables of the report and all their findings."""
    result = run_check(*arguments, "--json")
    report = json.loads(result.output)
    assert result.exit_code == (0 if report["valid"] else 1)
    return report["tables"], [finding for table in report["tables"] for finding in table["findings"]]


def test_valid_bank_is_summarized(tmp_path):
    test = replace_column(TABLE, "card type", ["prepaid"] * 20 + ["DEBIT"] * 40).drop_columns(
        ["fraud", "origin"]
    )
    (train, _, test_report), findings = check_as_json(write_bank(tmp_path / "bank", test=test))
    assert findings == []
    assert (train["row_count"], train["fraud_count"], test_report["fraud_count"]) == (60, 6, None)
    assert train["columns"]["amount"]["null_count"] == TABLE["amount"].null_count
    assert train["columns"]["merchant"]["null_count"] == TABLE["merchant"].null_count
    assert train["columns"]["row_id"] == {"null_count": 0, "minimum": 0, "maximum": 59}
    assert test_report["columns"]["card type"] == {"null_count": 0, "distinct_count": 2, "unseen_count": 20}


def test_integer_ids_equal_the_same_ids_as_strings(tmp_path):
    validation = replace_column(TABLE, "merchant", TABLE["merchant"].combine_chunks().cast(pa.string()))
    tables, _ = check_as_json(write_bank(tmp_path / "bank", validation=validation))
    assert tables[1]["columns"]["merchant"]["unseen_count"] == 0


def test_every_faulty_column_is_located_in_a_partitioned_table(tmp_path):
    directory = write_bank(tmp_path / "bank")
    (directory / "train.parquet").unlink()
    (directory / "train").mkdir()
    faulty = replace_column(replace_column(TABLE, "amount", ["1", "x"] * 30), "fraud", [0, 1, 7] * 20)
    pq.write_table(TABLE, directory / "train" / "a.parquet")
    pq.write_table(faulty, path := directory / "train" / "b.parquet")
    _, findings = check_as_json(tmp_path)
    locations = [
        (finding["severity"], finding["path"], finding["column"], finding["row"]) for finding in findings
    ]
    assert locations == [("error", str(path), "amount", 2), ("error", str(path), "fraud", 3)]
    assert f"error: {path}, column 'fraud', row 3: expected a label" in run_check(directory).output


@pytest.mark.parametrize(
    ("validation", "column", "message"),
    [
        (create_table(fraud_count=0), "fraud", "has no fraud"),
        (create_table(fraud_count=55), "fraud", "1 must mean fraud"),
        (create_table(0), None, "has no rows"),
        (replace_column(TABLE, "amount", pa.nulls(60)), "amount", "null in every row"),
        (replace_column(TABLE, "amount", [20, float("inf")] * 30), "amount", "30 infinite values"),
        (replace_column(TABLE, "merchant", ["other"] * 60), "merchant", "100% of the rows"),
    ],
)
def test_warning_does_not_fail_the_check(tmp_path, validation, column, message):
    directory = write_bank(tmp_path / "bank", validation=validation)
    [finding] = check_as_json(directory)[1]
    assert (finding["severity"], finding["column"]) == ("warning", column)
    assert message in finding["message"]
    assert run_check(directory).exit_code == 0


def test_all_banks_are_checked_after_an_error(tmp_path):
    (write_bank(tmp_path / "a") / "validation.parquet").unlink()
    write_bank(tmp_path / "b", TABLE.drop_columns("origin"))
    first, second = check_as_json(tmp_path)[1]
    assert "has no validation.parquet" in first["message"]
    assert "lacks the columns ['origin']" in second["message"]


def test_single_file(tmp_path):
    write_bank(tmp_path / "data" / "bank")
    pyarrow.csv.write_csv(TABLE, path := tmp_path / "march.csv")
    assert "pass --schema" in run_check(path).output
    schema_options = ("--schema", tmp_path / "data" / "schema.json")
    assert "pass --table" in run_check(path, *schema_options).output
    [table], findings = check_as_json(path, *schema_options, "--table", "train")
    assert (table["row_count"], findings) == (60, [])


def test_control_characters_do_not_reach_the_terminal(tmp_path):
    write_bank(tmp_path / "bank\x1b]0;title\x07", validation=create_table(fraud_count=0))
    output = run_check(tmp_path).output
    assert "\x1b" not in output
    assert "bank\\x1b]0;title\\x07" in output


def create_large_table(seed):
    table = create_table(2000, 100, seed)
    return replace_column(table, "row_id", 1_700_000_000 + 5000 * table["row_id"].to_numpy())


@pytest.mark.parametrize(
    ("column", "convert", "message"),
    [
        ("amount", lambda values: 100 * values, "check its unit"),
        ("amount", lambda values: np.nan_to_num(values, nan=-999_999), "the value -999999 in 14.3%"),
        ("amount", lambda values: np.nan_to_num(values, nan=-1), "the value -1 in 14.3%"),
        ("amount", lambda values: np.where(values > 100, values, np.nan), "is null in 9"),
        ("amount", np.zeros_like, "is always 0"),
        ("row_id", lambda values: 1000 * values, "milliseconds since 1970 instead of seconds"),
        ("row_id", lambda values: values / 86_400 + 25_569, "spreadsheet date serials instead of seconds"),
        ("card type", lambda values: (values == "debit").astype(int), "a code that most banks do not use"),
    ],
)
def test_bank_that_disagrees_with_the_others_is_told_how(tmp_path, column, convert, message):
    for seed in range(4):
        table = create_large_table(seed)
        train = replace_column(table, column, convert(table[column].to_numpy())) if seed == 2 else table
        write_bank(tmp_path / f"bank-{seed}", train, table)
    [finding] = (
        finding for finding in check_as_json(tmp_path)[1] if "no training row" not in finding["message"]
    )
    assert (finding["path"], finding["column"]) == (str(tmp_path / "bank-2" / "train.parquet"), column)
    assert message in finding["message"]
