"""The runs, schedules and model versions of a deployment, as the commands and the dashboard list them."""

from typing import NamedTuple

from fallowmere.monitoring.formatting import format_duration, format_time
from fallowmere.runs.entries import RunEntry, ScheduleEntry
from fallowmere.runs.requests import ServiceStatus
from fallowmere.runs.status import RunStatus
from fallowmere.runs.versions import ModelSeries, ModelVersion

# `status` and the dashboard list this many ended runs, and versions of each model.
MAX_LISTED_COUNT = 5


class Table(NamedTuple):
    """Rows whose cells are text, numbers or None."""

    title: str
    header: tuple[str, ...]
    rows: list[tuple[object, ...]]


def list_service_tables(status: ServiceStatus, max_count: int | None = None) -> list[Table]:
    """Return the tables that have rows. `max_count` limits the ended runs, and the versions of each model."""
    tables = [*list_run_tables(status, max_count), create_version_table(status.models, max_count)]
    return [table for table in tables if table.rows]


def list_run_tables(status: ServiceStatus, max_count: int | None = None) -> list[Table]:
    """Return runs, schedules and losses. `max_count` limits the ended runs, and hides ended schedules."""
    latest_ids = [run.id for run in status.runs if run.status.has_ended][-(max_count or 0) :]
    runs = [run for run in status.runs if not run.status.has_ended or run.id in latest_ids]
    schedules = [entry for entry in status.schedules if not (max_count and entry.status.has_ended)]
    return [
        Table(
            "Runs",
            ("run", "name", "status", "round", "stage", "submitted", "note"),
            [_create_run_row(run, status) for run in runs],
        ),
        Table(
            "Schedules",
            ("schedule", "name", "status", "every", "next run", "skipped periods"),
            [_create_schedule_row(schedule) for schedule in schedules],
        ),
        Table(
            "Lost in a restore",
            ("run lost in a restore", "name", "lost version", "reported"),
            [(item.run, item.name, item.version, format_time(item.time)) for item in status.lost_results],
        ),
    ]


def create_version_table(models: tuple[ModelSeries, ...], max_count: int | None = None) -> Table:
    """Return the versions of `models`: the latest `max_count` of each, and the current one."""
    rows: list[tuple[object, ...]] = [
        (
            series.name,
            version.number,
            "current" if version.number == series.current_number else "",
            version.run_id,
            version.parent,
            format_time(version.time),
            describe_evaluation(version),
        )
        for series in models
        for version in series.versions
        if version.number == series.current_number or version in series.versions[-(max_count or 0) :]
    ]
    return Table("Versions", ("model", "version", "", "run", "parent", "date", "evaluation"), rows)


def describe_evaluation(version: ModelVersion) -> str:
    """Return the decision on `version`, with the paired figures on which it rests."""
    if (comparison := version.comparison) is None:
        return version.decision
    return (
        f"{version.decision} (loss {comparison.loss_difference:+.4f} against version {comparison.baseline}; "
        f"95% interval {comparison.lower_bound:+.4f} to {comparison.upper_bound:+.4f})"
    )


def describe_outcome(run: RunEntry, status: ServiceStatus) -> str:
    """Return why `run` has failed, or the version that it has produced or began from."""
    if run.failure:
        return run.failure
    if run.version is None:
        return "" if run.parent_version is None else f"from version {run.parent_version}"
    is_current = any(
        (series.name, series.current_number) == (run.name, run.version) for series in status.models
    )
    return f"version {run.version}" + (", current" if is_current else "")


def _create_run_row(run: RunEntry, status: ServiceStatus) -> tuple[object, ...]:
    progress = None if run.status.has_ended else status.progress.get(run.id)
    return (
        run.id,
        run.name,
        str(run.status),
        progress.round if progress else run.last_round,
        progress.stage if progress else None,
        format_time(run.submit_time),
        describe_outcome(run, status),
    )


def _create_schedule_row(schedule: ScheduleEntry) -> tuple[object, ...]:
    return (
        schedule.id,
        schedule.name,
        str(schedule.status),
        format_duration(schedule.every_seconds),
        format_time(schedule.next_time) if schedule.status is RunStatus.RUNNING else None,
        schedule.skipped_count,
    )
