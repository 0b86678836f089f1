"""No damage to an export or to a bank's stored files changes a score unnoticed."""

import shutil
from dataclasses import replace

import numpy as np
import onnx
import pyarrow.parquet as pq
import pytest
from safetensors.numpy import save_file

from fallowmere.bilevel.problem import HEAD
from fallowmere.checked_files import DamagedFileError, read_checked, read_checked_json
from fallowmere.client.held_out_quality import (
    QUALITY_FILE_NAME,
    read_held_out_quality,
    write_held_out_quality,
)
from fallowmere.client.own_model import HEADS_DIRECTORY_NAME, is_head_replaced, load_own_parameters
from fallowmere.data.indexing.index_loader import open_offline_index
from fallowmere.data.reader import write_scores
from fallowmere.errors import InputError
from fallowmere.serving.export import export_model, load_export, read_export
from fallowmere.serving.onnx_file import read_onnx_model
from fallowmere.training.quality import evaluate_predictions
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.tensor_files import read_tensor_file
from tests.serving.test_export import create_random_model
from tests.support.damage import flip_bit, iterate_damaged_copies
from tests.support.tables import SCHEMA


@pytest.fixture
def export_directory(tmp_path):
    export_model(create_random_model(), None, tmp_path / "model")
    return tmp_path / "model"


@pytest.fixture
def bank(banks, tmp_path):
    """A bank without a stored head."""
    source = banks["bank-0002"]
    ignore = shutil.ignore_patterns(HEADS_DIRECTORY_NAME)
    return replace(
        source, state_directory=shutil.copytree(source.state_directory, tmp_path / "state", ignore=ignore)
    )


def load_head(model, bank, fit_head):
    """Return the bank's stored head, where `fit_head()` stands for a fit."""

    def fit_parameters():
        bank.open_data(model)
        return model.parameters | {HEAD: np.full_like(model.parameters[HEAD], fit_head())}

    parameters = load_own_parameters(model, bank.state_directory, bank.data_directory, fit_parameters)
    return float(parameters[HEAD][0])


def get_head_path(model, bank):
    return bank.state_directory / HEADS_DIRECTORY_NAME / f"round-{model.header.round}.bin"


def test_export_with_another_head_than_the_stored_one_is_recognized(simulator, bank, tmp_path):
    model = simulator.get_model()
    arguments = bank.state_directory, model.header.round, tmp_path / "export" / "model.safetensors"
    export_model(model, bank, tmp_path / "export")
    assert not is_head_replaced(*arguments)
    get_head_path(model, bank).unlink()
    assert not is_head_replaced(*arguments)
    load_head(model, bank, lambda: 1)
    assert is_head_replaced(*arguments)


def test_damaged_safetensors_file_is_named(export_directory):
    path = export_directory / "model.safetensors"
    content = path.read_bytes()
    header_size = len(content[: 8 + int.from_bytes(content[:8], "little")].rstrip())
    damaged_headers = (
        header + content[header_size:] for header in iterate_damaged_copies(content[:header_size], 500)
    )
    for copies in (iterate_damaged_copies(content, 40), damaged_headers):
        for damaged in copies:
            path.write_bytes(damaged)
            with pytest.raises(InputError, match=str(path)):
                load_export(export_directory)


@pytest.mark.parametrize(
    ("text", "damaged_text"),
    [(b'"format_version":"5"', b'"format_version":"3"'), (b'"digest"', b'"digesu"')],
    ids=["version", "digest key"],
)
def test_damaged_export_does_not_pass_as_one_without_a_digest(export_directory, text, damaged_text):
    path = export_directory / "model.safetensors"
    path.write_bytes(path.read_bytes().replace(text, damaged_text))
    with pytest.raises(DamagedFileError):
        load_export(export_directory)


def test_digest_of_an_export_survives_another_order_of_its_entries(export_directory):
    tensors, metadata = read_tensor_file(path := export_directory / "model.safetensors")
    save_file(dict(reversed(tensors.items())), path, dict(reversed(metadata.items())))
    assert read_export(path).digest == metadata["digest"]


def test_export_without_a_digest_is_refused_if_it_holds_nan(export_directory):
    tensors, metadata = read_tensor_file(path := export_directory / "model.safetensors")
    del metadata["digest"]
    save_file(tensors, path, metadata | {"format_version": "3"})
    load_export(path)
    tensors[f"parameters.{HEAD}"][0] = np.nan
    save_file(tensors, path, metadata | {"format_version": "3"})
    with pytest.raises(DamagedFileError, match="NaN"):
        load_export(path)


