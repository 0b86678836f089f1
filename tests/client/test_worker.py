"""A bank acts only on what a coordinator has signed."""

import asyncio
from contextlib import ExitStack
from unittest import mock

import msgspec
import numpy as np
import pytest

from fallowmere.client.storage import ProgressFile, read_progress
from fallowmere.client.uploads import PayloadStatus
from fallowmere.codec.downloads import compress_rows
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import (
    Assignment,
    Cancellation,
    CatchUp,
    Charges,
    Decline,
    Enroll,
    Finished,
    Join,
    Outcome,
    Prefetch,
)
from fallowmere.protocol.participant import Progress, add_pending
from fallowmere.protocol.settings import RoundSettings
from fallowmere.row_values import RowValues
from fallowmere.training.views import ViewChanges, ViewDelta, ViewHeader
from fallowmere.work_priority import Work, announce_work, is_announced, priority_lock_path
from tests.client.scripted_session import TIMEOUT_SECONDS, ScriptedBank, ScriptedChannel, wait_until
from tests.support.records import create_record

RECORD = create_record(None, 1, "state", compute_digest(b"view"), round=4, model=compute_digest(b"model"))
LAST_RECORD = create_record(RECORD, 1, "last state", model=RECORD.model)


def create_catch_up(bank, record, pending_proof=None):
    return CatchUp(bank.run.id, record.round, bank.sign_record(record), pending_proof, 0)


@pytest.mark.parametrize(
    ("head", "signing", "blob", "cause"),
    [
        (RECORD, {"signer": "aggregator-0"}, b"view", "not a coordinator"),
        (RECORD, {"run": 16 * "0"}, b"view", "is of run 0000000000000000"),
        (RECORD, {}, b"another view", "no blob with the signed digest"),
        (LAST_RECORD, {}, b"view", "round 4 was served after round 5"),
        (None, {}, b"view", "before CatchUp"),
    ],
)
@pytest.mark.parametrize("is_final", [False, True])
async def test_bank_leaves_an_aggregator_with_a_false_round(tmp_path, head, signing, blob, cause, is_final):
    async with ScriptedBank(tmp_path) as bank, asyncio.timeout(TIMEOUT_SECONDS):
        run, proof = bank.run.id, bank.sign_record(RECORD, **signing)
        notices = [] if head is None else [create_catch_up(bank, head)]
        last_notice = Finished(run, proof) if is_final else Assignment(run, proof, 1, 0)
        faulty = ScriptedChannel(bank.charges, *notices, blob, last_notice)
        honest = ScriptedChannel(
            create_catch_up(bank, LAST_RECORD), b"model", Finished(run, bank.sign_record(LAST_RECORD))
        )
        bank.start_session(faulty, honest)
        assert await bank.create_worker().run_rounds() == b"model"
    assert cause in str(faulty.error)
    assert faulty.requests == [Join(), Enroll(run)]


async def test_bank_leaves_an_aggregator_whose_catch_up_has_the_proof_of_another_round(tmp_path):
    async with ScriptedBank(tmp_path) as bank:
        proof = bank.sign_record(RECORD)
        channel = ScriptedChannel(bank.charges, CatchUp(bank.run.id, 9, proof, proof, 0))
        bank.start_session(channel)
        worker = bank.create_worker()
        bank.start_task(worker.run_rounds())
        await wait_until(lambda: channel.error)
    assert "not that of round 9" in str(channel.error)
    assert worker.progress.highest_round == 0


