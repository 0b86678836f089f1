"""Decides whether and how a replica may start its etcd member. Pure: reports in, a decision out.

A write is acknowledged once a majority has fsynced it. A replica that has restarted cannot know whether its
disk was wiped or rolled back meanwhile, so its report is not trusted until it has caught up. As long as only
a minority loses data, a *recovery quorum* still includes an intact copy of every acknowledged write and
of every promise: a majority, plus one replica for each untrusted report, up to all replicas.
A restarted replica counts as trusted if its witness vouches for its disk and its peers confirm the witness.
A disk that is known to be damaged, or to hold another history than a majority, counts as a wiped one.
"""

from collections.abc import Sequence, Set
from itertools import combinations, permutations

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.plurals import format_count
from fallowmere.replication.election.ranking import count_more_central
from fallowmere.replication.log.divergence import (
    are_different_runs,
    has_new_override,
    have_diverged,
    lacks_rounds,
    list_foreign_names,
)
from fallowmere.replication.reports import (
    PeerIncarnation,
    Phase,
    ReplicaReport,
    Watermark,
    get_majority,
)

_BACKUP_ADVICE = (
    "restore a backup that has all files of one moment, including mirror.sqlite-wal, into an empty directory"
)


class Wait(Struct, frozen=True):
    """Start nothing, and leave a running member alone unless `stops_member`.

    Attributes:
        seed_name: The replica that should start the next generation now, if that is the reason.
    """

    reason: str
    seed_name: str | None = None
    stops_member: bool = False


class Join(Struct, frozen=True):
    """Join `generation` as a new member, through the members of `serving_names`."""

    generation: int
    serving_names: tuple[str, ...]


class Seed(Struct, frozen=True):
    """Start `generation` from this replica's copy of the data, if `confirm_seed` agrees.

    Attributes:
        skipped_names: The replicas that count as unreachable if their disks are newer.
    """

    generation: int
    skipped_names: Set[str] = frozenset()


Decision = Wait | Join | Seed


def decide_start(
    own: ReplicaReport,
    peers: Sequence[ReplicaReport],
    names: Sequence[str],
    skipped_names: Set[str] = frozenset(),
) -> Decision:
    """Return what the replica `own` does next.

    Args:
        peers: The reports of the other reachable replicas, all received since this process started.
        names: All configured replicas.
        skipped_names: The peers that were chosen to start a generation, and did not.
    """
    foreign_names = list_foreign_names([own, *peers], len(names))
    # The history that a majority continues decides, and not another foreign disk.
    deciding = [report for report in (own, *peers) if report.name not in foreign_names]
    if len(deciding) < get_majority(len(names)):
        deciding = [own, *peers]
    waits = {
        report.name: _check_foreign_disk(report, deciding)
        for report in (own, *peers)
        if report.name in foreign_names
    }
    if wait := waits.get(own.name):
        return wait
    own, *peers = reports = _discount_disks([own, *peers], foreign_names, len(names))
    # A foreign disk that will not join is no reason to end a generation.
    generation = max(report.promised_generation for report in reports if not waits.get(report.name))
    phases = {report.name: report.phase for report in reports if report.promised_generation == generation}
    if phases.get(own.name) is Phase.SERVING:
        return Wait("the member is serving")
    if wait := check_recovery_quorum(own, peers, names):
        return wait
    if serving_names := tuple(name for name, phase in phases.items() if phase is Phase.SERVING):
        if own.phase is Phase.BLOCKED and own.promised_generation == generation:
            return Wait(f"waiting for the latest round from {', '.join(serving_names)}")
        serving = [item for item in reports if item.name in serving_names and own.name not in foreign_names]
        return _check_divergence(own, serving) or Join(generation, serving_names)
    if Phase.SEEDING in phases.values():
        return Wait(f"generation {generation} is starting")
    for peer in peers:
        is_unseen = peer.followed_name is not None and all(
            item.name != peer.followed_name for item in reports
        )
        if is_unseen and peer.name in phases and peer.name not in foreign_names:
            return Wait(
                f"{peer.followed_name} is unreachable, and runs generation {generation} with {peer.name}"
            )
    if wait := _check_disks(reports, names):
        return wait
    # The seed serves first and hosts the first Raft leader, so among equals it is the one that should lead.
    # An older etcd cannot join it, which comes first.
    ranked = sorted(
        reports, key=lambda item: (item.etcd_version, count_more_central(item, reports), item.name)
    )
    candidates = [report for report in ranked if report.name not in skipped_names]
    newest = max(candidates, key=lambda report: report.position)
    if wait := _check_seed_history(newest, reports, foreign_names):
        return wait
    if newest.name != own.name:
        return Wait(f"{newest.name} has the newest data and starts the next generation", newest.name)
    # No two replicas can choose the same number.
    cycle = max(report.promised_generation for report in reports) // len(names) + 1
    seed = Seed(cycle * len(names) + sorted(names).index(own.name), frozenset(skipped_names))
    return check_recovery_quorum(own, _omit_skipped(seed, own, peers), names) or seed


