"""`fallowmere status`."""

import asyncio
from collections.abc import Iterator, Mapping
from pathlib import Path

import click

from fallowmere.cli._nodes import state_directory_option, target_argument
from fallowmere.cli._options import json_option, run_option
from fallowmere.cli._service import format_tables
from fallowmere.cli._tables import escape_text, format_json, format_table
from fallowmere.config import NODE_FILE_NAME, NodeConfig, load_node
from fallowmere.monitoring.observer import fetch_observation
from fallowmere.monitoring.overview import MAX_NAMED_BANKS, Overview, create_overview, list_key_figures
from fallowmere.monitoring.refusals import describe_refusal
from fallowmere.monitoring.service import MAX_LISTED_COUNT, list_service_tables
from fallowmere.transport.identity import Role


@click.command()
@target_argument
@click.option("--banks", "lists_banks", is_flag=True, help="Also list every bank.")
@run_option
@state_directory_option
@json_option
def command(
    target: Path, lists_banks: bool, run_prefix: str | None, state_directory: Path | None, as_json: bool
) -> None:
    """Show whether the run advances, what it lacks, and how good the model is.

    TARGET is the operator's bundle, or a RUN_DIR. Exits with status 1 if no coordinator leads, unless
    TARGET is a finished local run. With a bank's bundle, it shows that bank's runs, budget and versions.
    """
    if (target / NODE_FILE_NAME).is_file():
        node = load_node(target, state_directory=state_directory)
        if node.role is Role.CLIENT:
            return _echo_bank_status(node, as_json)
    overview = create_overview(asyncio.run(fetch_observation(target, run_prefix)))
    if as_json:
        click.echo(format_json(overview))
    else:
        click.echo("\n".join(map(escape_text, _iterate_summary_lines(overview))))
        if overview.service:
            click.echo(f"\n{format_tables(list_service_tables(overview.service, MAX_LISTED_COUNT))}")
        click.echo(f"\n{_format_servers(overview)}")
        if lists_banks:
            click.echo(f"\n{_format_banks(overview)}")
    if overview.leader_name is None and overview.needs_servers:
        raise SystemExit(1)
    return None


def _echo_bank_status(node: NodeConfig, as_json: bool) -> None:
    # These imports load the models, which must not delay the operator's status.
    from fallowmere.cli._bank_status import format_bank_status
    from fallowmere.client.bank_status import read_bank_status

    status = read_bank_status(node)
    click.echo(format_json(status) if as_json else format_bank_status(status))


def _iterate_summary_lines(overview: Overview) -> Iterator[str]:
    yield from (overview.progress, overview.explanation, *overview.server_alerts)
    yield from (f"Run {run_id}: {headline}." for run_id, headline in overview.stalled_runs.items())
    if overview.service and len(overview.service.runs) > 1:
        yield f"This is run {overview.run_id} of model {overview.run_name}; --run selects another."
    if names := overview.absent_banks:
        remainder = ", ... (--banks lists all)" if names[MAX_NAMED_BANKS:] else ""
        yield f"{overview.describe_absence()}: {', '.join(names[:MAX_NAMED_BANKS])}{remainder}"
    yield from ("", overview.quality.conclusion, overview.quality.explanation, "")
    for figure in list_key_figures(overview):
        yield f"{figure.label}: {figure.value} ({figure.note})"
    if shares := [bank.budget_share for bank in overview.banks if bank.budget_share is not None]:
        yield f"Budget use: {max(shares):.0%} at the busiest bank"
    if overview.refusals:
        yield f"Refusals: {_format_refusals(overview.refusals)}"


def _format_refusals(counts: Mapping[str, int]) -> str:
    return "; ".join(f"{describe_refusal(reason)} ({count:,})" for reason, count in counts.items())


def _format_servers(overview: Overview) -> str:
    rows = [
        (server.name, server.role, overview.describe_health(server), server.round, server.note)
        for server in overview.servers
    ]
    return format_table(("server", "role", "health", "round", "note"), rows)


def _format_banks(overview: Overview) -> str:
    # The name follows the numbers, so that neither its length nor its script can displace them.
    rows = [
        (
            bank.state.label + (", slow" if bank.is_slow else ""),
            bank.merged_rounds,
            bank.last_merged_round,
            None if bank.budget_share is None else round(100 * bank.budget_share),
            bank.name
            + (f"  refused: {_format_refusals(bank.refusals)}" if bank.refusals else "")
            + (f"  {bank.reason}" if bank.reason else ""),
        )
        for bank in overview.banks
    ]
    return format_table(("state", "rounds merged", "last round", "budget %", "bank"), rows)
