"""`fallowmere aggregator`."""

from pathlib import Path
from typing import Any

import click

from fallowmere.aggregator.process import run_aggregator
from fallowmere.cli._nodes import bundle_argument, listen_option, run_node, state_directory_option
from fallowmere.transport.identity import Role


@click.command()
@bundle_argument
@state_directory_option
@listen_option
def command(bundle_directory: Path, **overrides: Any) -> None:
    """Run one aggregator from its start-up bundle."""
    run_node(Role.AGGREGATOR, run_aggregator, bundle_directory, **overrides)
