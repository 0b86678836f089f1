"""`fallowmere dashboard`."""

import asyncio
from pathlib import Path

import click

from fallowmere.cli._options import run_option
from fallowmere.concurrency import run_until_terminated
from fallowmere.monitoring.dashboard import START_TIMEOUT_SECONDS, serve_dashboard


@click.command()
@click.argument("target", type=click.Path(file_okay=False, path_type=Path))
@click.option("--port", type=click.IntRange(0, 65535), default=8050, show_default=True, help="0 picks one.")
@run_option
def command(target: Path, port: int, run_prefix: str | None) -> None:
    """Serve a live, read-only page on the loopback interface.

    TARGET is the operator's bundle, or a RUN_DIR.
    """
    if not target.exists():
        click.echo(
            f"{target} does not exist; waiting {START_TIMEOUT_SECONDS:g} s for `simulate` to create it",
            err=True,
        )
    run_until_terminated(_serve_until_cancelled(target, port, run_prefix))


async def _serve_until_cancelled(target: Path, port: int, run_prefix: str | None) -> None:
    async with serve_dashboard(target, port, run_prefix) as url:
        click.echo(f"Serving the dashboard at {url}")
        await asyncio.Event().wait()
