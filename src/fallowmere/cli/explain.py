"""The `explain` command."""

from typing import Any

import click
import msgspec

from fallowmere.cli._models import ModelLocation, add_location_options, load_model
from fallowmere.cli._options import json_option
from fallowmere.cli._tables import format_json, format_table
from fallowmere.errors import InputError
from fallowmere.serving.explain import explain_labels


@click.command("explain")
@add_location_options
@click.option(
    "--top",
    "suspect_count",
    type=click.IntRange(min=0),
    default=10,
    show_default=True,
    help="Suspects per label.",
)
@json_option
def command(suspect_count: int, as_json: bool, **location: Any) -> None:
    """Show the weight and error rate of each of a bank's label sources, and its most suspect labels."""
    model, bank = load_model(ModelLocation(**location))
    if bank is None:
        raise InputError("explain needs a bank: pass --bank with a RUN_DIR, or a bank's bundle")
    explanation = explain_labels(model, bank, suspect_count)
    if as_json:
        click.echo(format_json(explanation))
        return
    click.echo(f"Label sources of {bank.name} after round {explanation.round} (mean weight 1 for each label)")
    click.echo(
        format_table(
            ("source", "label", "rows", "weight", "share wrong"),
            map(msgspec.structs.astuple, explanation.sources),
        )
    )
    click.echo("\nMost suspect labels")
    header = ("file", "row", "source", "label", "fraud probability", "probability wrong")
    click.echo(format_table(header, map(msgspec.structs.astuple, explanation.suspects)))
