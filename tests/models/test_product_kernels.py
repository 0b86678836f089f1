"""The compiled products of plain matrices against NumPy."""

import numpy as np
import pytest

from fallowmere.bilevel.default.curvature import Basis
from fallowmere.bilevel.default.kronecker import count_triangle_values
from fallowmere.bilevel.default.structure import DenseLayout
from fallowmere.models.kernels.row_moments import compute_row_moments
from fallowmere.models.kernels.target import Target, detect_target
from fallowmere.models.kernels.whitening import TriangularBasis

SHAPES = [(141, 184), (185, 128), (33, 32), (32, 47), (1, 77), (400, 40)]

pytestmark = pytest.mark.parametrize(
    "target", [detect_target(True), Target("generic", "", 8)], ids=["host", "generic"]
)


@pytest.mark.parametrize("is_transposed", [False, True])
def test_a_triangular_basis_matches_the_dense_one(monkeypatch, target, is_transposed):
    monkeypatch.setattr("fallowmere.models.kernels.whitening.detect_target", lambda is_exact: target)
    rng, layout = np.random.default_rng(0), DenseLayout({"block": SHAPES})
    basis = Basis.unpack(layout, rng.standard_normal(sum(map(count_triangle_values, SHAPES)), np.float32))
    vector = rng.standard_normal(layout.block_sizes["block"], np.float32)
    actual = TriangularBasis(basis, is_transposed).multiply(vector)
    expected = (basis.transpose() if is_transposed else basis).multiply(vector)
    np.testing.assert_allclose(actual, expected, atol=2e-3)


@pytest.mark.parametrize("row_count", [0, 1, 17, 512, 1100])
@pytest.mark.parametrize(("count", "other_count"), [(77, 14), (1, 2), (8, 0), (6, 5)])
def test_row_moments_match_numpy(monkeypatch, target, row_count, count, other_count):
    monkeypatch.setattr("fallowmere.models.kernels.row_moments.detect_target", lambda is_exact: target)
    rng = np.random.default_rng(0)
    features = rng.standard_normal((count, row_count + 5), np.float32)[:, 2:-3]
    weights, others = (
        rng.random(row_count, np.float32),
        rng.standard_normal((other_count, row_count), np.float32),
    )
    moments, cross_moments = compute_row_moments(features, weights, others)
    np.testing.assert_allclose(moments, features * weights @ features.T, atol=2e-3)
    np.testing.assert_allclose(cross_moments, others @ features.T, atol=2e-3)
    with pytest.raises(ValueError, match=f"lack {row_count} rows"):
        compute_row_moments(features, np.append(weights, 1), others)
