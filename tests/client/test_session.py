"""The runs of a bank share one connection, and do not disturb each other on it."""

import asyncio
import threading
from unittest import mock

import pytest
from msgspec.structs import replace

from fallowmere.client import worker as worker_module
from fallowmere.client.bank_run import store_run
from fallowmere.client.worker import ComputationTimeoutError, RunUnavailableError
from fallowmere.errors import FallowmereError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import (
    Assignment,
    BlobAnswer,
    BlobRequest,
    Cancellation,
    CatalogUpdate,
    CatchUp,
    Chunk,
    Continue,
    Decline,
    Enroll,
    Finished,
    Join,
    Offer,
    Outcome,
    Prefetch,
    Receipt,
    Refused,
    RefuseRun,
    RunUnavailable,
)
from fallowmere.protocol.refusals import Reason
from fallowmere.protocol.settings import RoundSettings
from fallowmere.runs.catalog import Catalog, encode_catalog
from fallowmere.runs.spec import encode_spec
from tests.client.scripted_session import TIMEOUT_SECONDS, ScriptedBank, ScriptedChannel, wait_until
from tests.client.test_worker import RECORD, create_catch_up

OTHER_ID = 16 * "a"


@pytest.fixture
async def bank(tmp_path):
    async with ScriptedBank(tmp_path) as bank:
        yield bank


def store_other_run(bank):
    return store_run(bank.node, OTHER_ID, encode_spec(replace(bank.run.spec, id=OTHER_ID)).encode())


async def test_run_finishes_while_another_computes_and_a_failed_run_frees_the_bank(bank):
    other, run = store_other_run(bank), bank.run.id
    other_proof, has_failed = bank.sign_record(RECORD, run=OTHER_ID), asyncio.Event()

    async def compute_payload(*_):
        await has_failed.wait()
        raise ZeroDivisionError

    channel = ScriptedChannel()
    bank.start_session(channel)
    workers = bank.create_worker(), bank.create_worker(run=other)
    with mock.patch.multiple(workers[0], _update_view=mock.Mock(), _compute_payload=compute_payload):
        tasks = [bank.start_task(worker.run_rounds()) for worker in workers]
        await wait_until(lambda: Enroll(OTHER_ID) in channel.requests)
        channel.push(
            bank.charges, create_catch_up(bank, RECORD), Assignment(run, bank.sign_record(RECORD), 1, 0)
        )
        channel.push(CatchUp(OTHER_ID, 4, other_proof, None, 0), b"model", Finished(OTHER_ID, other_proof))
        assert await asyncio.wait_for(tasks[1], TIMEOUT_SECONDS) == b"model"
        has_failed.set()
        with pytest.raises(ZeroDivisionError):
            await tasks[0]
    assert channel.requests[3:] == [Decline(run)]
    assert channel.error is None
    assert [(item.directory / "model.bin").exists() for item in (bank.run, other)] == [False, True]


async def test_assignment_of_a_run_that_the_bank_has_left_is_declined(bank):
    bank.start_session(channel := ScriptedChannel())
    channel.push(bank.charges, Assignment(OTHER_ID, b"", 1, 0))
    assert await channel.wait_for_request(Decline) == Decline(OTHER_ID)


async def test_no_run_gets_a_notice_before_the_meter_has_the_charges(bank):
    bank.start_session(channel := ScriptedChannel(create_catch_up(bank, RECORD)))
    bank.start_task(bank.create_worker().run_rounds())
    await wait_until(lambda: channel.error)
    assert "CatchUp was sent before Charges" in str(channel.error)


async def test_run_that_ends_every_connection_fails_and_the_other_run_does_not(bank):
    channels = [ScriptedChannel(bank.charges, Outcome(bank.run.id, b"")) for _ in range(3)]
    bank.start_session(*channels, last_channel := ScriptedChannel())
    tasks = [
        bank.start_task(bank.create_worker(run=run, is_isolated=True).run_rounds())
        for run in (bank.run, store_other_run(bank))
    ]
    with pytest.raises(FallowmereError, match="3 connections ended with: Outcome was sent before CatchUp"):
        await asyncio.wait_for(tasks[0], TIMEOUT_SECONDS)
    assert await last_channel.wait_for_request(Enroll) == Enroll(OTHER_ID)


