"""An aggregator whose downloads are slower than the rounds."""

import asyncio
from types import SimpleNamespace

from fallowmere.aggregator import upstream as upstream_module
from fallowmere.aggregator.upstream import Upstream
from tests.support.bundles import create_run


async def test_old_download_continues_only_while_a_bank_awaits_it(monkeypatch):
    active_digests, may_finish = set(), asyncio.Event()

    async def fetch_blob(session, url, digest, timeouts):
        active_digests.add(digest)
        try:
            await may_finish.wait()
        finally:
            active_digests.remove(digest)
        return bytearray(digest.encode())

    monkeypatch.setattr(upstream_module, "fetch_blob", fetch_blob)
    upstream = Upstream(create_run(), None, None)
    awaited_blob = asyncio.create_task(upstream.get_blob("view-0"))
    for index in range(5):
        upstream.publish(SimpleNamespace(client_blobs=(f"view-{index}",)), {})
        for _ in range(20):
            await asyncio.sleep(0)
    assert active_digests == {"view-0", "view-3", "view-4"}
    may_finish.set()
    assert await awaited_blob == b"view-0"
