"""A running node outlasts the moment at which a copy has truncated one of its PEM files."""

import pytest

from fallowmere.aggregator.revocations import RevocationReporter
from fallowmere.config import load_node
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.transport.identity import CredentialLoader
from fallowmere.transport.revocation_proofs import PROOF_FILE_NAME
from fallowmere.transport.signatures import Signer
from fallowmere.transport.tls import load_context
from tests.support.bundles import create_run, get_member_credentials
from tests.support.commands import run_command


@pytest.fixture
def node(tmp_path):
    provision(create_run(), tmp_path)
    return load_node(get_bundle_directory(tmp_path, "aggregator-0"), state_directory=tmp_path)


def test_aggregator_verifies_a_catalog_while_the_authority_file_is_empty(node, tmp_path):
    credentials = get_member_credentials(tmp_path, "coordinator-0")
    credentials.revocations.add([7])
    proof = Signer(credentials).sign_catalog(b"catalog")
    reporter = RevocationReporter(node)
    node.credentials.ca_path.write_bytes(b"")
    reporter.receive_proof(proof)
    assert (tmp_path / PROOF_FILE_NAME).read_bytes() == proof


def test_renewed_certificate_is_loaded_once_the_authority_file_is_whole(node, tmp_path):
    loader = CredentialLoader(node.credentials, lambda: load_context(node.credentials, server_side=True))
    previous_context, authority = loader.get_current(), node.credentials.ca_path.read_bytes()
    run_command("provision", "renew", tmp_path)
    node.credentials.ca_path.write_bytes(b"")
    assert loader.get_current() is previous_context
    node.credentials.ca_path.write_bytes(authority)
    assert loader.get_current() is not previous_context
