"""The `predict` command."""

from pathlib import Path

import click

from fallowmere.cli._options import EXISTING_PATH, OUTPUT_FILE
from fallowmere.cli._progress import show_progress
from fallowmere.cli._tables import escape_text
from fallowmere.plurals import format_count
from fallowmere.serving.predict import MAX_REASON_COUNT, predict_export


@click.command("predict")
@click.argument("model_path", metavar="MODEL", type=EXISTING_PATH)
@click.argument("table_path", metavar="TABLE", type=EXISTING_PATH)
@click.option(
    "--output",
    "output_path",
    type=OUTPUT_FILE,
    required=True,
    help="The Parquet file to write, or CSV if it ends in .csv.",
)
@click.option(
    "--key",
    "key_names",
    metavar="COLUMN",
    multiple=True,
    help="Copy this column of TABLE to the output. Repeatable.",
)
@click.option(
    "--reasons",
    "reason_count",
    type=click.IntRange(0, MAX_REASON_COUNT),
    default=0,
    metavar="N",
    help="Also write the N columns that raised each score most, with their values.",
)
@click.option(
    "--reasons-for-alerts", "explains_only_alerts", is_flag=True, help="Find reasons only for the alerts."
)
def command(
    model_path: Path,
    table_path: Path,
    output_path: Path,
    key_names: tuple[str, ...],
    reason_count: int,
    explains_only_alerts: bool,
) -> None:
    """Write the fraud probability of each row of TABLE as a `score` column, in row order.

    MODEL is the output of `export`. TABLE is Parquet, CSV or a partitioned directory of any size.
    If MODEL has a threshold, the column `alert` says whether the score reaches it.
    """
    with show_progress():
        report = predict_export(
            model_path, table_path, output_path, key_names, reason_count, explains_only_alerts
        )
    warnings = [f"column {name!r} {description}" for name, description in report.disagreements.items()]
    if report.has_shared_head:
        warnings.append(
            "this export has the shared head and is uncalibrated, so its scores rank rows but are not "
            "probabilities; export a bank's model for those"
        )
    for warning in warnings:
        click.echo(escape_text(f"warning: {warning}"), err=True)
    click.echo(f"Wrote {format_count(report.row_count, 'score')} to {output_path}")
