"""The plots of an overview, as inline SVG."""

import io
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import pairwise

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, MaxNLocator

from fallowmere.monitoring.overview import Overview

QUALITY_METRIC = "held_out_average_precision"
LOSS_METRIC = "outer_loss"
_SMOOTHING = 0.2
_BLUE, _PALE_BLUE, _RED = "#1f5fa8", "#a9c4e4", "#b3261e"


@dataclass(frozen=True)
class Plot:
    """One figure. Its SVG holds numbers and fixed labels only, never a name from the run."""

    title: str
    svg: str


def draw_plots(overview: Overview) -> list[Plot]:
    """Return every plot of the page."""
    budget_title = f"Budget use in {'the current window' if overview.is_live else 'the fullest window'}"
    return [
        _draw_plot(
            "Quality on held-out trusted rows", lambda axes: _plot_metric(axes, overview, QUALITY_METRIC)
        ),
        _draw_plot("Loss on trusted rows", lambda axes: _plot_metric(axes, overview, LOSS_METRIC)),
        _draw_plot("Round time and aborts", lambda axes: _plot_round_times(axes, overview)),
        _draw_plot("Contributions in each round", lambda axes: _plot_contributions(axes, overview)),
        _draw_plot("Participation of each bank", lambda axes: _plot_participation(axes, overview)),
        _draw_plot(budget_title, lambda axes: _plot_budget(axes, overview)),
    ]


def _draw_plot(title: str, plot: Callable[[Axes], None]) -> Plot:
    with matplotlib.rc_context({"svg.fonttype": "none", "font.size": 9, "legend.frameon": False}):
        figure = Figure(figsize=(4.8, 2.6))
        figure.subplots_adjust(left=0.14, right=0.98, top=0.95, bottom=0.17)
        axes = figure.add_subplot()
        axes.spines[["top", "right"]].set_visible(False)
        axes.xaxis.set_major_locator(MaxNLocator(nbins=6, integer=True))
        plot(axes)
        if axes.get_legend_handles_labels()[0]:
            axes.legend()
        output = io.StringIO()
        figure.savefig(output, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    document = output.getvalue()
    return Plot(title, document[document.index("<svg") :])


def _plot_metric(axes: Axes, overview: Overview, name: str) -> None:
    points = [point for point in overview.history.rounds if name in point.metrics]
    if not points:
        axes.set_axis_off()
        axes.text(0.5, 0.5, "No round has reported this yet", ha="center", transform=axes.transAxes)
        return
    rounds, values = [point.round for point in points], [point.metrics[name] for point in points]
    smoothed = values[:1]
    for value in values[1:]:
        smoothed.append(smoothed[-1] + _SMOOTHING * (value - smoothed[-1]))
    axes.plot(rounds, values, color=_PALE_BLUE, linewidth=1, label="the round's cohort")
    axes.plot(rounds, smoothed, color=_BLUE, label="moving average")
    axes.set(xlabel="round", ylabel="average precision" if name == QUALITY_METRIC else "loss")


def _plot_round_times(axes: Axes, overview: Overview) -> None:
    points = overview.history.rounds[1:]
    seconds = [point.time - previous.time for previous, point in pairwise(overview.history.rounds)]
    axes.plot([point.round for point in points], seconds, color=_BLUE)
    if aborts := [
        (point.round, time) for point, time in zip(points, seconds, strict=True) if point.aborted_count
    ]:
        axes.plot(*zip(*aborts, strict=True), "x", color=_RED, label="retried after an abort")
    axes.set(xlabel="round", ylabel="seconds")
    # One wait for banks or for budget would flatten all other rounds on a linear scale.
    if positive_seconds := [value for value in seconds if value > 0]:
        axes.set(yscale="log", ylim=(min(positive_seconds) / 2, max(positive_seconds) * 2))
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 3)))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.minorticks_off()


def _plot_contributions(axes: Axes, overview: Overview) -> None:
    points = overview.history.rounds[1:]
    rounds = [point.round for point in points]
    axes.step(rounds, [point.contribution_count for point in points], where="mid", color=_BLUE)
    axes.step(rounds, [point.quorum for point in points], "--", where="mid", color=_RED, label="quorum")
    axes.update_datalim([(1, 0)], updatex=False)
    axes.margins(y=0.25)
    axes.set(xlabel="round", ylabel="banks", ylim=(0, None))


def _plot_participation(axes: Axes, overview: Overview) -> None:
    participation = overview.history.participation
    _plot_ranking(axes, [participation[bank] for bank in overview.banks], "merged rounds")


def _plot_budget(axes: Axes, overview: Overview) -> None:
    if overview.budget_bytes:
        axes.axhline(overview.budget_bytes / 1e6, linestyle="--", color=_RED, label="budget")
    _plot_ranking(axes, [byte_count / 1e6 for byte_count in overview.bytes_by_bank.values()], "MB")


def _plot_ranking(axes: Axes, values: Sequence[float], unit: str) -> None:
    if values:
        axes.stairs(sorted(values, reverse=True), fill=True, color=_PALE_BLUE)
    axes.margins(y=0.25)
    axes.set(xlabel="banks, highest first", ylabel=unit, ylim=(0, None))
