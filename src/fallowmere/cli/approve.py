"""`fallowmere approve`."""

from pathlib import Path

import click

from fallowmere.cli._nodes import bundle_argument, state_directory_option
from fallowmere.cli._tables import escape_text
from fallowmere.client.approvals import approve_run, get_approvals_path
from fallowmere.client.bank_run import require_run
from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.transport.identity import Role


@click.command()
@bundle_argument
@click.argument("run_prefix", metavar="RUN_ID")
@state_directory_option
def command(bundle_directory: Path, run_prefix: str, state_directory: Path | None) -> None:
    """Allow what a run needs at this bank. A following client joins it without a restart.

    New columns are approved for all runs. Anything else, such as a custom model or unmasked uploads, is
    approved for the runs of this name. `fallowmere status BUNDLE_DIR` shows what each run needs.
    """
    node = load_node(bundle_directory, state_directory=state_directory)
    if node.role is not Role.CLIENT:
        raise InputError(f"{bundle_directory} is the bundle of {node.role} {node.name!r}, not of a bank")
    spec = require_run(node, run_prefix).spec
    if not (objections := approve_run(node, spec)):
        click.echo(f"Run {spec.id} needs no approval.")
        return
    click.echo(f"Approved run {spec.id}, and later runs named {spec.name}, although:")
    for objection in objections:
        click.echo(f"  {escape_text(objection)}")
    click.echo(f"To withdraw that, edit {get_approvals_path(node)}.")
