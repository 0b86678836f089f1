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
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.mask_plan import MAX_WORD_BITS, Part
from fallowmere.masking import field
from fallowmere.masking.field import PRIME, Elements
from fallowmere.masking.layout import (
    SKETCH_SIZE,
    SLACK_COUNT,
    MaskedLayout,
    compute_squared_bound,
    count_integers,
)
from fallowmere.masking.shares import Share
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
    integers, deviations = values.words.view(np.int16).astype(np.float32), []
    for part, span, _ in layout.rotated_parts:
        missing_energy = max(compute_squared_bound(part) - float(integers[span] @ integers[span]), 0)
        deviations.append(math.sqrt(missing_energy / count_integers(part) * _get_mean_term_count(part)))
    normals = stream.read_normal_rows(len(deviations), SKETCH_SIZE)
    paddings = np.rint(np.reshape(deviations, (-1, 1)) * normals).astype(np.int64).astype(np.uint16)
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
        np.concatenate([values.words, paddings.ravel()]),
        np.concatenate([checked, np.array(products, np.uint64).ravel(), field.reduce_integers(noise)]),
    )


class _Sample(NamedTuple):
    """The terms of all buckets of all rotated parts, and the first term of each bucket."""

    indices: NDArray[np.intp]
    signs: NDArray[np.uint16]
    starts: NDArray[np.intp]


class NormCheck:
    """One round's check. No bank may learn `challenge`, and no payload may be opened under two challenges."""

    def __init__(self, layout: MaskedLayout, challenge: bytes) -> None:
        self.layout = layout
        self._challenge = challenge
        parts = layout.rotated_parts
        stream = KeyStream(challenge, "norm check", sum(_count_sample_bytes(part) for part, _, _ in parts))
        signs = _draw_coefficients(SKETCH_SIZE * layout.checked_count, stream)
        self._projection = signs.reshape(SKETCH_SIZE, -1).astype(np.float32)
        # A checksum may be any element, so it has no norm.
        self._projection[:, : layout.checksum_count] = 0
        self._multiplier = int(stream.read_uint64(1)[0]) % 2**field.MULTIPLIER_BITS
        self._counter_starts = np.array([span.start for span in layout.counter_ranges])
        self._shifts = np.repeat([MAX_WORD_BITS - bits for _, _, bits in parts], SKETCH_SIZE).astype(np.uint8)
        self._word_masks = np.uint16(2**MAX_WORD_BITS - 1) >> self._shifts
        self._variances = np.array([_get_sketch_variance(part) for part, _, _ in parts])
        self._scaled_bounds = [self._multiplier**2 * bound for bound in layout.group_bounds]

    @cached_property
    def _sample(self) -> _Sample:
        # Its permutations take milliseconds, and `find_violation` does not need them.
        stream, parts = KeyStream(self._challenge, "norm check"), self.layout.rotated_parts
        indices, signs = zip(*(_draw_sample(part, span, stream) for part, span, _ in parts), strict=True)
        sizes = np.repeat([_get_bucket_size(part) for part, _, _ in parts], SKETCH_SIZE)
        return _Sample(np.concatenate(indices), np.concatenate(signs), sizes.cumsum() - sizes)

    def draw_sample(self) -> None:
        """Do now what the first `compute_opening` would, which takes as long as ten others."""
        if self.layout.rotated_parts:
            _ = self._sample

    def compute_opening(self, share: Share, blinds: Elements | None = None) -> bytes:
        """Return one party's share of what the check opens. The share of a payload has no `blinds`."""
        layout, group_count = self.layout, len(self.layout.group_bounds)
        sketches = share.words[layout.sum_format.word_count :]
        if len(sketches):
            terms = share.words.take(self._sample.indices, mode="wrap")
            terms *= self._sample.signs
            sketches = sketches + np.add.reduceat(terms, self._sample.starts, dtype=np.uint16)
            # The higher bits hold carries, which depend on the unmasked values.
            sketches &= self._word_masks
        checked, proof = share.elements[: layout.checked_count], share.elements[layout.checked_count :]
        squares, noise = proof[:group_count], proof[-SKETCH_SIZE:]
        scaled = field.scale_elements(share.elements, self._multiplier)
        blinded = scaled[: layout.checked_count]
        elements = (
            blinded if blinds is None else blinded + blinds,
            squares + 2 * scaled[layout.checked_count + group_count : -SKETCH_SIZE],
            field.project_elements(self._projection, checked) + noise,
            np.add.reduceat(checked[: layout.sum_format.element_count], self._counter_starts),
        )
        opening = Share(sketches, field.reduce_integers(np.concatenate(elements)))
        return layout.opening_format.pack_share(opening)

    def find_violation(self, openings: Iterable[bytes]) -> str | None:
        """Return which limit the payload exceeds, if any, given the openings of it and of all its masks."""
        layout = self.layout
        words, elements = zip(
            *((share.words, share.elements) for share in map(layout.opening_format.unpack_share, openings)),
            strict=True,
        )
        sketches = (np.sum(words, axis=0, dtype=np.uint16) << self._shifts).view(np.int16) >> self._shifts
        energies = (
            np.square(sketches, dtype=np.float64).reshape(-1, SKETCH_SIZE).sum(axis=1) / self._variances
        )
        for index in np.flatnonzero(energies > MAX_CHI_SQUARE).tolist():
            part, ratio = layout.rotated_parts[index][0], math.sqrt(energies[index] / SKETCH_SIZE)
            return f"{part.name!r} has at least about {ratio:.1f} times its norm limit"
        total, group_count = field.reduce_integers(np.sum(elements, axis=0)), len(layout.group_bounds)
        blinded, proof = total[: layout.checked_count], total[layout.checked_count :]
        projections = field.center_elements(proof[group_count:][:SKETCH_SIZE]) / _NOISE_DEVIATION
        if math.fsum(np.square(projections).tolist()) > MAX_CHI_SQUARE:
            return "the short segments are far above their norm limits"
        if (proof[group_count + SKETCH_SIZE :] != 1).any():
            return "a segment's norm counters do not add up to 1"
        squares, cross_terms = _multiply_groups(layout, blinded, blinded), proof[:group_count].tolist()
        for index, square in enumerate(squares):
            if square != (cross_terms[index] + self._scaled_bounds[index]) % PRIME:
                names = [*(repr(part.name) for part, _ in layout.exact_parts), "the norm counters"]
                return f"the proof that {names[index]} is within the norm limit is false"
        return None


