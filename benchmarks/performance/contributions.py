"""Where the time of single contributions went, and why the last one of each round was last."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.cluster.evidence import format_distribution, iterate_events, read_commit_times
from benchmarks.learning.reporting import print_table
from benchmarks.performance.machines import Machine
from benchmarks.performance.phases import find_quantile
from fallowmere.protocol.records import CommitRecord
from fallowmere.transport.identity import Role

DELIVERY, VIEW, COMPUTATION, UPLOAD = "grant and view arrive", "view is applied", "computation", "upload"
# A machine whose median computation exceeds that of all machines by this factor is slow.
SLOW_MACHINE_FACTOR = 1.3


@dataclass(frozen=True)
class Timeline:
    """One merged contribution. `steps` follow each other from the previous commit, and are in seconds."""

    machine: Machine
    size: int
    compute_interval: tuple[float, float]
    steps: dict[str, float]

    @property
    def seconds(self) -> float:
        """From the previous commit until the aggregator had the payload."""
        return sum(self.steps.values())


def read_timelines(
    run_path: Path, records: Sequence[CommitRecord], machines: Sequence[Machine]
) -> dict[int, list[Timeline]]:
    """Return the contributions of `records` by round, without those whose events are missing."""
    # A bank gets another assignment for its payload after a failover, so the first events count.
    received, computed = (
        {
            (event["round"], event["node"]): event
            for event in reversed(list(iterate_events(run_path, Role.CLIENT, name)))
        }
        for name in ("work_received", "payload_computed")
    )
    accepted = {
        (event["round"], event["bank"]): event["arrived_at"]
        for event in iterate_events(run_path, Role.AGGREGATOR, "upload_accepted")
    }
    commits, timelines = read_commit_times(run_path, "time"), defaultdict(list)
    machines_by_bank = {bank: machine for machine in machines for bank in machine.nodes}
    for record in records:
        for key in ((record.round, entry.bank) for entry in record.contributions):
            if record.round - 1 in commits and key in received and key in computed and key in accepted:
                end = computed[key]["time"]
                start, arrival = end - computed[key]["seconds"], received[key]["time"]
                steps = {
                    DELIVERY: arrival - commits[record.round - 1],
                    VIEW: start - arrival,
                    COMPUTATION: end - start,
                    UPLOAD: accepted[key] - end,
                }
                timelines[record.round].append(
                    Timeline(machines_by_bank[key[1]], computed[key]["size"], (start, end), steps)
                )
    return timelines


def print_contributions(title: str, timelines: dict[int, list[Timeline]]) -> None:
    """Print the steps of all contributions and of each round's last one, and why that one was last."""
    rounds = list(timelines.values())
    items = [item for group in rounds for item in group]
    last_items = [max(group, key=lambda item: item.seconds) for group in rounds]
    mean_size = statistics.fmean(item.size for item in items)
    print_table(
        f"{title}: seconds of {len(items)} contributions of {mean_size / 1e3:.0f} kB",
        ["step", "p50", "p99", "worst", "mean of each round's last"],
        [
            (
                step,
                *format_distribution([item.steps[step] for item in items]),
                f"{statistics.fmean(item.steps[step] for item in last_items):.3f}",
            )
            for step in items[0].steps
        ],
    )
    half, most, last = (
        statistics.fmean(find_quantile((item.seconds for item in group), share) for group in rounds)
        for share in (0.5, 0.9, 1)
    )
    print(f"\nSeconds until half of the payloads had arrived {half:.3f}; 90% {most:.3f}; all {last:.3f}")
    slow_machines = _find_slow_machines(items)
    causes = Counter(map(lambda group, item: _find_cause(item, group, slow_machines), rounds, last_items))
    shares = (f"{cause} {count / len(rounds):.0%}" for cause, count in causes.most_common())
    print(f"Why the last payload was last: {'; '.join(shares)}")


def _find_slow_machines(items: Sequence[Timeline]) -> set[str]:
    seconds = defaultdict(list)
    for item in items:
        seconds[item.machine.name].append(item.steps[COMPUTATION])
    limit = SLOW_MACHINE_FACTOR * statistics.median(item.steps[COMPUTATION] for item in items)
    return {name for name, values in seconds.items() if statistics.median(values) > limit}


def _find_cause(last: Timeline, group: Sequence[Timeline], slow_machines: set[str]) -> str:
    """Name the step in which `last` exceeded the median of its round's `group` most."""
    step = max(
        last.steps, key=lambda name: last.steps[name] - statistics.median(item.steps[name] for item in group)
    )
    if step != COMPUTATION:
        return step
    start, end = last.compute_interval
    concurrent_count = sum(
        item.machine is last.machine and item.compute_interval[0] < end and start < item.compute_interval[1]
        for item in group
    )
    if concurrent_count > last.machine.core_count:
        return "more computations than cores"
    return "a slow machine" if last.machine.name in slow_machines else "more work, or background work"