def confirm_seed(
    seed: Seed, own: ReplicaReport, peers: Sequence[ReplicaReport], names: Sequence[str]
) -> Seed | Wait:
    """Return `seed` if no earlier generation can acknowledge another write, and `own` has all their writes.

    `peers` must be requested after the last promise arrived. A replica that forgets its promise after that
    learns of the generation from its own recovery quorum.
    """
    if own.promised_generation != seed.generation:
        return Wait(f"generation {own.promised_generation} supersedes generation {seed.generation}")
    foreign_names = list_foreign_names([own, *peers], len(names))
    if own.name in foreign_names:
        return Wait("a majority has another history")
    own, *peers = _discount_disks([own, *peers], foreign_names, len(names))
    if wait := _check_seed_history(own, [own, *peers], foreign_names):
        return wait
    promised = [
        peer for peer in _omit_skipped(seed, own, peers) if peer.promised_generation == seed.generation
    ]
    if any(report.position > own.position for report in promised):
        return Wait("another replica has newer data")
    return check_recovery_quorum(own, promised, names) or seed


def is_overridden(reports: Sequence[ReplicaReport], names: Sequence[str]) -> bool:
    """Return whether a generation that is seeded with `reports` relies on the operator's override."""
    foreign_names = list_foreign_names(reports, len(names))
    return any(report.is_forced and report.name not in foreign_names for report in reports)


def is_continuous(reports: Sequence[ReplicaReport], names: Sequence[str]) -> bool:
    """Return whether a generation from `reports` has every acknowledged write, whatever was restored.

    A restore of all disks looks like a reboot of all machines, so only running or witnessed replicas count.
    """
    reports = _discount_disks(reports, list_foreign_names(reports, len(names)), len(names))
    current_count = sum(_has_current_disk(report, reports, len(names)) for report in reports)
    return current_count >= get_majority(len(names)) and not any(report.is_forced for report in reports)


def check_recovery_quorum(
    own: ReplicaReport, peers: Sequence[ReplicaReport], names: Sequence[str]
) -> Wait | None:
    """Return why `own` and `peers` are no recovery quorum, or None if they are one."""
    # A quorum must know of this process before it acknowledges anything: that refutes older witnesses.
    informed = [peer for peer in peers if own.is_trusted or _get_peer_incarnation(peer, own) is not None]
    return _check_quorum([own, *informed], names)


def is_file_quorum(reports: Sequence[ReplicaReport], replica_count: int) -> bool:
    """Return whether one of `reports` has each committed record and blob. A witness covers neither."""
    untrusted_count = sum(not report.is_trusted for report in reports)
    return len(reports) >= min(get_majority(replica_count) + untrusted_count, replica_count)


def _get_peer_incarnation(observer: ReplicaReport, report: ReplicaReport) -> PeerIncarnation | None:
    observed = observer.lineage.peers.get(report.name)
    return observed if observed and observed.incarnation == report.lineage.incarnation else None


def _has_current_disk(report: ReplicaReport, reports: Sequence[ReplicaReport], replica_count: int) -> bool:
    """Return whether `report` is trusted, or has a witness and has run on no other machine since."""
    if report.is_trusted or not report.lineage.predecessors:
        return report.is_trusted
    confirming = [other for other in reports if _confirms_process(other, report)]
    witnessed_count = sum(bool(other.lineage.predecessors) for other in confirming if not other.is_trusted)
    # If this witness is outdated, so may be those of the rest of a minority, which would confirm it.
    minority = get_majority(replica_count) - 1
    if sum(other.is_trusted for other in confirming) + max(witnessed_count - minority + 1, 0) >= minority:
        return True
    return any(_are_mutually_confirmed([report, *others]) for others in combinations(confirming, minority))


def _confirms_process(observer: ReplicaReport, report: ReplicaReport) -> bool:
    return (observed := _get_peer_incarnation(observer, report)) is not None and observed.is_current


def _are_mutually_confirmed(majority: Sequence[ReplicaReport]) -> bool:
    """Return whether one of `majority` is trusted, and each other has a witness that all the rest confirm.

    The first of them to run on another machine would have been seen there by one of the rest.
    """
    return any(report.is_trusted for report in majority) and all(
        report.is_trusted or (report.lineage.predecessors and _confirms_process(observer, report))
        for observer, report in permutations(majority, 2)
    )


def _omit_skipped(seed: Seed, own: ReplicaReport, peers: Sequence[ReplicaReport]) -> list[ReplicaReport]:
    return [peer for peer in peers if peer.name not in seed.skipped_names or peer.position <= own.position]