def _get_bucket_size(part: Part) -> int:
    """Return the most words that a bucket can add without leaving the range of a word."""
    assert part.bits is not None
    max_variance = (2 ** (part.bits - 1) / _SKETCH_DEVIATIONS) ** 2
    size = math.floor(max_variance * count_integers(part) / compute_squared_bound(part))
    return max(min(size, _MAX_PASS_COUNT * count_integers(part) // SKETCH_SIZE), 1)


def _get_mean_term_count(part: Part) -> float:
    return _get_bucket_size(part) - 0.5


def _get_sketch_variance(part: Part) -> float:
    return compute_squared_bound(part) / count_integers(part) * _get_mean_term_count(part)


def _count_passes(part: Part) -> int:
    return math.ceil(SKETCH_SIZE * _get_bucket_size(part) / count_integers(part))


def _count_sample_bytes(part: Part) -> int:
    """Return how many bytes of its stream `_draw_sample` reads."""
    return 8 * count_integers(part) * _count_passes(part) + SKETCH_SIZE * (_get_bucket_size(part) + 1) // 8


def _draw_sample(part: Part, span: slice, stream: KeyStream) -> tuple[NDArray[np.intp], NDArray[np.uint16]]:
    """Return the indices and the signs of the words that the buckets of `part` add, bucket by bucket."""
    count = SKETCH_SIZE * _get_bucket_size(part)
    passes = [stream.read_permutation(count_integers(part)) for _ in range(_count_passes(part))]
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
        roots.append(root := math.isqrt(remainder))
        remainder -= root * root
    return roots


def _draw_coefficients(count: int, stream: KeyStream) -> NDArray[np.int8]:
    """Return values that are 0 with probability 1/2, and otherwise 1 or -1.

    Odd coefficients alone would not see a vector whose values are all half the modulus.
    """
    return np.asarray((stream.read_signs(count) + stream.read_signs(count)) // 2, np.int8)
