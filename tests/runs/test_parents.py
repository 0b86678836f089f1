"""A run continues from its parent after a column is added or the category key is replaced."""

import shutil

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fallowmere.api import load_scorer
from fallowmere.bilevel.problem import BASE_TABLE_SCALE, EFFECTS
from fallowmere.data.schema import load_schema
from fallowmere.errors import InputError
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.privacy.keys import CategoryKey
from fallowmere.runs.parents import adapt_parent, inherit_split
from fallowmere.serving.export import export_model
from fallowmere.training.blobs import pack_model, read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.stages.test_evaluation import OPTIONS, finish_run

SETTINGS = TrainingSettings(local_steps=2, head="global", options=OPTIONS)
KEYS = [CategoryKey.from_seed(seed) for seed in range(3)]
ADDED_NUMERIC, ADDED_CATEGORICAL = ("amount", "distance_km"), ("merchant_category",)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """`narrow` and `wide` have the same tables, and the schema of `wide` has the added columns."""
    path = tmp_path_factory.mktemp("parents")
    generate_data(path / "wide", GeneratorSettings(bank_count=6, seed=120, min_rows=2000, test_frauds=40), 1)
    shutil.copytree(path / "wide", path / "narrow")
    schema = load_schema(path / "wide" / "schema.json")
    narrow = replace(
        schema,
        numeric=tuple(name for name in schema.numeric if name not in ADDED_NUMERIC),
        categorical=tuple(name for name in schema.categorical if name not in ADDED_CATEGORICAL),
    )
    wide = replace(
        narrow,
        numeric=narrow.numeric + ADDED_NUMERIC,
        categorical=narrow.categorical + ADDED_CATEGORICAL,
        optional=ADDED_NUMERIC + ADDED_CATEGORICAL,
    )
    for name, item in (("narrow", narrow), ("wide", wide)):
        (path / name / "schema.json").write_bytes(msgspec.json.encode(item))
    return path


def create_simulator(directory, name="narrow", key_index=0, parent=None):
    """The banks have the key `key_index`, and backups of the earlier ones."""
    key = CategoryKey(KEYS[key_index].secret, {key.fingerprint: key for key in KEYS[:key_index]})
    if parent is not None:
        parent = adapt_parent(parent, load_schema(directory / name / "schema.json"), key.fingerprint)
    return Simulator(
        SETTINGS,
        directory / name,
        directory / f"{name}-cache",
        category_key=key,
        parent=parent,
        is_masked=True,
    )


def export_blob(simulator):
    return simulator.server.export_model(simulator.state)


def score_rows(simulator, blob=None, reversed_column=None):
    """Return the shared model's scores for the test rows of one bank, through an export."""
    directory = simulator._data_directory
    model = read_model_blob(blob or export_blob(simulator)).decrypt_vocabulary(simulator.category_key)
    export_model(model, None, directory.parent / "export")
    table = pq.read_table(directory / simulator.bank_ids[0] / "test.parquet")
    if reversed_column:
        table = table.drop_columns(reversed_column).append_column(
            reversed_column, table[reversed_column][::-1]
        )
    return load_scorer(directory.parent / "export").score_rows(table)[0]


@pytest.fixture(scope="module")
def first_run(directory):
    simulator = create_simulator(directory)
    finish_run(simulator)
    return simulator


def continue_run(directory, parent, name="narrow", key_index=0):
    """Return a run from the model of `parent` after its encoding round, which trains nothing."""
    simulator = create_simulator(directory, name, key_index, export_blob(parent))
    simulator.run_round(simulator.bank_ids)
    return simulator


@pytest.mark.parametrize(
    "steps", [[("wide", 0)], [("narrow", 1)], [("wide", 1)], [("narrow", 1), ("narrow", 2), ("wide", 2)]]
)
def test_adapted_parent_keeps_its_scores(directory, first_run, steps):
    simulator = first_run
    for name, key_index in steps:
        simulator = continue_run(directory, simulator, name, key_index)
    np.testing.assert_allclose(
        score_rows(simulator), score_rows(continue_run(directory, first_run)), rtol=0.02
    )


def test_added_columns_are_scaled_as_in_a_cold_start_and_are_learned(directory, first_run):
    warm, cold = continue_run(directory, first_run, "wide"), create_simulator(directory, "wide")
    cold.run_round(cold.bank_ids)
    scalings = [read_model_blob(export_blob(simulator)).scaling for simulator in (warm, cold)]
    np.testing.assert_allclose(scalings[0].center[-2:], scalings[1].center[-2:], rtol=0.05)
    assert scalings[0].added_column_count is None
    for _ in range(8):
        warm.run_round(warm.bank_ids)
    # An export would still be the parent, which only an evaluation replaces.
    model = read_model_blob(export_blob(warm))
    parameters = warm.learner.resize(model.header.dimensions).algorithm.get_model(warm.state.get_arrays())
    blob = pack_model(model.header, parameters, model.scaling.to_arrays(), {})
    for name in (*ADDED_NUMERIC, *ADDED_CATEGORICAL):
        assert not np.allclose(score_rows(warm, blob, name), score_rows(warm, blob)), name


def test_new_key_shares_no_token_and_no_row_with_the_replaced_one(directory, first_run):
    old, new = (
        read_model_blob(export_blob(run))
        for run in (first_run, continue_run(directory, first_run, key_index=1))
    )
    assert new.scaling.vocabulary.key_fingerprint == KEYS[1].fingerprint
    assert len(new.scaling.vocabulary.values) >= len(old.scaling.vocabulary.values) > 100
    assert not np.isin(new.scaling.vocabulary.values, old.scaling.vocabulary.values).any()
    assert old.parameters[EFFECTS].any() and not new.parameters[EFFECTS].any()
    with pytest.raises(InputError, match="category key has fingerprint"):
        new.decrypt_vocabulary(KEYS[0])


@pytest.mark.parametrize(("scale", "has_base"), [(0.25, True), (1e-6, False)])
def test_shrunk_base_tables_stay_shrunk_in_the_next_run(directory, first_run, scale, has_base):
    model = read_model_blob(export_blob(continue_run(directory, first_run, key_index=1)))
    parameters = model.parameters | {BASE_TABLE_SCALE: np.array([scale], np.float32)}
    blob = pack_model(model.header, parameters, model.scaling.to_arrays(), {})
    simulator = create_simulator(directory, key_index=1, parent=blob)
    models = read_model_blob(blob), read_model_blob(export_blob(simulator))
    expected, actual = (
        item.decrypt_vocabulary(simulator.category_key).parameters[EFFECTS] for item in models
    )
    np.testing.assert_allclose(actual, expected, atol=1e-4)
    assert bool(models[1].scaling.vocabulary.base) == has_base


def test_split_is_inherited_only_where_it_differs_from_that_of_all_columns(directory, first_run):
    wide, blob = load_schema(directory / "wide" / "schema.json"), export_blob(first_run)
    assert inherit_split(first_run.schema, blob) == first_run.schema
    inherited = inherit_split(wide, blob)
    assert inherited.split == first_run.schema.split_columns != wide.split_columns
    assert inherit_split(wide, adapt_parent(blob, inherited)) == inherited
    assert inherit_split(other := replace(wide, numeric=wide.numeric[1:]), blob) == other


def test_column_before_those_of_the_parent_is_refused(first_run):
    schema = replace(first_run.schema, numeric=("amount", *first_run.schema.numeric))
    with pytest.raises(InputError, match="list these columns first"):
        adapt_parent(export_blob(first_run), schema)
