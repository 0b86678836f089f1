"""Starts, follows and replaces one replica's etcd member, as the gate decides."""

import asyncio
import math
import random
from collections.abc import Callable, Set
from contextlib import suppress

from fallowmere.concurrency import Signal, get_loop_time, open_task_group, wait_for_event
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.replication.election.raft_monitor import RaftMonitor
from fallowmere.replication.election.ranking import can_lead
from fallowmere.replication.errors import (
    EtcdError,
    HistoryConflictError,
    PeerError,
    SupersededError,
    UnjoinableError,
)
from fallowmere.replication.peers import (
    RETRY_SECONDS,
    STABLE_POLL_SECONDS,
    UNSTABLE_POLL_SECONDS,
    Peers,
)
from fallowmere.replication.ports import Environment, MemberStatus
from fallowmere.replication.recovery.membership import Membership, promote_learner
from fallowmere.replication.recovery.start_rules import (
    Decision,
    Join,
    Seed,
    Wait,
    check_recovery_quorum,
    confirm_seed,
    decide_start,
    is_continuous,
    is_file_quorum,
    is_overridden,
)
from fallowmere.replication.recovery.timeouts import (
    STALL_SECONDS,
    START_POLL_SECONDS,
    UNJOINABLE_SECONDS,
    MemberTimeouts,
)
from fallowmere.replication.reports import Phase, ReplicaReport
from fallowmere.replication.sync.archive_check import ArchiveCheck
from fallowmere.replication.sync.blobs import Blobs
from fallowmere.replication.sync.follower import Follower
from fallowmere.replication.sync.history import History
from fallowmere.replication.sync.values import Values
from fallowmere.replication.writes import GENERATION_KEY
from fallowmere.transport.backoff import Backoff

MAX_RETRY_SECONDS = 2.0
MAX_SEED_FAILURE_COUNT = 5
# How long the chosen replica has to begin a generation, and a seed to find the data that its disk lacks.
SEED_TIMEOUT_SECONDS = 4.0
# After this long, a seed goes on without the promises that its recovery quorum does not need.
PROMISE_WAIT_SECONDS = 3.0
STALLED_DISK_REASON = "a file operation in the state directory does not return"
# How long the first start waits for the round-trip times that say which replica should lead.
MEASUREMENT_TIMEOUT_SECONDS = 0.8


