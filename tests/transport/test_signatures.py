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
from fallowmere.transport.signatures import RoundSigner, RoundVerifier
from tests.support.bundles import HOST, create_run, get_member_credentials

JOB = "job"


class Record(msgspec.Struct):
    """The fields of a commit record that are signed."""

    run_id: str = "run"
    time: float = 0.0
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
    return RoundVerifier(bank.credentials, JOB)


def create_signer(directory, name, job=JOB):
    return RoundSigner(get_member_credentials(directory, name), job)


def test_proof_gives_the_round_and_its_outcomes_but_names_no_bank(directory, verifier):
    proof = create_signer(directory, "c3").sign_record(Record())
    statement = verifier.verify_proof(proof)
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
    skipped = verifier.verify_proof(create_signer(directory, "c3").sign_record(Record(is_skipped=True)))
    assert not skipped.includes("bank-a", "payload")


def test_every_altered_or_truncated_proof_is_rejected(directory, verifier):
    proof = create_signer(directory, "c3").sign_record(Record())
    for index in range(len(proof)):
        for altered in (proof[:index], proof[:index] + bytes([proof[index] ^ 0x10]) + proof[index + 1 :]):
            with pytest.raises(ProtocolViolationError):
                verifier.verify_proof(altered)


@pytest.mark.parametrize("name", ["aggregator-0", "bank-b", "operator"])
def test_only_a_coordinator_may_sign(directory, verifier, name):
    with pytest.raises(ProtocolViolationError, match="is not a coordinator"):
        verifier.verify_proof(create_signer(directory, name).sign_record(Record()))


def test_proof_of_another_authority_or_job_is_rejected(directory, verifier):
    provision(create_run(), directory / "other")
    with pytest.raises(ProtocolViolationError, match="InvalidSignature"):
        verifier.verify_proof(create_signer(directory / "other", "coordinator-0").sign_record(Record()))
    with pytest.raises(ProtocolViolationError, match="for job other"):
        verifier.verify_proof(create_signer(directory, "c3", "other").sign_record(Record()))


def test_bank_learns_and_stores_the_revocation_of_a_signer(directory, verifier):
    proof = create_signer(directory, "c3").sign_record(Record())
    serials = revoke_members(directory, ["c3"])
    assert verifier.verify_proof(proof)
    verifier.verify_proof(create_signer(directory, "c4").sign_record(Record()))
    with pytest.raises(ProtocolViolationError, match="is revoked"):
        verifier.verify_proof(proof)
    bundle = get_bundle_directory(directory, "bank-a")
    (bundle / "revoked.json").unlink()
    assert load_node(bundle).revocations.serials == set(serials)


def test_signer_follows_renewals_and_skips_a_half_copied_key(directory, verifier):
    signer = create_signer(directory, "c3")
    renew_certificates(directory, ["c3"], timedelta(hours=-1))
    with pytest.raises(ProtocolViolationError, match="expired"):
        verifier.verify_proof(signer.sign_record(Record()))
    renew_certificates(directory, ["c3"])
    proof = signer.sign_record(Record())
    assert verifier.verify_proof(proof)

    key = rsa.generate_private_key(65537, 2048)
    (directory / "c3.csr").write_bytes(create_signing_request(key, "c3"))
    replace_key(directory, "c3", directory / "c3.csr")
    assert signer.sign_record(Record()) == proof
    write_key(get_member_credentials(directory, "c3").key_path, key)
    assert signer.sign_record(Record()) != proof
    assert verifier.verify_proof(signer.sign_record(Record()))
