"""The audit's verdict does not depend on the order of the algorithm's options."""

from itertools import permutations

from msgspec.structs import replace

from fallowmere import api
from fallowmere.config import load_run
from fallowmere.toml_files import encode_toml
from tests.support.commands import run_command


def test_final_round_is_recomputed_with_the_options_in_any_order(data_directory, tmp_path):
    settings = api.SimulationSettings(
        training=api.TrainingSettings(algorithm="fedadam-finetune", local_steps=1),
        rounds=api.RoundSettings(count=3, quorum=3),
        retention=api.RetentionSettings(payloads=True),
    )
    api.simulate(data_directory, tmp_path, settings)
    run = load_run(tmp_path / "run.toml")
    assert len(run.training.options) > 1
    for options in permutations(run.training.options.items()):
        training = replace(run.training, options=dict(options))
        (tmp_path / "run.toml").write_bytes(encode_toml(replace(run, training=training)))
        assert "Not checked" not in run_command("audit", tmp_path)
