"""Vectors of 16 float32 lanes for numba, whose automatic vectorization fails on butterflies and bit masks.

Each operation is portable LLVM IR: it is one instruction with AVX-512, and LLVM splits it elsewhere.
The operations are callable only from compiled code, and do not check bounds.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

from fallowmere.codec.kernels import LANES
from fallowmere.codec.layout import BLOCK_SIZE

ROWS = BLOCK_SIZE // LANES

_FLOATS = ir.VectorType(ir.FloatType(), LANES)
_INTEGERS = ir.VectorType(ir.IntType(32), LANES)
_FLAGS = ir.VectorType(ir.IntType(1), LANES)


class _VectorType(types.Type):  # type: ignore[misc]
    """The numba type of 16 float32 lanes."""


register_model(_VectorType)(lambda manager, vector_type: models.PrimitiveModel(manager, vector_type, _FLOATS))
_VECTOR = _VectorType("float32x16")


def _define_intrinsic(result_type: Any) -> Callable[[Callable[..., Any]], Any]:
    """Turn `emit(builder, *arguments)`, which builds IR, into a function for compiled code.

    An array argument reaches `emit` as the pointer to its data.
    """

    def decorate(emit: Callable[..., Any]) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            values = [
                context.make_array(kind)(context, builder, value).data
                if isinstance(kind, types.Array)
                else value
                for kind, value in zip(
                    signature.args[0], cgutils.unpack_tuple(builder, arguments[0]), strict=True
                )
            ]
            return emit(builder, *values) or context.get_dummy_value()

        def infer_types(_context: Any, *argument_types: Any) -> Any:
            return result_type(types.StarArgTuple.from_types(argument_types)), generate_code

        return intrinsic(infer_types)

    return decorate


def _define_operator(function: Any, instruction: str) -> None:
    type_callable(function)(lambda _: lambda left, right: _VECTOR if left == right == _VECTOR else None)
    lower_builtin(function, _VECTOR, _VECTOR)(
        lambda _context, builder, _signature, operands: getattr(builder, instruction)(*operands)
    )


for _function, _instruction in (
    (operator.add, "fadd"),
    (operator.iadd, "fadd"),
    (operator.sub, "fsub"),
    (operator.mul, "fmul"),
):
    _define_operator(_function, _instruction)


def _call_llvm_function(builder: Any, name: str, *operands: Any) -> Any:
    function_type = ir.FunctionType(_FLOATS, [_FLOATS] * len(operands))
    function = cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}.v{LANES}f32")
    return builder.call(function, operands)


def _get_row(builder: Any, pointer: Any, row: Any, row_type: Any) -> Any:
    return builder.gep(builder.bitcast(pointer, row_type.as_pointer()), [row])


def _exchange_lanes(builder: Any, vector: Any, distance: int) -> Any:
    return builder.shuffle_vector(vector, vector, _INTEGERS([lane ^ distance for lane in range(LANES)]))


@_define_intrinsic(types.CPointer(_VECTOR))
def allocate_block(builder: Any) -> Any:
    """Return `ROWS` aligned vectors on the stack of the calling function."""
    return cgutils.alloca_once(builder, _FLOATS, size=ROWS)


@_define_intrinsic(_VECTOR)
def load_row(builder: Any, array: Any, row: Any) -> Any:
    """Return `array[16 * row : 16 * row + 16]` of a float32 array."""
    return builder.load(_get_row(builder, array, row, _FLOATS), align=1)


@_define_intrinsic(types.none)
def store_row(builder: Any, array: Any, row: Any, vector: Any) -> None:
    """Overwrite a row of a float32 array."""
    builder.store(vector, _get_row(builder, array, row, _FLOATS), align=1)


@_define_intrinsic(_VECTOR)
def load_integer_row(builder: Any, array: Any, row: Any) -> Any:
    """Return a row of an int32 array, rounded to float32."""
    return builder.sitofp(builder.load(_get_row(builder, array, row, _INTEGERS), align=1), _FLOATS)


@_define_intrinsic(types.none)
def add_to_integer_row(builder: Any, array: Any, row: Any, vector: Any) -> None:
    """Round `vector` to the nearest integers, ties to even, and add it to a row of an int32 array."""
    pointer = _get_row(builder, array, row, _INTEGERS)
    integers = builder.fptosi(_call_llvm_function(builder, "rint", vector), _INTEGERS)
    builder.store(builder.add(builder.load(pointer, align=1), integers), pointer, align=1)


@_define_intrinsic(_VECTOR)
def broadcast_value(builder: Any, value: Any) -> Any:
    """Return a vector with the float64 `value`, rounded to float32, in every lane."""
    first = builder.insert_element(_FLOATS(None), builder.fptrunc(value, ir.FloatType()), ir.IntType(32)(0))
    return builder.shuffle_vector(first, first, _INTEGERS(None))


@_define_intrinsic(_VECTOR)
def clamp_lanes(builder: Any, vector: Any, bound: Any) -> Any:
    """Return `vector` limited to the range from `-bound` to `bound`."""
    vector = builder.select(builder.fcmp_ordered("<", vector, bound), vector, bound)
    return builder.select(builder.fcmp_ordered(">", vector, builder.fneg(bound)), vector, builder.fneg(bound))


@_define_intrinsic(_VECTOR)
def negate_lanes(builder: Any, vector: Any, mask: Any) -> Any:
    """Negate the lanes whose bit is set in the lowest 16 bits of the integer `mask`."""
    flags = builder.bitcast(builder.trunc(mask, ir.IntType(LANES)), _FLAGS)
    return builder.select(flags, builder.fneg(vector), vector)


@_define_intrinsic(types.uint16)
def find_negative_lanes(builder: Any, vector: Any) -> Any:
    """Return a mask with one bit set for each negative lane."""
    return builder.bitcast(builder.fcmp_ordered("<", vector, _FLOATS(None)), ir.IntType(LANES))


@_define_intrinsic(types.float64)
def sum_lanes(builder: Any, vector: Any) -> Any:
    """Return the sum of the lanes, added in a fixed order."""
    for distance in (1, 2, 4, 8):
        vector = builder.fadd(vector, _exchange_lanes(builder, vector, distance))
    return builder.fpext(builder.extract_element(vector, ir.IntType(32)(0)), ir.DoubleType())


@_define_intrinsic(_VECTOR)
def transform_lanes(builder: Any, vector: Any) -> Any:
    """Return the 16-point Walsh-Hadamard transform. Products with 1 and -1 are exact, fused or not."""
    for distance in (1, 2, 4, 8):
        signs = _FLOATS([-1.0 if lane & distance else 1.0 for lane in range(LANES)])
        vector = _call_llvm_function(
            builder, "fmuladd", vector, signs, _exchange_lanes(builder, vector, distance)
        )
    return vector


@_define_intrinsic(types.none)
def prefetch_row(builder: Any, array: Any, row: Any) -> None:
    """Start loading a row of an array of 4-byte values into the cache. `row` may be out of bounds."""
    pointer = builder.bitcast(_get_row(builder, array, row, _FLOATS), cgutils.voidptr_t)
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    builder.call(function, [pointer, *(cgutils.int32_t(value) for value in (0, 3, 1))])
