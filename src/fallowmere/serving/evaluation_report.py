"""What `evaluate` does: reads the rows, scores them, compares the models and finds their thresholds."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from fallowmere.data.files.output_paths import check_output_path
from fallowmere.data.files.snapshot import take_snapshot
from fallowmere.data.formats.tables import list_column_names, match_column
from fallowmere.data.reader import SCORE_COLUMN
from fallowmere.errors import InputError
from fallowmere.serving.alerts import OperatingPoint, describe_alerts, find_threshold
from fallowmere.serving.comparison import Comparison, compare_scores
from fallowmere.serving.evaluate import EvaluationRows, select_held_out_rows
from fallowmere.serving.export import Export, list_export_files, read_export
from fallowmere.serving.own_scores import read_own_scores
from fallowmere.serving.score_chunks import StoredVector

AMOUNT_COLUMN = "amount"
DEFAULT_FALSE_POSITIVE_RATE = 0.01


class OptionError(InputError):
    """The fields of an `EvaluationRequest` do not fit each other. The message names the command's options."""


class EvaluationRequest(msgspec.Struct, frozen=True, kw_only=True):
    """The arguments of `fallowmere evaluate`, which docs/evaluation.md and docs/alerts.md describe."""

    model_paths: tuple[Path, ...]
    bank_directory: Path | None = None
    table_path: Path | None = None
    score_paths: tuple[Path, ...] = ()
    score_column: str = SCORE_COLUMN
    key_name: str | None = None
    false_positive_rate: float = DEFAULT_FALSE_POSITIVE_RATE
    alerts_per_day: float | None = None
    rows_per_day: float | None = None
    amount_name: str | None = None
    held_out_path: Path | None = None


class EvaluationReport(Comparison, frozen=True, kw_only=True):
    """The comparison, and the `alerts` of each of its models within the budget."""

    alerts: tuple[OperatingPoint, ...]


def evaluate_models(request: EvaluationRequest) -> EvaluationReport:
    """Return the report. A row takes one byte of memory, unless `score_paths` must be reordered."""
    _check_request(request)
    exports = {path: read_export(path) for path in request.model_paths}
    rows = _select_rows(request, exports)
    labels = rows.read_labels(rows.schema.label)
    rows_per_day = request.rows_per_day or _estimate_rows_per_day(rows, len(labels))
    if request.alerts_per_day and not rows_per_day:
        raise OptionError(
            "--alerts-per-day needs --transactions-per-day, or a --table that has the schema's `time` "
            "and spans a day or more"
        )
    amount_name = request.amount_name or match_column(rows.path, AMOUNT_COLUMN, rows.schema.numeric)
    amounts = rows.read_numbers(amount_name, labels) if amount_name else None
    scores: dict[str, StoredVector] = {
        str(path): rows.compute_scores(item.model) for path, item in exports.items()
    }
    for path in request.score_paths:
        scores[str(path)] = read_own_scores(rows, len(labels), path, request.score_column, request.key_name)
    if request.held_out_path:
        rows.write_rows(request.held_out_path)
    comparison = compare_scores(labels, scores, request.false_positive_rate)
    if request.alerts_per_day and rows_per_day:
        rate, is_exempt = min(request.alerts_per_day / rows_per_day, 1), None
    else:
        rate, is_exempt = request.false_positive_rate, labels
    has_threshold = len(labels) > 0 if is_exempt is None else not is_exempt.all()
    alerts = tuple(
        describe_alerts(
            name, scores[name], labels, find_threshold(scores[name], rate, is_exempt), amounts, rows_per_day
        )
        for name in (model.name for model in comparison.models if has_threshold)
    )
    return EvaluationReport(**msgspec.structs.asdict(comparison), alerts=alerts)


def _check_request(request: EvaluationRequest) -> None:
    paths = (*request.model_paths, *request.score_paths)
    if not request.model_paths:
        raise OptionError("pass at least one MODEL")
    if (request.bank_directory is None) == (request.table_path is None):
        raise OptionError("pass either --data BANK_DIR or --table TABLE")
    if request.held_out_path and not request.bank_directory:
        raise OptionError("--write-held-out needs --data")
    if len(set(paths)) < len(paths):
        raise OptionError("a MODEL or a --scores file is named twice")
    if not request.false_positive_rate > 0:
        raise OptionError("--false-positive-rate must be a number")
    if request.held_out_path:
        model_files = (file for path in request.model_paths for file in list_export_files(path))
        check_output_path(request.held_out_path, [*model_files, *request.score_paths])


def _select_rows(request: EvaluationRequest, exports: Mapping[Path, Export]) -> EvaluationRows:
    models = [export.model for export in exports.values()]
    if request.table_path:
        return EvaluationRows(take_snapshot(request.table_path), models[0].header.schema)
    for path, model in zip(exports, models, strict=True):
        # Round 1 of every later format version creates a vocabulary.
        if model.scaling.vocabulary is None or model.scaling.fitted_held_out_rows is not None:
            raise InputError(
                f"{path} began with format version 1, whose training used rows that are held out now; "
                "compare it on a labelled table with --table"
            )
    assert request.bank_directory is not None
    return select_held_out_rows(request.bank_directory, models, [item.id_column for item in exports.values()])


def _estimate_rows_per_day(rows: EvaluationRows, row_count: int) -> float | None:
    """Return None for held-out rows, which are a sample, and for a table without times."""
    if rows.mask is not None or not (name := rows.schema.time):
        return None
    has_times = match_column(rows.path, name, list_column_names(rows.table, rows.schema))
    day_count = rows.count_days(name) if has_times else None
    return day_count and row_count / day_count
