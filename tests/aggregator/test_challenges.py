"""The aggregator follows the open round's secret, which a retry or an extension of the run replaces."""

from unittest import mock

import pytest
from msgspec.structs import replace

from fallowmere.aggregator import link, state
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


async def test_proof_of_a_deposed_leader_is_ignored(tmp_path):
    script, proofs = start_round(), mock.Mock()
    aggregator = state.AggregatorState(BUDGET, mock.Mock(), tmp_path)
    directive = replace(
        script.leader.get_directive("left", script.now), incarnation=aggregator.core._incarnation
    )

    async def follow_coordinator(_state, _session, _coordinator, receive_directive, _on_report):
        for epoch, proof in ((2, b"retry"), (1, b"deposed")):
            receive_directive(
                replace(directive, epoch=epoch, runs={RUN: replace(directive.runs[RUN], proof=proof)})
            )
        raise EOFError

    node = mock.Mock(run=mock.Mock(coordinators=[mock.Mock(url="")]))
    with mock.patch.object(link, "_follow_coordinator", follow_coordinator), pytest.raises(EOFError):
        await link.follow_leaders(aggregator, node, None, proofs, mock.AsyncMock(), None)
    assert proofs.publish_proof.call_args_list == [mock.call(RUN, b"retry")]


async def test_status_limits_the_budget_wait_that_a_bank_claims(tmp_path):
    aggregator = state.AggregatorState(BUDGET, mock.Mock(), tmp_path)
    aggregator.record_budget_wait("a", 1e12)
    assert aggregator.get_status(1).budget_waits["a"] <= BUDGET.window_seconds
