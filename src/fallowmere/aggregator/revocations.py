"""Returns revocations to coordinators that have lost them in a restore."""

import asyncio
from contextlib import suppress

import aiohttp

from fallowmere.config import NodeConfig
from fallowmere.transport.revocation_proofs import RevocationProof
from fallowmere.transport.revocation_requests import send_revocations

_REPORT_TIMEOUT_SECONDS = 60.0


class RevocationReporter:
    """Keeps a proof of all known revocations in the state directory of `node`."""

    def __init__(self, node: NodeConfig) -> None:
        self._node = node
        self._proof = RevocationProof(node.credentials, node.state_directory)
        # Set from the start, so that restored coordinators are told before one of them leads.
        self._is_report_due = asyncio.Event()
        self._is_report_due.set()

    def receive_proof(self, proof: bytes) -> None:
        """Compare the leader's `proof` with the stored one, and keep it if it has more revocations."""
        if self._proof.compare_catalog(proof):
            self._is_report_due.set()

    def receive_returned_proof(self, proof: bytes) -> None:
        """Adopt and report the revocations of a bank's `proof` that this aggregator does not know."""
        if (serials := self._proof.read_serials(proof)) - self._node.revocations.serials:
            self._node.revocations.add(serials)
            self._proof.store_proof(proof)
            self._is_report_due.set()

    async def report_revocations(self, session: aiohttp.ClientSession) -> None:
        """Send the stored proof whenever the leader may lack one of its revocations, until cancelled."""
        urls = {coordinator.name: coordinator.url for coordinator in self._node.run.coordinators}
        while True:
            await self._is_report_due.wait()
            self._is_report_due.clear()
            # The timeout ends the retries of a proof whose signer has since been revoked or has expired.
            while self._proof.read_serials(self._proof.content):
                with suppress(TimeoutError):
                    async with asyncio.timeout(_REPORT_TIMEOUT_SECONDS):
                        await send_revocations(session, urls, self._proof.content, {})
                        break
