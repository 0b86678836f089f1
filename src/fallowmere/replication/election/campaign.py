"""Claims, hands over and gives up the leadership, as `ranking.py` decides."""

import asyncio
import secrets
from collections.abc import Callable
from contextlib import suppress

from fallowmere.concurrency import Signal, get_loop_time, open_task_group
from fallowmere.events import log_event
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.replication.election.raft_monitor import RaftMonitor
from fallowmere.replication.election.ranking import (
    Handover,
    can_lead,
    choose_successor,
    count_more_central,
    find_closer_replica,
    get_aggregator_distance,
    get_claim_rank,
    is_handover_confirmed,
    is_probe_due,
    list_central_candidates,
    select_serving,
)
from fallowmere.replication.health import LEADER_TRIAL_TIMEOUT_SECONDS, TICK_SECONDS, HealthMonitor
from fallowmere.replication.leadership import SWAP_TIMEOUT_REASON, Leadership, LeadershipLostError
from fallowmere.replication.peers import RETRY_SECONDS, Peers
from fallowmere.replication.reports import AggregatorDistance, ProbeRequest, ReplicaReport, Timings

# How long each better-ranked replica has at least to announce its claim.
RANK_DELAY_SECONDS = 0.4
# A leader must still be slow this long after its first suspicion.
MIN_PROBE_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 2.0
# After a probe without a handover, only a further slowdown starts another within this time.
PROBE_INTERVAL_SECONDS = 15.0
# A healthy leader hands over only to a replica that has served for this long. The time doubles with each
# leadership that the replica loses, so that an intermittent fault cannot make the leadership alternate.
MIN_STABLE_SECONDS = 10.0
MAX_STABLE_SECONDS = 640.0
# Another replica must be more central for this long, in which all samples of the round trips are replaced.
MIN_REMOTE_SECONDS = 9.0
# An aggregator asks each follower for a link every 1.5 s plus a round trip.
AGGREGATOR_TIMEOUT_SECONDS = 2.5
# A leader hands over once the aggregators have reached only other replicas for this long. One that is just
# starting reaches the replicas at different times.
UNREACHED_LEADER_SECONDS = 2.0


