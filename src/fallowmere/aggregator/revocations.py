"""Returns revocations to coordinators that have lost them in a restore.

An aggregator may not revoke anyone, so it keeps and returns a signed catalog as their proof.
"""

import asyncio
from contextlib import suppress

import aiohttp

from fallowmere.config import NodeConfig
from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.transport.identity import load_certificate
from fallowmere.transport.revocation_requests import send_revocations
from fallowmere.transport.signatures import read_revocations

PROOF_FILE_NAME = "revocation-proof.bin"
_REPORT_TIMEOUT_SECONDS = 60.0


class RevocationReporter:
    """Keeps a proof of all known revocations in the state directory of `node`."""

    def __init__(self, node: NodeConfig) -> None:
        self._node = node
        self._authority = load_certificate(node.credentials.ca_path)
        self._path = node.state_directory / PROOF_FILE_NAME
        self._proof = b""
        with suppress(OSError):
            self._proof = self._path.read_bytes()
        # Set from the start, so that restored coordinators are told before one of them leads.
        self._is_report_due = asyncio.Event()
        self._is_report_due.set()

    def receive_proof(self, proof: bytes) -> None:
        """Compare the leader's `proof` with the stored one, and keep it if it has more revocations."""
        if (serials := self._read_serials(proof)) is None:
            return
        stored_serials = self._read_serials(self._proof) or frozenset()
        if stored_serials - serials:
            self._is_report_due.set()
        elif serials - stored_serials:
            self._proof = proof
            try:
                write_atomically(self._path, proof)
            except OSError as error:
                log_event("revocations_not_stored", error=str(error))

    async def report_revocations(self, session: aiohttp.ClientSession) -> None:
        """Send the stored proof whenever the leader may lack one of its revocations, until cancelled."""
        urls = {coordinator.name: coordinator.url for coordinator in self._node.run.coordinators}
        while True:
            await self._is_report_due.wait()
            self._is_report_due.clear()
            # The timeout ends the retries of a proof whose signer has since been revoked or has expired.
            while self._read_serials(self._proof):
                with suppress(TimeoutError):
                    async with asyncio.timeout(_REPORT_TIMEOUT_SECONDS):
                        await send_revocations(session, urls, self._proof, {})
                        break

    def _read_serials(self, proof: bytes) -> frozenset[int] | None:
        """Return the revoked serials in `proof`, or None if it is invalid at present."""
        try:
            return read_revocations(proof, self._authority, self._node.credentials.revocations)
        except ProtocolViolationError:
            return None
