"""Returns revocations, and the revision of the latest catalog, to coordinators that a restore set back."""

import asyncio
from contextlib import suppress

import aiohttp

from fallowmere.config import NodeConfig
from fallowmere.runs.catalog import decode_catalog
from fallowmere.transport.revocation_proofs import RevocationProof
from fallowmere.transport.revocation_requests import send_revocations

_REPORT_TIMEOUT_SECONDS = 60.0


class RevocationReporter:
    """Keeps a proof of all known revocations in the state directory of `node`."""

    def __init__(self, node: NodeConfig) -> None:
        self._node = node
        self._proof = RevocationProof(node.credentials, node.state_directory)
        # Of the catalogs that banks have returned, the one with the highest revision.
        self._returned_catalog = b""
        # Set from the start, so that restored coordinators are told before one of them leads.
        self._is_report_due = asyncio.Event()
        self._is_report_due.set()

    def receive_proof(self, proof: bytes) -> None:
        """Compare the leader's `proof` with the stored one, and keep it if it has more revocations."""
        is_behind = self._returned_catalog and self._has_higher_revision(self._returned_catalog, proof)
        if self._proof.compare_catalog(proof) or is_behind:
            self._is_report_due.set()

    def receive_returned_proof(self, proof: bytes) -> None:
        """Report a bank's `proof` if it has unknown revocations, or the highest revision so far."""
        if self._has_higher_revision(proof, self._returned_catalog):
            self._returned_catalog = proof
            self._is_report_due.set()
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
            while proofs := self._list_valid_proofs():
                with suppress(TimeoutError):
                    async with asyncio.timeout(_REPORT_TIMEOUT_SECONDS):
                        for proof in proofs:
                            await send_revocations(session, urls, proof, {})
                        break

    def _list_valid_proofs(self) -> list[bytes]:
        proofs = [self._proof.content] if self._proof.read_serials(self._proof.content) else []
        return (
            [*proofs, self._returned_catalog] if self._read_revision(self._returned_catalog) > 0 else proofs
        )

    def _has_higher_revision(self, proof: bytes, other_proof: bytes) -> bool:
        return self._read_revision(proof) > self._read_revision(other_proof)

    def _read_revision(self, proof: bytes) -> int:
        encoded = self._proof.read_catalog(proof)
        return decode_catalog(encoded).revision if encoded else 0
