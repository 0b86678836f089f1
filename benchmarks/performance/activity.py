"""Samples how busy one machine's processors, disk and network are."""

import time
from pathlib import Path

import msgspec
import psutil

ACTIVITY_DIRECTORY_NAME = "activity"
ACTIVITY_SAMPLE_SECONDS = 0.5


class Activity(msgspec.Struct, frozen=True, array_like=True):
    """A machine's counters at wall time `time`. The seconds of the processors are means over its cores.

    Attributes:
        stolen_seconds: The time in which the hypervisor ran another machine.
        disk_seconds: The time in which the busiest disk had a request.
        sent_bytes: Of the busiest interface other than the loopback, like `received_bytes`.
    """

    time: float
    user_seconds: float
    system_seconds: float
    stolen_seconds: float
    idle_seconds: float
    disk_seconds: float
    sent_bytes: int
    received_bytes: int


def measure_activity() -> Activity:
    """Return this machine's counters."""
    times, core_count = psutil.cpu_times(), psutil.cpu_count() or 1
    interfaces = [entry for name, entry in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    disks = psutil.disk_io_counters(perdisk=True).values()
    return Activity(
        time=time.time(),
        user_seconds=(times.user + times.nice) / core_count,
        system_seconds=(times.system + times.irq + times.softirq) / core_count,
        stolen_seconds=times.steal / core_count,
        idle_seconds=(times.idle + times.iowait) / core_count,
        disk_seconds=max((disk.busy_time for disk in disks), default=0) / 1000,
        sent_bytes=max((entry.bytes_sent for entry in interfaces), default=0),
        received_bytes=max((entry.bytes_recv for entry in interfaces), default=0),
    )


def read_activity(run_path: Path, machine: str) -> list[Activity]:
    """Return the samples of `machine`, oldest first."""
    content = (run_path / ACTIVITY_DIRECTORY_NAME / machine).read_bytes()
    return msgspec.json.Decoder(Activity).decode_lines(content)


def compute_rates(samples: list[Activity], start_time: float, end_time: float) -> dict[str, float]:
    """Return each counter's increase for each second, between the samples nearest to the two times."""
    first_index, last_index = (
        min(range(len(samples)), key=lambda index, limit=limit: abs(samples[index].time - limit))
        for limit in (start_time, end_time)
    )
    first_index = min(first_index, len(samples) - 2)
    first, last = samples[first_index], samples[max(last_index, first_index + 1)]
    return {
        name: (getattr(last, name) - getattr(first, name)) / (last.time - first.time)
        for name in Activity.__struct_fields__[1:]
    }
