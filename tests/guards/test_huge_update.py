"""A finite but huge update is valid once it is clipped to the norm limit, so only its weight is bounded."""

import numpy as np
import pytest

from fallowmere.bilevel.segments import RowValues
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

BANK_COUNT = 16
ROUND_COUNT = 30
# The mean fraud rate of the generated test tables, which is what a wrecked model reaches.
CONSTANT_SCORE_PRECISION = 0.032


def scale_segment(values, factor):
    return (
        RowValues(values.indices, factor * values.values)
        if isinstance(values, RowValues)
        else factor * values
    )


@pytest.fixture(scope="module", params=[True, False], ids=["masked", "plain"])
def train_model(tmp_path_factory, request):
    directory = tmp_path_factory.mktemp("huge")
    generate_data(directory / "data", GeneratorSettings(bank_count=BANK_COUNT, min_rows=2000), 1)

    def train_with_factor(factor):
        """Return the other banks' average precision if one bank multiplies all its uploads by `factor`."""
        simulator = Simulator(
            TrainingSettings(), directory / "data", directory / "cache", is_masked=request.param
        )
        faulty_bank, *other_banks = simulator.bank_ids
        client = simulator.clients[faulty_bank]
        run_task = client._run_task

        def run_scaled_task(*arguments):
            *task_arguments, encode_segments = arguments
            return run_task(
                *task_arguments,
                lambda upload: encode_segments(
                    {name: scale_segment(values, np.float32(factor)) for name, values in upload.items()}
                ),
            )

        client._run_task = run_scaled_task
        for _ in range(ROUND_COUNT):
            simulator.run_round(simulator.bank_ids)
        return simulator.evaluate(other_banks).mean_average_precision

    return train_with_factor


@pytest.fixture(scope="module")
def honest_precision(train_model):
    return train_model(1.0)


@pytest.mark.parametrize("factor", [1e12, -1e12])
def test_one_bank_with_huge_updates_in_every_round(train_model, honest_precision, factor):
    assert honest_precision > 2 * CONSTANT_SCORE_PRECISION
    assert train_model(factor) > 0.7 * honest_precision