class Supervisor:
    """Runs at most one member at a time.

    Attributes:
        wait_reason: What keeps the replica from serving, if that is known.
        is_damaged: As a seed, the replica lacked data that no peer had. It has not caught up since.
        unjoinable_generation: The generation that it has last failed to join, until it joins one.
    """

    def __init__(
        self,
        environment: Environment,
        history: History,
        blobs: Blobs,
        values: Values,
        archive_check: ArchiveCheck,
        peers: Peers,
        signal: Signal,
        get_report: Callable[[], ReplicaReport],
    ) -> None:
        self.phase = Phase.WAITING
        self.is_trusted = False
        self.is_damaged = False
        self.unjoinable_generation: int | None = None
        self.raft = RaftMonitor(environment, peers, signal, get_report)
        self.wait_reason: str | None = None
        self._name = environment.name
        self._names = [environment.name, *peers.names]
        self._storage = environment.storage
        self._etcd = environment.etcd
        self._client = environment.etcd.get_client(environment.name)
        self._revocations = environment.revocations
        self._history = history
        self._blobs = blobs
        self._values = values
        self._archive_check = archive_check
        self._peers = peers
        self._signal = signal
        self._get_report = get_report
        self._membership = Membership(environment, peers, self.raft, get_report)
        self._backoff = Backoff(RETRY_SECONDS, MAX_RETRY_SECONDS)
        self._skipped_names: set[str] = set()
        self._timeouts = MemberTimeouts(environment.etcd, peers)

    async def run(self) -> None:
        """Start a new member through the gate whenever there is none."""
        seed_failure_count = 0
        self.wait_reason = "verifying the state directory"
        await self._archive_check.verify_files()
        if isinstance(await self._wait_for_gate(), Seed):
            await self._wait_for_measurements()
        while True:
            decision = await self._wait_for_gate()
            try:
                await self._run_generation(decision)
            except HistoryConflictError as error:
                log_event("member_stopped", generation=decision.generation, reason=str(error))
                self.is_damaged, self.unjoinable_generation = True, decision.generation
                self._set_phase(Phase.WAITING)
                self._set_wait_reason(str(error))
                await self._signal.wait_until(self._has_other_decision)
                await self._backoff.wait()
            except (EtcdError, SupersededError) as error:
                log_event("member_stopped", generation=decision.generation, reason=str(error))
                self._timeouts.record_failure(isinstance(error, UnjoinableError))
                # A seed depends on no other process, so its repeated failure is a local problem.
                has_seed_failed = self.phase is Phase.SEEDING and isinstance(error, EtcdError)
                seed_failure_count = seed_failure_count + 1 if has_seed_failed else 0
                if seed_failure_count >= MAX_SEED_FAILURE_COUNT:
                    raise FallowmereError(f"etcd does not start: {error}") from error
                if self.phase is Phase.JOINING and isinstance(error, EtcdError):
                    self.unjoinable_generation = decision.generation
                self._set_phase(Phase.WAITING)
                if isinstance(error, EtcdError):
                    self.wait_reason = str(error)
                    await self._backoff.wait()
                elif isinstance(error, UnjoinableError) and isinstance(decision, Seed):
                    self._set_wait_reason(str(error))
                    # The cause may be this replica's links, so the others get the time to skip it.
                    await self._signal.wait_until(
                        lambda: isinstance(self._decide_start(), Join), 2 * SEED_TIMEOUT_SECONDS
                    )
                # The reports that led to this attempt may be out of date.
                await asyncio.sleep(UNSTABLE_POLL_SECONDS)

    async def skip_idle_seeds(self) -> None:
        """Stop waiting for a chosen seed that does not begin, because of its disk or of its other links."""
        previous_name, idle_seconds = None, 0.0
        while True:
            await asyncio.sleep(STABLE_POLL_SECONDS)
            name = decision.seed_name if isinstance(decision := self._decide_start(), Wait) else None
            idle_seconds = idle_seconds + STABLE_POLL_SECONDS if name == previous_name else 0.0
            previous_name = name
            if name is not None and idle_seconds > SEED_TIMEOUT_SECONDS:
                log_event("seed_skipped", peer=name)
                self._skipped_names.add(name)
                self._signal.notify()

    def find_followed_name(self) -> str | None:
        """Return a peer that runs the promised generation, unless this replica has failed to join that."""
        generation = self._storage.state.promised_generation
        names = (
            name
            for name, report in self._peers.reports.items()
            if report.phase in (Phase.SEEDING, Phase.SERVING)
            and report.promised_generation == generation != self.unjoinable_generation
            and not report.is_damaged
        )
        is_able = self.phase in (Phase.WAITING, Phase.JOINING) and not self._storage.is_stalled
        return next(names, None) if is_able else None

    def _decide_start(self) -> Decision:
        peers = list(self._peers.reports.values())
        return decide_start(self._get_report(), peers, self._names, self._skipped_names)

    def _is_recovery_quorum(self, peer_names: Set[str], is_file_lost: bool) -> bool:
        """If `is_file_lost`, this disk may have been a holder of what it lacks, whatever its witness says."""
        peers = [report for name, report in self._peers.reports.items() if name in peer_names]
        # The operator's override gives up what only unreachable peers have.
        is_complete = self._history.is_forced or len(peer_names) == len(self._peers.names)
        if is_file_lost:
            return is_complete or is_file_quorum([self._get_report(), *peers], len(self._names))
        return is_complete or check_recovery_quorum(self._get_report(), peers, self._names) is None

    def _has_other_decision(self) -> bool:
        decision = self._decide_start()
        return not (isinstance(decision, Join) and decision.generation == self.unjoinable_generation)

    def _set_phase(self, phase: Phase) -> None:
        if phase is not self.phase:
            self.phase, self.wait_reason = phase, None
            log_event("replica_phase", phase=phase, generation=self._storage.state.promised_generation)
            self._signal.notify()

    def _set_wait_reason(self, reason: str) -> None:
        if reason != self.wait_reason:
            self.wait_reason = reason
            log_event("gate_waiting", reason=reason)

    async def _wait_for_gate(self) -> Join | Seed:
        while True:
            decision = Wait(STALLED_DISK_REASON) if self._storage.is_stalled else self._decide_start()
            if not isinstance(decision, Wait):
                return decision
            reason = decision.reason
            if names := sorted(self._peers.mismatched_names):
                reason += f"; {', '.join(names)} last answered with another list of coordinators"
            self._set_wait_reason(reason)
            # New round-trip times can change the decision too, and are not announced.
            await wait_for_event(self._signal.next_change, RETRY_SECONDS)

    async def _wait_for_measurements(self) -> None:
        deadline = get_loop_time() + MEASUREMENT_TIMEOUT_SECONDS
        while get_loop_time() < deadline:
            reports = [self._get_report(), *self._peers.reports.values()]
            if all(len(report.health.round_trips) >= len(reports) - 1 for report in reports):
                return
            await asyncio.sleep(START_POLL_SECONDS)

    async def _run_generation(self, decision: Join | Seed) -> None:
        """Run one member, until it fails or the gate decides on another."""
        self._skipped_names.clear()
        async with open_task_group() as tasks:
            tasks.create_task(self._raise_when_start_hangs())
            if isinstance(decision, Seed):
                self._set_phase(Phase.SEEDING)
                self._timeouts.prepare_start(self._peers.get_majority_round_trip())
                tasks.create_task(self._raise_when_superseded(decision.generation, None))
                await self._seed_generation(decision)
            else:
                reason = self.wait_reason if decision.generation == self.unjoinable_generation else None
                self._set_phase(Phase.JOINING)
                self.wait_reason = reason
                # A random choice, because the member of one serving replica may be cut off from this one.
                name = random.choice(decision.serving_names)
                tasks.create_task(self._raise_when_superseded(decision.generation, name))
                try:
                    await self._join_generation(name, decision.generation)
                except EtcdError as error:
                    if self.phase is Phase.JOINING:
                        await self._check_etcd_version(name, decision.generation, error)
                    raise

    async def _check_etcd_version(self, serving_name: str, generation: int, error: EtcdError) -> None:
        """Raise a clearer `error` if the cluster has a newer etcd. Without a leader, copy its data first.

        This disk is then as new as the seed's, so the next generation starts here, and all can join it.
        """
        report = self._peers.reports.get(serving_name)
        if report is None or report.etcd_version <= self._etcd.version:
            return
        if not report.sees_leader and self._storage.state.watermark.generation < generation:
            cluster = self._etcd.get_client(serving_name)
            await Follower(
                cluster, generation, self._history, self._blobs, self._values, self._set_wait_reason
            ).catch_up()
        theirs, own = (".".join(map(str, version)) for version in (report.etcd_version, self._etcd.version))
        raise EtcdError(
            f"{serving_name} runs etcd {theirs}, whose cluster may refuse this replica's {own}; install the "
            f"same version on all coordinators. The failure was: {error}"
        ) from error

    async def _raise_when_start_hangs(self) -> None:
        while self.phase in (Phase.SEEDING, Phase.JOINING):
            if self._storage.is_stalled:
                # The phase changes first, because the member's teardown needs the disk too.
                self._set_phase(Phase.WAITING)
                raise SupersededError(STALLED_DISK_REASON)
            await asyncio.sleep(STABLE_POLL_SECONDS)

    async def _raise_when_superseded(self, generation: int, serving_name: str | None) -> None:
        reconnect_deadline, election_deadline, had_leader = math.inf, -math.inf, False

        def is_superseded() -> bool:
            nonlocal reconnect_deadline, election_deadline, had_leader
            if self._storage.state.promised_generation > generation:
                return True
            decision = self._decide_start()
            is_same_generation = isinstance(decision, Join) and decision.generation == generation
            if self.phase is Phase.JOINING:
                return not (is_same_generation and serving_name and self._peers.is_serving(serving_name))
            now, has_leader = get_loop_time(), any(item.sees_leader for item in self._peers.reports.values())
            if has_leader or had_leader:
                # If a peer notices the leader's loss late, the election needs this member.
                election_deadline = now + self._timeouts.get_stall_seconds()
            had_leader = has_leader
            if self.phase is Phase.STALLED and is_same_generation:
                reconnect_deadline = min(reconnect_deadline, now + self._timeouts.get_reconnect_seconds())
                return now > min(reconnect_deadline, election_deadline)
            reconnect_deadline = math.inf
            is_kept = isinstance(decision, Wait) and not decision.stops_member
            return self.phase not in (Phase.SEEDING, Phase.WAITING) and not is_kept

        await self._signal.wait_until(is_superseded)
        raise SupersededError(f"the member was {self.phase}, and the gate now decides {self._decide_start()}")

    async def _seed_generation(self, seed: Seed) -> None:
        await self._history.promise_generation(seed.generation)
        # The member starts meanwhile. It stays empty and alone until the promises have arrived.
        async with self._etcd.run_member(seed.generation, ()):
            reports = await self._collect_promises(seed)
            await self._timeouts.retry_until_started(self._client.get_status)
            await self._history.export_mirror(
                self._client,
                seed.generation,
                is_overridden(reports, self._names),
                is_continuous(reports, self._names),
                reports,
                len(self._names),
            )
            await self._serve_generation(seed.generation)

    async def _collect_promises(self, seed: Seed) -> list[ReplicaReport]:
        """Return this replica's report and those of the peers that confirm `seed`."""

        async def request_promise(name: str) -> None:
            with suppress(PeerError):
                # A slow disk needs no timeout: another attempt would only ask it for another promise.
                async with self._peers.open_transfer(name) as peer:
                    await peer.promise_generation(seed.generation)

        async with open_task_group() as tasks:
            requests = {name: tasks.create_task(request_promise(name)) for name in self._peers.reports}
            while True:
                if requests:
                    await asyncio.wait(requests.values(), timeout=PROMISE_WAIT_SECONDS)
                requests = {name: request for name, request in requests.items() if not request.done()}
                names = [name for name in self._peers.reports if name not in requests]
                reports = await self._peers.fetch_reports(names)
                verdict = confirm_seed(seed, self._get_report(), reports, self._names)
                if not isinstance(verdict, Wait) or not requests:
                    break
            for request in requests.values():
                request.cancel()
        if isinstance(verdict, Wait):
            raise SupersededError(verdict.reason)
        return [self._get_report(), *reports]

    async def _join_generation(self, serving_name: str, generation: int) -> None:
        """Replace this replica's former member by a learner, which gets its vote once it has caught up."""
        cluster = self._etcd.get_client(serving_name)
        self._timeouts.prepare_start(self._peers.get_current_round_trip(serving_name))
        self._timeouts.prepare_requests(serving_name)
        members = await self._membership.add_learner(cluster)
        # The member keeps its election timeout, and the first samples after a start are too long.
        self._timeouts.prepare_start(self._peers.get_current_round_trip(serving_name))
        learner = next(member for member in members if member.is_learner and member.name == self._name)
        async with self._etcd.run_member(generation, [member for member in members if member != learner]):
            self._timeouts.prepare_requests(serving_name)
            # Since its report, the serving replica may have begun to seed the next generation. A vote there
            # would cost the seed its quorum when this member stops.
            if (actual := await cluster.read_value(GENERATION_KEY)) != b"%d" % generation:
                raise SupersededError(f"the cluster has generation {actual!r}, expected {generation}")
            await self._timeouts.retry_until_started(self._client.get_status)
            await self._timeouts.retry_until_started(lambda: promote_learner(cluster, learner.id))
            # A learner refuses this request, so it succeeds once the member has applied its promotion.
            await self._timeouts.retry_until_started(self._client.list_members)
            await self._serve_generation(generation)

    async def _serve_generation(self, generation: int) -> None:
        self.unjoinable_generation = None
        delay_start_time: float | None = None

        def note_delay(reason: str) -> None:
            nonlocal delay_start_time
            self._set_wait_reason(reason)
            delay_start_time = delay_start_time or get_loop_time()
            if self.phase is Phase.SEEDING and get_loop_time() - delay_start_time > SEED_TIMEOUT_SECONDS:
                self.is_damaged = True

        follower = Follower(self._client, generation, self._history, self._blobs, self._values, note_delay)
        await follower.catch_up()
        self.is_damaged = False
        try:
            async with open_task_group() as tasks:
                tasks.create_task(follower.follow_changes())
                if not self._blobs.has_caught_up.is_set():
                    await self._restore_retained_blobs()
                await self._storage.start_witness()
                self._blobs.start_maintenance()
                self._backoff.reset()
                self.is_trusted, self._history.is_forced = True, False
                self._revocations.mark_current()
                self._set_phase(Phase.SERVING)
                tasks.create_task(self._membership.maintain_members())
                tasks.create_task(self.raft.run_elections())
                tasks.create_task(self.raft.confirm_leader())
                tasks.create_task(self._raise_when_unjoinable(generation))
                await self._monitor_member(follower)
        finally:
            self.raft.set_status(MemberStatus())
            if self.phase not in (Phase.SEEDING, Phase.JOINING):
                self._set_phase(Phase.WAITING)

    async def _restore_retained_blobs(self) -> None:
        """Fetch what this disk lacks. A seed that cannot do so withdraws, because the others wait for it."""
        delay_start_time: float | None = None

        def note_delay(reason: str) -> None:
            nonlocal delay_start_time
            self._set_wait_reason(reason)
            delay_start_time = delay_start_time or get_loop_time()
            if self.phase is Phase.SEEDING and get_loop_time() - delay_start_time > UNJOINABLE_SECONDS:
                raise UnjoinableError(reason)

        self.wait_reason = "fetching the retained blobs that this disk lacks"
        await self._archive_check.restore_files(self._is_recovery_quorum, note_delay)

    async def _raise_when_unjoinable(self, generation: int) -> None:
        """End a generation whose etcd cluster has a leader, but is too slow or cut off for those it needs."""

        def is_unjoinable() -> bool:
            own, peers = self._get_report(), list(self._peers.reports.values())
            return (
                any(report.unjoinable_generation == generation for report in peers)
                and not any(report.sees_leader for report in (own, *peers))
                and not can_lead(own, peers, len(self._names))
            )

        while True:
            await self._signal.wait_until(is_unjoinable)
            seconds = self._timeouts.get_unjoinable_seconds()
            if not await self._signal.wait_until(lambda: not is_unjoinable(), seconds):
                raise UnjoinableError(
                    f"no majority can join generation {generation}; check the etcd ports of {self._name}"
                )

    async def _monitor_member(self, follower: Follower) -> None:
        leaderless_seconds = 0.0
        while True:
            start_time = get_loop_time()
            self._etcd.set_round_trip(self._peers.get_majority_round_trip())
            if await self.raft.check_leader():
                leaderless_seconds = 0.0
            if leaderless_seconds > self._timeouts.get_stall_seconds() or self._storage.is_stalled:
                self._set_phase(Phase.STALLED)
            else:
                self._set_phase(Phase.BLOCKED if follower.is_blocked else Phase.SERVING)
            if self.phase is not Phase.SERVING:
                # The gate's choice of a seed also follows round-trip times, which are not announced.
                self._signal.notify()
            elif any(report.is_leading for report in (self._get_report(), *self._peers.reports.values())):
                self._timeouts.record_service(STABLE_POLL_SECONDS)
            is_electing = self.phase is Phase.SERVING and not self.raft.sees_leader
            await asyncio.sleep(UNSTABLE_POLL_SECONDS if is_electing else STABLE_POLL_SECONDS)
            # The bound keeps a pause of this process from counting as a stall.
            leaderless_seconds += min(get_loop_time() - start_time, STALL_SECONDS * 0.6)
