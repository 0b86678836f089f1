"""What the ledger charges for uploads that are refused, cut off or in progress, and across a clean stop."""

import pytest
from msgspec.structs import replace

from fallowmere.aggregator.final_statements import FINAL_STATEMENTS_FILE_NAME, keep_final_statements
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.protocol.aggregator import Admission, AggregatorCore
from fallowmere.protocol.bank_messages import Decline, Enroll, Join
from fallowmere.protocol.bank_session import BankSession
from fallowmere.protocol.messages import Query
from fallowmere.protocol.refusals import Reason
from fallowmere.protocol.session_actions import SendOutcome
from fallowmere.protocol.window import REQUEST_OVERHEAD_BYTES, get_request_bound
from tests.protocol.script import LAYOUT, RUN, get_serial, start_round
from tests.protocol.test_aggregator import get_reason

LARGE_LAYOUT = UploadLayout((Segment("update", 1_000_000, 32, 1.0),), rotation_seed=0)
# The largest kind of payload that is sent without `Continue`.
EAGER_LAYOUT = UploadLayout((Segment("update", 249_900, 32, 1.0),), rotation_seed=0)


def open_session(script, bank="a"):
    """Return a session of `bank`, and its assignment."""
    session = BankSession(script.get_core(bank), bank, Join(has_charges=True))
    session.enroll(Enroll(RUN, is_caught_up=True))
    (assignment,) = session.advance(script.now)
    return session, assignment


def get_settled_usage(script, bank="a"):
    script.advance(3)
    return script.get_status().usage_by_bank[bank]


@pytest.mark.parametrize("layout", [LAYOUT, EAGER_LAYOUT, LARGE_LAYOUT], ids=["small", "eager", "large"])
@pytest.mark.parametrize("is_refused", [False, True], ids=["connection_lost", "stalled"])
def test_upload_that_does_not_arrive_whole_is_charged_in_full_and_once(layout, is_refused):
    script = start_round(layout=layout)
    core, offer, (session, _) = script.cores["left"], script.create_offer("a"), open_session(script)
    admission = script.admit_offer(offer)
    core.meter_bytes("a", 50_000, script.now)
    core.finish_upload(admission)
    if is_refused:
        session.receive_answer(offer, script.now, is_complete=False)
    session.close()
    assert get_settled_usage(script) == get_request_bound(layout.payload_size)


def test_large_payload_that_was_never_requested_is_not_charged():
    script = start_round(layout=LARGE_LAYOUT)
    open_session(script)[0].close()
    assert get_settled_usage(script) == REQUEST_OVERHEAD_BYTES


def test_assignment_that_was_never_sent_is_not_charged():
    script = start_round()
    open_session(script)[0].close(is_assignment_sent=False)
    assert get_settled_usage(script) == 0


def test_payload_that_arrives_with_its_offer_counts_once():
    script = start_round(budget_bytes=int(1.4 * LAYOUT.payload_size))
    core, offer, _ = script.cores["left"], script.create_offer("a"), open_session(script)
    core.meter_bytes("a", offer.size, script.now)
    assert isinstance(script.admit_offer(offer), Admission)
    assert get_settled_usage(script) == get_request_bound(offer.size)


def test_refused_upload_uses_up_its_grant():
    script = start_round()
    offer, (session, assignment) = replace(script.create_offer("a"), base="0" * 64), open_session(script)
    assert get_reason(script.admit_offer, offer) is Reason.WRONG_BASE
    session.receive_answer(offer, script.now)
    assert session.advance(script.now) == []
    script.advance()
    assert session.advance(script.now)[0].grant > assignment.grant


def test_bank_and_aggregator_agree_on_the_attempt_of_a_payload():
    script = start_round("ab")
    script.advance(11)
    offer, (_, assignment) = script.create_offer("a"), open_session(script)
    core = script.cores["left"]
    core.accept_upload(script.admit_offer(replace(offer, attempt=assignment.attempt)), script.now)
    assert script.machine.attempt == 1
    assert [entry.attempt for entry in core.collectors[RUN].list_contributions()] == [assignment.attempt]


def test_bank_that_holds_a_stale_payload_to_be_fresh_waits_for_the_next_attempt():
    script = start_round("abc")
    offer = replace(script.create_offer("a"), attempt=1)
    script.cores["left"].finish_upload(script.admit_offer(offer))
    script.advance(21)
    offer, (session, _) = replace(offer, grant=script.create_offer("a").grant), open_session(script)
    assert get_reason(script.admit_offer, offer) is Reason.STALE
    session.receive_answer(offer, script.now)
    script.advance(5)
    assert script.get_assigned_banks() == "bc"
    script.advance(20)
    assert script.get_assigned_banks() == "abc"


