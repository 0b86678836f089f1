"""A key holder's answer to an envelope that has no ciphertext for it."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fallowmere.coordinator.masking.holder import LocalHolder
from fallowmere.coordinator.masking.messages import OpeningRequest, RoundReference
from fallowmere.coordinator.masking.store import encode_secret
from fallowmere.masking.keys import AnnouncedKey, encode_envelope
from fallowmere.transport.masking_keys import NodeKey
from tests.masking.schedules import REPLICA_KEYS, mask_indicator
from tests.masking.test_release import CONTEXT, SECRET
from tests.simulation.consensus_streams import UncertifiedKeys


@pytest.mark.parametrize(("leader_index", "expected_rejections"), [(0, []), (1, ["a"])])
async def test_only_the_leader_rejects_an_envelope_that_excludes_it(leader_index, expected_rejections):
    async def wait_for_value(find_value):
        return find_value(encode_secret(SECRET))

    key = NodeKey(REPLICA_KEYS[1], AnnouncedKey("replica-1", CONTEXT.replica_keys[1]))
    holder = LocalHolder(SimpleNamespace(wait_for_value=wait_for_value), lambda: key, UncertifiedKeys())
    contexts = {"a": replace(CONTEXT, excluded_indices=frozenset({1})), "b": CONTEXT}
    envelopes = tuple(
        encode_envelope(mask_indicator(context, bank).envelope, AnnouncedKey(bank))
        for bank, context in contexts.items()
    )
    reference = RoundReference("run", CONTEXT.run_id, CONTEXT.digest)
    answer = await holder.open_envelopes(OpeningRequest(reference, leader_index, envelopes))
    assert [rejection.bank for rejection in answer.rejections] == expected_rejections
    assert [opening.bank for opening in answer.openings] == ["b"]
