"""Keeps a parallel test run within the machine's cores."""

import os
from collections import Counter
from pathlib import Path

import pytest

from fallowmere.concurrency import count_cores

# Many tests start a cluster of ten or more processes.
CORES_PER_WORKER = 2
# Each of these files takes minutes, and would end the run late if it started by its few tests. It starts like
# a file with the given number of tests: early, but after the first tests have filled the kernels' caches.
ASSUMED_TEST_COUNTS = {
    "cluster/test_faults.py": 40,
    "coordinator/test_service.py": 25,
    "simulation/test_schedules.py": 25,
}

# Each of these libraries otherwise starts one spinning thread per core in every worker and subprocess.
# They read the variables when they are loaded, so no import above may load them.
for variable in ("OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "OMP_NUM_THREADS"):
    os.environ.setdefault(variable, "1")


def pytest_xdist_auto_num_workers():
    return max(count_cores() // CORES_PER_WORKER, 1)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Start the files with the most tests first, as xdist does by default."""
    counts = Counter(item.path for item in items)
    for name, count in ASSUMED_TEST_COUNTS.items():
        counts[Path(__file__).parent / name] = count
    items.sort(key=lambda item: (-counts[item.path], item.path))


def pytest_sessionstart():
    """Keep Arrow parallel: it also reads OMP_NUM_THREADS, but its idle threads sleep."""
    import pyarrow as pa

    pa.set_cpu_count(count_cores())
