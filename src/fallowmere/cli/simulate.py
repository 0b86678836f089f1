"""`fallowmere simulate`."""

from pathlib import Path

import click

from fallowmere import api
from fallowmere.cli._console import (
    ConsoleListener,
    describe_uploads,
    end_run_on_signals,
    format_figure,
)
from fallowmere.cli._options import EXISTING_DIRECTORY, EXISTING_FILE, OUTPUT_DIRECTORY, POSITIVE_INTEGER
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.settings import override_settings
from fallowmere.plurals import format_count

_DEFAULTS = api.SimulationSettings()


@click.command()
@click.argument("data_directory", metavar="DATA_DIR", type=EXISTING_DIRECTORY)
@click.option(
    "--output",
    "output_directory",
    metavar="RUN_DIR",
    required=True,
    type=OUTPUT_DIRECTORY,
    help="Where to keep the run. An existing run is resumed with its settings; --rounds may extend it.",
)
@click.option(
    "--config", "config_path", type=EXISTING_FILE, help="A TOML file; the options below override it."
)
@click.option(
    "--head",
    "training__head",
    type=click.Choice(["auto", "global", "local"]),
    help=f"One shared head, or a private head for each bank.  [default: {_DEFAULTS.training.head}]",
)
@click.option(
    "--algorithm",
    "training__algorithm",
    metavar="NAME",
    help=f"See docs/methods.md.  [default: {_DEFAULTS.training.algorithm}]",
)
@click.option(
    "--model",
    "training__model",
    metavar="small|full|MODULE:FACTORY",
    help=f"[default: {_DEFAULTS.training.model}]",
)
@click.option(
    "--rounds", "rounds__count", type=POSITIVE_INTEGER, help="[default: until the model stops improving]"
)
@click.option(
    "--seed", "training__seed", type=click.IntRange(min=0), help=f"[default: {_DEFAULTS.training.seed}]"
)
@click.option(
    "--cohort-size",
    "rounds__cohort_size",
    type=POSITIVE_INTEGER,
    help="Banks that should contribute to each round.",
)
@click.option(
    "--warm-start",
    "training__warm_start",
    type=click.Path(exists=True, resolve_path=True),
    help="Start from a model that `fallowmere export` wrote.",
)
@click.option(
    "--budget-window",
    "budget__window_seconds",
    metavar="SECONDS",
    type=click.FloatRange(min=0, min_open=True),
    help="The time in which a bank may upload one hour's bytes; 3600 paces the run as a deployment.  "
    f"[default: {_DEFAULTS.budget.window_seconds:g}]",
)
@click.option(
    "--retain-payloads",
    "retention__payloads",
    is_flag=True,
    default=None,
    help="Keep all uploads and states, so that the audit recomputes each round. Uses disk for every round.",
)
@click.option(
    "--faults", "faults_path", metavar="SCHEDULE.json", type=EXISTING_FILE, help="See docs/faults.md."
)
def command(
    data_directory: Path,
    output_directory: Path,
    config_path: Path | None,
    faults_path: Path | None,
    **options: object,
) -> None:
    """Train on DATA_DIR with a whole cluster of real processes on this machine."""
    directory = RunDirectory(output_directory)
    stored = directory.read_manifest()
    overrides = {name.replace("__", "."): value for name, value in options.items()}
    settings = override_settings(stored.settings if stored else _DEFAULTS, config_path, overrides)
    faults = api.load_schedule(faults_path) if faults_path else None
    with end_run_on_signals():
        summary = api.simulate(
            data_directory, output_directory, settings, faults=faults, listener=ConsoleListener()
        )
    click.echo(f"Committed {format_count(summary.committed_rounds, 'round')} in {summary.wall_seconds:.0f} s")
    if faults_path:
        click.echo(
            f"Injected {format_count(summary.injected_faults, 'fault')}, "
            f"with {format_count(summary.aborted_attempts, 'aborted attempt')}"
        )
    click.echo(_describe_quality(summary))
    click.echo(describe_uploads(summary))
    click.echo(f"Wrote {directory.summary_path} and {directory.predictions_directory}")


def _describe_quality(summary: api.Summary) -> str:
    if not summary.banks:
        return (
            f"Mean average precision {format_figure(summary.held_out_average_precision)} on the few held-out "
            "trusted rows, since no test table has labels; `fallowmere evaluate` gives a bank an interval"
        )
    return (
        f"Mean average precision {format_figure(summary.mean_average_precision)} "
        f"over {format_count(len(summary.banks), 'bank')} with test labels "
        f"(10th percentile {format_figure(summary.p10_average_precision)}; "
        f"recall at 1% false positives {format_figure(summary.recall_at_1_percent_fpr)})"
    )
