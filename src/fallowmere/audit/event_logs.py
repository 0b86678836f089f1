"""The events that serve as evidence, grouped by the process that logged them."""

from dataclasses import dataclass, field
from typing import get_args

import msgspec

from fallowmere.protocol.settings import RetentionSettings


class _Event(msgspec.Struct, tag_field="event", kw_only=True, gc=False):
    time: float
    monotonic: float
    run: str = ""


class ProcessStarted(_Event, tag="process_started"):
    """Monotonic times are comparable among the processes with one `clock_id`."""

    format_version: int
    clock_id: str


class SettingsLoaded(_Event, tag="settings_loaded"):
    """A coordinator started with these limits."""

    budget_bytes: int
    window_seconds: float
    staleness_limit: int
    retention: RetentionSettings
    bank_count: int
    coordinators: frozenset[str] | None = None


class RecoveryForced(_Event, tag="recovery_forced"):
    """A coordinator started with the operator's override."""


class RevocationsLearned(_Event, tag="revocations_learned"):
    """From now on, a process refuses the certificates `serials`."""

    serials: frozenset[int]


class ProgressLoaded(_Event, tag="progress_loaded"):
    """A bank started with `highest_round` on its disk."""

    highest_round: int


class WorkReceived(_Event, tag="work_received"):
    """An assignment to `round` with `base` and `view`, or the final `round` with `state` and `model`."""

    round: int
    base: str | None = None
    view: str = ""
    state: str | None = None
    model: str | None = None


class OutcomeReceived(_Event, tag="outcome_received"):
    """A bank was told whether the committed `round` merged its payload `digest`."""

    round: int
    digest: str
    is_merged: bool
    is_recovered: bool = False


class ViewPrefetched(_Event, tag="view_prefetched"):
    """A bank received the `view` of the committed `round` ahead of an assignment."""

    round: int
    state: str
    view: str


class CaughtUp(_Event, tag="caught_up"):
    """A starting bank learned that the leader's latest committed round is `round`."""

    round: int


class LeaderBehind(_Event, tag="leader_behind"):
    """A bank keeps its `highest_round`, although the `CaughtUp` that follows has the earlier `round`."""

    round: int
    highest_round: int


class UploadAccepted(_Event, tag="upload_accepted"):
    """An aggregator accepted the payload `digest` of `bank`, computed in `attempt` of `round`."""

    bank: str
    round: int
    digest: str
    attempt: int = 0
    size: int = 0
    serial: int | None = None


class BlobReceived(_Event, tag="blob_received"):
    """A bank downloaded content with `digest`."""

    digest: str


class PayloadComputed(_Event, tag="payload_computed"):
    """A bank computed the payload `digest` for `round` against the state `base`."""

    round: int
    base: str
    digest: str
    attempt: int | None = None


class UploadStarted(_Event, tag="upload_started"):
    """A bank offered the payload `digest` for `round` under the grant with the sequence number `grant`."""

    round: int
    digest: str
    grant: int


class BytesSent(_Event, tag="bytes_sent"):
    """One request, between two monotonic times."""

    byte_count: int
    started_at: float
    ended_at: float


class MeterRecovered(_Event, tag="meter_recovered"):
    """The bank's previous process ended without logging the request that it was sending, if any."""


class TermStarted(_Event, tag="term_started"):
    """A new leader opened `round`, so all earlier rounds were committed."""

    round: int


class GrantsIssued(_Event, tag="grants_issued"):
    """The grants with the sequence number `sequence` belong to `attempt` of `round`."""

    sequence: int
    round: int
    attempt: int


class AttemptAborted(_Event, tag="attempt_aborted"):
    """A leader durably aborted `attempt` of `round`."""

    round: int
    attempt: int


class RoundMerged(_Event, tag="round_merged"):
    """A leader computed a state for `round` with the software and the processor type `arithmetic`.

    Up to 8324d74, it has no `epoch`.
    """

    round: int
    arithmetic: str
    epoch: int | None = None


class RoundCommitted(_Event, tag="round_committed"):
    """A leader's commit of `round` with `state` was acknowledged by `replicas`."""

    round: int
    state: str
    replicas: tuple[str, ...] = ()


class MasksReleased(_Event, tag="masks_released"):
    """A key holder was about to send its mask sums for a seal of `bank_count` banks."""

    round: int
    context_digest: str
    seal_digest: str
    bank_count: int


class VersionPromoted(_Event, tag="version_promoted"):
    """The commit of `round` made `version` with the blob `model` current in place of `replaced_model`."""

    round: int
    version: int
    model: str
    replaced_model: str | None


Event = (
    ProcessStarted
    | SettingsLoaded
    | RecoveryForced
    | RevocationsLearned
    | ProgressLoaded
    | WorkReceived
    | OutcomeReceived
    | ViewPrefetched
    | CaughtUp
    | LeaderBehind
    | UploadAccepted
    | BlobReceived
    | PayloadComputed
    | UploadStarted
    | BytesSent
    | MeterRecovered
    | TermStarted
    | GrantsIssued
    | AttemptAborted
    | RoundMerged
    | RoundCommitted
    | MasksReleased
    | VersionPromoted
)
# An event after the `clock_id` of its process, which is None if the log has lost that process's start.
ClockedEvent = tuple[str | None, Event]
Notice = CaughtUp | OutcomeReceived | ViewPrefetched | WorkReceived


def get_committed_round(notice: Notice) -> int:
    """Return the round that `notice` presents as committed. An assignment names the round after it."""
    return notice.round - 1 if isinstance(notice, WorkReceived) and notice.base else notice.round


class _NamedEvent(msgspec.Struct):
    event: str


EVENT_NAMES = frozenset(event_type.__struct_config__.tag for event_type in get_args(Event))
_event_decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
_name_decoder = msgspec.json.Decoder(_NamedEvent)


@dataclass
class ProcessLog:
    """The events of one process. `clock_id` is None if rotation has deleted its first event."""

    clock_id: str | None
    events: list[Event] = field(default_factory=list)


@dataclass
class NodeLog:
    """The processes that used one state directory, oldest first. Each has at least one event."""

    processes: list[ProcessLog] = field(default_factory=list)


def decode_event(line: bytes) -> Event | None:
    """Return the event in `line`, None if it is blank or no evidence, or raise `ValueError`."""
    try:
        return _event_decoder.decode(line)
    except ValueError:
        if line.strip() and _name_decoder.decode(line).event in EVENT_NAMES:
            raise
    return None
