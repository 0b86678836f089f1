"""Proofs: a coordinator's signature on a committed round, which aggregators relay to the banks.

A proof is made on demand and never stored, so it always carries a current certificate and the current
revocations (journal/revocation.md).
"""

from datetime import UTC, datetime
from functools import lru_cache
from typing import Any

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa
from cryptography.x509.oid import NameOID

from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.transport.identity import CredentialLoader, Credentials, Role, load_certificate
from fallowmere.transport.revocations import Revocations

PROOFS_PATH = "/v1/proofs"

# Separates these signatures from those that the same key makes in TLS handshakes.
_CONTEXT = b"fallowmere round statement 1\0"
_TAG_BYTES = 8
_RUN_SEPARATOR = "/"


class SignedSpec(msgspec.Struct, frozen=True, array_like=True):
    """The fields of the `RunSpec` that a bank checks before it takes part, or names in an export."""

    id: str
    key_fingerprint: int | None
    is_key_declared: bool
    name: str = ""
    parent_digest: str | None = None


class RoundStatement(msgspec.Struct, frozen=True, array_like=True):
    """What a coordinator signs about a committed round. It names no bank.

    Attributes:
        run: The job digest, followed by a slash and the run's id if it has one.
        contribution_tags: A short hash of the bank and the payload digest of each applied contribution.
        revoked_serials: The certificates that were revoked when the statement was signed.
        spec: None only if a coordinator of an earlier release signed it.
        time: That of the commit record.
    """

    run: str
    round: int
    state: str
    view: str
    model: str | None
    contribution_tags: frozenset[bytes]
    revoked_serials: frozenset[int]
    spec: SignedSpec | None = None
    time: float = 0.0

    @property
    def job(self) -> str:
        """The digest of the training settings and the schema."""
        return self.run.partition(_RUN_SEPARATOR)[0]

    @property
    def run_id(self) -> str:
        """The `run_id` of the round's record."""
        return self.run.partition(_RUN_SEPARATOR)[2]

    def includes(self, bank: str, digest: str) -> bool:
        """Return whether this round applied the payload `digest` of `bank`."""
        return _compute_tag(bank, digest) in self.contribution_tags


class _Proof(msgspec.Struct, frozen=True, array_like=True):
    statement: bytes
    certificate: bytes
    signature: bytes


class _SigningKey(msgspec.Struct, frozen=True):
    key: ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey
    certificate: bytes


class RoundSigner:
    """Signs with a coordinator's `credentials`. `job` and `spec` also stand for records of older formats."""

    def __init__(self, credentials: Credentials, job: str, spec: SignedSpec | None = None) -> None:
        self._job, self._spec = job, spec
        self._revocations = credentials.revocations
        self._loader = CredentialLoader(credentials, lambda: _load_signing_key(credentials))
        self._latest_inputs: tuple[CommitRecord, frozenset[int], _SigningKey] | None = None
        self._latest_proof = b""

    def sign_record(self, record: CommitRecord) -> bytes:
        """Return the proof of `record`, which must be committed. Repeated calls return the same bytes."""
        serials, signing_key = self._revocations.serials, self._loader.get_current()
        if (record, serials, signing_key) != self._latest_inputs:
            statement = msgspec.msgpack.encode(
                _create_statement(self._job, self._spec, record, serials), order="deterministic"
            )
            signature = signing_key.key.sign(_CONTEXT + statement, *_get_scheme(signing_key.key))
            self._latest_proof = msgspec.msgpack.encode(_Proof(statement, signing_key.certificate, signature))
            self._latest_inputs = record, serials, signing_key
        return self._latest_proof


class RoundVerifier:
    """Checks proofs of the run `job` against the certificate authority of `credentials`."""

    def __init__(self, credentials: Credentials, job: str) -> None:
        self._revocations = credentials.revocations
        self._authority = load_certificate(credentials.ca_path)
        self._job = job

    def verify_proof(self, proof: bytes) -> RoundStatement:
        """Return the statement in `proof` and adopt its revocations, or raise `ProtocolViolationError`."""
        statement, signer = _verify_signer(proof, self._authority, self._revocations)
        if statement.job != self._job:
            raise ProtocolViolationError(f"{signer} for job {statement.job}, expected {self._job}")
        self._revocations.add(statement.revoked_serials)
        return statement


