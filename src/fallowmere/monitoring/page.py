"""Renders an observation as one self-contained HTML page."""

import asyncio
import base64
import hashlib
from collections import Counter
from importlib.resources import files
from pathlib import Path
from typing import TYPE_CHECKING

import jinja2

from fallowmere.files import write_atomically
from fallowmere.monitoring.banks import BankState
from fallowmere.monitoring.formatting import format_duration, format_megabytes, format_time
from fallowmere.monitoring.measurement import select_measured_banks
from fallowmere.monitoring.observation import Observation
from fallowmere.monitoring.observer import fetch_observation
from fallowmere.monitoring.overview import MAX_NAMED_BANKS, create_overview, list_key_figures
from fallowmere.monitoring.refusals import describe_refusal
from fallowmere.monitoring.service import MAX_LISTED_COUNT, list_service_tables
from fallowmere.monitoring.stored_run import StoredRun
from fallowmere.plurals import format_count
from fallowmere.run_layout import RunLayout

if TYPE_CHECKING:
    from fallowmere.monitoring.plots import Plot

REPORT_FILE_NAME = "report.html"

_SCRIPT = files("fallowmere.monitoring").joinpath("templates/page.js").read_text()
_templates = jinja2.Environment(
    loader=jinja2.PackageLoader("fallowmere.monitoring"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_templates.filters |= {
    function.__name__: function
    for function in (describe_refusal, format_count, format_duration, format_megabytes, format_time)
}


def render_page(observation: Observation, plots: "list[Plot]", refresh_seconds: float | None = None) -> str:
    """Return the page, which updates itself if `refresh_seconds` is given."""
    overview = create_overview(observation)
    state_counts = Counter(bank.state for bank in overview.banks)
    return _templates.get_template("page.html.j2").render(
        observation=observation,
        overview=overview,
        figures=list_key_figures(overview),
        state_counts={state: state_counts[state] for state in BankState if state in state_counts},
        plots=plots,
        measured_banks=select_measured_banks(observation.result),
        service_tables=list_service_tables(observation.service, MAX_LISTED_COUNT)
        if observation.service
        else [],
        refresh_seconds=refresh_seconds,
        max_named_banks=MAX_NAMED_BANKS,
        script=_SCRIPT,
        script_digest=base64.b64encode(hashlib.sha256(_SCRIPT.encode()).digest()).decode(),
    )


def write_report(target: Path, output_path: Path, run_prefix: str | None = None) -> None:
    """Write the report of `target`. Unless that is a finished local run, this runs an event loop."""
    # Imported here because a run would wait a second for matplotlib before it starts.
    from fallowmere.monitoring.plots import draw_plots

    layout = RunLayout(target)
    if layout.summary_path.exists():
        observation = StoredRun(layout, run_prefix).read_observation()
    else:
        observation = asyncio.run(fetch_observation(target, run_prefix))
    page = render_page(observation, draw_plots(observation))
    write_atomically(output_path, page.encode(), is_private=False)
