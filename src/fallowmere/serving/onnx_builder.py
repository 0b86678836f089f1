"""Collects the nodes and the constants of an ONNX graph."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fallowmere.serving.onnx_messages import create_node, create_tensor

RUNTIME_DOMAIN, ML_DOMAIN = "com.microsoft", "ai.onnx.ml"


class GraphBuilder:
    """A value is the name of a tensor, and any other input becomes a constant of float32 or int64."""

    def __init__(self) -> None:
        self.nodes: list[Any] = []
        self.constants: list[Any] = []

    def add_node(self, operator: str, *inputs: str | ArrayLike, output: str = "", **attributes: Any) -> str:
        """Append a node, and return its output."""
        output = output or f"{operator}_{len(self.nodes)}"
        names = [
            value if isinstance(value, str) else self.add_constant(_widen_array(value)) for value in inputs
        ]
        # ONNX Runtime before 1.22 names a fused node after its parts, and refuses equal names.
        self.nodes.append(create_node(operator, names, [output], name=output, **attributes))
        return output

    def add_constant(self, array: NDArray[Any]) -> str:
        """Return a value that has the type of `array`."""
        self.constants.append(create_tensor(array, name := f"constant_{len(self.constants)}"))
        return name

    def add_lookup(self, value: str, keys: list[int], results: list[int], default: int = -1) -> str:
        """Return the item of `results` for each int64 of `value` among `keys`, and otherwise `default`."""
        return self.add_node(
            "LabelEncoder",
            value,
            domain=ML_DOMAIN,
            keys_int64s=keys,
            values_int64s=results,
            default_int64=default,
        )


def _widen_array(value: ArrayLike) -> NDArray[Any]:
    array = np.asarray(value)
    return array.astype(np.float32 if array.dtype.kind == "f" else np.int64)
