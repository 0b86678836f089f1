"""One bank has nearly all fraud labels of the consortium."""

import itertools
from unittest import mock

import numpy as np
import pytest

from fallowmere.bilevel.default.census import compute_size_factor
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.stages import paired_losses
from fallowmere.stages.states import TREE_WEIGHTS
from fallowmere.training.quality import compute_bank_quality
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.stages.test_evaluation import finish_run
from tests.stages.test_mixture import run_with_trees
from tests.support.frame_banks import BANK_IDS, read_test_column, write_banks

MERCHANT_COUNT = 200


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    effects, table_indices = np.random.default_rng(1).standard_normal(MERCHANT_COUNT), itertools.count()

    def create_columns(rng, table_name, row_count):
        is_small = next(table_indices) >= 3 and table_name != "test"
        row_count = min(row_count, 6000) if is_small else row_count
        amounts, distances = rng.standard_normal((2, row_count))
        merchants = rng.integers(MERCHANT_COUNT, size=row_count)
        logits = 0.6 * amounts + 2 * (distances > 0.8) * (amounts < 0) + effects[merchants]
        probabilities = apply_sigmoid(logits - 3.6 - 3.6 * is_small)
        return {
            "amount": amounts,
            "distance": distances,
            "merchant": merchants,
            "probability": probabilities,
            "label": rng.random(row_count) < probabilities,
        }

    columns = {"numeric": ("amount", "distance"), "categorical": ("merchant",)}
    path = tmp_path_factory.mktemp("uneven") / "data"
    return write_banks(path, create_columns, (200_000, 3000, 30_000), **columns)


def test_small_banks_do_not_decide_on_the_trees(directory, monkeypatch):
    factors = []

    def record_factor(*arguments):
        factors.append(compute_size_factor(*arguments))
        return factors[-1]

    monkeypatch.setattr("fallowmere.stages.evaluation.compute_size_factor", record_factor)
    assert run_with_trees(directory, "local")[1][-1] == "mixture"
    assert factors[0] == 1
    assert max(factors[1:]) < 0.7


def test_large_bank_whose_gains_exceed_the_limit_still_says_which_weight_is_best(directory, monkeypatch):
    monkeypatch.setattr(paired_losses, "MAX_DIFFERENCE", 0.001)
    with mock.patch.object(paired_losses, "report_losses", wraps=paired_losses.report_losses) as report:
        run_with_trees(directory, "local")
    upload = paired_losses.report_losses(*report.call_args_list[-len(BANK_IDS)].args)
    differences = [upload[f"difference/{index}"][0] for index in range(len(TREE_WEIGHTS))]
    assert min(differences) == pytest.approx(-0.001, rel=1e-3)
    assert differences[1] < 1.1 * differences[0] < 0


def test_all_banks_learn_what_the_large_one_knows(directory):
    simulator = Simulator(TrainingSettings(), directory, directory.with_suffix(".cache"), is_masked=True)
    assert finish_run(simulator).count("training") > 35
    for bank_id, quality in simulator.evaluate(BANK_IDS).banks.items():
        labels, probabilities = (
            read_test_column(directory, name, bank_id) for name in ("label", "probability")
        )
        best = compute_bank_quality(labels, probabilities).average_precision
        assert quality.average_precision > 0.85 * best
