"""Compiles a Python function that emits vector operations into machine code for this processor.

numba would take seconds to import and to compile in every process with a cold cache. This takes
milliseconds for each kernel, so it needs no cache. Compiled code checks no bounds.
"""

import ctypes
import inspect
import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Annotated, TypeAlias

from llvmlite import binding, ir

from fallowmere.models.kernels.target import ALIGNMENT_PADDING, Target

_FLOAT, _WORD, _INDEX = ir.FloatType(), ir.IntType(32), ir.IntType(64)
_ROUNDING_SHIFT = 1.5 * 2**23 + 127
_LOG_TWO_PARTS = (355 / 512, math.log(2) - 355 / 512)  # A small multiple of the first is exact.

Index: TypeAlias = "Value | int"


@dataclass(frozen=True)
class Value:
    """A 64-bit integer or a vector of float32 in the generated code. An array is its address."""

    builder: ir.IRBuilder
    code: ir.Value

    def __add__(self, other: "Value | float") -> "Value":
        return self._apply("add", "fadd", other)

    def __sub__(self, other: "Value | float") -> "Value":
        return self._apply("sub", "fsub", other)

    def __mul__(self, other: "Value | float") -> "Value":
        return self._apply("mul", "fmul", other)

    def __truediv__(self, other: "Value | float") -> "Value":
        return self._apply("udiv", "fdiv", other)

    def __mod__(self, other: Index) -> "Value":
        return self._apply("urem", "frem", other)

    def __rshift__(self, other: Index) -> "Value":
        return Value(self.builder, self.builder.lshr(self.code, _convert(other, _INDEX)))

    def __and__(self, other: Index) -> "Value":
        return Value(self.builder, self.builder.and_(self.code, _convert(other, _INDEX)))

    def compare(self, comparison: str, other: "Value | float") -> "Value":
        """Return the mask of `self comparison other`. It is false for NaN."""
        emit = self.builder.icmp_signed if self.code.type == _INDEX else self.builder.fcmp_ordered
        return Value(self.builder, emit(comparison, self.code, _convert(other, self.code.type)))

    def select(self, chosen: "Value", other: "Value | float") -> "Value":
        """Return `chosen` where this mask is true, and else `other`."""
        code = self.builder.select(self.code, chosen.code, _convert(other, chosen.code.type))
        return Value(self.builder, code)

    def limit(self, comparison: str, bound: "Value | float") -> "Value":
        """Return `bound` where `self comparison bound` holds. NaN stays NaN."""
        bound = Value(self.builder, _convert(bound, self.code.type))
        return self.compare(comparison, bound).select(bound, self)

    def _apply(self, integer_name: str, float_name: str, other: "Value | float") -> "Value":
        emit = getattr(self.builder, integer_name if self.code.type == _INDEX else float_name)
        return Value(self.builder, emit(self.code, _convert(other, self.code.type)))


# The types of a kernel's parameters besides an integer. The caller passes a C-contiguous NumPy array or None.
# An `AlignedArray` starts at the first cache line of its array, so it needs ALIGNMENT_PADDING more elements.
Array: TypeAlias = Annotated[Value, 1]
AlignedArray: TypeAlias = Annotated[Value, 4 * ALIGNMENT_PADDING]


def _convert(value: Value | float, kind: ir.Type) -> ir.Value:
    if isinstance(value, Value):
        return value.code
    if not isinstance(kind, ir.VectorType):
        return ir.Constant(kind, value)
    return ir.Constant(kind, [float(value) if kind.element == _FLOAT else value] * kind.count)


