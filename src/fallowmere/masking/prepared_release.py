"""Lets mask sums travel before their release, which then takes only a key (journal/commit-sequence.md)."""

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fallowmere.masking.seals import Release
from fallowmere.masking.streams import generate_seed

# Each key encrypts one message.
_NONCE = bytes(12)


class ReleaseKey(msgspec.Struct, frozen=True, tag=True):
    """Stands for the `Release` in the ciphertext of a `PreparedRelease`."""

    key: bytes


class PreparedRelease:
    """A `release` that is not permitted yet. Only its ciphertext may leave the key holder's process."""

    def __init__(self, release: Release) -> None:
        self._release, self._key = release, generate_seed()

    def encrypt_sums(self) -> bytes:
        """Return the ciphertext."""
        return AESGCM(self._key).encrypt(_NONCE, msgspec.msgpack.encode(self._release), None)

    def shorten_answer(self, permitted: Release) -> Release | ReleaseKey:
        """Return the key if it reveals exactly the `permitted` release, and otherwise that release."""
        return ReleaseKey(self._key) if permitted == self._release else permitted


def decrypt_release(ciphertext: bytes, key: ReleaseKey) -> Release | None:
    """Return the release in `ciphertext`, or None if `key` belongs to another preparation."""
    try:
        return msgspec.msgpack.decode(AESGCM(key.key).decrypt(_NONCE, ciphertext, None), type=Release)
    except InvalidTag:
        return None
