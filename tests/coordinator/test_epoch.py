"""The end of an epoch, while an operator's request waits."""

import asyncio
from unittest import mock

import pytest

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
