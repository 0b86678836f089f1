"""An honest bank's table upload stays within the norm limit that guards against faulty ones."""

import numpy as np
import pytest

from fallowmere.bilevel.default.structure import Table
from fallowmere.bilevel.default.tables import create_table_upload
from fallowmere.codec.layout import Segment
from fallowmere.codec.sparse import sample_rows

TABLE, MAX_NORM = Table(4, 192, 1000, 600.0, 15.0, max_curvature=1e6), 20.0


def create_upload(row_count, scale):
    rng = np.random.default_rng(0)
    curvatures = (scale * rng.lognormal(0, 1.5, row_count)).astype(np.float32)
    gradients = scale * rng.standard_normal((row_count, TABLE.width), np.float32)
    upload = create_table_upload(TABLE, np.arange(row_count), gradients, curvatures, MAX_NORM)
    return upload, np.column_stack([gradients, curvatures])


@pytest.mark.parametrize("row_count", [100, 300, 8000])
def test_large_upload_has_the_limit_as_its_norm_after_sampling(row_count):
    upload, exact = create_upload(row_count, scale=1)
    segment = Segment("table", 5 * row_count, 16, MAX_NORM, row_capacity=TABLE.upload_rows, table_width=5)
    norms = [np.linalg.norm(sample_rows(segment, upload, seed).values) for seed in range(10)]
    np.testing.assert_allclose(norms, MAX_NORM, rtol=0.15)
    np.testing.assert_allclose(upload.values / exact, upload.values[0, 0] / exact[0, 0], rtol=1e-4)


def test_small_upload_is_unchanged():
    upload, exact = create_upload(8000, scale=0.001)
    np.testing.assert_array_equal(upload.values, exact)
