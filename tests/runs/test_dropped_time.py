"""A run whose schema lacks the `time` of its parent."""

from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.runs.parents import adapt_parent, inherit_split
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.warm_start import create_baseline_arrays
from tests.runs.test_parents import export_blob
from tests.support.frame_banks import write_banks


@pytest.mark.parametrize("time_name", ["time", None])
def test_run_is_compared_with_a_parent_that_declared_a_time_or_is_refused(tmp_path, time_name):
    def create_columns(rng, table_name, row_count):
        amounts, times = rng.standard_normal(row_count), 1_750_000_000 + 601 * np.arange(row_count)
        return {"amount": amounts, "time": times, "label": amounts > 1.5}

    directory = write_banks(
        tmp_path / "data", create_columns, (2000, 500, 10), numeric=("amount",), time="time"
    )
    simulator = Simulator(settings := TrainingSettings(), directory, tmp_path / "cache")
    for _ in range(2):
        simulator.run_round(simulator.bank_ids)
    blob = export_blob(simulator)
    with suppress(InputError):
        schema = inherit_split(replace(simulator.schema, time=time_name), blob)
        assert create_baseline_arrays(adapt_parent(blob, schema), settings, schema)
