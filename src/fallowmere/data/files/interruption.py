"""Ends or pauses a thread that reads or awaits a table, which cancelling its task would not."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from fallowmere.errors import FallowmereError

_stop_event: ContextVar[threading.Event | None] = ContextVar("stop_event", default=None)
_pause: ContextVar[Callable[[], None] | None] = ContextVar("pause", default=None)


class ReadInterruptedError(FallowmereError):
    """The event of the enclosing `interrupt_on` block was set."""


@contextmanager
def interrupt_on(stop_event: threading.Event) -> Iterator[None]:
    """Make `check_interruption` raise in this block once `stop_event` is set."""
    token = _stop_event.set(stop_event)
    try:
        yield
    finally:
        _stop_event.reset(token)


@contextmanager
def pause_with(pause: Callable[[], None]) -> Iterator[None]:
    """Make `check_interruption` call `pause` in this block."""
    token = _pause.set(pause)
    try:
        yield
    finally:
        _pause.reset(token)


def check_interruption(timeout_seconds: float = 0.0) -> None:
    """Raise `ReadInterruptedError` if the stop event is set now or within `timeout_seconds`."""
    if pause := _pause.get():
        pause()
    if (_stop_event.get() or threading.Event()).wait(timeout_seconds):
        raise ReadInterruptedError("stopped before the table was read")
