"""A warm start must not count the labels that its export has fitted as new evidence."""

import numpy as np
import pytest

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import EFFECTS, ENCODER
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.serving.export import export_model
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

FITTED_BANKS, NEW_BANKS = ([f"bank-{index:04}" for index in range(start, 12, 2)] for start in (1, 0))


def create_simulator(directory, model, head="global"):
    """Return a simulator with a warm start from `model`, or with a cold start if it is None."""
    warm_start = None if model is None else str(export_model(model, None, directory / "export")[0])
    settings = TrainingSettings(head=head, warm_start=warm_start)
    return Simulator(settings, directory / "data", directory / "cache")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("warm_starts")
    generate_data(path / "data", GeneratorSettings(bank_count=12, seed=902, test_frauds=100), 1)
    return path


@pytest.fixture(scope="module")
def successive_runs(directory):
    """The models and the average precisions of a cold start and of three successive warm starts."""
    models, precisions = [], []
    for _ in range(4):
        simulator = create_simulator(directory, models[-1] if models else None)
        while not simulator.run_round(FITTED_BANKS).get(CONVERGED):
            pass
        models.append(simulator.get_model())
        precisions.append(simulator.evaluate(FITTED_BANKS).mean_average_precision)
    return models, precisions


def test_warm_starts_on_the_same_rows_keep_the_average_precision(successive_runs):
    _, precisions = successive_runs
    assert min(precisions) > 0.95 * precisions[0]


# Each run has another census error, which alone changes the norm of EFFECTS by a factor of 1.5.
@pytest.mark.parametrize(("block_name", "max_ratio"), [(EFFECTS, 1.75), (ENCODER, 1.1)])
def test_warm_starts_on_the_same_rows_keep_the_norm_bounded(successive_runs, block_name, max_ratio):
    models, _ = successive_runs
    norms = [np.linalg.norm(model.parameters[block_name]) for model in models]
    assert norms[-1] < max_ratio * norms[0]


@pytest.mark.parametrize(("bank_ids", "expected"), [(FITTED_BANKS, 1), (NEW_BANKS, 0)])
def test_first_step_distinguishes_fitted_from_new_rows(directory, successive_runs, bank_ids, expected):
    models, _ = successive_runs
    simulator = create_simulator(directory, models[0])
    for _ in range(3):
        simulator.run_round(bank_ids)
    assert round(get_scalar(simulator.state.get_arrays(), "row_overlap")) == expected


def test_warm_start_with_twice_the_banks_is_as_good_as_a_cold_start(tmp_path):
    generate_data(tmp_path / "data", GeneratorSettings(bank_count=8, seed=102, test_frauds=200), 1)

    def train_model(parent=None, bank_step=1):
        simulator = create_simulator(tmp_path, parent, head="local")
        while not simulator.run_round(simulator.bank_ids[::bank_step]).get(CONVERGED):
            pass
        return simulator

    cold, warm = train_model(), train_model(train_model(bank_step=2).get_model())
    ratio = warm.evaluate().mean_average_precision / cold.evaluate().mean_average_precision
    assert ratio > 0.9
    if ratio <= 0.97:
        pytest.xfail("rounding decides on a few percent: journal/bugs/rounding-flips-fits.md")
