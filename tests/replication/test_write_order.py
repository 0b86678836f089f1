"""A large write leaves for the nearest follower before the others share the leader's link."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest

from fallowmere.concurrency import Signal
from fallowmere.replication import replicator as replicator_module
from fallowmere.replication.replicator import MIN_LARGE_WRITE_BYTES, Replicator
from fallowmere.replication.reports import Watermark
from fallowmere.replication.writes import StagedWrite


@pytest.mark.parametrize(
    ("value_size", "expected_steps"),
    [(100, ["far", "near", "sent", "sent"]), (MIN_LARGE_WRITE_BYTES, ["near", "sent", "far", "sent"])],
)
async def test_order_of_a_write_without_blobs(monkeypatch, value_size, expected_steps):
    monkeypatch.setattr(replicator_module, "MIN_HEDGE_BYTES_PER_SECOND", 1)
    steps, signal, round_trips = [], Signal(), {"far": 0.06, "near": 0.03}

    def open_transfer(name):
        async def stage_write(chunks):
            async for _ in chunks:
                steps.append(name)
                await asyncio.sleep(0)
                steps.append("sent")
            return True

        return nullcontext(SimpleNamespace(stage_write=stage_write))

    peers = SimpleNamespace(
        names=list(round_trips),
        reports=round_trips,
        required_count=1,
        get_current_round_trip=round_trips.get,
        is_serving=round_trips.__contains__,
        open_transfer=open_transfer,
    )
    history = mock.AsyncMock(position=SimpleNamespace(watermark=Watermark()))
    blobs, tasks = mock.Mock(ensure_omitted_files=mock.AsyncMock()), []
    replicator = Replicator(
        "own",
        history,
        blobs,
        peers,
        mock.MagicMock(),
        signal,
        lambda task: tasks.append(asyncio.create_task(task)),
    )
    pending = replicator.stage_write(StagedWrite(Watermark(), b"", {"seal": bytes(value_size)}, {}))
    replicator.start_senders()
    await signal.wait_until(lambda: len(pending.staged_names) == 3)
    for task in tasks:
        task.cancel()
    assert steps == expected_steps
