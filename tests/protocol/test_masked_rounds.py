"""Which masked uploads a round seals. Unless stated: cohort 3, quorum 2."""

import pytest
from msgspec.structs import replace

from fallowmere.codec.mask_plan import MaskPlan
from fallowmere.protocol.groups import MIN_GROUP_SIZE
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.status import Participation, Phase
from fallowmere.protocol.verdicts import REPEATED_SUM_METRIC, Verdicts
from tests.protocol.script import LAYOUT, RUN, start_round

MASKING = b"challenge digest and holders"


def start_checks(banks="abc", uploaders=None, **changes):
    script = start_round(banks, masking=MASKING, **changes)
    script.upload(uploaders or script.get_assigned_banks())
    script.advance(0.05)
    return script


def accept_uploads(script, banks, min_bank_count=1):
    for check in script.checks:
        if check.evidence.bank in banks:
            script.machine.accept_upload(check.round, check.evidence, min_bank_count)
    script.advance(0.05)


def test_each_upload_is_checked_once_as_soon_as_it_arrives():
    script = start_checks(uploaders="a")
    script.advance(1)
    assert [(check.run, check.round, check.evidence.bank) for check in script.checks] == [(RUN, 1, "a")]


def test_only_accepted_uploads_count_towards_the_quorum():
    script = start_checks()
    accept_uploads(script, "a")
    script.advance(5)
    assert script.seal is None
    accept_uploads(script, "c")
    assert script.seal.envelopes == (b"envelope of a", b"envelope of c")
    assert script.commit() == "ac"


def test_seal_waits_for_the_last_verdict():
    script = start_checks()
    accept_uploads(script, "ab")
    assert script.seal is None
    accept_uploads(script, "c")
    assert script.commit() == "abc"


def test_rejected_bank_is_named_and_replaced_and_takes_part_in_the_next_round():
    script = start_checks("abc", cohort_size=2)
    rejected, honest = script.upload_log
    (spare,) = set("abc") - {rejected, honest}
    script.machine.reject_upload(1, rejected, "too large")
    script.advance()
    status = script.get_status().banks[rejected]
    assert (status.state, status.reason, script.get_assigned_banks()) == (
        Participation.REJECTED,
        "too large",
        spare,
    )
    script.upload(spare)
    script.advance(0.05)
    accept_uploads(script, "abc")
    assert set(script.commit()) == {honest, spare}
    assert script.get_status().banks[rejected].state is not Participation.REJECTED


def test_rejection_is_disclosed_only_once_it_is_durable():
    script = start_checks()
    script.machine.reject_upload(1, "a", "too large")
    script.leader.advance(script.now)
    assert script.leader.get_directive("left", script.now).runs[RUN].rejections == {}
    script.leader.confirm_entry()
    assert script.leader.get_directive("left", script.now).runs[RUN].rejections == {"a": "too large"}


def test_rejected_bank_gets_no_second_verdict_after_a_pause_an_abort_or_a_failover():
    script = start_checks(uploaders="a")
    script.machine.reject_upload(1, "a", "too large")
    script.advance()
    script.pause_run()
    script.advance(130)
    script.elect_leader()
    script.resume_run()
    script.connect("abc")
    script.advance(25)
    assert (script.machine.attempt, script.get_assigned_banks(), len(script.checks)) == (2, "bc", 1)


def test_new_leader_checks_the_held_uploads_without_another_upload():
    script = start_checks()
    accept_uploads(script, "a")
    script.checks.clear()
    script.elect_leader()
    script.advance()
    accept_uploads(script, "abc")
    assert (script.commit(), script.upload_log) == ("abc", "abc")


def test_late_rejection_abandons_a_seal_only_before_its_merge():
    script = start_checks()
    accept_uploads(script, "abc")
    script.machine.reject_upload(1, "a", "replica 2 cannot decrypt it")
    script.advance()
    assert [entry.bank for entry in script.seal.contributions] == ["b", "c"]
    script.machine.begin_merge(script.now)
    script.machine.reject_upload(1, "b", "replica 2 cannot decrypt it")
    script.advance(30)
    assert (script.machine.phase, script.machine.attempt) == (Phase.MERGING, 0)


def test_bank_that_demands_a_larger_sum_is_left_out():
    script = start_checks()
    accept_uploads(script, "a", min_bank_count=4)
    accept_uploads(script, "bc")
    assert script.commit() == "bc"


def test_round_grows_until_it_meets_the_minimum_of_its_banks():
    script = start_checks("abcde", cohort_size=2)
    for _ in range(3):
        accept_uploads(script, "abcde", min_bank_count=4)
        script.upload(script.get_assigned_banks())
        script.advance(0.05)
    assert len(script.commit()) == 4


def test_stored_seal_is_completed_without_any_grant_or_seal():
    script = start_checks()
    script.elect_leader()
    script.machine.bypass_collection(script.now)
    script.advance(30)
    assert (script.seal, script.get_assigned_banks(), script.machine.attempt) == (None, "", 0)
    script.commit_merged(is_applied=False)
    script.advance()
    assert (script.machine.round, script.get_assigned_banks()) == (2, "abc")


