"""The fork server and the supervisor, with children that run one Python statement."""

import asyncio
import signal
from contextlib import asynccontextmanager

import pytest

from fallowmere.cluster import supervisor
from fallowmere.cluster.processes import start_fork_server
from fallowmere.cluster.supervisor import MAX_CRASH_COUNT, NodeSupervisor
from fallowmere.errors import FallowmereError, InputError


@pytest.fixture
def open_node(tmp_path, monkeypatch):
    (tmp_path / "statement_server.py").write_text(
        "from fallowmere.cluster.forkserver import ForkServer, client_start_time\n"
        "client_start_time.set(0.0)\n"
        "ForkServer(exec).serve_requests()"
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(supervisor, "RESTART_DELAY_SECONDS", 0)

    @asynccontextmanager
    async def open_context():
        async with start_fork_server("statement_server", [], tmp_path / "logs") as spawner:
            dispatcher = asyncio.create_task(spawner.dispatch_replies())
            yield NodeSupervisor("node", tmp_path, spawner)
            dispatcher.cancel()

    return open_context


async def wait_for_child(node):
    for _ in range(6000):
        if node.child:
            return node.child
        await asyncio.sleep(0.01)
    raise TimeoutError


async def test_node_that_keeps_crashing_fails_the_run_with_its_traceback(open_node):
    crashes = []
    async with open_node() as node:
        with pytest.raises(FallowmereError, match=r"(?s)node exited with code 1.*ZeroDivisionError"):
            await node.run_node(b"1 / 0", crashes.append)
    assert len(crashes) == MAX_CRASH_COUNT - 1


async def test_input_error_is_not_retried(open_node):
    async with open_node() as node:
        with pytest.raises(InputError, match=r"^row 3 is bad$"):
            await node.run_node(b"raise InputError('row 3 is bad')", pytest.fail)


async def test_node_stays_down_until_all_overlapping_faults_end(open_node):
    async with open_node() as node:
        run = asyncio.create_task(node.run_node(b"signal.pause()", pytest.fail))
        first_child = await wait_for_child(node)
        async with node.keep_paused(), node.keep_stopped(signal.SIGTERM):
            async with node.keep_stopped(signal.SIGKILL):
                assert first_child.exit_code.result() == -signal.SIGTERM
            await asyncio.sleep(0.2)
            assert node.child is None
        assert (await wait_for_child(node)).pid != first_child.pid
        assert node.crash_count == 0
        run.cancel()


async def test_exit_of_the_fork_server_is_reported(tmp_path):
    with pytest.raises(FallowmereError, match="the fork server exited"):
        async with start_fork_server("missing_module", [], tmp_path) as spawner:
            # Lets the event loop finish closing the request pipe.
            await asyncio.sleep(1)
            await spawner.dispatch_replies()


async def test_only_the_first_child_of_a_name_inherits_the_start_time(open_node):
    statement = b"from fallowmere.client_imports import *; assert client_start_time.get() is None"
    crashes = []
    async with open_node() as node:
        await node.run_node(statement, crashes.append)
    assert len(crashes) == 1
