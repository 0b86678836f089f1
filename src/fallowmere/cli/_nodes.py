"""What the commands that act as one node have in common."""

from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import click

from fallowmere.cli._event_echo import echo_events
from fallowmere.cli._options import EXISTING_DIRECTORY, OUTPUT_DIRECTORY
from fallowmere.concurrency import run_until_terminated
from fallowmere.config import NodeConfig, load_node
from fallowmere.errors import INPUT_ERROR_EXIT_CODE, InputError
from fallowmere.events import EVENT_FILE_NAME
from fallowmere.provisioning.preflight import check_identity
from fallowmere.training.warmup import load_codec_kernels
from fallowmere.transport.identity import Role

bundle_argument = click.argument("bundle_directory", metavar="BUNDLE_DIR", type=EXISTING_DIRECTORY)
target_argument = click.argument("target", type=EXISTING_DIRECTORY)
state_directory_option = click.option(
    "--state-directory",
    type=OUTPUT_DIRECTORY,
    help="Where the node keeps its state and event log.  [default: BUNDLE_DIR/state]",
)
listen_option = click.option(
    "--listen", "listen_host", metavar="HOST", help="The address to bind, if not the advertised host."
)


class _NodeInputError(click.ClickException):
    exit_code = INPUT_ERROR_EXIT_CODE


def run_node(
    role: Role,
    run_process: Callable[[NodeConfig], Coroutine[Any, Any, None]],
    bundle_directory: Path,
    **overrides: Any,
) -> None:
    """Run `run_process` for the bundle of a node with `role`, until it returns or a signal ends it.

    A failure that a restart does not correct exits with `INPUT_ERROR_EXIT_CODE`.
    """
    try:
        node = load_node(bundle_directory, **overrides)
        if node.role is not role:
            raise InputError(
                f"{bundle_directory} is the bundle of {node.role} {node.name!r}, expected role {role}"
            )
        if failures := check_identity(node):
            raise InputError(f"{bundle_directory}: {failures[0].detail}. {failures[0].advice}")
        _announce_node(node)
        load_codec_kernels(node.run.training)
        with echo_events():
            run_until_terminated(run_process(node))
    except (InputError, PermissionError) as error:
        raise _NodeInputError(str(error)) from error


def _announce_node(node: NodeConfig) -> None:
    address = "" if node.role is Role.CLIENT else f" on host {node.bind_host}, port {node.server.port}"
    event_path = node.state_directory / EVENT_FILE_NAME
    click.echo(f"Starting {node.role} {node.name}{address}; events go to {event_path}", err=True)
