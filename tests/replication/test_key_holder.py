"""A key holder's answer to an envelope that has no ciphertext for it, and to one from an aggregator."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fallowmere.coordinator.masking.holder import LocalHolder
from fallowmere.coordinator.masking.messages import ForwardedOpenings, OpeningRequest, RoundReference
from fallowmere.coordinator.masking.store import encode_secret
from fallowmere.masking.keys import AnnouncedKey, encode_envelope
from fallowmere.protocol.messages import ForwardedEnvelopes
from fallowmere.transport.masking_keys import NodeKey
from tests.masking.schedules import REPLICA_KEYS, mask_indicator
from tests.masking.test_release import CONTEXT, SECRET
from tests.simulation.consensus_streams import UncertifiedKeys

REFERENCE = RoundReference("run", CONTEXT.run_id, CONTEXT.digest)


@pytest.fixture
def holder():
    async def wait_for_value(find_value, is_mirrored):
        return find_value(encode_secret(SECRET))

    key = NodeKey(REPLICA_KEYS[1], AnnouncedKey("replica-1", CONTEXT.replica_keys[1]))
    return LocalHolder(SimpleNamespace(wait_for_value=wait_for_value), lambda: key, UncertifiedKeys())


def create_envelopes(**contexts):
    return tuple(
        encode_envelope(mask_indicator(context, bank).envelope, AnnouncedKey(bank))
        for bank, context in contexts.items()
    )


@pytest.mark.parametrize(("leader_index", "expected_rejections"), [(0, []), (1, ["a"])])
async def test_only_the_leader_rejects_an_envelope_that_excludes_it(
    holder, leader_index, expected_rejections
):
    envelopes = create_envelopes(a=replace(CONTEXT, excluded_indices=frozenset({1})), b=CONTEXT)
    answer = await holder.open_envelopes(OpeningRequest(REFERENCE, leader_index, envelopes))
    assert [rejection.bank for rejection in answer.rejections] == expected_rejections
    assert [opening.bank for opening in answer.openings] == ["b"]


async def test_forwarded_envelope_is_opened_for_the_leader_that_has_asked_and_is_never_rejected(holder):
    envelopes = create_envelopes(b=CONTEXT, c=replace(CONTEXT, round=CONTEXT.round + 1))
    forwarded = ForwardedEnvelopes(CONTEXT.run_id, envelopes)
    assert await holder.open_forwarded(forwarded) is None
    await holder.open_envelopes(OpeningRequest(REFERENCE, 2, create_envelopes(a=CONTEXT)))
    result = await holder.open_forwarded(forwarded)
    answer = await holder.open_envelopes(OpeningRequest(REFERENCE, 2, envelopes[:1]))
    assert [opening.bank for opening in answer.openings] == ["b"]
    assert result == (2, ForwardedOpenings(CONTEXT.digest, answer.openings))