@pytest.mark.parametrize("status", [PayloadStatus.ALLOWED, PayloadStatus.FORBIDDEN])
@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_bank_without_budget_does_not_hold_its_assignment(tmp_path, is_cancelled, status):
    rounds = RoundSettings(timeout_seconds=10_000 if is_cancelled else 10)
    async with ScriptedBank(tmp_path, rounds=rounds) as bank:
        run, policy = bank.run.id, bank.policy
        progress = add_pending(Progress(job=policy.job, highest_round=4), RECORD.state, 0, bytes(1000), b"")
        channel = ScriptedChannel(
            Charges(((0.0, policy.budget_bytes),)),
            create_catch_up(bank, RECORD),
            Assignment(run, bank.sign_record(RECORD), 1, 0),
            *is_cancelled * [Cancellation(run, 5)],
        )
        bank.start_session(channel)
        worker = bank.create_worker(progress)
        worker.uploads = mock.Mock(**{"check_stored_payload.return_value": status})
        with mock.patch.object(worker, "_update_view"), mock.patch.object(worker, "_views", round=-1):
            bank.start_task(worker.run_rounds())
            await channel.wait_for_request(Decline)
    # A payload that the policy forbids is declined before it would wait for the budget.
    wait_seconds = pytest.approx(policy.window_seconds, abs=40) if status is PayloadStatus.ALLOWED else 0
    assert channel.requests[2:] == [Decline(run, wait_seconds, status is PayloadStatus.FORBIDDEN)]


async def test_whole_view_on_a_new_connection_replaces_the_rows_of_a_lost_round(tmp_path):
    async with ScriptedBank(tmp_path) as bank, asyncio.timeout(TIMEOUT_SECONDS):
        run, channels = bank.run.id, []
        for row_index in range(2):
            rows = compress_rows(RowValues(np.array([row_index]), np.ones((1, 1), np.float32)), 2)
            header = ViewHeader(bank.policy.job, 4, RECORD.layout)
            changes = ViewChanges({}, {"algorithm/table": rows})
            blob = msgspec.msgpack.encode(ViewDelta(header, tuple(changes.tables), (), changes))
            record = msgspec.structs.replace(RECORD, view=compute_digest(blob), model=compute_digest(blob))
            proof = bank.sign_record(record)
            notices = bank.charges, create_catch_up(bank, record), blob, Prefetch(run, proof), blob
            # An invalid proof ends the first connection.
            channels.append(ScriptedChannel(*notices, Finished(run, proof if row_index else b"")))
        bank.start_session(*channels)
        worker = bank.create_worker()
        await worker.run_rounds()
    assert worker._views.get_view().arrays["table"].tolist() == [0, 1]


@pytest.mark.parametrize("notice_name", ["prefetch", "assignment", "outcome", "catch_up", "head"])
async def test_signed_round_is_stored_although_no_payload_follows(tmp_path, notice_name):
    async with ScriptedBank(tmp_path) as bank:
        run, proof = bank.run.id, bank.sign_record(RECORD)
        progress = Progress(job=bank.policy.job, highest_round=3)
        if notice_name in ("outcome", "catch_up"):
            progress = add_pending(progress, "base", 0, b"payload", b"")
        earlier_catch_up = create_catch_up(bank, msgspec.structs.replace(RECORD, round=3))
        notices = {
            "prefetch": [earlier_catch_up, Prefetch(run, proof)],
            "assignment": [earlier_catch_up, Assignment(run, proof, 1, 0)],
            "outcome": [earlier_catch_up, Outcome(run, proof)],
            "head": [create_catch_up(bank, RECORD)],
            "catch_up": [create_catch_up(bank, RECORD, proof)],
        }[notice_name]
        file = ProgressFile(tmp_path)
        file.write_progress(progress)
        file.close()
        channel = ScriptedChannel(bank.charges, *notices, Outcome(run, b"ends the connection"))
        bank.start_session(channel)
        worker = bank.create_worker(progress)
        with (
            mock.patch.object(worker, "_update_view"),
            mock.patch.object(worker, "_views", round=-1),
            mock.patch.object(worker, "_compute_payload", return_value=None),
        ):
            bank.start_task(worker.run_rounds())
            await wait_until(lambda: channel.error)
        assert "no valid coordinator signature" in str(channel.error)
        stored = read_progress(tmp_path)
    assert (stored.highest_round, stored.run_id, stored.pending) == (4, RECORD.run_id, None)


