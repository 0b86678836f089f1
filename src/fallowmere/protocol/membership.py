"""Which aggregators the leader uses, and where each bank is. Only progress depends on this, never safety."""

import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from fallowmere.protocol.messages import Candidate, CandidateChanges, Grant, Report, RunReport
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.serial_numbers import is_revoked

HEARTBEAT_SECONDS = 0.25
LIVENESS_TIMEOUT_SECONDS = 1.5
# A longer interval between two directives is a pause of the leader.
MIN_PAUSE_SECONDS = 1.4 * HEARTBEAT_SECONDS
# An aggregator is left out while it acknowledges directives this much later than another one does.
# It may also lag by the time that rounds take to their quorum, which replacing its banks would cost again.
MAX_LAG_SECONDS = 0.6
# In a larger consortium than this, that grows in proportion: an aggregator that serves thousands of
# handshakes or views lags too, and replacing its banks would overload the others (journal/handshakes.md).
BANKS_PER_MAX_LAG = 2000
MAX_LAG_FACTOR = 5.0
# It is suspended once that has lasted this long, plus this multiple of the lag that it had at first.
LAG_SUSPENSION_SECONDS = 2.0
LAG_SUSPENSION_FACTOR = 2.0
# Directives queue behind its banks' uploads. The time that those need on a link of 10 Mbit/s does not count.
MIN_LINK_BYTES_PER_SECOND = 1.25e6
# An aggregator is late in a round if it takes this factor and this margin more than the fastest one.
# The factor grows by 1 / sqrt(n) for the sampling error of the median of n banks.
LATENESS_FACTOR = 1.2
LATENESS_MARGIN_SECONDS = 0.08
# A peer with a smaller share of its grants is faster by load alone, so its time is scaled to the same load.
MIN_PEER_LOAD_RATIO = 0.6
# It is suspended after consecutive late rounds that reach all three of these totals.
LATE_ROUND_COUNT = 3
LATE_GRANT_COUNT = 8
LATE_SECONDS = 1.5
# The lengths of an aggregator's first, second and further suspensions.
SUSPENSIONS_SECONDS = (15.0, 60.0, 300.0)
# A suspension that begins this long after the previous one has ended counts as a first one.
SUSPENSION_RESET_SECONDS = 600.0


class Latency(NamedTuple):
    """How long an aggregator took in one round, in which it had `grant_count` grants.

    Attributes:
        hop_count: The transfers in which the view reached it. Each shares the link of a parent with that
            parent's own banks, so it can take as long as they do.
    """

    seconds: float
    grant_count: int
    hop_count: int = 1

    def is_later_than(self, peer: "Latency", total_count: int) -> bool:
        """Return whether `peer` would be faster even with its part of this aggregator's load.

        Args:
            total_count: The grants of all aggregators in the round.
        """
        if not (other_count := total_count - self.grant_count):
            return False
        factor = LATENESS_FACTOR + 1 / math.sqrt(min(self.grant_count, peer.grant_count))
        is_comparable = peer.grant_count >= MIN_PEER_LOAD_RATIO * self.grant_count
        load_factor = max(
            total_count / other_count, 1 if is_comparable else self.grant_count / peer.grant_count
        )
        factor *= max(self.hop_count / peer.hop_count, 1)
        return self.seconds > load_factor * (factor * peer.seconds + LATENESS_MARGIN_SECONDS)


@dataclass
class _Exclusion:
    """A period that is longer each time it starts."""

    cause: str | None = None
    ends_at: float = -math.inf
    start_count: int = 0

    def start(self, cause: str, now: float) -> None:
        self.cause = cause
        if now > self.ends_at + SUSPENSION_RESET_SECONDS:
            self.start_count = 0
        self.ends_at = now + SUSPENSIONS_SECONDS[min(self.start_count, len(SUSPENSIONS_SECONDS) - 1)]
        self.start_count += 1


