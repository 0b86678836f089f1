"""`fallowmere client`."""

from pathlib import Path
from typing import Any

import click

from fallowmere.cli._nodes import bundle_argument, run_node, state_directory_option
from fallowmere.cli._options import EXISTING_DIRECTORY, OUTPUT_FILE
from fallowmere.client.predictions import check_predictions_path
from fallowmere.client.process import run_client
from fallowmere.config import NodeConfig
from fallowmere.transport.identity import Role


@click.command()
@bundle_argument
@state_directory_option
@click.option(
    "--data",
    "data_directory",
    type=EXISTING_DIRECTORY,
    help="The directory with this bank's train, validation and optional test tables.",
)
@click.option(
    "--predictions",
    "predictions_path",
    type=OUTPUT_FILE,
    help="Where to write the scores of the test table.  [default: in the state directory]",
)
@click.option("--proxy", metavar="URL", help="A proxy that tunnels HTTPS, as http://host:port.")
def command(bundle_directory: Path, **overrides: Any) -> None:
    """Take part in a run as one bank, until the final model is stored."""
    run_node(Role.CLIENT, _run_and_report, bundle_directory, **overrides)


async def _run_and_report(node: NodeConfig) -> None:
    if node.predictions_path is not None:
        check_predictions_path(node, node.predictions_path)
    await run_client(node)
    click.echo(f"The run is finished. The final model is in {node.state_directory}; see `fallowmere export`.")
