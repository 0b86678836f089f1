"""Compiles each kernel once in a process."""

import importlib
import os
import threading
from collections.abc import Callable
from functools import cache

from fallowmere.models.kernels.target import Target

_compiler_lock = threading.Lock()
os.register_at_fork(
    before=_compiler_lock.acquire,
    after_in_parent=_compiler_lock.release,
    after_in_child=_compiler_lock.release,
)


@cache
def load_kernel(module_name: str, name: str, target: Target) -> Callable[..., None]:
    """Return the machine code of `emit_NAME` in the module `module_name` of this package."""
    with _compiler_lock:
        # Imported here because a server needs the model's shapes, and no compiler.
        from fallowmere.models.kernels.compiler import compile_kernel

        module = importlib.import_module(f"{__package__}.{module_name}")
        return compile_kernel(getattr(module, f"emit_{name}"), target)