class HeldContribution(NamedTuple):
    """A contribution and the aggregator that holds it."""

    aggregator: str
    contribution: Contribution


@dataclass
class RunView:
    """What the leader knows of one run at one aggregator process.

    Attributes:
        held: The contributions of `report` by bank.
        refusals: The reason of each connected bank that refuses the run.
    """

    report: RunReport
    held: dict[str, HeldContribution] = field(default_factory=dict)
    candidates: dict[str, Candidate] = field(default_factory=dict)
    refusals: dict[str, str] = field(default_factory=dict)
    candidate_version: int = 0

    def apply_report(self, aggregator: str, report: RunReport) -> None:
        """Take in a later `report` of the same instance. It usually only appends contributions."""
        known = self.report.contributions if self.held else ()
        if report.contributions[: len(known)] != known:
            self.held, known = {}, ()
        for contribution in report.contributions[len(known) :]:
            self.held[contribution.bank] = HeldContribution(aggregator, contribution)
        self.report, changes = report, report.candidate_changes
        if changes.base_version > self.candidate_version:
            return
        self.candidate_version = changes.version
        for bank, change in changes.candidates.items():
            self.refusals.pop(bank, None)
            if isinstance(change, Candidate):
                self.candidates[bank] = change
                continue
            self.candidates.pop(bank, None)
            if change is not None:
                self.refusals[bank] = change


_UNKNOWN_RUN = RunView(
    RunReport(
        instance=0,
        head_round=-1,
        head_state=None,
        candidate_changes=CandidateChanges(0, 0, {}),
        working_banks=frozenset(),
        contributions=(),
        serials={},
        batch=None,
    )
)


@dataclass
class Member:
    """What the leader knows of one aggregator process. Times are on the leader's clock.

    Attributes:
        serial: The serial number of its certificate.
        acknowledged_at: When the latest directive that it has followed was created.
        round_trip_seconds: The shortest time from a directive to its acknowledgement.
        recent_round_trip_seconds: The same, since its latest suspension for lag.
        latest_round_trip_seconds: The same, for the latest directive that it has acknowledged.
        lagging_since: When its present lag was noticed.
        lag_deadline: When it is suspended if it still lags.
        is_sending: Bytes of its next report have arrived, but not all.
        clock_offset: The leader's clock minus the aggregator's, plus the shortest delay of a report.
        query_sequences: For each open query, the ledger entry that must be durable before it is answered.
        late_until: The end of the latest attempt in which it was late.
    """

    name: str
    serial: int
    report: Report
    acknowledged_at: float
    live_until: float = -math.inf
    round_trip_seconds: float = LIVENESS_TIMEOUT_SECONDS
    recent_round_trip_seconds: float = LIVENESS_TIMEOUT_SECONDS
    latest_round_trip_seconds: float = 0.0
    lagging_since: float = math.inf
    lag_deadline: float = math.inf
    is_sending: bool = False
    clock_offset: float = math.inf
    runs: dict[str, RunView] = field(default_factory=dict)
    query_sequences: dict[int, int] = field(default_factory=dict)
    suspension: _Exclusion = field(default_factory=_Exclusion)
    relay_suspension: _Exclusion = field(default_factory=_Exclusion)
    late_rounds: list[tuple[float, int]] = field(default_factory=list)
    late_until: float = -math.inf

    def get_run(self, run: str) -> RunView:
        """Return what this aggregator holds of `run`, which is nothing if it has not reported the run."""
        return self.runs.get(run, _UNKNOWN_RUN)

    def get_connection_time(self, run: str, bank: str) -> float:
        """Return since when `bank` has been a candidate for `run` at this aggregator."""
        return self.runs[run].candidates[bank].connected_at + self.clock_offset


