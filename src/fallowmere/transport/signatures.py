"""A coordinator's signatures, which aggregators relay to banks: on a round (a proof), and on the catalog.

They are made on demand, so they always carry a current certificate and the current revocations
(journal/revocation.md).
"""

from datetime import UTC, datetime
from functools import lru_cache
from typing import Any, TypeVar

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
from fallowmere.transport.migration import VERSION_TWO_CONTEXT, VersionTwoStatement
from fallowmere.transport.revocations import Revocations

_TAG_BYTES = 8
# The latest signatures, so that the heads of all runs and the catalog keep their bytes.
_CACHED_SIGNATURE_COUNT = 32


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
        run_id: That of the record, which tells two executions of `spec` apart.
        contribution_tags: A short hash of the bank and the payload digest of each applied contribution.
        revoked_serials: The certificates that were revoked when the statement was signed.
        time: That of the commit record.
        masking: That of the commit record, which fixes the next round's layout, challenge and key holders.
    """

    spec: SignedSpec
    run_id: str
    round: int
    state: str
    view: str
    model: str | None
    contribution_tags: frozenset[bytes]
    revoked_serials: frozenset[int]
    time: float
    masking: bytes

    @property
    def run(self) -> str:
        """The id of the run."""
        return self.spec.id

    def includes(self, bank: str, digest: str) -> bool:
        """Return whether this round applied the payload `digest` of `bank`."""
        return _compute_tag(bank, digest) in self.contribution_tags


class _CatalogStatement(msgspec.Struct, frozen=True, array_like=True):
    catalog: bytes
    revoked_serials: frozenset[int]


class _Signed(msgspec.Struct, frozen=True, array_like=True):
    statement: bytes
    certificate: bytes
    signature: bytes


class SigningKey(msgspec.Struct, frozen=True, eq=False):
    """The private `key` of a node, and its `certificate` as DER."""

    key: ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey
    certificate: bytes


_Statement = TypeVar("_Statement", RoundStatement, _CatalogStatement, VersionTwoStatement)
# These separate the kinds of statement from each other, and from what the same key signs in TLS handshakes.
_CONTEXTS: dict[type, bytes] = {
    RoundStatement: b"fallowmere round statement 2\0",
    _CatalogStatement: b"fallowmere catalog 1\0",
    VersionTwoStatement: VERSION_TWO_CONTEXT,
}


class Signer:
    """Signs with a coordinator's `credentials`. Repeated calls return the same bytes."""

    def __init__(self, credentials: Credentials) -> None:
        self._revocations = credentials.revocations
        self._loader = CredentialLoader(credentials, lambda: load_signing_key(credentials))
        self._sign_statement = lru_cache(_CACHED_SIGNATURE_COUNT)(_sign_statement)
        self._latest_statements: dict[str, tuple[CommitRecord, RoundStatement]] = {}

    def sign_record(self, record: CommitRecord, spec: SignedSpec) -> bytes:
        """Return the proof of `record`, a committed round of the run `spec`."""
        serials = self._revocations.serials
        latest_record, statement = self._latest_statements.pop(spec.id, (None, None))
        if not statement or (latest_record, statement.spec, statement.revoked_serials) != (
            record,
            spec,
            serials,
        ):
            statement = _create_statement(spec, record, serials)
        self._latest_statements[spec.id] = record, statement
        if len(self._latest_statements) > _CACHED_SIGNATURE_COUNT:
            del self._latest_statements[next(iter(self._latest_statements))]
        return self._sign_statement(statement, self._loader.get_current())

    def sign_catalog(self, catalog: bytes) -> bytes:
        """Return the encoded `catalog`, which must be durable, with a signature."""
        statement = _CatalogStatement(catalog, self._revocations.serials)
        return self._sign_statement(statement, self._loader.get_current())


class SignatureVerifier:
    """Checks signatures against the authority of `credentials`, and adopts their revocations."""

    def __init__(self, credentials: Credentials) -> None:
        self._revocations = credentials.revocations
        self._authority = load_certificate(credentials.ca_path)

    def verify_proof(self, proof: bytes, run: str) -> RoundStatement:
        """Return the statement in `proof`, which must be about `run`, or raise `ProtocolViolationError`."""
        statement = _verify_statement(proof, RoundStatement, self._authority, self._revocations)
        if statement.run != run:
            raise ProtocolViolationError(f"round {statement.round} is of run {statement.run}, expected {run}")
        self._revocations.add(statement.revoked_serials)
        return statement

    def verify_catalog(self, signed_catalog: bytes) -> bytes:
        """Return the encoded catalog in `signed_catalog`, or raise `ProtocolViolationError`."""
        statement = _verify_statement(signed_catalog, _CatalogStatement, self._authority, self._revocations)
        self._revocations.add(statement.revoked_serials)
        return statement.catalog


def read_signed_catalog(signed: bytes, authority: x509.Certificate, revocations: Revocations) -> bytes | None:
    """Return the encoded catalog in `signed`, or None if that is no catalog of a signer who is valid now."""
    try:
        return _verify_statement(signed, _CatalogStatement, authority, revocations).catalog
    except ProtocolViolationError:
        return None


