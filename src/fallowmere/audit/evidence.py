"""Sorts the nodes' event logs by run, so that memory holds one run at a time however many there are."""

import heapq
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fallowmere.audit import event_logs as events
from fallowmere.audit.event_logs import ClockedEvent, Event, NodeLog, ProcessLog, decode_event
from fallowmere.audit.spool import Spool
from fallowmere.errors import InputError
from fallowmere.events import EVENT_FORMAT_VERSION, open_event_files

# The selector of the events that name no run, as those of earlier releases. They are of the log's first run.
UNNAMED_RUN = ""
# The selector of a bank's requests and downloads, and of the notices that date them.
TRAFFIC = "traffic"
# Followed by an id, these select the events of a run, and the uploads of a bank in all runs.
RUN_PREFIX, UPLOADS_PREFIX = "run/", "bank/"
_MAX_BUFFERED_EVENT_COUNT = 20_000

_ProcessEvent = (
    events.ProcessStarted | events.SettingsLoaded | events.RecoveryForced | events.RevocationsLearned
)
_TrafficEvent = events.BytesSent | events.MeterRecovered | events.BlobReceived
_NumberedEvent = tuple[int, Event]
_chunk_decoder = msgspec.msgpack.Decoder(list[_NumberedEvent])


@dataclass
class NodeEvidence:
    """A copy in `spool` of the event log of one state directory, as it was when `copy_log` read it."""

    spool: Spool
    damaged_line_count: int = 0
    event_count: int = 0
    _process_events: list[_NumberedEvent] = field(default_factory=list)

    def __post_init__(self) -> None:
        self._number = self.spool.add_node()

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
                buffers[RUN_PREFIX + event.run].append(entry)
            if isinstance(event, events.CaughtUp | events.WorkReceived):
                buffers[TRAFFIC].append(entry)
            elif isinstance(event, events.UploadAccepted):
                buffers[UPLOADS_PREFIX + event.bank].append(entry)
            if self.event_count % _MAX_BUFFERED_EVENT_COUNT == 0:
                self._write_chunks(buffers)
        self._write_chunks(buffers)
        return self

    def has_runs(self, *runs: str) -> bool:
        """Return whether any event is of one of `runs`."""
        return any(self.spool.has_chunks(RUN_PREFIX + run, self._number) for run in runs)

    def iterate_events(self, *selectors: str) -> Iterator[ClockedEvent]:
        """Yield the events of `selectors` and those that describe the processes, in order."""
        clock_id, streams = None, [self._process_events, *map(self._read_chunks, selectors)]
        for _, event in heapq.merge(*streams, key=lambda entry: entry[0]):
            clock_id = event.clock_id if isinstance(event, events.ProcessStarted) else clock_id
            yield clock_id, event

    def list_clocks(self) -> set[str]:
        """Return the `clock_id` of each process."""
        return {
            event.clock_id for _, event in self._process_events if isinstance(event, events.ProcessStarted)
        }

    def read_runs(self, *runs: str) -> NodeLog:
        """Return the events of `runs`, with those that describe the processes."""
        log = NodeLog()
        for _, event in self.iterate_events(*(RUN_PREFIX + run for run in runs)):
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
            self.spool.add_chunk(selector, self._number, msgspec.msgpack.encode(entries))
        buffers.clear()

    def _read_chunks(self, selector: str) -> Iterator[_NumberedEvent]:
        for chunk in self.spool.read_chunks(selector, self._number):
            yield from _chunk_decoder.decode(chunk)
