"""Monotonic clocks with an unrelated origin in each simulated process."""

import random
from weakref import WeakKeyDictionary

from fallowmere.concurrency import get_loop_time
from tests.simulation.virtual_loop import current_process

_offsets = WeakKeyDictionary()


def get_process_time():
    """Return the clock of the calling process. `run_virtually` seeds its origin."""
    process = current_process.get()
    if process not in _offsets:
        _offsets[process] = random.uniform(0, 1e4)
    # Every reading advances, or a deadline within the rounding error of the sum would never pass.
    _offsets[process] += 1e-9
    return get_loop_time() + _offsets[process]
