"""Promises 2 and 4, as far as the commit records show them."""

from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from fallowmere.audit.leaders import LeaderEvidence
from fallowmere.audit.report import Findings
from fallowmere.audit.settings_history import SettingsHistory
from fallowmere.config import RunConfig
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import resolve_cohort

# The default cohort size of the release that wrote records of version 1.
_VERSION_1_COHORT_SIZE = 30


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
    records: Sequence[CommitRecord], leaders: LeaderEvidence, run: RunConfig, findings: Findings
) -> None:
    """Check that every merged round has its quorum of banks' updates, and that no aborted attempt merged."""
    earlier_size = run.rounds.cohort_size or max(_VERSION_1_COHORT_SIZE, run.rounds.quorum or 0)
    for record in records[1:]:
        settings = replace(run.rounds, cohort_size=earlier_size) if record.format_version == 1 else run.rounds
        _, quorum = resolve_cohort(settings, len(run.banks))
        findings.checked["merged rounds"] += 1
        # Records of version 1 list abstentions as contributions. Later sums cannot hold one.
        abstention_count = int(record.metrics.get("abstention_count", 0))
        bank_count = len({entry.bank for entry in record.contributions}) - abstention_count
        if bank_count < max(record.quorum, 1):
            findings.add_violation(
                f"round {record.round} merged {bank_count} banks; its quorum was {record.quorum}"
            )
        elif bank_count < quorum:
            findings.add_gap(
                f"committed under a lower quorum than the {quorum} of run.toml",
                f"round {record.round}",
                is_essential=True,
            )
    for abort in leaders.aborts:
        findings.checked["aborted attempts"] += 1
        if abort.round < len(records) and records[abort.round].attempt <= abort.attempt:
            findings.add_violation(
                f"round {abort.round} was merged in attempt {records[abort.round].attempt}, "
                f"although attempt {abort.attempt} was aborted"
            )