class Campaign:
    """The election loop of one replica.

    Attributes:
        leadership: Set from the start of a claim until its loss.
        successor: The replica to which this one has just handed over.
        resigned_epoch: Its latest epoch as the leader if it gave that up for a cause of its own, else 0.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: HealthMonitor,
        raft: RaftMonitor,
        signal: Signal,
        get_report: Callable[[], ReplicaReport],
        create_leadership: Callable[[], Leadership],
    ) -> None:
        self.leadership: Leadership | None = None
        self.probe_request: ProbeRequest | None = None
        self.successor: str | None = None
        self.resigned_epoch = 0
        self.is_stable = False
        self._peers = peers
        self._monitor = monitor
        self._raft = raft
        self._signal = signal
        self._get_report = get_report
        self._create_leadership = create_leadership
        self._replica_count = len(peers.names) + 1
        self._stable_seconds = MIN_STABLE_SECONDS
        self._remaining_reached_seconds = 0.0

    @property
    def aggregator_distance(self) -> AggregatorDistance:
        """How far this replica is from the aggregators."""
        has_link = self.leadership is not None and self.leadership.has_aggregator
        is_reached = has_link or self._remaining_reached_seconds > 0
        return get_aggregator_distance(is_reached, list(self._peers.reports.values()), self._replica_count)

    def observe_aggregator(self) -> None:
        """Note that an aggregator has just asked this replica for a link."""
        self._remaining_reached_seconds = AGGREGATOR_TIMEOUT_SECONDS
        self._signal.notify()

    async def expire_aggregators(self) -> None:
        """Let each `observe_aggregator` expire. The time is counted in ticks, which a local pause stops."""
        while True:
            await self._signal.wait_until(lambda: self._remaining_reached_seconds > 0)
            await asyncio.sleep(TICK_SECONDS)
            self._remaining_reached_seconds -= TICK_SECONDS

    async def run(self) -> None:
        """Lead whenever a majority has no leader and no better-ranked replica steps in."""
        while True:
            await self._wait_for_turn()
            leadership = self.leadership = self._create_leadership()
            try:
                async with open_task_group() as tasks:
                    leading = tasks.create_task(self._hold_leadership(leadership))
                    await self._resign_when_ineligible(leadership)
                    leading.cancel()
            finally:
                leadership.resign("the replica is stopping")
                self.leadership = self.probe_request = None
            if leadership.is_established:
                self._stable_seconds = min(2 * self._stable_seconds, MAX_STABLE_SECONDS)
                # The cause may be local, so every other replica gets its turn before this one tries again.
                await asyncio.sleep(self._replica_count * self._compute_rank_delay())
            await asyncio.sleep(RETRY_SECONDS)
            self.successor = None

    async def track_stability(self) -> None:
        """Set `is_stable` once this replica has followed a majority for long enough."""

        def is_following() -> bool:
            return self.leadership is None and can_lead(*self._get_reports(), self._replica_count)

        while True:
            await self._signal.wait_until(is_following)
            self.is_stable = not await self._signal.wait_until(
                lambda: not is_following(), self._stable_seconds
            )
            await self._signal.wait_until(lambda: not is_following())
            self.is_stable = False

    def _get_reports(self) -> tuple[ReplicaReport, list[ReplicaReport]]:
        return self._get_report(), list(self._peers.reports.values())

    def _compute_rank_delay(self) -> float:
        return compute_timeout(RANK_DELAY_SECONDS, self._peers.get_majority_answer_seconds())

    async def _wait_for_turn(self) -> None:
        def get_rank() -> int | None:
            return get_claim_rank(*self._get_reports(), self._replica_count)

        while True:
            await self._signal.wait_until(lambda: get_rank() is not None)
            delay_seconds = (get_rank() or 0) * self._compute_rank_delay()
            await self._signal.wait_until(lambda: not get_rank(), delay_seconds)
            if get_rank() is not None:
                return

    async def _resign_when_ineligible(self, leadership: Leadership) -> None:
        def find_reason() -> str | None:
            own, peers = self._get_reports()
            if own.epoch > leadership.epoch:
                return f"another replica claimed epoch {own.epoch}"
            if own.promised_generation != leadership.generation:
                return f"generation {own.promised_generation} has started"
            if not can_lead(own, peers, self._replica_count):
                return f"this replica is {own.phase}, and no majority is serving with it"
            return leadership.loss_reason

        while (reason := find_reason()) is None:
            await self._signal.next_change.wait()
        if leadership.is_established or reason == SWAP_TIMEOUT_REASON:
            has_resigned = reason == leadership.loss_reason and self.successor is None
            self.resigned_epoch = leadership.epoch if has_resigned else 0
        leadership.resign(reason)

    async def _hold_leadership(self, leadership: Leadership) -> None:
        await self._raft.wait_for_election()
        with suppress(LeadershipLostError):
            await leadership.claim()
            self.successor, reason = await self._wait_for_successor()
            await leadership.resign_between_writes(f"handing over to {self.successor}: {reason}")

    async def _wait_for_successor(self) -> tuple[str, str]:
        accepted, next_probe_time, unreached_seconds, remote_seconds = Timings(), 0.0, 0.0, 0.0
        while True:
            await asyncio.sleep(TICK_SECONDS)
            own, peers = self._get_reports()
            closer_name = find_closer_replica(own, peers)
            unreached_seconds = unreached_seconds + TICK_SECONDS if closer_name else 0.0
            if closer_name and unreached_seconds > UNREACHED_LEADER_SECONDS:
                return closer_name, "no aggregator reaches this replica"
            is_remote = count_more_central(own, select_serving(own, peers)) > 0
            remote_seconds = remote_seconds + TICK_SECONDS if is_remote else 0.0
            has_central_peer = remote_seconds > MIN_REMOTE_SECONDS and list_central_candidates(own, peers)
            has_expired = get_loop_time() >= next_probe_time
            if has_expired:
                accepted = Timings()
            if is_probe_due(own, peers, accepted) or (has_expired and has_central_peer):
                handovers: list[Handover] = []
                while handover := await self._compare_replicas(self._get_report().head_round):
                    if handover.saved_seconds is None and not has_central_peer:
                        break
                    handovers.append(handover)
                    round_trip_seconds = min(self._peers.get_round_trips().values(), default=0.0)
                    if is_handover_confirmed(handovers, round_trip_seconds):
                        return handover.successor, handover.reason
                if handovers:
                    # The probes disagree, so these timings are not accepted.
                    continue
                # The smaller values: a fault that began during the probe has not been judged yet.
                accepted = Timings(*map(min, own.health.timings, self._monitor.health.timings))
                next_probe_time = get_loop_time() + PROBE_INTERVAL_SECONDS

    async def _compare_replicas(self, round_number: int) -> Handover | None:
        """Run a probe on all replicas, and return the result of `choose_successor`."""
        request = self.probe_request = ProbeRequest(
            secrets.token_hex(8),
            round_number,
            self._monitor.round_size,
            self._monitor.health.timings.transfer,
        )
        earliest_time = get_loop_time() + MIN_PROBE_SECONDS
        probe = await self._monitor.run_probe(request, LEADER_TRIAL_TIMEOUT_SECONDS)
        await asyncio.sleep(earliest_time - get_loop_time())

        def get_choice() -> Handover | None:
            own, peers = self._get_reports()
            return choose_successor(own, probe, peers)

        def get_results() -> dict[str, Timings | None]:
            results = {
                report.name: report.probe_result for report in select_serving(*self._get_reports())[1:]
            }
            return {
                name: item.timings if item and item.request == request else None
                for name, item in results.items()
            }

        await self._signal.wait_until(
            lambda: get_choice() or all(get_results().values()), PROBE_TIMEOUT_SECONDS
        )
        self.probe_request = None
        log_event(
            "replicas_probed", passive=self._monitor.health.timings, own=probe.timings, peers=get_results()
        )
        return get_choice()
