"""A retraining after an ordinary change promotes no worse version, judged by the true probabilities."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.learning.retraining import CLEAR_GAIN, Scenario, judge_retraining, train_version
from benchmarks.learning.retraining_data import Consortium
from fallowmere.bilevel.problem import BANK_COUNT, ENCODER, FOREST
from fallowmere.stages.baseline import MISSING_BANK_METRIC
from fallowmere.training.blobs import read_model_blob

# Only the first version grows trees. The later runs have a `rounds.count`, so they must keep those.
SCENARIO = Scenario(Consortium(101, (30_000,) * 4), "global", has_trees=False, change="grown_tables")


@pytest.fixture(scope="module")
def first_version(tmp_path_factory):
    version = train_version(replace(SCENARIO, has_trees=True), tmp_path_factory.mktemp("retraining") / "data")
    assert FOREST in read_model_blob(version.blob).parameters
    return version


def retrain_consortium(first_version, directory, **changes):
    """Return the outcome, which breaks no limit, and the parameters of the second version."""
    scenario = replace(SCENARIO, **changes)
    second = train_version(scenario, directory / "data", first_version)
    outcome = judge_retraining(scenario, first_version, second)
    assert not outcome.list_violations(scenario)
    return outcome, read_model_blob(second.blob).parameters


@pytest.mark.parametrize("change", ["added_category", "added_number"])
def test_useful_column_is_learned_and_the_trees_stay(first_version, tmp_path, change):
    outcome, parameters = retrain_consortium(first_version, tmp_path, change=change)
    assert outcome.is_promoted and outcome.mean_gain > CLEAR_GAIN
    assert FOREST in parameters and "baseline_gain" in outcome.metrics


def test_wrong_trusted_table_of_one_bank_does_not_change_the_correction(first_version, tmp_path):
    outcome, _ = retrain_consortium(first_version, tmp_path, change="wrong_trusted_column")
    assert outcome.least_bank_gain > -CLEAR_GAIN


def test_warm_start_without_one_bank_keeps_the_network_and_counts_that_bank(first_version, tmp_path):
    outcome, parameters = retrain_consortium(first_version, tmp_path, change="absent_bank")
    assert outcome.is_promoted and FOREST in parameters
    np.testing.assert_array_equal(
        parameters[ENCODER], read_model_blob(first_version.blob).parameters[ENCODER]
    )
    assert parameters[BANK_COUNT] == pytest.approx(3.9)


def test_cold_start_without_one_bank_is_not_promoted(first_version, tmp_path):
    outcome, _ = retrain_consortium(first_version, tmp_path, change="absent_bank", is_warm_start=False)
    assert not outcome.is_promoted and outcome.metrics[MISSING_BANK_METRIC] == 1
