"""What the commands `run` and `model` have in common."""

import functools
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import click

from fallowmere.cli._options import EXISTING_DIRECTORY, json_option
from fallowmere.cli._tables import format_table
from fallowmere.control.service import DEFAULT_TIMEOUT_SECONDS, Service
from fallowmere.monitoring.service import Table


def pass_service(function: Callable[..., None]) -> Callable[..., None]:
    """Declare OPERATOR_BUNDLE, `--timeout` and `--json`, and call `function` with a `Service` first."""

    @click.argument("bundle_directory", metavar="OPERATOR_BUNDLE", type=EXISTING_DIRECTORY)
    @click.option(
        "--timeout",
        type=click.FloatRange(min=0, max=1e7, min_open=True),
        default=DEFAULT_TIMEOUT_SECONDS,
        show_default=True,
        help="Seconds to wait for a leader.",
    )
    @json_option
    @functools.wraps(function)
    def call_with_service(bundle_directory: Path, timeout: float, **arguments: Any) -> None:
        function(Service(bundle_directory, timeout), **arguments)

    return call_with_service


def format_tables(tables: Iterable[Table]) -> str:
    """Return those of `tables` that have rows, separated by empty lines."""
    return "\n\n".join(format_table(table.header, table.rows) for table in tables if table.rows)
