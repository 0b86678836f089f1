"""Emits the kernels of `fallowmere.models.kernels.dense`, which describes the layouts of their arrays."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, TypeAlias

from fallowmere.models.kernels.compiler import AlignedArray, Array, Emitter, Value
from fallowmere.models.kernels.target import BACKWARD_ROW_COUNT

Pair: TypeAlias = list[Value]  # The two vectors of a tile's rows, for one unit.
Block: TypeAlias = list[Pair]  # Those of some consecutive units.


class _Inputs(NamedTuple):
    """A plain matrix and the arrays of a `UnitMap`."""

    source: Value
    source_units: Value
    coefficients: Value


class _Tile(NamedTuple):
    """The first row of a tile, and the number of rows in its matrix."""

    row: Value
    row_count: Value

    def list_masks(self, code: Emitter) -> list[Value]:
        return [
            code.create_mask(self.row_count - self.row - half * code.target.lane_count) for half in (0, 1)
        ]


def _load_inputs(code: Emitter, inputs: _Inputs, tile: _Tile, unit: Value, masks: Pair) -> Pair:
    """Return `clip(scale * source[source_unit] + shift, -limit, limit)` with the coefficients of `unit`."""
    start = code.load_index(inputs.source_units, unit) * tile.row_count + tile.row
    scale, shift, limit = (code.broadcast(inputs.coefficients, unit * 3 + index) for index in range(3))
    values = (code.load(inputs.source, start + half * code.target.lane_count, masks[half]) for half in (0, 1))
    scaled = (code.multiply_add(vector, scale, shift) for vector in values)
    return [vector.limit(">", limit).limit("<", limit * -1) for vector in scaled]


def _pack_inputs(code: Emitter, inputs: _Inputs, tile: _Tile, unit_count: Value, by_unit: Value) -> None:
    masks, size = tile.list_masks(code), code.target.pack_size
    with code.loop(unit_count, size) as unit:
        block = [_load_inputs(code, inputs, tile, unit + index, masks) for index in range(size)]
        _store_by_unit(code, block, by_unit, unit)


def _store_by_unit(code: Emitter, block: Block, array: Value, unit: Value) -> None:
    size, lanes = code.target.pack_size, code.target.lane_count
    start = unit * code.target.tile_lane_count
    for index in range(len(block) // size):
        for half, vectors in enumerate(zip(*block[index * size : (index + 1) * size], strict=True)):
            code.store(code.pack(vectors), array, start + (2 * index + half) * lanes)


def _store_by_row(code: Emitter, pair: Pair, array: Value, offset: Value) -> None:
    for half in range(0, 2, size := code.target.pack_size):
        code.store(code.pack(pair[half : half + size]), array, offset + half * code.target.lane_count)


def _load_by_row(code: Emitter, array: Value, offset: Value) -> Pair:
    starts = range(0, code.target.tile_lane_count, code.target.lane_count)
    return [vector for start in starts for vector in code.unpack(code.load(array, offset + start))]


def _store_plain(code: Emitter, block: Block, array: Value, tile: _Tile, unit: Value) -> None:
    masks, start = tile.list_masks(code), unit * tile.row_count + tile.row
    for index, pair in enumerate(block):
        for half, (vector, mask) in enumerate(zip(pair, masks, strict=True)):
            code.store(vector, array, start + tile.row_count * index + half * code.target.lane_count, mask)


def add_block_products(
    code: Emitter,
    initial: Block,
    pack_count: Value,
    vectors: Value,
    broadcast_factor: Callable[[Value, int], Value],
) -> Block:
    """Return `initial` plus the products of `pack_count` pairs of `vectors` with a factor for each unit."""
    sums, lanes = [vector for pair in initial for vector in pair], code.target.lane_count
    with code.loop(pack_count, 1, sums) as pack:
        halves = [code.load(vectors, pack * (2 * lanes) + half * lanes) for half in (0, 1)]
        for index in range(len(initial)):
            factor = broadcast_factor(pack, index)
            for half, vector in enumerate(halves):
                sums[2 * index + half] = code.add_products(vector, factor, sums[2 * index + half])
    return [sums[index : index + 2] for index in range(0, len(sums), 2)]


def _multiply_block(
    code: Emitter, initial: Sequence[Value], pack_count: Value, weights: Value, by_unit: Value
) -> Block:
    """Return `initial` plus `weights' inputs` for one block of `weights` and one tile `by_unit`."""
    return add_block_products(
        code,
        [[value, value] for value in initial],
        pack_count,
        by_unit,
        lambda pack, index: code.broadcast(weights, pack * code.target.block_size + index),
    )


def _compute_gate(code: Emitter, x: Value) -> tuple[Value, Value]:
    """Return `a(x) / x` for `a(x) = x (1 + x / sqrt(1 + x^2)) / 2`, and `1 / sqrt(1 + x^2)`."""
    half, root = code.create_constant(0.5), code.invert_root(code.multiply_add(x, x, code.create_constant(1)))
    return code.multiply_add(x * root, half, half), root


def _activate_integers(code: Emitter, sums: Block, scales: Value) -> tuple[Block, Block]:
    """Return the activations of integer `sums`, and the next layer's operand before its rounding."""
    block, operand = [], []
    for index, pair in enumerate(sums):
        sum_scale, scale, shift = (code.broadcast(scales, 3 * index + column) for column in range(3))
        arguments = (code.convert_integers(vector) * sum_scale for vector in pair)
        block.append([x * _compute_gate(code, x)[0] for x in arguments])
        operand.append([code.multiply_add(vector, scale, shift) for vector in block[-1]])
    return block, operand


