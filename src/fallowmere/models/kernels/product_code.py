"""Emits the product of two float32 matrices, of which one is triangular."""

from fallowmere.models.kernels.compiler import AlignedArray, Array, Emitter, Value
from fallowmere.models.kernels.dense_code import add_block_products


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
