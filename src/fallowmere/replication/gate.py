"""Decides whether and how a replica may start its etcd member. Pure: reports in, a decision out.

A write is acknowledged once a majority has fsynced it. A replica that has restarted cannot know whether its
disk was wiped or rolled back meanwhile, so its report is not trusted until it has caught up. As long as only
a minority loses data, a *recovery quorum* still includes an intact copy of every acknowledged write and
of every promise: a majority, plus one replica for each untrusted report, up to all replicas.
A restarted replica counts as trusted if its witness vouches for its disk and its peers confirm the witness.
"""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.plurals import format_count
from fallowmere.replication.election import count_more_central
from fallowmere.replication.reports import Lineage, PeerIncarnation, Phase, ReplicaReport, get_majority


class Wait(Struct, frozen=True):
    """Start nothing, and leave a running member alone."""

    reason: str


class Join(Struct, frozen=True):
    """Join `generation` as a new member, through the members of `serving_names`."""

    generation: int
    serving_names: tuple[str, ...]


class Seed(Struct, frozen=True):
    """Start `generation` from this replica's copy of the data, if `confirm_seed` agrees."""

    generation: int


Decision = Wait | Join | Seed


def decide_start(own: ReplicaReport, peers: Sequence[ReplicaReport], names: Sequence[str]) -> Decision:
    """Return what the replica `own` does next.

    Args:
        peers: The reports of the other reachable replicas, all received since this process started.
        names: All configured replicas.
    """
    reports = [own, *peers]
    if wait := _check_origins(reports):
        return wait
    generation = max(report.promised_generation for report in reports)
    phases = {report.name: report.phase for report in reports if report.promised_generation == generation}
    if phases.get(own.name) is Phase.SERVING:
        return Wait("the member is serving")
    if wait := check_recovery_quorum(own, peers, names):
        return wait
    if serving_names := tuple(name for name, phase in phases.items() if phase is Phase.SERVING):
        if own.phase is Phase.BLOCKED and own.promised_generation == generation:
            return Wait(f"waiting for the latest round from {', '.join(serving_names)}")
        return Join(generation, serving_names)
    if Phase.SEEDING in phases.values():
        return Wait(f"generation {generation} is starting")
    if wait := _check_disks(reports, names):
        return wait
    # The seed serves first and hosts the first Raft leader, so among equals it is the one that should lead.
    ranked = sorted(reports, key=lambda report: (count_more_central(report, reports), report.name))
    newest = max(ranked, key=lambda report: report.position)
    if newest.name != own.name:
        return Wait(f"{newest.name} has the newest data and starts the next generation")
    # No two replicas can choose the same number.
    return Seed((generation // len(names) + 1) * len(names) + sorted(names).index(own.name))


def confirm_seed(
    seed: Seed, own: ReplicaReport, peers: Sequence[ReplicaReport], names: Sequence[str]
) -> Seed | Wait:
    """Return `seed` if no earlier generation can acknowledge another write, and `own` has all their writes.

    `peers` must be requested after the last promise arrived. A replica that forgets its promise after that
    learns of the generation from its own recovery quorum.
    """
    if own.promised_generation != seed.generation:
        return Wait(f"generation {own.promised_generation} supersedes generation {seed.generation}")
    promised = [peer for peer in peers if peer.promised_generation == seed.generation]
    if any(report.position > own.position for report in promised):
        return Wait("another replica has newer data")
    return check_recovery_quorum(own, promised, names) or seed


def check_recovery_quorum(
    own: ReplicaReport, peers: Sequence[ReplicaReport], names: Sequence[str]
) -> Wait | None:
    """Return why `own` and `peers` are no recovery quorum, or None if they are one."""
    # A quorum must know of this process before it acknowledges anything: that refutes older witnesses.
    informed = [peer for peer in peers if own.is_trusted or _get_peer_incarnation(peer, own) is not None]
    return _check_quorum([own, *informed], names)


def observe_peer(lineage: Lineage, report: ReplicaReport) -> Lineage:
    """Return a replica's `lineage` after it has received a peer's `report`."""
    incarnation, previous = report.lineage.incarnation, lineage.peers.get(report.name)
    predecessors = report.lineage.predecessors
    # The last predecessor had caught up, even if it stopped before this replica could see that.
    is_continued = previous is not None and previous.incarnation in (
        (incarnation, *predecessors) if previous.is_current else predecessors[-1:]
    )
    observed = PeerIncarnation(incarnation, report.is_trusted or is_continued)
    return replace(lineage, peers={**lineage.peers, report.name: observed})


def _get_peer_incarnation(observer: ReplicaReport, report: ReplicaReport) -> PeerIncarnation | None:
    observed = observer.lineage.peers.get(report.name)
    return observed if observed and observed.incarnation == report.lineage.incarnation else None


def _has_current_disk(report: ReplicaReport, reports: Sequence[ReplicaReport], replica_count: int) -> bool:
    """Return whether `report` is trusted, or has a witness and has run on no other machine since."""
    if report.is_trusted or not report.lineage.predecessors:
        return report.is_trusted
    confirming = [
        other for other in reports if (item := _get_peer_incarnation(other, report)) and item.is_current
    ]
    witnessed_count = sum(bool(other.lineage.predecessors) for other in confirming if not other.is_trusted)
    # If this witness is outdated, so may be those of the rest of a minority, which would confirm it.
    minority = get_majority(replica_count) - 1
    return sum(other.is_trusted for other in confirming) + max(witnessed_count - minority + 1, 0) >= minority


def _check_origins(reports: Sequence[ReplicaReport]) -> Wait | None:
    origins = {report.name: report.origin for report in reports if report.origin is not None}
    if len(set(origins.values())) <= 1:
        return None
    descriptions = ", ".join(f"{name}: {origin[:8]}" for name, origin in sorted(origins.items()))
    return Wait(f"the state directories belong to different runs ({descriptions}); empty the foreign one")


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
            return Wait("rounds were committed, but no replica has an intact mirror; restore a backup")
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