def emit_weight_packing(
    code: Emitter, source: Array, input_count: Value, width: Value, depth: Value, weights: Array, start: Value
) -> None:
    """Write the [input_count, width] `source` from the element `start` on, padded to `depth` inputs."""
    size, block_size, lanes = code.target.pack_size, code.target.block_size, code.target.lane_count
    with code.loop(width, lanes) as unit, code.loop(depth, size) as first:
        vectors = [
            code.load(
                source,
                (first + index).limit(">", input_count - 1) * width + unit,
                code.create_mask((first + index).compare("<", input_count).select(width - unit, 0)),
            )
            for index in range(size)
        ]
        packed = code.pack(vectors)
        for column in range(0, lanes, block_size):
            block = code.shuffle(packed, packed, range(column, column + block_size))
            code.store(block, weights, start + ((unit + column) * depth + first * block_size) / size)


def emit_forward_pass(
    code: Emitter,
    source: Array,
    source_units: Array,
    coefficients: Array,
    row_count: Value,
    layer_count: Value,
    widths: Array,
    weights: Array,
    biases: Array,
    scales: Array,
    spans: Array,
    scratch: AlignedArray,
    scratch_stride: Value,
    trace: AlignedArray,
    plain: Array,
) -> None:
    """Write the last layer's output to `plain`, and the arguments of all activations to `trace`, if any.

    A tile passes through all layers, so its operands alternate between two parts of `scratch`.
    Only a target that `uses_int8` reads `scales`, and it writes no trace.
    """
    target, inputs = code.target, _Inputs(source, source_units, coefficients)
    trace_start = [code.create_index(0)]
    with code.loop(row_count, target.tile_size, trace_start) as row:
        tile, starts = _Tile(row, row_count), [code.create_index(0)] * 2
        _pack_inputs(code, inputs, tile, code.load_index(widths, 0), scratch)
        with code.loop(layer_count, 1, starts) as layer:
            depth, width = (code.load_index(widths, layer + index) for index in (0, 1))
            by_unit, outputs = (
                code.offset_array(scratch, ((layer + index) & 1) * scratch_stride) for index in (0, 1)
            )
            weight_start, unit_start = starts
            with code.loop(width, target.block_size) as unit:
                first, pack_count = (
                    code.load_index(spans, (unit_start + unit) / target.block_size * 2 + index)
                    for index in (0, 1)
                )
                block_start = weight_start + unit * depth / target.pack_size + first * target.block_size
                block = _multiply_block(
                    code,
                    [code.broadcast(biases, unit_start + unit + index) for index in range(target.block_size)],
                    pack_count,
                    code.offset_array(weights, block_start),
                    code.offset_array(by_unit, first * target.tile_size),
                )
                if target.uses_int8:
                    unit_scales = code.offset_array(scales, (unit_start + unit) * 3)
                    block, operand = _activate_integers(code, block, unit_scales)
                else:
                    with code.when(trace):
                        start = (trace_start[0] + unit_start + unit) * target.tile_lane_count
                        for index, pair in enumerate(block):
                            _store_by_row(code, pair, trace, start + index * target.tile_lane_count)
                    block = operand = [[x * _compute_gate(code, x)[0] for x in pair] for pair in block]
                _store_by_unit(code, operand, outputs, unit)
                with code.when((layer + 1) / layer_count):
                    _store_plain(code, block, plain, tile, unit)
            starts[:] = weight_start + depth * width / target.pack_size, unit_start + width
        trace_start[0] += starts[1]


