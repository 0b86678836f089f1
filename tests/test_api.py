"""The Python interface converts the values that a notebook has, and names any other invalid argument."""

from pathlib import Path

import numpy as np
import pytest

from fallowmere import api


def test_paths_and_numpy_scalars_are_converted():
    settings = api.SimulationSettings(
        training=api.TrainingSettings(
            warm_start=Path("model"), seed=np.int64(3), options={"momentum": np.float32(0.5)}
        ),
        rounds=api.RoundSettings(count=np.int32(4)),
        budget=api.BudgetSettings(window_seconds=np.longdouble(2)),
    )
    values = (
        settings.training.warm_start,
        settings.training.seed,
        settings.training.options["momentum"],
        settings.rounds.count,
        settings.budget.window_seconds,
    )
    assert [(type(value), value) for value in values] == [
        (str, "model"),
        (int, 3),
        (float, 0.5),
        (int, 4),
        (float, 2.0),
    ]


def test_data_is_generated_with_a_text_path_and_numpy_counts(tmp_path):
    settings = api.GeneratorSettings(bank_count=np.int64(2), min_rows=np.int64(100), test_frauds=1)
    assert len(api.generate_data(str(tmp_path / "data"), settings).banks) == 2


@pytest.mark.parametrize(
    ("call_api", "message"),
    [
        (lambda: api.TrainingSettings(local_steps="3"), "local_steps"),
        (lambda: api.TrainingSettings(upload_bits=9), "upload_bits"),
        (lambda: api.TrainingSettings(options={"momentum": np.ones(2)}), "options.*ndarray"),
        (lambda: api.TrainingSettings(model=print), "model"),
        (lambda: api.GeneratorSettings(bank_count="3"), "bank_count"),
        (lambda: api.GeneratorSettings(regime=["typical"]), "regime"),
        (lambda: api.SimulationSettings(training={"head": "x"}), "training.*head"),
        (lambda: api.SimulationSettings(rounds=api.RoundSettings(count=np.int64(-1))), "rounds.*count"),
        (lambda: api.simulate(None, "run"), "data_directory"),
        (lambda: api.simulate("data", "run", api.TrainingSettings()), "settings"),
        (lambda: api.simulate("data", "run", faults="schedule.json"), "faults"),
        (lambda: api.generate_data("data", api.GeneratorSettings(), 0), "worker_count"),
        (lambda: api.audit_run(b"run"), "run_directory"),
        (lambda: api.TrainingSettings(warm_start="\udcff"), "warm_start"),
        (lambda: api.audit_run("absent"), "not a run directory"),
        (lambda: api.load_schedule("absent.json"), "cannot read"),
    ],
)
def test_invalid_argument_is_named(tmp_path, monkeypatch, call_api, message):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(api.InputError, match=message):
        call_api()
    assert not list(tmp_path.iterdir())
