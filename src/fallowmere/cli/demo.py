"""`fallowmere demo`."""

import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from fallowmere import api
from fallowmere.cli._console import (
    ConsoleListener,
    describe_uploads,
    end_run_on_signals,
    format_figure,
)
from fallowmere.cli._demo_baselines import train_baselines
from fallowmere.cli._demo_second_day import MODELS_DIRECTORY_NAME, run_second_day, write_second_day
from fallowmere.cli._options import OUTPUT_DIRECTORY
from fallowmere.cli._service import format_tables
from fallowmere.cli.audit import format_report
from fallowmere.concurrency import count_cores
from fallowmere.monitoring.page import REPORT_FILE_NAME
from fallowmere.monitoring.service import create_version_table
from fallowmere.training.quality import Quality

DATA_SETTINGS = api.GeneratorSettings(bank_count=12, min_rows=6_000)
ROUND_COUNT = 30


@click.command()
@click.option(
    "--output",
    "output_directory",
    type=OUTPUT_DIRECTORY,
    default="fallowmere-demo",
    show_default=True,
    help="Where to keep the data and the run. A second call resumes the run.",
)
def command(output_directory: Path) -> None:
    """Generate data, train on a whole local cluster, retrain on a second day, audit and compare."""
    listener = ConsoleListener()
    data_directory, run_directory = output_directory / "data", output_directory / "run"
    settings = api.SimulationSettings(
        rounds=api.RoundSettings(count=ROUND_COUNT),
        retention=api.RetentionSettings(payloads=True),
    )
    with end_run_on_signals():
        if not data_directory.exists():
            listener.report_message(f"Generating transactions for {DATA_SETTINGS.bank_count} banks")
            _write_atomically(
                data_directory, lambda path: api.generate_data(path, DATA_SETTINGS, count_cores())
            )
        summary = api.simulate(data_directory, run_directory, settings, listener=listener)
        listener.report_message("Training the baselines: FedAdam, and each bank alone")
        baselines = train_baselines(data_directory, ROUND_COUNT)
        listener.report_message("Day 2: the banks have more rows, and their clients follow every run")
        if not (second_directory := output_directory / "data-day-2").exists():
            _write_atomically(second_directory, partial(write_second_day, data_directory))
        series = run_second_day(run_directory, second_directory, listener)
        listener.report_message("Auditing both runs")
        report = api.audit_run(run_directory)
    click.echo(f"\n{format_report(report)}\n")
    click.echo(_format_comparison(summary, baselines))
    click.echo(f"\n{describe_uploads(summary)}")
    click.echo(f"\nAfter day 2:\n{format_tables([create_version_table((series,))])}")
    click.echo(
        f"Each bank scores with {run_directory}/clients/BANK/{MODELS_DIRECTORY_NAME}/{series.name}/current\n"
    )
    click.echo(f"The report is {run_directory / REPORT_FILE_NAME}")
    if report.verdict is not api.Verdict.HELD:
        raise api.FallowmereError(f"the audit's verdict is: {report.verdict}")


def _write_atomically(data_directory: Path, write_data: Callable[[Path], object]) -> None:
    data_directory.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=data_directory.parent) as name:
        write_data(Path(name) / "data")
        (Path(name) / "data").rename(data_directory)


def _format_comparison(summary: api.Summary, baselines: dict[str, Quality]) -> str:
    rows = {
        "Fallowmere": (summary.mean_average_precision, summary.recall_at_1_percent_fpr),
        **{
            name: (quality.mean_average_precision, quality.mean_recall) for name, quality in baselines.items()
        },
    }
    lines = [f"{'On clean test rows':<30}{'mean average precision':>24}{'recall at 1% FPR':>20}"]
    lines += [
        f"{name:<30}{format_figure(precision):>24}{format_figure(recall):>20}"
        for name, (precision, recall) in rows.items()
    ]
    return "\n".join(lines)
