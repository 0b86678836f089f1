"""The end of an epoch, while an operator's request waits, and the pace of the leader's decisions."""

import asyncio
from unittest import mock

import pytest

from fallowmere.coordinator import epoch
from fallowmere.coordinator.epoch import EpochRunner
from fallowmere.replication.leadership import LeadershipLostError
from tests.protocol.script import RUN, start_round


async def test_pause_that_waits_for_a_commit_survives_the_end_of_the_epoch():
    script = start_round()
    script.machine.bypass_collection(script.now)
    script.machine.request_retry()
    script.leader.advance(script.now)
    runner = EpochRunner(script.leader, mock.Mock(wait_until_lost=mock.AsyncMock()), None, bytes)
    runner.drivers[RUN] = mock.Mock(machine=script.machine)
    pause = asyncio.create_task(runner.wait_for_merge(RUN))
    with pytest.raises(LeadershipLostError):
        await runner.run()
    await pause
    runner.remove_run(RUN)
    assert not runner.drivers


@pytest.mark.parametrize(
    ("is_large", "is_collecting", "is_paced"),
    [(True, True, True), (False, True, False), (True, False, False)],
)
async def test_only_a_large_collection_delays_the_next_decision(
    monkeypatch, is_large, is_collecting, is_paced
):
    script = start_round()
    monkeypatch.setattr(epoch, "MIN_PACED_BANK_COUNT", script.machine.policy.cohort_size + (not is_large))
    monkeypatch.setattr(epoch, "ADVANCE_INTERVAL_SECONDS_PER_BANK", 3600)
    monkeypatch.setattr(script.leader, "advance", advance := mock.Mock(return_value=[]))
    if not is_collecting:
        script.machine.bypass_collection(script.now)
    runner = EpochRunner(script.leader, mock.Mock(wait_until_lost=asyncio.Event().wait), None, bytes)
    task = asyncio.create_task(runner.run())
    for _ in range(10):
        runner._announce_change()
        await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    assert (advance.call_count == 1) == is_paced
