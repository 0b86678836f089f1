"""Shortens the imports of a client, which many banks of one machine run at once (journal/bank-start.md)."""

import gc
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager


class _PandasBlocker:
    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("pandas is hidden while the client is imported", name=name)


@contextmanager
def limit_client_imports() -> Iterator[None]:
    """Import without garbage collections, BLAS threads and pandas. A custom model can import pandas later."""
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
