"""The array types of the trees, and their compiled loops. Only a process that uses trees loads numba."""

import importlib
from types import ModuleType
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Bins: TypeAlias = NDArray[np.uint8]
Floats: TypeAlias = NDArray[np.float32]
Integers: TypeAlias = NDArray[np.int32]
Flags: TypeAlias = NDArray[np.bool_]

LEAF_COLUMN = -1


def load_kernels() -> ModuleType:
    """Return the module `compiled_kernels`."""
    return importlib.import_module("fallowmere.trees.compiled_kernels")
