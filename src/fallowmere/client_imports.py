"""Shortens the imports of a client, which many banks of one machine run at once (journal/bank-start.md)."""

import gc
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

# The monotonic time at which the imports of this client's process began. The process has run no other client.
client_start_time: ContextVar[float | None] = ContextVar("client_start_time", default=None)


class _PandasBlocker:
    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("pandas is hidden while the client is imported", name=name)


@contextmanager
def limit_client_imports() -> Iterator[None]:
    """Import without garbage collections, BLAS threads and pandas. A custom model can import pandas later."""
    client_start_time.set(time.monotonic())
    # A bank multiplies on one thread, and each further one spins at its start.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Arrow's own allocator would fault in other pages than those that NumPy has freed.
    os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
    # pyarrow imports pandas at its first array, if that is installed.
    sys.meta_path.insert(0, blocker := _PandasBlocker())
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()
        sys.meta_path.remove(blocker)
