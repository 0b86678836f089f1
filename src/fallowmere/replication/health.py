"""Measures one replica's processor, disk and links. `ranking.py` compares the results.

Passive timings cost nothing, but differ between a busy leader and an idle follower. They only raise a
suspicion. A *probe*, in which every replica does the same work at the same time, confirms it.
"""

import asyncio
import itertools
import random
import statistics
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

from fallowmere.concurrency import Signal, get_loop_time, open_task_group
from fallowmere.replication.errors import PeerError
from fallowmere.replication.peers import Peers
from fallowmere.replication.ports import Chunks, Environment
from fallowmere.replication.reports import Health, ProbeRequest, ProbeResult, Timings
from fallowmere.replication.writes import split_chunks

TICK_SECONDS = 0.12
TICK_WORK_SECONDS = 0.001
TICK_SAMPLE_COUNT = 7
# A single operation raises a suspicion only after this long. Disks and links do stall now and then.
STALL_TOLERANCE_SECONDS = 1.0
PROBE_TRIAL_COUNT = 3
PROBE_WORK_SECONDS = 0.015
MIN_LINK_PROBE_BYTES, MAX_LINK_PROBE_BYTES = 64 << 10, 512 << 10
# A probe takes the links from the commits, so it sends only what the leader's link carries in this time.
LINK_PROBE_SECONDS = 0.25
# TCP spreads a transfer that fills its congestion window over half a round trip, however fast the link is.
# A larger trial opens the window. It would congest a link whose time is too long to have that cause.
WARM_UP_SIZE_FACTOR, WARM_UP_ROUND_TRIP_COUNT = 4, 2
# A shorter time is within the noise of a round trip, which scaling to a large round would multiply.
MIN_LINK_PROBE_SECONDS = 0.005
MAX_DISK_PROBE_BYTES = 4 << 20
LEADER_TRIAL_TIMEOUT_SECONDS = 0.25
FOLLOWER_TRIAL_TIMEOUT_SECONDS = 1.0
CONNECTION_TIMEOUT_SECONDS = 10.0
# The round trips that a new TCP connection needs for slow start.
_CONNECTION_ROUND_TRIP_COUNT = 8

# It calls its argument when the work that is to be timed begins.
_Trial = Callable[[Callable[[], None]], Awaitable[None]]


@dataclass(eq=False)
class Sample:
    """A running operation. Its duration is kept only if it ends with `is_representative` set."""

    start_time: float
    is_representative: bool = True


class DurationSeries:
    """The durations of one kind of operation."""

    def __init__(self) -> None:
        self._previous_seconds = self._latest_seconds = 0.0
        self._running: list[Sample] = []

    @contextmanager
    def measure(self) -> Iterator[Sample]:
        """Record the duration of the block, unless it raises."""
        sample = Sample(get_loop_time())
        self._running.append(sample)
        try:
            yield sample
        finally:
            self._running.remove(sample)
        if sample.is_representative:
            self._previous_seconds = self._latest_seconds
            self._latest_seconds = get_loop_time() - sample.start_time

    def get_sustained_seconds(self) -> float:
        """Return the shorter of the last two durations, of which the second may still be running."""
        running_seconds = get_loop_time() - self._running[0].start_time if self._running else 0.0
        sustained_seconds = min(self._latest_seconds, max(self._previous_seconds, running_seconds))
        return max(sustained_seconds, running_seconds - STALL_TOLERANCE_SECONDS)


