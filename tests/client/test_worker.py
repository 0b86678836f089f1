"""A bank acts only on what a coordinator has signed."""

import asyncio
from contextlib import closing
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest
from aiohttp import WSMsgType

from fallowmere.client.channel import Channel
from fallowmere.client.meter import Meter
from fallowmere.client.storage import ProgressFile, read_progress
from fallowmere.client.worker import Worker
from fallowmere.codec.downloads import compress_rows
from fallowmere.config import load_node
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import (
    Assignment,
    Cancellation,
    CatchUp,
    Decline,
    Finished,
    Join,
    Outcome,
    Prefetch,
    Request,
)
from fallowmere.protocol.participant import Progress, add_pending
from fallowmere.protocol.routing import SilenceEstimator
from fallowmere.protocol.settings import RoundSettings
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.row_values import RowValues
from fallowmere.training.views import ViewChanges, ViewDelta, ViewHeader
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


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_bank_without_budget_does_not_hold_its_assignment(tmp_path, is_cancelled):
    provision(create_run(rounds=RoundSettings(timeout_seconds=10_000 if is_cancelled else 10)), tmp_path)
    node = load_node(get_bundle_directory(tmp_path, "bank-a"), state_directory=tmp_path)
    policy = node.run.get_policy()
    proof = RoundSigner(get_member_credentials(tmp_path, "coordinator-0"), policy.job).sign_record(RECORD)
    progress = add_pending(Progress(job=policy.job, highest_round=4), RECORD.state, 0, bytes(1000), b"")
    frames, requests = asyncio.Queue(), asyncio.Queue()
    socket = SimpleNamespace(receive=lambda *_: frames.get(), send_bytes=requests.put, close=mock.AsyncMock())
    channel = Channel("aggregator-0", socket, SilenceEstimator())
    responses = [CatchUp(4, ((0.0, policy.budget_bytes),), None), Assignment(proof, 1, 0)]
    for response in responses + is_cancelled * [Cancellation(5)]:
        frames.put_nowait(SimpleNamespace(type=WSMsgType.BINARY, data=msgspec.msgpack.encode(response)))
    with closing(ProgressFile(tmp_path)) as file, closing(Meter(tmp_path, policy)) as meter:
        worker = Worker(node, policy, progress, file, meter, trainer=None, column_check=None)
        with mock.patch.object(worker, "_update_view"):
            async with asyncio.timeout(30), asyncio.TaskGroup() as group:
                coroutines = channel.read_messages(), worker.run_rounds(ScriptedRouter([channel]))
                tasks = list(map(group.create_task, coroutines))
                _, answer = await requests.get(), await requests.get()
                for task in tasks:
                    task.cancel()
    assert msgspec.msgpack.decode(answer, type=Request) == Decline(
        pytest.approx(policy.window_seconds, abs=40)
    )


async def test_whole_view_on_a_new_connection_replaces_the_rows_of_a_lost_round(tmp_path):
    provision(create_run(), tmp_path)
    node = load_node(get_bundle_directory(tmp_path, "bank-a"), state_directory=tmp_path)
    policy = node.run.get_policy()
    signer = RoundSigner(get_member_credentials(tmp_path, "coordinator-0"), policy.job)
    channels = []
    for row_index in range(2):
        rows = compress_rows(RowValues(np.array([row_index]), np.ones((1, 1), np.float32)), 2)
        header, changes = ViewHeader(policy.job, 4, RECORD.layout), ViewChanges({}, {"algorithm/table": rows})
        blob = msgspec.msgpack.encode(ViewDelta(header, tuple(changes.tables), (), changes))
        proof = signer.sign_record(
            msgspec.structs.replace(RECORD, view=compute_digest(blob), model=compute_digest(blob))
        )
        # An invalid proof ends the first connection.
        channels.append(
            ScriptedChannel(
                [CatchUp(4, (), None), Prefetch(proof), Finished(proof if row_index else b"")], blob
            )
        )
    with closing(ProgressFile(tmp_path)) as file, closing(Meter(tmp_path, policy)) as meter:
        worker = Worker(node, policy, Progress(job=policy.job), file, meter, trainer=None, column_check=None)
        await worker.run_rounds(ScriptedRouter(channels))
    assert worker._views.get_view().arrays["table"].tolist() == [0, 1]


@pytest.mark.parametrize("notice_name", ["prefetch", "assignment", "outcome", "catch_up", "head"])
async def test_signed_round_is_stored_although_no_payload_follows(tmp_path, notice_name):
    provision(create_run(), tmp_path)
    node = load_node(get_bundle_directory(tmp_path, "bank-a"), state_directory=tmp_path)
    policy = node.run.get_policy()
    proof = RoundSigner(get_member_credentials(tmp_path, "coordinator-0"), policy.job).sign_record(RECORD)
    progress = Progress(job=policy.job, highest_round=3)
    if notice_name in ("outcome", "catch_up"):
        progress = add_pending(progress, "base", 0, b"payload", b"")
    notices = {
        "prefetch": [CatchUp(4, (), None), Prefetch(proof)],
        "assignment": [CatchUp(4, (), None), Assignment(proof, 1, 0)],
        "outcome": [CatchUp(3, (), None), Outcome(proof)],
        "head": [CatchUp(4, (), None, head_proof=proof)],
        # Round 9 has no signature.
        "catch_up": [CatchUp(9, (), proof)],
    }[notice_name]
    with closing(ProgressFile(tmp_path)) as file, closing(Meter(tmp_path, policy)) as meter:
        file.write_progress(progress)
        worker = Worker(node, policy, progress, file, meter, trainer=None, column_check=None)
        with (
            mock.patch.object(worker, "_update_view"),
            mock.patch.object(worker, "_views"),
            mock.patch.object(worker, "_compute_payload", return_value=None),
            pytest.raises(IndexError, match="pop from empty list"),
        ):
            await worker.run_rounds(ScriptedRouter([ScriptedChannel(notices, b"view")]))
    stored = read_progress(tmp_path)
    assert (stored.highest_round, stored.run_id, stored.pending) == (4, RECORD.run_id, None)
