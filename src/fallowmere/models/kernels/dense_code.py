"""Emits the kernels of `fallowmere.models.kernels.dense`, which describes the layouts of their arrays."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, TypeAlias

from fallowmere.models.kernels.compiler import AlignedArray, Array, Emitter, Value

Block: TypeAlias = list[list[Value]]  # For some consecutive units, the two vectors of a tile's rows.

PRODUCT_COLUMN_COUNT = 4


class _Position(NamedTuple):
    """The first row and the first unit of a block, in a matrix of this size."""

    row: Value
    unit: Value
    row_count: Value
    unit_count: Value


@contextmanager
def _loop_blocks(code: Emitter, row_count: Value, unit_count: Value, step: int) -> Iterator[_Position]:
    with code.loop(row_count, code.target.tile_size) as row, code.loop(unit_count, step) as unit:
        yield _Position(row, unit, row_count, unit_count)


def _list_masks(code: Emitter, at: _Position) -> list[Value]:
    return [code.create_mask(at.row_count - at.row - half * code.target.lane_count) for half in (0, 1)]


def _locate_by_unit(code: Emitter, at: _Position) -> Value:
    return (at.row * at.unit_count + at.unit * code.target.tile_size) / code.target.pack_size


def _store_by_unit(code: Emitter, block: Block, array: Value, at: _Position) -> None:
    size, lanes = code.target.pack_size, code.target.lane_count
    with code.when(array):
        start = _locate_by_unit(code, at)
        for index in range(len(block) // size):
            for half, vectors in enumerate(zip(*block[index * size : (index + 1) * size], strict=True)):
                code.store(code.pack(vectors), array, start + (2 * index + half) * lanes)


def _load_by_unit(code: Emitter, array: Value, at: _Position) -> Block:
    start, lanes, block = _locate_by_unit(code, at), code.target.lane_count, []
    for index in range(code.target.block_size // code.target.pack_size):
        halves = [code.unpack(code.load(array, start + (2 * index + half) * lanes)) for half in (0, 1)]
        block += [list(vectors) for vectors in zip(*halves, strict=True)]
    return block


def _store_by_row(code: Emitter, block: Block, array: Value, stride: Value, at: _Position) -> None:
    size, lanes = code.target.pack_size, code.target.lane_count
    with code.when(array):
        start = at.unit * stride + at.row / size
        for index, vectors in enumerate(block):
            for half in range(0, 2, size):
                code.store(
                    code.pack(vectors[half : half + size]), array, start + stride * index + half * lanes
                )


def _store_plain(code: Emitter, block: Block, array: Value, at: _Position) -> None:
    with code.when(array):
        masks, start = _list_masks(code, at), at.unit * at.row_count + at.row
        for index, vectors in enumerate(block):
            for half, (vector, mask) in enumerate(zip(vectors, masks, strict=True)):
                code.store(vector, array, start + at.row_count * index + half * code.target.lane_count, mask)


def _multiply_block(
    code: Emitter,
    weights: Value,
    inputs: Value,
    depth: Value,
    at: _Position,
    initial: Sequence[Value],
    span: tuple[Value, Value] | None = None,
) -> Block:
    """Return `initial` plus a block of `weights' inputs`. Both operands are by unit, with `depth` units.

    `span` has the first pack of units whose weights are not all 0, and the number of packs from there on.
    """
    tile_size, pack_count = code.target.tile_size, depth / code.target.pack_size
    column = at.unit % tile_size
    weight_start, input_start = (at.unit - column) * pack_count + column, at.row * pack_count
    if span is not None:
        weight_start, input_start = (start + span[0] * tile_size for start in (weight_start, input_start))
        pack_count = span[1]
    sums = [value for value in initial for _ in (0, 1)]
    with code.loop(pack_count * tile_size, tile_size, sums) as offset:
        halves = [code.load(inputs, input_start + offset + half * code.target.lane_count) for half in (0, 1)]
        for index in range(len(initial)):
            weight = code.broadcast(weights, weight_start + offset + index)
            for half, vector in enumerate(halves):
                sums[2 * index + half] = code.add_products(vector, weight, sums[2 * index + half])
    return [sums[index : index + 2] for index in range(0, len(sums), 2)]


def emit_packing(
    code: Emitter,
    source: Array,
    source_units: Array,
    coefficients: Array,
    row_count: Value,
    unit_count: Value,
    by_unit: AlignedArray,
    by_row: AlignedArray,
    stride: Value,
) -> None:
    """Write `clip(scale * source[source_unit] + shift, -limit, limit)` with each unit's `coefficients`."""
    with _loop_blocks(code, row_count, unit_count, code.target.pack_size) as at:
        masks, block = _list_masks(code, at), []
        for unit in (at.unit + index for index in range(code.target.pack_size)):
            start = code.load_index(source_units, unit) * row_count + at.row
            scale, shift, limit = (code.broadcast(coefficients, unit * 3 + index) for index in range(3))
            values = (
                code.load(source, start + half * code.target.lane_count, masks[half]) for half in (0, 1)
            )
            scaled = (code.multiply_add(vector, scale, shift) for vector in values)
            block.append([vector.limit(">", limit).limit("<", limit * -1) for vector in scaled])
        _store_by_unit(code, block, by_unit, at)
        _store_by_row(code, block, by_row, stride, at)


