import shutil
from collections import Counter

import pytest
from msgspec.structs import replace

from fallowmere import api
from fallowmere.bilevel.registry import complete_options
from fallowmere.cluster.addresses import PortReservations
from fallowmere.cluster.run_directory import RunDirectory, create_manifest, list_conflicts
from fallowmere.cluster.settings import SHORT_WINDOW_SECONDS, override_settings
from fallowmere.cluster.topology import plan_run
from tests.support.tables import SCHEMA

DEFAULTS = api.SimulationSettings()


def test_options_override_the_file_and_the_file_overrides_the_defaults(tmp_path):
    path = tmp_path / "run.toml"
    path.write_text('banks = ["a"]\n[training]\nhead = "local"\nseed = 3\n[budget]\nlimit_bytes = 90000\n')
    settings = override_settings(DEFAULTS, path, {"training.seed": 0, "training.head": None})
    assert (settings.training.head, settings.training.seed) == ("local", 0)
    assert settings.budget == api.BudgetSettings(limit_bytes=90_000, window_seconds=SHORT_WINDOW_SECONDS)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("[round]\ncount = 3", "did you mean `rounds`"),
        ("[rounds]\ncount = 0", "rounds.count"),
        ("rounds = 3", "rounds"),
    ],
)
def test_invalid_file_is_refused_with_its_name_and_key(tmp_path, content, message):
    path = tmp_path / "run.toml"
    path.write_text(content)
    with pytest.raises(api.InputError, match=f"run.toml.*{message}"):
        override_settings(DEFAULTS, path, {})


def test_settings_from_python_get_the_range_checks(data_directory):
    with pytest.raises(api.InputError, match=r"rounds\.count"):
        create_manifest(data_directory, replace(DEFAULTS, rounds=api.RoundSettings(count=0)))


def test_only_the_round_count_may_change_on_resumption(data_directory):
    stored = create_manifest(data_directory, DEFAULTS)

    def find_conflicts(overrides, **changes):
        settings = override_settings(DEFAULTS, None, overrides)
        return " ".join(
            list_conflicts(stored, replace(stored, settings=settings, **changes), min_round_count=5)
        )

    assert find_conflicts({"rounds.count": 5}) == find_conflicts({"rounds.count": 5000}) == ""
    assert "cannot end before round 5" in find_conflicts({"rounds.count": 4})
    assert "training.seed = 0, not 1" in find_conflicts({"training.seed": 1})
    assert "budget.window_seconds" in find_conflicts({"budget.window_seconds": 1})
    assert "schema.json" in find_conflicts({}, schema=SCHEMA)
    assert "(new)" in find_conflicts({}, table_bytes=stored.table_bytes | {"new": (1, 1)})


def test_resumption_accepts_a_copy_of_the_data_and_refuses_a_change_of_equal_size(data_directory, tmp_path):
    stored = RunDirectory(tmp_path / "run").add_data_versions(create_manifest(data_directory, DEFAULTS))
    copy = shutil.copytree(data_directory, tmp_path / "data", copy_function=shutil.copy)
    assert list_conflicts(stored, create_manifest(copy, DEFAULTS), min_round_count=1) == []
    path = copy / "bank-0002" / "train.parquet"
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    assert "(bank-0002)" in list_conflicts(stored, create_manifest(copy, DEFAULTS), min_round_count=1)[0]


def test_directory_with_another_program_s_results_is_refused(tmp_path):
    (tmp_path / "notes.txt").touch()
    assert RunDirectory(tmp_path).read_manifest() is None
    (tmp_path / "summary.json").touch()
    with pytest.raises(api.InputError, match="not a run directory"):
        RunDirectory(tmp_path).read_manifest()


@pytest.mark.parametrize(("bank_count", "leaf_count", "branch_count"), [(2, 2, 1), (600, 5, 2), (1000, 8, 3)])
def test_aggregator_tiers_scale_with_the_banks(bank_count, leaf_count, branch_count):
    with PortReservations() as reservations:
        run = plan_run(DEFAULTS, SCHEMA, [f"bank-{index}" for index in range(bank_count)], reservations)
    assert len(run.leaf_aggregators) == leaf_count
    assert len({leaf.parent for leaf in run.leaf_aggregators} - {None}) == branch_count
    child_counts = Counter(run.parents.values())
    assert child_counts[None] == 1
    assert max(child_counts.values()) <= 3


@pytest.mark.parametrize(
    ("round_count", "options", "expected"), [(150, {}, 130), (30, {}, 15), (30, {"pretraining_rounds": 5}, 5)]
)
def test_fine_tuning_baseline_switches_before_the_run_ends(data_directory, round_count, options, expected):
    training = api.TrainingSettings(algorithm="fedadam-finetune", options=options)
    settings = api.SimulationSettings(training=training, rounds=api.RoundSettings(count=round_count))
    assert (
        create_manifest(data_directory, settings).settings.training.options["pretraining_rounds"] == expected
    )


@pytest.mark.parametrize(
    ("name", "bank_count", "expected"),
    [
        ("fedadam", 60, {"server_embedding_step"}),
        ("simfbo", 60, {"server_scale"}),
        ("fedadam", 600, set()),
        ("default", 60, set()),
    ],
)
def test_only_baselines_of_small_consortia_get_smaller_server_steps(name, bank_count, expected):
    assert set(complete_options(name, {}, round_count=40, bank_count=bank_count)) == expected


def test_run_that_began_without_a_default_option_resumes_without_it(data_directory):
    settings = override_settings(DEFAULTS, None, {"training.algorithm": "fednest"})
    manifest = create_manifest(data_directory, settings)
    assert "embedding_step" in manifest.settings.training.options
    stored = replace(manifest, settings=settings)
    assert list_conflicts(stored, create_manifest(data_directory, settings, stored), min_round_count=1) == []
