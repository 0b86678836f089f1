"""Requests that only the leading coordinator answers, and that are safe to repeat."""

import asyncio
from collections.abc import Callable, Mapping
from typing import NamedTuple

import aiohttp

from fallowmere.concurrency import open_task_group
from fallowmere.protocol.refusals import RefusalError
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.diagnosis import diagnose_failure

# The leader answers only after the commit that is in progress.
REQUEST_TIMEOUT = aiohttp.ClientTimeout(connect=5.0, sock_read=20.0)


class LeaderAnswer(NamedTuple):
    """The `body` with which the coordinator `name` has answered, and its `Date` header."""

    name: str
    body: bytes
    date: str


async def post_to_leader(
    session: aiohttp.ClientSession,
    urls: Mapping[str, str],
    body: bytes,
    failures: dict[str, str],
    is_final: Callable[[RefusalError], bool] = lambda refusal: False,
) -> LeaderAnswer:
    """Send `body` to all `urls`, which are by coordinator, until one answers or `is_final` of its refusal.

    Args:
        failures: Gets the cause of each coordinator's latest failure.
    """

    async def post_until_answered(name: str) -> LeaderAnswer:
        backoff = Backoff(max_seconds=1.0)
        while True:
            try:
                async with session.post(urls[name], data=body, timeout=REQUEST_TIMEOUT) as response:
                    await raise_for_refusal(response)
                    return LeaderAnswer(name, await response.read(), response.headers["Date"])
            except (RefusalError, *CONNECTION_ERRORS) as error:
                if isinstance(error, RefusalError) and is_final(error):
                    raise
                failures[name] = diagnose_failure(error).cause
            await backoff.wait()

    async with open_task_group() as group:
        tasks = [group.create_task(post_until_answered(name)) for name in urls]
        finished, unfinished = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in unfinished:
            task.cancel()
    return finished.pop().result()
