"""Private heads are as free as the banks' differences need, and no freer than held-out rows allow."""

import dataclasses
import itertools

import numpy as np
import pytest

from fallowmere.bilevel.default.structure import MIN_HEAD_PRECISION
from fallowmere.bilevel.problem import HEAD, HEAD_PRECISION
from fallowmere.data.schema import load_schema
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.stages.head_prior import FACTOR_METRIC
from fallowmere.training.job import create_learner
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.stages.test_evaluation import finish_run
from tests.support.frame_banks import write_banks


def train_consortium(directory, compute_logits, column_count, is_large=False):
    """`compute_logits` takes the values as [column, row], and the index of the bank."""
    names, table_indices = tuple(f"n{index}" for index in range(column_count)), itertools.count()

    def create_columns(rng, table_name, row_count):
        values = rng.standard_normal((column_count, row_count))
        labels = rng.random(row_count) < apply_sigmoid(compute_logits(values, next(table_indices) // 3))
        return dict(zip(names, values, strict=True)) | {"label": labels}

    data = write_banks(directory / "data", create_columns, (20_000, 100, 10), numeric=names)
    settings = TrainingSettings(model="full" if is_large else "small", options={"max_rounds": 25})
    learner = create_learner(settings, load_schema(data / "schema.json"), is_large)
    simulator = Simulator(settings, data, directory / "cache", learner, is_masked=True)
    finish_run(simulator)
    return simulator


@pytest.fixture(scope="module")
def simulator(tmp_path_factory):
    def compute_logits(values, index):
        return -5 + 1.5 * values[3] + 3.5 * (np.abs(values[index]) < 0.2)

    return train_consortium(tmp_path_factory.mktemp("own-patterns"), compute_logits, 4)


def test_banks_with_patterns_of_their_own_get_a_weak_prior(simulator):
    assert simulator.result.metrics[FACTOR_METRIC] == 1
    assert simulator.get_model().parameters[HEAD_PRECISION] < MIN_HEAD_PRECISION / 2


@pytest.mark.parametrize("disagreement", [0.6, None], ids=["outlier", "few_labels"])
def test_bank_with_doubtful_labels_keeps_the_strong_prior(simulator, monkeypatch, disagreement):
    model, client = simulator.get_model(), simulator.clients["bank-0"]
    precision = {HEAD_PRECISION: np.float32([MIN_HEAD_PRECISION])}
    strict_model = dataclasses.replace(model, parameters=model.parameters | precision)
    expected = client.personalize_model(strict_model, None)[HEAD]
    assert not np.allclose(client.personalize_model(model, None)[HEAD], expected, atol=0.01)
    monkeypatch.setattr("fallowmere.models.fraud.fit.measure_disagreement", lambda *_: disagreement)
    np.testing.assert_allclose(client.personalize_model(model, None)[HEAD], expected, atol=0.01)


def test_network_that_has_memorized_equal_banks_gets_a_stronger_prior(tmp_path):
    def compute_logits(values, index):
        return -4.5 + 1.2 * values[0] + 1.2 * (values[1] * values[2]).clip(-3, 3)

    assert train_consortium(tmp_path, compute_logits, 52, is_large=True).result.metrics[FACTOR_METRIC] > 1
