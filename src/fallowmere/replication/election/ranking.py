"""Decides which replica tries to lead. Pure, and only about liveness: the epoch fences a wrong choice.

A leader stays for as long as a majority reaches it, whatever etcd's own elections do, unless it hands over
to a much faster or a more central replica, or to one that the aggregators reach. A replica that alone has
lost contact with it cannot depose it.
"""

from collections.abc import Sequence
from typing import NamedTuple

from fallowmere.replication.reports import (
    AggregatorDistance,
    Phase,
    ProbeResult,
    ReplicaReport,
    Timings,
    get_majority,
)

# A timing counts as slow above its threshold, and only if it is this multiple of another replica's.
SLOW_THRESHOLDS = Timings(cpu=0.008, disk=0.05, transfer=0.05, round_trip=0.03)
SLOW_RATIOS = Timings(cpu=4, disk=4, transfer=5, round_trip=4)
# A passive disk time is the shorter of two writes, which understates a slow disk. A handover must be worth
# its cost, but choosing another claimant costs nothing, so the order of claims weighs it by this factor.
CLAIM_DISK_FACTOR = 2.0
# A replica is more central if its mean round trip to the others is shorter by this share and this time.
CENTRALITY_SHARE = 0.2
CENTRALITY_SECONDS = 0.008
WAKEUPS_PER_OPERATION = 20
HUNG_WRITE_SECONDS = 1.0
MAX_CANDIDATE_LAG_ROUNDS = 8
# A handover costs about this time, and a probe lasts about one round (journal/slow-leaders.md).
HANDOVER_COST_SECONDS = 0.3
# Over long links it costs more: the reports, the claim, the Raft leader's move and the repeated round.
HANDOVER_ROUND_TRIP_COUNT = 8
# One pause of the leader's process inflates one probe by any amount.
MIN_PROBE_COUNT = 2
# A member reports the term of its last applied entry, and its own elections may have raised that since.
TERM_CYCLE_STEP = 3

_JOINED_PHASES = (Phase.SERVING, Phase.STALLED, Phase.BLOCKED)


class Handover(NamedTuple):
    """The result of a probe that has found a better leader.

    Attributes:
        saved_seconds: How much faster `successor` was, or None if many round trips show that it is nearer.
    """

    successor: str
    reason: str
    saved_seconds: float | None = None


def find_leader(reports: Sequence[ReplicaReport]) -> str | None:
    """Return the name of the leading replica with the latest epoch."""
    leaders = [report for report in reports if report.is_leading]
    return max(leaders, key=lambda report: report.epoch).name if leaders else None


def can_lead(own: ReplicaReport, peers: Sequence[ReplicaReport], replica_count: int) -> bool:
    """Return whether `own` reaches enough replicas to have its writes acknowledged."""
    return len(select_serving(own, peers)) >= get_majority(replica_count)


def get_claim_rank(own: ReplicaReport, peers: Sequence[ReplicaReport], replica_count: int) -> int | None:
    """Return how many replicas may try to claim the next epoch before `own`, or None if it must not try."""
    serving = select_serving(own, peers)
    if own.sees_leader or sum(not report.sees_leader for report in serving) < get_majority(replica_count):
        return None

    return _sort_claimants(serving, [own, *peers]).index(own)


def get_candidate_rank(own: ReplicaReport, peers: Sequence[ReplicaReport], replica_count: int) -> int | None:
    """Return how many members may ask for Raft votes before that of `own`, or None if it must not ask."""
    reports, members = [own, *peers], select_members(own, peers)
    leaderless_count = sum(not report.sees_etcd_leader for report in reports)
    if own.sees_etcd_leader or not members or leaderless_count < get_majority(replica_count):
        return None
    # A write takes one round trip less if the leading replica has the Raft leader.
    ranked = sorted(
        _sort_claimants(members, reports),
        key=lambda item: (item.phase is not Phase.SERVING, not item.is_leading),
    )
    return ranked.index(own)


def choose_raft_term(own: ReplicaReport, peers: Sequence[ReplicaReport], names: Sequence[str]) -> int:
    """Return a term beyond all reported ones. No other of `names` can choose it, so no vote is split."""
    cycle = max(report.raft_term for report in (own, *peers)) // len(names) + TERM_CYCLE_STEP
    return cycle * len(names) + sorted(names).index(own.name)


def get_aggregator_distance(
    is_reached: bool, peers: Sequence[ReplicaReport], replica_count: int
) -> AggregatorDistance:
    """Return the distance of a replica that reaches `peers`. If `is_reached`, an aggregator reaches it."""
    if is_reached and len(peers) + 1 >= get_majority(replica_count):
        return AggregatorDistance.DIRECT
    has_direct_peer = any(peer.aggregator_distance is AggregatorDistance.DIRECT for peer in peers)
    return AggregatorDistance.INDIRECT if has_direct_peer else AggregatorDistance.UNKNOWN


