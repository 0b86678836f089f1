"""Masked rounds: the key holders released the masks of one sum, of at least the quorum, and it was merged."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from fallowmere.audit.event_logs import MasksReleased
from fallowmere.audit.report import Findings
from fallowmere.protocol.records import CommitRecord


def check_releases(
    records: Sequence[CommitRecord],
    releases: Iterable[MasksReleased],
    get_quorum: Callable[[int], int],
    at_most_once: Findings,
    quorum: Findings,
) -> None:
    """Check the `releases` of one run, also those of a round that was skipped or never committed."""
    releases_by_round = defaultdict(list)
    for release in releases:
        releases_by_round[release.round].append(release)
    for round_number, round_releases in releases_by_round.items():
        at_most_once.checked["released sums"] += 1
        _check_single_seal(round_number, round_releases, at_most_once)
        bank_count = min(release.bank_count for release in round_releases)
        if bank_count < (required_count := get_quorum(round_number)):
            quorum.add_violation(
                f"the masks of {bank_count} banks were released in round {round_number}; "
                f"its quorum was {required_count}"
            )
    for record in records[1:]:
        if records[record.round - 1].layout.is_masked:
            _check_merged_seal(record, releases_by_round.get(record.round, []), at_most_once)


def _check_single_seal(round_number: int, releases: list[MasksReleased], findings: Findings) -> None:
    seals_by_context = defaultdict(set)
    for release in releases:
        seals_by_context[release.context_digest].add(release.seal_digest)
    if (seal_count := max(map(len, seals_by_context.values()))) > 1:
        findings.add_violation(
            f"the masks of {seal_count} different sums were released in round {round_number}"
        )
    elif len(seals_by_context) > 1:
        # Each has its own uploads. The round before it must have been lost, which durability reports.
        description = "sums were released under two challenges, as after a restore or a forced recovery"
        findings.add_gap(description, f"round {round_number}", is_essential=True)


def _check_merged_seal(record: CommitRecord, releases: list[MasksReleased], findings: Findings) -> None:
    if not record.contributions:
        return
    bank_counts = {release.seal_digest: release.bank_count for release in releases}
    if record.seal is None:
        if not record.is_skipped:
            findings.add_violation(f"round {record.round} is masked, but was merged without a seal")
    elif not releases:
        findings.add_gap("no key holder's log has the release", f"round {record.round}")
    elif bank_counts.get(record.seal) != len(record.contributions):
        findings.add_violation(f"round {record.round} merged another sum than the one that was released")
