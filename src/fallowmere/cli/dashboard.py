"""`fallowmere dashboard`."""

import asyncio
from pathlib import Path

import click

from fallowmere.cli._nodes import target_argument
from fallowmere.concurrency import run_until_terminated
from fallowmere.monitoring.dashboard import serve_dashboard


@click.command()
@target_argument
@click.option("--port", type=click.IntRange(0, 65535), default=8050, show_default=True, help="0 picks one.")
def command(target: Path, port: int) -> None:
    """Serve a live, read-only page on the loopback interface.

    TARGET is the operator's bundle, or a RUN_DIR.
    """
    run_until_terminated(_serve_until_cancelled(target, port))


async def _serve_until_cancelled(target: Path, port: int) -> None:
    async with serve_dashboard(target, port) as url:
        click.echo(f"Serving the dashboard at {url}")
        await asyncio.Event().wait()