def find_closer_replica(own: ReplicaReport, peers: Sequence[ReplicaReport]) -> str | None:
    """Return the serving replica that is closest to the aggregators, if it is closer than `own`."""
    closer = [
        item for item in select_serving(own, peers) if item.aggregator_distance < own.aggregator_distance
    ]
    closer.sort(key=lambda report: (report.aggregator_distance, report.resigned_epoch, report.name))
    return closer[0].name if closer else None


def choose_raft_leader(own: ReplicaReport, peers: Sequence[ReplicaReport]) -> str | None:
    """Return the replica to which `own` passes the Raft leadership: normally the leading one.

    A member serves only while it reaches the Raft leader, so that must stay within one link of a replica that
    the aggregators reach.
    """
    leader_name = find_leader(
        [item for item in select_serving(own, peers) if item.aggregator_distance <= own.aggregator_distance]
    )
    if leader_name is None and own.aggregator_distance is AggregatorDistance.UNKNOWN:
        return find_closer_replica(own, peers)
    return leader_name


def list_slower_parts(timings: Timings, other: Timings) -> list[str]:
    """Return the names of the `timings` that are slow, and much slower than in `other`."""
    # Queued data lengthens a leader's round trips, and would do so at any replica with an equally slow link.
    thresholds = _get_thresholds(other.round_trip)
    other = other._replace(round_trip=other.round_trip + other.transfer)
    parts = zip(Timings._fields, timings, other, thresholds, SLOW_RATIOS, strict=True)
    return [name for name, own, others, threshold, ratio in parts if own > max(threshold, ratio * others)]


def is_probe_due(own: ReplicaReport, peers: Sequence[ReplicaReport], accepted: Timings) -> bool:
    """Return whether a timing of the leader `own` is slow, and twice what the last probe `accepted`."""
    if not peers:
        return False
    timings = own.health.timings
    # Round trips are the same work at every replica, so only an unusual one needs a probe. One that may have
    # waited behind a round's transfer is judged by that.
    peer_seconds = min(peer.health.timings.round_trip for peer in peers)
    if timings.round_trip <= max(SLOW_RATIOS.round_trip * peer_seconds, timings.transfer):
        timings = timings._replace(round_trip=0.0)
    parts = zip(timings, accepted, _get_thresholds(peer_seconds), strict=True)
    return any(seconds > max(threshold, 2 * previous) for seconds, previous, threshold in parts)


def list_central_candidates(
    own: ReplicaReport, peers: Sequence[ReplicaReport], queueing_seconds: float = 0.0
) -> list[ReplicaReport]:
    """Return the stable replicas that are more central than the leader `own`, by over `queueing_seconds`."""
    serving = select_serving(own, peers)
    # While all round trips are far above their shortest, an earlier difference between those saves nothing.
    margin_seconds = max(queueing_seconds, CENTRALITY_SHARE * own.health.timings.round_trip)
    return [
        item for item in serving if item.is_stable and _is_more_central(item, own, serving, margin_seconds)
    ]


def choose_successor(
    own: ReplicaReport, probe: ProbeResult, peers: Sequence[ReplicaReport]
) -> Handover | None:
    """Return the handover that the `probe` of the leader `own` suggests, if any."""
    passive = own.health.timings
    # A probe competes with the leader's traffic, and a commit waits for other replicas. Both must be slow.
    # A late event loop inflates every other timing, and is judged by the processor's probe alone.
    late_seconds = max(passive.cpu - SLOW_THRESHOLDS.cpu, 0.0) * WAKEUPS_PER_OPERATION
    confirmed = Timings(*(min(pair) - late_seconds for pair in zip(passive, probe.timings, strict=True)))
    confirmed = confirmed._replace(cpu=probe.timings.cpu if late_seconds else 0.0)
    # On a slow link, every poll may wait behind the transfer of a round to each follower.
    transfer_seconds = max(passive.transfer, probe.timings.transfer) - late_seconds
    queueing_seconds = transfer_seconds * len(peers) if transfer_seconds > SLOW_THRESHOLDS.transfer else 0.0
    serving, central = select_serving(own, peers), list_central_candidates(own, peers, queueing_seconds)
    for report in sorted(serving[1:], key=lambda report: (count_more_central(report, serving), report.name)):
        result = report.probe_result
        if (
            result is None
            or result.request != probe.request
            or report.aggregator_distance > own.aggregator_distance
            or _is_ineligible(report, result, probe, serving)
        ):
            continue
        # The mirror's files can hang while the probe's file does not. A probe that hangs too is cut short.
        is_hung = passive.disk - late_seconds > HUNG_WRITE_SECONDS > result.timings.disk
        timings = confirmed._replace(disk=passive.disk) if is_hung else confirmed
        if parts := list_slower_parts(timings, result.timings):
            own_seconds, other_seconds = getattr(timings, parts[0]), getattr(result.timings, parts[0])
            reason = f"{parts[0]} takes {own_seconds:.3f} s here and {other_seconds:.3f} s there"
            saved_seconds = max(getattr(timings, part) - getattr(result.timings, part) for part in parts)
            return Handover(report.name, reason, saved_seconds)
        if report in central and not list_slower_parts(result.timings, probe.timings):
            return Handover(report.name, "its round trips to the other replicas are shorter")
    return None


