"""The key that all banks share and no server has, and the permutation of category hashes that it defines."""

import secrets
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import numpy as np
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import NDArray

from fallowmere.errors import InputError

KEY_BYTES = 32
# As in FF1 (NIST SP 800-38G), a format-preserving cipher of the same structure.
_FEISTEL_ROUND_COUNT = 10
_HALF_BITS = 16

Words = NDArray[np.uint32]


@dataclass(frozen=True)
class CategoryKey:
    """Maps the 32-bit hash of a category value to a token, one to one, differently for each salt.

    The map is a balanced Feistel network. Its round functions are tables of AES-256-CTR output under a key
    that HKDF-SHA256 derives from `secret` and the salt.

    Attributes:
        backups: The bank's other keys by fingerprint. They decrypt the vocabulary of a run that already
            uses one of them, and never encrypt.
    """

    secret: bytes = field(repr=False)
    backups: Mapping[int, "CategoryKey"] = field(default_factory=dict, compare=False, repr=False)

    @classmethod
    def generate(cls) -> Self:
        """Return a new random key."""
        return cls(secrets.token_bytes(KEY_BYTES))

    @classmethod
    def from_seed(cls, seed: int) -> Self:
        """Return a key that protects nothing, for reproducible experiments in one process."""
        return cls(seed.to_bytes(KEY_BYTES))

    @property
    def fingerprint(self) -> int:
        """A public 32-bit number by which two banks can tell whether their keys are equal."""
        return int.from_bytes(self._derive_key(b"fingerprint")[:4])

    def encrypt_hashes(self, category_hashes: Words, salt: bytes) -> Words:
        """Return the token of each of `category_hashes`."""
        return _apply_feistel_network(category_hashes, self._create_round_tables(salt))

    def decrypt_tokens(self, tokens: Words, salt: bytes) -> Words:
        """Invert `encrypt_hashes`."""
        return _apply_feistel_network(tokens, self._create_round_tables(salt)[::-1])

    def _derive_key(self, purpose: bytes, salt: bytes | None = None) -> bytes:
        return HKDF(hashes.SHA256(), KEY_BYTES, salt, b"fallowmere category " + purpose).derive(self.secret)

    def _create_round_tables(self, salt: bytes) -> NDArray[np.uint16]:
        cipher = Cipher(algorithms.AES(self._derive_key(b"permutation", salt)), modes.CTR(bytes(16)))
        key_stream = cipher.encryptor().update(bytes(2 * _FEISTEL_ROUND_COUNT << _HALF_BITS))
        return np.frombuffer(key_stream, "<u2").reshape(_FEISTEL_ROUND_COUNT, -1)


def read_category_key(path: Path) -> CategoryKey:
    """Return the key in the file `path`. The error does not repeat the file's content."""
    try:
        secret = bytes.fromhex(path.read_text("ascii"))
    except OSError as error:
        raise InputError(f"cannot read category key {path}: {error}") from error
    except ValueError:
        secret = b""
    if len(secret) != KEY_BYTES:
        raise InputError(f"category key {path} must consist of {2 * KEY_BYTES} hexadecimal digits")
    return CategoryKey(secret)


def find_category_key(path: Path) -> CategoryKey | None:
    """Return the key in the file `path`, or None if there is no such file."""
    return read_category_key(path) if path.exists() else None


def get_backup_path(path: Path, fingerprint: int) -> Path:
    """Return where the key with `fingerprint` is kept when another one replaces it at `path`."""
    return path.with_stem(f"{path.stem}-{fingerprint:08x}")


def read_backup_keys(path: Path) -> dict[int, CategoryKey]:
    """Return the intact keys at the backup paths of `path`, by fingerprint."""
    keys = {}
    for backup_path in path.parent.glob(f"{path.stem}-*{path.suffix}"):
        with suppress(InputError):
            key = read_category_key(backup_path)
            keys[key.fingerprint] = key
    return keys


def encode_category_key(key: CategoryKey) -> bytes:
    """Return the content of a file for `read_category_key`."""
    return key.secret.hex().encode() + b"\n"


def _apply_feistel_network(words: Words, round_tables: NDArray[np.uint16]) -> Words:
    """Return the permuted `words`. The last swap is undone, so reversed `round_tables` give the inverse."""
    left, right = (words >> _HALF_BITS).astype(np.uint16), words.astype(np.uint16)
    for table in round_tables:
        left, right = right, left ^ table.take(right)
    return (right.astype(np.uint32) << _HALF_BITS | left).astype(np.uint32, copy=False)
