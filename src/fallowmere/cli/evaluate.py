"""The `evaluate` command."""

from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from fallowmere.cli._alerts import FiniteRange
from fallowmere.cli._options import EXISTING_DIRECTORY, EXISTING_PATH, OUTPUT_FILE, json_option
from fallowmere.cli._tables import escape_text, format_json, format_table
from fallowmere.data.output_paths import check_output_path
from fallowmere.data.reader import SCORE_COLUMN
from fallowmere.data.snapshot import take_snapshot
from fallowmere.data.tables import list_column_names, match_column
from fallowmere.errors import InputError
from fallowmere.plurals import format_count
from fallowmere.serving.alerts import OperatingPoint, describe_alerts, find_threshold
from fallowmere.serving.comparison import Comparison, Difference, compare_scores
from fallowmere.serving.evaluate import EvaluationRows, select_held_out_rows
from fallowmere.serving.export import list_export_files, read_export
from fallowmere.serving.own_scores import read_own_scores
from fallowmere.serving.paired_bootstrap import Scores
from fallowmere.training.blobs import SharedModel

AMOUNT_COLUMN = "amount"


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
    default=0.01,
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
def command(
    model_paths: Sequence[Path],
    bank_directory: Path | None,
    table_path: Path | None,
    score_paths: Sequence[Path],
    score_column: str,
    key_name: str | None,
    false_positive_rate: float,
    alerts_per_day: float | None,
    rows_per_day: float | None,
    amount_name: str | None,
    held_out_path: Path | None,
    as_json: bool,
) -> None:
    """Compare models with each other or with a bank's own scores, and say which is better.

    Each MODEL is an output of `export`. The rows come from either --data or --table. Each model also gets
    the threshold for a budget of alerts.
    """
    if (bank_directory is None) == (table_path is None):
        raise click.UsageError("pass either --data BANK_DIR or --table TABLE")
    if held_out_path and not bank_directory:
        raise click.UsageError("--write-held-out needs --data")
    if len({*model_paths, *score_paths}) < len(model_paths) + len(score_paths):
        raise click.UsageError("a MODEL or a --scores file is named twice")
    if not false_positive_rate > 0:
        raise click.UsageError("--false-positive-rate must be a number")
    if held_out_path:
        model_files = (file for path in model_paths for file in list_export_files(path))
        check_output_path(held_out_path, [*model_files, *score_paths])
    exports = {path: read_export(path) for path in model_paths}
    models = {path: export.model for path, export in exports.items()}
    schemas = [model.header.schema for model in models.values()]
    if bank_directory:
        _check_held_out_split(models)
        id_columns = [export.id_column for export in exports.values()]
        rows = select_held_out_rows(bank_directory, list(models.values()), id_columns)
    else:
        assert table_path is not None
        rows = EvaluationRows(take_snapshot(table_path), schemas[0])
    labels = rows.read_labels(schemas[0].label)
    if rows_per_day is None and table_path and (time_name := schemas[0].time):
        has_times = match_column(table_path, time_name, list_column_names(rows.table, rows.schema))
        day_count = rows.count_days(time_name) if has_times else None
        rows_per_day = day_count and len(labels) / day_count
    if alerts_per_day and not rows_per_day:
        raise click.UsageError(
            "--alerts-per-day needs --transactions-per-day, or a --table that has the schema's `time` "
            "and spans a day or more"
        )
    amount_name = amount_name or match_column(rows.path, AMOUNT_COLUMN, schemas[0].numeric)
    amounts = rows.read_numbers(amount_name) if amount_name else None
    scores: dict[str, Scores] = {str(path): rows.compute_scores(model) for path, model in models.items()}
    scores |= {
        str(path): read_own_scores(rows, len(labels), path, score_column, key_name) for path in score_paths
    }
    if held_out_path:
        row_count = rows.write_rows(held_out_path)
        click.echo(f"Wrote {format_count(row_count, 'held-out row')} to {held_out_path}", err=True)
    comparison = compare_scores(labels, scores, false_positive_rate)
    if alerts_per_day and rows_per_day:
        budget, rate, is_counted = f"{alerts_per_day:g} alerts a day", alerts_per_day / rows_per_day, None
    else:
        budget, rate, is_counted = (
            f"{100 * false_positive_rate:g}% false positives",
            false_positive_rate,
            ~labels,
        )
    has_threshold = len(labels) if is_counted is None else is_counted.any()
    points = [
        describe_alerts(
            model.name,
            scores[model.name],
            labels,
            find_threshold(scores[model.name], min(rate, 1), is_counted),
            amounts,
            rows_per_day,
        )
        for model in (comparison.models if has_threshold else ())
    ]
    if as_json:
        click.echo(format_json(msgspec.structs.asdict(comparison) | {"alerts": points}))
    else:
        click.echo(format_comparison(comparison) + (_format_alerts(budget, points) if points else ""))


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
    return f"\n\n{title}\n{format_table(header, rows)}"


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


def _check_held_out_split(models: dict[Path, SharedModel]) -> None:
    for path, model in models.items():
        # Round 1 of every later format version creates a vocabulary.
        if model.scaling.vocabulary is None or model.scaling.fitted_held_out_rows is not None:
            raise InputError(
                f"{path} began with format version 1, whose training used rows that are held out now; "
                "compare it on a labelled table with --table"
            )
