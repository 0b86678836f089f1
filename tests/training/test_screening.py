"""A wide table's network reads the columns that predict its labels, in every use of the model."""

import dataclasses

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.api import load_scorer
from fallowmere.bilevel.problem import ENCODER
from fallowmere.data.rows import Rows
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.runs.parents import adapt_parent
from fallowmere.serving.explain import explain_labels
from fallowmere.serving.export import export_model
from fallowmere.stages.screening import MIN_NUMERIC_COUNT
from fallowmere.stages.states import ScreeningState, TrainingState
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.job import create_learner, create_rng
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.serving.test_export import run_onnx
from tests.support.frame_banks import write_banks
from tests.support.synthetic_banks import open_local_bank

NUMERIC, CATEGORICAL = tuple(f"x{index}" for index in range(130)), tuple(f"c{index}" for index in range(8))


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Fraud depends on a slope, on both tails of a column, on a column's nulls and on one category."""

    def create_columns(rng, table_name, row_count):
        columns = {name: rng.standard_normal(row_count) for name in NUMERIC}
        columns |= {name: rng.integers(20, size=row_count) for name in CATEGORICAL}
        is_null = rng.random(row_count) < 0.2
        columns["x129"][is_null] = np.nan
        logits = -4 + columns["x7"] + abs(columns["x90"]) + is_null + 1.5 * (columns["c5"] < 3)
        return columns | {"label": rng.random(row_count) < apply_sigmoid(logits)}

    path = tmp_path_factory.mktemp("screening") / "data"
    return write_banks(path, create_columns, (5000, 500, 1000), numeric=NUMERIC, categorical=CATEGORICAL)


def run_rounds(directory, count, **arguments):
    simulator = Simulator(
        TrainingSettings(), directory, directory.with_suffix(".cache"), is_masked=True, **arguments
    )
    for _ in range(count):
        simulator.run_round(simulator.bank_ids)
    return simulator


@pytest.fixture(scope="module")
def simulator(directory):
    simulator = run_rounds(directory, 1)
    assert simulator.state.stage == ScreeningState()
    simulator.result = simulator.server.skip_round(simulator.state)
    simulator.state.apply_result(simulator.result)
    for _ in range(9):
        assert not simulator.run_round(simulator.bank_ids)["skipped"]
    return simulator


def test_network_reads_the_predictive_columns_and_the_segment(directory, simulator):
    columns = simulator.state.header.dimensions.columns
    assert {7, 90, 129} <= set(columns.numeric) and len(columns.numeric) == MIN_NUMERIC_COUNT
    assert {5, simulator.schema.segment_index} <= set(columns.categorical) and len(columns.categorical) <= 4
    model = simulator.get_model()
    assert simulator.learner.dimensions == model.header.dimensions
    rows = simulator._get_test_rows("bank-0", model.scaling)[0]
    assert simulator.evaluate().mean_average_precision > 2.5 * rows.label.mean()


def test_second_round_drops_noisy_copies_of_predictive_columns(tmp_path):
    def create_columns(rng, table_name, row_count):
        values = rng.standard_normal((len(NUMERIC), row_count))
        values[:20] += np.repeat(values[100:110], 2, axis=0)
        logits = -3 + 0.5 * values[100:118].sum(axis=0)
        return dict(zip(NUMERIC, values, strict=True)) | {
            "label": rng.random(row_count) < apply_sigmoid(logits)
        }

    simulator = run_rounds(
        write_banks(tmp_path / "data", create_columns, (5000, 500, 10), numeric=NUMERIC), 2
    )
    assert set(range(20)) <= set(simulator.state.stage.candidates.numeric)
    simulator.run_round(simulator.bank_ids)
    selected = set(simulator.state.header.dimensions.columns.numeric)
    assert set(range(100, 118)) <= selected and not selected & set(range(20))


@pytest.mark.parametrize("has_column_units", [True, msgspec.UNSET], ids=["current", "915eace"])
def test_large_network_keeps_the_initialization_with_which_its_run_began(directory, has_column_units):
    settings, schema = TrainingSettings(model="full"), load_schema(directory / SCHEMA_FILE_NAME)
    learner = create_learner(settings, schema, is_large=True)
    learner = learner.resize(msgspec.structs.replace(learner.dimensions, has_column_units=has_column_units))
    simulator = Simulator(settings, directory, directory.with_suffix(".cache"), learner, is_masked=True)
    while not isinstance(simulator.state.stage, TrainingState):
        simulator.run_round(simulator.bank_ids)
    model = simulator.get_model()
    assert model.header.dimensions.columns
    assert model.header.dimensions.has_column_units is has_column_units
    expected = simulator.learner.model.initialize(create_rng(settings.seed, "initialize"))[ENCODER]
    np.testing.assert_allclose(model.parameters[ENCODER], expected, rtol=0.01)


def test_export_onnx_and_explain_read_the_same_columns(directory, simulator, tmp_path):
    bank = dataclasses.replace(open_local_bank(directory), state_directory=tmp_path / "state")
    export_model(simulator.get_model(), bank, tmp_path / "export")
    path = directory / "bank-0/test.parquet"
    scores = load_scorer(tmp_path / "export").score_rows(pq.read_table(path))[0]
    np.testing.assert_allclose(run_onnx(tmp_path / "export", path), scores, rtol=1e-3)
    assert sum(entry.row_count for entry in explain_labels(simulator.get_model(), bank, 3).sources) == 5000


def test_warm_start_keeps_the_columns_and_a_short_run_reads_all(directory, simulator):
    warm = run_rounds(directory, 1, parent=simulator.server.export_model(simulator.state))
    short = run_rounds(directory, 1, round_count=5)
    assert warm.state.stage == short.state.stage == TrainingState()
    assert warm.state.header.dimensions == simulator.state.header.dimensions
    assert not short.state.header.dimensions.columns


def test_added_column_joins_the_selection_without_changing_a_score(simulator):
    blob, schema = simulator.server.export_model(simulator.state), simulator.schema
    wider_schema = msgspec.structs.replace(schema, numeric=(*NUMERIC, "added"))
    old, new = read_model_blob(blob), read_model_blob(adapt_parent(blob, wider_schema))
    assert new.header.dimensions.columns.numeric == (*old.header.dimensions.columns.numeric, len(NUMERIC))
    rows: Rows = simulator._get_test_rows("bank-0", simulator.get_model().scaling)[0]
    wider = dataclasses.replace(rows, numeric=np.insert(rows.numeric, [130, 260], 1, axis=1))
    np.testing.assert_allclose(
        new.restore_architecture().score(new.parameters, wider),
        old.restore_architecture().score(old.parameters, rows),
        rtol=1e-4,
    )