class _Chunk(NamedTuple):
    """The rows that pass backward through all layers together."""

    row: Value
    row_count: Value
    total_row_count: Value

    @contextmanager
    def loop_tiles(self, code: Emitter) -> Iterator[tuple[_Tile, Value]]:
        """Yield each tile, and its first lane in an operand by row."""
        with code.loop(self.row_count, code.target.tile_size) as row:
            yield _Tile(self.row + row, self.total_row_count), row / code.target.pack_size


def emit_backward_pass(
    code: Emitter,
    factors: Array,
    factor_units: Array,
    factor_coefficients: Array,
    source: Array,
    source_units: Array,
    coefficients: Array,
    input_count: Value,
    row_count: Value,
    layer_count: Value,
    widths: Array,
    weights: Array,
    trace: AlignedArray,
    trace_unit_count: Value,
    scratch: AlignedArray,
    scratch_stride: Value,
    gradients: AlignedArray,
    plain: Array,
) -> None:
    """Add the gradient of each layer to `gradients`, the last layer first, and write the inputs' to `plain`.

    `weights` has `layer_count + 1` matrices. The first maps `factors` to the gradient of the last output.
    A layer's gradient has a row for the bias, then one for each input. Rows are padded to whole tiles.
    """
    target, stride = code.target, BACKWARD_ROW_COUNT // code.target.pack_size
    activations, by_row, transposed = (
        code.offset_array(scratch, scratch_stride * index) for index in (2, 3, 4)
    )
    with code.loop(row_count, BACKWARD_ROW_COUNT) as row:
        chunk = _Chunk(row, (row_count - row).limit(">", BACKWARD_ROW_COUNT), row_count)
        with chunk.loop_tiles(code) as (tile, lane):
            inputs, depth = _Inputs(factors, factor_units, factor_coefficients), code.load_index(widths, 0)
            _pack_inputs(code, inputs, tile, depth, code.offset_array(scratch, lane * depth))
        starts = [code.create_index(0), code.create_index(0), trace_unit_count]
        with code.loop(layer_count + 1, 1, starts) as stage:
            depth, width = (code.load_index(widths, stage + index) for index in (0, 1))
            by_unit, outputs = (
                code.offset_array(scratch, ((stage + index) & 1) * scratch_stride) for index in (0, 1)
            )
            weight_start, gradient_start, trace_end = starts
            is_last = stage / layer_count
            with chunk.loop_tiles(code) as (tile, lane), code.loop(width, target.block_size) as unit:
                trace_unit = tile.row / target.tile_size * trace_unit_count + trace_end - width + unit
                arguments = code.offset_array(trace, trace_unit * target.tile_lane_count)
                for offset in range(0, target.block_size * target.tile_lane_count, 16):
                    code.prefetch(arguments, offset)
                block = _multiply_block(
                    code,
                    [code.create_constant(0)] * target.block_size,
                    depth / target.pack_size,
                    code.offset_array(weights, weight_start + unit * depth / target.pack_size),
                    code.offset_array(by_unit, lane * depth),
                )
                with code.when(is_last):
                    _store_plain(code, block, plain, tile, unit)
                with code.when(is_last - 1):
                    block = _apply_slopes(code, block, arguments, activations, unit * stride + lane)
                    for index, pair in enumerate(block):
                        _store_by_row(code, pair, by_row, (unit + index) * stride + lane)
                    _store_by_unit(code, block, code.offset_array(outputs, lane * width), unit)
            with code.when(is_last), chunk.loop_tiles(code) as (tile, lane):
                inputs, masks = _Inputs(source, source_units, coefficients), tile.list_masks(code)
                with code.loop(input_count) as unit:
                    pair = _load_inputs(code, inputs, tile, unit, masks)
                    _store_by_row(code, pair, activations, unit * stride + lane)
            height = is_last.compare("==", 0).select(width, input_count)
            gradient = code.offset_array(gradients, gradient_start)
            with code.when(stage):
                _add_weight_gradient(code, chunk, activations, height, transposed, depth, gradient)
            gradient_start += stage.limit(">", 1) * height * _pad_tile(code, depth)
            with code.when(is_last - 1):
                biases = code.offset_array(gradients, gradient_start)
                _transpose_gradient(code, chunk, by_row, width, transposed, biases)
            starts[:] = (
                weight_start + depth * width / target.pack_size,
                gradient_start + _pad_tile(code, width),
                trace_end - width,
            )


