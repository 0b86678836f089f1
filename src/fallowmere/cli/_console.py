"""What `simulate` and `demo` print, and how they end on a signal."""

import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

import click

from fallowmere.api import ProgressListener, Summary
from fallowmere.plurals import format_count
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.settings import count_rounds, is_final_round

TERMINAL_INTERVAL_SECONDS = 0.1
LOG_INTERVAL_SECONDS = 2.0

_METRIC_LABELS = {"outer_loss": "trusted loss", "held_out_average_precision": "held-out AP"}


class ConsoleListener(ProgressListener):
    """Writes progress to standard error: on a terminal in one line that changes, otherwise line by line."""

    def __init__(self) -> None:
        self._is_terminal = sys.stderr.isatty()
        self._started_at = time.monotonic()
        self._next_commit_time = 0.0

    def report_message(self, message: str) -> None:
        self._write_line(message, is_temporary=False)

    def report_commit(self, record: CommitRecord, round_count: int | None) -> None:
        is_last = is_final_round(round_count, record.round, record.metrics)
        if record.round == 0 or (time.monotonic() < self._next_commit_time and not is_last):
            return
        interval = TERMINAL_INTERVAL_SECONDS if self._is_terminal else LOG_INTERVAL_SECONDS
        self._next_commit_time = time.monotonic() + interval
        figures = [format_count(len(record.contributions), "bank")]
        figures += [
            f"{label} {record.metrics[key]:.4f}"
            for key, label in _METRIC_LABELS.items()
            if key in record.metrics
        ]
        abandoned_count = record.round - count_rounds(record.round, record.metrics)
        total = f"/{round_count + abandoned_count}" if round_count else ""
        line = f"Round {record.round}{total}: {', '.join(figures)}"
        self._write_line(line, is_temporary=self._is_terminal and not is_last)

    def _write_line(self, line: str, is_temporary: bool) -> None:
        erase_line = "\r\x1b[K" if self._is_terminal else ""
        elapsed_seconds = time.monotonic() - self._started_at
        click.echo(f"{erase_line}[{elapsed_seconds:5.0f} s] {line}", nl=not is_temporary, err=True)


@contextmanager
def end_run_on_signals() -> Iterator[None]:
    """Make SIGTERM act as Ctrl-C in the block, and say how to continue after either."""
    # A shell starts background jobs with SIGINT ignored.
    interrupt_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    terminate_handler = signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    try:
        yield
    except KeyboardInterrupt:
        click.echo("\nInterrupted. The same command resumes from the last committed round.", err=True)
        raise SystemExit(128 + signal.SIGINT) from None
    finally:
        signal.signal(signal.SIGINT, interrupt_handler)
        signal.signal(signal.SIGTERM, terminate_handler)


def format_figure(value: float | None) -> str:
    """Return a quality figure, which is missing if no test table has labels of both classes."""
    return "n/a" if value is None else f"{value:.3f}"


def describe_uploads(summary: Summary) -> str:
    """Return the bytes of the busiest bank against its budget."""
    hourly_megabytes = summary.hourly_budget_bytes / 1e6
    return (
        f"The busiest bank uploaded {summary.max_uploaded_bytes / 1e6:.2f} MB: "
        f"{summary.budget_hours:.2f} hours of its budget of {hourly_megabytes:.3g} MB an hour"
    )
