"""Uploads of which only a few fit an aggregator's memory."""

import asyncio
from unittest import mock

import pytest

from fallowmere.aggregator import uploads
from fallowmere.protocol.aggregator import Admission
from fallowmere.protocol.bank_messages import Chunk, Offer
from fallowmere.protocol.refusals import RefusalError

PAYLOAD = bytes(range(256)) * 20_000


@pytest.fixture
def state(tmp_path, monkeypatch):
    monkeypatch.setattr(uploads, "MAX_BUFFERED_BYTES", len(PAYLOAD))
    monkeypatch.setattr(uploads, "get_peer", mock.Mock())
    monkeypatch.setattr(uploads, "start_transfer", lambda *_: mock.AsyncMock())
    state = mock.Mock(spool_directory=tmp_path, offer_listeners=[], add_payload=mock.AsyncMock())
    state.core.admit_upload = lambda bank, offer, *_: Admission(offer, mock.Mock(deadline=1e12), 0, None)
    return state


def start_upload(receiver, *contents):
    requests = asyncio.Queue()
    for content in contents:
        requests.put_nowait(Chunk(memoryview(content), is_last=False))
    reader = mock.Mock(socket=mock.AsyncMock(), receive_request=lambda _: requests.get())
    upload = uploads.Upload(Offer("bank", "run", 1, "base", 1, "digest", len(PAYLOAD)))
    return asyncio.create_task(receiver.receive_upload(None, reader, upload))


async def test_slow_bank_keeps_no_other_from_uploading(state):
    receiver = uploads.UploadReceiver(state)
    slow_upload = start_upload(receiver, PAYLOAD[:1000])
    for _ in range(2):
        await asyncio.wait_for(start_upload(receiver, PAYLOAD[:1000], PAYLOAD[1000:]), 30)
        assert state.add_payload.call_args.args[1] == PAYLOAD
    slow_upload.cancel()
    await asyncio.wait([slow_upload])
    assert state.core.finish_upload.call_count == 3


async def test_upload_without_a_file_suspends_the_aggregator(state):
    state.spool_directory /= "missing"
    with pytest.raises(RefusalError, match="cannot store uploads"):
        await start_upload(uploads.UploadReceiver(state), PAYLOAD)
    assert (state.report_failure.call_count, state.core.finish_upload.call_count) == (1, 1)
