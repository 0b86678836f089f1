"""A bank's products with the whiteners, against the server's."""

import numpy as np
import pytest

from fallowmere.bilevel.default.curvature import Basis
from fallowmere.bilevel.default.kronecker import count_triangle_values
from fallowmere.bilevel.default.structure import DenseLayout
from fallowmere.models.kernels.target import Target, detect_target
from fallowmere.models.kernels.whitening import TriangularBasis

SHAPES = [(141, 184), (185, 128), (33, 32), (32, 47), (1, 77), (400, 40)]


@pytest.mark.parametrize("target", [detect_target(True), Target("generic", "", 8)], ids=["host", "generic"])
@pytest.mark.parametrize("is_transposed", [False, True])
def test_a_triangular_basis_matches_the_dense_one(monkeypatch, target, is_transposed):
    monkeypatch.setattr("fallowmere.models.kernels.whitening.detect_target", lambda is_exact: target)
    rng, layout = np.random.default_rng(0), DenseLayout({"block": SHAPES})
    basis = Basis.unpack(layout, rng.standard_normal(sum(map(count_triangle_values, SHAPES)), np.float32))
    vector = rng.standard_normal(layout.block_sizes["block"], np.float32)
    actual = TriangularBasis(basis, is_transposed).multiply(vector)
    expected = (basis.transpose() if is_transposed else basis).multiply(vector)
    np.testing.assert_allclose(actual, expected, atol=2e-3)
