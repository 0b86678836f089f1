"""`fallowmere model`."""

import click
import msgspec

from fallowmere.cli._service import format_tables, pass_service
from fallowmere.cli._tables import format_json
from fallowmere.control.service import Service
from fallowmere.monitoring.service import create_version_table
from fallowmere.runs.versions import ModelSeries

_name_argument = click.argument("name", required=False)
_version_argument = click.argument("version", type=click.IntRange(1, 2**31), required=False)


@click.group("model")
def command() -> None:
    """List, promote and roll back model versions.

    NAME may be omitted for the only model, or for the model `default`.
    """


@command.command("list")
@pass_service
@_name_argument
@_version_argument
def list_models(service: Service, name: str | None, version: int | None, as_json: bool) -> None:
    """List the versions of all models, or of NAME, with their evaluations."""
    name, version = _split_arguments(service, name, version)
    models = service.list_models() if name is None and version is None else (service.get_model(name),)
    values = [_convert_series(series, version) for series in models]
    if as_json:
        click.echo(format_json({"models": values}))
        return
    table = create_version_table(models)
    rows = [row for row in table.rows if version in (None, row[table.header.index("version")])]
    click.echo(format_tables([table._replace(rows=rows)]) or "No run has finished yet.")


@command.command("promote")
@pass_service
@_name_argument
@_version_argument
def promote_version(service: Service, name: str | None, version: int | None, as_json: bool) -> None:
    """Make VERSION, by default the latest, current at every bank, whatever its evaluation found."""
    _echo_current_version(service.promote_version(*_split_arguments(service, name, version)), as_json)


@command.command("rollback")
@pass_service
@_name_argument
@_version_argument
def roll_back_model(service: Service, name: str | None, version: int | None, as_json: bool) -> None:
    """Return every bank to VERSION, by default the one that was current before."""
    _echo_current_version(service.roll_back_model(*_split_arguments(service, name, version)), as_json)


def _split_arguments(
    service: Service, name: str | None, version: int | None
) -> tuple[str | None, int | None]:
    """Read a single number as VERSION, unless a model has that name."""
    is_number = name is not None and version is None and name.isdecimal() and len(name) < 10
    if name and is_number and all(series.name != name for series in service.list_models()):
        return None, int(name)
    return name, version


def _convert_series(series: ModelSeries, number: int | None = None) -> dict[str, object]:
    versions = series.versions if number is None else (series.get_version(number),)
    return {
        "name": series.name,
        "current": series.current_number,
        "versions": [
            msgspec.structs.asdict(version) | {"is_current": version.number == series.current_number}
            for version in versions
        ],
    }


def _echo_current_version(series: ModelSeries, as_json: bool) -> None:
    text = f"Version {series.current_number} of model {series.name} is current."
    click.echo(format_json(_convert_series(series)) if as_json else text)
