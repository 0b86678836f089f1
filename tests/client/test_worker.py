"""A bank acts only on what a coordinator has signed."""

from contextlib import closing

import pytest

from fallowmere.client.meter import Meter
from fallowmere.client.storage import ProgressFile
from fallowmere.client.worker import Worker
from fallowmere.config import load_node
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Assignment, CatchUp, Finished, Join
from fallowmere.protocol.participant import Progress
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.transport.signatures import RoundSigner
from tests.support.bundles import create_run, get_member_credentials
from tests.support.records import create_record

RECORD = create_record(None, 1, "state", compute_digest(b"view"), round=4, model=compute_digest(b"model"))


class ScriptedChannel:
    aggregator = "aggregator-0"

    def __init__(self, notices, blob):
        self.requests, self.error = [], None
        self._notices, self._blobs = notices, {compute_digest(blob): blob}

    async def send_request(self, request):
        self.requests.append(request)

    async def receive_notice(self):
        return self._notices.pop(0), self._blobs

    def fail(self, error):
        self.error = error


class ScriptedRouter(list):
    async def wait_for_channel(self):
        return self.pop(0)


@pytest.mark.parametrize(
    ("leader_round", "signer", "blob", "cause"),
    [
        (4, "aggregator-0", b"view", "not a coordinator"),
        (4, "coordinator-0", b"another view", "no blob with the signed digest"),
        (5, "coordinator-0", b"view", "round 4 was served after round 5"),
        (None, "coordinator-0", b"view", "before CatchUp"),
    ],
)
@pytest.mark.parametrize("is_final", [False, True])
async def test_bank_leaves_an_aggregator_with_a_false_round(
    tmp_path, leader_round, signer, blob, cause, is_final
):
    provision(create_run(), tmp_path)
    node = load_node(get_bundle_directory(tmp_path, "bank-a"), state_directory=tmp_path)
    policy = node.run.get_policy()
    proof = RoundSigner(get_member_credentials(tmp_path, signer), policy.job).sign_record(RECORD)
    notices = [] if leader_round is None else [CatchUp(leader_round, (), None)]
    faulty = ScriptedChannel([*notices, Finished(proof) if is_final else Assignment(proof, 1, 0)], blob)
    coordinator = RoundSigner(get_member_credentials(tmp_path, "coordinator-0"), policy.job)
    last_proof = coordinator.sign_record(create_record(RECORD, 1, "last state", model=RECORD.model))
    honest = ScriptedChannel([CatchUp(5, (), None), Finished(last_proof)], b"model")
    with closing(ProgressFile(tmp_path)) as file, closing(Meter(tmp_path, policy)) as meter:
        worker = Worker(node, policy, Progress(job=policy.job), file, meter, trainer=None, column_check=None)
        assert await worker.run_rounds(ScriptedRouter([faulty, honest])) == b"model"
    assert cause in str(faulty.error)
    assert faulty.requests == [Join(0)]
