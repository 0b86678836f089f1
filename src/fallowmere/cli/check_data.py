"""The `check-data` command."""

from pathlib import Path

import click

from fallowmere.cli._options import EXISTING_FILE, EXISTING_PATH, json_option
from fallowmere.cli._tables import escape_text, format_json, format_table
from fallowmere.data.checking.checks import Finding, TableReport, check_banks, check_table
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.layout import (
    SKIPPED_DIRECTORY,
    TABLE_NAMES,
    TRAIN,
    VALIDATION,
    find_table,
    scan_data_directory,
)
from fallowmere.data.schema import SCHEMA_FILE_NAME, Schema, load_schema
from fallowmere.errors import InputError


@click.command("check-data")
@click.argument("path", type=EXISTING_PATH)
@click.option(
    "--schema",
    "schema_path",
    type=EXISTING_FILE,
    help=f"Default: {SCHEMA_FILE_NAME} in PATH or up to two levels above it.",
)
@click.option(
    "--table", "kind", type=click.Choice(TABLE_NAMES), help="Check PATH as this table, whatever its name."
)
@click.option(
    "--model",
    "model_path",
    type=EXISTING_PATH,
    help="Compare the columns with those that this export was trained on.",
)
@json_option
def command(
    path: Path, schema_path: Path | None, kind: str | None, model_path: Path | None, as_json: bool
) -> None:
    """Check a data directory, a bank's directory or one table against the schema.

    The exit status is 1 if there is an error; warnings do not change it.
    """
    if model_path is None:
        reports = _check_path(path, kind, load_schema(schema_path or _find_schema(path)), None)
    elif schema_path is None:
        # Imported here because it loads ONNX and the models.
        from fallowmere.serving.export import load_export

        model = load_export(model_path)
        reports = _check_path(path, kind, model.header.schema, model.scaling)
    else:
        raise click.UsageError("--model has its own schema; omit --schema")
    findings = [finding for report in reports for finding in report.findings]
    error_count = sum(finding.severity == "error" for finding in findings)
    if as_json:
        click.echo(format_json({"valid": error_count == 0, "tables": reports}))
    else:
        click.echo(_format_reports(reports))
        for finding in sorted(findings, key=lambda finding: finding.severity == "error"):
            click.echo(_format_finding(finding))
        click.echo(f"tables: {len(reports)}, errors: {error_count}, warnings: {len(findings) - error_count}")
    if error_count:
        raise SystemExit(1)


def _find_schema(path: Path) -> Path:
    for directory in (path, *path.absolute().parents[:2]):
        if (directory / SCHEMA_FILE_NAME).is_file():
            return directory / SCHEMA_FILE_NAME
    raise InputError(f"found no {SCHEMA_FILE_NAME} in or above {path}; pass --schema")


def _check_path(path: Path, kind: str | None, schema: Schema, scaling: Scaling | None) -> list[TableReport]:
    if kind is not None:
        return [check_table(path, kind, schema, scaling)]
    if any(find_table(path, name) for name in (TRAIN, VALIDATION)):
        return check_banks([path], schema, scaling)
    if (kind := path.name.lower().partition(".")[0]) in TABLE_NAMES and not (
        path / SCHEMA_FILE_NAME
    ).exists():
        return [check_table(path, kind, schema, scaling)]
    if path.is_file():
        raise InputError(
            f"the name of {path} does not say which table it is; pass --table {'|'.join(TABLE_NAMES)}"
        )
    bank_ids, skipped_paths = scan_data_directory(path)
    return check_banks([path / bank_id for bank_id in bank_ids], schema, scaling) + [
        TableReport(str(skipped), findings=[Finding("warning", str(skipped), SKIPPED_DIRECTORY)])
        for skipped in skipped_paths
    ]


def _format_reports(reports: list[TableReport]) -> str:
    """List the tables, and for a single bank their columns too."""
    sections = []
    if len(reports) <= len(TABLE_NAMES):
        for report in reports:
            header = (Path(report.path).name, "nulls", "minimum", "maximum", "distinct", "unseen")
            rows = [
                (
                    name,
                    column.null_count,
                    column.minimum,
                    column.maximum,
                    column.distinct_count,
                    column.unseen_count,
                )
                for name, column in report.columns.items()
            ]
            sections += [format_table(header, rows)] if report.row_count else []
    counts = [(report.path, report.row_count, report.fraud_count) for report in reports]
    return "\n\n".join([*sections, format_table(("table", "rows", "frauds"), counts)]) + "\n"


def _format_finding(finding: Finding) -> str:
    location = [] if finding.path in finding.message else [finding.path]
    location += [f"column {finding.column!r}"] if finding.column is not None else []
    location += [f"row {finding.row}"] if finding.row is not None else []
    return escape_text(": ".join(filter(None, (finding.severity, ", ".join(location), finding.message))))