def emit_forward_layer(
    code: Emitter,
    weights: AlignedArray,
    inputs: AlignedArray,
    depth: Value,
    row_count: Value,
    unit_count: Value,
    by_unit: AlignedArray,
    by_row: AlignedArray,
    stride: Value,
    plain: Array,
    biases: Array,
    spans: Array,
    slopes: AlignedArray,
) -> None:
    """Write `a(weights' inputs + biases)` and the `slopes` of `a(x) = x (1 + x / sqrt(1 + x^2)) / 2`."""
    one, half = code.create_constant(1), code.create_constant(0.5)

    with _loop_blocks(code, row_count, unit_count, code.target.block_size) as at:
        initial = [code.broadcast(biases, at.unit + index) for index in range(code.target.block_size)]
        first, count = (
            code.load_index(spans, at.unit / code.target.block_size * 2 + index) for index in (0, 1)
        )
        block = _multiply_block(code, weights, inputs, depth, at, initial, (first, count))
        for index in range(0, len(block), code.target.pack_size):
            # One pack at a time, so that the intermediate values fit in the registers.
            part, part_at = block[index : index + code.target.pack_size], at._replace(unit=at.unit + index)
            roots = [[code.invert_root(code.multiply_add(x, x, one)) for x in vectors] for vectors in part]
            gates = _map_blocks(lambda x, root: code.multiply_add(x * root, half, half), part, roots)
            outputs = _map_blocks(Value.__mul__, part, gates)
            _store_by_unit(code, outputs, by_unit, part_at)
            _store_by_row(code, outputs, by_row, stride, part_at)
            _store_plain(code, outputs, plain, part_at)
            with code.when(slopes):
                derivatives = _map_blocks(
                    lambda gate, root: code.multiply_add(gate - half, root * root, gate), gates, roots
                )
                _store_by_unit(code, derivatives, slopes, part_at)


def emit_backward_layer(
    code: Emitter,
    weights: AlignedArray,
    inputs: AlignedArray,
    depth: Value,
    row_count: Value,
    unit_count: Value,
    by_unit: AlignedArray,
    by_row: AlignedArray,
    stride: Value,
    plain: Array,
    lane_sums: Array,
    slopes: AlignedArray,
) -> None:
    """Write `weights' inputs` to `plain`, or its product with `slopes`, which is added to `lane_sums`."""
    with _loop_blocks(code, row_count, unit_count, code.target.block_size) as at:
        initial = [code.create_constant(0)] * code.target.block_size
        block = _multiply_block(code, weights, inputs, depth, at, initial)
        _store_plain(code, block, plain, at)
        with code.when(slopes):
            block = _map_blocks(Value.__mul__, block, _load_by_unit(code, slopes, at))
            _store_by_unit(code, block, by_unit, at)
            _store_by_row(code, block, by_row, stride, at)
            for index, (first, second) in enumerate(block):
                offset = (at.unit + index) * code.target.lane_count
                code.store(code.load(lane_sums, offset) + first + second, lane_sums, offset)


def emit_row_products(
    code: Emitter,
    left: AlignedArray,
    left_count: Value,
    right: AlignedArray,
    right_count: Value,
    stride: Value,
    product: Array,
) -> None:
    """Write the [left_count, right_count] `product` of two operands by row: `left right'`."""
    lanes, width = code.target.lane_count, PRODUCT_COLUMN_COUNT
    height = 3 if lanes == 8 else 4  # With 16 registers, 12 sums leave room for the operands.
    with code.loop(left_count, height) as next_unit, code.loop(right_count, width) as second:
        first = next_unit.limit(">", left_count - height)  # The last block may repeat some units.
        sums = [code.create_constant(0)] * (height * width)
        left_starts = [(first + index) * stride for index in range(height)]
        right_starts = [(second + index) * stride for index in range(width)]
        with code.loop(stride, lanes, sums) as offset:
            lefts = [code.load(left, start + offset) for start in left_starts]
            for column, start in enumerate(right_starts):
                vector = code.load(right, start + offset)
                for index in range(column, len(sums), width):
                    sums[index] = code.add_products(lefts[index // width], vector, sums[index])
        for index in range(height):
            totals = _add_lanes(code, sums[index * width : (index + 1) * width])
            code.store(totals, product, (first + index) * right_count + second)


def _add_lanes(code: Emitter, vectors: list[Value]) -> Value:
    """Return a short vector with the total of each of `vectors`, whose number is a power of 2."""

    def add_pairs(first: Value, second: Value, lane_count: int) -> Value:
        even, odd = (code.shuffle(first, second, range(start, lane_count, 2)) for start in (0, 1))
        return even + odd

    count, lanes = len(vectors), code.target.lane_count
    while len(vectors) > 1:
        vectors = [add_pairs(*pair, 2 * lanes) for pair in zip(vectors[::2], vectors[1::2], strict=True)]
    totals = vectors[0]
    while lanes > count:
        totals, lanes = add_pairs(totals, totals, lanes), lanes // 2
    return totals


def _map_blocks(function: Callable[[Value, Value], Value], first: Block, second: Block) -> Block:
    return [list(map(function, *vectors)) for vectors in zip(first, second, strict=True)]