@pytest.mark.parametrize("work_share", [1.0, 0.5])
async def test_bank_prepares_batches_for_its_next_work_share(tmp_path, work_share):
    async with ScriptedBank(tmp_path) as bank:
        run, proof, trainer = bank.run.id, bank.sign_record(RECORD), mock.Mock()
        progress = add_pending(Progress(job=bank.policy.job, highest_round=4), RECORD.state, 0, b"", b"head")
        notices = create_catch_up(bank, RECORD), Prefetch(run, proof), Assignment(run, proof, 1, 1)
        channel = ScriptedChannel(bank.charges, *notices, Outcome(run, b"ends the connection"))
        bank.start_session(channel)
        worker = bank.create_worker(progress, preparing_trainer=trainer)
        with (
            mock.patch.object(worker, "_update_view"),
            mock.patch.object(worker, "_views", round=-1) as views,
            mock.patch.object(worker, "uploads", **{"compute_upload.return_value": None}),
            mock.patch.object(worker, "_check_category_key"),
            mock.patch.object(worker._work_shares, "get_work_share", return_value=work_share),
        ):
            bank.start_task(worker.run_rounds())
            await wait_until(lambda: channel.error)
    assert "no valid coordinator signature" in str(channel.error)
    assert trainer.prepare_rounds.call_count == 2
    assert trainer.prepare_batches.call_args_list == [
        mock.call(views.get_view(), b"head", work_share=share) for share in (1.0, work_share)
    ]


@pytest.mark.parametrize("ending", ["export", "round", "timeout"])
async def test_computation_waits_for_a_first_export(tmp_path, monkeypatch, ending):
    priority_lock_path.set(tmp_path / "priority.lock")
    monkeypatch.setattr("fallowmere.client.worker.MAX_EXPORT_WAIT_SHARE", 1e-3 if ending == "timeout" else 1)
    async with ScriptedBank(tmp_path) as bank:
        assignment = Assignment(bank.run.id, bank.sign_record(RECORD), 1, 0)
        channel = ScriptedChannel(bank.charges, create_catch_up(bank, RECORD), assignment)
        bank.start_session(channel)
        worker = bank.create_worker()
        with (
            mock.patch.object(worker, "_update_view"),
            mock.patch.object(worker, "_views", round=-1),
            mock.patch.object(worker, "uploads", **{"compute_upload.return_value": None}) as uploads,
            mock.patch.object(worker, "_check_category_key"),
            mock.patch.object(channel, "wait_for_cancellation", wraps=channel.wait_for_cancellation) as wait,
            ExitStack() as export,
        ):
            export.enter_context(announce_work(Work.FIRST_EXPORT))
            bank.start_task(worker.run_rounds())
            if ending != "timeout":
                await wait_until(lambda: wait.call_count > 1)
                assert not uploads.compute_upload.called
            if ending == "export":
                export.close()
            elif ending == "round":
                channel.push(Cancellation(bank.run.id, RECORD.round + 1))
            await channel.wait_for_request(Decline)
    assert uploads.compute_upload.called == (ending != "round")


@pytest.mark.parametrize("ending", ["computation", "assignment"])
async def test_preparation_waits_for_the_computation_of_another_run(tmp_path, monkeypatch, ending):
    priority_lock_path.set(tmp_path / "priority.lock")
    monkeypatch.setattr("fallowmere.client.worker.MAX_PREPARATION_DELAY_SECONDS", 10 * TIMEOUT_SECONDS)
    monkeypatch.setattr("fallowmere.client.worker.is_announced", poll := mock.Mock(wraps=is_announced))
    async with ScriptedBank(tmp_path) as bank:
        run, proof, trainer = bank.run.id, bank.sign_record(RECORD), mock.Mock()
        channel = ScriptedChannel(bank.charges, create_catch_up(bank, RECORD), Prefetch(run, proof))
        bank.start_session(channel)
        worker = bank.create_worker(preparing_trainer=trainer)
        with (
            mock.patch.object(worker, "_update_view"),
            mock.patch.object(worker, "_views", round=-1),
            mock.patch.object(worker, "_answer_assignment"),
            ExitStack() as computation,
        ):
            computation.enter_context(announce_work(Work.ROUND))
            bank.start_task(worker.run_rounds())
            await wait_until(lambda: poll.call_count > 1)
            assert not trainer.prepare_rounds.called
            if ending == "computation":
                computation.close()
            else:
                channel.push(Assignment(run, proof, 1, 0))
            await wait_until(lambda: trainer.prepare_batches.called)
