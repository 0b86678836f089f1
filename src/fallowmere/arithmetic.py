"""Identifies what, apart from its inputs, determines the bits of a merge."""

import platform
import zlib
from functools import cache
from pathlib import Path

import numpy as np
from threadpoolctl import ThreadpoolController

from fallowmere.hashing import compute_digest

_SOURCE_DIGEST_LENGTH = 12


@cache
def describe_arithmetic() -> str:
    """Return this package's source digest, the versions of NumPy and zlib, and the BLAS kernels in use."""
    sources = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.rglob("*.py")))
    libraries = ThreadpoolController().select(user_api="blas").info()
    kernels = sorted({library.get("architecture", library["internal_api"]) for library in libraries})
    return (
        f"source {compute_digest(sources)[:_SOURCE_DIGEST_LENGTH]} with NumPy {np.__version__} "
        f"and zlib {zlib.ZLIB_RUNTIME_VERSION} "
        f"on {' '.join([platform.machine(), *kernels])}"
    )
