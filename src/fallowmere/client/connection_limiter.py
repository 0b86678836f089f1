"""Shares the meter's allowance for new connections among a bank's endpoints."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple

from fallowmere.client.meter import Meter
from fallowmere.concurrency import Signal, wait_for_event
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.window import CONNECTION_BYTES, REQUEST_OVERHEAD_BYTES, SHORT_START_WAIT_SECONDS
from fallowmere.transport.identity import CredentialLoader, Credentials
from fallowmere.transport.tls import load_context

CERTIFICATE_POLL_SECONDS = 1.0
# A revoked certificate may be replaced within this time, or be accepted by another aggregator.
REVOCATION_TIMEOUT_SECONDS = 20.0

_CERTIFICATE_REFUSALS = (Reason.CERTIFICATE_EXPIRED, Reason.CERTIFICATE_REVOKED)


class _Revocation(NamedTuple):
    """The first refusal of the TLS `context` as revoked since the latest successful connection."""

    context: object
    refused_at: float
    detail: str


class ConnectionRateLimiter:
    """Admits connections in the order of their requests, so that a failing endpoint starves no other.

    A refused certificate leaves the allowance for one connection to its replacement.
    """

    def __init__(self, meter: Meter, credentials: Credentials) -> None:
        self._meter = meter
        self._contexts = CredentialLoader(credentials, partial(load_context, credentials, server_side=False))
        self._refused_context: object = None
        self._revocation: _Revocation | None = None
        self._lock = asyncio.Lock()
        self._changes = Signal()
        # For each aggregator with a connection in setup, the bytes that the setup may still send.
        self._pending_bytes: dict[str, int] = {}

    @asynccontextmanager
    async def admit_connection(self, aggregator: str) -> AsyncIterator[None]:
        """Wait until the meter allows a connection to `aggregator`, which the body then sets up."""
        async with self._lock:
            await self._wait_for_allowance()
            await self._meter.wait_for_budget(REQUEST_OVERHEAD_BYTES)
        context = self._contexts.get_current()
        self._pending_bytes[aggregator] = CONNECTION_BYTES
        try:
            yield
            self._refused_context = self._revocation = None
        except RefusalError as error:
            if error.reason in _CERTIFICATE_REFUSALS:
                self._refused_context = context
            is_known = self._revocation is not None and self._revocation.context is context
            if error.reason is Reason.CERTIFICATE_REVOKED and not is_known:
                self._revocation = _Revocation(context, time.monotonic(), error.detail)
            raise
        finally:
            del self._pending_bytes[aggregator]
            self._changes.notify()

    def check_revocation(self, disconnected_at: float) -> None:
        """Raise `InputError` if the certificate is revoked and the bank has had no channel for too long."""
        revocation = self._revocation
        if revocation is None or revocation.context is not self._contexts.get_current():
            return
        if time.monotonic() > max(revocation.refused_at, disconnected_at) + REVOCATION_TIMEOUT_SECONDS:
            raise InputError(
                f"this bank's certificate is revoked ({revocation.detail!r}). To join again, get "
                "new *.pem files from the operator (`provision rekey`), and start the client again"
            )

    def count_bytes(self, aggregator: str, byte_count: int) -> None:
        """Meter `byte_count` bytes that are about to be sent to `aggregator`."""
        self._meter.count_bytes(byte_count, is_connection_setup=aggregator in self._pending_bytes)

    async def _wait_for_allowance(self) -> None:
        if (delay := self._get_delay(pending_bytes=0)) > SHORT_START_WAIT_SECONDS:
            log_event("budget_wait", byte_count=CONNECTION_BYTES, seconds=delay)
        while delay := self._get_delay(sum(self._pending_bytes.values())):
            await wait_for_event(self._changes.next_change, min(delay, CERTIFICATE_POLL_SECONDS))

    def _get_delay(self, pending_bytes: int) -> float:
        is_refused = self._contexts.get_current() is self._refused_context
        return self._meter.get_connection_delay(pending_bytes + (CONNECTION_BYTES if is_refused else 0))
