"""An invalid payload is attributed to its sender, and the checks reveal little of a valid one."""

import random

import numpy as np
import pytest

from benchmarks.privacy.masked_round import LEADER_INDEX, MaskedRound
from benchmarks.privacy.masking_checks import (
    ATTACKS,
    ESTIMATES,
    count_acceptances,
    create_layout,
    create_values,
)
from fallowmere.masking import field
from fallowmere.masking.checks import MAX_JOINT_NORM, NormCheck, add_proof
from fallowmere.masking.envelopes import MaskedUpload, decrypt_seeds
from fallowmere.masking.shares import center_words
from fallowmere.masking.verification import Acceptance, KeyHolder, PayloadOpener, Rejection, Verifier
from tests.masking import uploads
from tests.masking.test_envelopes import BANK_KEYS, CHALLENGE, MASKER, REPLICA_KEYS, create_context

HONEST = ATTACKS["honest, at the limit"]
REASONS = {
    "dense, 2.5 times": "'long' has at least",
    "spikes, 5 times": "'long' has at least",
    "random words": "'long' has at least",
    "short, 1 unit above": "'short' is within the norm limit is false",
    "short, wrapped square": "far above",
    "counted twice": "do not add up to 1",
    "negative count": "the norm counters",
}


def mask_values(masked_round, bank, attack, seed):
    values, stream = create_values(masked_round.context.layout, attack, seed)
    return masked_round.create_masker(bank).mask_integers(masked_round.context, values, stream)


@pytest.mark.parametrize("replica_count", [1, 3, 5])
@pytest.mark.parametrize("attack", REASONS)
def test_invalid_payload_is_attributed_and_leaves_no_trace_in_the_sum(attack, replica_count):
    totals = []
    for has_attacker in (False, True):
        masked_round = MaskedRound(create_layout("usual words"), 2, replica_count, 0)
        masked_round.receive_upload(mask_values(masked_round, "a", HONEST, 0))
        if has_attacker:
            verdict = masked_round.receive_upload(mask_values(masked_round, "hostile", ATTACKS[attack], 1))
            assert verdict.bank == "hostile" and REASONS[attack] in verdict.reason
        masked_round.receive_upload(mask_values(masked_round, "b", HONEST, 2))
        totals.append(masked_round.unmask_total().total)
    assert totals[0].payload_count == 2 and totals[0].to_bytes() == totals[1].to_bytes()


@pytest.mark.parametrize("layout_name", ESTIMATES)
def test_acceptance_rates_are_the_stated_ones(layout_name):
    expected_ranges = {"honest, at the limit": (200, 200), "honest, a tenth of the limit": (200, 200)}
    expected_ranges |= {"dense, 1.57 times": (70, 130), "dense, 2.5 times": (0, 0), "spikes, 5 times": (0, 0)}
    for attack, (low, high) in expected_ranges.items():
        assert low <= count_acceptances(200, (layout_name, attack)) <= high, attack


def test_changed_field_element_is_rejected():
    context = create_context(1)
    envelope, payload = MASKER.mask_upload(context, uploads.create_upload(0), b"secret")
    layout, seeds = context.layout, list(decrypt_seeds(context, envelope, REPLICA_KEYS[0]).values())
    opener, holder = (
        PayloadOpener(context, CHALLENGE),
        KeyHolder(context, CHALLENGE, REPLICA_KEYS[0], BANK_KEYS),
    )
    check = NormCheck(layout, CHALLENGE)
    # The first elements are the checksums, which only a sum verifies. A bank may choose the last, the noise.
    for index in range(layout.checksum_count, layout.payload_format.element_count - 64):
        share = layout.payload_format.unpack_share(payload)
        share.elements[index] = (int(share.elements[index]) + 1) % field.PRIME
        changed = layout.payload_format.pack_share(share)
        upload = MaskedUpload(MASKER.create_envelope(context, changed, seeds), changed)
        openings = opener.open_payload(*upload)[1], *holder.open_envelope(upload.envelope, LEADER_INDEX)
        assert check.find_violation(opening.content for opening in openings), index


def test_rejected_bank_gets_no_second_verdict():
    masked_round = MaskedRound(create_layout("usual words"), 2, 3, 0)
    rejection = masked_round.receive_upload(mask_values(masked_round, "a", ATTACKS["random words"], 0))
    assert masked_round.receive_upload(mask_values(masked_round, "a", HONEST, 1)) == rejection
    assert not masked_round.verifier.accepted


@pytest.mark.parametrize("seed", range(10))
def test_verdict_needs_any_majority_in_any_order(seed):
    rng, context = random.Random(seed), create_context(5)
    envelope, payload = MASKER.mask_upload(context, uploads.create_upload(seed), b"secret")
    leader, *followers = rng.sample(range(5), 3)
    openings = {
        index: KeyHolder(context, CHALLENGE, REPLICA_KEYS[index], BANK_KEYS).open_envelope(envelope, leader)
        for index in (leader, *followers)
    }
    early = 2 * [
        PayloadOpener(context, CHALLENGE).open_payload(envelope, payload)[1],
        *openings[leader],
        *openings[followers[0]],
    ]
    verifier = Verifier(context, CHALLENGE)
    verifier.add_envelope(envelope)
    assert not any(map(verifier.receive_opening, rng.sample(early, len(early))))
    assert list(filter(None, map(verifier.receive_opening, openings[followers[1]]))) == [Acceptance(envelope)]
    verifier.receive_rejection(Rejection("a", "replica 4 cannot decrypt the envelope"))
    assert not verifier.accepted


def test_opening_does_not_show_the_norm():
    layout, energies = create_layout("usual words"), {}
    bits, blinds = layout.parts[0].bits, np.zeros(layout.checked_count, np.uint64)
    for attack in ("honest, at the limit", "honest, a tenth of the limit"):
        sketches = []
        for seed in range(100):
            values, stream = create_values(layout, ATTACKS[attack], seed)
            opening = NormCheck(layout, bytes([seed])).compute_opening(
                add_proof(layout, values, blinds, stream)
            )
            words = layout.opening_format.unpack_share(opening).words
            assert words.max() < 2**bits
            sketches.append(center_words(words, bits))
        energies[attack] = np.square(sketches, dtype=np.float64).mean()
    assert min(energies.values()) / max(energies.values()) > 0.93


def test_opening_of_the_short_segments_is_uniform():
    context = create_context(1)
    layout = context.layout
    assert sum(layout.group_bounds) <= MAX_JOINT_NORM**2
    envelope, payload = MASKER.mask_upload(context, uploads.create_upload(0, 0.0), b"secret")
    total = layout.opening_format.unpack_share(
        PayloadOpener(context, CHALLENGE).open_payload(envelope, payload)[1].content
    )
    (opening,) = KeyHolder(context, CHALLENGE, REPLICA_KEYS[0], BANK_KEYS).open_envelope(
        envelope, LEADER_INDEX
    )
    total.add_share(layout.opening_format.unpack_share(opening.content))
    blinded = total.elements[: layout.checked_count]
    assert len(set(blinded.tolist())) == len(blinded) and np.median(blinded) > field.PRIME / 4
