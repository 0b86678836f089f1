"""`fallowmere coordinator`."""

import os
import threading
from pathlib import Path
from typing import Any

import click

from fallowmere.cli._nodes import bundle_argument, listen_option, run_node, state_directory_option
from fallowmere.cli._options import EXISTING_FILE
from fallowmere.config import NodeConfig
from fallowmere.coordinator.process import run_coordinator
from fallowmere.errors import INPUT_ERROR_EXIT_CODE, InputError
from fallowmere.transport.identity import Role

# After the coordinator has stopped, its process waits this long for threads. A merge may never return.
EXIT_TIMEOUT_SECONDS = 5.0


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
    failures: list[Exception] = []
    timer = threading.Timer(EXIT_TIMEOUT_SECONDS, _exit_now, [failures])

    async def run_process(node: NodeConfig) -> None:
        try:
            await run_coordinator(node, force_recovery)
        except Exception as error:
            failures.append(error)
            raise
        finally:
            timer.start()

    try:
        run_node(Role.COORDINATOR, run_process, bundle_directory, **overrides)
    finally:
        timer.cancel()


def _exit_now(failures: list[Exception]) -> None:
    """End the process with the exit code that it would have had after its threads."""
    for error in failures:
        click.echo(f"Error: {error}", err=True)
        os._exit(INPUT_ERROR_EXIT_CODE if isinstance(error, InputError | PermissionError) else 1)
    os._exit(0)
