"""A frozen warm start with many fraud labels trains its dense matrices on."""

import numpy as np
import pytest

from fallowmere.bilevel.arrays import create_scalar, name_group
from fallowmere.bilevel.default import restart
from fallowmere.bilevel.default.census import MEAN_TO_MEDIAN, Census
from fallowmere.bilevel.default.packing import pack_state
from fallowmere.bilevel.default.row_sketch import report_sketch
from fallowmere.bilevel.default.state import ROW_OVERLAP, TRAINS_WHILE_FROZEN
from fallowmere.bilevel.problem import BANK_COUNT, EFFECTS, EMBEDDING, ENCODER, ROW_SKETCH
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.stages.test_evaluation import finish_run
from tests.support.frame_banks import write_banks


def create_simulator(directory, parent=None):
    """With a `parent`, the column `new` also predicts fraud."""

    def create_columns(rng, table_name, row_count):
        (old, new), merchants = rng.standard_normal((2, row_count)), rng.integers(20, size=row_count)
        logits = -4.5 + old + (merchants % 5 == 1) + (1.5 * new if parent else 1)
        labels = rng.random(row_count) < apply_sigmoid(logits)
        return {"old": old, "new": new, "merchant": merchants, "label": labels}

    write_banks(
        directory, create_columns, (10_000, 500, 5000), numeric=("old", "new"), categorical=("merchant",)
    )
    return Simulator(
        TrainingSettings(), directory, directory.with_suffix(".cache"), parent=parent, is_masked=True
    )


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    simulator = create_simulator(tmp_path_factory.mktemp("parent") / "data")
    finish_run(simulator)
    return simulator.server.export_model(simulator.state)


def test_fine_tuning_learns_a_new_numeric_pattern_and_keeps_the_tables(parent, tmp_path, monkeypatch):
    monkeypatch.setattr(restart, "MIN_NEW_SHARES", (2, 2))
    finish_run(frozen := create_simulator(tmp_path / "frozen", parent))
    monkeypatch.setattr(restart, "MIN_FINE_TUNED_COUNT", 0)
    finish_run(tuned := create_simulator(tmp_path / "tuned", parent))
    assert tuned.evaluate().mean_average_precision > 1.15 * frozen.evaluate().mean_average_precision
    expected = read_model_blob(parent).parameters
    np.testing.assert_allclose(frozen.get_model().parameters[ENCODER], expected[ENCODER], rtol=1e-5)
    for name in (EFFECTS, EMBEDDING, ROW_SKETCH, BANK_COUNT):
        np.testing.assert_allclose(tuned.get_model().parameters[name], expected[name], atol=0.01)


@pytest.mark.parametrize(
    ("example_count", "new_share", "is_stored_run", "is_frozen", "is_fine_tuned"),
    [
        (10_000, 0.002, False, True, False),
        (10_000, 0.01, False, False, False),
        (200_000, 0.03, False, True, True),
        (200_000, 0.05, False, False, False),
        (5_000_000, 0.14, False, True, True),
        (5_000_000, 0.16, False, False, False),
        (5_000_000, 0.03, True, True, False),
        (5_000_000, 0.05, True, False, False),
    ],
)
def test_mode_follows_the_fraud_labels_and_their_new_share(
    example_count, new_share, is_stored_run, is_frozen, is_fine_tuned
):
    census = Census(1, 1, np.log(example_count / MEAN_TO_MEDIAN))
    state = name_group("census", pack_state(census)) | {ROW_OVERLAP: create_scalar(1 - new_share)}
    state[restart.PARENT_SKETCH] = report_sketch(np.ones(4))
    if not is_stored_run:
        state[TRAINS_WHILE_FROZEN] = create_scalar(1)
    assert (restart.is_frozen(state), restart.is_fine_tuned(state)) == (is_frozen, is_fine_tuned)
