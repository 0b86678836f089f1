"""The `explain` command."""

from typing import Any

import click
import msgspec

from fallowmere.cli._models import add_location_options
from fallowmere.cli._options import json_option
from fallowmere.cli._progress import show_progress
from fallowmere.cli._tables import format_json, format_table
from fallowmere.cluster.model_location import ModelLocation, load_model
from fallowmere.errors import InputError
from fallowmere.serving.explain import explain_labels

_LEGEND = """
"at least" to "at most" is a 95% interval of the share of wrong labels; 0 to 1 means that it is unknown.
"share wrong" is an estimate within it, and too low if a source's false labels are on risky rows.
These rows cannot clear a source: for that, review a random sample of its fraud labels.
All assume equal true fraud rates in the training and validation tables, apart from down-sampling.
"unknown": the scores and the trusted rows do not determine the figure. Such a suspect is only a guess."""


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
    with show_progress():
        explanation = explain_labels(model, bank, suspect_count)
    if as_json:
        click.echo(format_json(explanation))
        return
    click.echo(f"Label sources of {bank.name} after round {explanation.round} (mean weight 1 for each label)")
    click.echo(
        format_table(
            ("source", "label", "rows", "weight", "share wrong", "at least", "at most"),
            (_list_cells(entry, "error_rate") for entry in explanation.sources),
        )
    )
    click.echo("\nMost suspect labels")
    header = ("file", "row", "source", "label", "fraud probability", "probability wrong")
    click.echo(
        format_table(header, (_list_cells(entry, "error_probability") for entry in explanation.suspects))
    )
    click.echo(_LEGEND)


def _list_cells(entry: msgspec.Struct, estimate_name: str) -> list[object]:
    """Return the fields of `entry`, with "unknown" if the field `estimate_name` is None."""
    fields = msgspec.structs.asdict(entry)
    return ["unknown" if name == estimate_name and value is None else value for name, value in fields.items()]
