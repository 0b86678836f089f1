"""The plots of an observation, as inline SVG."""

import io
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise

import matplotlib.style
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, MaxNLocator

from fallowmere.bilevel.default.monitor import REFERENCE_FRAUD_RATE
from fallowmere.monitoring.measurement import PRECISION_METRIC, select_measured_banks
from fallowmere.monitoring.observation import Observation

LOSS_METRIC = "outer_loss"
_SMOOTHING = 0.2
_BLUE, _PALE_BLUE, _RED, _GREY, _PALE_GREY = "#1f5fa8", "#a9c4e4", "#b3261e", "#566274", "#e6eaf0"
_STYLE = {
    "svg.fonttype": "none",
    "font.size": 10,
    "legend.frameon": False,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.axisbelow": True,
    **dict.fromkeys(("axes.edgecolor", "axes.labelcolor", "text.color", "xtick.color", "ytick.color"), _GREY),
}


@dataclass(frozen=True)
class Plot:
    """One figure. Its SVG holds numbers and fixed labels only, never a name from the run."""

    title: str
    svg: str


def draw_plots(observation: Observation) -> list[Plot]:
    """Return every plot for which `observation` has data."""
    history = observation.history
    has_bank_quality = bool(select_measured_banks(observation.result))
    has_loss = history.find_metric(LOSS_METRIC) is not None
    candidates = [
        ("Spread over banks", _plot_spread, has_bank_quality),
        (
            "Quality during training",
            _plot_quality,
            history.find_metric(PRECISION_METRIC) is not None,
        ),
        ("Loss on trusted rows", _plot_loss, has_loss and not has_bank_quality),
        ("Round time and aborts", _plot_round_times, history.committed_rounds > 0),
        ("Banks in each round", _plot_contributions, history.committed_rounds > 0),
    ]
    return [Plot(title, _draw_svg(plot, observation)) for title, plot, has_data in candidates if has_data]


def _draw_svg(plot: Callable[[Axes, Observation], None], observation: Observation) -> str:
    with matplotlib.style.context(_STYLE):
        figure = Figure(figsize=(4.0, 2.6))
        figure.subplots_adjust(left=0.17, right=0.96, top=0.88, bottom=0.18)
        axes = figure.add_subplot(xlabel="round")
        axes.grid(axis="y", color=_PALE_GREY)
        axes.xaxis.set_major_locator(MaxNLocator(nbins=5, integer=True, min_n_ticks=1))
        plot(axes, observation)
        if axes.get_legend_handles_labels()[0]:
            axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=2, borderaxespad=0, columnspacing=1)
        output = io.StringIO()
        figure.savefig(output, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    document = output.getvalue()
    return document[document.index("<svg") :]


def _plot_spread(axes: Axes, observation: Observation) -> None:
    banks = sorted(
        select_measured_banks(observation.result).values(), key=lambda bank: -bank.average_precision
    )
    axes.stairs([bank.average_precision for bank in banks], fill=True, color=_PALE_BLUE, label="model")
    axes.stairs([bank.fraud_rate for bank in banks], fill=True, color=_GREY, label="random scores")
    axes.set(xlabel="banks, best first", ylabel="average precision")


def _plot_quality(axes: Axes, observation: Observation) -> None:
    rounds, values = observation.history.list_metric(PRECISION_METRIC)
    axes.plot(rounds, values, color=_BLUE, marker=".", markevery=[-1], label="model")
    axes.axhline(REFERENCE_FRAUD_RATE, linestyle="--", color=_GREY, label="random scores")
    # The least range keeps the noise of an untrained model from looking like progress.
    axes.set(ylabel="average precision", ylim=(0, max(1.1 * max(values), 10 * REFERENCE_FRAUD_RATE)))


def _plot_loss(axes: Axes, observation: Observation) -> None:
    rounds, values = observation.history.list_metric(LOSS_METRIC)
    smoothed = values[:1]
    for value in values[1:]:
        smoothed.append(smoothed[-1] + _SMOOTHING * (value - smoothed[-1]))
    axes.plot(rounds, values, color=_PALE_BLUE, linewidth=1, label="each round")
    axes.plot(rounds, smoothed, color=_BLUE, marker=".", markevery=[-1], label="moving average")
    axes.set(ylabel="loss")


def _plot_round_times(axes: Axes, observation: Observation) -> None:
    points = observation.history.rounds[1:]
    seconds = [point.time - previous.time for previous, point in pairwise(observation.history.rounds)]
    axes.plot([point.round for point in points], seconds, color=_BLUE, marker=".", markevery=[-1])
    if aborts := [
        (point.round, time) for point, time in zip(points, seconds, strict=True) if point.aborted_count
    ]:
        axes.plot(*zip(*aborts, strict=True), "x", color=_RED, label="retried after an abort")
    axes.set(ylabel="seconds")
    # One wait for banks or for budget would flatten all other rounds on a linear scale.
    if positive_seconds := [value for value in seconds if value > 0]:
        axes.set(yscale="log", ylim=(min(positive_seconds) / 2, max(positive_seconds) * 2))
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 3)))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.minorticks_off()


def _plot_contributions(axes: Axes, observation: Observation) -> None:
    points = observation.history.rounds[1:]
    rounds, counts = [point.round for point in points], [point.contribution_count for point in points]
    axes.plot(rounds, counts, color=_BLUE, marker=".", markevery=[-1], label="merged")
    axes.step(rounds, [point.quorum for point in points], "--", where="mid", color=_GREY, label="quorum")
    axes.yaxis.set_major_locator(MaxNLocator(nbins=5, integer=True))
    axes.set(ylabel="banks", ylim=(0, 1.1 * max(*counts, 1)))
