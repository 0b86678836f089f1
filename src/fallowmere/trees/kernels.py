"""The array types of the trees, and their compiled loops over rows. Only banks run those."""

from collections.abc import Callable
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from fallowmere.models.kernels.loader import load_kernel
from fallowmere.models.kernels.target import detect_target

Bins: TypeAlias = NDArray[np.uint8]
Floats: TypeAlias = NDArray[np.float32]
Integers: TypeAlias = NDArray[np.int32]
Flags: TypeAlias = NDArray[np.bool_]

LEAF_COLUMN = -1


def load_tree_kernel(name: str) -> Callable[..., None]:
    """Return the machine code of `emit_NAME` in `fallowmere.models.kernels.tree_code`."""
    return load_kernel("tree_code", name, detect_target(is_exact=True))
