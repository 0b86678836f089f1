"""The masking keys of coordinators and banks, and the encoded forms in which their public halves travel.

`transport.masking_keys` signs and verifies the announcements (journal/key-holders.md).
"""

import msgspec
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import Struct

from fallowmere.codec.layout import UploadLayout
from fallowmere.masking.envelopes import Envelope, EnvelopeError, RoundContext
from fallowmere.masking.layout import MaskedLayout

KEY_SIZE = 32


class AnnouncedKey(Struct, frozen=True, array_like=True):
    """A node's raw public masking key, with its DER `certificate` and a `signature` by that certificate.

    All but `name` are empty for a coordinator that has never announced a key.
    """

    name: str
    public_key: bytes = b""
    certificate: bytes = b""
    signature: bytes = b""


class RoundMasking(Struct, frozen=True, array_like=True):
    """The content of `CommitRecord.masking`. `holders` has each coordinator's key, ordered by name."""

    challenge_digest: bytes
    holders: tuple[AnnouncedKey, ...]


class CertifiedEnvelope(Struct, frozen=True, array_like=True):
    """An envelope, and the key of the bank that has signed it."""

    envelope: Envelope
    key: AnnouncedKey


def derive_holder_key(secret: bytes) -> X25519PrivateKey:
    """Return the key of the coordinator with the long-term `secret`."""
    return X25519PrivateKey.from_private_bytes(_derive_bytes(secret, b"fallowmere masking holder key 1"))


def derive_bank_key(secret: bytes) -> Ed25519PrivateKey:
    """Return the key with which the bank with the long-term `secret` signs its envelopes."""
    return Ed25519PrivateKey.from_private_bytes(_derive_bytes(secret, b"fallowmere masking bank key 1"))


def encode_masking(masking: RoundMasking) -> bytes:
    """Return the value of `CommitRecord.masking`."""
    return msgspec.msgpack.encode(masking)


def decode_masking(encoded: bytes) -> RoundMasking:
    """Invert `encode_masking`, or raise `ValueError`."""
    return msgspec.msgpack.decode(encoded, type=RoundMasking)


def create_context(
    run_id: str, round_number: int, layout: UploadLayout, encoded_masking: bytes
) -> RoundContext:
    """Return the context of `round_number`, from the `layout` and `masking` of the previous round's record.

    This verifies no key. A bank uses `transport.masking_keys.KeyVerifier.create_context`.
    """
    masking = decode_masking(encoded_masking)
    keys = tuple(holder.public_key for holder in masking.holders)
    return RoundContext(run_id, round_number, MaskedLayout(layout), masking.challenge_digest, keys)


def encode_envelope(envelope: Envelope, key: AnnouncedKey) -> bytes:
    """Return the form in which a bank sends `envelope`."""
    return msgspec.msgpack.encode(CertifiedEnvelope(envelope, key))


def decode_envelope(encoded: bytes) -> CertifiedEnvelope:
    """Invert `encode_envelope`, or raise `EnvelopeError`."""
    try:
        return msgspec.msgpack.decode(encoded, type=CertifiedEnvelope)
    except (ValueError, RecursionError) as error:
        raise EnvelopeError(f"the envelope is malformed: {error}") from error


def _derive_bytes(secret: bytes, purpose: bytes) -> bytes:
    return HKDF(hashes.SHA256(), KEY_SIZE, salt=None, info=purpose).derive(secret)
