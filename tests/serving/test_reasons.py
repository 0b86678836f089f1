"""Reasons and thresholds of a model of planted causes, through the commands and the scorer."""

import json
import shutil
from dataclasses import replace
from functools import partial
from unittest.mock import ANY
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.serving.export import export_model, read_export
from fallowmere.serving.export_scorer import load_scorer
from fallowmere.serving.memory_tables import read_feature
from fallowmere.serving.reasons import select_reasons
from tests.serving.planted_causes import CAUSES, DAY_COUNT, draw_table, write_planted_consortium
from tests.support.commands import run_command
from tests.support.synthetic_banks import open_local_bank, run_simulator

ALERT_RATE = 0.02
TABLE, CAUSE_MASKS = draw_table(np.random.default_rng(100), 20_000)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    """The model, a bank, and a directory with the export `model` and TABLE as `rows.parquet`."""
    directory = tmp_path_factory.mktemp("planted")
    data_directory = write_planted_consortium(directory / "data", seed=0)
    model, bank = run_simulator(data_directory).get_model(), open_local_bank(data_directory)
    export_model(model, bank, directory / "model", ALERT_RATE)
    pq.write_table(TABLE, directory / "rows.parquet")
    return model, bank, directory


@pytest.fixture(scope="module")
def directory(trained):
    return trained[2]


@pytest.fixture(scope="module")
def scored(directory):
    return load_scorer(directory / "model").score_rows(TABLE, reason_count=3)


@pytest.mark.parametrize("cause", CAUSES)
def test_strongest_reasons_are_the_planted_cause(scored, cause):
    expected, indices = CAUSES[cause], np.flatnonzero(CAUSE_MASKS[cause])
    found = [{reason.column for reason in scored.reasons[index][: len(expected)]} for index in indices]
    assert len(found) > 100
    assert np.mean([columns == expected for columns in found]) > 0.8


def test_reasons_have_the_tables_own_names_and_values(directory):
    row = TABLE.take(np.flatnonzero(CAUSE_MASKS["segment"])[:1]).to_pylist()[0]
    row = {name.title(): value for name, value in (row | {"channel": " PHONE "}).items()}
    (reasons,) = load_scorer(directory / "model").score_rows(row, reason_count=20).reasons
    assert reasons[0][:2] == ("Channel", " PHONE ")
    assert all(reason.value == row[reason.column] for reason in reasons)
    effects = [reason.effect for reason in reasons]
    assert effects == sorted(effects, reverse=True)
    assert min(effects) > 0


def test_effect_is_the_change_of_the_log_odds_against_an_unknown_value(directory, scored):
    index = int(np.flatnonzero(CAUSE_MASKS["merchant"])[0])
    (neutral,), _ = load_scorer(directory / "model").score_rows(
        TABLE[index:].to_pylist()[0] | {"merchant": "new"}
    )
    odds_ratio = scored.scores[index] / (1 - scored.scores[index]) / (neutral / (1 - neutral))
    (reason,) = (reason for reason in scored.reasons[index] if reason.column == "merchant")
    assert reason.effect == pytest.approx(np.log(odds_ratio), abs=1e-3)


def test_segment_is_compared_with_an_unknown_one(directory, scored):
    scorer, rows = load_scorer(directory / "model"), TABLE[:2000].to_pydict()
    unknown = scorer.score_rows(rows | {"channel": ["wallet"] * 2000}, reason_count=20)
    assert not [reason for reasons in unknown.reasons for reason in reasons if reason.column == "channel"]
    index = int(np.flatnonzero(CAUSE_MASKS["segment"])[0])
    (reason,) = (reason for reason in scored.reasons[index] if reason.column == "channel")
    score, neutral = scored.scores[index], unknown.scores[index]
    # Unknown segments are spread over several spare heads, which differ by their initial values.
    assert reason.effect == pytest.approx(np.log(score / (1 - score) / (neutral / (1 - neutral))), abs=0.05)


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        (pa.array([UUID(int=2**127).bytes], pa.uuid()), str(UUID(int=2**127))),
        (pa.array([b"printable bytes!"], pa.uuid()), str(UUID(bytes=b"printable bytes!"))),
        (pa.array([UUID(int=2**127).bytes]), str(UUID(int=2**127))),
        (pa.array(["Café".encode()]), "Café"),
    ],
)
def test_binary_value_of_a_reason_is_its_text(column, expected):
    schema = Schema(numeric=(), categorical=(), label="fraud", source="source", segment="shop")
    read_column = partial(read_feature, pa.table({"shop": column}), schema, 1)
    ((reason,),) = select_reasons(np.ones((1, 1), np.float32), read_column, {"shop": "shop"}, 1)
    assert reason.value == expected


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("options", [(), ("--reasons-for-alerts",)])
def test_predict_writes_the_scorers_alerts_and_reasons(directory, scored, tmp_path, suffix, options):
    table_path, output_path = tmp_path / "rows.parquet", tmp_path / f"scores.{suffix}"
    pq.write_table(TABLE[:1000].rename_columns([name.upper() for name in TABLE.column_names]), table_path)
    run_command("predict", directory / "model", table_path, "--output", output_path, "--reasons", 2, *options)
    rows = (pq.read_table if suffix == "parquet" else pyarrow.csv.read_csv)(output_path).to_pylist()
    assert [row["alert"] for row in rows] == scored.alerts[:1000].tolist()
    for row, reasons in zip(rows, scored.reasons, strict=False):
        if reasons and (row["alert"] or not options):
            assert row["reason_1"] == reasons[0].column.upper()
            assert row["reason_1_effect"] == pytest.approx(reasons[0].effect, abs=1e-3)
            assert suffix == "csv" or row["reason_1_value"] == str(reasons[0].value)
        else:
            assert not row["reason_1"]


