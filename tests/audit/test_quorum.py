"""The default quorum that the audit expects of each record version."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fallowmere.audit.leaders import LeaderEvidence
from fallowmere.audit.report import Findings, Promise, Verdict
from fallowmere.audit.rounds import check_quorum
from fallowmere.audit.settings_history import Budget, RoundLimits, SettingsHistory
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.settings import RetentionSettings, RoundSettings
from tests.protocol.script import LAYOUT, POLICY
from tests.support.records import create_initial_record


@pytest.mark.parametrize(("version", "expected"), [(1, Verdict.HELD), (2, Verdict.INCONCLUSIVE)])
def test_18_of_600_banks_were_the_default_quorum_of_version_1(version, expected):
    banks = [f"bank-{index}" for index in range(600)]
    initial = create_initial_record(POLICY, LAYOUT)
    contributions = tuple(Contribution(bank, "digest", 0) for bank in banks[:18])
    record = replace(initial, format_version=version, round=1, quorum=18, contributions=contributions)
    findings = Findings(Promise.QUORUM, "merged rounds")
    run = SimpleNamespace(banks=banks, rounds=RoundSettings())
    history = SettingsHistory([], RoundLimits(Budget(1, 1), 1, RetentionSettings()))
    check_quorum([initial, record], LeaderEvidence(), run, history, findings)
    assert findings.create_report().verdict is expected


@pytest.mark.parametrize(("banks", "expected"), [("abc", Verdict.HELD), ("abcd", Verdict.INCONCLUSIVE)])
def test_round_without_a_logged_bank_count_needs_the_banks_of_its_time(banks, expected):
    initial = create_initial_record(POLICY, LAYOUT)
    contributions = tuple(Contribution(bank, "digest", 0) for bank in "ab")
    record = replace(initial, format_version=2, round=1, quorum=2, contributions=contributions)
    findings = Findings(Promise.QUORUM, "merged rounds")
    run = SimpleNamespace(banks=tuple(banks), rounds=RoundSettings())
    history = SettingsHistory([], RoundLimits(Budget(1, 1), 1, RetentionSettings()))
    check_quorum([initial, record], LeaderEvidence(), run, history, findings)
    report = findings.create_report()
    assert report.verdict is expected
    assert ("if banks were added later" in repr(report)) == (expected is Verdict.INCONCLUSIVE)


@pytest.mark.parametrize(("bank_count", "expected"), [(3, Verdict.HELD), (4, Verdict.INCONCLUSIVE)])
def test_recorded_bank_count_needs_no_event_log(bank_count, expected):
    initial = create_initial_record(POLICY, LAYOUT)
    contributions = tuple(Contribution(bank, "digest", 0) for bank in "ab")
    record = replace(initial, round=1, quorum=2, bank_count=bank_count, contributions=contributions)
    findings = Findings(Promise.QUORUM, "merged rounds")
    run = SimpleNamespace(banks=tuple("abcdef"), rounds=RoundSettings())
    history = SettingsHistory([], RoundLimits(Budget(1, 1), 1, RetentionSettings()))
    check_quorum([initial, record], LeaderEvidence(), run, history, findings)
    assert findings.create_report().verdict is expected
