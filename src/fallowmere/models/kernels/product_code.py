"""Emits products of plain float32 matrices, of which BLAS would compute zeros or copy the operands."""

import itertools

from fallowmere.models.kernels.compiler import AlignedArray, Array, Emitter, Value
from fallowmere.models.kernels.dense_code import add_block_products
from fallowmere.models.kernels.row_moments import BLOCK_WIDTH, CHUNK_ROW_COUNT, CHUNK_STRIDE


def emit_triangular_product(
    code: Emitter,
    left: Array,
    right: Array,
    product: Array,
    panel: AlignedArray,
    height: Value,
    depth: Value,
    width: Value,
    is_left_triangular: Value,
    is_ascending: Value,
) -> None:
    """Write the [height, width] `product` of `left` and `right`, and skip most zeros of the triangular one.

    If `is_ascending`, that is a lower triangular `left` or an upper triangular `right`. Otherwise it has its
    zeros on the other side. `panel` gets an aligned copy of one tile of the columns of `right`.
    """
    lanes, block_size, tile_size = code.target.lane_count, code.target.block_size, code.target.tile_size
    is_left, is_rising = (flag.compare("!=", 0) for flag in (is_left_triangular, is_ascending))
    with code.loop(width, tile_size) as column:
        masks = [code.create_mask(width - column - half * lanes) for half in (0, 1)]
        with code.loop(depth) as term:
            for half, mask in enumerate(masks):
                vector = code.load(right, term * width + column + half * lanes, mask)
                code.store(vector, panel, term * tile_size + half * lanes)
        with code.loop(height, block_size) as row:
            # The last block may repeat its last row.
            rows = [(row + index).limit(">", height - 1) for index in range(block_size)]
            first = is_rising.select(code.create_index(0), is_left.select(row, column))
            end = is_rising.select(is_left.select(row + block_size, column + tile_size), depth)
            factors = [code.offset_array(left, item * depth + first) for item in rows]
            block = add_block_products(
                code,
                [[code.create_constant(0)] * 2] * block_size,
                end.limit(">", depth) - first,
                code.offset_array(panel, first * tile_size),
                lambda term, index: code.broadcast(factors[index], term),
            )
            for item, pair in zip(rows, block, strict=True):
                for half, (vector, mask) in enumerate(zip(pair, masks, strict=True)):
                    code.store(vector, product, item * width + column + half * lanes, mask)


def emit_row_moments(
    code: Emitter,
    features: Array,
    feature_count: Value,
    feature_stride: Value,
    weights: Array,
    others: Array,
    other_count: Value,
    row_count: Value,
    scratch: AlignedArray,
    blocks: Array,
) -> None:
    """Add the lower triangle of `[features * weights; others] features'` to `blocks`.

    Both counts are padded to BLOCK_WIDTH there. A block is one vector, with BLOCK_WIDTH columns.
    `scratch` gets both operands of a chunk of rows, and must have zeros in its padding units.
    """
    lanes, height = code.target.lane_count, code.target.lane_count // BLOCK_WIDTH
    width = (feature_count + (BLOCK_WIDTH - 1)) & -BLOCK_WIDTH
    left = code.offset_array(scratch, width * CHUNK_STRIDE)
    with code.loop(row_count, CHUNK_ROW_COUNT) as start:
        count = (row_count - start).limit(">", CHUNK_ROW_COUNT)
        with code.loop(feature_count) as unit, code.loop(count, lanes) as row:
            mask = code.create_mask(count - row)
            vector = code.load(features, unit * feature_stride + start + row, mask)
            code.store(vector, scratch, unit * CHUNK_STRIDE + row)
            code.store(vector * code.load(weights, start + row, mask), left, unit * CHUNK_STRIDE + row)
        with code.loop(other_count) as unit, code.loop(count, lanes) as row:
            vector = code.load(others, unit * row_count + start + row, code.create_mask(count - row))
            code.store(vector, left, (width + unit) * CHUNK_STRIDE + row)
        with (
            code.loop(width + other_count, height) as unit,
            code.loop((unit + height).limit(">", width), BLOCK_WIDTH) as column,
        ):
            sums = [code.create_constant(0)] * lanes
            with code.loop(count, lanes, sums) as row:
                lefts, rights = (
                    [
                        code.load(array, first * CHUNK_STRIDE + row + index * CHUNK_STRIDE)
                        for index in range(size)
                    ]
                    for array, first, size in ((left, unit, height), (scratch, column, BLOCK_WIDTH))
                )
                pairs = zip(itertools.product(lefts, rights), sums, strict=True)
                sums[:] = [code.multiply_add(*pair, total) for pair, total in pairs]
            offset = unit * width + column * height
            code.store(code.load(blocks, offset) + _add_lanes(code, sums), blocks, offset)


def _add_lanes(code: Emitter, vectors: list[Value]) -> Value:
    """Return a vector with the total of each of `vectors`, of which there is one for each lane."""
    even, odd = (range(start, 2 * code.target.lane_count, 2) for start in (0, 1))
    while len(vectors) > 1:
        pairs = zip(vectors[::2], vectors[1::2], strict=True)
        vectors = [code.shuffle(*pair, even) + code.shuffle(*pair, odd) for pair in pairs]
    return vectors[0]
