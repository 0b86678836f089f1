"""The figures of one load test, from the events of its banks and servers. Their wall clocks must agree."""

from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np

from fallowmere.events import read_events

LOAD_DIRECTORY_NAME = "load"
# A failover has ended when no bank has moved for this long.
QUIET_SECONDS = 5.0


class LoadRecord:
    """All events under `run_path` by name, in the order of time. Each has the `node` that logged it."""

    def __init__(self, run_path: Path):
        self.events = defaultdict(list)
        for parent_name in (LOAD_DIRECTORY_NAME, "coordinators", "aggregators"):
            for directory in (run_path / parent_name).glob("*"):
                for event in read_events(directory):
                    self.events[event["event"]].append(event | {"node": directory.name})
        for events in self.events.values():
            events.sort(key=lambda event: event["time"])
        self.aggregators = {directory.name for directory in (run_path / "aggregators").glob("*")}

    def list_events(self, name, start, end):
        return [event for event in self.events[name] if start <= event["time"] <= end]

    def measure_growth(self, field, start, end):
        """Return by how much each server's sampled `field` has grown from `start` to `end`."""
        samples = defaultdict(list)
        for event in self.events["server_sampled"]:
            samples[event["server"]].append((event["time"], event[field]))
        return {
            name: float(np.diff(np.interp([start, end], *zip(*pairs, strict=True)))[0])
            for name, pairs in sorted(samples.items())
        }

    def sum_aggregator_growth(self, field, start, end):
        growth = self.measure_growth(field, start, end)
        return sum(value for name, value in growth.items() if name in self.aggregators)

    def measure_phase(self, start, end):
        """Return the figures that every phase has."""
        commit_times = [start, *(item["time"] for item in self.list_events("round_committed", start, end))]
        lags = defaultdict(float)
        for event in self.list_events("event_loop_lagged", start, end):
            lags[event["node"]] = max(lags[event["node"]], event["seconds"])
        samples = self.list_events("server_sampled", start, end)
        return {
            "seconds": end - start,
            "commits": len(commit_times) - 1,
            "max_commit_gap_seconds": max(later - time for time, later in pairwise([*commit_times, end])),
            "max_loop_lag_seconds": dict(lags),
            "max_status_seconds": max((event["status_seconds"] for event in samples), default=0.0),
            "failed_attempts": len(self.list_events("request_failed", start, end)),
        }


def measure_join(record):
    start, times = record.events["banks_started"][0]["time"], {}
    for event in record.events["bank_joined"]:
        times.setdefault(event["bank"], event["time"])
    end, count = max(times.values(), default=start), max(len(times), 1)
    return record.measure_phase(start, end) | {
        "banks": sum(event["bank_count"] for event in record.events["banks_started"]),
        "joined_banks": len(times),
        "joined_seconds_p50_p90": np.percentile([*times.values(), end], [50, 90]) - start,
        "aggregator_ms_per_bank": 1000 * record.sum_aggregator_growth("cpu_seconds", start, end) / count,
        "mb_per_connection": record.sum_aggregator_growth("resident_bytes", start, end) / 1e6 / count,
    }


def measure_rounds(record, start, end):
    commits = record.list_events("round_committed", start, end)
    if len(commits) < 3:
        return record.measure_phase(start, end)
    times = [event["time"] for event in commits]
    start, end = times[0], times[-1]
    uploads = record.list_events("upload_accepted", start, end)
    count, cpu_seconds = max(len(uploads), 1), record.measure_growth("cpu_seconds", start, end)
    download_bytes = sum(event["size"] for event in record.list_events("blob_received", start, end))
    return record.measure_phase(start, end) | {
        "round_seconds_p50_p99": np.percentile(np.diff(times), [50, 99]),
        "uploads_per_round": count / (len(times) - 1),
        "upload_kb": sum(event["size"] for event in uploads) / count / 1000,
        "download_kb_per_upload": download_bytes / count / 1000,
        "aggregator_ms_per_upload": 1000 * record.sum_aggregator_growth("cpu_seconds", start, end) / count,
        "coordinator_ms_per_upload": {
            name: 1000 * seconds / count
            for name, seconds in cpu_seconds.items()
            if name not in record.aggregators
        },
    }


def measure_failover(record, start):
    moves = [start, *(event["time"] for event in record.list_events("bank_moved", start, np.inf)), np.inf]
    end = next(time for time, later in pairwise(moves) if later > time + QUIET_SECONDS)
    commits = record.list_events("round_committed", end, np.inf)
    return record.measure_phase(start, commits[0]["time"] if commits else end) | {
        "moved_banks": len({event["bank"] for event in record.list_events("bank_moved", start, end)}),
        "moved_seconds": end - start,
    }


def measure_load(run_path: Path, kill_time: float | None = None):
    """Return the figures of each phase. An aggregator was killed at `kill_time`, or when an event says."""
    record = LoadRecord(run_path)
    kill_time = kill_time or next((event["time"] for event in record.events["aggregator_killed"]), None)
    phases = {"join": measure_join(record)}
    joined_time = record.events["banks_started"][0]["time"] + phases["join"]["seconds"]
    phases["rounds"] = measure_rounds(
        record, joined_time, kill_time or record.events["banks_stopped"][0]["time"]
    )
    if kill_time:
        phases["failover"] = measure_failover(record, kill_time)
    peak_bytes = Counter()
    for event in record.events["server_sampled"]:
        peak_bytes[event["server"]] = max(peak_bytes[event["server"]], event["resident_bytes"])
    phases["total"] = {
        "commits": len(record.events["round_committed"]),
        "merged_banks": len({item["bank"] for item in record.events["bank_outcome"] if item["is_merged"]}),
        "finished_banks": len(record.events["bank_finished"]),
        "upload_answers": Counter(event["answer"] for event in record.events["bank_upload"]),
        "rejected_uploads": len(record.events["upload_rejected"]),
        "peak_mb": {name: byte_count / 1e6 for name, byte_count in sorted(peak_bytes.items())},
        "bank_cpu_seconds": sum(event["cpu_seconds"] for event in record.events["banks_stopped"]),
    }
    return phases


def format_value(value):
    if isinstance(value, dict):
        return ", ".join(f"{name} {format_value(item)}" for name, item in value.items())
    if isinstance(value, np.ndarray):
        return ", ".join(map(format_value, value.tolist()))
    return f"{value:.2f}" if isinstance(value, float) else str(value)
