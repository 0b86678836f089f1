"""Samples the memory, descriptors, CPU time and disk space of the nodes that this process has started."""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import msgspec
import psutil

from fallowmere.transport.identity import Role

USAGE_DIRECTORY_NAME = "usage"
ETCD_ROLE = "etcd"


class ProcessUsage(msgspec.Struct, frozen=True, array_like=True):
    """One process at one time. An etcd member has the `node` of its coordinator.

    Attributes:
        peak_bytes: The kernel's high-water mark of `resident_bytes`, which misses no spike.
        proportional_bytes: Resident memory, with each shared page divided among its processes.
        disk_bytes: The state directory; that of a coordinator includes its etcd member's.
    """

    node: str
    role: str
    resident_bytes: int
    peak_bytes: int
    proportional_bytes: int
    descriptor_count: int
    cpu_seconds: float
    disk_bytes: dict[str, int]


class Sample(msgspec.Struct, frozen=True):
    """One machine at wall time `time`. `received_bytes` counts its busiest non-loopback interface."""

    time: float
    received_bytes: int
    processes: list[ProcessUsage]


def record_usage(
    run_path: Path, interval_seconds: float, name: str = "local"
) -> AbstractContextManager[None]:
    """Append a `Sample` to the file `name` of the run every `interval_seconds`."""
    return record_samples(run_path / USAGE_DIRECTORY_NAME / name, interval_seconds, _take_sample)


@contextmanager
def record_samples(path: Path, interval_seconds: float, take_sample: Callable[[], object]) -> Iterator[None]:
    """Append the result of `take_sample` to `path` as a line of JSON, now and every `interval_seconds`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    is_stopped = threading.Event()

    def write_samples() -> None:
        with path.open("ab") as file:
            while not is_stopped.is_set():
                file.write(msgspec.json.encode(take_sample()) + b"\n")
                file.flush()
                is_stopped.wait(interval_seconds)

    thread = threading.Thread(target=write_samples)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def read_samples(run_path: Path) -> dict[str, list[Sample]]:
    """Return the samples of each machine."""
    decoder = msgspec.json.Decoder(Sample)
    paths = (run_path / USAGE_DIRECTORY_NAME).iterdir()
    return {path.name: decoder.decode_lines(path.read_bytes()) for path in paths}


def read_peak_bytes(pid: int) -> int:
    """Return the highest resident memory that the process `pid` has had."""
    _, _, remainder = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")
    return 1024 * int(remainder.split()[0]) if remainder else 0


def _take_sample() -> Sample:
    started_at = time.time()
    counters = psutil.net_io_counters(pernic=True)
    received_bytes = max((entry.bytes_recv for name, entry in counters.items() if name != "lo"), default=0)
    processes = []
    for process in psutil.Process().children(recursive=True):
        # A process may exit at any moment.
        with suppress(psutil.Error, OSError):
            if process.name().startswith(ETCD_ROLE):
                if directory := _find_state_directory(process.parent()):
                    processes.append(_measure_process(process, directory.name, ETCD_ROLE, {}))
            elif directory := _find_state_directory(process):
                role = directory.parent.name.removesuffix("s")
                processes.append(_measure_process(process, directory.name, role, _measure_disk(directory)))
    return Sample(started_at, received_bytes, processes)


def _find_state_directory(process: psutil.Process) -> Path | None:
    """Return the directory that `process` has locked, if it is a node."""
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            target = link.readlink()
            if target.name == "lock" and target.parent.parent.name.removesuffix("s") in list(Role):
                return target.parent
    return None


def _measure_process(process: psutil.Process, node: str, role: str, disk: dict[str, int]) -> ProcessUsage:
    memory, cpu_times = process.memory_full_info(), process.cpu_times()
    return ProcessUsage(
        node=node,
        role=role,
        resident_bytes=memory.rss,
        peak_bytes=read_peak_bytes(process.pid),
        proportional_bytes=memory.pss,
        descriptor_count=process.num_fds(),
        cpu_seconds=cpu_times.user + cpu_times.system,
        disk_bytes=disk,
    )


def _measure_disk(directory: Path) -> dict[str, int]:
    """Return the bytes under each entry of `directory`, by the entry's name up to its first dot."""
    sizes: dict[str, int] = {}
    for parent, _, names in os.walk(directory):
        for name in names:
            path = Path(parent, name)
            key = path.relative_to(directory).parts[0].partition(".")[0]
            with suppress(FileNotFoundError):
                sizes[key] = sizes.get(key, 0) + path.stat().st_size
    return sizes