def _discount_disks(
    reports: Sequence[ReplicaReport], foreign_names: Sequence[str], replica_count: int
) -> list[ReplicaReport]:
    """Return `reports`, with each foreign or damaged disk as a wiped one that has kept its promise."""
    # Another seed would need the same data if that belongs to a logged round.
    damaged_names = {
        report.name
        for report in reports
        if report.is_damaged
        and any(_has_round(other, report.head_round) for other in reports if other is not report)
    }
    empty_names = {item.name for item in reports if not item.watermark.generation and not item.is_trusted}
    if len({*foreign_names, *damaged_names, *empty_names}) >= get_majority(replica_count):
        damaged_names = set()
    return [
        replace(
            report,
            phase=Phase.WAITING,
            is_trusted=report.is_forced and report.name not in foreign_names,
            lineage=replace(report.lineage, predecessors=()),
            watermark=Watermark(),
            has_staged_write=False,
            summary=None,
        )
        if report.name in (*foreign_names, *damaged_names)
        else report
        for report in reports
    ]


def _has_round(report: ReplicaReport, round_number: int) -> bool:
    return report.summary is None or report.summary.head.round >= round_number


def _check_foreign_disk(own: ReplicaReport, reports: Sequence[ReplicaReport]) -> Wait | None:
    """Return why `own`, whose history a majority does not have, must keep it."""
    for peer in reports:
        if peer is own or not (have_diverged(own, peer) and lacks_rounds(peer, own)):
            continue
        if are_different_runs(own, peer):
            return _describe_divergence(own, peer)
        if not own.is_forced and not (
            own.summary and peer.summary and has_new_override(peer.summary.ancestry, own.summary)
        ):
            return Wait(
                f"this replica's rounds up to {own.head_round} are from a history that a majority has "
                "abandoned; move its state directory away, or abandon its rounds with --force-recovery",
                stops_member=True,
            )
    return None


def _check_divergence(report: ReplicaReport, reports: Sequence[ReplicaReport]) -> Wait | None:
    others = (other for other in reports if other is not report and have_diverged(report, other))
    return next((replace(_describe_divergence(report, other), stops_member=False) for other in others), None)


def _describe_divergence(first: ReplicaReport, second: ReplicaReport) -> Wait:
    if are_different_runs(first, second):
        descriptions = ", ".join(
            sorted(f"{item.name}: {(item.origin or '')[:8]}" for item in (first, second))
        )
        reason = f"the state directories belong to different runs ({descriptions}); empty the foreign one"
    else:
        descriptions = ", ".join(sorted(f"{item.name}: round {item.head_round}" for item in (first, second)))
        reason = (
            f"the state directories have different histories ({descriptions}); move the abandoned one away"
        )
    return Wait(reason, stops_member=True)


def _check_seed_history(
    seed: ReplicaReport, reports: Sequence[ReplicaReport], foreign_names: Sequence[str]
) -> Wait | None:
    """Return why a generation from the disk of `seed` would lack something that `reports` have committed."""
    reports = [report for report in reports if report.name not in foreign_names]
    if wait := _check_divergence(seed, reports):
        return wait
    for report in reports:
        round_number = report.head_round
        if report.summary and (report.is_forced or report.summary.is_log_ahead):
            round_number = min(round_number, report.summary.head.round)
        if seed.summary and seed.summary.head.round < round_number:
            return Wait(
                f"{report.name} has committed round {round_number}, but the newest usable mirror, of "
                f"{seed.name}, ends at round {seed.summary.head.round}; {_BACKUP_ADVICE}"
            )
    return None


def _check_quorum(reports: Sequence[ReplicaReport], names: Sequence[str]) -> Wait | None:
    untrusted_count = sum(not _has_current_disk(report, reports, len(names)) for report in reports)
    required_count = min(get_majority(len(names)) + untrusted_count, len(names))
    if not any(report.watermark.generation for report in reports):
        # Only all replicas together can tell a first start from wiped disks.
        required_count = len(names)
    if len(reports) >= required_count:
        return None
    missing_names = sorted(set(names) - {report.name for report in reports})
    return Wait(
        f"{format_count(len(reports), 'replica')} reachable, {required_count} required to rule out "
        f"a rolled-back disk; waiting for {', '.join(missing_names)}"
    )


def _check_disks(reports: Sequence[ReplicaReport], names: Sequence[str]) -> Wait | None:
    if not any(report.watermark.generation for report in reports):
        if any(report.head_round >= 0 for report in reports):
            return Wait(f"rounds were committed, but no replica has an intact mirror; {_BACKUP_ADVICE}")
        return None
    empty_names = sorted(
        report.name for report in reports if not report.promised_generation and not report.is_trusted
    )
    if len(empty_names) >= get_majority(len(names)):
        return Wait(
            f"the disks of {', '.join(empty_names)} are empty, so committed rounds may be lost; "
            "restore them, or accept the loss by starting those replicas with --force-recovery"
        )
    return None
