"""A node's proof of the revocations that it knows, which it returns to servers that have lost them.

Only a coordinator may revoke anyone, so the proof is a catalog that a coordinator has signed.
"""

from contextlib import suppress
from pathlib import Path

from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.transport.identity import Credentials, load_certificate
from fallowmere.transport.signatures import read_revocations, read_signed_catalog

PROOF_FILE_NAME = "revocation-proof.bin"


class RevocationProof:
    """Keeps `content`, the signed catalog with the most revocations, in `state_directory`."""

    def __init__(self, credentials: Credentials, state_directory: Path) -> None:
        self.content = b""
        self._revocations = credentials.revocations
        self._authority = load_certificate(credentials.ca_path)
        self._path = state_directory / PROOF_FILE_NAME
        with suppress(OSError):
            self.content = self._path.read_bytes()

    def read_serials(self, proof: bytes) -> frozenset[int]:
        """Return the revoked serials in `proof`, or none if it is invalid at present."""
        try:
            return read_revocations(proof, self._authority, self._revocations)
        except ProtocolViolationError:
            return frozenset()

    def read_catalog(self, proof: bytes) -> bytes | None:
        """Return the encoded catalog in `proof`, or None if it is invalid at present."""
        return read_signed_catalog(proof, self._authority, self._revocations)

    def compare_catalog(self, signed_catalog: bytes) -> bool:
        """Return whether `signed_catalog` lacks a revocation of `content`. Keep it if it has more."""
        serials, stored_serials = self.read_serials(signed_catalog), self.read_serials(self.content)
        if serials > stored_serials:
            self.store_proof(signed_catalog)
        return bool(stored_serials - serials)

    def store_proof(self, proof: bytes) -> None:
        """Replace `content`, even if it cannot be stored."""
        self.content = proof
        self._revocations.run_write(self._write_content)

    def _write_content(self) -> None:
        try:
            write_atomically(self._path, self.content)
        except OSError as error:
            log_event("revocations_not_stored", error=str(error))
