"""Runs the `fallowmere` command. An aggregator falsifies what the file `hosts/falsify` names."""

import sys
from pathlib import Path

from fallowmere.aggregator.proofs import ProofCache
from fallowmere.aggregator.upstream import Upstream
from fallowmere.cli.main import main
from fallowmere.config import load_node
from fallowmere.replication.commit_log import read_commits
from fallowmere.transport.signatures import SignatureVerifier, Signer


def install_falsifications(bundle_directory):
    hosts, node = bundle_directory.parent, load_node(bundle_directory)
    signer, verifier = Signer(node.credentials), SignatureVerifier(node.credentials)
    get_proof, get_blob = ProofCache.get_proof, Upstream.get_blob

    async def get_false_proof(self, run, round_number):
        proof = await get_proof(self, run, round_number)
        if (hosts / "falsify").read_text() != "proofs":
            return proof
        record = read_commits(hosts / "coordinator-0" / "state")[0][round_number]
        return signer.sign_record(record, verifier.verify_proof(proof, run).spec)

    async def get_false_blob(self, digest):
        blob = bytearray(await get_blob(self, digest))
        # A false spec would stop the bank before it gets a view or a model.
        is_spec = blob.startswith(b'{"') and b'"stages"' in blob
        blob[len(blob) // 2] ^= (hosts / "falsify").read_text() == "blobs" and not is_spec
        return blob

    ProofCache.get_proof, Upstream.get_blob = get_false_proof, get_false_blob


if __name__ == "__main__":
    if sys.argv[1] == "aggregator":
        install_falsifications(Path(sys.argv[2]))
    main()
