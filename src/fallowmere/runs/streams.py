"""Finds the run that a user means among those of a log."""

from collections.abc import Iterable, Sequence

from fallowmere.errors import InputError
from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.requests import ServiceStatus
from fallowmere.runs.status import RunStatus


def name_streams(streams: Iterable[list[CommitRecord]], provisioned_id: str) -> dict[str, list[CommitRecord]]:
    """Return the records of each run by its id. Those of an earlier release have `provisioned_id`."""
    return {records[-1].spec_id or provisioned_id: records for records in streams}


def choose_run(started_ids: Sequence[str], service: ServiceStatus | None, prefix: str | None) -> str:
    """Return the run whose id starts with `prefix`, or else the latest running one, or else the latest.

    `started_ids` has at least one run, oldest first. `service` may add runs that have no round yet.
    """
    entries = service.runs if service else ()
    if prefix is None:
        running_ids = [run.id for run in entries if run.status is RunStatus.RUNNING and run.id in started_ids]
        return (running_ids or started_ids)[-1]
    matches = {run_id for run_id in (*started_ids, *(run.id for run in entries)) if run_id.startswith(prefix)}
    if len(matches) != 1:
        raise InputError(
            f"{'more than one' if matches else 'no'} known run has an id that starts with {prefix!r}; "
            "`fallowmere run list` shows all runs"
        )
    return matches.pop()
