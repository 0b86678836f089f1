"""Where the time of a run on separate machines went: its phases, and what the machines did in each."""

import math
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path

from benchmarks.cluster.evidence import iterate_events
from benchmarks.learning.reporting import print_table
from benchmarks.performance.activity import compute_rates, read_activity
from benchmarks.performance.machines import Machine
from fallowmere.transport.identity import Role

# The wall time at which each bank ended a phase.
BankTimes = dict[str, float]


def find_quantile(values: Iterable[float], share: float) -> float:
    """Return the least of `values` that `share` of them do not exceed."""
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)]


def read_first_times(run_path: Path, banks: Sequence[str], event_name: str, **fields: object) -> BankTimes:
    """Return when each bank first logged `event_name` with `fields`; infinite if it never did."""
    times = dict.fromkeys(banks, math.inf)
    for event in iterate_events(run_path, Role.CLIENT, event_name):
        if fields.items() <= event.items():
            times[event["node"]] = min(times[event["node"]], event["time"])
    return times


def print_phases(phases: dict[str, BankTimes], machines: Sequence[Machine], launch_time: float) -> None:
    """Print when the bank `machines` ended each phase, and how the last one differs from the others."""
    median_flops, rows = statistics.median(machine.flops for machine in machines), []
    for name, times in phases.items():
        ends = [max(times[bank] for bank in machine.nodes) - launch_time for machine in machines]
        last_machine = machines[ends.index(max(ends))]
        half, most, last = (find_quantile(ends, share) for share in (0.5, 0.9, 1))
        rows.append(
            (
                name,
                *(f"{seconds:.1f}" for seconds in (half, most, last, last - most)),
                f"{len(last_machine.nodes)} banks, {last_machine.flops / median_flops:.2f} x median speed",
            )
        )
    header = ["phase", "half", "90%", "last", "tail", "the last machine"]
    print_table("Seconds from the launch until all banks of a machine had ended a phase", header, rows)


def print_activity(
    run_path: Path, intervals: dict[str, tuple[float, float]], groups: dict[str, list[Machine]]
) -> None:
    """Print the mean activity of each of the `groups` of machines in each of the wall time `intervals`."""
    samples = {name: [read_activity(run_path, item.name) for item in group] for name, group in groups.items()}
    rows = []
    for interval_name, interval in intervals.items():
        for group_name, group_samples in samples.items():
            rates = [compute_rates(machine_samples, *interval) for machine_samples in group_samples]
            means = {name: statistics.fmean(rate[name] for rate in rates) for name in rates[0]}
            rows.append(
                (
                    f"{interval_name}, {interval[1] - interval[0]:.1f} s",
                    group_name,
                    *(
                        f"{means[f'{name}_seconds']:.0%}"
                        for name in ("user", "system", "stolen", "idle", "disk")
                    ),
                    *(f"{8e-6 * means[f'{name}_bytes']:.0f}" for name in ("sent", "received")),
                )
            )
    header = [
        "interval",
        "machines",
        "user",
        "system",
        "stolen",
        "idle",
        "disk busy",
        "Mbit/s out",
        "Mbit/s in",
    ]
    print_table("Shares of the cores' and the disk's time, and traffic", header, rows)
