"""The policy that a bank's files add up to."""

import pytest
from msgspec.structs import replace

from fallowmere.client.approvals import Approvals, ApprovalWatcher, approve_run, get_approvals_path
from fallowmere.client.bank_run import find_run, get_provisioned_run, store_run
from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.protocol.settings import RoundSettings
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.runs.spec import StageSpec, compute_spec_digest, encode_spec, list_builtin_stages
from fallowmere.training.settings import TrainingSettings
from tests.support.bundles import create_run
from tests.support.commands import run_command

SCHEMA = create_run().schema
SPEC = replace(create_run().get_spec(), id=16 * "a", stages=(StageSpec("training", "masked"),))
EXCEPTIONAL_SPEC = replace(
    SPEC,
    name="challenger.1",
    schema=replace(SCHEMA, numeric=("amount", 'net "salary"')),
    training=TrainingSettings(model="absent:create"),
    stages=(StageSpec("training", "plain"),),
    rounds=RoundSettings(cohort_size=2),
)


def provision_bank(directory, bank_count=10, **changes):
    provision(create_run(banks=tuple(f"bank-{index}" for index in range(bank_count)), **changes), directory)
    return load_node(get_bundle_directory(directory, "bank-0"))


def append_settings(node, text):
    with (node.bundle_directory / "node.toml").open("a") as file:
        file.write(text)


@pytest.mark.parametrize(("bank_count", "expected_count"), [(1, 1), (2, 2), (3, 2), (4, 3), (100, 3)])
def test_default_min_bank_count_is_three_unless_the_bundles_quorum_is_smaller(
    tmp_path, bank_count, expected_count
):
    node = provision_bank(tmp_path, bank_count)
    for spec in (SPEC, node.run.get_spec()):
        assert Approvals(node).get_policy(spec.id, spec.name).min_bank_count == expected_count
        assert not Approvals(node).list_objections(spec)


def test_bundle_approves_its_custom_model_only_for_its_own_run(tmp_path):
    node = provision_bank(tmp_path, training=TrainingSettings(model="tests.support.table_model:create_model"))
    assert not Approvals(node).list_objections(node.run.get_spec())
    (objection,) = Approvals(node).list_objections(replace(SPEC, training=node.run.training))
    assert "it uses the model" in objection


def test_approved_column_may_become_optional(tmp_path):
    spec = replace(SPEC, schema=replace(SCHEMA, optional=("amount",)))
    assert not Approvals(provision_bank(tmp_path)).list_objections(spec)


def test_approval_covers_later_runs_of_one_name_and_only_its_columns_cover_other_names(tmp_path):
    node = provision_bank(tmp_path)
    assert len(approve_run(node, EXCEPTIONAL_SPEC)) == 4
    approvals, later_spec = Approvals(node), replace(EXCEPTIONAL_SPEC, id=16 * "b")
    assert not approvals.list_objections(later_spec)
    assert approvals.list_objections(replace(later_spec, name="default")) == [
        "it uses the model 'absent:create'",
        "the uploads of its stage 'training' are not masked",
        "its cohort_size is 2, and min_bank_count is 3",
    ]
    assert approve_run(node, replace(later_spec, training=TrainingSettings(model="other:create"))) == [
        "it uses the model 'other:create'"
    ]
    assert not Approvals(node).list_objections(later_spec)


def test_approval_allows_nothing_else_that_the_bank_has_excluded(tmp_path):
    node = provision_bank(tmp_path)
    append_settings(node, '[approval]\nmodels = ["small"]\nmax_local_steps = 20\n')
    approve_run(node, replace(SPEC, schema=EXCEPTIONAL_SPEC.schema))
    assert Approvals(node).list_objections(replace(SPEC, training=TrainingSettings(model="full")))
    long_spec = replace(SPEC, training=TrainingSettings(local_steps=21))
    assert approve_run(node, long_spec) == ["it takes 21 local steps, and max_local_steps is 20"]
    assert not Approvals(node).list_objections(long_spec)
    assert Approvals(node).list_objections(replace(long_spec, name="other"))


def test_finished_model_needs_no_approval_of_its_uploads(tmp_path):
    objections = Approvals(provision_bank(tmp_path)).list_objections(EXCEPTIONAL_SPEC, is_scoring_only=True)
    assert objections == [
        "it reads the column 'net \"salary\"' as numeric",
        "it uses the model 'absent:create'",
    ]


def test_edits_take_effect_and_an_invalid_file_allows_nothing(tmp_path, caplog):
    node = provision_bank(tmp_path)
    watcher = ApprovalWatcher(node)
    assert not watcher.reload()
    approve_run(node, EXCEPTIONAL_SPEC)
    assert watcher.reload()
    assert not watcher.list_objections(EXCEPTIONAL_SPEC)
    get_approvals_path(node).unlink()
    assert watcher.reload()
    assert watcher.list_objections(EXCEPTIONAL_SPEC)
    append_settings(node, "[approval]\nmin_bank_count = 5\n")
    assert watcher.reload()
    assert watcher.get_policy(SPEC).min_bank_count == 5
    assert not watcher.list_objections(SPEC)
    append_settings(node, 'modls = ["full"]\n')
    assert watcher.reload()
    assert "is invalid" in watcher.list_objections(SPEC)[0]
    assert "modls" in caplog.text


