"""The progress bar of the commands that score a table."""

import itertools
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext

import click

from fallowmere.serving.progress import report_progress


@contextmanager
def show_progress() -> Iterator[None]:
    """Show a bar for each pass over a table in this block, if standard error is a terminal."""
    # An error leaves a pass unfinished, and its bar must end before the message.
    with ExitStack() as bar_stack:

        def open_bar(label: str, row_count: int | None) -> AbstractContextManager[Callable[[int], object]]:
            bar_stack.close()
            bar = click.progressbar(itertools.count(), row_count, label, show_pos=True, file=sys.stderr)
            return nullcontext(bar_stack.enter_context(bar).update)

        with report_progress(open_bar) if sys.stderr.isatty() else nullcontext():
            yield
