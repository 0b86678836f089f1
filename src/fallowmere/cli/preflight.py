"""`fallowmere preflight`: explains why a node or bank cannot connect."""

import asyncio
from pathlib import Path

import click

from fallowmere.cli._nodes import state_directory_option
from fallowmere.cli._options import EXISTING_DIRECTORY, json_option
from fallowmere.cli._tables import escape_text, format_json
from fallowmere.config import load_node
from fallowmere.provisioning.preflight import Finding, run_preflight

_STATUS_COLORS = {"ok": "green", "warning": "yellow", "failed": "red"}


@click.command("preflight")
@click.argument("bundle_directory", type=EXISTING_DIRECTORY)
@click.option("--proxy", help="CONNECT proxy, as http[s]://[user:password@]host:port; overrides node.toml.")
@click.option(
    "--timeout", type=click.FloatRange(min=0.01), default=10.0, show_default=True, help="In seconds."
)
@state_directory_option
@json_option
def command(
    bundle_directory: Path, proxy: str | None, timeout: float, state_directory: Path | None, as_json: bool
) -> None:
    """Check a bundle and its connections: TLS, names, expiry, clocks, proxy and versions.

    A bank's bytes are metered in its state directory. Exits with status 1 if a check failed.
    """
    node = load_node(bundle_directory, proxy=proxy, state_directory=state_directory)
    findings = asyncio.run(run_preflight(node, timeout))
    has_passed = all(finding.status != "failed" for finding in findings)
    if as_json:
        click.echo(format_json({"passed": has_passed, "findings": findings}))
    else:
        _print_table(findings)
    if not has_passed:
        raise SystemExit(1)


def _print_table(findings: list[Finding]) -> None:
    target_width = max(len(finding.target) for finding in findings)
    for finding in findings:
        status = click.style(f"{finding.status:7}", fg=_STATUS_COLORS[finding.status])
        click.echo(f"{finding.target:{target_width}}  {status}  {escape_text(finding.detail)}")
        if finding.advice:
            click.echo(f"{'':{target_width + 11}}{escape_text(finding.advice)}")
