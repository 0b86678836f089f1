"""Damage of the kinds that disks and copies cause."""

import numpy as np

SECTOR_BYTES = 512


def iterate_damaged_copies(content, max_offset_count=200):
    """Yield `content` with a flipped bit, with zeroed bytes, truncated, or extended."""
    rng = np.random.default_rng(0)
    offsets = np.unique(np.linspace(0, len(content) - 1, max_offset_count).astype(int))
    for offset in map(int, offsets):
        yield content[:offset] + bytes([content[offset] ^ 1 << int(rng.integers(8))]) + content[offset + 1 :]
        yield content[:offset]
        end = min(offset + SECTOR_BYTES, len(content))
        if any(content[offset:end]):
            yield content[:offset] + bytes(end - offset) + content[end:]
    yield content + bytes(8)


def flip_bit(path, offset):
    """Invert one bit of the byte at `offset` in the file `path`."""
    content = bytearray(path.read_bytes())
    content[offset] ^= 0x40
    path.write_bytes(content)
