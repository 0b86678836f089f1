"""What the audit finds about a bank whose own log was lost with its disk."""

from functools import partial

import pytest

from fallowmere.audit.event_logs import CaughtUp, NodeLog, ProcessLog, UploadAccepted
from fallowmere.audit.leaders import collect_leader_evidence
from fallowmere.audit.reads import ReadChecker
from fallowmere.audit.receipts import ReceiptChecker, check_accepted_bytes
from fallowmere.audit.report import Findings, Promise
from fallowmere.audit.settings_history import Budget, RoundLimits, SettingsHistory
from fallowmere.protocol.settings import RetentionSettings, RoundSettings
from tests.support.records import create_record

POLICY = SettingsHistory(
    [], RoundLimits(Budget(100_000, 10), RoundSettings().staleness_limit, RetentionSettings())
)


def get_budget(run, round_number):
    return POLICY.get_budget(round_number)


def create_process(*uploads, run=""):
    """Return the log of an aggregator process that accepted each (time, round, digest, attempt)."""
    events = [
        UploadAccepted(
            time=0,
            monotonic=time,
            run=run,
            bank="a",
            round=number,
            digest=digest,
            attempt=attempt,
            size=30_000,
        )
        for time, number, digest, attempt in uploads
    ]
    return ProcessLog("clock", events)


def list_violations(check):
    findings = Findings(Promise.AT_MOST_ONCE, "receipts")
    check(findings)
    return findings.create_report().violations


@pytest.mark.parametrize(
    ("digest", "attempt", "is_restarted", "violation_count"),
    [("second", 2, False, 1), ("first", 0, False, 0), ("second", 3, False, 0), ("second", 0, True, 0)],
    ids=["conflict", "retry", "first_is_stale", "first_is_lost"],
)
def test_second_payload_for_a_round(digest, attempt, is_restarted, violation_count):
    first_log = NodeLog([create_process((1, 5, "first", 0)), *[create_process()] * is_restarted])
    checker = ReceiptChecker([first_log, NodeLog([create_process((2, 5, digest, attempt))])], POLICY)
    assert len(list_violations(checker.check_payloads)) == violation_count


@pytest.mark.parametrize(("interval_seconds", "violation_count"), [(2, 1), (3, 0)])
def test_budget_over_all_aggregators(interval_seconds, violation_count):
    uploads = [(number * interval_seconds, number, "digest", 0) for number in range(10)]
    logs = [create_process(*uploads[start::2]).events for start in (0, 1)]
    assert len(list_violations(partial(check_accepted_bytes, "a", logs, get_budget))) == violation_count


@pytest.mark.parametrize(("run_count", "violation_count"), [(1, 0), (2, 1)])
def test_budget_over_runs_that_each_keep_it(run_count, violation_count):
    uploads = [(3 * number, number, "digest", 0) for number in range(10)]
    logs = [create_process(*uploads, run=f"run-{index}").events for index in range(run_count)]
    assert len(list_violations(partial(check_accepted_bytes, "a", logs, get_budget))) == violation_count


@pytest.mark.parametrize(
    ("round_number", "expected"), [(4, ("a received round 4 after round 21",)), (21, ())]
)
def test_older_round_after_a_wipe(round_number, expected):
    records = [create_record(None, 1, "state", round=number) for number in range(22)]
    receipts = ReceiptChecker([NodeLog([create_process((1, 22, "digest", 0))])], POLICY)
    log = NodeLog([ProcessLog("clock", [CaughtUp(time=0, monotonic=2, round=round_number)])])

    def check_bank(findings):
        ReadChecker(records, collect_leader_evidence([]), findings).check_bank("a", log, receipts)

    assert list_violations(check_bank) == expected
