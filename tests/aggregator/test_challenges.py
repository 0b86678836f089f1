"""The aggregator follows the open round's secret, which a retry or an extension of the run replaces."""

from unittest import mock

import pytest
from msgspec.structs import replace

from fallowmere.aggregator import state
from fallowmere.codec.mask_plan import MaskPlan
from tests.protocol.script import BUDGET, LAYOUT, RUN, start_round


@pytest.mark.parametrize(("challenge", "masking"), [(b"", b""), (b"first", b"retry")])
async def test_round_is_opened_again_under_a_new_challenge(tmp_path, challenge, masking):
    script = start_round(masking=b"committed", layout=replace(LAYOUT, masking=MaskPlan((), (), 6)))
    aggregator = state.AggregatorState(BUDGET, mock.Mock(), tmp_path)
    with mock.patch.object(state, "MaskedReader") as create_reader:
        for changes in ({"challenge": challenge}, *2 * [{"challenge": b"second", "masking": masking}]):
            directive = script.leader.get_directive("left", script.now)
            runs = {RUN: replace(directive.runs[RUN], head=script.head, **changes)}
            directive = replace(directive, incarnation=aggregator.core._incarnation, grants=(), runs=runs)
            aggregator.receive_directive("leader", directive)
    readers = [(call.args[0].masking, call.args[1]) for call in create_reader.call_args_list]
    assert readers == [(b"committed", challenge), (masking or b"committed", b"second")]
