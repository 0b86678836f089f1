"""Commands that change keys and certificates have the effect that they report, and no other."""

import shutil
import time
from datetime import timedelta

import numpy as np
import pytest
from cryptography import x509
from safetensors.numpy import save_file

from fallowmere.config import AggregatorConfig, CoordinatorConfig, load_node
from fallowmere.data.vocabulary import KEY_FINGERPRINT
from fallowmere.errors import InputError
from fallowmere.privacy.keys import read_category_key
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.provisioning.authority import Issuance, Member, open_authority
from fallowmere.provisioning.bundles import read_revoked_names
from fallowmere.provisioning.certificates import PEM, generate_key
from fallowmere.provisioning.lifecycle import (
    renew_certificates,
    replace_key,
    revoke_members,
    write_signing_request,
)
from fallowmere.provisioning.provision import RunOrigin, get_bundle_directory, provision
from fallowmere.provisioning.systemd import format_unit
from fallowmere.serial_numbers import is_revoked
from fallowmere.toml_files import encode_toml
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.warm_start import SCALING_PREFIX
from fallowmere.transport.identity import Role, load_certificate
from tests.support.bundles import HOST, create_run
from tests.support.commands import run_command


@pytest.fixture
def output(tmp_path):
    provision(create_run(), tmp_path / "output")
    return tmp_path / "output"


def get_certificate(output, name):
    return load_certificate(get_bundle_directory(output, name) / "certificate.pem")


def list_refusals(output, name, serials):
    """Return for each certificate in the bundle of `name` whether `serials` covers it."""
    paths = (get_bundle_directory(output, name) / file_name for file_name in ("certificate.pem", "etcd.pem"))
    certificates = [load_certificate(path) for path in paths if path.exists()]
    return {is_revoked(name, certificate.serial_number, frozenset(serials)) for certificate in certificates}


def load_member(output, name):
    return load_node(get_bundle_directory(output, name))


def test_restored_registry_keeps_later_certificates_and_revocations(output):
    registry = output / "authority" / "registry.json"
    backup = registry.read_bytes()
    renew_certificates(output, [])
    replace_key(output, "aggregator-0", None)
    earlier_serials = revoke_members(output, ["bank-b"])
    certificates = {name: get_certificate(output, name) for name in ("bank-a", "aggregator-0")}
    registry.write_bytes(backup)
    result = provision(create_run(), output)
    assert (result.issued, result.revoked) == ((), ("bank-b",))
    assert {name: get_certificate(output, name) for name in certificates} == certificates
    registry.write_bytes(backup)
    assert {*earlier_serials, certificates["bank-a"].serial_number} <= set(revoke_members(output, ["bank-a"]))


def test_rekey_refuses_a_key_that_the_member_has_had(output, tmp_path):
    request = write_signing_request("bank-a", tmp_path / "bank")
    replace_key(output, "bank-a", request)
    with pytest.raises(InputError, match="needs a new key"):
        replace_key(output, "bank-a", write_signing_request("bank-a", tmp_path / "bank"))


def test_rekey_certifies_the_current_host(output):
    revoke_members(output, ["aggregator-0"])
    provision(
        create_run(aggregators=(AggregatorConfig(name="aggregator-0", host="a.example", port=2),)), output
    )
    replace_key(output, "aggregator-0", None)
    extensions = get_certificate(output, "aggregator-0").extensions
    assert list(extensions.get_extension_for_class(x509.SubjectAlternativeName).value) == [
        x509.DNSName("a.example")
    ]


def test_rekey_of_the_operator_keeps_the_current_run(output):
    revoke_members(output, ["operator"])
    provision(create_run(budget=BudgetSettings(limit_bytes=10**7)), output)
    replace_key(output, "operator", None)
    assert {load_node(path).run.budget.limit_bytes for path in output.glob("bundles/*")} == {10**7}


@pytest.mark.parametrize("is_revoked", [True, False])
def test_new_run_gets_a_category_key_that_a_departed_bank_lacks(output, is_revoked):
    former_key = load_member(output, "bank-b").load_category_key()
    if is_revoked:
        revoke_members(output, ["bank-b"])
    banks = ("bank-a", "bank-c")
    assert provision(create_run(banks=banks), output).category_key_holders == ("bank-b",)
    assert load_member(output, "bank-c").load_category_key() == former_key
    result = provision(create_run(banks=banks, training=TrainingSettings(seed=1)), output)
    assert (result.has_replaced_category_key, result.category_key_holders) == (True, ())
    key = load_member(output, "bank-a").load_category_key()
    assert key == load_member(output, "bank-c").load_category_key() != former_key
    assert load_member(output, "bank-b").load_category_key() is None
    (former_path,) = get_bundle_directory(output, "bank-a").glob("category-*.key")
    assert read_category_key(former_path) == former_key
    provision(create_run(banks=banks, training=TrainingSettings(seed=2)), output)
    assert load_member(output, "bank-a").load_category_key() == key


