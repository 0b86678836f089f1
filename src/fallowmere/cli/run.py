"""`fallowmere run`."""

from pathlib import Path
from typing import Any, Literal

import click
import msgspec

from fallowmere.cli._options import EXISTING_FILE
from fallowmere.cli._service import format_tables, pass_service
from fallowmere.cli._tables import escape_text, format_json
from fallowmere.control.service import NoLeaderError, Service
from fallowmere.monitoring.service import create_version_table, describe_outcome, list_run_tables
from fallowmere.runs.entries import ParentChoice, RunEntry, ScheduleEntry
from fallowmere.runs.requests import ServiceStatus
from fallowmere.runs.status import RunStatus
from fallowmere.toml_files import encode_toml

_run_id_argument = click.argument("run_id", required=False)


@click.group("run")
def command() -> None:
    """Submit, schedule, list, pause, resume and cancel runs.

    A RUN_ID may be shortened to a unique prefix, and may be the id of a schedule.
    """


def _parse_parent(context: click.Context, parameter: click.Parameter, text: str | None) -> ParentChoice:
    if text is None:
        return None
    if text == "current":
        return "current"
    if not text.isdecimal() or len(text) > 9 or int(text) < 1:
        raise click.BadParameter(f"expected `current` or the number of a version, found {text!r}")
    return int(text)


@command.command("submit")
@pass_service
@click.argument("run_file", metavar="RUN.toml", type=EXISTING_FILE)
@click.option("--name", help="The model series.  [default: the file's name key, or `default`]")
@click.option(
    "--parent", metavar="current|VERSION", callback=_parse_parent, help="Begin from this version, not cold."
)
@click.option("--parent-run", metavar="RUN_ID", help="Begin from the latest committed round of this run.")
@click.option("--every", metavar="PERIOD", help="Start a run now and in every period, such as 24h.")
@click.option(
    "--wait", "waits", is_flag=True, help="Return when the run has ended; status 1 unless finished."
)
def submit_run(service: Service, run_file: Path, waits: bool, as_json: bool, **options: Any) -> None:
    """Start the run that `schema`, `[training]` and `[rounds]` of RUN.toml describe.

    Without `schema`, the run has that of the deployment.
    """
    try:
        entry = service.submit_run(run_file, **options)
    except NoLeaderError as error:
        raise NoLeaderError(
            f"{error}\nThe request may have arrived. Repeat this command within an hour: it makes one run."
        ) from None
    if waits:
        click.echo(f"Submitted {_get_kind(entry)} {entry.id}", err=True)
        entry = service.wait_for_run(entry.id, _ProgressPrinter().print_progress)
    _echo_entry(entry, as_json, service.show_run(entry.id)[1] if waits and not as_json else ServiceStatus())
    if waits and entry.status is not RunStatus.FINISHED:
        raise SystemExit(1)


@command.command("list")
@pass_service
def list_runs(service: Service, as_json: bool) -> None:
    """List the runs and the schedules."""
    status = service.list_runs()
    if as_json:
        runs = [_add_progress(run, status) for run in status.runs]
        click.echo(format_json({"runs": runs, "schedules": status.schedules}))
    else:
        click.echo(format_tables(list_run_tables(status)))


@command.command("show")
@pass_service
@_run_id_argument
def show_run(service: Service, run_id: str | None, as_json: bool) -> None:
    """Show a run, by default the latest, with its version and its settings."""
    entry, status = service.show_run(run_id)
    models = tuple(
        msgspec.structs.replace(
            series, versions=tuple(version for version in series.versions if version.run_id == entry.id)
        )
        for series in status.models
    )
    if as_json:
        version = next((version for series in models for version in series.versions), None)
        click.echo(
            format_json(_add_progress(entry, status) | {"model_version": version, "spec": status.spec})
        )
        return
    click.echo(format_tables([*list_run_tables(status), create_version_table(models)]))
    if status.spec:
        click.echo("\n".join(["", *map(escape_text, encode_toml(status.spec).decode().splitlines())]))


def _add_control_command(action: Literal["pause", "resume", "cancel"], summary: str) -> None:
    @command.command(action, help=f"{summary}\n\nRUN_ID may be omitted if nothing else is unfinished.")
    @pass_service
    @_run_id_argument
    def control_run(service: Service, run_id: str | None, as_json: bool) -> None:
        _echo_entry(service.control_run(action, run_id), as_json, ServiceStatus())


_add_control_command("pause", "Commit no further round of a run, or start no further run of a schedule.")
_add_control_command("resume", "Continue a paused run or schedule.")
_add_control_command("cancel", "End a run without a model version, or end a schedule.")


class _ProgressPrinter:
    def __init__(self) -> None:
        self._last_line = ""

    def print_progress(self, run: RunEntry, status: ServiceStatus) -> None:
        progress = status.progress.get(run.id)
        line = f"Run {run.id} is {run.status}" + (f": {progress.stage}" if progress else "")
        if line != self._last_line:
            click.echo(line, err=True)
        self._last_line = line


def _get_kind(entry: RunEntry | ScheduleEntry) -> str:
    return "schedule" if isinstance(entry, ScheduleEntry) else "run"


def _add_progress(entry: RunEntry | ScheduleEntry, status: ServiceStatus) -> dict[str, object]:
    return msgspec.structs.asdict(entry) | {"progress": status.progress.get(entry.id)}


def _echo_entry(entry: RunEntry | ScheduleEntry, as_json: bool, status: ServiceStatus) -> None:
    if as_json:
        click.echo(format_json(entry))
        return
    outcome = describe_outcome(entry, status) if isinstance(entry, RunEntry) else ""
    line = f"{_get_kind(entry).capitalize()} {entry.id} of model {entry.name} is {entry.status}"
    click.echo(escape_text(f"{line}: {outcome}" if outcome else line))
