"""The parameter types and options that many commands share."""

from pathlib import Path

import click

EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
EXISTING_PATH = click.Path(exists=True, path_type=Path)
OUTPUT_DIRECTORY = click.Path(file_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)
POSITIVE_INTEGER = click.IntRange(min=1)

run_option = click.option(
    "--run", "run_prefix", metavar="RUN_ID", help="Default: the latest running run, or else the latest."
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON instead of a table.")
