"""`fallowmere provision`, through its command line."""

import stat
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.x509.oid import ExtendedKeyUsageOID

from fallowmere.config import AggregatorConfig, load_node
from fallowmere.provisioning.certificates import PEM
from fallowmere.toml_files import encode_toml
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.identity import Role, load_certificate
from fallowmere.transport.tls import load_context
from tests.support.bundles import create_run
from tests.support.commands import run_command


@pytest.fixture(autouse=True)
def work_in_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def bundles(tmp_path):
    return tmp_path / "out" / "bundles"


def run_provision(*arguments, exit_code=0):
    return run_command("provision", *arguments, exit_code=exit_code)


def create_bundles(*arguments, exit_code=0, **changes):
    Path("run.toml").write_bytes(encode_toml(create_run(**changes)))
    return run_provision("run.toml", "--output", "out", *arguments, exit_code=exit_code)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def get_certificate(bundle):
    return load_certificate(bundle / "certificate.pem")


def test_every_bundle_loads_and_keeps_its_key_private(bundles):
    create_bundles(banks=("bank-a", "Banque d'Épargne S.A.", "100% $bank"))
    roles = {}
    for bundle in bundles.iterdir():
        node = load_node(bundle)
        load_context(node.credentials, server_side=False)
        assert stat.S_IMODE(node.credentials.key_path.stat().st_mode) == 0o600
        assert (bundle / f"fallowmere-{node.role}.service").exists() == (node.role is not Role.OPERATOR)
        roles[node.name] = node.role
    assert roles == {
        "operator": Role.OPERATOR,
        "coordinator-0": Role.COORDINATOR,
        "aggregator-0": Role.AGGREGATOR,
        **dict.fromkeys(("bank-a", "Banque d'Épargne S.A.", "100% $bank"), Role.CLIENT),
    }


def test_bank_bundle_names_no_other_bank_but_has_the_same_policy(bundles):
    create_bundles()
    assert not any(b"bank-b" in content for content in read_files(bundles / "bank-a").values())
    assert load_node(bundles / "bank-a").run.get_policy() == create_run().get_policy()


def test_only_coordinators_have_certificates_that_etcd_trusts(bundles):
    create_bundles()
    etcd = load_node(bundles / "coordinator-0").etcd_credentials
    load_context(etcd, server_side=True)
    etcd_ca, certificate = load_certificate(etcd.ca_path), load_certificate(etcd.certificate_path)
    certificate.verify_directly_issued_by(etcd_ca)
    usages = certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
    assert set(usages) == {ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH}
    assert list(bundles.glob("*/etcd.pem")) == [etcd.certificate_path]
    with pytest.raises((ValueError, InvalidSignature)):
        get_certificate(bundles / "aggregator-0").verify_directly_issued_by(etcd_ca)


def test_rerun_changes_nothing_and_adding_a_bank_keeps_all_keys(bundles):
    create_bundles()
    with (bundles / "bank-a" / "node.toml").open("a") as file:
        file.write('data_directory = "data"\n')
    before = read_files(bundles.parent)
    assert "Issued 0" in create_bundles()
    assert read_files(bundles.parent) == before
    assert "Issued 1" in create_bundles(banks=("bank-a", "bank-b", "bank-c"))
    changed = {path.name for path, content in before.items() if path.read_bytes() != content}
    assert changed == {"run.toml", "registry.json"}


def test_key_that_was_handed_over_is_not_created_again(bundles):
    create_bundles()
    certificate = get_certificate(bundles / "bank-a")
    (bundles / "bank-a").rename("handed-over")
    create_bundles()
    assert get_certificate(bundles / "bank-a") == certificate
    assert not (bundles / "bank-a" / "key.pem").exists()


def test_changed_host_gets_a_certificate_for_the_same_key(bundles):
    create_bundles()
    key = get_certificate(bundles / "aggregator-0").public_key()
    create_bundles(aggregators=(AggregatorConfig(name="aggregator-0", host="a.example.com", port=443),))
    certificate = get_certificate(bundles / "aggregator-0")
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert (list(names), certificate.public_key()) == ([x509.DNSName("a.example.com")], key)


