"""`evaluate --scores` ranks rows by all the digits of their scores."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from tests.support.commands import run_command
from tests.support.tables import create_table

EXPORT_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "export_v1"
RANKS = np.arange(200)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize(
    "scores", [1 - RANKS * 1e-12, 1e-60 / (1 + RANKS), 1e60 / (1 + RANKS), 10**12 - RANKS]
)
def test_scores_that_float32_cannot_distinguish_keep_their_order(tmp_path, scores, suffix):
    table_path, scores_path = tmp_path / "table.parquet", tmp_path / f"scores.{suffix}"
    pq.write_table(create_table(len(RANKS), 30), table_path)
    (pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv)(
        pa.table({"score": scores}), scores_path
    )
    output = run_command(
        "evaluate", EXPORT_DIRECTORY, "--table", table_path, "--scores", scores_path, "--json"
    )
    assert json.loads(output)["best_model"] == str(scores_path)
    assert json.loads(output)["models"][0]["average_precision"] == pytest.approx(1)
