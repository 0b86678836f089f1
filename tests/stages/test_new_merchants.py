"""A masked warm start learns a merchant that its parent has not seen, and loses no round."""

from functools import partial

import msgspec
import numpy as np
import pytest

from fallowmere.bilevel.default import restart
from fallowmere.bilevel.problem import EFFECTS
from fallowmere.data.reader import iterate_rows
from fallowmere.data.rows import concatenate_rows
from fallowmere.masking.planning import PlanSettings
from fallowmere.models.fraud.model import VERSION_ONE_DIMENSIONS
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.stages.masked_rounds import OVERFLOW_METRIC
from fallowmere.stages.schedule import RESTART_METRIC
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.stages.test_evaluation import finish_run
from tests.support.frame_banks import write_banks

MERCHANT_COUNT = 100
# The new merchant's rows have log-odds that are higher by 5.2 than those of the others.
NEW_FRAUD_COUNT, NEW_LEGITIMATE_COUNT = 12, 2
MIN_LEARNED_EFFECT = 3.5


def create_simulator(directory, parent=None, **arguments):
    """With a `parent`, each training table has further rows of one new merchant."""

    def create_columns(rng, table_name, row_count):
        amounts, merchants = rng.standard_normal(row_count), rng.integers(MERCHANT_COUNT, size=row_count)
        labels = rng.random(row_count) < apply_sigmoid(-4 + amounts + (merchants % 5 == 1))
        if parent and table_name == "train":
            count = NEW_FRAUD_COUNT + NEW_LEGITIMATE_COUNT
            merchants[:count], labels[:count] = MERCHANT_COUNT, np.arange(count) < NEW_FRAUD_COUNT
        return {"amount": amounts, "merchant": merchants, "label": labels}

    write_banks(directory, create_columns, (8000, 500, 10), numeric=("amount",), categorical=("merchant",))
    cache_directory = directory.with_suffix(".cache")
    return Simulator(
        TrainingSettings(), directory, cache_directory, parent=parent, is_masked=True, **arguments
    )


def run_until_restart(simulator):
    assert any(RESTART_METRIC in simulator.run_round(simulator.bank_ids) for _ in range(5))


def get_new_effect(simulator):
    """Return the effect of the vocabulary's last value. Each column's unknown values have a row before it."""
    model = simulator.get_model()
    return model.parameters[EFFECTS][
        len(simulator.schema.categorical) + len(model.scaling.vocabulary.values) - 1
    ]


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    simulator = create_simulator(tmp_path_factory.mktemp("parent") / "data")
    finish_run(simulator)
    return simulator.server.export_model(simulator.state)


@pytest.mark.parametrize("keeps_tables", [False, True])
def test_restart_learns_a_merchant_that_its_first_step_has_not_moved(
    parent, tmp_path, monkeypatch, keeps_tables
):
    if keeps_tables:
        monkeypatch.setattr(restart, "EXAMPLE_COUNTS", (10, 20))
        monkeypatch.setattr(restart, "MIN_NEW_SHARES", restart.MIN_NEW_SHARES[:1] * 2)
    simulator = create_simulator(tmp_path / "data", parent)
    with monkeypatch.context() as first_step:  # As if the merchant's row were not in this round's rotation.
        first_step.setattr("fallowmere.bilevel.default.tables.MAX_CATCH_UP", 0)
        run_until_restart(simulator)
    finish_run(simulator)
    assert get_new_effect(simulator) > MIN_LEARNED_EFFECT


@pytest.mark.parametrize("is_fine_tuned", [False, True])
def test_frozen_run_learns_a_merchant_whose_row_is_in_rotation(parent, tmp_path, monkeypatch, is_fine_tuned):
    monkeypatch.setattr(restart, "MIN_NEW_SHARES", (1, 1))
    monkeypatch.setattr(restart, "FROZEN_HORIZON_SHARE", 0.8)  # The parent's run is short.
    if is_fine_tuned:  # Its comparison then always keeps the parent's network.
        monkeypatch.setattr(restart, "MIN_FINE_TUNED_COUNT", 0)
        monkeypatch.setattr("fallowmere.stages.evaluation.ACCEPTANCE_QUANTILE", 1000)
    # 16 effects are in every round, and each other one in every 13th.
    settings = partial(PlanSettings, frequent_row_factor=0.01, rotating_row_factor=0.005)
    monkeypatch.setattr("fallowmere.stages.masked_rounds.PlanSettings", settings)
    simulator = create_simulator(tmp_path / "data", parent)
    finish_run(simulator)
    assert restart.is_frozen(simulator.state.get_arrays())
    assert get_new_effect(simulator) > MIN_LEARNED_EFFECT


def test_round_after_a_restart_does_not_rely_on_the_norms_under_the_parent(parent, tmp_path):
    simulator = create_simulator(tmp_path / "data", parent)
    run_until_restart(simulator)
    header = simulator.state.header
    assert not header.masking.estimates
    directions = [segment for segment in header.layout.segments if segment.name.startswith("direction/")]
    assert directions and all(segment.is_calibrating for segment in directions)
    assert OVERFLOW_METRIC not in simulator.run_round(simulator.bank_ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/daily-fine-tuning.md")
def test_new_merchant_shares_no_row_with_a_known_one_in_a_full_table(tmp_path, monkeypatch):
    dimensions = msgspec.structs.replace(VERSION_ONE_DIMENSIONS, embedding_rows=MERCHANT_COUNT // 2)
    monkeypatch.setattr("fallowmere.models.fraud.model.VERSION_ONE_DIMENSIONS", dimensions)
    cold = create_simulator(tmp_path / "cold")
    cold.run_round(cold.bank_ids)
    warm = create_simulator(tmp_path / "warm", cold.server.export_model(cold.state))
    warm.run_round(warm.bank_ids)
    path, scaling = tmp_path / "warm" / "bank-0" / "train.parquet", warm.get_model().scaling
    rows = concatenate_rows(list(iterate_rows(path, warm.schema, scaling, with_label=True)))
    indices = warm.learner.model.network.get_embedding_indices(rows)[0]
    assert indices[0] not in indices[NEW_FRAUD_COUNT + NEW_LEGITIMATE_COUNT :]
