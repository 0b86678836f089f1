"""Masked uploads that break the norm limits under a valid envelope."""

from collections.abc import Callable

import numpy as np

from fallowmere.masking.checks import add_proof
from fallowmere.masking.envelopes import MaskedUpload, Masker, RoundContext
from fallowmere.masking.field import PRIME
from fallowmere.masking.fixed_point import EncodedUpload
from fallowmere.masking.layout import SKETCH_SIZE, MaskedLayout, compute_squared_bound, count_integers
from fallowmere.masking.seeds import add_masks
from fallowmere.masking.shares import Share
from fallowmere.masking.streams import SEED_SIZE, KeyStream

_HALF = (PRIME + 1) // 2

Attack = Callable[[MaskedLayout, Share, Callable[[Share], Share], KeyStream], Share]
"""Returns the unmasked payload for honest values, given the function that adds their proof."""


def _send_huge_words(layout, values, add_bank_proof, stream):
    part, span, _ = layout.rotated_parts[0]
    deviation = 5 * np.sqrt(compute_squared_bound(part) / count_integers(part))
    values.words[span] = np.rint(deviation * stream.read_normals(count_integers(part))).astype(np.int64)
    return add_bank_proof(values)


def _send_garbage(layout, values, add_bank_proof, stream):
    return add_masks(layout, [stream.read_bytes(SEED_SIZE)]).share


def _add_to_words(numerator: int, denominator: int, is_padded: bool) -> Attack:
    """Add a fraction of the modulus to every word. Signs, or a known number of terms, might cancel it."""

    def add_to_words(layout, values, add_bank_proof, stream):
        share, (_, span, bits) = add_bank_proof(values), layout.rotated_parts[0]
        offset = np.uint16(2**bits * numerator // denominator)
        share.words[span] += offset
        share.words[layout.sum_format.word_count :][:SKETCH_SIZE] += offset * np.uint16(is_padded)
        return share

    return add_to_words


def _send_fractions(denominator: int) -> Attack:
    """Send values that are huge as integers, and whose squares add up to 1 in the field."""

    def send_fractions(layout, values, add_bank_proof, stream):
        _, span = max(layout.exact_parts, key=lambda item: item[0].size)
        values.elements[span] = 0
        values.elements[span][: denominator**2] = pow(denominator, -1, PRIME)
        return add_bank_proof(values)

    return send_fractions


def _count_halves(layout, values, add_bank_proof, stream):
    span = layout.counter_ranges[0]
    values.elements[span] = 0
    values.elements[span][:4] = _HALF, _HALF, _HALF, PRIME - _HALF
    return add_bank_proof(values)


ATTACKS: dict[str, Attack] = {
    "huge words": _send_huge_words,
    "garbage": _send_garbage,
    "top bits": _add_to_words(1, 2, is_padded=False),
    "top bits and padding": _add_to_words(1, 2, is_padded=True),
    "thirds of the modulus": _add_to_words(1, 3, is_padded=False),
    "quarters of the modulus": _add_to_words(1, 4, is_padded=True),
    "halves": _send_fractions(2),
    "thirds": _send_fractions(3),
    "counted halves": _count_halves,
}


def mask_hostile_upload(
    masker: Masker, context: RoundContext, upload: EncodedUpload, attack: str, stream: KeyStream
) -> MaskedUpload:
    """Return `upload` after `ATTACKS[attack]`. It changes `upload`."""
    layout, seeds = context.layout, [stream.read_bytes(SEED_SIZE) for _ in range(context.seed_count)]
    mask = add_masks(layout, seeds)
    share = ATTACKS[attack](
        layout, upload.values, lambda values: add_proof(layout, values, mask.blinds, stream), stream
    )
    share.add_share(mask.share, -1)
    payload = layout.payload_format.pack_share(share) + upload.public
    return MaskedUpload(masker.create_envelope(context, payload, seeds), payload)
