"""Lets a view travel to the banks while its round is being committed (journal/round-delivery.md).

Only the leader has the random key until then, so nobody can read a view that is not committed.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fallowmere.hashing import Buffer

KEY_BYTES = 32
NONCE_BYTES = 12


def encrypt_view(view: Buffer, key: bytes, nonce: bytes) -> bytes:
    """Return `nonce`, followed by the AES-GCM encryption of `view`."""
    return nonce + AESGCM(key).encrypt(nonce, view, None)


def decrypt_view(ciphertext: Buffer, key: bytes) -> bytes | None:
    """Invert `encrypt_view`, or return None if `key` is not that of `ciphertext`."""
    content = memoryview(ciphertext)
    try:
        return AESGCM(key).decrypt(content[:NONCE_BYTES], content[NONCE_BYTES:], None)
    except (InvalidTag, ValueError):
        return None
