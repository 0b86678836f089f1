"""The head of an emptied replica at the end of its catch-up."""

import asyncio
import shutil
from contextlib import AsyncExitStack

from fallowmere.replication.sync.history import History
from tests.support.replica_cluster import WAIT_SECONDS, provision_replicas
from tests.support.replica_tasks import commit_state, run_replica, run_replicas, wait_for_leader, wait_until


async def test_emptied_replica_has_a_committed_round_zero_after_its_catch_up(tmp_path, monkeypatch):
    run = provision_replicas(tmp_path, 3)
    async with run_replicas(tmp_path, run) as replicas:
        _, leadership = await wait_for_leader(replicas)
        record = await commit_state(leadership, b"state")
        await wait_until(lambda: all(replica.head == record for replica in replicas.values()))
    log_head = History.log_head

    async def log_head_slowly(history, head):
        await asyncio.sleep(1)
        await log_head(history, head)

    monkeypatch.setattr(History, "log_head", log_head_slowly)
    *other_names, emptied_name = replicas
    shutil.rmtree(tmp_path / emptied_name)
    async with AsyncExitStack() as stack:
        for name in other_names:
            await stack.enter_async_context(run_replica(tmp_path, name))
        emptied = await stack.enter_async_context(run_replica(tmp_path, emptied_name))
        await asyncio.wait_for(emptied.wait_for_catch_up(), WAIT_SECONDS)
        assert emptied.head == record
