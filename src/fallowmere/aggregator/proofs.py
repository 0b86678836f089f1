"""The coordinators' proofs of committed rounds, cached for the banks."""

import asyncio
from contextlib import suppress

import aiohttp

from fallowmere.config import NodeConfig
from fallowmere.events import log_event
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.signatures import PROOFS_PATH, RoundVerifier

CACHED_PROOF_COUNT = 64
# A new connection takes three round trips.
_TIMEOUT = aiohttp.ClientTimeout(total=20.0)


class ProofCache:
    """A read-through cache of the proofs that a bank of the run `job` accepts at present."""

    def __init__(self, node: NodeConfig, job: str, coordinator_session: aiohttp.ClientSession) -> None:
        self._urls = [coordinator.url + PROOFS_PATH for coordinator in node.run.coordinators]
        self._verifier = RoundVerifier(node.credentials, job)
        self._session = coordinator_session
        self._proofs: dict[int, bytes] = {}
        self._run_id: str | None = None

    def publish_proof(self, proof: bytes) -> None:
        """Keep `proof`, which the leader sent, unless it is invalid."""
        try:
            self._store_proof(proof)
        except ProtocolViolationError as error:
            log_event("proof_rejected", cause=str(error))

    async def get_proof(self, round_number: int) -> bytes:
        """Return the proof of the committed round `round_number`, or raise `RefusalError`."""
        if proof := self._proofs.get(round_number):
            # Its certificate may have expired or been revoked since.
            with suppress(ProtocolViolationError):
                self._verifier.verify_proof(proof)
                return proof
        # All coordinators are asked at once, so that a paused one delays no bank.
        requests = [asyncio.create_task(self._fetch_proof(f"{url}/{round_number}")) for url in self._urls]
        try:
            for request in asyncio.as_completed(requests):
                if proof := await request:
                    return proof
        finally:
            for task in requests:
                task.cancel()
        raise RefusalError(Reason.UNAVAILABLE, f"no coordinator sent a valid proof of round {round_number}")

    async def _fetch_proof(self, url: str) -> bytes | None:
        with suppress(*CONNECTION_ERRORS, RefusalError, ProtocolViolationError):
            async with self._session.get(url, timeout=_TIMEOUT) as response:
                await raise_for_refusal(response)
                proof = await response.read()
            self._store_proof(proof)
            return proof
        return None

    def _store_proof(self, proof: bytes) -> None:
        statement = self._verifier.verify_proof(proof)
        if statement.run_id != self._run_id:
            self._proofs, self._run_id = {}, statement.run_id
        self._proofs[statement.round] = proof
        if len(self._proofs) > CACHED_PROOF_COUNT:
            del self._proofs[min(self._proofs)]
