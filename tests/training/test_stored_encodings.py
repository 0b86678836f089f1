"""Models that earlier releases trained with other spellings of a category, or with shared null codes."""

import json
from dataclasses import replace
from uuid import UUID

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.data.held_out import find_held_out_rows
from fallowmere.data.rows import SOURCE_HASH_SEED, Spelling
from fallowmere.serving.export import export_model, load_export
from fallowmere.serving.onnx_inputs import read_onnx_inputs
from fallowmere.serving.predict import predict_table
from fallowmere.stages import encoding
from fallowmere.training.blobs import read_model_blob
from tests.support.commands import run_command
from tests.support.encodings import create_rows, find_collision, score_rows, train_banks
from tests.support.stored_runs import FIXTURE_DIRECTORY, extract_fixture
from tests.support.tables import SCHEMA, replace_column

EXPORT_DIRECTORY = FIXTURE_DIRECTORY / "export_v1"
# The output of `predict` at 8a9433c for each table beside this file.
VERSION_ONE_SCORES = json.loads((EXPORT_DIRECTORY / "spellings" / "scores.json").read_text())
AMOUNTS = np.random.default_rng(0).lognormal(3, 0.5, 99).tolist()
MERCHANT_ID = UUID("8f14e45f-ceea-467f-a0e6-1b2c3d4e5f60")


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize(("merchant", "expected_count"), [("shop", 0), ("shop  ", 1)])
def test_changed_spelling_gets_one_warning(tmp_path, caplog, merchant, expected_count, is_resumed):
    table = pq.read_table(EXPORT_DIRECTORY / "table.parquet").take([0] * 3)
    pq.write_table(
        replace_column(table, "merchant", pa.array([None, merchant, merchant])), tmp_path / "table.parquet"
    )
    model = load_export(EXPORT_DIRECTORY)
    if is_resumed:
        model = replace(model, scaling=replace(model.scaling, version_one_spellings=None))
    predict_table(model, tmp_path / "table.parquet", tmp_path / "scores.parquet")
    assert (
        caplog.text.count("is now read as 'shop'" if is_resumed else "'shop' is another category")
        == expected_count
    )


@pytest.mark.parametrize("file_name", VERSION_ONE_SCORES)
def test_export_of_format_version_one_keeps_its_scores(tmp_path, file_name):
    path, expected = EXPORT_DIRECTORY / "spellings" / file_name, VERSION_ONE_SCORES[file_name]
    _, onnx_path = export_model(load_export(EXPORT_DIRECTORY), None, tmp_path / "copy")
    for directory in (EXPORT_DIRECTORY, tmp_path / "copy"):
        predict_table(load_export(directory), path, tmp_path / "scores.parquet")
        np.testing.assert_allclose(pq.read_table(tmp_path / "scores.parquet")["score"], expected, rtol=1e-5)
    session = onnxruntime.InferenceSession(onnx_path)
    metadata = session.get_modelmeta().custom_metadata_map
    for properties in (metadata, {"schema": metadata["schema"], "format_version": "1"}):
        [inputs] = read_onnx_inputs(path, properties)
        np.testing.assert_allclose(session.run(["score"], inputs)[0], expected, rtol=1e-4)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/stored-export-loses-categories.md"
)
def test_run_that_an_earlier_release_resumed_keeps_a_padded_category(tmp_path):
    model, merchants = load_export(EXPORT_DIRECTORY), ["100000000011  "]
    resumed = replace(model, scaling=replace(model.scaling, version_one_spellings=None))
    expected = score_rows(tmp_path, model, None, merchant=merchants)
    assert score_rows(tmp_path, resumed, None, merchant=merchants) == pytest.approx(expected, rel=1e-5)


def test_round_of_format_version_one_is_exported_with_its_spellings(tmp_path):
    extract_fixture("run_v1", tmp_path)
    run_command("export", tmp_path / "run", "--output", tmp_path / "model")
    assert load_export(tmp_path / "model").scaling.has_version_one_spellings


