"""A leader whose transfer to a follower ends with an unexpected exception."""

from unittest import mock

from fallowmere.replication.replicator import Replicator
from tests.simulation.test_handover import start_run
from tests.simulation.virtual_loop import run_virtually


def test_leader_does_not_continue_without_a_sender_task():
    async def run_failure():
        async with start_run() as run:
            with mock.patch.object(Replicator, "_is_redundant", side_effect=MemoryError):
                await run.measure_rounds(0.6)
            assert await run.measure_rounds(10) > 0
            assert len(run.list_leaders()) > 1

    run_virtually(run_failure(), 0)
