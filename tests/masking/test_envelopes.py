"""Only a majority of the replicas can remove a mask, and only in the round for which the bank signed it."""

import itertools

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from fallowmere.codec.layout import PayloadError, Segment, UploadLayout
from fallowmere.masking.envelopes import (
    EnvelopeError,
    Masker,
    RoundContext,
    decrypt_seeds,
    hash_challenge,
    verify_envelope,
)
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.seeds import expand_seed, list_requested_seeds
from fallowmere.masking.shares import center_words
from fallowmere.masking.verification import KeyHolder, PayloadOpener
from tests.masking.uploads import create_layout, create_upload

CHALLENGE = bytes(range(32))
REPLICA_KEYS = [X25519PrivateKey.from_private_bytes(bytes([index + 1] * 32)) for index in range(5)]
SIGNING_KEYS = {name: Ed25519PrivateKey.from_private_bytes(name.encode() * 32) for name in "ab"}
BANK_KEYS = {name: key.public_key() for name, key in SIGNING_KEYS.items()}
MASKER = Masker("a", SIGNING_KEYS["a"], min_bank_count=3)


def create_context(replica_count=3):
    keys = tuple(key.public_key().public_bytes_raw() for key in REPLICA_KEYS[:replica_count])
    return RoundContext("run", 2, create_layout(), hash_challenge(CHALLENGE), keys)


@pytest.mark.parametrize(("replica_count", "seed_count"), [(1, 1), (3, 3), (5, 10)])
def test_every_majority_and_no_minority_reads_a_payload(replica_count, seed_count):
    context = create_context(replica_count)
    layout = context.layout
    envelope, payload = MASKER.mask_upload(context, create_upload(0, 0.0), b"secret")
    assert context.seed_count == seed_count
    for size in range(replica_count + 1):
        for keys in itertools.combinations(REPLICA_KEYS[:replica_count], size):
            seeds = {
                index: seed for key in keys for index, seed in decrypt_seeds(context, envelope, key).items()
            }
            share = layout.payload_format.unpack_share(payload)
            for seed in seeds.values():
                share.add_share(expand_seed(layout, seed).share)
            for _, span, bits in layout.rotated_parts:
                uniform_deviation = pytest.approx(2**bits / 12**0.5, rel=0.05)
                assert center_words(share.words[span], bits).std() == (
                    0 if 2 * size > replica_count else uniform_deviation
                )


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_leader_gets_every_seed_from_any_majority(replica_count):
    for majority in itertools.combinations(range(replica_count), replica_count // 2 + 1):
        for leader in majority:
            indices = {
                index
                for replica in majority
                for index in list_requested_seeds(replica_count, replica, leader)
            }
            assert indices == set(range(create_context(replica_count).seed_count))


def test_each_upload_has_new_secrets_by_default():
    context = create_context()
    first, second = (MASKER.mask_upload(context, create_upload(0)) for _ in range(2))
    assert not set(first.envelope.commitments) & set(second.envelope.commitments)
    assert np.mean(np.frombuffer(first.payload, np.uint8) == np.frombuffer(second.payload, np.uint8)) < 0.02


@pytest.mark.parametrize(
    "changes",
    [
        {"run_id": "other"},
        {"round": 3},
        {"layout": create_layout(contributor_count=5)},
        {"challenge_digest": hash_challenge(b"other")},
        {"replica_keys": create_context(5).replica_keys[0::2]},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_envelope_is_bound_to_its_context(changes):
    envelope, _ = MASKER.mask_upload(create_context(), create_upload(0))
    other_context = replace(create_context(), **changes)
    with pytest.raises(EnvelopeError, match="not signed"):
        verify_envelope(other_context, envelope, BANK_KEYS)
    with pytest.raises(EnvelopeError, match="cannot decrypt"):
        decrypt_seeds(other_context, envelope, REPLICA_KEYS[0])


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"min_bank_count": 1}, "not signed"),
        ({"bank": "b"}, "not signed"),
        ({"bank": "c"}, "no known signing key"),
        ({"payload_digest": bytes(32)}, "not signed"),
        ({"commitments": (bytes(32),) * 3}, "not signed"),
        ({"ciphertexts": (bytes(10**6),) * 3}, "another size"),
        ({"ciphertexts": ()}, "not for 3 replicas"),
        ({"signature": b""}, "not signed"),
    ],
)
def test_changed_envelope_is_refused(changes, message):
    context = create_context()
    envelope, _ = MASKER.mask_upload(context, create_upload(0))
    verify_envelope(context, envelope, BANK_KEYS)
    with pytest.raises(EnvelopeError, match=message):
        verify_envelope(context, replace(envelope, **changes), BANK_KEYS)


