"""Decides which runs lose their states under `retention.finished_runs`."""

from collections.abc import Sequence

from fallowmere.runs.state import ServiceState
from fallowmere.runs.status import RunStatus


def select_expired_streams(state: ServiceState, final_streams: Sequence[str], kept_count: int) -> list[str]:
    """Return the streams of all finished runs but the latest `kept_count`, except those that a run needs.

    Args:
        final_streams: The streams whose latest record has ended their run, in the order of those records.
            `state` decides about each run that it lists, because the provisioned run may be extended.
    """
    unfinished = [entry for entry in state.runs.values() if entry.status is not RunStatus.FINISHED]
    unfinished_streams = {entry.stream for entry in unfinished}
    # Round 0 reads a state of the parent, and may also follow a failure and a resume.
    parent_ids = {
        entry.parent_run
        for entry in unfinished
        if entry.stream is None and entry.status is not RunStatus.CANCELLED
    }
    parent_streams = {entry.stream for entry in state.runs.values() if entry.id in parent_ids}
    finished_streams = [stream for stream in final_streams if stream not in unfinished_streams]
    return [stream for stream in finished_streams[:-kept_count] if stream not in parent_streams]
