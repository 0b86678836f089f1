"""The coordinators' proofs of committed rounds, cached for the banks."""

import asyncio
from contextlib import suppress

from fallowmere.aggregator.upstream import Upstream
from fallowmere.events import log_event
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.transport.routes import PROOFS_PATH
from fallowmere.transport.signatures import RoundStatement, SignatureVerifier

CACHED_PROOF_COUNT = 256

_Key = tuple[str, int]


class ProofCache:
    """A read-through cache of the proofs that a bank accepts at present, by run and round."""

    def __init__(self, verifier: SignatureVerifier, upstream: Upstream) -> None:
        self._verifier = verifier
        self._upstream = upstream
        self._proofs: dict[_Key, tuple[str, bytes]] = {}
        # Only the leader's own proof of a head has the masking of a retry, so it is not evicted.
        self._head_proofs: dict[str, tuple[int, str, bytes]] = {}
        self._fetches: dict[_Key, asyncio.Task[bytes]] = {}

    def publish_proof(self, run: str, proof: bytes) -> None:
        """Keep `proof` of `run`, which the leader sent, unless it is invalid."""
        try:
            statement = self._verifier.verify_proof(proof, run)
        except ProtocolViolationError as error:
            log_event("proof_rejected", run=run, cause=str(error))
            return
        self._store_proof(statement, proof)
        self._head_proofs.pop(run, None)
        self._head_proofs[run] = statement.round, statement.run_id, proof
        if len(self._head_proofs) > CACHED_PROOF_COUNT:
            del self._head_proofs[next(iter(self._head_proofs))]

    def discard_other_streams(self, run: str, stream: str) -> None:
        """Forget the proofs of every execution of `run` but that with the `run_id` `stream`."""
        self._proofs = {
            key: entry for key, entry in self._proofs.items() if key[0] != run or entry[0] == stream
        }
        if run in self._head_proofs and self._head_proofs[run][1] != stream:
            del self._head_proofs[run]

    async def get_proof(self, run: str, round_number: int) -> bytes:
        """Return the proof of a committed round, or raise as `Upstream.query_coordinators` does."""
        key, head = (run, round_number), self._head_proofs.get(run)
        for entry in filter(
            None, [head if head and head[0] == round_number else None, self._proofs.get(key)]
        ):
            # Its certificate may have expired or been revoked since.
            with suppress(ProtocolViolationError):
                self._verifier.verify_proof(entry[-1], run)
                return entry[-1]
        if key not in self._fetches:
            self._fetches[key] = asyncio.create_task(self._fetch_proof(run, round_number))
            # This also retrieves a failure that no bank awaits any longer.
            self._fetches[key].add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._fetches[key])

    async def _fetch_proof(self, run: str, round_number: int) -> bytes:
        def accept_proof(proof: bytes) -> bytes:
            statement = self._verifier.verify_proof(proof, run)
            if statement.round != round_number:
                raise RefusalError(Reason.MALFORMED, f"the proof is that of round {statement.round}")
            self._store_proof(statement, proof)
            return proof

        try:
            return await self._upstream.query_coordinators(
                f"{PROOFS_PATH}/{run}/{round_number}", accept_proof
            )
        finally:
            del self._fetches[run, round_number]

    def _store_proof(self, statement: RoundStatement, proof: bytes) -> None:
        self.discard_other_streams(statement.run, statement.run_id)
        self._proofs[statement.run, statement.round] = statement.run_id, proof
        if len(self._proofs) > CACHED_PROOF_COUNT:
            del self._proofs[next(iter(self._proofs))]
