"""`fallowmere audit`."""

import sys
from pathlib import Path

import click

from fallowmere.audit.checker import audit_run
from fallowmere.audit.report import AuditReport, PromiseReport, Verdict
from fallowmere.cli._options import EXISTING_DIRECTORY, json_option
from fallowmere.cli._tables import escape_text, format_json, format_table
from fallowmere.plurals import format_count

# Status 2 is that of a usage error.
_EXIT_STATUSES = {Verdict.HELD: 0, Verdict.VIOLATED: 1, Verdict.INCONCLUSIVE: 3}
_CONCLUSIONS = {
    Verdict.HELD: "All five promises held",
    Verdict.VIOLATED: "A promise was violated",
    Verdict.INCONCLUSIVE: "The evidence is insufficient",
}


def format_report(report: AuditReport) -> str:
    """Return a table of the verdicts, then the violations and what could not be checked."""
    rows = [(entry.promise, entry.verdict, _format_counts(entry)) for entry in report.promises]
    details = [
        f"VIOLATION {entry.promise}: {line}" for entry in report.promises for line in _list_violations(entry)
    ]
    details += [f"Not checked, {entry.promise}: {gap}" for entry in report.promises for gap in entry.gaps]
    rounds = format_count(report.committed_rounds, "committed round")
    scope = f" of {len(report.runs)} runs" if len(report.runs) > 1 else ""
    conclusion = f"{_CONCLUSIONS[report.verdict]} in {rounds}{scope}."
    return "\n".join(
        [format_table(("promise", "verdict", "checked"), rows), *map(escape_text, details), conclusion]
    )


def _format_counts(entry: PromiseReport) -> str:
    return ", ".join(f"{count:,} {item}" for item, count in entry.checked.items())


def _list_violations(entry: PromiseReport) -> tuple[str, ...]:
    unlisted_count = entry.violation_count - len(entry.violations)
    return (*entry.violations, f"and {unlisted_count:,} more") if unlisted_count else entry.violations


@click.command()
@click.argument("run_directory", metavar="RUN_DIR", type=EXISTING_DIRECTORY)
@click.option(
    "--run", metavar="RUN_ID", help="Check only this run, and the budget of all. Default: all runs."
)
@json_option
def command(run_directory: Path, run: str | None, as_json: bool) -> None:
    """Check the five promises against the banks' logs and the replicas' disks in RUN_DIR.

    The processes may be running. The exit status is 0 if all held, 1 if one was violated, and 3 if the
    evidence is insufficient.
    """
    report = audit_run(run_directory, run)
    click.echo(format_json(report) if as_json else format_report(report))
    sys.exit(_EXIT_STATUSES[report.verdict])