def test_verdict_of_an_earlier_round_has_no_effect():
    script = start_checks()
    accept_uploads(script, "abc")
    script.commit()
    script.machine.reject_upload(1, "a", "too large")
    script.advance()
    assert script.get_assigned_banks() == "abc"


@pytest.mark.parametrize(
    ("previous", "uploaders", "quorum", "expected_difference"),
    [
        ("abcdefgh", "abcdefgh", 2, 0),
        ("abcdefgh", "abcdefg", 2, 3),
        ("abcdefg", "abcdefgh", 2, 0),
        ("abcdefg", "bcdefgh", 2, 3),
        ("abcdefgh", "abcd", 2, 4),
        ("abcdefgh", "abcdefg", 6, 1),
    ],
)
def test_repeated_sum_differs_in_no_bank_or_in_three_unless_the_quorum_forbids_it(
    previous, uploaders, quorum, expected_difference
):
    script = start_checks("abcdefgh", previous, cohort_size=8, quorum=quorum)
    accept_uploads(script, previous)
    script.advance(0.5)
    script.commit(metrics={REPEATED_SUM_METRIC: 1.0})
    script.advance()
    script.upload(uploaders)
    script.advance(0.05)
    accept_uploads(script, uploaders)
    script.advance(0.5)
    assert len(set(script.commit()) ^ set(previous)) == expected_difference


@pytest.mark.parametrize("earlier_sums", [("abcdefgh",), ("abcdefgh", "abcde"), ("abcde", "abcdefgh")])
def test_repeated_sum_is_compared_with_the_sums_before_a_skipped_round(earlier_sums):
    script = start_round("abcdefgh", masking=MASKING, cohort_size=8, quorum=2)
    script.machine.bypass_collection(script.now)
    script.commit_merged(metrics={REPEATED_SUM_METRIC: 1.0}, earlier_sums=tuple(map(tuple, earlier_sums)))
    script.advance()
    script.upload("abcdefg")
    script.advance(0.05)
    accept_uploads(script, "abcdefg")
    script.advance(0.5)
    banks = set(script.commit())
    assert all(len(banks ^ set(previous)) not in (1, 2) for previous in earlier_sums)


@pytest.mark.parametrize(("rejected_banks", "expected_banks"), [("a", ()), ("ab", ("a", "b"))])
def test_rejected_banks_block_a_round_only_if_its_quorum_needs_them(rejected_banks, expected_banks):
    script = start_checks(uploaders="ab")
    for bank in rejected_banks:
        script.machine.reject_upload(1, bank, "its key is not the pinned one")
    script.advance(1)
    assert script.machine.list_blocking_banks(script.now) == ()
    script.advance(2)
    assert script.machine.list_blocking_banks(script.now) == expected_banks


def test_repeated_sum_differs_from_both_earlier_sums_in_a_whole_group():
    earlier_sums = ["abcdefgh", "cdefg"]
    uploads = {Contribution(bank=bank, digest=bank, attempt=0) for bank in "abcdeg"}
    # The banks "abcde" have the quorum, and differ from these sums in 3 and 4 banks.
    sealed = {entry.bank for entry in Verdicts(False, {}).widen_differences(uploads, earlier_sums, quorum=5)}
    differences = [sealed.symmetric_difference(banks) for banks in earlier_sums]
    assert min(map(len, differences)) >= MIN_GROUP_SIZE, differences


def test_top_ups_never_exceed_what_the_masked_sum_holds():
    layout = replace(LAYOUT, masking=MaskPlan((), (), max_contributor_count=4))
    script = start_checks("abcdefghij", layout=layout, cohort_size=2, timeout_seconds=100.0)
    accept_uploads(script, "abcdefghij", min_bank_count=5)
    for _ in range(10):
        script.upload(script.get_assigned_banks())
        script.advance()
        accept_uploads(script, "abcdefghij", min_bank_count=5)
    assert (len(script.upload_log), script.seal) == (4, None)


def test_upload_whose_verdict_never_arrives_is_replaced():
    script = start_checks("abc", cohort_size=2)
    honest = script.upload_log[0]
    accept_uploads(script, honest)
    script.advance(1)
    spare = script.get_assigned_banks()
    script.upload(spare)
    script.advance(0.05)
    accept_uploads(script, spare)
    script.advance(1)
    assert script.seal and set(script.commit()) == {honest, spare}


def test_upload_that_misses_the_batch_of_a_closing_round_is_checked_only_on_request():
    script = start_checks(uploaders="ab")
    while not script.cores["left"].collectors[RUN].directive.is_closing:
        script.advance(0.05)
    script.upload("c")
    script.advance(0.05)
    assert [check.evidence.bank for check in script.checks] == ["a", "b"]
    script.advance(0.05)
    accept_uploads(script, "bc")
    script.machine.reject_upload(1, "a", "too large")
    script.advance()
    assert script.commit() == "bc"
