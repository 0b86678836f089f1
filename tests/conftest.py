"""Keeps a parallel test run within the machine's cores."""

import os

from fallowmere.concurrency import count_cores

# Many tests start a cluster of ten or more processes.
CORES_PER_WORKER = 2

# Each of these libraries otherwise starts one spinning thread per core in every worker and subprocess.
# They read the variables when they are loaded, so no import above may load them.
for variable in ("OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "OMP_NUM_THREADS"):
    os.environ.setdefault(variable, "1")


def pytest_xdist_auto_num_workers():
    return max(count_cores() // CORES_PER_WORKER, 1)


def pytest_sessionstart():
    """Keep Arrow parallel: it also reads OMP_NUM_THREADS, but its idle threads sleep."""
    import pyarrow as pa

    pa.set_cpu_count(count_cores())
