"""A run's parent and its baseline as model blobs."""

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.bilevel.problem import CORRECTION
from fallowmere.data.encoding.scaling import STOPPING_ROWS_BY_IDENTITY
from fallowmere.errors import InputError
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.models.fraud.evaluation import get_head_coefficients
from fallowmere.privacy.keys import CategoryKey
from fallowmere.serving.export import export_model
from fallowmere.training.blobs import pack_model, read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.warm_start import check_parent_blob, create_baseline_arrays
from tests.stages.test_evaluation import OPTIONS, assert_equal_models, finish_run
from tests.support.frame_banks import write_banks

SETTINGS = TrainingSettings(local_steps=2, options=OPTIONS)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("baseline")
    generate_data(path / "data", GeneratorSettings(bank_count=8, seed=120, min_rows=2000, test_frauds=40), 1)
    return path


def create_simulator(directory, settings=SETTINGS, **arguments):
    return Simulator(settings, directory / "data", directory / "cache", **arguments)


def train_blob(simulator, bank_ids=None):
    finish_run(simulator, bank_ids)
    return simulator.server.export_model(simulator.state)


@pytest.fixture(scope="module")
def trained_blob(directory):
    return train_blob(create_simulator(directory))


def test_blob_starts_the_same_run_as_its_export(directory, trained_blob):
    path = export_model(read_model_blob(trained_blob), None, directory / "export")[0]
    from_path = create_simulator(directory, replace(SETTINGS, warm_start=str(path)))
    assert create_simulator(directory, parent=trained_blob).result.state == from_path.result.state


def test_parent_with_another_model_is_refused(directory, trained_blob):
    with pytest.raises(InputError, match="the parent model has model = 'small'"):
        check_parent_blob(
            trained_blob, TrainingSettings(model="full"), read_model_blob(trained_blob).header.schema
        )


def test_worse_model_is_delivered_and_reported(directory, trained_blob):
    simulator, alone = (
        create_simulator(directory, round_count=count, baseline=blob)
        for count, blob in ((3, trained_blob), (2, None))
    )
    assert finish_run(simulator) == ["encoding", "training", "baseline"]
    finish_run(alone)
    assert simulator.result.metrics["baseline_gain_high"] < 0
    assert_equal_models(simulator.get_model(), alone.get_model())


def test_baseline_may_have_another_encoding_size_and_head_mode(directory):
    other = create_simulator(directory, replace(SETTINGS, model="full", head="global"), round_count=2)
    simulator = create_simulator(directory, baseline=train_blob(other, other.bank_ids[:2]))
    assert finish_run(simulator)[-2:] == ["correction", "baseline"]
    metrics = simulator.result.metrics
    assert 0 < metrics["baseline_gain_low"] < metrics["baseline_gain"] < metrics["baseline_gain_high"]


def test_equal_models_differ_only_by_their_fitted_heads(directory, trained_blob):
    simulator = create_simulator(directory, round_count=3, parent=trained_blob, baseline=trained_blob)
    finish_run(simulator)
    metrics = simulator.result.metrics
    assert -0.005 < metrics["baseline_gain_low"] <= metrics["baseline_gain_high"] < 0.005


@pytest.mark.parametrize("is_baseline_damaged", [False, True])
def test_comparison_includes_the_correction(directory, trained_blob, is_baseline_damaged):
    model = read_model_blob(trained_blob)
    network = create_simulator(directory).learner.model.network
    correction = model.parameters[CORRECTION].copy()
    correction[: network.head_width - 1] -= 2 * get_head_coefficients(network, model.parameters)
    damaged = pack_model(
        model.header, model.parameters | {CORRECTION: correction}, model.scaling.to_arrays(), {}
    )
    parent, baseline = (trained_blob, damaged) if is_baseline_damaged else (damaged, trained_blob)
    simulator = create_simulator(directory, round_count=3, parent=parent, baseline=baseline)
    finish_run(simulator)
    metrics = simulator.result.metrics
    assert metrics["baseline_gain_low"] > 0 if is_baseline_damaged else metrics["baseline_gain_high"] < 0


def test_banks_without_the_key_of_the_baseline_report_no_comparison(directory, trained_blob):
    key = CategoryKey.from_seed(1)
    simulator = create_simulator(directory, round_count=3, baseline=trained_blob, category_key=key)
    finish_run(simulator)
    assert simulator.result.metrics["baseline_bank_count"] == 0
    assert "baseline_gain" not in simulator.result.metrics


def test_cold_start_holds_out_the_rows_of_its_baseline(tmp_path):
    def create_columns(rng, table_name, row_count):
        amounts = rng.standard_normal(row_count)
        return {"amount": amounts, "reference": np.arange(row_count), "label": amounts > 1}

    write_banks(tmp_path / "data", create_columns, (2000, 100, 10), numeric=("amount",), id="reference")
    blob = train_blob(create_simulator(tmp_path, round_count=2))
    model = read_model_blob(blob)
    scaling = model.scaling.to_arrays()
    del scaling[STOPPING_ROWS_BY_IDENTITY]
    earlier_blob = pack_model(model.header, model.parameters, scaling, {})
    for parent, baseline, is_by_identity, is_compared in [
        (None, blob, True, True),
        (None, earlier_blob, False, True),
        (earlier_blob, earlier_blob, False, True),
        (blob, earlier_blob, True, False),
    ]:
        simulator = create_simulator(tmp_path, round_count=3, parent=parent, baseline=baseline)
        finish_run(simulator)
        assert (STOPPING_ROWS_BY_IDENTITY in simulator.state.scaling) == is_by_identity
        assert ("baseline_gain" in simulator.result.metrics) == is_compared


@pytest.mark.parametrize(("time", "baseline_time", "is_compared"), [(None, "t", True), ("t", None, False)])
def test_baseline_needs_its_split_only_where_the_run_can_have_it(
    trained_blob, time, baseline_time, is_compared
):
    model = read_model_blob(trained_blob)
    header = replace(model.header, schema=replace(model.header.schema, time=baseline_time))
    blob = pack_model(header, model.parameters, model.scaling.to_arrays(), {})
    assert bool(create_baseline_arrays(blob, SETTINGS, replace(header.schema, time=time))) == is_compared


def test_model_that_has_fitted_the_held_out_rows_is_no_baseline(directory):
    blob = train_blob(create_simulator(directory, TrainingSettings(algorithm="fedavg"), round_count=2))
    assert "baseline" not in finish_run(create_simulator(directory, round_count=3, baseline=blob))