def test_approve_names_a_wrong_bundle_and_an_unknown_or_ambiguous_run(tmp_path):
    node = provision_bank(tmp_path)
    for run_id in ("ffff0" + 11 * "0", "ffff1" + 11 * "0"):
        store_run(node, run_id, encode_spec(replace(SPEC, id=run_id)).encode())
    assert "has no run" in run_command("approve", node.bundle_directory, "../..", exit_code=1)
    assert "more than one run" in run_command("approve", node.bundle_directory, "ffff", exit_code=1)
    assert "needs no approval" in run_command("approve", node.bundle_directory, "ffff1")
    server_bundle = get_bundle_directory(tmp_path, "aggregator-0")
    assert "not of a bank" in run_command("approve", server_bundle, "ffff1", exit_code=1)


def provision_bank_with_unknown_stages(directory, model):
    """Return a bank whose bundle does not say whether its run is masked, as 8324d74 wrote all of them."""
    node = provision_bank(directory, training=TrainingSettings(model=model))
    if model == "small":
        path = node.bundle_directory / "run.toml"
        path.write_text(path.read_text().replace("masks_uploads = true\n", ""))
    return load_node(node.bundle_directory)


def receive_bundle_spec(node, aggregation):
    spec = replace(node.run.get_spec(), stages=list_builtin_stages(aggregation))
    store_run(node, spec.id, (text := encode_spec(spec)).encode())
    return find_run(node, spec.id, compute_spec_digest(text))


@pytest.mark.parametrize("model", ["small", "tests.support.table_model:create_model"])
@pytest.mark.parametrize(("aggregation", "expected_count"), [("masked", 0), ("plain", 3)])
def test_bundles_run_is_judged_by_its_committed_stages(tmp_path, model, aggregation, expected_count):
    node = provision_bank_with_unknown_stages(tmp_path, model)
    append_settings(node, f'[approval]\nmodels = ["{model}"]\n')
    run = get_provisioned_run(node)
    run.check_approval()
    assert not Approvals(node).get_policy(run.id, "default").unmasked_stages
    assert find_run(node, run.id, 64 * "0") is None
    run = receive_bundle_spec(node, aggregation)
    assert run.is_provisioned
    assert len(approve_run(node, run.spec)) == expected_count
    assert len(Approvals(node).get_policy(16 * "a", "default").unmasked_stages) == expected_count


def test_run_that_was_committed_as_masked_never_becomes_plain(tmp_path):
    node = provision_bank_with_unknown_stages(tmp_path, "small")
    assert not Approvals(node).requires_masks(receive_bundle_spec(node, "plain").spec, "training")
    spec = receive_bundle_spec(node, "masked").spec
    with pytest.raises(InputError, match="was masked"):
        receive_bundle_spec(node, "plain")
    assert Approvals(node).requires_masks(spec, "training")


def test_stages_approved_under_format_version_1_cover_only_the_bundles_run(tmp_path):
    node = provision_bank(tmp_path)
    append_settings(node, "[approval]\n")
    get_approvals_path(node).parent.mkdir(exist_ok=True)
    get_approvals_path(node).write_text(
        'format_version = 1\n[names.default]\nmodels = []\nunmasked_stages = ["training"]\n'
        '[names.baseline]\nmodels = []\nunmasked_stages = ["training"]\n'
    )
    plain_spec = replace(SPEC, stages=EXCEPTIONAL_SPEC.stages)
    for _ in range(2):
        assert Approvals(node).list_objections(plain_spec)
        assert not Approvals(node).list_objections(replace(plain_spec, id=node.run.get_spec().id))
        assert not Approvals(node).list_objections(replace(plain_spec, name="baseline"))
        approve_run(node, EXCEPTIONAL_SPEC)
    approve_run(node, plain_spec)
    assert not Approvals(node).list_objections(plain_spec)


def test_deleting_the_lines_of_an_approval_withdraws_it(tmp_path):
    node = provision_bank(tmp_path)
    append_settings(node, '[approval]\nmodels = ["small"]\nmax_local_steps = 10\n')
    spec = replace(SPEC, training=TrainingSettings(model="full", local_steps=12))
    objections = approve_run(node, spec)
    path = get_approvals_path(node)
    path.write_text("".join(path.read_text().partition("[names.default]")[:2]))
    assert len(objections) == 2
    assert Approvals(node).list_objections(spec) == objections


def test_approval_stores_only_what_it_prints(tmp_path):
    node = provision_bank(tmp_path)
    spec = replace(SPEC, rounds=RoundSettings(cohort_size=2, quorum=1))
    assert approve_run(node, spec) == ["its cohort_size is 2 and its quorum 1, and min_bank_count is 3"]
    append_settings(node, "[approval]\nmax_local_steps = 1\n")
    policy = Approvals(node).get_policy(spec.id, spec.name)
    assert (policy.min_bank_count, policy.max_local_steps) == (1, 1)


@pytest.mark.parametrize(
    ("file_name", "text", "key"),
    [
        ("node.toml", '[approval]\ncolumns.categoricals = ["channel"]\n', "categoricals"),
        ("node.toml", '[approval.columns]\nNumeric = ["amount"]\n', "Numeric"),
        ("node.toml", "[approvals]\n", "approvals"),
        ("approvals.toml", '[names.default]\ncolumns.labels = ["fraud"]\n', "labels"),
        ("approvals.toml", "[name.default]\n", "name"),
        ("approvals.toml", "format_version = 3\n", "format_version"),
    ],
)
def test_unknown_key_of_a_policy_is_an_error(tmp_path, file_name, text, key):
    node = provision_bank(tmp_path)
    node.state_directory.mkdir(exist_ok=True)
    directory = node.bundle_directory if file_name == "node.toml" else node.state_directory
    with (directory / file_name).open("a") as file:
        file.write(text)
    with pytest.raises(InputError, match=rf"\b{key}\b"):
        Approvals(node)
