"""A bad upload under a mask is found before the seal, attributed to its bank and left out of the round."""

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.masking.field import PRIME
from fallowmere.masking.keys import decode_envelope, encode_envelope
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.shares import Share
from fallowmere.protocol.bank_messages import Receipt
from fallowmere.protocol.refusals import Reason
from tests.guards.consortium import COORDINATOR, Upload, get_context, get_reason

pytestmark = pytest.mark.parametrize("aggregation", ["masked"], indirect=True)


def sign_payload(open_round, payload):
    """Return `payload` with a valid envelope, whose seeds have not masked it."""
    bank, context = open_round.bank, get_context(open_round.parent)
    envelope = bank.create_masker().create_envelope(context, payload, [bytes(32)] * context.seed_count)
    return Upload(payload, encode_envelope(envelope, bank.key.announcement))


def change_values(open_round, change_share):
    """Return an upload that is masked, proven and signed as usual, after `change_share(share, layout)`."""
    encoded = open_round.upload.encoded
    share = Share(encoded.values.words.copy(), encoded.values.elements.copy())
    change_share(share, MaskedLayout(open_round.parent.layout))
    return open_round.bank.mask_upload(open_round.parent, encoded._replace(values=share))


def change_envelope(open_round, key=None, **changes):
    """Return the valid upload with `changes` to its envelope, which is signed again unless they say how."""
    bank, certified = open_round.bank, decode_envelope(open_round.upload.envelope)
    envelope = replace(certified.envelope, **changes)
    if "signature" not in changes:
        signature = bank.key.private_key.sign(envelope.compute_digest(get_context(open_round.parent)))
        envelope = replace(envelope, signature=signature)
    return open_round.upload._replace(envelope=encode_envelope(envelope, key or certified.key))


def create_random_payload(open_round):
    rng, payload_format = np.random.default_rng(0), MaskedLayout(open_round.parent.layout).payload_format
    words = rng.integers(2**16, size=payload_format.word_count, dtype=np.uint16)
    elements = rng.integers(PRIME, size=payload_format.element_count, dtype=np.uint64)
    return sign_payload(open_round, payload_format.pack_share(Share(words, elements)))


def maximize_long_part(share, layout):
    _, span, bits = layout.rotated_parts[0]
    share.words[span] = 2 ** (bits - 1) - 1


def enlarge_short_part(share, layout):
    part, span = layout.exact_parts[0]
    share.elements[span.start] = 4 * round(part.norm_limit / part.unit)


def count_twice(share, layout):
    share.elements[layout.counter_ranges[0]] *= 2


def mask_for_another_round(open_round):
    return open_round.bank.mask_upload(replace(open_round.parent, round=0), open_round.upload.encoded)


REJECTED_UPLOADS = {
    "random_payload": create_random_payload,
    "zero_payload": lambda open_round: sign_payload(open_round, bytes(len(open_round.upload.payload))),
    "huge_long_part": lambda open_round: change_values(open_round, maximize_long_part),
    "huge_short_part": lambda open_round: change_values(open_round, enlarge_short_part),
    "counted_twice": lambda open_round: change_values(open_round, count_twice),
    "other_round": mask_for_another_round,
    "wrong_signature": lambda open_round: change_envelope(open_round, signature=bytes(64)),
    "wrong_ciphertext": lambda open_round: change_envelope(open_round, ciphertexts=(b"garbage",)),
    "no_ciphertext": lambda open_round: change_envelope(open_round, ciphertexts=()),
    "wrong_commitment": lambda open_round: change_envelope(open_round, commitments=(bytes(32),)),
    "uncertified_key": lambda open_round: change_envelope(
        open_round, replace(open_round.bank.key.announcement, certificate=b"garbage")
    ),
    "key_of_another_bank": lambda open_round: change_envelope(
        open_round, replace(open_round.witness.key.announcement, name=open_round.bank.name)
    ),
}


@pytest.mark.parametrize("create_upload", REJECTED_UPLOADS.values(), ids=REJECTED_UPLOADS)
async def test_bad_upload_is_attributed_and_subtracted(open_round, unused_banks, create_upload):
    bank, deployment, round_number = (
        open_round.bank,
        open_round.consortium.deployment,
        open_round.parent.round + 1,
    )

    def list_events(name):
        return [
            event for event in deployment.list_events(COORDINATOR, name) if event["round"] == round_number
        ]

    assert await bank.upload_payload(create_upload(open_round)) == Receipt(is_duplicate=False)
    await deployment.wait_until(lambda: list_events("upload_rejected"), poll_seconds=0.05)
    second_upload = bank.create_upload(open_round.parent, seed=10**6)
    # Until its aggregator has the verdict, the second payload conflicts with the first.
    while (reason := await get_reason(bank.upload_payload(second_upload))) is Reason.CONFLICT:
        pass
    assert reason is Reason.REJECTED
    await open_round.replace_bank(next(unused_banks))
    assert {event["bank"] for event in list_events("upload_rejected")} == {bank.name}
    assert [event["bank_count"] for event in list_events("masks_released")] == [2]


REFUSED_UPLOADS = {
    "no_envelope": (lambda open_round: open_round.upload._replace(envelope=b""), Reason.MALFORMED),
    "other_payload": (lambda open_round: open_round.create_invalid_upload()[0], Reason.MALFORMED),
    "elements_out_of_range": (
        lambda open_round: sign_payload(open_round, b"\xff" * len(open_round.upload.payload)),
        Reason.MALFORMED,
    ),
    "no_minimum": (lambda open_round: change_envelope(open_round, min_bank_count=0), Reason.MALFORMED),
    "too_long": (
        lambda open_round: sign_payload(open_round, open_round.upload.payload + b"\0"),
        Reason.OVERSIZED,
    ),
    "too_short": (
        lambda open_round: sign_payload(open_round, open_round.upload.payload[:-1]),
        Reason.TRUNCATED,
    ),
    "copied_from_another_bank": (
        lambda open_round: open_round.witness.create_upload(open_round.parent, seed=0),
        Reason.IDENTITY_MISMATCH,
    ),
}


@pytest.mark.parametrize(("create_upload", "reason"), REFUSED_UPLOADS.values(), ids=REFUSED_UPLOADS)
async def test_malformed_upload_is_refused_by_its_aggregator(open_round, create_upload, reason):
    assert await get_reason(open_round.bank.upload_payload(create_upload(open_round))) is reason
    await open_round.retry_and_commit()


async def test_bank_that_requires_more_banks_than_exist_does_not_block_the_round(open_round, unused_banks):
    bank, encoded = open_round.bank, open_round.upload.encoded
    envelope, payload = bank.create_masker(2**63).mask_encoded(get_context(open_round.parent), encoded)
    await bank.upload_payload(Upload(payload, encode_envelope(envelope, bank.key.announcement)))
    await open_round.replace_bank(next(unused_banks))
