"""Promises 2 and 4, as far as the commit records show them."""

from collections import Counter
from collections.abc import Sequence

from fallowmere.audit.leaders import LeaderEvidence
from fallowmere.audit.report import Findings
from fallowmere.audit.settings_history import SettingsHistory
from fallowmere.config import RunConfig
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import (
    FIXED_COHORT_FORMAT_VERSION,
    apply_fixed_cohort,
    apply_version_one_cohort,
    resolve_cohort,
)


def check_contribution_lists(
    records: Sequence[CommitRecord], settings: SettingsHistory, findings: Findings
) -> None:
    """Check that no round names a bank twice, or a contribution older than the staleness limit."""
    for record in records:
        for bank, count in Counter(entry.bank for entry in record.contributions).items():
            if count > 1:
                findings.add_violation(f"round {record.round} merged {count} contributions of {bank}")
        staleness_limit = settings.get_staleness_limit(record.round)
        for entry in record.contributions:
            if not 0 <= record.attempt - entry.attempt <= staleness_limit:
                findings.add_violation(
                    f"attempt {record.attempt} of round {record.round} merged a contribution of {entry.bank} "
                    f"from attempt {entry.attempt}; the staleness limit is {staleness_limit}"
                )


def check_quorum(
    records: Sequence[CommitRecord],
    leaders: LeaderEvidence,
    run: RunConfig,
    history: SettingsHistory,
    findings: Findings,
) -> None:
    """Check that every merged round has its quorum of banks' updates, and that no aborted attempt merged."""
    for record in records[1:]:
        settings = run.rounds
        configured_count = record.bank_count or history.get_bank_count(record.round, len(run.banks))
        if 1 in (records[0].format_version, record.format_version):
            settings = apply_version_one_cohort(settings, configured_count)
        elif records[0].format_version <= FIXED_COHORT_FORMAT_VERSION:
            settings = apply_fixed_cohort(settings, configured_count)
        quorum = settings.quorum or resolve_cohort(settings, configured_count)[1]
        findings.checked["merged rounds"] += 1
        if records[record.round - 1].layout.is_masked and record.is_skipped and not record.contributions:
            # Its sum was never read. `check_releases` covers a release that preceded the skip.
            continue
        # Records of version 1 list abstentions as contributions. Later sums cannot hold one.
        abstention_count = int(record.metrics.get("abstention_count", 0))
        bank_count = len({entry.bank for entry in record.contributions}) - abstention_count
        if bank_count < max(record.quorum, 1):
            findings.add_violation(
                f"round {record.round} merged {bank_count} banks; its quorum was {record.quorum}"
            )
        elif bank_count < quorum:
            description = f"committed under a lower quorum than the {quorum} of run.toml"
            if settings.quorum is None and not (record.bank_count or history.has_bank_count(record.round)):
                description += " (if banks were added later, audit a copy whose `banks` omits them)"
            findings.add_gap(description, f"round {record.round}", is_essential=True)
    for abort in leaders.aborts:
        findings.checked["aborted attempts"] += 1
        if abort.round < len(records) and records[abort.round].attempt <= abort.attempt:
            findings.add_violation(
                f"round {abort.round} was merged in attempt {records[abort.round].attempt}, "
                f"although attempt {abort.attempt} was aborted"
            )
