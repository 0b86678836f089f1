"""Deflated bfloat16 values are those of the plain form."""

import numpy as np
import pytest

from fallowmere.codec.downloads import (
    compress_array,
    compress_rows,
    compress_view_array,
    decompress_array,
    decompress_rows,
)
from fallowmere.codec.layout import BFLOAT_BITS
from fallowmere.row_values import RowValues, unpack_bfloat16

ALL_VALUES = unpack_bfloat16(np.arange(2**16, dtype=np.uint16))


@pytest.mark.parametrize("values", [ALL_VALUES, ALL_VALUES[:0], ALL_VALUES[-7:]])
def test_every_value_keeps_its_bits(values):
    array = decompress_array(compress_view_array(values, BFLOAT_BITS, 0))
    rows = RowValues(np.arange(len(values)), values[:, None])
    restored = decompress_rows(compress_rows(rows, 2**16, is_deflated=True))
    assert array.tobytes() == restored.values.tobytes() == values.tobytes()


def test_weights_take_under_three_quarters_of_the_plain_bytes():
    weights = np.random.default_rng(0).normal(0, 0.1, (200, 100)).astype(np.float32)
    plain, deflated = (
        compress(weights, BFLOAT_BITS, 0) for compress in (compress_array, compress_view_array)
    )
    np.testing.assert_array_equal(decompress_array(deflated), decompress_array(plain))
    assert len(deflated.data) < 0.75 * len(plain.data)
