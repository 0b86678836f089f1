"""A small consortium that the training tests share."""

import pytest

from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.training.job import Learner
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.training.sparse_algorithm import SparseAlgorithm


@pytest.fixture(scope="package")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("training") / "data"
    generate_data(directory, GeneratorSettings(bank_count=8, min_rows=1000, test_frauds=10), worker_count=1)
    return directory


@pytest.fixture(scope="package")
def create_simulator(data_directory):
    """Return a factory of simulators that have completed the scaling round.

    `wrap_algorithm` receives the configured algorithm and returns the one to train.
    """
    cache_directory = data_directory.parent / "cache"

    def create(wrap_algorithm=lambda algorithm: algorithm, **overrides):
        settings = TrainingSettings(**{"local_steps": 3} | overrides)
        learner = Simulator(settings, data_directory, cache_directory).learner
        learner = Learner(learner.model, wrap_algorithm(learner.algorithm))
        simulator = Simulator(settings, data_directory, cache_directory, learner)
        simulator.run_round(simulator.bank_ids)
        return simulator

    return create


@pytest.fixture
def sparse_simulator(create_simulator):
    return create_simulator(lambda _: SparseAlgorithm())
