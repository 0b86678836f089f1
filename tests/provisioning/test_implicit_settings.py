"""`provision` fills in the same options as `simulate`, and keeps them while the run lasts."""

import pytest

from fallowmere.cluster.run_directory import create_manifest
from fallowmere.cluster.settings import SimulationSettings
from fallowmere.config import load_node
from fallowmere.protocol.settings import RoundSettings
from fallowmere.toml_files import encode_toml
from fallowmere.training.settings import TrainingSettings
from tests.support.bundles import create_run
from tests.support.commands import run_command
from tests.support.stored_runs import extract_fixture


def provision_run(directory, round_count, **training):
    """Return the training settings of a bank's bundle."""
    run = create_run(training=TrainingSettings(**training), rounds=RoundSettings(count=round_count))
    (directory / "run.toml").write_bytes(encode_toml(run))
    run_command("provision", directory / "run.toml", "--output", directory / "consortium")
    return load_node(directory / "consortium" / "bundles" / "bank-a").run.training


@pytest.mark.parametrize("algorithm", ["fedadam", "fedadam-finetune", "simfbo"])
def test_deployed_baseline_has_the_options_of_simulate(tmp_path, algorithm):
    extract_fixture("run_v1", tmp_path)
    settings = SimulationSettings(
        training=TrainingSettings(algorithm=algorithm), rounds=RoundSettings(count=60)
    )
    expected = create_manifest(tmp_path / "data", settings).settings.training
    assert expected.options
    assert provision_run(tmp_path, 60, algorithm=algorithm) == expected


def test_extended_run_keeps_its_options_and_the_next_run_gets_its_own(tmp_path):
    first = provision_run(tmp_path, 60, algorithm="fedadam-finetune")
    assert provision_run(tmp_path, 100, algorithm="fedadam-finetune") == first
    next_run = provision_run(tmp_path, 100, algorithm="fedadam-finetune", seed=1)
    assert (first.options["pretraining_rounds"], next_run.options["pretraining_rounds"]) == (40, 80)


@pytest.mark.parametrize("algorithm", ["fednest", "fedavg"])
def test_deleted_option_is_not_taken_for_a_default(tmp_path, algorithm):
    first = provision_run(tmp_path, 60, algorithm=algorithm, options={"embedding_step": 1.5})
    assert provision_run(tmp_path, 60, algorithm=algorithm) != first


def test_lower_round_count_never_cuts_the_fine_tuning_silently(tmp_path):
    provision_run(tmp_path, 200, algorithm="fedadam-finetune")
    path = tmp_path / "run.toml"
    path.write_text(path.read_text().replace("count = 200", "count = 40"))
    output = run_command("provision", path, "--output", tmp_path / "consortium", exit_code=1)
    assert "to 180 if that run has started, and otherwise to 20" in output
    for round_count in (180, 20):
        options = {"pretraining_rounds": round_count}
        training = provision_run(tmp_path, 40, algorithm="fedadam-finetune", options=options)
        assert training.options["pretraining_rounds"] == round_count


@pytest.mark.parametrize(
    "edits",
    [
        [{"seed": 1}],
        [{"seed": 1}, {"local_steps": 3}],
        [{"warm_start": "model.safetensors"}],
        [{"options": {"pretraining_rounds": 10}}],
    ],
)
def test_undone_edit_restores_the_implicit_settings(tmp_path, edits):
    first = provision_run(tmp_path, 60, algorithm="fedadam-finetune")
    for edit in edits:
        assert provision_run(tmp_path, 100, algorithm="fedadam-finetune", **edit) != first
    for _ in range(2):
        assert provision_run(tmp_path, 100, algorithm="fedadam-finetune") == first


def test_damaged_history_is_named_and_the_latest_run_survives_its_deletion(tmp_path):
    first = provision_run(tmp_path, 60, algorithm="fedadam-finetune")
    path = tmp_path / "consortium" / "authority" / "runs.json"
    path.write_bytes(path.read_bytes()[:-9])
    output = run_command("provision", tmp_path / "run.toml", "--output", tmp_path / "consortium", exit_code=1)
    assert f"cannot read {path}" in output
    path.unlink()
    provision_run(tmp_path, 100, seed=1)
    assert provision_run(tmp_path, 100, algorithm="fedadam-finetune") == first
