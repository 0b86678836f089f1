"""Additive shares: the in-memory and the packed form of payloads, masks, sums and openings."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import PayloadError
from fallowmere.codec.mask_plan import MAX_WORD_BITS, MIN_WORD_BITS
from fallowmere.hashing import Buffer
from fallowmere.masking.field import ELEMENT_SIZE, PRIME, Elements, add_elements

_PLANE_SHIFTS = np.arange(MAX_WORD_BITS - MIN_WORD_BITS, dtype=np.uint64)[:, None]
_PLANE_MASKS = (1 << _PLANE_SHIFTS).astype(np.uint8)


@dataclass
class Share:
    """Words, of which only the low bits that a `ShareFormat` states count, and field elements."""

    words: NDArray[np.uint16]
    elements: Elements

    def add_share(self, other: Self, sign: int = 1) -> None:
        """Add `sign` times `other` in place. Whatever `other` has beyond this share's lengths is ignored."""
        operation = np.add if sign > 0 else np.subtract
        operation(self.words, other.words[: len(self.words)], out=self.words)
        self.elements = add_elements(self.elements, other.elements[: len(self.elements)], sign)


@dataclass(frozen=True)
class ShareFormat:
    """The shape of a share.

    Attributes:
        runs: The count, a multiple of 8, and the bits of each consecutive range of words.
    """

    runs: tuple[tuple[int, int], ...]
    element_count: int

    @cached_property
    def word_count(self) -> int:
        """The number of words in all runs."""
        return sum(count for count, _ in self.runs)

    @cached_property
    def byte_count(self) -> int:
        """The size of a packed share."""
        return (
            sum(math.ceil(count * bits / 8) for count, bits in self.runs) + ELEMENT_SIZE * self.element_count
        )

    def create_zeros(self) -> Share:
        """Return the share that changes no sum."""
        return Share(np.zeros(self.word_count, np.uint16), np.zeros(self.element_count, np.uint64))

    def pack_share(self, share: Share) -> bytes:
        """Return each run's low bytes and one plane for each further bit, and then the elements.

        The higher bits of a word are dropped. They hold carries, which depend on the unmasked values.
        """
        words = share.words[: self.word_count]
        low_bytes, high_bytes = words.astype(np.uint8), (words >> 8).astype(np.uint8)
        parts: list[NDArray[np.uint8]] = []
        start = 0
        for count, bits in self.runs:
            planes = high_bytes[start : start + count] & _PLANE_MASKS[: bits - MIN_WORD_BITS]
            parts += low_bytes[start : start + count], np.packbits(planes)
            start += count
        parts.append(share.elements.astype("<u8").view(np.uint8).reshape(-1, 8)[:, :ELEMENT_SIZE].ravel())
        return np.concatenate(parts).tobytes()

    def unpack_share(self, buffer: Buffer) -> Share:
        """Invert `pack_share`, or raise `PayloadError`."""
        data = np.frombuffer(buffer, np.uint8)
        if len(data) != self.byte_count:
            raise PayloadError("malformed", f"share has {len(data)} bytes, expected {self.byte_count}")
        low_bytes, high_bytes = np.empty(self.word_count, np.uint8), np.zeros(self.word_count, np.uint8)
        start = 0
        for count, bits in self.runs:
            run, data = data[: count * bits // 8], data[count * bits // 8 :]
            low_bytes[start : start + count] = run[:count]
            if bits > MIN_WORD_BITS:
                # Each 64-bit integer holds one bit of 8 words.
                planes = np.unpackbits(run[count:]).view(np.uint64).reshape(-1, count // 8)
                planes[1:] <<= _PLANE_SHIFTS[1 : len(planes)]
                np.bitwise_or.reduce(planes, out=high_bytes[start : start + count].view(np.uint64))
            start += count
        words = high_bytes.astype(np.uint16)
        words *= 256
        words |= low_bytes
        return Share(words, _unpack_elements(data))


def _unpack_elements(data: NDArray[np.uint8]) -> Elements:
    # Each element is read together with the first two bytes of the next.
    padded = data.tobytes() + bytes(8)
    elements: Elements = np.ndarray(len(data) // ELEMENT_SIZE, "<u8", padded, strides=ELEMENT_SIZE)
    elements = elements & np.uint64(256**ELEMENT_SIZE - 1)
    if elements.max(initial=0) >= PRIME:
        raise PayloadError("malformed", f"share has a field element that is not below {PRIME}")
    return elements


def center_words(words: NDArray[np.uint16], bits: int) -> NDArray[np.int16]:
    """Return the integers of least magnitude that `words` represent modulo 2**`bits`."""
    shift = MAX_WORD_BITS - bits
    return (words << shift).view(np.int16) >> shift
