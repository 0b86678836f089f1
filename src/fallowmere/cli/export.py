"""The `export` command."""

from pathlib import Path
from typing import Any

import click

from fallowmere.cli._alerts import alert_rate_option
from fallowmere.cli._models import add_location_options
from fallowmere.cli._options import OUTPUT_DIRECTORY
from fallowmere.cluster.model_location import ModelLocation, load_model
from fallowmere.serving.export import export_model, read_export
from fallowmere.serving.fraud_rates import describe_fraud_rates


@click.command("export")
@add_location_options
@click.option(
    "--output",
    "output_directory",
    type=OUTPUT_DIRECTORY,
    required=True,
    help="The directory for model.safetensors and model.onnx.",
)
@alert_rate_option
def command(output_directory: Path, alert_rate: float | None, **location: Any) -> None:
    """Write a committed round as safetensors and ONNX, with its preprocessing.

    With --bank or a bank's bundle, the model has that bank's own calibrated head. Otherwise it has the
    shared head, and is meant for warm starts. A coordinator's export has encrypted categories, so it has no
    ONNX form and cannot score.

    During a run, a bank's bundle downloads the latest committed round from an aggregator.
    """
    model, bank = load_model(ModelLocation(**location))
    paths = export_model(model, bank, output_directory, alert_rate)
    head = "the shared head (not calibrated; see --bank)" if bank is None else f"the head of {bank.name}"
    run = f" of run {model.origin.run_id}" if model.origin else ""
    click.echo(f"Exported round {model.header.round}{run} with {head}:")
    for path in paths:
        click.echo(f"  {path}")
    if alert_rate is not None:
        click.echo(f"Threshold for an alert rate of {alert_rate:g}: {read_export(paths[0]).threshold:.9g}")
    if bank is not None:
        click.echo("\n".join(describe_fraud_rates(model, bank)))
