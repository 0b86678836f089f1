"""Reads what a finished run left in its directory."""

import statistics
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec

from fallowmere.cluster.faults.injector import FAULTS_FILE_NAME, FaultRecord
from fallowmere.cluster.faults.network import TRAFFIC_FILE_NAME, TrafficRecord
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.events import read_events
from fallowmere.transport.identity import Role


def iterate_events(run_path: Path, role: Role, event_name: str) -> Iterator[dict[str, Any]]:
    """Yield the events called `event_name` of all nodes with `role`, each with its `node`."""
    for state_directory in RunDirectory(run_path).get_role_directory(role).iterdir():
        for event in read_events(state_directory):
            if event["event"] == event_name:
                yield event | {"node": state_directory.name}


def read_commit_times(run_path: Path, clock: str = "monotonic") -> dict[int, float]:
    """Return when each round was committed, by the event field `clock`, if its leader lived to log it."""
    events = iterate_events(run_path, Role.COORDINATOR, "round_committed")
    return dict(sorted((event["round"], event[clock]) for event in events))


def compute_round_seconds(commit_times: dict[int, float]) -> dict[int, float]:
    """Return the time from the previous commit to each commit, without the rounds that start the run."""
    return {
        number: time - previous_time
        for (previous_number, previous_time), (number, time) in pairwise(commit_times.items())
        if number == previous_number + 1 and number > 2
    }


def format_distribution(values: list[float]) -> list[str]:
    """Return the median, the 99th percentile and the maximum of `values`."""
    percentiles = statistics.quantiles(values, n=100, method="inclusive")
    return [f"{value:.3f}" for value in (percentiles[49], percentiles[98], max(values))]


def read_faults(run_path: Path) -> list[FaultRecord]:
    """Return the injected faults in order."""
    content = (RunDirectory(run_path).faults_directory / FAULTS_FILE_NAME).read_bytes()
    return msgspec.json.Decoder(FaultRecord).decode_lines(content)


def read_traffic(run_path: Path) -> dict[str, list[TrafficRecord]]:
    """Return what the proxy received from each bank, in order."""
    content = (RunDirectory(run_path).faults_directory / TRAFFIC_FILE_NAME).read_bytes()
    records_by_bank = defaultdict(list)
    for record in msgspec.json.Decoder(TrafficRecord).decode_lines(content):
        records_by_bank[record.bank].append(record)
    return records_by_bank


def compute_peak_bytes(records: list[TrafficRecord], window_seconds: float) -> int:
    """Return the most bytes in any interval of `window_seconds`."""
    peak = total = start = 0
    for record in records:
        total += record.byte_count
        while records[start].time <= record.time - window_seconds:
            total -= records[start].byte_count
            start += 1
        peak = max(peak, total)
    return peak
