"""Compiles numba kernels with an on-disk cache that costs only time if it is damaged or unwritable."""

import pickle
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar, cast

import numba
from numba.core import caching, serialize

from fallowmere.hashing import compute_digest

_Function = TypeVar("_Function", bound=Callable[..., Any])


class _CheckedEntries(caching.CompileResultCacheImpl):  # type: ignore[misc]
    """Stores each entry with a digest, since numba would execute damaged machine code."""

    def reduce(self, result: Any) -> tuple[str, bytes]:
        content = serialize.dumps(super().reduce(result))
        return compute_digest(content), content

    def rebuild(self, target_context: Any, entry: tuple[str, bytes]) -> Any:
        digest, content = entry
        if compute_digest(content) != digest:
            return None
        return super().rebuild(target_context, pickle.loads(content))


class _KernelCache(caching.Cache):  # type: ignore[misc]
    _impl_class = _CheckedEntries

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        try:
            return super().load_overload(signature, target_context)
        except Exception:  # Unpickling a damaged file can raise any exception.
            with suppress(OSError):
                self.flush()
            return None

    def save_overload(self, signature: Any, result: Any) -> None:
        with suppress(Exception):  # It reads the index, which `flush` may have failed to replace.
            super().save_overload(signature, result)


def compile_cached(function: _Function, argument_types: tuple[object, ...] = ()) -> _Function:
    """Return a kernel that releases the GIL, compiled for `argument_types` now, or else when called."""
    kernel = numba.njit(nogil=True, error_model="numpy")(function)
    with suppress(RuntimeError):  # No cache directory is writable.
        kernel._cache = _KernelCache(function)
    if argument_types:
        kernel.compile(argument_types)
        kernel.disable_compile()
    return cast(_Function, kernel)