@pytest.mark.parametrize("has_copy", [True, False])
def test_last_copies_of_an_earlier_releases_category_key_are_replaced_only_on_request(output, has_copy):
    key = load_member(output, "bank-a").load_category_key()
    (output / "authority" / "category-key.retained").unlink(missing_ok=True)
    for name in ("bank-a",) if has_copy else ("bank-a", "bank-b"):
        (get_bundle_directory(output, name) / "category.key").unlink()
    run = create_run(banks=("bank-a",), training=TrainingSettings(seed=1))
    if not has_copy:
        with pytest.raises(InputError, match="--new-category-key"):
            provision(run, output)
        assert load_member(output, "operator").run.training.seed == 0
    assert provision(run, output, replaces_category_key=not has_copy).has_replaced_category_key
    backup_paths = get_bundle_directory(output, "bank-a").glob("category-*.key")
    assert list(map(read_category_key, backup_paths)) == ([key] if has_copy else [])


def test_bank_that_leaves_a_second_time_lacks_the_next_category_key(output):
    for seed, banks in enumerate([("bank-a",), ("bank-a", "bank-b")], 1):
        provision(create_run(banks=banks, training=TrainingSettings(seed=seed)), output)
    key = load_member(output, "bank-b").load_category_key()
    provision(create_run(banks=("bank-a",), training=TrainingSettings(seed=3)), output)
    assert key not in (None, load_member(output, "bank-a").load_category_key())


@pytest.mark.parametrize("seed", [0, 1], ids=["undone", "new_run"])
def test_dropped_warm_start_replaces_the_category_key_only_for_a_new_run(output, seed):
    provision(
        create_run(banks=("bank-a",), training=TrainingSettings(seed=seed, warm_start="/model")), output
    )
    result = provision(create_run(banks=("bank-a",), training=TrainingSettings(seed=seed)), output)
    assert result.has_replaced_category_key == bool(seed)


@pytest.mark.parametrize("correction", [TrainingSettings(), TrainingSettings(seed=1, warm_start="/model")])
def test_undone_edit_of_the_training_settings_restores_the_category_key(output, correction):
    key = load_member(output, "bank-a").load_category_key()
    revoke_members(output, ["bank-b"])
    provision(create_run(training=TrainingSettings(seed=1)), output)
    next_key = load_member(output, "bank-a").load_category_key()
    for training, expected in ((correction, key), (TrainingSettings(seed=1), next_key), (correction, key)):
        origin = RunOrigin(parent_digest="0" * 64) if training.warm_start else None
        result = provision(create_run(banks=("bank-a", "bank-c"), training=training), output, origin=origin)
        assert not result.has_replaced_category_key
        for name in ("bank-a", "bank-c"):
            assert load_member(output, name).load_category_key() == expected
        assert load_member(output, "coordinator-0").run.get_spec().key_fingerprint == expected.fingerprint
    assert result.category_key_holders == ("bank-b",)


@pytest.mark.parametrize("correction", [(0, None), (1, "model")], ids=["undone", "forgotten_warm_start"])
def test_undone_edit_ships_no_key_over_the_only_copies_of_the_runs_key(output, tmp_path, correction):
    def provision_seed(seed, warm_start=None):
        path = warm_start and str(tmp_path / warm_start)
        run = create_run(banks=("bank-a",), training=TrainingSettings(seed=seed, warm_start=path))
        (tmp_path / "run.toml").write_bytes(encode_toml(run))
        return run_command("provision", tmp_path / "run.toml", "--output", output)

    fingerprints = np.array([load_member(output, "bank-a").load_category_key().fingerprint], np.uint32)
    save_file({SCALING_PREFIX + KEY_FINGERPRINT: fingerprints}, tmp_path / "model")
    for path in output.glob("bundles/*/category.key"):
        path.unlink()
    assert "a new category.key" in provision_seed(1)
    for _ in range(2):
        assert "bank-b may still hold it" in provision_seed(*correction)
        assert not list(output.glob("bundles/*/category.key"))
    assert "a new category.key" in provision_seed(2)
    assert load_member(output, "bank-a").load_category_key()


def delete_category_keys(output):
    for path in output.glob("bundles/*/category*.key"):
        path.unlink()