class Membership:
    """The aggregators that have reported to this leader."""

    def __init__(self, epoch: int) -> None:
        self.members: dict[str, Member] = {}
        self._epoch = epoch
        self._max_lag_seconds = MAX_LAG_SECONDS
        self._quorum_seconds = 0.0
        self._directive_at = math.inf
        # The latest interval in which the leader created no directive, although one was due.
        self._pause_start = self._pause_end = -math.inf

    def observe_bank_count(self, bank_count: int) -> None:
        """Note that a run has `bank_count` banks."""
        seconds = MAX_LAG_SECONDS * min(bank_count / BANKS_PER_MAX_LAG, MAX_LAG_FACTOR)
        self._max_lag_seconds = max(self._max_lag_seconds, seconds)

    def observe_quorum_times(self, quorum_seconds: Iterable[float]) -> None:
        """Note the typical time to the quorum of each run, which is 0 while it is unknown."""
        self._quorum_seconds = min(filter(None, quorum_seconds), default=0.0)

    def observe_directive(self, now: float) -> None:
        """Note that the leader creates a directive at `now`."""
        if now > self._directive_at + MIN_PAUSE_SECONDS:
            self._pause_start, self._pause_end = self._directive_at, now
        self._directive_at = now

    def receive_report(self, aggregator: str, serial: int, report: Report, now: float) -> Member | None:
        """Apply `report` and return its sender, or `None` if a later report has overtaken it."""
        member = self.members.get(aggregator)
        if member is None or member.report.incarnation != report.incarnation:
            member = self.members[aggregator] = Member(aggregator, serial, report, acknowledged_at=now)
        elif report.number <= member.report.number:
            return None
        member.serial, member.report, member.live_until = serial, report, now + LIVENESS_TIMEOUT_SECONDS
        member.is_sending = False
        member.clock_offset = min(member.clock_offset, now - report.clock)
        if report.epoch == self._epoch:
            seconds = now - report.leader_clock
            if report.leader_clock != member.acknowledged_at:
                member.acknowledged_at, member.latest_round_trip_seconds = report.leader_clock, seconds
            member.round_trip_seconds = min(member.round_trip_seconds, seconds)
            member.recent_round_trip_seconds = min(member.recent_round_trip_seconds, seconds)
        previous_views, member.runs = member.runs, {}
        for run, part in report.runs.items():
            view = previous_views.get(run)
            member.runs[run] = view if view and view.report.instance == part.instance else RunView(part)
            member.runs[run].apply_report(aggregator, part)
        return member

    def receive_partial_report(self, aggregator: str, now: float) -> None:
        """Treat `aggregator` as live, because bytes of a report have arrived."""
        if member := self.members.get(aggregator):
            member.live_until, member.is_sending = now + LIVENESS_TIMEOUT_SECONDS, True

    def mark_down(self, aggregator: str) -> None:
        """Treat `aggregator` as down until its next report."""
        if member := self.members.get(aggregator):
            member.live_until = -math.inf

    def remove_revoked(self, serials: frozenset[int]) -> None:
        """Forget the aggregators whose certificates `serials` covers."""
        self.members = {
            name: member
            for name, member in self.members.items()
            if not is_revoked(name, member.serial, serials)
        }

    def get_suspension(self, member: Member, now: float) -> str | None:
        """Return why `member` is suspended. No suspension applies while all live aggregators have one."""
        if now >= member.suspension.ends_at:
            return None
        has_alternative = any(now >= other.suspension.ends_at for other in self._iterate_live_members(now))
        return member.suspension.cause if has_alternative else None

    def end_suspensions(self, now: float) -> None:
        """Use all suspended aggregators again."""
        for member in self.members.values():
            member.suspension.ends_at = min(member.suspension.ends_at, now)

    def get_usable_members(self, now: float) -> dict[str, Member]:
        """Return the aggregators that report, keep up with the directives and are not suspended."""
        members = self._list_unsuspended_members(now)
        latest = max((member.acknowledged_at for member in members), default=now)
        max_lag_seconds = max(self._max_lag_seconds, self._quorum_seconds)
        return {
            member.name: member
            for member in members
            if self._get_acknowledged_time(member) + member.recent_round_trip_seconds + max_lag_seconds
            >= latest
        }

    def record_lags(self, open_grants: Iterable[Grant], now: float) -> list[str]:
        """Return the aggregators that have lagged for so long that their banks must move.

        Their round trips are measured anew, so that they are used again if the banks cannot move.
        """
        usable_names = self.get_usable_members(now).keys()
        lagging_names = {member.name for member in self._list_unsuspended_members(now)} - usable_names
        overdue_names = []
        for name, member in self.members.items():
            if name not in lagging_names:
                member.lag_deadline = math.inf
            elif member.lag_deadline == math.inf:
                # Until now the others lagged too, as when all of them push sums over slow links.
                lag_seconds = now - member.acknowledged_at
                member.lagging_since = now
                member.lag_deadline = now + LAG_SUSPENSION_SECONDS + LAG_SUSPENSION_FACTOR * lag_seconds
            elif now < member.lagging_since + _get_upload_timeout(member, open_grants):
                drain_seconds = compute_timeout(LAG_SUSPENSION_SECONDS, member.latest_round_trip_seconds)
                member.lag_deadline = max(member.lag_deadline, now + drain_seconds)
            elif now >= member.lag_deadline:
                member.lag_deadline = member.recent_round_trip_seconds = math.inf
                overdue_names.append(name)
        return overdue_names

    def record_latencies(self, latencies: Mapping[str, Latency], started_at: float, now: float) -> list[str]:
        """Compare the aggregators in the attempt since `started_at`, and return those to be suspended.

        Attempts of concurrent runs that overlap in time show the same delay, so only the first one counts.
        """
        members = [self.members[name] for name in latencies if name in self.members]
        # Distance is no fault, so the shortest round trip does not count.
        net_latencies = [
            latencies[member.name]._replace(
                seconds=max(latencies[member.name].seconds - member.round_trip_seconds, 0)
            )
            for member in members
        ]
        late_names, total_count = [], sum(latency.grant_count for latency in net_latencies)
        for member, latency in zip(members, net_latencies, strict=True):
            if not any(latency.is_later_than(peer, total_count) for peer in net_latencies):
                member.late_rounds.clear()
                continue
            if started_at < max(member.late_until, member.suspension.ends_at):
                continue
            member.late_until = now
            member.late_rounds.append((started_at, latencies[member.name].grant_count))
            if (
                len(member.late_rounds) >= LATE_ROUND_COUNT
                and sum(grant_count for _, grant_count in member.late_rounds) >= LATE_GRANT_COUNT
                and now - member.late_rounds[0][0] >= LATE_SECONDS
            ):
                member.late_rounds.clear()
                late_names.append(member.name)
        return late_names

    def _get_acknowledged_time(self, member: Member) -> float:
        """Return `acknowledged_at`, without a later pause in which there was nothing to acknowledge."""
        is_earlier = member.acknowledged_at <= self._pause_start
        return member.acknowledged_at + (self._pause_end - self._pause_start if is_earlier else 0.0)

    def _list_unsuspended_members(self, now: float) -> list[Member]:
        return [member for member in self._iterate_live_members(now) if not self.get_suspension(member, now)]

    def _iterate_live_members(self, now: float) -> Iterator[Member]:
        return (
            member
            for member in self.members.values()
            if now < member.live_until and not member.report.failure
        )


def _get_upload_timeout(member: Member, open_grants: Iterable[Grant]) -> float:
    """Return for how long the uploads under the `open_grants` of `member` may fill its link."""
    incarnation = member.report.incarnation
    byte_count = sum(grant.reserved_bytes for grant in open_grants if grant.incarnation == incarnation)
    return compute_timeout(0.0, byte_count / MIN_LINK_BYTES_PER_SECOND)
