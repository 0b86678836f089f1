"""The XGBoost peer on a small public table, and Holm's correction."""

import numpy as np
import pandas as pd
import pytest

from benchmarks.learning import xgboost_peer
from benchmarks.learning.public_data import PublicTable, write_consortium
from benchmarks.learning.scores import count_banks_significantly_worse
from benchmarks.learning.storage import Dataset


def test_peer_learns_a_threshold_from_noisy_labels(tmp_path, monkeypatch):
    monkeypatch.setenv("FALLOWMERE_BENCHMARK_DIRECTORY", str(tmp_path))
    monkeypatch.setattr(xgboost_peer, "TREE_COUNTS", (10, 30))
    rng, dataset = np.random.default_rng(0), Dataset("public")
    rows = pd.DataFrame({"amount": rng.random(8000), "age": rng.random(8000), "channel": "card"})
    indices = rows.index.to_series()
    labels, is_test = rows["amount"] > 0.95, indices >= 6000
    table = PublicTable(rows, ["amount", "age"], ["channel"], labels, is_test, indices, rows["age"], 3, 0.5)
    write_consortium(table, dataset.directory, rng)
    parameters = xgboost_peer.Parameters(max_depth=3, reg_lambda=5, max_cat_threshold=2)
    results = xgboost_peer.train_peer(dataset, parameters)
    assert [result.round_count for result in results] == [30, 90]
    assert results[-1].average_precision > 0.9


@pytest.mark.parametrize(("means", "expected"), [([-2, 0, 0, 0], 0), ([-2], 1), ([-4, -2.2, -1, 3], 2)])
def test_holm_correction_tightens_the_level_by_the_remaining_banks(means, expected):
    assert count_banks_significantly_worse(np.add.outer(means, [-1.0, 1.0])) == expected