def is_handover_confirmed(handovers: Sequence[Handover], round_trip_seconds: float = 0.0) -> bool:
    """Return whether the `handovers` of consecutive probes justify the last one.

    They do once the leader has lost as much time as a handover costs. The largest saving is capped at the
    second largest, so that one pause does not count.
    """
    if handovers[-1].saved_seconds is None:
        return True
    savings = sorted(handover.saved_seconds or 0.0 for handover in handovers)
    cost_seconds = max(HANDOVER_COST_SECONDS, HANDOVER_ROUND_TRIP_COUNT * round_trip_seconds)
    return len(savings) >= MIN_PROBE_COUNT and sum(savings[:-1]) + savings[-2] >= cost_seconds


def count_more_central(report: ReplicaReport, reports: Sequence[ReplicaReport]) -> int:
    """Return how many of `reports` have clearly shorter round trips to the rest than `report`."""
    return sum(_is_more_central(other, report, reports) for other in reports)


def select_serving(own: ReplicaReport, peers: Sequence[ReplicaReport]) -> list[ReplicaReport]:
    """Return `own` and the `peers` that serve in its generation, or nothing if `own` does not serve."""
    if own.phase is not Phase.SERVING:
        return []
    return [
        report
        for report in (own, *peers)
        if report.phase is Phase.SERVING
        and report.promised_generation == own.promised_generation
        and report.watermark.generation == own.watermark.generation
    ]


def select_members(own: ReplicaReport, peers: Sequence[ReplicaReport]) -> list[ReplicaReport]:
    """Return `own` and the `peers` whose members are in its generation, or nothing if its own is not."""
    if own.phase not in _JOINED_PHASES:
        return []
    return [
        report
        for report in (own, *peers)
        if report.phase in _JOINED_PHASES and report.promised_generation == own.promised_generation
    ]


def _get_thresholds(round_trip_seconds: float) -> Timings:
    """TCP's windows can delay a transfer by a round trip, however fast the link is."""
    return SLOW_THRESHOLDS._replace(transfer=max(SLOW_THRESHOLDS.transfer, round_trip_seconds))


def _sort_claimants(
    claimants: Sequence[ReplicaReport], reports: Sequence[ReplicaReport]
) -> list[ReplicaReport]:
    newest_round = max(report.head_round for report in claimants)

    def get_order(report: ReplicaReport) -> tuple[bool, int, int, bool, int, int, bool, str]:
        return (
            all(other.successor != report.name for other in reports),
            report.aggregator_distance,
            # Replicas that resign, for example because they cannot fetch the sums, take turns.
            report.resigned_epoch,
            # A replica that is too slow to keep up stages no write, and so has no timing that shows it.
            report.head_round < newest_round - MAX_CANDIDATE_LAG_ROUNDS,
            _count_faster(report, claimants, CLAIM_DISK_FACTOR),
            count_more_central(report, claimants),
            not report.is_etcd_leader,
            report.name,
        )

    return sorted(claimants, key=get_order)


def _is_ineligible(
    report: ReplicaReport, result: ProbeResult, leader_probe: ProbeResult, serving: Sequence[ReplicaReport]
) -> bool:
    is_lagging = report.head_round < leader_probe.request.round - MAX_CANDIDATE_LAG_ROUNDS
    # Two followers probe the same link. Only the time to receive a round shows which end is slow.
    is_slow = list_slower_parts(result.timings._replace(transfer=0.0), leader_probe.timings)
    has_just_resigned = report.resigned_epoch > 0 and not report.is_stable
    return is_lagging or has_just_resigned or bool(is_slow) or _count_faster(report, serving) > 0


def _count_faster(report: ReplicaReport, reports: Sequence[ReplicaReport], disk_factor: float = 1.0) -> int:
    timings = report.health.timings._replace(disk=disk_factor * report.health.timings.disk)
    return sum(bool(list_slower_parts(timings, other.health.timings)) for other in reports)


def _is_more_central(
    report: ReplicaReport, other: ReplicaReport, reports: Sequence[ReplicaReport], margin_seconds: float = 0.0
) -> bool:
    seconds, other_seconds = (_compute_mean_round_trip(item, reports) for item in (report, other))
    if seconds is None or other_seconds is None:
        return False
    return other_seconds - seconds > max(CENTRALITY_SHARE * other_seconds, CENTRALITY_SECONDS, margin_seconds)


def _compute_mean_round_trip(report: ReplicaReport, reports: Sequence[ReplicaReport]) -> float | None:
    """Return the mean over the replicas that any of `reports` has measured, unless `report` lacks one."""
    names = sorted({name for other in reports for name in other.health.round_trips} - {report.name})
    round_trips = report.health.round_trips
    if not names or not round_trips.keys() >= set(names):
        return None
    return sum(round_trips[name] for name in names) / len(names)
