"""Renders an overview as one self-contained HTML page without scripts."""

import asyncio
from pathlib import Path

import jinja2

from fallowmere.config import NODE_FILE_NAME
from fallowmere.files import write_atomically
from fallowmere.monitoring.cluster_status import open_monitor
from fallowmere.monitoring.overview import History, Overview, fetch_overview, read_overview
from fallowmere.monitoring.plots import draw_plots
from fallowmere.plurals import format_count
from fallowmere.provisioning.provision import load_operator
from fallowmere.run_layout import RunLayout
from fallowmere.transport.identity import Role

REPORT_FILE_NAME = "report.html"
LISTED_BANK_COUNT = 6

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader("fallowmere.monitoring", ""),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


def render_page(overview: Overview, refresh_seconds: int | None = None) -> str:
    """Return the page, which reloads itself if `refresh_seconds` is given."""
    participation = overview.history.participation
    return _templates.get_template("page.html.j2").render(
        format_count=format_count,
        overview=overview,
        run=overview.run,
        refresh_seconds=refresh_seconds,
        figures=_list_figures(overview),
        plots=draw_plots(overview),
        rarest_banks=sorted(overview.banks, key=participation.__getitem__)[:LISTED_BANK_COUNT],
    )


def write_report(target: Path, output_path: Path) -> None:
    """Write the report of `target`: a local run's directory, or a running cluster's operator bundle."""

    async def fetch_live_overview() -> Overview:
        async with open_monitor(load_operator(target)) as monitor:
            return await fetch_overview(monitor, History())

    layout = RunLayout(target)
    is_bundle = (target / NODE_FILE_NAME).exists()
    is_local_run = layout.get_role_directory(Role.COORDINATOR).is_dir() and not is_bundle
    overview = read_overview(layout) if is_local_run else asyncio.run(fetch_live_overview())
    write_atomically(output_path, render_page(overview).encode())


def _list_figures(overview: Overview) -> dict[str, str]:
    rounds = overview.history.rounds
    figures = {
        "Committed rounds": str(max(len(rounds) - 1, 0))
        + (f" of {count}" if (count := overview.run.rounds.count) else ""),
        "Aborted attempts": str(sum(point.aborted_count for point in rounds)),
        "Contributing banks": str(len(overview.history.participation)),
    }
    if overview.budget_bytes:
        figures["Highest budget use"] = (
            f"{max(overview.bytes_by_bank.values(), default=0) / overview.budget_bytes:.0%}"
        )
    if quality := overview.quality:
        figures["Hours"] = f"{quality.hours:.2f}"
        if quality.mean_average_precision is not None:
            figures["Mean test AP"] = f"{quality.mean_average_precision:.3f}"
            figures["10th percentile AP"] = f"{quality.p10_average_precision:.3f}"
    return figures
