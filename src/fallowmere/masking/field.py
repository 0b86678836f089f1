"""Vectors over the prime field in which short segments are shared and checked."""

import numpy as np
from numpy.typing import NDArray

Elements = NDArray[np.uint64]
"""Values from 0 to `PRIME` - 1."""

PRIME = 2**48 - 59
ELEMENT_SIZE = 6
MAX_LENGTH = 2**15
"""The longest vector whose sums of products, below, stay exact."""
MULTIPLIER_BITS = 30

_MODULUS = np.uint64(PRIME)
_HALF_BITS = 24
_BYTE_WEIGHTS = 256 ** np.arange(ELEMENT_SIZE)


def reduce_integers(integers: NDArray[np.integer]) -> Elements:
    """Return signed or unsigned 64-bit `integers` modulo `PRIME`."""
    # NumPy divides by a scalar with SIMD instructions, but computes remainders one by one.
    return np.asarray(integers - integers // PRIME * PRIME, np.uint64)


def center_elements(elements: Elements) -> NDArray[np.int64]:
    """Return the integers of least magnitude that `elements` represent."""
    integers = elements.astype(np.int64)
    return np.where(integers > PRIME // 2, integers - PRIME, integers)


def add_elements(left: Elements, right: Elements, sign: int = 1) -> Elements:
    """Return `left + sign * right`, for a `sign` of 1 or -1."""
    return reduce_integers(left + (right if sign > 0 else _MODULUS - right))


def scale_elements(elements: Elements, multiplier: int) -> Elements:
    """Return `elements` times `multiplier`, which has at most `MULTIPLIER_BITS` bits."""
    base = 2 ** (MULTIPLIER_BITS // 2)
    high, low = divmod(multiplier, base)
    return reduce_integers(reduce_integers(elements * high) * base + elements * low)


def compute_inner_products(left: Elements, right: Elements, starts: NDArray[np.intp]) -> list[int]:
    """Return the inner product of `left` and `right` over each nonempty range that begins at `starts`."""
    (left_high, left_low), (right_high, right_low) = _split_elements(left), _split_elements(right)
    terms = left_high * right_high, left_high * right_low + left_low * right_high, left_low * right_low
    sums = zip(*(np.add.reduceat(term, starts).tolist() for term in terms), strict=True)
    return [((high << 2 * _HALF_BITS) + (middle << _HALF_BITS) + low) % PRIME for high, middle, low in sums]


def project_elements(signs: NDArray[np.floating], elements: Elements) -> Elements:
    """Return the matrix `signs`, of 1, 0 and -1, times `elements`.

    Each byte of the elements is projected separately, so that the sums are below 2**24 and exact in float32.
    """
    digits = np.ascontiguousarray(elements, "<u8").view(np.uint8).reshape(-1, 8).astype(np.float32)
    sums = (signs @ digits).astype(np.int64)
    return reduce_integers(sums[:, :ELEMENT_SIZE] @ _BYTE_WEIGHTS)


def _split_elements(elements: Elements) -> tuple[Elements, Elements]:
    return elements >> np.uint64(_HALF_BITS), elements & np.uint64(2**_HALF_BITS - 1)
