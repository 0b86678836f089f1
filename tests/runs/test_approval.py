from typing import get_args

import pytest
from msgspec.structs import replace

from fallowmere.models.fraud import ModelSize
from fallowmere.runs.approval import BUILTIN_MODELS, ApprovalPolicy
from fallowmere.runs.spec import StageSpec
from fallowmere.training.settings import TrainingSettings
from tests.support.bundles import create_run

SCHEMA = replace(create_run().schema, id="account")
SPEC = replace(create_run(schema=SCHEMA).get_spec(), stages=(StageSpec("training", "masked"),))
POLICY = ApprovalPolicy().approve_spec(SPEC)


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
        ({"stages": (StageSpec("training"),)}, ["the uploads of its stage 'training' are not masked"]),
    ],
)
def test_spec_waits_for_exactly_what_the_bank_has_not_approved(changes, expected_objections):
    spec = replace(SPEC, **changes)
    assert POLICY.list_objections(spec) == expected_objections
    extended = POLICY.approve_spec(spec)
    assert extended.list_objections(spec) == extended.list_objections(SPEC) == []


def test_default_policy_allows_only_the_builtin_models_and_no_column():
    assert set(get_args(ModelSize)) == BUILTIN_MODELS
    assert len(ApprovalPolicy().list_objections(SPEC)) == 6
