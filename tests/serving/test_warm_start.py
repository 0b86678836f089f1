from contextlib import nullcontext

import msgspec
import numpy as np
import pytest

from fallowmere.bilevel.problem import SOURCE_WEIGHTS
from fallowmere.errors import InputError
from fallowmere.generator import generate_data
from fallowmere.generator.truth import load_truth
from fallowmere.serving.export import export_model
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator


def test_warm_start_on_new_data_is_ahead_of_a_cold_start(simulator, data_directory, tmp_path):
    export_path, _ = export_model(simulator.get_model(), None, tmp_path / "export")
    # The same seed gives the same fraud patterns. Only the banks that the first run did not have are kept.
    settings = msgspec.structs.replace(load_truth(data_directory).settings, bank_count=14, min_rows=1000)
    generate_data(tmp_path / "data", settings)
    qualities = []
    for warm_start in (None, str(export_path)):
        training = TrainingSettings(head="local", warm_start=warm_start)
        next_day = Simulator(training, tmp_path / "data", tmp_path / "cache")
        new_banks = sorted(set(next_day.bank_ids) - set(simulator.bank_ids))
        for _ in range(5):
            next_day.run_round(new_banks)
        qualities.append(next_day.evaluate(new_banks).mean_average_precision)
    cold, warm = qualities
    assert warm > 1.3 * cold


def test_warm_start_begins_with_the_scores_and_source_weights_of_the_export(
    simulator, data_directory, tmp_path
):
    export_path, _ = export_model(simulator.get_model(), None, tmp_path)
    settings = TrainingSettings(head="local", warm_start=str(export_path))
    next_day = Simulator(settings, data_directory, data_directory.parent / "cache")
    next_day.run_round(next_day.bank_ids)
    scores, weights = [], []
    for run in (simulator, next_day):
        model = run.get_model()
        rows = run.clients["bank-0000"].open_bank(model.scaling).train.read(1000)
        scores.append(run.learner.model.score(model.parameters, rows))
        weights.append(model.parameters[SOURCE_WEIGHTS])
    np.testing.assert_allclose(*scores, rtol=1e-3)
    assert weights[0].any()
    np.testing.assert_array_equal(*weights)


def test_warm_start_of_another_model_size_is_refused(simulator, data_directory, tmp_path):
    export_path, _ = export_model(simulator.get_model(), None, tmp_path)
    settings = TrainingSettings(model="full", warm_start=str(export_path))
    with pytest.raises(InputError, match=r"has model = 'small', but training\.model is 'full'"):
        Simulator(settings, data_directory, tmp_path / "cache")


@pytest.mark.parametrize(
    ("exported_algorithm", "algorithm", "is_refused"),
    [
        ("fedadam", "default", True),
        ("fedavg", "default", True),
        ("default", "fedavg", True),
        ("default", "fednest", True),
        ("fedbioacc", "default", False),
        ("fedadam", "fedavg", False),
    ],
)
def test_change_of_algorithm_is_refused_where_it_damages_the_model(
    data_directory, tmp_path, exported_algorithm, algorithm, is_refused
):
    first = Simulator(TrainingSettings(algorithm=exported_algorithm), data_directory, tmp_path / "cache")
    first.run_round(first.bank_ids[:2])
    export_path, _ = export_model(first.get_model(), None, tmp_path)
    settings = TrainingSettings(algorithm=algorithm, warm_start=str(export_path))
    with pytest.raises(InputError, match="Keep the algorithm") if is_refused else nullcontext():
        Simulator(settings, data_directory, tmp_path / "cache")
