"""Checks one payload's norm limits from additive shares, so that no server sees its values.

**No cryptographer has reviewed this construction.** journal/masking.md derives and measures the
probabilities. They assume that the bank does not know the round's challenge.

Rotated part: the servers open 64 signed sums of secretly chosen words. The bank has added normal padding that
fills its norm up to the limit, so every honest sketch has one distribution. Its energy must not exceed
`MAX_CHI_SQUARE` / 64 times the mean.

| payload | passes with probability |
| --- | --- |
| Honest | 1 - 1e-9 for each part |
| Random words | below 1e-7 for each part |
| Dense, at 1.57 / 2 / 2.5 times the limit | up to about 0.6 / 0.02 / 0.001 |
| The fewest words for 2 / 3 times the limit | up to about 0.13 / below 0.002 |
| A few huge words, chosen to cancel | about 1e-5 |

Exact parts: slack raises each group's squared norm to exactly its bound B. The masks define a uniform vector
a, and the bank adds <a, a> and <a, x>. For a secret t, the servers open y = a + t x and
q = <a, a> + 2 t <a, x>, and test <y, y> = q + t^2 B. That is a polynomial identity of degree 2, so a wrong
norm passes with probability at most 2**-29. A norm that is right only modulo the prime is at least 2**24,
which 64 projections under noise reveal. Each segment's counters must add up to 1, so they are one-hot.
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.mask_plan import Part
from fallowmere.masking import field
from fallowmere.masking.field import PRIME, Elements
from fallowmere.masking.layout import (
    SKETCH_SIZE,
    SLACK_COUNT,
    MaskedLayout,
    compute_squared_bound,
    count_integers,
)
from fallowmere.masking.shares import Share, center_words
from fallowmere.masking.streams import KeyStream

MAX_CHI_SQUARE = 157.0
"""Exceeded with probability 1e-9 at `SKETCH_SIZE` degrees of freedom."""
# A word's range covers this many deviations of an honest sketch. Random words then have 5.3 times its energy.
_SKETCH_DEVIATIONS = 4
_MIN_BUCKET_SIZE = 8
# If the range allows it, each word is in this many buckets, so that two huge words rarely cancel in all.
_MAX_PASS_COUNT = 4
MIN_RANGE_DEVIATIONS = _SKETCH_DEVIATIONS * math.sqrt(_MIN_BUCKET_SIZE)
"""The least range of a word, in standard deviations of the words of one payload at the limit."""

_NOISE_DEVIATION = 2**22
MAX_JOINT_NORM = _NOISE_DEVIATION / 256
"""The limit on the norm of all groups together, which the noise of their projections hides."""


def add_proof(layout: MaskedLayout, values: Share, blinds: Elements, stream: KeyStream) -> Share:
    """Return `values` in `layout.payload_format`. `blinds` is the masks' vector a, and `stream` is secret."""
    paddings = []
    for part, span, _ in layout.rotated_parts:
        integers = values.words[span].view(np.int16).astype(np.float32)
        missing_energy = max(compute_squared_bound(part) - float(integers @ integers), 0)
        deviation = math.sqrt(missing_energy / count_integers(part) * _get_mean_term_count(part))
        paddings.append(
            np.rint(deviation * stream.read_normals(SKETCH_SIZE)).astype(np.int64).astype(np.uint16)
        )
    group_count = len(layout.group_bounds)
    energies = field.compute_inner_products(
        values.elements, values.elements, layout.group_starts[:group_count]
    )
    slack = [
        _split_into_squares(bound - energy)
        for bound, energy in zip(layout.group_bounds, energies, strict=True)
    ]
    checked = np.concatenate([values.elements, np.array(slack, np.uint64).ravel()])
    products = [_multiply_groups(layout, blinds, other) for other in (blinds, checked)]
    noise = np.rint(_NOISE_DEVIATION * stream.read_normals(SKETCH_SIZE)).astype(np.int64)
    return Share(
        np.concatenate([values.words, *paddings]),
        np.concatenate([checked, np.array(products, np.uint64).ravel(), field.reduce_integers(noise)]),
    )


