"""What each machine of a run on separate machines records about itself."""

import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
from threadpoolctl import threadpool_limits

MACHINES_DIRECTORY_NAME = "machines"
_MATRIX_SHAPE, _PRODUCT_COUNT = (1024, 128), 200


class Machine(msgspec.Struct, frozen=True):
    """One machine.

    Attributes:
        nodes: Its server or its banks. The first one names the machine.
        launch_time: The wall time at which its first process started.
        flops: The float32 operations a second of one core, measured after the run.
    """

    nodes: list[str]
    launch_time: float
    core_count: int
    flops: float = 0.0

    @property
    def name(self) -> str:
        """The name of its files."""
        return self.nodes[0]


def get_launch_time() -> float:
    """Return the wall time at which this process started. psutil rounds the boot time to seconds."""
    start_uptime = psutil.Process().create_time() - psutil.boot_time()
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_uptime


def measure_flops() -> float:
    """Return the best rate of one core in a matrix product of the size of a network's layer."""
    rows, weights = np.ones(_MATRIX_SHAPE, np.float32), np.ones((_MATRIX_SHAPE[1],) * 2, np.float32)
    output, times = np.empty_like(rows), []
    with threadpool_limits(1):
        for _ in range(_PRODUCT_COUNT):
            np.matmul(rows, weights, out=output)
            times.append(time.perf_counter())
    return 2 * rows.size * len(weights) / float(np.diff(times).min())


def write_machine(run_path: Path, machine: Machine) -> None:
    """Store `machine`, with the launch time of an earlier launch on it if there was one."""
    path = run_path / MACHINES_DIRECTORY_NAME / machine.name
    path.parent.mkdir(exist_ok=True)
    if path.exists():
        earlier = msgspec.json.decode(path.read_bytes(), type=Machine)
        machine = msgspec.structs.replace(machine, launch_time=earlier.launch_time)
    path.write_bytes(msgspec.json.encode(machine))


def read_machines(run_path: Path) -> list[Machine]:
    """Return all machines of the run, ordered by name."""
    paths = sorted((run_path / MACHINES_DIRECTORY_NAME).iterdir())
    return [msgspec.json.decode(path.read_bytes(), type=Machine) for path in paths]