async def test_every_run_catches_up_again_after_another_process_of_the_bank(bank):
    first, second = ScriptedChannel(bank.charges, create_catch_up(bank, RECORD)), ScriptedChannel()
    bank.start_session(first, second, third := ScriptedChannel())
    worker = bank.create_worker()
    bank.start_task(worker.run_rounds())
    await wait_until(lambda: worker.progress.highest_round)
    first.fail(ConnectionError())
    assert (await second.wait_for_request(Enroll)).is_caught_up
    second.push(Refused(Reason.CONFLICT, "", is_upload=False))
    assert not (await third.wait_for_request(Enroll)).is_caught_up
    assert [channel.requests[0] for channel in (second, third)] == [Join(True), Join(False)]


async def test_refusal_and_blob_request_are_repeated_on_the_next_connection(bank):
    session = bank.start_session(first := ScriptedChannel(), second := ScriptedChannel())
    refusal, digest = RefuseRun(OTHER_ID, "failed", ""), compute_digest(b"spec")
    bank.start_task(session.refuse_run(refusal))
    download = bank.start_task(session.fetch_blob(digest))
    await first.wait_for_request(BlobRequest)
    first.fail(ConnectionError())
    await second.wait_for_request(BlobRequest)
    second.push(b"spec", BlobAnswer(digest))
    assert await asyncio.wait_for(download, TIMEOUT_SECONDS) == b"spec"
    assert refusal in first.requests
    assert refusal in second.requests
    download = bank.start_task(session.fetch_blob(digest))
    await wait_until(lambda: second.requests.count(BlobRequest(digest)) == 2)
    second.push(b"another spec", BlobAnswer(digest))
    with pytest.raises(FallowmereError, match="no blob with the signed digest"):
        await asyncio.wait_for(download, TIMEOUT_SECONDS)


async def test_bank_takes_neither_an_earlier_nor_an_unsigned_catalog(bank):
    def create_update(revision, signer="coordinator-0"):
        return CatalogUpdate(bank.get_signer(signer).sign_catalog(encode_catalog(Catalog(revision=revision))))

    session = bank.start_session(channel := ScriptedChannel(), stored_catalog=Catalog(revision=5))
    channel.push(create_update(4))
    await wait_until(lambda: session.catalog)
    assert session.catalog.revision == 5
    channel.push(create_update(7), create_update(6), create_update(8, "aggregator-0"))
    await wait_until(lambda: channel.error)
    assert session.catalog.revision == 7


@pytest.mark.parametrize(
    ("older", "newer"),
    [
        (Catalog(revision=9, histories=("a",)), Catalog(revision=1, histories=("a", "b"))),
        (Catalog(revision=9), Catalog(revision=1, histories=("a",))),
        (Catalog(revision=1, histories=("a", "b")), Catalog(revision=2, histories=("a", "c"))),
    ],
)
async def test_bank_orders_catalogs_by_history_and_then_by_revision(bank, older, newer):
    session = bank.start_session(channel := ScriptedChannel(), stored_catalog=older)
    for catalog, signer in ((newer, "coordinator-0"), (older, "coordinator-0"), (older, "aggregator-0")):
        channel.push(CatalogUpdate(bank.get_signer(signer).sign_catalog(encode_catalog(catalog))))
    await wait_until(lambda: channel.error)
    assert session.catalog == newer


async def test_no_request_comes_between_an_offer_and_its_chunks(bank):
    bank.start_session(channel := ScriptedChannel())
    digest, payload = compute_digest(b""), bytes(2_000_000)
    offer = Offer("bank-a", OTHER_ID, 1, digest, 1, digest, len(payload))
    upload = bank.start_task(channel.upload_payload(offer, payload))
    await channel.wait_for_request(Offer)
    bank.start_task(channel.send_request(Enroll(bank.run.id)))
    await asyncio.sleep(0)
    channel.push(Continue(), Receipt(False))
    await asyncio.wait_for(upload, TIMEOUT_SECONDS)
    await channel.wait_for_request(Enroll)
    assert {type(request) for request in channel.requests[channel.requests.index(offer) + 1 : -1]} == {Chunk}