def test_damaged_warm_start_is_refused(export_directory):
    flip_bit(path := export_directory / "model.safetensors", path.stat().st_size // 8 * 4)
    with pytest.raises(InputError, match=f"{path} is damaged"):
        ServerTrainer(TrainingSettings(warm_start=str(path)), SCHEMA).create_initial_round()


def test_damaged_onnx_file_is_named(export_directory):
    content = (path := export_directory / "model.onnx").read_bytes()
    assert read_onnx_model(export_directory) == content
    damaged_ends = (content[:-100] + end for end in iterate_damaged_copies(content[-100:]))
    for copies in (iterate_damaged_copies(content, 40), damaged_ends):
        for damaged in copies:
            path.write_bytes(damaged)
            with pytest.raises(DamagedFileError, match=str(path)):
                read_onnx_model(path)


def test_onnx_file_of_an_earlier_release_opens(export_directory):
    model = onnx.load(path := export_directory / "model.onnx")
    onnx.helper.set_model_props(model, {"format_version": "3"})
    onnx.save(model, path)
    assert read_onnx_model(path) == path.read_bytes()


@pytest.mark.parametrize("offset", [0, 70, -1])
def test_damaged_head_is_fitted_again_and_kept(simulator, bank, caplog, offset):
    model = simulator.get_model()
    assert load_head(model, bank, lambda: 1) == load_head(model, bank, lambda: 2) == 1
    flip_bit(path := get_head_path(model, bank), offset)
    damaged = path.read_bytes()
    assert load_head(model, bank, lambda: 3) == load_head(model, bank, lambda: 4) == 3
    assert f"{str(path)!r} was damaged" in caplog.text
    assert path.with_suffix(".bin.damaged").read_bytes() == damaged


def test_head_of_an_earlier_release_stays_in_use(simulator, bank):
    load_head(model := simulator.get_model(), bank, lambda: 1)
    path = get_head_path(model, bank)
    path.write_bytes(read_checked(path))
    assert load_head(model, bank, lambda: 2) == 1


def test_head_that_is_stored_during_a_fit_is_used_and_not_replaced(simulator, bank):
    model = simulator.get_model()
    assert load_head(model, bank, lambda: 1 + load_head(model, bank, lambda: 1)) == 1
    assert load_head(model, bank, lambda: 3) == 1


def test_another_model_of_the_same_round_replaces_no_head(simulator, bank, caplog):
    model = simulator.get_model()
    other = replace(model, parameters=model.parameters | {HEAD: model.parameters[HEAD] + 1})
    assert [load_head(model, bank, lambda: 1), load_head(other, bank, lambda: 2)] == [1, 2]
    assert "the head of another model" in caplog.text
    assert [load_head(model, bank, lambda: 3), load_head(other, bank, lambda: 3)] == [1, 2]


def test_damaged_held_out_quality_is_named(simulator, bank, tmp_path):
    model, directories = simulator.get_model(), {bank.name: bank.state_directory}
    index = open_offline_index(bank.data_directory, model.header.schema, tmp_path / "cache")
    write_held_out_quality(bank.state_directory, index, model, model.parameters)
    expected, path = read_held_out_quality(directories), bank.state_directory / QUALITY_FILE_NAME
    assert bank.name in expected.banks
    content, legacy_content = path.read_bytes(), read_checked_json(path)
    for damaged in iterate_damaged_copies(content):
        path.write_bytes(damaged)
        with pytest.raises(DamagedFileError, match=str(path)):
            read_held_out_quality(directories)
    path.write_bytes(legacy_content)
    assert read_held_out_quality(directories) == expected


def test_damaged_predictions_are_named(data_directory, tmp_path):
    row_count = pq.read_metadata(data_directory / "bank-0000" / "test.parquet").num_rows
    write_scores(path := tmp_path / "bank-0000.parquet", [np.random.default_rng(0).random(row_count)])
    assert evaluate_predictions(data_directory, tmp_path).banks
    flip_bit(path, path.stat().st_size // 4)
    with pytest.raises(DamagedFileError, match=str(path)):
        evaluate_predictions(data_directory, tmp_path)