@pytest.mark.parametrize("changes", [{"bank": "b"}, {"min_bank_count": 1}])
def test_seeds_cannot_be_copied_into_another_envelope(changes):
    context = create_context()
    envelope, _ = MASKER.mask_upload(context, create_upload(0))
    with pytest.raises(EnvelopeError, match="cannot decrypt"):
        decrypt_seeds(context, replace(envelope, **changes), REPLICA_KEYS[0])


def test_bank_cannot_give_the_holders_different_seeds():
    context = create_context()
    first, second = (MASKER.mask_upload(context, create_upload(0)).envelope for _ in range(2))
    mixed = replace(first, ciphertexts=(*first.ciphertexts[:2], second.ciphertexts[2]))
    with pytest.raises(EnvelopeError, match="does not match its commitment"):
        decrypt_seeds(context, mixed, REPLICA_KEYS[2])


def test_aggregator_refuses_a_payload_of_another_envelope():
    context = create_context()
    first, second = (MASKER.mask_upload(context, create_upload(0)) for _ in range(2))
    with pytest.raises(EnvelopeError, match="another payload"):
        PayloadOpener(context, CHALLENGE).open_payload(first.envelope, second.payload)


def test_replica_opens_nothing_under_another_challenge():
    with pytest.raises(ValueError, match="challenge is not that of round 2"):
        KeyHolder(create_context(), b"other", REPLICA_KEYS[0], BANK_KEYS)


def test_context_has_one_digest_at_sender_and_receiver():
    context = replace(
        create_context(), layout=create_layout(source=UploadLayout((Segment("a", 3, 32, 4),), 0))
    )
    assert msgspec.json.decode(msgspec.json.encode(context), type=RoundContext).digest == context.digest


def test_context_needs_an_odd_number_of_distinct_keys():
    with pytest.raises(ValueError, match="not 2"):
        create_context(2)
    with pytest.raises(ValueError, match="duplicate"):
        replace(create_context(), replica_keys=create_context(1).replica_keys * 3)


def test_masks_of_other_payloads_are_noticed():
    context = create_context(1)
    first, second = (MASKER.mask_upload(context, create_upload(0)) for _ in range(2))
    total = MaskedSum(context.layout)
    total.add_payload(first.payload)
    mask_sums = KeyHolder(context, CHALLENGE, REPLICA_KEYS[0], BANK_KEYS).sum_masks([second.envelope], [0])
    with pytest.raises(PayloadError, match="do not belong"):
        total.remove_masks(mask_sums.values())


@pytest.mark.parametrize("sealed_indices", [(0,), (1, 2), (0, 3), (3,), ()])
def test_mask_sums_do_not_depend_on_which_envelopes_were_opened(sealed_indices):
    context = create_context()
    maskers = [Masker(name, SIGNING_KEYS[name], min_bank_count=1) for name in "aabb"]
    envelopes = [masker.mask_upload(context, create_upload(0)).envelope for masker in maskers]
    holder, restarted = (KeyHolder(context, CHALLENGE, REPLICA_KEYS[0], BANK_KEYS) for _ in range(2))
    for index in (0, 1, 2, 0):
        holder.open_envelope(envelopes[index], leader_index=0)
    sealed = [envelopes[index] for index in sealed_indices]

    expected = restarted.sum_masks(sealed, [0, 1])

    assert holder.sum_masks(sealed, [0, 1]) == holder.sum_masks(sealed, [0, 1]) == expected
