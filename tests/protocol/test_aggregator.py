"""What an aggregator does with late, repeated and overtaken messages."""

import msgspec
import pytest
from msgspec.structs import replace

from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.refusals import Reason, RefusalError
from tests.protocol.script import RUN, Script, start_round


@pytest.fixture
def script():
    """Bank a at `left`, and banks b and c at `right`, hold grants for round 1."""
    script = Script()
    script.connect("a", "left")
    script.connect("bc", "right")
    script.advance()
    return script


def get_reason(method, *arguments):
    with pytest.raises(RefusalError) as caught:
        method(*arguments)
    return caught.value.reason


def test_lagging_aggregator_assigns_no_round_below_one_that_the_bank_has_seen(script):
    assert script.get_assigned_banks() == "abc"
    script.connect("a", "left", highest_round=1)
    assert script.get_assigned_banks() == "bc"


def test_offer_is_refused_while_the_round_is_sealed(script):
    offer = script.create_offer("a")
    script.upload("bc")
    script.advance(1)
    assert get_reason(script.admit_offer, offer) is Reason.ROUND_SEALED


def test_body_that_arrives_after_the_commit_is_refused(script):
    admission = script.admit_offer(script.create_offer("a"))
    script.upload("bc")
    script.advance(1)
    script.commit()
    script.advance()
    assert get_reason(script.cores["left"].accept_upload, admission, script.now) is Reason.WRONG_BASE


def test_body_that_arrives_after_too_many_aborts_is_refused(script):
    admission = script.admit_offer(script.create_offer("a"))
    script.advance(21)
    assert get_reason(script.cores["left"].accept_upload, admission, script.now) is Reason.STALE


def test_grant_expires_without_word_from_the_leader(script):
    offer = script.create_offer("a")
    script.now += script.policy.get_grant_lifetime(0)
    assert get_reason(script.admit_offer, offer) is Reason.INVALID_GRANT


def test_grant_does_not_survive_a_restart(script):
    offer = script.create_offer("a")
    script.cores["left"] = AggregatorCore(script.budget, "left again")
    assert get_reason(script.admit_offer, offer) is Reason.UNAVAILABLE
    script.advance()
    assert get_reason(script.admit_offer, offer) is Reason.INVALID_GRANT


def test_repeated_grant_is_not_usable_twice():
    script = Script()
    script.connect("ab")
    script.advance(0.05)
    core, offer = script.cores["left"], script.create_offer("a")
    core.finish_upload(script.admit_offer(offer))
    repeated = script.leader.get_directive("left", script.now)
    assert "a" in {grant.bank for grant in repeated.grants}
    core.receive_directive(repeated, script.now)
    assert get_reason(script.admit_offer, offer) is Reason.INVALID_GRANT


def test_directive_of_a_deposed_leader_is_ignored(script):
    deposed_leader = script.leader
    script.elect_leader()
    script.advance()
    script.cores["left"].receive_directive(deposed_leader.get_directive("left", script.now), script.now)
    assert script.cores["left"].directive.epoch == script.leader.epoch


def test_statement_is_resent_until_recorded_and_charged_once(script):
    core = script.cores["left"]
    core.meter_bytes("z", 100, script.now)
    lost_statement = core.create_report(script.now).statement
    core.meter_bytes("z", 20, script.now)
    assert core.create_report(script.now).statement == lost_statement
    script.advance(3)
    assert script.get_status().usage_by_bank["z"] == 120


@pytest.mark.parametrize(("aggregator", "declared_attempt"), [("left", 0), ("left", 2), ("right", 0)])
def test_new_grant_does_not_make_a_stale_payload_younger(aggregator, declared_attempt):
    script = start_round("ab")
    offer = script.create_offer("a")
    script.upload("a")
    script.connect("a", aggregator)
    script.advance(21)
    offer = replace(offer, grant=script.create_offer("a").grant, attempt=declared_attempt)
    assert get_reason(script.admit_offer, offer) is Reason.STALE


def test_contribution_has_the_attempt_of_its_computation():
    script = start_round("ab")
    offer = script.create_offer("a")
    script.advance(11)
    script.connect("a", "right")
    script.advance()
    assert script.create_offer("a").attempt == 1
    admission = script.admit_offer(replace(offer, grant=script.create_offer("a").grant))
    script.cores["right"].accept_upload(admission, script.now)
    assert [entry.attempt for entry in script.cores["right"].collectors[RUN].list_contributions()] == [0]


def test_messages_do_not_grow_with_idle_banks():
    sizes = []
    for bank_count in (20, 1000):
        script = start_round([chr(0x1000 + index) for index in range(bank_count)])
        script.run_round()
        script.advance()
        messages = (
            script.cores["left"].create_report(script.now),
            script.leader.get_directive("left", script.now),
        )
        sizes.append(len(msgspec.msgpack.encode(messages)))
        assert script.get_status().eligible_count == bank_count - 3
    assert sizes[1] <= sizes[0] + 8


def test_batch_closes_when_the_last_bank_delivers_or_at_the_cutoff():
    script = start_round("abc")
    core = script.cores["left"]
    script.now += 4
    script.upload("a")
    assert core.get_batch_deadline(RUN, script.now) == float("inf")
    script.upload("b")
    assert core.get_batch_deadline(RUN, script.now) == pytest.approx(script.now + 1, abs=0.05)
    script.upload("c")
    assert core.get_batch_deadline(RUN, script.now) == script.now