def test_warm_start_from_format_version_one_has_the_categories_of_a_bank_without_padding(tmp_path):
    tables = (create_rows(merchant=[f"a{padding}", f"b{padding}"]) for padding in ("", "  ", "  "))
    model = train_banks(tmp_path, *tables, warm_start=str(EXPORT_DIRECTORY / "model.safetensors")).get_model()
    known, unknown = (score_rows(tmp_path, model, "bank-0", merchant=[name])[0] for name in ("a", "unknown"))
    assert known != unknown


@pytest.mark.parametrize(
    ("paddings", "trained_padding"), [(["  ", "  "], "  "), (["", "  ", "  "], "  "), (["", "", "  "], "")]
)
def test_warm_start_from_format_version_one_keeps_the_most_common_padding(
    tmp_path, paddings, trained_padding
):
    merchant, path = "100000000011", str(EXPORT_DIRECTORY / "model.safetensors")
    [expected] = score_rows(
        tmp_path, load_export(EXPORT_DIRECTORY), None, merchant=[merchant + trained_padding]
    )
    tables = [create_rows(merchant=[merchant + padding]) for padding in paddings]
    model = train_banks(tmp_path, *tables, round_count=1, warm_start=path).get_model()
    scores = score_rows(tmp_path, model, None, merchant=[merchant, merchant + "  "])
    np.testing.assert_allclose(scores, expected, rtol=1e-5)


def test_warm_start_from_format_version_one_also_reads_the_trimmed_category(tmp_path):
    merchants, path = ["100000000011  ", "100000000012  "], str(EXPORT_DIRECTORY / "model.safetensors")
    model = train_banks(tmp_path, *[create_rows(merchant=merchants)] * 2, warm_start=path).get_model()
    padded, trimmed, unknown = (
        score_rows(tmp_path, model, "bank-0", merchant=[value])[0]
        for value in (merchants[0], merchants[0].strip(), "unknown")
    )
    assert padded == trimmed != unknown


def test_timestamp_is_one_category_in_any_zone(tmp_path):
    times = pa.array([1_709_289_900_000, None], pa.timestamp("ms", "Europe/Berlin"))
    model = train_banks(tmp_path, *(create_rows(seed=seed, merchant=times) for seed in (0, 1))).get_model()
    known, respelled, unknown = (
        score_rows(tmp_path, model, "bank-0", merchant=values)[0]
        for values in (times[:1], ["2024-03-01 11:45:00+01:00"], ["unknown"])
    )
    assert known == respelled != unknown


@pytest.mark.parametrize("name", ["merchant", "created_at"])
def test_held_out_rows_do_not_depend_on_the_text_of_a_timestamp(tmp_path, name):
    times = pa.array(1_709_289_900_000 + 60_000 * np.arange(2000), pa.timestamp("ms", "Europe/Berlin"))
    table = create_rows(amount=[20], row_id=[5], merchant=[1])
    table = table.select([column for column in table.column_names if column != name])
    paths = tmp_path / "validation.parquet", tmp_path / "validation.csv"
    pq.write_table(table.append_column(name, times), paths[0])
    pyarrow.csv.write_csv(table.append_column(name, pa.array(map(str, times.to_pylist()))), paths[1])
    assert np.array_equal(*(find_held_out_rows(path, SCHEMA) for path in paths))


def export_released_model(directory, is_encrypted=False, **columns):
    """Train two banks on `columns` with the encoding of 9d71605. Return the model and its export's path."""
    fit_scaling, get_hashes = encoding.fit_scaling, encoding.get_hashes
    absent = dict.fromkeys(["encoding_version", "segment_buckets", "source_buckets"])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(encoding, "fit_scaling", lambda sums: replace(fit_scaling(sums), **absent))
        patch.setattr(
            encoding,
            "get_hashes",
            lambda records, field, _: get_hashes(records, field, Spelling.FORMATTED),
        )
        simulator = train_banks(directory, *(create_rows(seed=seed, **columns) for seed in (0, 1)))
    model = simulator.get_model()
    exported = read_model_blob(simulator.server.export_model(simulator.state)) if is_encrypted else model
    return model, str(export_model(exported, None, directory / "export")[0])


