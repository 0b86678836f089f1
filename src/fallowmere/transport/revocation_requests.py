"""Requests that tell the coordinators of revocations."""

import asyncio
from collections.abc import Mapping
from typing import Annotated

import aiohttp
from msgspec import Meta, Struct

from fallowmere.concurrency import open_task_group
from fallowmere.protocol.refusals import RefusalError
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.diagnosis import diagnose_failure
from fallowmere.transport.routes import REVOCATIONS_PATH

# The leader answers only after the commit that is in progress.
REQUEST_TIMEOUT = aiohttp.ClientTimeout(connect=5.0, sock_read=20.0)


class Revocation(Struct, frozen=True):
    """A request to refuse from now on the certificates that `serials` covers (see `serial_numbers`)."""

    serials: tuple[Annotated[int, Meta(ge=1)], ...]


async def send_revocations(
    session: aiohttp.ClientSession, urls: Mapping[str, str], body: bytes, failures: dict[str, str]
) -> str:
    """Send `body` to the coordinators at `urls` until the leader has recorded it, and return its name.

    Every coordinator is told, each on its own, so that the followers replace a leader that is revoked.

    Args:
        failures: Gets the cause of each coordinator's latest failure.
    """

    async def send_until_recorded(name: str) -> str:
        backoff, url = Backoff(max_seconds=1.0), urls[name] + REVOCATIONS_PATH
        while True:
            try:
                async with session.post(url, data=body, timeout=REQUEST_TIMEOUT) as response:
                    await raise_for_refusal(response)
                return name
            except (RefusalError, *CONNECTION_ERRORS) as error:
                failures[name] = diagnose_failure(error).cause
            await backoff.wait()

    async with open_task_group() as group:
        tasks = [group.create_task(send_until_recorded(name)) for name in urls]
        finished, unfinished = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in unfinished:
            task.cancel()
    return finished.pop().result()