@pytest.mark.parametrize("test_table", ["intact", "absent", "invalid"])
def test_every_version_keeps_the_alert_rate_on_new_rows(trained, tmp_path, test_table):
    model, bank, _ = trained
    bank = replace(bank, data_directory=shutil.copytree(bank.data_directory, tmp_path / "bank"))
    if test_table == "absent":
        (bank.data_directory / "test.parquet").unlink()
    elif test_table == "invalid":
        pq.write_table(pa.table({"other": [1]}), bank.data_directory / "test.parquet")
    earlier_model = run_simulator(trained[1].data_directory.parent, 8).get_model()
    results = []
    for version in (earlier_model, model):
        export_model(version, bank, tmp_path / "model", ALERT_RATE)
        results.append(load_scorer(tmp_path / "model").score_rows(TABLE))
        # Each of the two samples has 400 alerts, so the ratio has a deviation of 7%.
        assert results[-1].alerts.mean() == pytest.approx(ALERT_RATE, rel=0.21)
        if test_table == "intact":
            rows = pq.read_table(bank.data_directory / "test.parquet")
            assert load_scorer(tmp_path / "model").score_rows(rows).alerts.mean() == ALERT_RATE
    assert results[0].threshold != results[1].threshold


def test_evaluate_gives_the_threshold_for_a_daily_budget_or_a_false_positive_rate(directory, scored):
    arguments = "evaluate", directory / "model", "--table", directory / "rows.parquet"
    labels, amounts = TABLE["label"].to_numpy(), TABLE["amount"].to_numpy()
    (point,) = json.loads(run_command(*arguments, "--alerts-per-day", 10, "--json"))["alerts"]
    is_alert = scored.scores >= point["threshold"]
    # The times span slightly less than DAY_COUNT.
    assert point["alert_count"] == is_alert.sum() == 10 * DAY_COUNT - 1
    assert point["recall"] == pytest.approx(is_alert[labels].mean())
    assert point["recall_by_amount"] == pytest.approx(
        amounts[labels & is_alert].sum() / amounts[labels].sum()
    )
    options = "--alerts-per-day", 50, "--transactions-per-day", 10_000, "--json"
    assert json.loads(run_command(*arguments, *options))["alerts"][0]["alert_count"] == 100

    result = json.loads(run_command(*arguments, "--false-positive-rate", 0.005, "--json"))
    (point,) = result["alerts"]
    assert (scored.scores[~labels] >= point["threshold"]).sum() == int(0.005 * (~labels).sum())
    assert point["recall"] == pytest.approx(result["models"][0]["recall"])
    assert f"{point['threshold']:.9g}" in run_command(*arguments, "--false-positive-rate", 0.005)


def test_bad_alert_options_name_their_cause(trained, tmp_path):
    model, bank, directory = trained
    evaluate = "evaluate", directory / "model", "--data", bank.data_directory
    assert "--transactions-per-day" in run_command(*evaluate, "--alerts-per-day", 5, exit_code=2)
    assert "finite" in run_command(*evaluate, "--alerts-per-day", "nan", exit_code=2)
    assert "'total'" in run_command(*evaluate, "--amount", "total", exit_code=1)
    predict = "predict", directory / "model", directory / "rows.parquet", "--output", tmp_path / "out.csv"
    assert "must differ" in run_command(*predict, "--key", "alert", exit_code=1)
    with pytest.raises(InputError, match="needs a bank"):
        export_model(model, None, tmp_path / "shared", ALERT_RATE)
    export_model(model, bank, tmp_path / "plain")
    assert read_export(tmp_path / "plain").threshold is None
    with pytest.raises(InputError, match="has no threshold"):
        load_scorer(tmp_path / "plain").score_rows(TABLE[:1]).alerts  # noqa: B018
    with pytest.raises(InputError, match="reason_count"):
        load_scorer(tmp_path / "plain").score_rows(TABLE[:1], reason_count=-1)


@pytest.mark.parametrize("convert", [pa.Table.to_pydict, pa.table])
def test_a_few_rows_get_the_reasons_that_they_have_in_a_large_table(directory, scored, convert):
    indices = [int(np.flatnonzero(mask)[0]) for mask in CAUSE_MASKS.values()] + [0, 1]
    result = load_scorer(directory / "model").score_rows(convert(TABLE.take(indices)), reason_count=3)
    for actual, index in zip(result.reasons, indices, strict=True):
        # A dict's NaN is read as null.
        assert actual == [
            (name, ANY if value != value else value, effect) for name, value, effect in scored.reasons[index]
        ]
    assert any(result.reasons)


def test_float32_value_has_its_shortest_digits():
    column = pa.array([0.1, None], pa.float32())
    reasons = select_reasons(np.ones((2, 1), np.float32), {"x": column}.get, {"x": "X"}, 1)
    assert reasons == [[("X", 0.1, 1.0)], [("X", None, 1.0)]]


def test_absent_optional_column_is_null_in_each_row():
    schema = Schema(numeric=("x",), categorical=(), segment="kind", label="y", source="z", optional=("x",))
    assert read_feature({"kind": ["a", "b"]}, schema, 2, "x").to_pylist() == [None, None]
