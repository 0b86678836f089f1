"""`fallowmere coordinator`."""

from functools import partial
from pathlib import Path
from typing import Any

import click

from fallowmere.cli._nodes import bundle_argument, listen_option, run_node, state_directory_option
from fallowmere.cli._options import EXISTING_FILE
from fallowmere.coordinator.process import run_coordinator
from fallowmere.transport.identity import Role


@click.command()
@bundle_argument
@state_directory_option
@listen_option
@click.option(
    "--etcd",
    "etcd_path",
    type=EXISTING_FILE,
    help="The etcd program.  [default: from PATH, or else installed into the user's cache]",
)
@click.option(
    "--force-recovery",
    is_flag=True,
    help="Start without waiting for the other replicas, vouching that this disk was not rolled back.",
)
def command(bundle_directory: Path, force_recovery: bool, **overrides: Any) -> None:
    """Run one coordinator replica and its etcd member from its start-up bundle."""
    run_process = partial(run_coordinator, force_recovery=force_recovery)
    run_node(Role.COORDINATOR, run_process, bundle_directory, **overrides)
