"""Mask sums travel encrypted before their release, and only a permitted release discloses their key."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.concurrency import open_task_group
from fallowmere.coordinator.masking.holder import LocalHolder
from fallowmere.coordinator.masking.masked_round import MaskedRound
from fallowmere.coordinator.masking.messages import MaskRequest, OpeningRequest, RoundReference, SealNotice
from fallowmere.coordinator.masking.store import encode_seal, encode_secret
from fallowmere.masking.abandonment import RoundConditions
from fallowmere.masking.keys import AnnouncedKey, RoundMasking, encode_envelope, encode_masking
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.prepared_release import ReleaseKey, decrypt_release
from fallowmere.masking.sealing import Started
from fallowmere.masking.seals import Release, ReleaseRefusal, ReleaseRequest, Seal
from fallowmere.transport.masking_keys import NodeKey
from tests.masking.schedules import BANKS, LAYOUT, QUORUM, REPLICA_KEYS, mask_indicator
from tests.masking.test_release import CONTEXT, SECRET
from tests.simulation.consensus_streams import UncertifiedKeys

REFERENCE = RoundReference("run", CONTEXT.run_id, CONTEXT.digest)
HOLDER_KEYS = tuple(AnnouncedKey(f"replica-{index}", key) for index, key in enumerate(CONTEXT.replica_keys))


def create_seal(banks):
    uploads, total = [mask_indicator(CONTEXT, bank) for bank in banks], MaskedSum(LAYOUT)
    for _, payload in uploads:
        total.add_payload(payload)
    envelopes = tuple(envelope for envelope, _ in uploads)
    return Seal(CONTEXT.digest, envelopes, total.to_bytes(), tuple(map(AnnouncedKey, banks)))


SEAL, OTHER_SEAL = create_seal(BANKS[:QUORUM]), create_seal(BANKS[1 : QUORUM + 1])


async def create_holder(index, stored_seals):
    """Return a holder that has opened `SEAL`'s round, and whose disk has the last of `stored_seals`."""

    async def wait_for_value(find_value, is_mirrored):
        return find_value(encode_secret(SECRET) | encode_seal(stored_seals[-1], CONTEXT.run_id)[0])

    replica = SimpleNamespace(wait_for_value=wait_for_value, get_history_id=lambda: SECRET.history_id)
    holder = LocalHolder(replica, lambda: NodeKey(REPLICA_KEYS[index], HOLDER_KEYS[index]), UncertifiedKeys())
    envelopes = tuple(
        encode_envelope(envelope, AnnouncedKey(envelope.bank))
        for envelope in (*SEAL.envelopes, *OTHER_SEAL.envelopes)
    )
    await holder.open_envelopes(OpeningRequest(REFERENCE, 0, envelopes))
    return holder


def create_request(seal, acknowledgers=(0, 1), accepts_key=True):
    return MaskRequest(REFERENCE, ReleaseRequest(seal.digest, 0, frozenset(acknowledgers)), accepts_key)


async def test_holder_that_outlives_a_reboot_of_the_others_releases_the_adopted_seal():
    holder, adopted = await create_holder(1, [SEAL]), replace(SECRET, history_id="next")

    async def wait_for_value(find_value, is_mirrored):
        return find_value(encode_secret(adopted) | encode_seal(SEAL, CONTEXT.run_id)[0])

    holder._replica.wait_for_value, holder._replica.get_history_id = wait_for_value, lambda: "next"
    assert isinstance(await holder.release_masks(create_request(SEAL)), Release)


async def test_key_reveals_the_sums_of_its_own_preparation():
    holder, notice = await create_holder(1, [SEAL]), SealNotice(REFERENCE, 0, SEAL.digest)
    earlier, ciphertext = await holder.prepare_release(notice), await holder.prepare_release(notice)
    key = await holder.release_masks(create_request(SEAL))
    release = await holder.release_masks(create_request(SEAL, accepts_key=False))
    assert decrypt_release(ciphertext, key) == release and decrypt_release(earlier, key) is None
    assert all(mask_sum[:16] not in ciphertext for mask_sum in release.mask_sums.values())


@pytest.mark.parametrize(
    ("released_seal", "acknowledgers", "expected_type"),
    [(SEAL, [0], ReleaseRefusal), (OTHER_SEAL, [0, 1], Release)],
)
async def test_key_of_a_seal_that_was_never_acknowledged_stays_secret(
    released_seal, acknowledgers, expected_type
):
    holder = await create_holder(1, stored_seals := [SEAL])
    assert await holder.prepare_release(SealNotice(REFERENCE, 0, SEAL.digest))
    stored_seals.append(released_seal)
    assert isinstance(await holder.release_masks(create_request(released_seal, acknowledgers)), expected_type)


@pytest.mark.parametrize("delivery", ["intact", "replaced", "lost"])
async def test_leader_obtains_the_sum_whatever_happens_to_the_ciphertext(delivery):
    holders = {key.name: await create_holder(index, [SEAL]) for index, key in enumerate(HOLDER_KEYS[:2])}
    is_prepared, is_released, answer_types = asyncio.Event(), asyncio.Event(), []

    async def call_holder(name, request):
        answer = await request(holders[name])
        if name == "replica-1" and isinstance(answer, bytes):
            if delivery == "replaced":
                await request(holders[name])
            is_prepared.set()
            if delivery == "lost":
                await is_released.wait()
                return await request(holders[name])
        elif name == "replica-1":
            answer_types.append(type(answer))
            is_released.set()
        return answer

    async def write_seal(seal):
        await is_prepared.wait()
        return list(holders)

    directory = SimpleNamespace(
        own_name="replica-0",
        names=[key.name for key in HOLDER_KEYS],
        list_holders=lambda: HOLDER_KEYS,
        list_capable_names=lambda _: list(holders),
        is_serving=holders.__contains__,
        call_holder=call_holder,
    )
    masking = encode_masking(RoundMasking(CONTEXT.challenge_digest, HOLDER_KEYS))
    started = Started(SECRET.history_id, SEAL)
    masked_round = MaskedRound(
        "run", SECRET, masking, started, QUORUM, directory, write_seal, None, RoundConditions
    )
    async with open_task_group() as tasks:
        task = tasks.create_task(masked_round.run())
        result = await masked_round.complete_seal()
        task.cancel()
    expected = [bank in BANKS[:QUORUM] for bank in BANKS]
    np.testing.assert_allclose(result.total.decode()["banks"], expected, atol=1e-3)
    assert answer_types == ([ReleaseKey] if delivery == "intact" else [ReleaseKey, Release])