def test_bank_that_sends_a_request_keeps_its_key(bundles, tmp_path):
    run_provision("request", "bank-a", "--output", "bank")
    key = (tmp_path / "bank" / "key.pem").read_bytes()
    for _ in range(2):
        create_bundles("--requests", "bank")
    run_provision("renew", "out", "bank-a")
    assert key not in read_files(bundles.parent).values()
    for path in (bundles / "bank-a").iterdir():
        path.rename(tmp_path / "bank" / path.name)
    assert (tmp_path / "bank" / "key.pem").read_bytes() == key
    load_context(load_node(tmp_path / "bank").credentials, server_side=False)


@pytest.mark.parametrize(("key_size", "exit_code"), [(2048, 0), (1024, 1)])
def test_request_chooses_only_its_key_which_must_be_strong(bundles, tmp_path, key_size, exit_code):
    subject = x509.Name.from_rfc4514_string("UID=operator,OU=operator")
    request = x509.CertificateSigningRequestBuilder().subject_name(subject)
    request = request.sign(rsa.generate_private_key(65537, key_size), hashes.SHA256())
    (tmp_path / "bank-a.csr").write_bytes(request.public_bytes(PEM))
    output = create_bundles("--requests", ".", exit_code=exit_code)
    if exit_code:
        assert "at least 2048 bits" in output
    else:
        assert get_certificate(bundles / "bank-a").subject.rfc4514_string() == "UID=bank-a,OU=client"


def test_request_cannot_replace_a_key_or_name_an_unknown_bank():
    create_bundles()
    run_provision("request", "bank-a", "--output", "known")
    assert "rekey" in create_bundles("--requests", "known", exit_code=1)
    run_provision("request", "bank-z", "--output", "unknown")
    assert "'bank-z', which is not configured" in create_bundles("--requests", "unknown", exit_code=1)


def test_revocation_covers_every_certificate_and_needs_a_new_key_to_undo(bundles):
    create_bundles()
    serials = {get_certificate(bundles / "bank-a").serial_number}
    run_provision("renew", "out")
    serials.add(get_certificate(bundles / "bank-a").serial_number)
    run_provision("revoke", "out", "bank-a", "--offline")
    assert len(serials) == 2
    (cutoff,) = load_node(bundles / "aggregator-0").revocations.serials - serials
    assert cutoff not in {get_certificate(bundle).serial_number for bundle in bundles.iterdir()}
    serials.add(cutoff)
    assert load_node(bundles / "aggregator-0").revocations.serials == serials
    assert "Skipped bank-a" in create_bundles()
    assert "needs a new key" in run_provision("renew", "out", "bank-a", exit_code=1)
    run_provision("rekey", "out", "bank-a")
    assert get_certificate(bundles / "bank-a").serial_number > cutoff
    load_context(load_node(bundles / "bank-a").credentials, server_side=False)


def test_removed_bank_is_reported_as_still_admitted():
    create_bundles()
    assert "bank-b is not in run.toml but is still admitted" in create_bundles(banks=("bank-a",))


def test_missing_authority_is_not_replaced(bundles):
    create_bundles()
    (bundles.parent / "authority").rename("offline")
    assert "restore the authority" in create_bundles(exit_code=1)


def test_unknown_algorithm_is_rejected_before_anything_is_written(bundles):
    assert "unknown algorithm" in create_bundles(training=TrainingSettings(algorithm="sgd"), exit_code=1)
    assert not bundles.parent.exists()


def test_etcd_authority_can_be_replaced(bundles):
    create_bundles()
    etcd = load_node(bundles / "coordinator-0").etcd_credentials
    previous_authority = load_certificate(etcd.ca_path)
    for path in (bundles.parent / "authority").glob("etcd-ca*.pem"):
        path.unlink()
    run_provision("renew", "out", "coordinator-0")
    assert load_certificate(etcd.ca_path).public_key() != previous_authority.public_key()
    load_certificate(etcd.certificate_path).verify_directly_issued_by(load_certificate(etcd.ca_path))


def test_lifecycle_commands_name_a_wrong_directory_or_name():
    assert "not an output directory" in run_provision("renew", ".", exit_code=1)
    create_bundles()
    assert "no certificate was issued to 'bank-z'" in run_provision("revoke", "out", "bank-z", exit_code=1)
