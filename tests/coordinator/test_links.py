"""What the leader sends on each link, and how it treats an aggregator's earlier links."""

import asyncio
from types import SimpleNamespace
from unittest import mock
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fallowmere.concurrency import get_loop_time
from fallowmere.coordinator.epoch import EpochRunner
from fallowmere.hashing import compute_digest
from tests.protocol.script import PARENTS, RUN, Script
from tests.simulation.virtual_loop import run_virtually


def test_stale_link_does_not_mark_a_reconnected_aggregator_down():
    async def check_links():
        script = Script()
        runner, core = EpochRunner(script.leader, Mock(), None, None), script.cores["left"]
        stale_link, link = runner.open_link("left", 1), runner.open_link("left", 1)
        runner.receive_report(link, core.create_report(0.0))
        with pytest.raises(ConnectionAbortedError, match="newer link"):
            runner.receive_report(stale_link, core.create_report(0.0))
        for closed_link, expected in ((stale_link, ("left",)), (link, ())):
            runner.close_link(closed_link)
            assert script.leader.get_scheduler_status(get_loop_time()).live_aggregators == expected

    asyncio.run(check_links())


def test_each_link_gets_an_unchanged_proof_once_and_the_catalog_until_it_is_reported():
    async def check_proofs():
        script = Script()
        runner = EpochRunner(script.leader, Mock(), None, lambda: b"catalog")
        script.pause_run()
        runner.add_run(RUN, Mock(policy=script.policy, loaded_blobs={}), script.head, lambda record: b"proof")
        for _ in range(2):
            link = runner.open_link("left", 1)
            runner.receive_report(link, script.cores["left"].create_report(0.0))
            assert [runner.create_directive(link).runs[RUN].proof for _ in range(2)] == [b"proof", b""]
            assert runner.create_directive(link).catalog == b"catalog"
            report = script.cores["left"].create_report(0.0)
            runner.receive_report(link, replace(report, catalog_digest=compute_digest(b"catalog")))
            assert runner.create_directive(link).catalog == b""

    asyncio.run(check_proofs())


@pytest.mark.parametrize(("names", "is_resigning"), [(["left"], True), (PARENTS, False)])
def test_leader_resigns_if_it_reaches_only_some_aggregators_and_they_are_full(names, is_resigning):
    async def count_resignations():
        script, causes = Script(), []
        leadership = SimpleNamespace(
            confirm_aggregator=Mock(),
            resign=causes.append,
            write=mock.AsyncMock(),
            wait_until_lost=asyncio.Event().wait,
        )
        runner = EpochRunner(script.leader, leadership, None, None)
        links, task = [runner.open_link(name, 1) for name in names], asyncio.create_task(runner.run())
        for _ in range(100):
            for link in links:
                script.cores[link.aggregator].failure = "cannot store uploads"
                runner.receive_report(link, script.cores[link.aggregator].create_report(0.0))
            await asyncio.sleep(0.25)
        assert task.cancel()
        return len(causes)

    assert bool(run_virtually(count_resignations(), 0)) == is_resigning
