"""Looks up host names without making a new connection wait for a slow name server."""

import asyncio
import socket

from aiohttp.abc import ResolveResult
from aiohttp.resolver import ThreadedResolver

# A lookup of a known host that takes longer completes in the background.
LOOKUP_WAIT_SECONDS = 0.2

_Key = tuple[str, socket.AddressFamily]
# All sessions and ports share them: a new leader uses some of its sessions for the first time.
_addresses: dict[_Key, list[ResolveResult]] = {}


class FallbackResolver(ThreadedResolver):
    """Returns the previous addresses of a host while its lookup is slow or fails.

    An outdated address is harmless, because each connection verifies the server's certificate.
    """

    def __init__(self) -> None:
        super().__init__()
        self._lookups: dict[_Key, asyncio.Task[OSError | None]] = {}

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        """Return the addresses of `host`, or raise `OSError` if no lookup of it has ever succeeded."""
        key = host, family
        if (lookup := self._lookups.get(key)) is None or lookup.done():
            lookup = self._lookups[key] = asyncio.create_task(self._update_addresses(key))
        await asyncio.wait([lookup], timeout=LOOKUP_WAIT_SECONDS if key in _addresses else None)
        if key not in _addresses and (error := lookup.result()):
            raise error
        return [{**address, "port": port} for address in _addresses[key]]

    async def _update_addresses(self, key: _Key) -> OSError | None:
        host, family = key
        try:
            _addresses[key] = await super().resolve(host, 0, family)
        except OSError as error:
            return error
        return None
