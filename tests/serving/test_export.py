import errno
import os
import stat
from dataclasses import replace

import msgspec
import numpy as np
import onnx
import onnxruntime
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from safetensors.numpy import save_file

from fallowmere.bilevel.problem import HEAD
from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.formats.parquet_files import BATCH_ROW_COUNT
from fallowmere.errors import InputError
from fallowmere.serving.export import export_model, load_export
from fallowmere.serving.onnx_file import read_onnx_model
from fallowmere.serving.onnx_inputs import read_onnx_inputs
from fallowmere.serving.predict import predict_table
from fallowmere.training.blobs import ModelHeader, SharedModel
from fallowmere.training.job import create_learner
from fallowmere.training.settings import TrainingSettings
from tests.support.tables import SCHEMA, create_table, replace_column


def predict_scores(export_directory, table_path):
    predict_table(load_export(export_directory), table_path, export_directory / "scores.parquet")
    return pq.read_table(export_directory / "scores.parquet")["score"].to_numpy()


def run_onnx(export_directory, table_path):
    onnx.checker.check_model(export_directory / "model.onnx", full_check=True)
    session = onnxruntime.InferenceSession(read_onnx_model(export_directory))
    batches = read_onnx_inputs(table_path, session.get_modelmeta().custom_metadata_map)
    return np.concatenate([session.run(["score"], inputs)[0] for inputs in batches])


def create_random_model(size="small", schema=SCHEMA):
    settings, rng = TrainingSettings(model="full" if size == "large" else size), np.random.default_rng(0)
    learner = create_learner(settings, schema, is_large=size == "large")
    parameters = {
        name: block + 0.05 * rng.standard_normal(len(block), np.float32)
        for name, block in learner.model.initialize(rng).items()
    }
    return SharedModel(
        ModelHeader(settings, schema, 3, learner.dimensions), parameters, create_identity_scaling(schema)
    )


def test_onnx_runtime_matches_predict_for_a_trained_bank(simulator, banks, tmp_path):
    bank = banks["bank-0000"]
    export_model(simulator.get_model(), bank, tmp_path)
    expected = predict_scores(tmp_path, bank.data_directory / "test.parquet")
    assert expected.max() > 100 * expected.min()
    np.testing.assert_allclose(run_onnx(tmp_path, bank.data_directory / "test.parquet"), expected, rtol=1e-4)


@pytest.mark.parametrize(
    ("size", "schema"),
    [
        ("small", SCHEMA),
        ("full", SCHEMA),
        ("large", SCHEMA),
        ("small", msgspec.structs.replace(SCHEMA, numeric=())),
    ],
    ids=["small", "full", "large", "no numeric column"],
)
def test_onnx_runtime_matches_predict_on_unusual_values(tmp_path, size, schema):
    table = replace_column(create_table(), "card type", ["DEBIT", "Crédit", "É東", "", None, " a "] * 10)
    table = replace_column(table, "amount", [np.inf, -np.inf, np.nan, None, 1e38, -1e-30] * 10)
    pq.write_table(table, tmp_path / "table.parquet")
    export_model(create_random_model(size, schema), None, tmp_path)
    expected = predict_scores(tmp_path, tmp_path / "table.parquet")
    assert len(set(expected)) > 20
    np.testing.assert_allclose(run_onnx(tmp_path, tmp_path / "table.parquet"), expected, rtol=1e-4)


def test_each_bank_exports_its_own_head(simulator, banks, tmp_path):
    heads = []
    for name in ("bank-0000", "bank-0001"):
        export_model(simulator.get_model(), banks[name], tmp_path)
        heads.append(load_export(tmp_path / "model.safetensors").parameters[HEAD])
        expected = simulator.clients[name].personalize_model(
            simulator.get_model(), simulator.private_states[name]
        )
        np.testing.assert_array_equal(heads[-1], expected[HEAD])
    assert (heads[0] != heads[1]).sum() > 1


def test_predict_keeps_the_row_order_across_batches_and_formats(tmp_path):
    export_model(create_random_model(), None, tmp_path)
    table = create_table().drop_columns(["fraud", "origin"])
    pq.write_table(table, tmp_path / "small.parquet")
    expected = predict_scores(tmp_path, tmp_path / "small.parquet")
    indices = np.random.default_rng(0).integers(len(table), size=BATCH_ROW_COUNT + 100)
    pq.write_table(table.take(indices), tmp_path / "large.parquet")
    np.testing.assert_allclose(
        predict_scores(tmp_path, tmp_path / "large.parquet"), expected[indices], rtol=1e-5
    )
    pyarrow.csv.write_csv(table.take(indices), tmp_path / "large.csv")
    assert predict_table(
        load_export(tmp_path), tmp_path / "large.csv", tmp_path / "scores.csv"
    ).row_count == len(indices)
    np.testing.assert_allclose(
        pyarrow.csv.read_csv(tmp_path / "scores.csv")["score"], expected[indices], rtol=1e-5
    )


def test_table_without_rows_gives_no_scores(tmp_path):
    pq.write_table(create_table(0), tmp_path / "empty.parquet")
    assert (
        predict_table(
            create_random_model(), tmp_path / "empty.parquet", tmp_path / "scores.parquet"
        ).row_count
        == 0
    )
    assert pq.read_table(tmp_path / "scores.parquet").schema == pa.schema({"score": pa.float32()})


def test_predict_does_not_overwrite_its_input(tmp_path):
    pq.write_table(create_table(), path := tmp_path / "table.parquet")
    with pytest.raises(InputError, match="would overwrite"):
        predict_table(create_random_model(), path, path)
    assert pq.read_table(path) == create_table()


def test_predict_refuses_parameters_of_another_architecture(tmp_path):
    model = replace(create_random_model(), header=ModelHeader(TrainingSettings(model="full"), SCHEMA, 3))
    with pytest.raises(InputError, match="parameters, but model 'full'"):
        predict_table(model, tmp_path / "table.parquet", tmp_path / "scores.parquet")


def test_other_files_are_refused_as_a_model(tmp_path):
    export_model(create_random_model(), None, tmp_path)
    with pytest.raises(InputError, match=r"cannot read .*model\.onnx"):
        load_export(tmp_path / "model.onnx")
    save_file({"weights": np.zeros(1)}, tmp_path / "model.safetensors", {"format_version": "99"})
    with pytest.raises(InputError, match="format version 99"):
        load_export(tmp_path)


def test_onnx_nodes_have_distinct_names(tmp_path):
    export_model(create_random_model(), None, tmp_path)
    names = [node.name for node in onnx.load(tmp_path / "model.onnx").graph.node]
    assert all(names)
    assert len(set(names)) == len(names)


def test_export_follows_the_umask_and_keeps_the_mode_of_replaced_files(tmp_path):
    previous_umask = os.umask(0o027)
    try:
        paths = export_model(create_random_model(), None, tmp_path)
        assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o640}
        for path in paths:
            path.chmod(0o604)
        export_model(create_random_model(), None, tmp_path)
    finally:
        os.umask(previous_umask)
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o604}


def test_error_of_an_unreadable_export_has_the_cause(tmp_path):
    (tmp_path / "model.safetensors").symlink_to("model.safetensors")
    with pytest.raises(InputError, match=os.strerror(errno.ELOOP)):
        load_export(tmp_path)