def verify_signer(proof: bytes, authority: x509.Certificate, revocations: Revocations) -> RoundStatement:
    """Return the statement in `proof`, of any run, or raise `ProtocolViolationError`."""
    return _verify_signer(proof, authority, revocations)[0]


def _verify_signer(
    proof: bytes, authority: x509.Certificate, revocations: Revocations
) -> tuple[RoundStatement, str]:
    """Return the statement in `proof` and a description of its signer, which must be valid at present."""
    try:
        statement, certificate = _verify_signatures(proof, authority)
    except (InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion, ValueError, TypeError) as error:
        raise ProtocolViolationError(f"the round has no valid coordinator signature: {error!r}") from error
    signer = f"round {statement.round} is signed with certificate {certificate.serial_number:x}"
    for name in certificate.subject.get_attributes_for_oid(NameOID.USER_ID):
        revocations.record_peer(str(name.value), certificate.serial_number)
    if certificate.serial_number in revocations:
        raise ProtocolViolationError(f"{signer}, which is revoked")
    if datetime.now(UTC) > certificate.not_valid_after_utc:
        raise ProtocolViolationError(f"{signer}, which expired at {certificate.not_valid_after_utc}")
    return statement, signer


def _create_statement(
    job: str, spec: SignedSpec | None, record: CommitRecord, revoked_serials: frozenset[int]
) -> RoundStatement:
    applied = () if record.is_skipped else record.contributions
    tags = frozenset(_compute_tag(entry.bank, entry.digest) for entry in applied)
    run = _RUN_SEPARATOR.join(filter(None, (job, record.run_id)))
    return RoundStatement(
        run, record.round, record.state, record.view, record.model, tags, revoked_serials, spec, record.time
    )


def _compute_tag(bank: str, digest: str) -> bytes:
    return bytes.fromhex(compute_digest(digest.encode(), bank.encode()))[:_TAG_BYTES]


def _get_scheme(key: object) -> tuple[Any, ...]:
    """Return the arguments of `sign` and `verify` that follow the message: RSA-PSS or ECDSA, with SHA-256."""
    if isinstance(key, rsa.RSAPrivateKey | rsa.RSAPublicKey):
        return padding.PSS(padding.MGF1(hashes.SHA256()), padding.PSS.DIGEST_LENGTH), hashes.SHA256()
    return (ec.ECDSA(hashes.SHA256()),)


def _load_signing_key(credentials: Credentials) -> _SigningKey:
    certificate, path = load_certificate(credentials.certificate_path), credentials.key_path
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(f"cannot load key {path}: {error}") from error
    if key.public_key() != certificate.public_key():
        raise InputError(f"{path} is not the key of {credentials.certificate_path}")
    assert isinstance(key, ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey)
    return _SigningKey(key, certificate.public_bytes(serialization.Encoding.DER))


@lru_cache(maxsize=64)
def _verify_signatures(proof: bytes, authority: x509.Certificate) -> tuple[RoundStatement, x509.Certificate]:
    """Return the statement and the certificate of `proof` if a coordinator of `authority` signed it."""
    signed = msgspec.msgpack.decode(proof, type=_Proof)
    certificate = x509.load_der_x509_certificate(signed.certificate)
    certificate.verify_directly_issued_by(authority)
    roles = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    if [role.value for role in roles] != [Role.COORDINATOR]:
        raise ValueError(f"the signer {certificate.subject.rfc4514_string()} is not a coordinator")
    key: Any = certificate.public_key()
    key.verify(signed.signature, _CONTEXT + signed.statement, *_get_scheme(key))
    return msgspec.msgpack.decode(signed.statement, type=RoundStatement), certificate
