"""Detects disks whose histories have diverged. Pure.

Watermarks order the disks of one history. A restore of all replicas, an override or another run starts a
second history that reuses the same numbers. Disks are therefore also compared by the two things that every
later disk of one history includes: acknowledged rounds, and generations that had a leader.
"""

from collections.abc import Sequence

from fallowmere.replication.reports import Ancestor, MirrorSummary, ReplicaReport, get_majority

MAX_ANCESTOR_COUNT = 32


def extend_ancestry(ancestry: Sequence[Ancestor], ancestor: Ancestor) -> tuple[Ancestor, ...]:
    """Return the ancestry of the generation `ancestor`, which is seeded from a disk with `ancestry`."""
    return (*ancestry, ancestor)[-MAX_ANCESTOR_COUNT:]


def lacks_led_generation(ancestry: Sequence[Ancestor], other: MirrorSummary) -> bool:
    """Return whether `ancestry` provably lacks the latest generation of `other` that had a leader."""
    ancestor = other.led_generation
    if ancestor is None or ancestor in ancestry:
        return False
    return len(ancestry) < MAX_ANCESTOR_COUNT or ancestry[0].generation < ancestor.generation


def has_new_override(ancestry: Sequence[Ancestor], other: MirrorSummary) -> bool:
    """Return whether `ancestry` has a forced generation that `other` does not descend from."""
    return any(ancestor.is_forced and ancestor not in other.ancestry for ancestor in ancestry)


def are_different_runs(first: ReplicaReport, second: ReplicaReport) -> bool:
    """Return whether both disks have a round 0, and not the same one."""
    return None not in (first.origin, second.origin) and first.origin != second.origin


def lacks_rounds(report: ReplicaReport, other: ReplicaReport) -> bool:
    """Return whether the disk of `report` lacks a round that the mirror of `other` shows as acknowledged."""
    if are_different_runs(report, other) or other.name in report.forked_names:
        return True
    if report.name in other.forked_names:
        return True
    if report.summary is None or other.summary is None:
        return False
    head, other_head = report.summary.head, other.summary.head
    # A leader builds only on acknowledged rounds.
    if other.verified_head != other_head:
        return head.round < other_head.round - 1
    return head.round <= other_head.round and head != other_head


def have_diverged(first: ReplicaReport, second: ReplicaReport) -> bool:
    """Return whether the newer of two disks lacks something that the older one has seen acknowledged."""
    older, newer = sorted((first, second), key=lambda report: report.position)
    if lacks_rounds(newer, older):
        return True
    return any(
        report.summary is not None
        and other.summary is not None
        and (ancestor := other.summary.led_generation) is not None
        and report.watermark.generation >= ancestor.generation
        and lacks_led_generation(report.summary.ancestry, other.summary)
        for report, other in ((newer, older), (older, newer))
    )


def list_foreign_names(reports: Sequence[ReplicaReport], replica_count: int) -> list[str]:
    """Return the replicas whose history has diverged from that of a majority."""
    majority = get_majority(replica_count)
    return [report.name for report in reports if len(_list_opponents(report, reports)) >= majority]


def _list_opponents(report: ReplicaReport, reports: Sequence[ReplicaReport]) -> set[str]:
    """Return the replicas that have another history than `report`, or have promised to continue one.

    Until a forced generation has been joined, only its seed has it. The others have only promised it.
    """
    diverged = [other for other in reports if other is not report and have_diverged(report, other)]
    return {other.name for other in diverged} | {
        follower.name
        for seed in diverged
        if _overrides(seed, report) and not _overrides(report, seed)
        for follower in reports
        if follower.promised_generation == seed.promised_generation and not have_diverged(follower, seed)
    }


def _overrides(report: ReplicaReport, other: ReplicaReport) -> bool:
    return bool(report.summary and other.summary and has_new_override(report.summary.ancestry, other.summary))