class HealthMonitor:
    """The measurements of one replica.

    Attributes:
        transfers: At a leader, the time until a majority has a round; at a follower, to receive it.
        round_size: The bytes of the latest round that this replica committed as the leader.
    """

    def __init__(self, environment: Environment, peers: Peers, signal: Signal) -> None:
        self.health = Health()
        self.probe_result: ProbeResult | None = None
        self.disk_writes = DurationSeries()
        self.transfers = DurationSeries()
        self.round_size = 1
        self._environment = environment
        self._peers = peers
        self._signal = signal

    async def sample_health(self, is_leading: Callable[[], bool]) -> None:
        """Keep `health` current."""
        delays = deque([0.0] * TICK_SAMPLE_COUNT, TICK_SAMPLE_COUNT)
        while True:
            # A fixed interval could fall in step with the period of a CPU quota.
            due_time = get_loop_time() + random.uniform(0.5, 1.5) * TICK_SECONDS
            await asyncio.sleep(due_time - get_loop_time())
            await self._environment.run_cpu_probe(TICK_WORK_SECONDS)
            delays.append(get_loop_time() - due_time)
            round_trip = self._peers.get_majority_round_trip()
            timings = Timings(
                cpu=statistics.median(delays),
                disk=self.disk_writes.get_sustained_seconds(),
                transfer=max(self.transfers.get_sustained_seconds() - round_trip * is_leading(), 0.0),
                round_trip=round_trip,
            )
            self.health = Health(timings, self._peers.get_round_trips())

    async def answer_probes(self) -> None:
        """Run each probe that a leader asks for in its report."""

        def find_request() -> ProbeRequest | None:
            answered = self.probe_result and self.probe_result.request
            requests = (report.probe_request for report in self._peers.reports.values())
            return next((request for request in requests if request and request != answered), None)

        while True:
            await self._signal.wait_until(find_request)
            if request := find_request():
                self.probe_result = await self.run_probe(request, FOLLOWER_TRIAL_TIMEOUT_SECONDS)

    async def run_probe(self, request: ProbeRequest, timeout_seconds: float) -> ProbeResult:
        """Return what a round of `request.size` bytes would cost if this replica led."""
        environment = self._environment
        disk_size, link_size = min(request.size, MAX_DISK_PROBE_BYTES), compute_link_probe_size(request)

        async def write_probe(start_clock: Callable[[], None]) -> None:
            start_clock()
            await environment.storage.write_probe(disk_size)

        async with open_task_group() as tasks:
            link = tasks.create_task(self._probe_links(link_size, timeout_seconds))
            disk = tasks.create_task(_time_trials([write_probe] * PROBE_TRIAL_COUNT, timeout_seconds))
            cpu_seconds = await self._probe_cpu(timeout_seconds)
        timings = Timings(
            cpu=cpu_seconds,
            disk=disk.result() * request.size / disk_size,
            transfer=link.result() * request.size / link_size,
            round_trip=self._peers.get_majority_round_trip(),
        )
        return ProbeResult(request, timings)

    async def _probe_cpu(self, timeout_seconds: float) -> float:
        """Return the best trial. None is cut short, because its wall time includes this process's work."""
        results: list[float] = []
        deadline = get_loop_time() + timeout_seconds
        while not results or (len(results) < PROBE_TRIAL_COUNT and get_loop_time() < deadline):
            results.append(await self._environment.run_cpu_probe(PROBE_WORK_SECONDS))
        return min(results)

    async def _probe_links(self, size: int, timeout_seconds: float) -> float:
        """Return the time, beyond a round trip, in which `size` bytes reach the fastest majority."""

        async def send_probe(name: str, byte_count: int, start_clock: Callable[[], None]) -> None:
            async def iterate_chunks() -> Chunks:
                # The connection is open now. A slow handshake says nothing about the link's rate.
                start_clock()
                async for chunk in split_chunks(bytes(byte_count)):
                    yield chunk

            async with self._peers.open_transfer(name) as peer:
                await peer.receive_probe(iterate_chunks())

        async def probe_link(name: str) -> float:
            round_trip = self._peers.get_current_round_trip(name)
            limit_seconds = timeout_seconds + _CONNECTION_ROUND_TRIP_COUNT * round_trip

            async def time_transfers(*sizes: int) -> float:
                trials = [partial(send_probe, name, byte_count) for byte_count in sizes]
                return await _time_trials(trials, limit_seconds) - round_trip

            with suppress(PeerError):
                seconds = await time_transfers(size, size)
                if MIN_LINK_PROBE_SECONDS < seconds < WARM_UP_ROUND_TRIP_COUNT * round_trip:
                    seconds = min(seconds, await time_transfers(WARM_UP_SIZE_FACTOR * size, size))
                return max(seconds, MIN_LINK_PROBE_SECONDS)
            return FOLLOWER_TRIAL_TIMEOUT_SECONDS

        # The leader's link is the suspect, so a follower uses it only if a majority needs it.
        names = self._peers.list_sources()
        follower_count = sum(not self._peers.reports[name].is_leading for name in names)
        tasks = [
            asyncio.create_task(probe_link(name))
            for name in names[: max(follower_count, self._peers.required_count)]
        ]
        try:
            results = itertools.islice(asyncio.as_completed(tasks), self._peers.required_count)
            return max([await result for result in results], default=0.0)
        finally:
            for task in tasks:
                task.cancel()


def compute_link_probe_size(request: ProbeRequest) -> int:
    """Return the bytes with which each replica times its links for `request`."""
    share = LINK_PROBE_SECONDS / max(request.transfer_seconds, LINK_PROBE_SECONDS)
    return min(max(round(share * request.size), MIN_LINK_PROBE_BYTES), MAX_LINK_PROBE_BYTES, request.size)


async def _time_trials(trials: Sequence[_Trial], timeout_seconds: float) -> float:
    """Return the duration of the fastest trial. The first one that times out is the last."""
    best_seconds, start_time = timeout_seconds, 0.0

    def start_clock() -> None:
        nonlocal start_time
        start_time = get_loop_time()
        # A body is sent by a task of its own, which may outlast the trial.
        with suppress(RuntimeError):
            deadline.reschedule(start_time + timeout_seconds)

    with suppress(TimeoutError):
        for run_trial in trials:
            async with asyncio.timeout(CONNECTION_TIMEOUT_SECONDS) as deadline:
                await run_trial(start_clock)
            best_seconds = min(best_seconds, get_loop_time() - start_time)
    return best_seconds
