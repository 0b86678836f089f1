"""Sorts the nodes' event logs by run, so that memory holds one run at a time however many there are."""

import heapq
import os
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

import msgspec

from fallowmere.audit import event_logs as events
from fallowmere.audit.event_logs import Event, NodeLog, ProcessLog, decode_event
from fallowmere.errors import InputError
from fallowmere.events import EVENT_FORMAT_VERSION, open_event_files

# The selector of the events that name no run, as those of earlier releases. They are of the log's first run.
UNNAMED_RUN = ""
# The selector of a bank's requests and downloads, and of the notices that date them.
TRAFFIC = "traffic"
_MAX_BUFFERED_EVENT_COUNT = 100_000

_ProcessEvent = (
    events.ProcessStarted | events.SettingsLoaded | events.RecoveryForced | events.RevocationsLearned
)
_TrafficEvent = events.BytesSent | events.MeterRecovered | events.BlobReceived
_NumberedEvent = tuple[int, Event]
_chunk_decoder = msgspec.msgpack.Decoder(list[_NumberedEvent])


def select_uploads(bank: str) -> str:
    """Return the selector of the uploads that an aggregator accepted from `bank`, in all runs."""
    return f"bank/{bank}"


@dataclass
class NodeEvidence:
    """A copy of the event log of one state directory, as it was when `copy_log` read it.

    Attributes:
        spool: A temporary file, which all nodes share.
        runs: The runs that its events name.
        uploaders: The banks from which it accepted uploads.
    """

    spool: IO[bytes]
    runs: set[str] = field(default_factory=set)
    uploaders: set[str] = field(default_factory=set)
    damaged_line_count: int = 0
    event_count: int = 0
    _process_events: list[_NumberedEvent] = field(default_factory=list)
    _chunks: defaultdict[str, list[tuple[int, int]]] = field(default_factory=lambda: defaultdict(list))

    @property
    def has_lost_start(self) -> bool:
        """Whether an earlier release's rotation has deleted the first events."""
        first = self._process_events[0] if self._process_events else (None, None)
        return bool(self.event_count) and not (first[0] == 0 and isinstance(first[1], events.ProcessStarted))

    def copy_log(self, state_directory: Path) -> "NodeEvidence":
        """Read the log of `state_directory`, if it has one, and return this object."""
        buffers: defaultdict[str, list[_NumberedEvent]] = defaultdict(list)
        for event in self._read_events(state_directory):
            entry, self.event_count = (self.event_count, event), self.event_count + 1
            if isinstance(event, _ProcessEvent):
                self._process_events.append(entry)
            elif isinstance(event, _TrafficEvent):
                buffers[TRAFFIC].append(entry)
            else:
                self.runs.add(event.run)
                buffers[f"run/{event.run}"].append(entry)
            if isinstance(event, events.CaughtUp | events.WorkReceived):
                buffers[TRAFFIC].append(entry)
            elif isinstance(event, events.UploadAccepted):
                self.uploaders.add(event.bank)
                buffers[select_uploads(event.bank)].append(entry)
            if self.event_count % _MAX_BUFFERED_EVENT_COUNT == 0:
                self._write_chunks(buffers)
        self._write_chunks(buffers)
        return self

    def read_runs(self, *runs: str) -> NodeLog:
        """Return the events of `runs`, with those that describe the processes."""
        return self.read_events(*(f"run/{run}" for run in runs))

    def read_events(self, *selectors: str) -> NodeLog:
        """Return the events of `selectors`, with those that describe the processes."""
        log, streams = NodeLog(), [self._process_events, *map(self._read_chunks, selectors)]
        for _, event in heapq.merge(*streams, key=lambda entry: entry[0]):
            if isinstance(event, events.ProcessStarted):
                log.processes.append(ProcessLog(event.clock_id))
            elif not log.processes:
                log.processes.append(ProcessLog(clock_id=None))
            log.processes[-1].events.append(event)
        return log

    def _read_events(self, state_directory: Path) -> Iterator[Event]:
        with open_event_files(state_directory) as files:
            for file in files:
                for line in file:
                    try:
                        event = decode_event(line)
                    except ValueError:
                        self.damaged_line_count += 1
                        continue
                    if (
                        isinstance(event, events.ProcessStarted)
                        and event.format_version != EVENT_FORMAT_VERSION
                    ):
                        raise InputError(
                            f"{file.name} has event format {event.format_version}, of another release"
                        )
                    if event is not None:
                        yield event

    def _write_chunks(self, buffers: dict[str, list[_NumberedEvent]]) -> None:
        for selector, entries in buffers.items():
            offset = self.spool.seek(0, os.SEEK_END)
            self._chunks[selector].append((offset, self.spool.write(msgspec.msgpack.encode(entries))))
        buffers.clear()

    def _read_chunks(self, selector: str) -> Iterator[_NumberedEvent]:
        for offset, size in self._chunks.get(selector, ()):
            self.spool.seek(offset)
            yield from _chunk_decoder.decode(self.spool.read(size))
