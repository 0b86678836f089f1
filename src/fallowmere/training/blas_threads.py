"""Limits BLAS to one thread, a setting that all threads of the process share."""

import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from threadpoolctl import ThreadpoolController

_lock = threading.Lock()
_limits = ExitStack()
_limited_controllers: set[ThreadpoolController] = set()
_active_blocks: list[ThreadpoolController] = []


@contextmanager
def limit_blas_threads(controller: ThreadpoolController) -> Iterator[None]:
    """Limit the libraries of `controller` until the last of all concurrent blocks has ended."""
    with _lock:
        if controller not in _limited_controllers:
            _limits.callback(_release_control, controller)
            _limits.callback(controller.limit(limits=1, user_api="blas").restore_original_limits)
            _release_control(controller)
            _limited_controllers.add(controller)
        _active_blocks.append(controller)
    try:
        yield
    finally:
        with _lock:
            _active_blocks.remove(controller)
            if not _active_blocks:
                _limits.close()
                _limited_controllers.clear()


def _release_control(controller: ThreadpoolController) -> None:
    """Let any thread set the next limit.

    threadpoolctl 3.8 ignores all threads but the first that sets one, until that leaves a `with` block.
    """
    with controller.limit():
        pass