@pytest.mark.parametrize("template", ["name-{}", "CAFÉ {}"])
def test_warm_start_separates_the_values_of_one_coarse_bucket(tmp_path, template):
    segments, sources = (
        find_collision(seed, 1024, template) for seed in (SCHEMA.segment_index, SOURCE_HASH_SEED)
    )
    columns = {"segment": [segments[0], *segments], "origin": sources}
    exported, path = export_released_model(tmp_path / "first", **columns)
    # With one bank that has them, the segments are not in the vocabulary, and only their heads differ.
    simulator = train_banks(tmp_path, create_rows(**columns), create_rows(), warm_start=path)
    before, after = (
        simulator.clients["bank-0"].open_bank(model.scaling).train.read(100)
        for model in (exported, simulator.get_model())
    )
    for old, new in ((before.segment, after.segment), (before.source, after.source)):
        assert (len(set(old)), len(set(new))) == (1, 2)
    first, second, _ = score_rows(tmp_path, simulator.get_model(), "bank-0", segment=[*segments, "unknown"])
    assert first != pytest.approx(second, rel=1e-5)


def test_warm_start_has_a_null_code_only_at_its_bank(tmp_path):
    _, path = export_released_model(tmp_path / "first", amount=[*AMOUNTS, *[9999] * 10])
    tables = (create_rows(amount=[*AMOUNTS, *[missing] * 10]) for missing in (9999, None))
    model = train_banks(tmp_path, *tables, warm_start=path).get_model()
    assert model.scaling.split_version == 1
    for bank_name in ("bank-0", "bank-1", None):
        coded, null, large = score_rows(tmp_path, model, bank_name, amount=[9999, None, 10_099])
        assert coded == pytest.approx(null if bank_name == "bank-0" else large, rel=1e-5)
        assert null != pytest.approx(large, rel=1e-5)


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_warm_start_begins_with_the_scores_of_the_export(tmp_path, is_encrypted):
    columns = {"merchant": ["CAFÉ", "a  b", "shop", "Ö"], "segment": ["Überweisung", "debit"]}
    amounts = [*AMOUNTS, *[9999] * 10]
    exported, path = export_released_model(tmp_path / "first", is_encrypted, amount=amounts, **columns)
    expected = score_rows(tmp_path, exported, None, amount=amounts, **columns)
    for name in ("second", "third"):
        tables = [create_rows(amount=amounts, **columns)] * 2
        model = train_banks(tmp_path / name, *tables, round_count=1, warm_start=path).get_model()
        np.testing.assert_allclose(
            score_rows(tmp_path, model, None, amount=amounts, **columns), expected, rtol=1e-4
        )
        path = str(export_model(model, None, tmp_path / name / "export")[0])


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_warm_start_unifies_the_spellings_that_the_export_lacks(tmp_path, is_encrypted):
    _, path = export_released_model(tmp_path / "first", is_encrypted, merchant=["shop 0", "other"])
    tables = (create_rows(merchant=["shop 0", "shop\u00a00", added]) for added in ("CAFÉ", "Café"))
    model = train_banks(tmp_path, *tables, warm_start=path).get_model()
    for spellings in (["shop 0", "shop\u00a00"], ["CAFÉ", "café"]):
        first, second, unknown = score_rows(tmp_path, model, None, merchant=[*spellings, "unknown"])
        assert first == pytest.approx(second, rel=1e-6)
        assert first != pytest.approx(unknown, rel=1e-5)