async def test_cancellation_applies_only_to_its_run_and_its_assignment(bank):
    bank.start_session(channel := ScriptedChannel())
    channel.push(bank.charges, Cancellation(OTHER_ID, 5))
    await wait_until(lambda: channel.is_cancelled(OTHER_ID, 5))
    assert not channel.is_cancelled(bank.run.id, 5)
    # A paused run assigns the same round again when it is resumed.
    channel.push(Assignment(OTHER_ID, b"", 2, 0))
    await channel.wait_for_request(Decline)
    assert not channel.is_cancelled(OTHER_ID, 5)


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_computation_that_never_returns_frees_the_bank_for_other_runs(
    tmp_path, monkeypatch, is_cancelled
):
    monkeypatch.setattr(worker_module, "CANCELLATION_GRACE_SECONDS", 0.05)
    async with ScriptedBank(
        tmp_path, rounds=RoundSettings(timeout_seconds=1000 if is_cancelled else 0.05)
    ) as bank:
        run, is_released = bank.run.id, threading.Event()
        bank.callback(is_released.set)
        assignment = Assignment(run, bank.sign_record(RECORD), 1, 0)
        bank.start_session(
            channel := ScriptedChannel(
                bank.charges,
                create_catch_up(bank, RECORD),
                assignment,
                *is_cancelled * [Cancellation(run, 5)],
            )
        )
        bank.start_task(bank.create_worker(run=store_other_run(bank)).run_rounds())
        worker = bank.create_worker(is_isolated=True)
        worker.uploads = mock.Mock(compute_upload=lambda *_: is_released.wait())
        mocks = {
            "_update_view": mock.Mock(),
            "_check_category_key": mock.Mock(),
            "_views": mock.Mock(round=-1),
        }
        with mock.patch.multiple(worker, **mocks), pytest.raises(ComputationTimeoutError, match="round 5"):
            await asyncio.wait_for(worker.run_rounds(), TIMEOUT_SECONDS)
        assert channel.requests[3:] == [Decline(run)]
        assert channel.error is None


async def test_spec_is_requested_again_and_does_not_wait_for_a_model(bank):
    session = bank.start_session(channel := ScriptedChannel())
    digest = compute_digest(b"spec")
    bank.start_task(session.fetch_blob(compute_digest(b"model")))
    download = bank.start_task(session.fetch_blob(digest))
    await wait_until(lambda: BlobRequest(digest) in channel.requests)
    channel.push(BlobAnswer(digest, "not_found"))
    await wait_until(lambda: channel.requests.count(BlobRequest(digest)) == 2)
    channel.push(b"spec", BlobAnswer(digest))
    assert await asyncio.wait_for(download, TIMEOUT_SECONDS) == b"spec"


async def test_restarted_worker_skips_the_notices_for_its_predecessor(bank):
    run = bank.run.id
    bank.start_session(channel := ScriptedChannel(bank.charges, RunUnavailable(run, "")))
    with pytest.raises(RunUnavailableError):
        await asyncio.wait_for(bank.create_worker().run_rounds(), TIMEOUT_SECONDS)
    task, proof = bank.start_task(bank.create_worker().run_rounds()), bank.sign_record(RECORD)
    await wait_until(lambda: channel.requests.count(Enroll(run)) == 2)
    channel.push(Outcome(run, proof), Assignment(run, proof, 1, 0))
    channel.push(create_catch_up(bank, RECORD), b"model", Finished(run, proof))
    assert await asyncio.wait_for(task, TIMEOUT_SECONDS) == b"model"
    assert channel.requests[3:] == [Decline(run)]


async def test_preparation_that_never_returns_frees_the_bank_for_other_runs(bank):
    run, is_released = bank.run.id, threading.Event()
    bank.callback(is_released.set)
    proof = bank.sign_record(RECORD)
    notices = create_catch_up(bank, RECORD), Prefetch(run, proof), Assignment(run, proof, 1, 0)
    bank.start_session(channel := ScriptedChannel(bank.charges, *notices))
    bank.start_task(bank.create_worker(run=store_other_run(bank)).run_rounds())
    trainer = mock.Mock(prepare_rounds=lambda *_: is_released.wait())
    worker = bank.create_worker(is_isolated=True, max_shared_seconds=0.05, preparing_trainer=trainer)
    mocks = {"_update_view": mock.Mock(), "_views": mock.Mock(round=-1)}
    with mock.patch.multiple(worker, **mocks), pytest.raises(ComputationTimeoutError, match="round 5"):
        await asyncio.wait_for(worker.run_rounds(), TIMEOUT_SECONDS)
    assert (channel.requests[-1], channel.error) == (Decline(run), None)
