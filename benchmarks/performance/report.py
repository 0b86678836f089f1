"""Prints the stages of a finished run's rounds, what its processes used, and the audit's verdict.

python -m benchmarks.performance.report RUN_DIR

Times come from the wall clocks in the event logs, so separate machines need synchronized clocks.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any

import click

from benchmarks.cluster.evidence import format_distribution, iterate_events
from benchmarks.learning.reporting import print_table
from benchmarks.performance.usage import read_samples
from fallowmere import api
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.protocol.records import CommitRecord
from fallowmere.transport.identity import Role

# Round 1 sums histograms, and banks connect and fill their caches during rounds 2 and 3.
FIRST_TIMED_ROUND = 4
WHOLE_ROUND = "whole round"
# Each stage ends with the leader's event of that name.
STAGE_EVENTS = {
    "grant, download, train, upload": "round_sealed",
    "fetch the sums": "round_summed",
    "check the uploads, store the seal": "seal_stored",
    "release the masks": "round_unmasked",
    "merge": "round_merged",
    "store on a majority": "round_stored",
    "commit": "round_committed",
}

Times = dict[int, float]


def read_timed_records(run_path: Path) -> list[CommitRecord]:
    """Return the commit records without the first rounds and the last, which also stores the model."""
    return CommitHistory(RunDirectory(run_path)).read_new_records()[FIRST_TIMED_ROUND:-1]


def measure_stages(run_path: Path, records: list[CommitRecord] | None = None) -> dict[str, list[float]]:
    """Return the seconds of each stage and of the whole round in `records`, by default the timed rounds."""
    records = records or read_timed_records(run_path)
    ends = [
        _find_latest_times(iterate_events(run_path, Role.COORDINATOR, name), lambda event: event["round"])
        for name in STAGE_EVENTS.values()
    ]
    commits = ends[-1]
    starts = {number + 1: time for number, time in commits.items()}
    last_uploads = _find_last_uploads(run_path, records)
    # An unmasked run lacks the events of masking.
    stages = {stage: times for stage, times in zip(STAGE_EVENTS, ends, strict=True) if times}
    intervals = {
        **dict(zip(stages, pairwise([starts, *stages.values()]), strict=True)),
        WHOLE_ROUND: (starts, commits),
        "last upload to seal": (last_uploads, ends[0]),
        "last upload to commit": (last_uploads, commits),
        "last upload to view at every aggregator": (last_uploads, _find_served_times(run_path, records)),
    }
    numbers = [record.round for record in records]
    return {
        stage: [end[number] - start[number] for number in numbers if number in start and number in end]
        for stage, (start, end) in intervals.items()
    }


def find_peak_bytes(run_path: Path) -> dict[tuple[str, str], int]:
    """Return the highest resident memory of each process, by role and node."""
    peaks: dict[tuple[str, str], int] = defaultdict(int)
    for samples in read_samples(run_path).values():
        for process in (process for sample in samples for process in sample.processes):
            peaks[process.role, process.node] = max(peaks[process.role, process.node], process.peak_bytes)
    return peaks


def print_stages(run_path: Path, records: list[CommitRecord] | None = None) -> None:
    """Print the distribution of each stage's seconds in `records`, by default the timed rounds."""
    records = records or read_timed_records(run_path)
    counts = [len(record.contributions) for record in records]
    print_table(
        f"Seconds in {len(records)} rounds with {min(counts)} to {max(counts)} contributions",
        ["stage", "p50", "p99", "worst", "sum"],
        [
            (stage, *format_distribution(values), f"{sum(values):.1f}")
            for stage, values in measure_stages(run_path, records).items()
            if len(values) > 1
        ],
    )


def print_report(run_path: Path) -> api.Verdict:
    """Print all figures of the run, and return the audit's verdict."""
    records = read_timed_records(run_path)
    print_stages(run_path)
    _print_processes(run_path, records)
    _print_machines(run_path, records)
    print(f"\nAborted attempts: {sum(record.attempt for record in records)}")
    verdict = api.audit_run(run_path).verdict
    print(f"Audit: {verdict}")
    return verdict


def _find_latest_times(events: Iterable[dict[str, Any]], get_key: Callable[[dict[str, Any]], Any]) -> dict:
    return {get_key(event): event["time"] for event in sorted(events, key=lambda event: event["time"])}


def _find_last_uploads(run_path: Path, records: list[CommitRecord]) -> Times:
    """Return when the last byte of each round's last merged payload reached an aggregator."""
    events = iterate_events(run_path, Role.AGGREGATOR, "upload_accepted")
    arrivals = {
        (event["round"], event["bank"]): event["arrived_at"]
        for event in sorted(events, key=lambda event: event["arrived_at"])
    }
    return {
        record.round: max(arrivals.get((record.round, entry.bank), 0.0) for entry in record.contributions)
        for record in records
    }


def _find_served_times(run_path: Path, records: list[CommitRecord]) -> Times:
    events = iterate_events(run_path, Role.AGGREGATOR, "blob_cached")
    times = _find_latest_times(events, lambda event: event["digest"])
    return {record.round: times[record.view] for record in records if record.view in times}


def _print_processes(run_path: Path, records: list[CommitRecord]) -> None:
    lags: dict[str, list[float]] = defaultdict(list)
    for role in (Role.COORDINATOR, Role.AGGREGATOR):
        for event in iterate_events(run_path, role, "event_loop_lagged"):
            if records[0].time <= event["time"] <= records[-1].time:
                lags[role].append(event["seconds"])
    peaks_by_role = defaultdict(list)
    for (role, _), peak_bytes in sorted(find_peak_bytes(run_path).items()):
        peaks_by_role[role].append(peak_bytes / 1e6)
    print_table(
        "Peak resident MB of a process, and event loop delays over 50 ms in the timed rounds",
        ["role", "processes", "median MB", "highest MB", "delays", "longest delay, ms"],
        [
            (
                role,
                len(peaks),
                round(statistics.median(peaks)),
                round(max(peaks)),
                len(lags[role]) if role in (Role.COORDINATOR, Role.AGGREGATOR) else "",
                round(1000 * max(lags[role])) if lags[role] else "",
            )
            for role, peaks in peaks_by_role.items()
        ],
    )


def _print_machines(run_path: Path, records: list[CommitRecord]) -> None:
    commits = Counter(
        event["node"] for event in iterate_events(run_path, Role.COORDINATOR, "round_committed")
    )
    ((leader, _),) = commits.most_common(1)
    round_seconds = (records[-1].time - records[0].time) / (len(records) - 1)
    machines = read_samples(run_path)
    for samples in machines.values():
        timed = [sample for sample in samples if records[0].time <= sample.time <= records[-1].time]
        if len(machines) == 1:
            total = max(sum(process.proportional_bytes for process in sample.processes) for sample in samples)
            print(f"\nHighest sampled memory of all processes (PSS): {total / 1e9:.2f} GB")
        elif any(process.node == leader for sample in timed for process in sample.processes):
            rate = (timed[-1].received_bytes - timed[0].received_bytes) / (timed[-1].time - timed[0].time)
            print(f"\nThe leader's machine received {rate * round_seconds / 1e6:.1f} MB a round")


@click.command()
@click.argument("run_path", metavar="RUN_DIR", type=click.Path(exists=True, path_type=Path))
def main(run_path: Path) -> None:
    """Print the figures of RUN_DIR, which holds the directories of all machines."""
    print_report(run_path)


if __name__ == "__main__":
    main()
