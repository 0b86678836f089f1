"""Loads a node's masking key, and binds public masking keys to certificates (journal/key-holders.md)."""

import re
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.x509.oid import NameOID
from msgspec.structs import replace

from fallowmere.codec.layout import UploadLayout
from fallowmere.errors import InputError
from fallowmere.masking.envelopes import EnvelopeError, RoundContext
from fallowmere.masking.keys import (
    KEY_SIZE,
    AnnouncedKey,
    CertifiedEnvelope,
    create_context,
    decode_masking,
    derive_bank_key,
    derive_holder_key,
)
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.serial_numbers import is_revoked
from fallowmere.toml_files import read_toml
from fallowmere.transport.identity import Credentials, Role, load_certificate
from fallowmere.transport.signatures import SigningKey, get_signature_scheme, load_signing_key

MASKING_KEY_FILE_NAME = "masking.key"
PINNED_KEYS_FILE_NAME = "pinned-keys.toml"
_CONTEXT = b"fallowmere masking key 1\0"
# Above the number of banks in the cohorts of all running runs.
_CACHED_KEY_COUNT = 8192

_PrivateKey = TypeVar("_PrivateKey", X25519PrivateKey, Ed25519PrivateKey)


class NodeKey(NamedTuple, Generic[_PrivateKey]):
    """A node's private masking key, and the announcement of its public key."""

    private_key: _PrivateKey
    announcement: AnnouncedKey


def load_holder_key(credentials: Credentials) -> NodeKey[X25519PrivateKey]:
    """Return the key of the coordinator with `credentials`, or raise `InputError`."""
    signing_key = load_signing_key(credentials)
    return _announce_key(derive_holder_key(_load_secret(credentials, signing_key)), signing_key)


def load_bank_key(credentials: Credentials) -> NodeKey[Ed25519PrivateKey]:
    """Return the key of the bank with `credentials`, or raise `InputError`."""
    signing_key = load_signing_key(credentials)
    return _announce_key(derive_bank_key(_load_secret(credentials, signing_key)), signing_key)


def read_pinned_keys(bundle_directory: Path) -> dict[str, bytes]:
    """Return the public masking keys in the bundle's optional `pinned-keys.toml`, by name.

    Raises:
        InputError: The file exists but pins nothing, which would silently admit every key.
    """
    path = bundle_directory / PINNED_KEYS_FILE_NAME
    if not (path.exists() or path.is_symlink()):
        return {}
    keys = {}
    for name, text in read_toml(path).items():
        if not (isinstance(text, str) and re.fullmatch(f"[0-9a-fA-F]{{{2 * KEY_SIZE}}}", text)):
            raise InputError(f"{path}: {name} is {text!r}, expected {2 * KEY_SIZE} hexadecimal digits")
        keys[name] = bytes.fromhex(text)
    if not keys:
        raise InputError(f"{path} has no key; add the keys to pin, or delete the file")
    return keys


