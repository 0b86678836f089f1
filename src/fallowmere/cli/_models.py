"""The options with which `export` and `explain` name a committed model."""

from collections.abc import Callable

import click

from fallowmere.cli._nodes import state_directory_option
from fallowmere.cli._options import EXISTING_DIRECTORY

_OPTIONS = (
    click.argument("directory", metavar="RUN_DIR|BUNDLE_DIR", type=EXISTING_DIRECTORY),
    click.option("--bank", "bank_name", help="The bank of a RUN_DIR."),
    click.option(
        "--run",
        "run_id",
        metavar="RUN_ID",
        help="Default: at a following bank, that of the current version; else the run in run.toml.",
    ),
    click.option("--round", "round_number", type=click.IntRange(min=0), help="Default: the latest round."),
    click.option(
        "--data", "data_directory", type=EXISTING_DIRECTORY, help="The bank's tables, if they have moved."
    ),
    state_directory_option,
)


def add_location_options(function: Callable[..., None]) -> Callable[..., None]:
    """Declare the fields of `ModelLocation` as the argument and options of a command."""
    for option in reversed(_OPTIONS):
        function = option(function)
    return function
