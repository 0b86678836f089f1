"""`fallowmere dashboard`."""

import asyncio
from pathlib import Path

import click

from fallowmere.concurrency import run_until_terminated
from fallowmere.monitoring.dashboard import START_TIMEOUT_SECONDS, serve_dashboard


@click.command()
@click.argument("target", type=click.Path(file_okay=False, path_type=Path))
@click.option("--port", type=click.IntRange(0, 65535), default=8050, show_default=True, help="0 picks one.")
def command(target: Path, port: int) -> None:
    """Serve a live, read-only page on the loopback interface.

    TARGET is the operator's bundle, or a RUN_DIR.
    """
    if not target.exists():
        click.echo(
            f"{target} does not exist; waiting {START_TIMEOUT_SECONDS:g} s for `simulate` to create it",
            err=True,
        )
    run_until_terminated(_serve_until_cancelled(target, port))


async def _serve_until_cancelled(target: Path, port: int) -> None:
    async with serve_dashboard(target, port) as url:
        click.echo(f"Serving the dashboard at {url}")
        await asyncio.Event().wait()