class Emitter:
    """The operations of one kernel. Arrays have 32-bit elements, and an offset counts elements."""

    def __init__(self, builder: ir.IRBuilder, target: Target) -> None:
        self.target, self._builder, self._lanes = target, builder, target.lane_count
        self._floats, self._words = (ir.VectorType(kind, self._lanes) for kind in (_FLOAT, _WORD))

    def create_constant(self, number: float) -> Value:
        """Return a vector with `number` in every lane."""
        return self._wrap(_convert(number, self._floats))

    def create_index(self, number: int) -> Value:
        """Return `number` as an integer."""
        return self._wrap(_convert(number, _INDEX))

    @contextmanager
    def loop(self, stop: Index, step: Index = 1, carried: list[Value] | None = None) -> Iterator[Value]:
        """Repeat the block for `range(0, stop, step)`. It assigns the next values to `carried`."""
        builder, entry, carried = self._builder, self._builder.block, carried or []
        head, body, end = (builder.append_basic_block() for _ in range(3))
        builder.branch(head)
        builder.position_at_end(head)
        initial = [_convert(0, _INDEX), *(value.code for value in carried)]
        phis = [builder.phi(value.type) for value in initial]
        builder.cbranch(builder.icmp_signed("<", phis[0], _convert(stop, _INDEX)), body, end)
        builder.position_at_end(body)
        index, *carried[:] = map(self._wrap, phis)
        yield index
        for phi, first, successor in zip(phis, initial, [index + step, *carried], strict=True):
            phi.add_incoming(first, entry)
            phi.add_incoming(successor.code, builder.block)
        builder.branch(head)
        builder.position_at_end(end)
        carried[:] = map(self._wrap, phis[1:])

    @contextmanager
    def when(self, argument: Value) -> Iterator[None]:
        """Run the block unless `argument` is 0 or None."""
        with self._builder.if_then(self._builder.icmp_signed("!=", argument.code, _convert(0, _INDEX))):
            yield

    def create_mask(self, count: Value) -> Value:
        """Return a mask of the first `count` lanes. `count` may be negative, or exceed the lanes."""
        counts = self._repeat(self._builder.trunc(count.code, _WORD))
        lanes = ir.Constant(self._words, list(range(self._lanes)))
        return self._wrap(self._builder.icmp_signed("<", lanes, counts))

    def offset_array(self, array: Value, offset: Value) -> Value:
        """Return the part of `array` from the element `offset` on."""
        return array + offset * 4

    def load_index(self, array: Value, offset: Index) -> Value:
        """Return an element of an int64 array."""
        return self._wrap(self._builder.load(self._locate(array, offset * 2, _INDEX)))

    def load_integer(self, array: Value, offset: Index, bit_count: int = 32) -> Value:
        """Return an element of an array of unsigned integers with `bit_count` bits."""
        element = self._builder.load(self._locate_integer(array, offset, bit_count))
        return self._wrap(self._builder.zext(element, _INDEX))

    def store_integer(self, integer: Value, array: Value, offset: Index, bit_count: int = 32) -> None:
        """Invert `load_integer`."""
        element = self._builder.trunc(integer.code, ir.IntType(bit_count))
        self._builder.store(element, self._locate_integer(array, offset, bit_count))

    def add_element(self, source: Value, source_offset: Index, array: Value, offset: Index) -> None:
        """Add one element of `source` to one of `array`."""
        pointers = self._locate(source, source_offset, _FLOAT), self._locate(array, offset, _FLOAT)
        self._builder.store(self._builder.fadd(*map(self._builder.load, pointers)), pointers[1])

    def broadcast(self, array: Value, offset: Index) -> Value:
        """Return an element in every lane."""
        return self._wrap(self._repeat(self._builder.load(self._locate(array, offset, _FLOAT))))

    def load(self, array: Value, offset: Index, mask: Value | None = None) -> Value:
        """Return a vector of consecutive elements. A lane outside `mask` is 0, and reads no memory."""
        pointer = self._locate(array, offset, self._floats)
        if mask is None:
            return self._wrap(self._builder.load(pointer, align=4))
        arguments = pointer, _convert(4, _WORD), mask.code, _convert(0, self._floats)
        return self._wrap(self._call(f"masked.load.v{self._lanes}f32.p0", self._floats, *arguments))

    def store(self, vector: Value, array: Value, offset: Index, mask: Value | None = None) -> None:
        """Write the lanes of `mask`, by default all."""
        pointer = self._locate(array, offset, vector.code.type)
        if mask is None:
            self._builder.store(vector.code, pointer, align=4)
        else:
            arguments = vector.code, pointer, _convert(4, _WORD), mask.code
            self._call(f"masked.store.v{self._lanes}f32.p0", ir.VoidType(), *arguments)

    def prefetch(self, array: Value, offset: Index) -> None:
        """Begin to load the cache line of an element, which may be outside `array`."""
        options = (_convert(option, _WORD) for option in (0, 3, 1))  # For reading, into all levels, data.
        self._call("prefetch.p0", ir.VoidType(), self._locate(array, offset, _FLOAT), *options)

    def shuffle(self, first: Value, second: Value, lanes: Sequence[int]) -> Value:
        """Return these `lanes` of the concatenation of two vectors."""
        indices = ir.Constant(ir.VectorType(_WORD, len(lanes)), list(lanes))
        return self._wrap(self._builder.shuffle_vector(first.code, second.code, indices))

    def multiply_add(self, first: Value, second: Value, addend: Value) -> Value:
        """Return `first * second + addend`, in one instruction if the processor has it."""
        name = f"fmuladd.v{self._lanes}f32"
        return self._wrap(self._call(name, self._floats, first.code, second.code, addend.code))

    def invert_root(self, vector: Value) -> Value:
        """Return `1 / sqrt(vector)`. If the target `estimates_roots`, it has only 14 bits."""
        if not self.target.estimates_roots:
            root = self._call(f"sqrt.v{self._lanes}f32", self._floats, vector.code)
            return self.create_constant(1) / self._wrap(root)
        arguments = vector.code, vector.code, _convert(-1, ir.IntType(self._lanes))
        return self._wrap(self._call("x86.avx512.rsqrt14.ps.512", self._floats, *arguments))

    def exponentiate(self, vector: Value) -> Value:
        """Return `exp(vector)` for values from -87 to 88, with a relative error below 3e-7."""
        # The sum has `127 + round(vector / log(2))` in its lowest bits, which become a float's exponent.
        shifted = self.multiply_add(
            vector, self.create_constant(1 / math.log(2)), self.create_constant(_ROUNDING_SHIFT)
        )
        for part in _LOG_TWO_PARTS:
            vector = self.multiply_add(shifted - _ROUNDING_SHIFT, self.create_constant(-part), vector)
        series = self.create_constant(1 / math.factorial(6))
        for degree in reversed(range(6)):
            series = self.multiply_add(series, vector, self.create_constant(1 / math.factorial(degree)))
        words = self._builder.bitcast(shifted.code, self._words)
        power = self._builder.shl(words, ir.Constant(self._words, [23] * self._lanes))
        return series * self._wrap(self._builder.bitcast(power, self._floats))

    def pack(self, vectors: Sequence[Value]) -> Value:
        """Return `target.pack_size` vectors as one: four as bytes, two as bfloat16, or one unchanged."""
        if self.target.uses_int8:
            return self._pack_bytes(vectors)
        if not self.target.uses_bfloat16:
            return vectors[0]
        kind = ir.VectorType(ir.IntType(16), 2 * self._lanes)
        halves = self._wrap(
            self._call("x86.avx512bf16.cvtne2ps2bf16.512", kind, vectors[1].code, vectors[0].code)
        )
        order = [lane + half * self._lanes for lane in range(self._lanes) for half in (0, 1)]
        return self._wrap(self._builder.bitcast(self.shuffle(halves, halves, order).code, self._floats))

    def unpack(self, packed: Value) -> list[Value]:
        """Invert `pack`."""
        if not self.target.uses_bfloat16:
            return [packed]
        builder, words = self._builder, self._builder.bitcast(packed.code, self._words)
        low = builder.shl(words, ir.Constant(self._words, [16] * self._lanes))
        high = builder.and_(words, ir.Constant(self._words, [-(1 << 16)] * self._lanes))
        return [self._wrap(builder.bitcast(half, self._floats)) for half in (low, high)]

    def add_products(self, first: Value, second: Value, total: Value) -> Value:
        """Return `total` plus, in each lane, the products of the values of two results of `pack`.

        With `target.uses_int8`, `second` has signed bytes, and `total` and the result have the bits of int32.
        """
        if self.target.uses_int8:
            words = (self._builder.bitcast(vector.code, self._words) for vector in (total, first, second))
            sums = self._call("x86.avx512.vpdpbusd.512", self._words, *words)
            return self._wrap(self._builder.bitcast(sums, self._floats))
        if not self.target.uses_bfloat16:
            return self.multiply_add(first, second, total)
        pairs = (self._builder.bitcast(packed.code, self._words) for packed in (first, second))
        return self._wrap(self._call("x86.avx512bf16.dpbf16ps.512", self._floats, total.code, *pairs))

    def convert_integers(self, vector: Value) -> Value:
        """Return the float32 values of a `vector` that has the bits of int32."""
        return self._wrap(self._builder.sitofp(self._builder.bitcast(vector.code, self._words), self._floats))

    def _pack_bytes(self, vectors: Sequence[Value]) -> Value:
        """Return in each lane the unsigned bytes `128 + clip(round(vector), -128, 127)` of four `vectors`."""
        options = _convert(0, self._words), _convert(-1, ir.IntType(self._lanes)), _convert(4, _WORD)
        parts = [
            self._call("x86.avx512.mask.cvtps2dq.512", self._words, item.code, *options) for item in vectors
        ]
        for name, bits in (("packssdw", 16), ("packsswb", 8)):
            kind, pairs = (
                ir.VectorType(ir.IntType(bits), 512 // bits),
                zip(parts[::2], parts[1::2], strict=True),
            )
            parts = [self._call(f"x86.avx512.{name}.512", kind, *pair) for pair in pairs]
        # Each group of 16 bytes now has four lanes of the first vector, then of the second, and so on.
        order = [16 * (lane // 4) + 4 * index + lane % 4 for lane in range(self._lanes) for index in range(4)]
        signed = self.shuffle(self._wrap(parts[0]), self._wrap(parts[0]), order)
        unsigned = self._builder.xor(signed.code, ir.Constant(kind, [-128] * kind.count))
        return self._wrap(self._builder.bitcast(unsigned, self._floats))

    def _wrap(self, code: ir.Value) -> Value:
        return Value(self._builder, code)

    def _repeat(self, scalar: ir.Value) -> ir.Value:
        empty = ir.Constant(ir.VectorType(scalar.type, self._lanes), ir.Undefined)
        first_lane = self._builder.insert_element(empty, scalar, _convert(0, _WORD))
        return self._builder.shuffle_vector(first_lane, empty, ir.Constant(self._words, None))

    def _locate(self, array: Value, offset: Index, kind: ir.Type) -> ir.Value:
        start = self._builder.inttoptr(array.code, _FLOAT.as_pointer())
        return self._builder.bitcast(self._builder.gep(start, [_convert(offset, _INDEX)]), kind.as_pointer())

    def _locate_integer(self, array: Value, offset: Index, bit_count: int) -> ir.Value:
        start = self._builder.inttoptr(array.code, ir.IntType(bit_count).as_pointer())
        return self._builder.gep(start, [_convert(offset, _INDEX)])

    def _call(self, name: str, result_type: ir.Type, *arguments: ir.Value) -> ir.Value:
        signature = ir.FunctionType(result_type, [argument.type for argument in arguments])
        return self._builder.call(
            self._builder.module.declare_intrinsic(f"llvm.{name}", fnty=signature), arguments
        )


def _load_address(builder: ir.IRBuilder, instance: ir.Value, alignment: int) -> ir.Value:
    """Return `PyArray_DATA` of a NumPy array, rounded up, or 0 for None.

    That field follows the object's header in NumPy's ABI. `array.ctypes.data` is slower than the call.
    """
    is_none = builder.icmp_signed("==", instance, _convert(id(None), _INDEX))
    offset = builder.select(is_none, _convert(0, _INDEX), _convert(object.__basicsize__, _INDEX))
    address = builder.load(builder.inttoptr(builder.add(instance, offset), _INDEX.as_pointer()))
    address = builder.and_(
        builder.add(address, _convert(alignment - 1, _INDEX)), _convert(-alignment, _INDEX)
    )
    return builder.select(is_none, _convert(0, _INDEX), address)


def compile_kernel(emit: Callable[..., None], target: Target) -> Callable[..., None]:
    """Compile `emit(emitter, *values)`. The result takes the values, and releases the interpreter lock."""
    parameters = list(inspect.signature(emit).parameters.values())[1:]
    alignments = [getattr(parameter.annotation, "__metadata__", [0])[0] for parameter in parameters]
    module = ir.Module()
    function = ir.Function(module, ir.FunctionType(ir.VoidType(), [_INDEX] * len(parameters)), emit.__name__)
    builder = ir.IRBuilder(function.append_basic_block())
    values = [
        Value(builder, _load_address(builder, argument, alignment) if alignment else argument)
        for argument, alignment in zip(function.args, alignments, strict=True)
    ]
    emit(Emitter(builder, target), *values)
    builder.ret_void()
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    machine = binding.Target.from_default_triple().create_target_machine(
        target.processor, target.features, jit=True
    )
    engine = binding.create_mcjit_compiler(binding.parse_assembly(str(module)), machine)
    prototype = ctypes.CFUNCTYPE(None, *(ctypes.py_object if item else ctypes.c_int64 for item in alignments))
    kernel = prototype(engine.get_function_address(emit.__name__))
    vars(kernel)["engine"] = engine  # It owns the machine code.
    return kernel