def test_upload_with_a_revoked_certificate_is_refused():
    script = start_round()
    offer, admission = script.create_offer("a"), script.admit_offer(script.create_offer("b"))
    script.leader.revoke_serials(map(get_serial, "ab"))
    script.advance()
    assert get_reason(script.admit_offer, offer) is Reason.CERTIFICATE_REVOKED
    assert get_reason(script.cores["left"].accept_upload, admission, script.now) is Reason.CERTIFICATE_REVOKED


def test_catch_up_has_all_bytes_that_the_aggregator_had_received():
    script = start_round()
    core = script.cores["left"]
    core.meter_bytes("z", 100, script.now)
    script.send_report("left")
    core.meter_bytes("z", 20, script.now)
    query_id = core.open_query(Query("z"))
    script.advance()
    assert sum(byte_count for _, byte_count in core.get_bank_state(query_id).charges) == 120


@pytest.mark.parametrize("restart_count", [1, 2])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_clean_restart_of_an_aggregator_leaves_only_the_bytes_sent(tmp_path, restart_count, is_damaged):
    script, path = start_round(), tmp_path / FINAL_STATEMENTS_FILE_NAME
    with keep_final_statements(script.cores["left"], tmp_path):
        script.upload("a")
        script.send_report("left")
        script.cores["left"].meter_bytes("b", 1234, script.now)
    if is_damaged:
        path.write_text(path.read_text().replace("1234", "1"))
    for index in range(restart_count):
        core = script.cores["left"] = AggregatorCore(script.budget, f"left {index}")
        with keep_final_statements(core, tmp_path):
            core.meter_bytes("z", 10, script.now)
            if index == restart_count - 1:
                script.elect_leader()
                script.advance(5)
    expected = {"a": LAYOUT.payload_size, "b": 1234, "c": 0}
    if is_damaged:
        expected = dict.fromkeys("abc", get_request_bound(LAYOUT.payload_size))
    assert script.get_status().usage_by_bank == expected | {"z": 10 * restart_count}


def test_status_tells_when_the_open_grants_of_a_crashed_aggregator_expire():
    script = start_round("ab", budget_bytes=int(1.4 * LAYOUT.payload_size))
    script.cores["left"] = AggregatorCore(script.budget, "left again")
    script.send_report("left")
    script.send_directive("left")
    script.connect("ab")
    script.advance(30)
    script.advance(script.get_status().resume_seconds - 0.2)
    assert script.get_assigned_banks() == ""
    script.advance(1.5)
    assert script.get_assigned_banks() == "ab"
    assert script.get_status().idle_seconds == pytest.approx(script.get_status().round_seconds, abs=3)


def test_bank_that_declines_for_its_budget_gets_the_outcome_of_its_payload():
    script = start_round()
    session, _ = open_session(script)
    session.receive_answer(Decline(RUN), script.now)
    script.upload("bc")
    script.advance(1)
    assert script.commit() == "bc"
    script.advance()
    assert session.advance(script.now)[:1] == [SendOutcome(RUN, 1)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a small budget has no connection reserve")
def test_control_bytes_of_a_small_budget_stay_charged_after_an_aggregator_crashes():
    script = start_round(budget_bytes=1_000_000)
    script.cores["right"].meter_bytes("z", 2200, script.now)
    script.cores["right"] = AggregatorCore(script.budget, "right again")
    script.advance(3)
    assert script.get_status().usage_by_bank.get("z") == 2200


def test_query_for_the_leaders_round_adds_no_bank_to_the_status():
    script = start_round()
    query_id = script.cores["left"].open_query(Query("", RUN))
    script.advance()
    assert script.cores["left"].get_bank_state(query_id)
    assert list(script.get_status().banks) == list("abc")


# The most connections that a bank's token bucket allows in the window.
@pytest.mark.parametrize(("budget_bytes", "connection_count"), [(40_000_000, 1200), (10_000_000, 320)])
def test_uploads_leave_room_for_the_handshakes_that_a_crashed_aggregator_has_not_reported(
    budget_bytes, connection_count
):
    script = start_round(layout=EAGER_LAYOUT, budget_bytes=budget_bytes, window_seconds=3600.0)
    handshake_bytes = connection_count * 2200
    script.cores["right"].meter_bytes("a", handshake_bytes, script.now)
    script.cores["right"] = AggregatorCore(script.budget, "right again")
    while script.get_assigned_banks():
        script.run_round()
        script.advance(2)
    sent_bytes = handshake_bytes + script.upload_log.count("a") * EAGER_LAYOUT.payload_size
    assert 0.95 * budget_bytes < sent_bytes <= budget_bytes


def test_upload_of_nearly_the_whole_budget_is_granted():
    script = start_round(layout=LARGE_LAYOUT, budget_bytes=int(1.03 * LARGE_LAYOUT.payload_size))
    assert script.get_assigned_banks() == "abc"