def _pad_tile(code: Emitter, count: Value) -> Value:
    return (count + (code.target.tile_size - 1)) & -code.target.tile_size


def _apply_slopes(code: Emitter, block: Block, arguments: Value, activations: Value, start: Value) -> Block:
    """Return `block` times the slopes at the traced `arguments`, and write their `activations` by row."""
    products, stride = [], BACKWARD_ROW_COUNT // code.target.pack_size
    for index, pair in enumerate(block):
        values = _load_by_row(code, arguments, code.create_index(index * code.target.tile_lane_count))
        gates, roots = zip(*(_compute_gate(code, x) for x in values), strict=True)
        _store_by_row(code, list(map(Value.__mul__, values, gates)), activations, start + index * stride)
        terms = zip(pair, gates, roots, strict=True)
        products.append(
            [vector * code.multiply_add(gate - 0.5, root * root, gate) for vector, gate, root in terms]
        )
    return products


def _transpose_gradient(
    code: Emitter, chunk: _Chunk, by_row: Value, width: Value, transposed: Value, biases: Value
) -> None:
    """Write the operand `by_row` as [tile of units, pack of rows, unit], and add its sums to `biases`."""
    target, lanes = code.target, code.target.lane_count
    stride, ones = (
        BACKWARD_ROW_COUNT // target.pack_size,
        code.pack([code.create_constant(1)] * target.pack_size),
    )
    orders = [[start + lane // 2 + lane % 2 * lanes for lane in range(lanes)] for start in (0, lanes // 2)]
    lane_count = _pad_tile(code, chunk.row_count) / target.pack_size
    with code.loop(width, lanes) as unit, code.loop(lane_count, lanes) as lane:
        vectors = [code.load(by_row, (unit + index) * stride + lane) for index in range(lanes)]
        for _ in range(lanes.bit_length() - 1):
            pairs = zip(vectors[: lanes // 2], vectors[lanes // 2 :], strict=True)
            vectors = [code.shuffle(*pair, order) for pair in pairs for order in orders]
        column, total = unit % target.tile_size, code.load(biases, unit)
        start = (unit - column) * stride + lane * target.tile_size + column
        for index, vector in enumerate(vectors):
            code.store(vector, transposed, start + index * target.tile_size)
            total = code.add_products(vector, ones, total)
        code.store(total, biases, unit)


def _add_weight_gradient(
    code: Emitter,
    chunk: _Chunk,
    activations: Value,
    height: Value,
    transposed: Value,
    width: Value,
    gradient: Value,
) -> None:
    """Add the product of `height` `activations` by row and `width` `transposed` units to `gradient`."""
    target, stride = code.target, BACKWARD_ROW_COUNT // code.target.pack_size
    pack_count, row_length = _pad_tile(code, chunk.row_count) / target.pack_size, _pad_tile(code, width)
    with code.loop(width, target.tile_size) as column, code.loop(height, target.block_size) as unit:
        offsets = [
            [(unit + index) * row_length + column + half * target.lane_count for half in (0, 1)]
            for index in range(target.block_size)
        ]
        block = add_block_products(
            code,
            [[code.load(gradient, offset) for offset in pair] for pair in offsets],
            pack_count,
            code.offset_array(transposed, column * stride),
            lambda pack, index: code.broadcast(activations, unit * stride + pack + index * stride),
        )
        for pair, pair_offsets in zip(block, offsets, strict=True):
            for vector, offset in zip(pair, pair_offsets, strict=True):
                code.store(vector, gradient, offset)