@pytest.mark.parametrize(
    ("trained", "other"),
    [(pa.array(["CAFÉ"]), "Café"), (pa.array([MERCHANT_ID.bytes], pa.uuid()), str(MERCHANT_ID))],
    ids=["text", "uuid"],
)
@pytest.mark.parametrize("column", ["merchant", "segment"])
def test_warm_start_reads_another_spelling_as_the_one_that_the_bank_trained(tmp_path, column, trained, other):
    columns = {column: pa.concat_arrays([trained, pa.nulls(1, trained.type)])}
    _, path = export_released_model(tmp_path / "first", **columns)
    model = train_banks(tmp_path, *[create_rows(**columns)] * 2, warm_start=path).get_model()
    known, respelled, unknown = (
        score_rows(tmp_path, model, "bank-0", **{column: values})[0]
        for values in (trained, [other], ["unknown"])
    )
    assert known == respelled != unknown


@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("merchants", [["CAFÉ", "café", "other"], ["CAFÉ", "CafÉ\u200b", "other"]])
def test_warm_start_merges_two_spellings_that_the_export_has_trained(tmp_path, merchants, is_encrypted):
    exported, path = export_released_model(tmp_path / "first", is_encrypted, merchant=merchants)
    *trained_scores, other_score = score_rows(tmp_path, exported, None, merchant=merchants)
    assert trained_scores[0] != pytest.approx(trained_scores[1], rel=1e-3)
    for name in ("second", "third"):
        tables = [create_rows(merchant=merchants)] * 2
        simulator = train_banks(tmp_path / name, *tables, round_count=1, warm_start=path)
        first, second, other = score_rows(tmp_path, simulator.get_model(), None, merchant=merchants)
        assert first == pytest.approx(second, rel=1e-6)
        assert np.isclose(first, trained_scores, rtol=1e-4, atol=0).any()
        assert other == pytest.approx(other_score, rel=1e-4)
        model = (
            read_model_blob(simulator.server.export_model(simulator.state))
            if is_encrypted
            else simulator.get_model()
        )
        path = str(export_model(model, None, tmp_path / name / "export")[0])


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_bank_with_another_spelling_gets_the_row_that_other_banks_trained(tmp_path, is_encrypted):
    exported, path = export_released_model(tmp_path / "first", is_encrypted, merchant=["CAFÉ", "other"])
    tables = (create_rows(merchant=[merchant, "other"]) for merchant in ("CAFÉ", "Café"))
    model = train_banks(tmp_path, *tables, round_count=1, warm_start=path).get_model()
    expected, unknown = score_rows(tmp_path, exported, None, merchant=["CAFÉ", "Café"])
    assert expected != pytest.approx(unknown, rel=1e-3)
    np.testing.assert_allclose(
        score_rows(tmp_path, model, None, merchant=["CAFÉ", "Café"]), expected, rtol=1e-4
    )


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_values_beyond_the_capacity_for_aliases_keep_their_rows(tmp_path, monkeypatch, is_encrypted):
    merchants = [f"CAFÉ {index}" for index in range(6)]
    exported, path = export_released_model(tmp_path / "first", is_encrypted, merchant=merchants)
    monkeypatch.setattr(encoding, "choose_token_capacity", lambda _: 16)
    tables = [create_rows(merchant=merchants)] * 2
    model = train_banks(tmp_path, *tables, round_count=1, warm_start=path).get_model()
    expected, scores = (score_rows(tmp_path, item, None, merchant=merchants) for item in (exported, model))
    np.testing.assert_allclose(scores, expected, rtol=1e-4)


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_warm_start_keeps_a_value_whose_banks_miss_round_one(tmp_path, is_encrypted):
    tables = [create_rows(merchant=["shop", "rare" if index else "other"]) for index in range(3)]
    first = train_banks(tmp_path / "first", *tables)
    exported = read_model_blob(first.server.export_model(first.state)) if is_encrypted else first.get_model()
    path = str(export_model(exported, None, tmp_path / "export")[0])
    simulator = train_banks(tmp_path, *tables, round_count=0, warm_start=path)
    simulator.run_round(simulator.bank_ids[:2])
    expected, scores = (
        score_rows(tmp_path, item.get_model(), None, merchant=["shop", "rare"]) for item in (first, simulator)
    )
    np.testing.assert_allclose(scores, expected, rtol=1e-4)
