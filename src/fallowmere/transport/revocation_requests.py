"""Requests that tell the coordinators of revocations."""

from collections.abc import Mapping
from typing import Annotated

import aiohttp
from msgspec import Meta, Struct

from fallowmere.transport.leader_requests import REQUEST_TIMEOUT, LeaderAnswer, post_to_leader
from fallowmere.transport.routes import REVOCATIONS_PATH

__all__ = ["REQUEST_TIMEOUT", "Revocation", "send_revocations"]


class Revocation(Struct, frozen=True):
    """A request to refuse from now on the certificates that `serials` covers (see `serial_numbers`)."""

    serials: tuple[Annotated[int, Meta(ge=1)], ...]


async def send_revocations(
    session: aiohttp.ClientSession, urls: Mapping[str, str], body: bytes, failures: dict[str, str]
) -> LeaderAnswer:
    """Send `body` to the coordinators at `urls` until the leader has recorded it, and return its answer.

    Every coordinator is told, each on its own, so that the followers replace a leader that is revoked.

    Args:
        failures: Gets the cause of each coordinator's latest failure.
    """
    routes = {name: url + REVOCATIONS_PATH for name, url in urls.items()}
    return await post_to_leader(session, routes, body, failures)
