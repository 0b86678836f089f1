"""`fallowmere report`."""

from pathlib import Path

import click

from fallowmere.cli._nodes import target_argument
from fallowmere.cli._options import OUTPUT_FILE, run_option
from fallowmere.data.files.output_paths import check_replaced_file
from fallowmere.monitoring.page import REPORT_FILE_NAME, write_report


@click.command()
@target_argument
@click.option(
    "--output",
    "output_path",
    type=OUTPUT_FILE,
    help=f"The file to write.  [default: TARGET/{REPORT_FILE_NAME}]",
)
@run_option
def command(target: Path, output_path: Path | None, run_prefix: str | None) -> None:
    """Write a self-contained HTML report of the run's current state and the model's quality.

    TARGET is the operator's bundle, or a RUN_DIR.
    """
    output_path = output_path or target / REPORT_FILE_NAME
    check_replaced_file(output_path, [target], (b"<!doctype html",))
    write_report(target, output_path, run_prefix)
    click.echo(f"Wrote {output_path}")