@pytest.mark.parametrize("has_bundled_keys", [False, True])
@pytest.mark.parametrize("seed", [1, 2], ids=["forgotten_warm_start", "new_run"])
@pytest.mark.parametrize("parent_index", [0, 1])
def test_warm_start_of_unknown_origin_is_refused_after_a_change_of_the_key(
    output, has_bundled_keys, seed, parent_index
):
    def provision_training(origin=None, **settings):
        provision(create_run(banks=("bank-a",), training=TrainingSettings(**settings)), output, origin=origin)
        return load_member(output, "operator").run.get_spec().key_fingerprint

    keys = [provision_training()]
    if not has_bundled_keys:
        delete_category_keys(output)
    keys.append(provision_training(seed=1))
    with pytest.raises(InputError, match="its category key is unknown"):
        provision_training(seed=seed, warm_start="/model")
    origin = RunOrigin(parent_digest="0" * 64, parent_key_fingerprint=keys[parent_index])
    for known_origin in (origin, None):
        assert provision_training(known_origin, seed=seed, warm_start="/model") == keys[parent_index]
        assert any(output.glob("bundles/*/category.key")) == (has_bundled_keys or parent_index == 1)


@pytest.mark.parametrize("seeds", [(0, 0), (0, 1), (1, 2)])
def test_restored_authority_keeps_the_category_key_of_the_bundles(output, tmp_path, seeds):
    backup = shutil.copytree(output / "authority", tmp_path / "backup")
    provision(create_run(training=TrainingSettings(seed=seeds[0])), output, replaces_category_key=True)
    key = load_member(output, "bank-a").load_category_key()
    shutil.rmtree(output / "authority")
    shutil.copytree(backup, output / "authority")
    provision(create_run(training=TrainingSettings(seed=seeds[1])), output)
    assert load_member(output, "bank-a").load_category_key() == key
    assert load_member(output, "operator").run.get_spec().key_fingerprint == key.fingerprint


def test_readmitted_bank_gets_the_category_key_of_the_present_run(output):
    revoke_members(output, ["bank-b"])
    provision(create_run(training=TrainingSettings(seed=1)), output)
    assert "category.key" in run_command("provision", "rekey", output, "bank-b")
    keys = {load_member(output, name).load_category_key() for name in ("bank-a", "bank-b")}
    assert len(keys) == 1


def test_warm_start_keeps_the_category_key_unless_it_is_replaced_on_request(output):
    former_key = load_member(output, "bank-a").load_category_key()
    revoke_members(output, ["bank-b"])
    run = create_run(training=TrainingSettings(seed=1, warm_start="model.safetensors"))
    assert provision(run, output).category_key_holders == ("bank-b",)
    assert load_member(output, "bank-a").load_category_key() == former_key
    provision(run, output, replaces_category_key=True)
    assert load_member(output, "bank-a").load_category_key() not in (former_key, None)


@pytest.mark.timeout(120)
@pytest.mark.parametrize("source", ["output/bundles/bank-b", "other/bundles/bank-a"])
def test_node_does_not_start_with_a_certificate_of_another_bundle(output, tmp_path, source):
    provision(create_run(), tmp_path / "other")
    bundle = get_bundle_directory(output, "bank-a")
    for file_name in ("certificate.pem", "key.pem"):
        shutil.copy(tmp_path / source / file_name, bundle)
    assert "Copy the bundle again" in run_command("client", bundle, exit_code=2)


def test_unit_may_bind_a_privileged_etcd_port():
    coordinator = CoordinatorConfig(name="coordinator-0", host=HOST, port=8443, etcd_peer_port=380)
    assert "CAP_NET_BIND_SERVICE" in format_unit(Role.COORDINATOR, create_run(coordinators=(coordinator,)))


@pytest.mark.parametrize("name", ["bank-a", "coordinator-0"])
@pytest.mark.parametrize("has_new_key", [False, True])
def test_revocation_covers_certificates_that_only_the_holder_has(output, tmp_path, name, has_new_key):
    backup = shutil.copytree(output, tmp_path / "backup")
    if has_new_key:
        replace_key(output, name, None)
    for _ in range(6):
        renew_certificates(output, [])
    serials = revoke_members(backup, [name])
    assert list_refusals(output, "bank-b", serials) == {False}
    assert list_refusals(output, name, serials) == {True}


@pytest.mark.parametrize("name", ["bank-a", "coordinator-0"])
@pytest.mark.parametrize("has_revocation_in_backup", [False, True])
def test_revocation_covers_a_readmission_that_only_the_holder_knows(
    output, tmp_path, name, has_revocation_in_backup
):
    if has_revocation_in_backup:
        revoke_members(output, [name, "bank-b"])
    backup = shutil.copytree(output, tmp_path / "backup")
    revoke_members(output, [name, "bank-b"])
    for member in (name, "bank-b"):
        replace_key(output, member, None)
    renew_certificates(output, [])
    serials = revoke_members(backup, [name])
    assert list_refusals(output, name, serials) == {True}
    assert list_refusals(output, "bank-b", serials) == {False}


