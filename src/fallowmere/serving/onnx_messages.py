"""ONNX's protobuf messages without the rest of the package `onnx`, whose import takes 1 s of CPU time."""

import importlib.machinery
import importlib.util
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

__all__ = [
    "ModelProto",
    "NodeProto",
    "TensorProto",
    "create_graph",
    "create_node",
    "create_tensor",
    "describe_value",
]

if TYPE_CHECKING:
    from onnx import onnx_ml_pb2 as _messages
else:
    # protobuf gives both copies of the module the same classes if `onnx` is imported too.
    _spec = importlib.machinery.PathFinder.find_spec(
        "onnx.onnx_ml_pb2", importlib.util.find_spec("onnx").submodule_search_locations
    )
    _spec.loader.exec_module(_messages := importlib.util.module_from_spec(_spec))

ModelProto, NodeProto, TensorProto = _messages.ModelProto, _messages.NodeProto, _messages.TensorProto

_DATA_TYPES = {
    "bool": TensorProto.BOOL,
    "uint8": TensorProto.UINT8,
    "int32": TensorProto.INT32,
    "int64": TensorProto.INT64,
    "float32": TensorProto.FLOAT,
}


def create_tensor(array: NDArray[Any], name: str) -> Any:
    """Return a `TensorProto`. An array of objects holds texts."""
    tensor = TensorProto(name=name, dims=array.shape)
    if array.dtype == object:
        tensor.data_type = TensorProto.STRING
        tensor.string_data.extend(text.encode() for text in array.ravel())
    else:
        tensor.data_type = _DATA_TYPES[array.dtype.name]
        tensor.raw_data = np.asarray(array, array.dtype.newbyteorder("<")).tobytes()
    return tensor


def create_node(
    operator: str,
    inputs: Sequence[str],
    outputs: Sequence[str],
    name: str = "",
    domain: str = "",
    **attributes: Any,
) -> Any:
    """Return a `NodeProto`. An attribute is an integer, a text, a list of either or a `GraphProto`."""
    node = NodeProto(op_type=operator, input=inputs, output=outputs, name=name or None, domain=domain or None)
    kinds = _messages.AttributeProto
    for key, value in sorted(attributes.items()):
        if isinstance(value, int):
            node.attribute.add(name=key, type=kinds.INT, i=value)
        elif isinstance(value, list) and value and isinstance(value[0], str):
            node.attribute.add(name=key, type=kinds.STRINGS, strings=[text.encode() for text in value])
        elif isinstance(value, list):
            node.attribute.add(name=key, type=kinds.INTS, ints=value)
        elif isinstance(value, str):
            node.attribute.add(name=key, type=kinds.STRING, s=value.encode())
        else:
            node.attribute.add(name=key, type=kinds.GRAPH, g=value)
    return node


def create_graph(
    nodes: Sequence[Any],
    name: str,
    inputs: Sequence[Any],
    outputs: Sequence[Any],
    constants: Sequence[Any] = (),
) -> Any:
    """Return a `GraphProto`. `inputs` and `outputs` are results of `describe_value`."""
    return _messages.GraphProto(node=nodes, name=name, input=inputs, output=outputs, initializer=constants)


def describe_value(name: str, data_type: int, shape: Sequence[str | int | None]) -> Any:
    """Return the `ValueInfoProto` of a tensor. A size is a number, a name, or None if it is unknown."""
    value = _messages.ValueInfoProto(name=name)
    tensor_type = value.type.tensor_type
    tensor_type.elem_type = data_type
    tensor_type.shape.SetInParent()
    for size in shape:
        fields: dict[str, Any] = {"dim_param" if isinstance(size, str) else "dim_value": size}
        tensor_type.shape.dim.add(**fields)
    return value
