"""A slow or failing name server delays no connection to a host that it has resolved before."""

import asyncio
import socket

import pytest

from fallowmere.concurrency import get_loop_time
from fallowmere.transport.resolver import LOOKUP_WAIT_SECONDS, FallbackResolver
from tests.simulation.virtual_loop import run_virtually


def test_known_host_keeps_its_address_until_a_slow_lookup_has_the_next():
    async def resolve_hosts():
        answers = iter([None, "192.0.2.1", None, "192.0.2.2", None])

        async def get_addresses(_host, port, **_):
            await asyncio.sleep(5.0)
            if (address := next(answers)) is None:
                raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, port))]

        asyncio.get_running_loop().getaddrinfo = get_addresses
        resolver = FallbackResolver()
        with pytest.raises(socket.gaierror):
            await resolver.resolve("host")
        assert (await resolver.resolve("host"))[0]["host"] == "192.0.2.1"
        for expected in ("192.0.2.1", "192.0.2.1", "192.0.2.2"):
            start_time = get_loop_time()
            assert (await resolver.resolve("host"))[0]["host"] == expected
            assert get_loop_time() - start_time < 2 * LOOKUP_WAIT_SECONDS
            await asyncio.sleep(6.0)

    run_virtually(resolve_hosts(), 0)


def test_address_that_one_session_knows_serves_another_session_and_port():
    async def resolve_hosts():
        async def get_addresses(_host, port, **_):
            await asyncio.sleep(5.0)
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("192.0.2.1", port))]

        asyncio.get_running_loop().getaddrinfo = get_addresses
        await FallbackResolver().resolve("shared-host", 1)
        start_time = get_loop_time()
        (address,) = await FallbackResolver().resolve("shared-host", 2)
        assert (address["host"], address["port"]) == ("192.0.2.1", 2)
        assert get_loop_time() - start_time < 2 * LOOKUP_WAIT_SECONDS

    run_virtually(resolve_hosts(), 0)