@pytest.mark.parametrize("name", ["bank-a", "coordinator-0"])
def test_each_readmission_gets_serial_numbers_that_are_not_revoked(output, name):
    for _ in range(3):
        renew_certificates(output, [name])
        serials = revoke_members(output, [name])
        replace_key(output, name, None)
        assert list_refusals(output, name, serials) == {False}


def test_readmission_after_a_restore_avoids_the_revocations_that_the_backup_lacks(output, tmp_path):
    backup = shutil.copytree(output, tmp_path / "backup")
    serials = revoke_members(output, ["bank-a"])
    time.sleep(1)
    replace_key(backup, "bank-a", None)
    assert list_refusals(backup, "bank-a", serials) == {False}


def test_renewal_after_a_restore_does_not_readmit_a_revoked_key(output, tmp_path):
    backup = shutil.copytree(output, tmp_path / "backup")
    serials = revoke_members(output, ["bank-a"])
    time.sleep(1)
    for _ in range(6):
        renew_certificates(backup, [])
    assert list_refusals(backup, "bank-a", serials) == {True}


def test_clock_that_is_set_back_changes_no_order_that_the_registry_knows(output, monkeypatch):
    get_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_time() - 3600)
    serials = revoke_members(output, ["bank-a"])
    assert list_refusals(output, "bank-a", serials) == {True}
    replace_key(output, "bank-a", None)
    assert list_refusals(output, "bank-a", serials) == {False}
    monkeypatch.setattr(time, "time", lambda: 0.0)
    with pytest.raises(InputError, match="clock shows"):
        revoke_members(output, ["bank-a"])


def test_random_serial_of_an_earlier_release_is_renewed_and_revoked(output, tmp_path):
    backup = shutil.copytree(output, tmp_path / "backup")
    with open_authority(output / "authority") as authority:
        key, member = generate_key().public_key(), Member("bank-a", Role.CLIENT)
        issued = authority.signer.issue_certificate(key, member.role, member.name, (), timedelta(1), 2**62)
        pem = issued.public_bytes(PEM).decode()
        authority.add_issuance(Issuance(member=member, serial=2**62, certificate=pem, etcd_certificate=None))
        authority.save_registry()
    renew_certificates(output, ["bank-a"])
    # Earlier releases revoked the next four numbers too.
    assert get_certificate(output, "bank-a").serial_number == 2**62 + 1
    assert list_refusals(output, "bank-a", revoke_members(backup, ["bank-a"])) == {True}


def test_operator_bundle_names_a_member_from_its_revocation_to_its_readmission(output):
    bundle = get_bundle_directory(output, "operator")
    revoke_members(output, ["bank-a", "bank-b"])
    assert read_revoked_names(bundle) == {"bank-a", "bank-b"}
    replace_key(output, "bank-a", None)
    assert read_revoked_names(bundle) == {"bank-b"}


def test_coordinator_keeps_learned_revocations_without_its_state_directory(output):
    name = create_run().coordinators[0].name
    node = load_member(output, name)
    node.state_directory.mkdir()
    node.revocations.add([17])
    shutil.rmtree(node.state_directory)
    assert 17 in load_member(output, name).revocations


def test_server_with_a_damaged_revocation_cache_starts_and_waits_for_the_list(output):
    node = load_member(output, "aggregator-0")
    node.state_directory.mkdir()
    (node.state_directory / "revoked.json").write_bytes(bytes(40))
    assert not node.revocations.is_current
    node.revocations.add([17])
    assert 17 in load_member(output, "aggregator-0").revocations


def test_damaged_category_key_can_be_replaced(output):
    (get_bundle_directory(output, "bank-a") / "category.key").write_bytes(b"")
    provision(create_run(), output, replaces_category_key=True)
    assert (
        load_member(output, "bank-a").load_category_key() == load_member(output, "bank-b").load_category_key()
    )


@pytest.mark.parametrize("fingerprints", [[], [17]])
def test_new_category_key_is_refused_for_a_warm_start_that_has_a_key(output, tmp_path, fingerprints):
    path, key = tmp_path / "model.safetensors", load_member(output, "bank-a").load_category_key()
    save_file({SCALING_PREFIX + KEY_FINGERPRINT: np.array(fingerprints, np.uint32)}, path)
    run = create_run(banks=("bank-a",), training=TrainingSettings(warm_start=str(path)))
    (tmp_path / "run.toml").write_bytes(encode_toml(run))
    arguments = "provision", tmp_path / "run.toml", "--output", output
    assert "without a coordinator's export" in run_command(*arguments)
    run_command(*arguments, "--new-category-key", exit_code=1 if fingerprints else 0)
    assert (load_member(output, "bank-a").load_category_key() == key) == bool(fingerprints)
