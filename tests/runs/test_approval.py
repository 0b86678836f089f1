from typing import get_args

import pytest
from msgspec.structs import replace

from fallowmere.client.bank_run import get_provisioned_run
from fallowmere.config import load_node
from fallowmere.models.fraud import ModelSize
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.runs.approval import BUILTIN_MODELS, ApprovalPolicy, list_columns_by_role
from fallowmere.runs.spec import StageSpec
from fallowmere.training.settings import TrainingSettings
from tests.support.bundles import create_run
from tests.support.commands import run_command

SCHEMA = replace(create_run().schema, id="account")
SPEC = replace(create_run(schema=SCHEMA).get_spec(), stages=(StageSpec("training", "masked"),))
POLICY = ApprovalPolicy(columns=list_columns_by_role(SCHEMA))


@pytest.mark.parametrize(
    ("changes", "expected_objections"),
    [
        ({"training": TrainingSettings(model="full", seed=3), "name": "challenger"}, []),
        ({"schema": replace(SCHEMA, numeric=(), id=None)}, []),
        ({"training": TrainingSettings(model="absent:create")}, ["it uses the model 'absent:create'"]),
        ({"schema": replace(SCHEMA, numeric=("salary",))}, ["it reads the column 'salary' as numeric"]),
        ({"schema": replace(SCHEMA, time="birth")}, ["it reads the column 'birth' as time"]),
        (
            {"schema": replace(SCHEMA, categorical=("account",), id=None)},
            ["it reads the column 'account' as categorical"],
        ),
        (
            {"training": TrainingSettings(local_steps=1001)},
            ["it takes 1001 local steps, and max_local_steps is 1000"],
        ),
        ({"stages": (StageSpec("training"),)}, ["the uploads of its stage 'training' are not masked"]),
    ],
)
def test_spec_waits_for_exactly_what_the_bank_has_not_approved(changes, expected_objections):
    assert POLICY.list_objections(replace(SPEC, **changes)) == expected_objections


def test_default_policy_allows_only_the_builtin_models_and_no_column():
    assert set(get_args(ModelSize)) == BUILTIN_MODELS
    assert len(ApprovalPolicy().list_objections(SPEC)) == 6


@pytest.mark.parametrize(("command", "exit_code"), [("client", 2), ("export", 1)])
def test_bank_imports_no_model_that_it_has_not_approved(tmp_path, monkeypatch, command, exit_code):
    marker_path = tmp_path / "imported"
    (tmp_path / "unapproved.py").write_text(f"open({str(marker_path)!r}, 'w').close()\n")
    monkeypatch.syspath_prepend(tmp_path)
    run = create_run(training=TrainingSettings(model="unapproved:create"))
    provision(run, tmp_path / "consortium")
    bundle = get_bundle_directory(tmp_path / "consortium", "bank-a")
    with (bundle / "node.toml").open("a") as file:
        file.write(f"[approval]\nunmasked_stages = {[stage.name for stage in run.get_spec().stages]}\n")
        for role, columns in list_columns_by_role(run.schema).items():
            file.write(f"columns.{role} = {list(columns)}\n")
    (tmp_path / "data").mkdir()
    options = ("--output", tmp_path / "export") if command == "export" else ()
    output = run_command(command, bundle, "--data", tmp_path / "data", *options, exit_code=exit_code)
    assert output.strip().endswith(f"run {run.get_spec().id}: it uses the model 'unapproved:create'")
    assert not marker_path.exists()
    with (bundle / "node.toml").open("a") as file:
        file.write('models = ["unapproved:create"]\n')
    get_provisioned_run(load_node(bundle)).check_approval()
