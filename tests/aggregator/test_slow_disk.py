"""An aggregator whose fsync is slow."""

import asyncio
import os
import threading
from contextlib import nullcontext

from fallowmere.aggregator import process
from fallowmere.config import load_node
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.transport.revocation_proofs import PROOF_FILE_NAME, RevocationProof
from tests.support.bundles import create_run


async def test_revocations_apply_at_once_and_are_stored_outside_the_event_loop(tmp_path, monkeypatch):
    provision(run := create_run(), tmp_path)
    node, syncing_threads = load_node(get_bundle_directory(tmp_path, run.aggregators[0].name)), set()

    async def learn_revocation(*_):
        monkeypatch.setattr(os, "fsync", lambda _: syncing_threads.add(threading.current_thread()))
        node.revocations.add([7])
        RevocationProof(node.credentials, node.state_directory).store_proof(b"proof")
        assert 7 in node.revocations
        task.cancel()

    for name in ("tune_server_memory", "raise_descriptor_limit", "open_event_log"):
        monkeypatch.setattr(process, name, lambda *_: None)
    monkeypatch.setattr(process, "serve", lambda *_, **__: nullcontext())
    monkeypatch.setattr(process, "follow_leaders", learn_revocation)
    await asyncio.wait([task := asyncio.create_task(process.run_aggregator(node))])
    assert task.cancelled()
    assert syncing_threads and threading.current_thread() not in syncing_threads
    assert 7 in load_node(node.bundle_directory).revocations
    assert (node.state_directory / PROOF_FILE_NAME).read_bytes() == b"proof"
