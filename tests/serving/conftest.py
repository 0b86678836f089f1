"""One small consortium, trained once in this process."""

from contextlib import closing

import pytest

from fallowmere.client.storage import ProgressFile
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.protocol.participant import Progress
from fallowmere.serving.local_bank import LocalBank
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator


@pytest.fixture(scope="package")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("serving") / "data"
    settings = GeneratorSettings(bank_count=8, seed=1, min_rows=3000, trusted_rows=6000, test_frauds=40)
    generate_data(directory, settings)
    return directory


@pytest.fixture(scope="package")
def simulator(data_directory):
    simulator = Simulator(TrainingSettings(head="local"), data_directory, data_directory.parent / "cache")
    for _ in range(40):
        simulator.run_round(simulator.bank_ids)
    return simulator


@pytest.fixture(scope="package")
def banks(simulator, data_directory):
    """The banks of `simulator` by name, with state directories as their clients would leave them."""
    banks = {}
    for name, private_state in simulator.private_states.items():
        banks[name] = LocalBank(name, data_directory / name, data_directory.parent / "state" / name)
        banks[name].state_directory.mkdir(parents=True)
        with closing(ProgressFile(banks[name].state_directory)) as file:
            file.write_progress(Progress(job="", private_state=private_state))
    return banks