class KeyVerifier:
    """Checks announced keys against the authority of `credentials`, and against `pinned_keys` by name."""

    def __init__(self, credentials: Credentials, pinned_keys: Mapping[str, bytes] | None = None) -> None:
        self._authority = load_certificate(credentials.ca_path)
        self._revocations = credentials.revocations
        self._pinned_keys = pinned_keys or {}

    def create_context(
        self,
        run_id: str,
        round_number: int,
        layout: UploadLayout,
        encoded_masking: bytes,
        min_holder_count: int,
    ) -> RoundContext:
        """Return the context under which a bank masks, or raise `ProtocolViolationError`.

        It excludes each holder whose certificate is revoked or has expired. With `pinned_keys`, every holder
        that has a key must be among them.
        """
        try:
            holders = decode_masking(encoded_masking).holders
            context = create_context(run_id, round_number, layout, encoded_masking)
            names = [holder.name for holder in holders]
            if len(set(names)) != len(names) or len(names) < min_holder_count:
                raise ValueError(f"its key holders are {names}, expected {min_holder_count} distinct ones")
            for holder in holders:
                if holder.public_key:
                    _verify_announcement(holder, Role.COORDINATOR, self._authority)
                    if self._pinned_keys and self._pinned_keys.get(holder.name) != holder.public_key:
                        raise ValueError(f"the key of {holder.name!r} is not the pinned one")
        except ValueError as error:
            raise ProtocolViolationError(f"round {round_number} cannot be masked: {error}") from error
        valid_indices = self.list_valid_holders(holders)
        return replace(context, excluded_indices=frozenset(range(len(holders))).difference(valid_indices))

    def list_valid_holders(self, holders: Sequence[AnnouncedKey]) -> list[int]:
        """Return the indices of the `holders` that have a key, with a certificate that is valid now."""
        return [index for index, holder in enumerate(holders) if self._is_valid_holder(holder)]

    def verify_bank_key(self, certified: CertifiedEnvelope) -> Ed25519PublicKey:
        """Return the key of the bank of `certified`, or raise `EnvelopeError`.

        Revocation and expiry are not checked: the leader decides who is in a round, and a seal outlasts both.
        """
        bank, key = certified.envelope.bank, certified.key
        try:
            _verify_announcement(key, Role.CLIENT, self._authority)
            if key.name != bank:
                raise ValueError(f"it is the key of {key.name!r}")
            if self._pinned_keys.get(bank, key.public_key) != key.public_key:
                raise ValueError("it is not the pinned one")
            return Ed25519PublicKey.from_public_bytes(key.public_key)
        except ValueError as error:
            raise EnvelopeError(f"the envelope of {bank!r} has an invalid key: {error}") from error

    def _is_valid_holder(self, holder: AnnouncedKey) -> bool:
        try:
            certificate = _verify_announcement(holder, Role.COORDINATOR, self._authority)
        except ValueError:
            return False
        is_expired = datetime.now(UTC) > certificate.not_valid_after_utc
        return not (
            is_expired or is_revoked(holder.name, certificate.serial_number, self._revocations.serials)
        )


def _load_secret(credentials: Credentials, signing_key: SigningKey) -> bytes:
    """Return the content of the bundle's `masking.key`, or else the private number of its TLS key."""
    path = credentials.certificate_path.with_name(MASKING_KEY_FILE_NAME)
    try:
        secret = path.read_bytes().strip()
    except FileNotFoundError:
        key = signing_key.key
        if isinstance(key, ec.EllipticCurvePrivateKey):
            return b"%x" % key.private_numbers().private_value
        return b"%x" % key.private_numbers().d
    except OSError as error:
        raise InputError(f"cannot load {path}: {error}") from error
    if len(secret) < KEY_SIZE:
        raise InputError(f"{path} has {len(secret)} bytes, expected at least {KEY_SIZE} random ones")
    return secret


def _announce_key(private_key: _PrivateKey, signing_key: SigningKey) -> NodeKey[_PrivateKey]:
    public_key = private_key.public_key().public_bytes_raw()
    signature = signing_key.key.sign(_CONTEXT + public_key, *get_signature_scheme(signing_key.key))
    (name,) = _list_attributes(x509.load_der_x509_certificate(signing_key.certificate), NameOID.USER_ID)
    return NodeKey(private_key, AnnouncedKey(name, public_key, signing_key.certificate, signature))


@lru_cache(maxsize=_CACHED_KEY_COUNT)
def _verify_announcement(key: AnnouncedKey, role: Role, authority: x509.Certificate) -> x509.Certificate:
    """Return the certificate of `key`. Raise `ValueError` unless it is that of `key.name` with `role`."""
    try:
        certificate = x509.load_der_x509_certificate(key.certificate)
        certificate.verify_directly_issued_by(authority)
        signer: Any = certificate.public_key()
        signer.verify(key.signature, _CONTEXT + key.public_key, *get_signature_scheme(signer))
    except (InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion, ValueError, TypeError) as error:
        raise ValueError(f"the key of {key.name!r} has no valid signature: {error!r}") from error
    subject = _list_attributes(certificate, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.USER_ID)
    if subject != [role, key.name] or len(key.public_key) != KEY_SIZE:
        raise ValueError(
            f"expected {KEY_SIZE} bytes that {role} {key.name!r} has signed; the signer is {subject}"
        )
    return certificate


def _list_attributes(certificate: x509.Certificate, *oids: x509.ObjectIdentifier) -> list[str]:
    return [str(item.value) for oid in oids for item in certificate.subject.get_attributes_for_oid(oid)]
