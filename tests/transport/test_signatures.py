from datetime import timedelta

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric import rsa

from fallowmere.config import CoordinatorConfig, load_node
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.provisioning.certificates import create_signing_request, write_key
from fallowmere.provisioning.lifecycle import renew_certificates, replace_key, revoke_members
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.transport.identity import load_certificate
from fallowmere.transport.signatures import (
    SignatureVerifier,
    SignedSpec,
    Signer,
    get_signature_scheme,
    load_signing_key,
    read_revocations,
)
from tests.support.bundles import HOST, create_run, get_member_credentials

RUN = "run"
SPEC = SignedSpec(RUN, None, is_key_declared=False)


class Record(msgspec.Struct):
    """The fields of a commit record that are signed."""

    run_id: str = "run"
    time: float = 0.0
    masking: bytes = b""
    round: int = 7
    state: str = "state"
    view: str = "view"
    is_skipped: bool = False
    model: str = "model"
    contributions: tuple = (Contribution("bank-a", "payload", 0),)


@pytest.fixture
def directory(tmp_path):
    coordinators = tuple(
        CoordinatorConfig(
            name=f"c{port}", host=HOST, port=port, etcd_client_port=port + 10, etcd_peer_port=port + 20
        )
        for port in (3, 4, 5)
    )
    provision(create_run(coordinators=coordinators), tmp_path)
    return tmp_path


@pytest.fixture
def verifier(directory):
    bank = load_node(get_bundle_directory(directory, "bank-a"))
    bank.state_directory.mkdir()
    return SignatureVerifier(bank.credentials)


def create_signer(directory, name):
    return Signer(get_member_credentials(directory, name))


def test_proof_gives_the_round_and_its_outcomes_but_names_no_bank(directory, verifier):
    proof = create_signer(directory, "c3").sign_record(Record(), SPEC)
    statement = verifier.verify_proof(proof, RUN)
    assert (statement.round, statement.state, statement.view, statement.model) == (
        7,
        "state",
        "view",
        "model",
    )
    assert statement.includes("bank-a", "payload")
    assert not statement.includes("bank-b", "payload")
    assert not statement.includes("bank-a", "other payload")
    assert b"bank-a" not in proof
    skipped = verifier.verify_proof(
        create_signer(directory, "c3").sign_record(Record(is_skipped=True), SPEC), RUN
    )
    assert not skipped.includes("bank-a", "payload")


def test_every_altered_or_truncated_proof_is_rejected(directory, verifier):
    proof = create_signer(directory, "c3").sign_record(Record(), SPEC)
    for index in range(len(proof)):
        for altered in (proof[:index], proof[:index] + bytes([proof[index] ^ 0x10]) + proof[index + 1 :]):
            with pytest.raises(ProtocolViolationError):
                verifier.verify_proof(altered, RUN)


@pytest.mark.parametrize("name", ["aggregator-0", "bank-b", "operator"])
def test_only_a_coordinator_may_sign(directory, verifier, name):
    with pytest.raises(ProtocolViolationError, match="is not a coordinator"):
        verifier.verify_proof(create_signer(directory, name).sign_record(Record(), SPEC), RUN)


def test_proof_of_another_authority_or_run_is_rejected(directory, verifier):
    provision(create_run(), directory / "other")
    with pytest.raises(ProtocolViolationError, match="InvalidSignature"):
        verifier.verify_proof(
            create_signer(directory / "other", "coordinator-0").sign_record(Record(), SPEC), RUN
        )
    with pytest.raises(ProtocolViolationError, match="of run run, expected other"):
        verifier.verify_proof(create_signer(directory, "c3").sign_record(Record(), SPEC), "other")


def test_bank_learns_and_stores_the_revocation_of_a_signer(directory, verifier):
    proof = create_signer(directory, "c3").sign_record(Record(), SPEC)
    serials = revoke_members(directory, ["c3"])
    assert verifier.verify_proof(proof, RUN)
    verifier.verify_proof(create_signer(directory, "c4").sign_record(Record(), SPEC), RUN)
    with pytest.raises(ProtocolViolationError, match="is revoked"):
        verifier.verify_proof(proof, RUN)
    bundle = get_bundle_directory(directory, "bank-a")
    (bundle / "revoked.json").unlink()
    assert load_node(bundle).revocations.serials == set(serials)


def test_signer_follows_renewals_and_skips_a_half_copied_key(directory, verifier):
    signer = create_signer(directory, "c3")
    renew_certificates(directory, ["c3"], timedelta(hours=-1))
    with pytest.raises(ProtocolViolationError, match="expired"):
        verifier.verify_proof(signer.sign_record(Record(), SPEC), RUN)
    renew_certificates(directory, ["c3"])
    proof = signer.sign_record(Record(), SPEC)
    assert verifier.verify_proof(proof, RUN)

    key = rsa.generate_private_key(65537, 2048)
    (directory / "c3.csr").write_bytes(create_signing_request(key, "c3"))
    replace_key(directory, "c3", directory / "c3.csr")
    assert signer.sign_record(Record(), SPEC) == proof
    write_key(get_member_credentials(directory, "c3").key_path, key)
    assert signer.sign_record(Record(), SPEC) != proof
    assert verifier.verify_proof(signer.sign_record(Record(), SPEC), RUN)


def test_catalog_and_proof_cannot_stand_for_each_other(directory, verifier):
    signer = create_signer(directory, "c3")
    assert verifier.verify_catalog(signer.sign_catalog(b"catalog")) == b"catalog"
    with pytest.raises(ProtocolViolationError, match="InvalidSignature"):
        verifier.verify_catalog(signer.sign_record(Record(), SPEC))
    with pytest.raises(ProtocolViolationError, match="InvalidSignature"):
        verifier.verify_proof(signer.sign_catalog(b"catalog"), RUN)
    with pytest.raises(ProtocolViolationError, match="is not a coordinator"):
        verifier.verify_catalog(create_signer(directory, "aggregator-0").sign_catalog(b"catalog"))


def test_signatures_keep_their_bytes_while_runs_alternate(directory):
    signer, specs = create_signer(directory, "c3"), [SignedSpec(run, None, False) for run in "abcd"]

    def sign_all():
        return [signer.sign_catalog(b"catalog"), *(signer.sign_record(Record(), spec) for spec in specs)]

    assert sign_all() == sign_all()
    assert len(set(sign_all())) == 5


@pytest.mark.parametrize("later_fields", [(), (None, 0.0)], ids=["bf1bf5d", "b0f817b"])
def test_revocations_are_read_from_a_catalog_and_from_a_stored_proof_of_version_two(directory, later_fields):
    serials = revoke_members(directory, ["bank-b"])
    credentials = get_member_credentials(directory, "c3")
    signing_key, authority = load_signing_key(credentials), load_certificate(credentials.ca_path)
    statement = msgspec.msgpack.encode(
        ("job/run", 7, "state", "view", None, [], sorted(serials), *later_fields)
    )
    message = b"fallowmere round statement 1\0" + statement
    signature = signing_key.key.sign(message, *get_signature_scheme(signing_key.key))
    stored_proof = msgspec.msgpack.encode((statement, signing_key.certificate, signature))
    for signed in (stored_proof, Signer(credentials).sign_catalog(b"catalog")):
        assert read_revocations(signed, authority, credentials.revocations) == set(serials)
        for damaged in (b"", signed[:-1], signed[:-1] + bytes([signed[-1] ^ 1])):
            with pytest.raises(ProtocolViolationError):
                read_revocations(damaged, authority, credentials.revocations)
