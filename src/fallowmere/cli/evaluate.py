"""The `evaluate` command."""

from collections.abc import Sequence
from typing import Any

import click

from fallowmere.cli._alerts import FiniteRange
from fallowmere.cli._options import EXISTING_DIRECTORY, EXISTING_PATH, OUTPUT_FILE, json_option
from fallowmere.cli._progress import show_progress
from fallowmere.cli._tables import escape_text, format_json, format_table
from fallowmere.data.reader import SCORE_COLUMN
from fallowmere.plurals import format_count
from fallowmere.serving.alerts import OperatingPoint
from fallowmere.serving.comparison import Comparison, Difference
from fallowmere.serving.evaluation_report import (
    DEFAULT_FALSE_POSITIVE_RATE,
    EvaluationRequest,
    OptionError,
    evaluate_models,
)


@click.command("evaluate")
@click.argument("model_paths", metavar="MODEL...", type=EXISTING_PATH, nargs=-1, required=True)
@click.option(
    "--data",
    "bank_directory",
    type=EXISTING_DIRECTORY,
    help="A bank's directory. Uses the rows of its validation table that are held out of training.",
)
@click.option("--table", "table_path", type=EXISTING_PATH, help="Uses all rows of this labelled table.")
@click.option(
    "--scores",
    "score_paths",
    type=EXISTING_PATH,
    multiple=True,
    help="A Parquet or CSV file with the scores of another model. May be repeated.",
)
@click.option(
    "--score-column", default=SCORE_COLUMN, show_default=True, help="The column to read in --scores."
)
@click.option(
    "--key",
    "key_name",
    metavar="COLUMN",
    help="Join --scores with the rows on this column. Default: an id that both have, or else their order.",
)
@click.option(
    "--false-positive-rate",
    type=click.FloatRange(0, 1, min_open=True, max_open=True),
    default=DEFAULT_FALSE_POSITIVE_RATE,
    show_default=True,
    help="The share of legitimate rows that may be flagged when recall is measured.",
)
@click.option(
    "--alerts-per-day",
    type=FiniteRange(0, min_open=True),
    help="Give the threshold for this many alerts, in place of that for --false-positive-rate.",
)
@click.option(
    "--transactions-per-day",
    "rows_per_day",
    type=FiniteRange(0, min_open=True),
    help="The bank's daily volume.  [default: from the schema's `time` in --table]",
)
@click.option(
    "--amount",
    "amount_name",
    metavar="COLUMN",
    help="The column for the recall by amount.  [default: the numeric feature `amount`, if there is one]",
)
@click.option(
    "--write-held-out",
    "held_out_path",
    type=OUTPUT_FILE,
    help="With --data, also write the held-out rows to this Parquet or CSV file.",
)
@json_option
def command(as_json: bool, **options: Any) -> None:
    """Compare models with each other or with a bank's own scores, and say which is better.

    Each MODEL is an output of `export`. The rows come from either --data or --table. Each model also gets
    the threshold for a budget of alerts.
    """
    request = EvaluationRequest(**options)
    try:
        with show_progress():
            report = evaluate_models(request)
    except OptionError as error:
        raise click.UsageError(str(error)) from None
    if request.held_out_path:
        click.echo(
            f"Wrote {format_count(report.row_count, 'held-out row')} to {request.held_out_path}", err=True
        )
    if as_json:
        click.echo(format_json(report))
        return
    budget = f"{100 * report.false_positive_rate:g}% false positives"
    if request.alerts_per_day:
        budget = f"{request.alerts_per_day:g} alerts a day"
    click.echo(format_comparison(report) + (_format_alerts(budget, report.alerts) if report.alerts else ""))


def _format_alerts(budget: str, points: Sequence[OperatingPoint]) -> str:
    header = ("model", "threshold", "alert rate", "alerts a day", "precision", "recall", "recall by amount")
    rows = (
        # Fewer digits would move rows across the threshold.
        (
            item.name,
            f"{item.threshold:.9g}",
            item.alert_rate,
            item.alerts_per_day,
            item.precision,
            item.recall,
            item.recall_by_amount,
        )
        for item in points
    )
    title = f"Thresholds for {budget}; `export --alert-rate` takes the alert rate"
    lacks_amounts = all(item.recall_by_amount is None and item.recall is not None for item in points)
    advice = "\nFor the recall by amount, name a column with --amount." if lacks_amounts else ""
    return f"\n\n{title}\n{format_table(header, rows)}{advice}"


def format_comparison(comparison: Comparison) -> str:
    """Return the conclusion, a table of the models and a table of their differences."""
    recall = f"recall at {100 * comparison.false_positive_rate:g}% false positives"
    rows, frauds = format_count(comparison.row_count, "row"), format_count(comparison.fraud_count, "fraud")
    models = (
        (
            model.name,
            model.average_precision,
            model.recall,
            model.calibration and model.calibration.ratio,
            model.calibration and model.calibration.brier_score,
        )
        for model in comparison.models
    )
    sections = [
        f"{escape_text(comparison.conclusion)}\nEvaluated on {rows} with {frauds}.",
        format_table(
            ("model", "average precision", recall, "predicted / actual frauds", "Brier score"), models
        ),
    ]
    if comparison.pairs:
        pairs = (
            (
                pair.first,
                pair.second,
                _format_difference(pair.average_precision),
                _format_difference(pair.recall),
            )
            for pair in comparison.pairs
        )
        table = format_table(("model", "minus", "average precision", "recall"), pairs)
        sections.append(f"Differences, with paired {comparison.confidence:.0%} confidence intervals\n{table}")
    return "\n\n".join(sections)


def _format_difference(difference: Difference) -> str:
    interval = " ({:+.3f} to {:+.3f})".format(*difference.interval) if difference.interval else ""
    return f"{difference.value:+.3f}{interval}"