def read_revocations(signed: bytes, authority: x509.Certificate, revocations: Revocations) -> frozenset[int]:
    """Return the revoked serials in a signed catalog, or in a proof that protocol version 2 has stored.

    Raises:
        ProtocolViolationError: It is neither, or its signer is not valid at present.
    """
    try:
        is_catalog = (
            len(msgspec.msgpack.decode(_decode_signed(signed).statement, type=list[msgspec.Raw])) == 2
        )
    except (ValueError, RecursionError) as error:
        raise ProtocolViolationError(f"there is no valid coordinator signature: {error!r}") from error
    if is_catalog:
        return _verify_statement(signed, _CatalogStatement, authority, revocations).revoked_serials
    return _verify_statement(signed, VersionTwoStatement, authority, revocations).revoked_serials


def _verify_statement(
    signed: bytes, statement_type: type[_Statement], authority: x509.Certificate, revocations: Revocations
) -> _Statement:
    """Return the statement in `signed`, whose signer must be valid at present."""
    try:
        content, certificate = _verify_signatures(signed, statement_type, authority)
    except (InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion, ValueError, TypeError) as error:
        raise ProtocolViolationError(f"there is no valid coordinator signature: {error!r}") from error
    signer = f"the statement is signed with certificate {certificate.serial_number:x}"
    for name in certificate.subject.get_attributes_for_oid(NameOID.USER_ID):
        revocations.record_peer(str(name.value), certificate.serial_number)
    if certificate.serial_number in revocations:
        raise ProtocolViolationError(f"{signer}, which is revoked")
    if datetime.now(UTC) > certificate.not_valid_after_utc:
        raise ProtocolViolationError(f"{signer}, which expired at {certificate.not_valid_after_utc}")
    statement: _Statement = content
    return statement


def _create_statement(spec: SignedSpec, record: CommitRecord, serials: frozenset[int]) -> RoundStatement:
    applied = () if record.is_skipped else record.contributions
    return RoundStatement(
        spec=spec,
        run_id=record.run_id,
        round=record.round,
        state=record.state,
        view=record.view,
        model=record.model,
        contribution_tags=frozenset(_compute_tag(entry.bank, entry.digest) for entry in applied),
        revoked_serials=serials,
        time=record.time,
        masking=record.masking,
    )


def _sign_statement(statement: RoundStatement | _CatalogStatement, signing_key: SigningKey) -> bytes:
    encoded, key = msgspec.msgpack.encode(statement, order="deterministic"), signing_key.key
    signature = key.sign(_CONTEXTS[type(statement)] + encoded, *get_signature_scheme(key))
    return msgspec.msgpack.encode(_Signed(encoded, signing_key.certificate, signature))


def _decode_signed(signed: bytes) -> _Signed:
    return msgspec.msgpack.decode(signed, type=_Signed)


def _compute_tag(bank: str, digest: str) -> bytes:
    return bytes.fromhex(compute_digest(digest.encode(), bank.encode()))[:_TAG_BYTES]


def get_signature_scheme(key: object) -> tuple[Any, ...]:
    """Return the arguments of `sign` and `verify` that follow the message: RSA-PSS or ECDSA, with SHA-256."""
    if isinstance(key, rsa.RSAPrivateKey | rsa.RSAPublicKey):
        return padding.PSS(padding.MGF1(hashes.SHA256()), padding.PSS.DIGEST_LENGTH), hashes.SHA256()
    return (ec.ECDSA(hashes.SHA256()),)


def load_signing_key(credentials: Credentials) -> SigningKey:
    """Return the key and the certificate of `credentials`, or raise `InputError` unless they match."""
    certificate, path = load_certificate(credentials.certificate_path), credentials.key_path
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(f"cannot load key {path}: {error}") from error
    if key.public_key() != certificate.public_key():
        raise InputError(f"{path} is not the key of {credentials.certificate_path}")
    assert isinstance(key, ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey)
    return SigningKey(key, certificate.public_bytes(serialization.Encoding.DER))


@lru_cache(maxsize=64)
def _verify_signatures(
    signed: bytes, statement_type: type, authority: x509.Certificate
) -> tuple[Any, x509.Certificate]:
    """Return the statement and the certificate in `signed` if a coordinator of `authority` signed it."""
    parts = _decode_signed(signed)
    certificate = x509.load_der_x509_certificate(parts.certificate)
    certificate.verify_directly_issued_by(authority)
    roles = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    if [role.value for role in roles] != [Role.COORDINATOR]:
        raise ValueError(f"the signer {certificate.subject.rfc4514_string()} is not a coordinator")
    key: Any = certificate.public_key()
    key.verify(parts.signature, _CONTEXTS[statement_type] + parts.statement, *get_signature_scheme(key))
    return msgspec.msgpack.decode(parts.statement, type=statement_type), certificate
