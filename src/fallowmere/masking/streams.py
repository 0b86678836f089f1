"""Hashes, and cryptographically secure random arrays that a seed determines."""

import math
import secrets

import msgspec
import numpy as np
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

SEED_SIZE = 32
_BLOCK_BYTES = 16
_ZEROS = memoryview(bytes(1 << 20))


def generate_seed() -> bytes:
    """Return a new secret seed or challenge."""
    return secrets.token_bytes(SEED_SIZE)


def hash_fields(purpose: str, *fields: object) -> bytes:
    """Return the SHA-256 digest of `fields`, in an unambiguous encoding that `purpose` makes distinct."""
    encoded = msgspec.msgpack.encode(("fallowmere masking 1", purpose, fields), order="deterministic")
    return hashes.Hash.hash(hashes.SHA256(), encoded)


class KeyStream:
    """AES-256 in counter mode, under a key that is derived from `seed` and `purpose`, from byte `offset`."""

    def __init__(self, seed: bytes, purpose: str, offset: int = 0) -> None:
        counter = (offset // _BLOCK_BYTES).to_bytes(_BLOCK_BYTES)
        self._encryptor = Cipher(algorithms.AES(hash_fields(purpose, seed)), modes.CTR(counter)).encryptor()
        if offset:
            self.read_bytes(offset % _BLOCK_BYTES)

    def read_bytes(self, count: int) -> bytes:
        """Return the next `count` bytes."""
        return self._read_array(count).tobytes()

    def read_uint16(self, count: int) -> NDArray[np.uint16]:
        """Return `count` uniform words."""
        return self._read_array(2 * count).view("<u2")

    def read_uint64(self, count: int) -> NDArray[np.uint64]:
        """Return `count` uniform words."""
        return self._read_array(8 * count).view("<u8")

    def read_signs(self, count: int) -> NDArray[np.int8]:
        """Return `count` values that are 1 or -1."""
        bits = np.unpackbits(np.frombuffer(self.read_bytes(math.ceil(count / 8)), np.uint8), count=count)
        return (1 - 2 * bits.view(np.int8)).astype(np.int8, copy=False)

    def read_normals(self, count: int) -> NDArray[np.float64]:
        """Return `count` standard normal values, by the Box-Muller transform."""
        return self.read_normal_rows(1, count).ravel()

    def read_normal_rows(self, row_count: int, width: int) -> NDArray[np.float64]:
        """Return the results of `row_count` calls of `read_normals(width)`."""
        uniforms = ((self.read_uint64(2 * row_count * width) >> 11) / 2.0**53).reshape(row_count, 2, width)
        radii, angles = uniforms[:, 0], uniforms[:, 1]
        normals: NDArray[np.float64] = np.sqrt(-2 * np.log1p(-radii)) * np.cos(2 * np.pi * angles)
        return normals

    def read_permutation(self, count: int) -> NDArray[np.intp]:
        """Return a random order of `range(count)`. It is the same on every machine, even if two keys tie."""
        index_mask = np.uint64((1 << count.bit_length()) - 1)
        keys = np.sort(self.read_uint64(count) & ~index_mask | np.arange(count, dtype=np.uint64))
        return np.asarray(keys & index_mask, np.intp)

    def _read_array(self, byte_count: int) -> NDArray[np.uint8]:
        # `update_into` demands room for one more block.
        output = np.empty(byte_count + _BLOCK_BYTES, np.uint8)
        # Each call may hold the GIL, which the event loop needs.
        for start in range(0, byte_count, len(_ZEROS)):
            self._encryptor.update_into(_ZEROS[: byte_count - start], output.data[start:])
        return output[:byte_count]
