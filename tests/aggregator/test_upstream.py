"""An aggregator whose downloads are slower than the rounds."""

import asyncio
from types import SimpleNamespace

import pytest

from fallowmere.aggregator import upstream as upstream_module
from fallowmere.aggregator.upstream import Upstream
from fallowmere.protocol.refusals import RefusalError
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
        upstream.publish("run", SimpleNamespace(client_blobs=(f"view-{index}",)), {})
        for _ in range(20):
            await asyncio.sleep(0)
    assert active_digests == {"view-0", "view-3", "view-4"}
    may_finish.set()
    assert await awaited_blob == b"view-0"


@pytest.mark.parametrize("iteration_count", range(4))
async def test_source_that_fails_while_another_succeeds_loses_no_download(monkeypatch, iteration_count):
    requests = asyncio.Queue()

    async def fetch_blob(session, url, digest, timeouts):
        if not url.startswith("third"):
            requests.put_nowait(response := asyncio.Future())
            await response
        return bytearray(b"view")

    monkeypatch.setattr(upstream_module, "fetch_blob", fetch_blob)
    coordinators = [SimpleNamespace(name=name, url=name) for name in ("first", "second", "third")]
    upstream = Upstream(SimpleNamespace(coordinators=coordinators, aggregator_urls={}), None, None)
    blob = asyncio.create_task(upstream.get_blob("digest"))
    first_response, second_response = await requests.get(), await requests.get()
    second_response.set_exception(ConnectionRefusedError())
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    if not first_response.done():
        first_response.set_result(None)
    assert await blob == b"view"


async def test_refusal_names_the_failure_of_each_source(monkeypatch):
    async def fetch_blob(session, url, digest, timeouts):
        raise ConnectionRefusedError(url.partition("/")[0])

    monkeypatch.setattr(upstream_module, "fetch_blob", fetch_blob)
    coordinators = [SimpleNamespace(name=name, url=name) for name in ("first", "second")]
    upstream = Upstream(SimpleNamespace(coordinators=coordinators, aggregator_urls={}), None, None)
    with pytest.raises(RefusalError, match=r"first: \w+\('first'\); second: \w+\('second'\)"):
        await upstream.get_blob("digest")
