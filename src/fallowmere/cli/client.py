"""`fallowmere client`."""

from collections.abc import Coroutine
from pathlib import Path
from typing import Any

import click

from fallowmere.cli._alerts import alert_rate_option
from fallowmere.cli._nodes import bundle_argument, run_node, state_directory_option
from fallowmere.cli._options import EXISTING_DIRECTORY, OUTPUT_DIRECTORY, OUTPUT_FILE
from fallowmere.client.follower import follow_runs
from fallowmere.client.predictions import check_predictions_path
from fallowmere.client.process import run_client
from fallowmere.config import NodeConfig
from fallowmere.serving.version_export import start_export_server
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
@click.option(
    "--follow", "is_following", is_flag=True, help="Stay, and join every run that the bank approves."
)
@click.option(
    "--models",
    "models_directory",
    type=OUTPUT_DIRECTORY,
    help="With --follow: where NAME/current is each model's export.  [default: STATE_DIRECTORY/models]",
)
@alert_rate_option
def command(bundle_directory: Path, is_following: bool, **overrides: Any) -> None:
    """Take part in the bundle's run as one bank, until the final model is stored.

    With --follow, take part in every approved run, and keep the current version of each model exported.
    """
    if (overrides["models_directory"] or overrides["alert_rate"]) and not is_following:
        raise click.UsageError("--models and --alert-rate need --follow; without it, use `fallowmere export`")
    if overrides["predictions_path"] and is_following:
        raise click.UsageError("--follow writes no predictions; use `fallowmere predict` on NAME/current")
    run_node(
        Role.CLIENT, _prepare_following if is_following else _run_and_report, bundle_directory, **overrides
    )


def _prepare_following(node: NodeConfig) -> Coroutine[Any, Any, None]:
    """Fork the server of the exports, before the event loop of the returned coroutine exists."""
    start_export_server(node.run.training)
    return follow_runs(node)


async def _run_and_report(node: NodeConfig) -> None:
    if node.predictions_path is not None:
        check_predictions_path(node, node.predictions_path)
    await run_client(node)
    click.echo(f"The run is finished. The final model is in {node.state_directory}; see `fallowmere export`.")
