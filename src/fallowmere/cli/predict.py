"""The `predict` command."""

from pathlib import Path

import click

from fallowmere.cli._options import EXISTING_PATH, OUTPUT_FILE
from fallowmere.plurals import format_count
from fallowmere.serving.export import load_export, predict_table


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
def command(model_path: Path, table_path: Path, output_path: Path) -> None:
    """Write the fraud probability of each row of TABLE as a `score` column, in row order.

    MODEL is the output of `export`. TABLE is Parquet, CSV or a partitioned directory of any size.
    """
    row_count = predict_table(load_export(model_path), table_path, output_path)
    click.echo(f"Wrote {format_count(row_count, 'score')} to {output_path}")
