"""Entry point that imports a subcommand's module only when the subcommand runs."""

import importlib
import sys
from contextlib import nullcontext

import click

from fallowmere.client_imports import limit_client_imports
from fallowmere.errors import FallowmereError

# Listed here so that `--help` imports no command and none of their libraries.
COMMAND_SUMMARIES = {
    "demo": "Generate data, train, retrain, audit and compare with baselines.",
    "generate": "Write the tables of a synthetic consortium.",
    "simulate": "Train with a whole cluster of processes on this machine.",
    "audit": "Check that a local run kept the five promises.",
    "provision": "Create, renew and revoke certificates and start-up bundles.",
    "preflight": "Check a bundle and its connections.",
    "coordinator": "Run one coordinator replica.",
    "aggregator": "Run one aggregator.",
    "client": "Take part in the runs as one bank.",
    "approve": "At a bank: allow a run that waits for its approval.",
    "run": "Submit, schedule, list, pause, resume and cancel runs.",
    "model": "List, promote and roll back model versions.",
    "status": "Show the runs, the servers' health, or a bank's own state.",
    "dashboard": "Serve a live, read-only page on the loopback interface.",
    "report": "Write a self-contained HTML report with plots.",
    "check-data": "Check tables against the schema.",
    "export": "Write a committed round as safetensors and ONNX.",
    "predict": "Score a table with an exported model.",
    "evaluate": "Compare models with each other or with a bank's own scores.",
    "explain": "Show a bank's source weights and most suspect labels.",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMAND_SUMMARIES)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl(list(COMMAND_SUMMARIES.items()))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMAND_SUMMARIES:
            return None
        with limit_client_imports() if cmd_name == "client" and "numpy" not in sys.modules else nullcontext():
            module = importlib.import_module(f"fallowmere.cli.{cmd_name.replace('-', '_')}")
        command: click.Command = module.command
        return command

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except (FallowmereError, OSError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=_LazyGroup, name="fallowmere")
@click.version_option(package_name="fallowmere")
def main() -> None:
    """Train a fraud model across banks without moving raw data."""
