"""A simulated clock for the waits of `fallowmere.data.files.watcher`, during which a table is written."""

import heapq
import itertools
import time
from functools import partial

import pyarrow as pa
import pyarrow.csv

from fallowmere.data.files import watcher

# File times have the resolution of a kernel tick.
_TICK_SECONDS = 0.011


class SimulatedClock:
    """Makes every wait for a table return at once, after the writes that are due during it."""

    def __init__(self, monkeypatch):
        self.seconds, self._writes, self._sequence = 0.0, [], itertools.count()
        monkeypatch.setattr(watcher, "time", self)
        monkeypatch.setattr(watcher, "check_interruption", self.advance)
        monkeypatch.setattr(watcher, "_MIN_POLL_SECONDS", 0.5)

    def monotonic(self):
        return self.seconds

    def schedule(self, delay_seconds, write):
        heapq.heappush(self._writes, (self.seconds + delay_seconds, next(self._sequence), write))

    def schedule_each(self, interval_seconds, write, arguments):
        for index, argument in enumerate(arguments, 1):
            self.schedule(index * interval_seconds, partial(write, argument))

    def advance(self, seconds):
        self.seconds += seconds
        if self._writes and self._writes[0][0] <= self.seconds:
            wait_for_tick()
        while self._writes and self._writes[0][0] <= self.seconds:
            heapq.heappop(self._writes)[-1]()


def wait_for_tick():
    """Make the next write get a later ctime than the previous one."""
    time.sleep(_TICK_SECONDS)


def split_csv(table, first_row_count, step=1):
    """Return `table` as CSV text: the header with the first rows, and a list of parts of `step` rows."""
    pyarrow.csv.write_csv(table, stream := pa.BufferOutputStream())
    lines, end = stream.getvalue().to_pybytes().splitlines(keepends=True), first_row_count + 1
    return b"".join(lines[:end]), [
        b"".join(lines[index : index + step]) for index in range(end, len(lines), step)
    ]


def append_bytes(path, content):
    with path.open("ab") as file:
        file.write(content)
