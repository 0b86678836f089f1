"""The `predict` command."""

from pathlib import Path

import click

from fallowmere.cli._options import EXISTING_PATH, OUTPUT_FILE
from fallowmere.cli._tables import escape_text
from fallowmere.data.output_paths import check_output_path
from fallowmere.plurals import format_count
from fallowmere.serving.export import list_export_files, read_export
from fallowmere.serving.predict import AlertColumns, predict_table

MAX_REASON_COUNT = 100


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
    check_output_path(output_path, list_export_files(model_path))
    export = read_export(model_path)
    if explains_only_alerts and not (reason_count and export.threshold is not None):
        raise click.UsageError("--reasons-for-alerts needs --reasons, and an export with --alert-rate")
    min_score = export.threshold if explains_only_alerts else None
    alerts = AlertColumns(export.threshold, reason_count, min_score or 0.0)
    report = predict_table(export.model, table_path, output_path, key_names, alerts)
    warnings = [f"column {name!r} {description}" for name, description in report.disagreements.items()]
    if export.bank is None:
        warnings.append(
            "this export has the shared head and is uncalibrated, so its scores rank rows but are not "
            "probabilities; export a bank's model for those"
        )
    for warning in warnings:
        click.echo(escape_text(f"warning: {warning}"), err=True)
    click.echo(f"Wrote {format_count(report.row_count, 'score')} to {output_path}")