class NormCheck:
    """One round's check. No bank may learn `challenge`, and no payload may be opened under two challenges."""

    def __init__(self, layout: MaskedLayout, challenge: bytes) -> None:
        self.layout = layout
        stream = KeyStream(challenge, "norm check")
        self._samples = [_draw_sample(part, span, stream) for part, span, _ in layout.rotated_parts]
        signs = _draw_coefficients(SKETCH_SIZE * layout.checked_count, stream)
        self._projection = signs.reshape(SKETCH_SIZE, -1).astype(np.float64)
        self._multiplier = int(stream.read_uint64(1)[0]) % 2**field.MULTIPLIER_BITS
        self._counter_starts = [span.start for span in layout.counter_ranges]

    def compute_opening(self, share: Share, blinds: Elements | None = None) -> bytes:
        """Return one party's share of what the check opens. The share of a payload has no `blinds`."""
        layout, group_count = self.layout, len(self.layout.group_bounds)
        sketches = share.words[layout.sum_format.word_count :].reshape(-1, SKETCH_SIZE).copy()
        for sketch, (indices, signs), (_, _, bits) in zip(
            sketches, self._samples, layout.rotated_parts, strict=True
        ):
            terms = share.words.take(indices, mode="wrap")
            terms *= signs
            sketch += terms.reshape(SKETCH_SIZE, -1).sum(axis=1, dtype=np.uint16)
            # The higher bits hold carries, which depend on the unmasked values.
            sketch &= 2**bits - 1
        checked, proof = share.elements[: layout.checked_count], share.elements[layout.checked_count :]
        squares, products, noise = proof[:group_count], proof[group_count:-SKETCH_SIZE], proof[-SKETCH_SIZE:]
        blinded = field.scale_elements(checked, self._multiplier)
        elements = (
            blinded if blinds is None else blinded + blinds,
            squares + 2 * field.scale_elements(products, self._multiplier),
            field.project_elements(self._projection, checked) + noise,
            np.add.reduceat(checked[: layout.sum_format.element_count], self._counter_starts),
        )
        opening = Share(sketches.ravel(), field.reduce_integers(np.concatenate(elements)))
        return layout.opening_format.pack_share(opening)

    def find_violation(self, openings: Iterable[bytes]) -> str | None:
        """Return which limit the payload exceeds, if any, given the openings of it and of all its masks."""
        layout, total = self.layout, self.layout.opening_format.create_zeros()
        for opening in openings:
            total.add_share(layout.opening_format.unpack_share(opening))
        sketches = total.words.reshape(-1, SKETCH_SIZE)
        for (part, _, bits), sketch in zip(layout.rotated_parts, sketches, strict=True):
            variance = compute_squared_bound(part) / count_integers(part) * _get_mean_term_count(part)
            if (energy := _sum_squares(center_words(sketch, bits)) / variance) > MAX_CHI_SQUARE:
                ratio = math.sqrt(energy / SKETCH_SIZE)
                return f"{part.name!r} has at least about {ratio:.1f} times its norm limit"
        edges = np.cumsum([layout.checked_count, len(layout.group_bounds), SKETCH_SIZE])
        blinded, cross_terms, projections, counts = np.split(total.elements, edges)
        if _sum_squares(field.center_elements(projections)) / _NOISE_DEVIATION**2 > MAX_CHI_SQUARE:
            return "the short segments are far above their norm limits"
        if np.any(counts != 1):
            return "a segment's norm counters do not add up to 1"
        names = [*(repr(part.name) for part, _ in layout.exact_parts), "the norm counters"]
        squares = _multiply_groups(layout, blinded, blinded)
        for name, square, term, bound in zip(
            names, squares, cross_terms.tolist(), layout.group_bounds, strict=True
        ):
            if square != (term + self._multiplier**2 * bound) % PRIME:
                return f"the proof that {name} is within the norm limit is false"
        return None


def _get_bucket_size(part: Part) -> int:
    """Return the most words that a bucket can add without leaving the range of a word."""
    assert part.bits is not None
    max_variance = (2 ** (part.bits - 1) / _SKETCH_DEVIATIONS) ** 2
    size = math.floor(max_variance * count_integers(part) / compute_squared_bound(part))
    return max(min(size, _MAX_PASS_COUNT * count_integers(part) // SKETCH_SIZE), 1)


def _get_mean_term_count(part: Part) -> float:
    return _get_bucket_size(part) - 0.5


def _draw_sample(part: Part, span: slice, stream: KeyStream) -> tuple[NDArray[np.intp], NDArray[np.uint16]]:
    """Return the indices and the signs of the words that the buckets of `part` add, bucket by bucket."""
    count = SKETCH_SIZE * _get_bucket_size(part)
    passes = [
        stream.read_permutation(count_integers(part)) for _ in range(math.ceil(count / count_integers(part)))
    ]
    signs = stream.read_signs(count).reshape(SKETCH_SIZE, -1)
    # Half of the buckets omit one word. A known number of terms would hide a change of each word's top bit.
    signs[:, 0] *= stream.read_signs(SKETCH_SIZE) > 0
    return span.start + np.concatenate(passes)[:count], signs.ravel().astype(np.uint16)


def _multiply_groups(layout: MaskedLayout, left: Elements, right: Elements) -> list[int]:
    """Return the inner product over each group's values and slack."""
    products, count = field.compute_inner_products(left, right, layout.group_starts), len(layout.group_bounds)
    return [
        (values + slack) % PRIME for values, slack in zip(products[:count], products[count:], strict=True)
    ]


def _split_into_squares(number: int) -> list[int]:
    """Return `SLACK_COUNT` integers whose squares add up to `number`, or zeros if it is negative."""
    roots, remainder = [], max(number, 0)
    for _ in range(SLACK_COUNT):
        roots.append(math.isqrt(remainder))
        remainder -= roots[-1] ** 2
    return roots


def _sum_squares(integers: NDArray[np.signedinteger]) -> float:
    return math.fsum(float(value) ** 2 for value in integers.tolist())


def _draw_coefficients(count: int, stream: KeyStream) -> NDArray[np.int8]:
    """Return values that are 0 with probability 1/2, and otherwise 1 or -1.

    Odd coefficients alone would not see a vector whose values are all half the modulus.
    """
    return np.asarray((stream.read_signs(count) + stream.read_signs(count)) // 2, np.int8)
