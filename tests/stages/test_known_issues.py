"""What the evaluation cannot see, because its held-out rows are as old as the training rows."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.synthetic_banks import run_simulator, write_consortium

BURST_SIZE, COLUMN_COUNT = 12, 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/evaluation-stage.md")
def test_frauds_in_bursts_of_similar_rows_are_not_memorized(tmp_path):
    rng = np.random.default_rng(0)
    directory = write_consortium(tmp_path / "data", 0, [-6.5] * 3, (2500, 300, 20_000), COLUMN_COUNT)
    for path in sorted(directory.glob("*/train.parquet")):
        table = pq.read_table(path)
        table = table.take(np.repeat(np.arange(len(table)), BURST_SIZE))
        columns = {name: table[name].to_numpy() for name in table.column_names}
        for index in range(COLUMN_COUNT):
            columns[f"n{index}"] = columns[f"n{index}"] + rng.normal(0, 0.05, len(table))
        pq.write_table(pa.table(columns), path)
    early, final = (run_simulator(directory, count).evaluate().mean_average_precision for count in (5, 150))
    assert final > 0.9 * early
