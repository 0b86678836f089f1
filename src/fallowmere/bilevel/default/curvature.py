"""Estimates each matrix's Fisher information as a Kronecker product, from the banks' minibatch directions.

The covariance of a log-likelihood's gradient is its Fisher information. With W the current whiteners and
G~ = W_left G W_right' a whitened minibatch direction, a bank uploads L = E[G~ G~'] and R = E[G~' G~], and

    F = (inverse(W_left) L inverse(W_left)') x (inverse(W_right) R inverse(W_right)') / trace(L)
    W = inverse(cholesky(factor + damping * mean eigenvalue * I))

This is one flip-flop iteration for a matrix normal distribution (Dutilleul, 1999). It gives the
preconditioner of K-FAC (Martens and Grosse, 2015) without access to a model's activations.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.decompositions import cache_by_content, map_factors, protect_array
from fallowmere.bilevel.default.kronecker import (
    Factors,
    compute_second_moments,
    compute_trace,
    count_triangle_values,
    create_identity,
    pack_triangles,
    unpack_symmetric,
    unpack_triangles,
)
from fallowmere.bilevel.default.structure import DenseLayout, join_arrays
from fallowmere.bilevel.optimizers import update_average
from fallowmere.bilevel.problem import Arrays, Matrix, Vector
from fallowmere.bilevel.segments import Dense, round_to_bfloat16

DIRECTION, MOMENTS, SCALE = "direction", "moments", "moment_scale"
DIRECTION_BITS, MOMENT_BITS = 4, 6
MAX_UNQUANTIZED_SIZE = 2048
MAX_SCALE = 6.0  # A scale is sent minus half of this, so that the norm limit also keeps it positive.
NORM_MARGIN = 4.0  # Norm limits, as multiples of the predicted norms.
MEAN_SHARE = 0.1  # What stays of the mean direction in the moments, for problems without sampling noise.
INITIAL_TRACE = 30.0
MIN_TRACE = 1e-6  # Keeps the whiteners finite for a matrix without any gradient.
MAX_DAMPING_MULTIPLE = 8
FACTOR_DECAY = 0.4
FIRST_SPARSE_REFRESH, REFRESH_INTERVAL = 12, 4


@dataclass(frozen=True)
class CurvatureState:
    """Packed triangles of the factors and the whiteners, and each whitened matrix's predicted norm."""

    factors: Vector
    whiteners: Vector
    norms: Vector


@dataclass(frozen=True)
class Basis:
    """A linear map on the dense vector that acts on each matrix separately."""

    layout: DenseLayout
    factors: Sequence[Factors]

    @classmethod
    def unpack(cls, layout: DenseLayout, whiteners: Vector) -> "Basis":
        """Return the map from a direction to its whitened form."""
        return cls(layout, unpack_triangles(whiteners, layout.shapes))

    def multiply(self, vector: Vector) -> Vector:
        """Return the image of `vector`."""
        pairs = zip(self.factors, self.layout.split_matrices(vector), strict=True)
        return join_arrays([factors.multiply(matrix) for factors, matrix in pairs])

    def transpose(self) -> "Basis":
        """Return the transposed map. That of the whiteners turns a whitened direction into a Newton step."""
        return Basis(self.layout, [factors.transpose() for factors in self.factors])

    def invert(self) -> "Basis":
        """Return the inverse map."""
        return Basis(self.layout, [factors.transform(np.linalg.inv) for factors in self.factors])


@cache_by_content
def invert_whiteners(layout: DenseLayout, whiteners: Vector) -> Basis:
    """Return the read-only map from a whitened direction to the direction."""
    inverse = Basis.unpack(layout, whiteners).invert()
    return Basis(layout, [factors.transform(protect_array) for factors in inverse.factors])


def is_refresh_round(round_index: int) -> bool:
    """Return whether banks upload second moments. The curvature changes slowly after the first rounds."""
    return round_index < FIRST_SPARSE_REFRESH or round_index % REFRESH_INTERVAL == 0


def declare_segments(layout: DenseLayout, state: CurvatureState, round_index: int) -> dict[str, Dense]:
    """Return each matrix's upload segments. In the first round, the codec measures the norms."""
    segments = {}
    for index, shape in enumerate(layout.shapes):
        norm_limit = NORM_MARGIN * float(state.norms[index]) if round_index else None
        parts = [(DIRECTION, math.prod(shape), DIRECTION_BITS, norm_limit)]
        if is_refresh_round(round_index):
            parts.append((MOMENTS, count_triangle_values(shape), MOMENT_BITS, math.sqrt(2)))
            parts.append((SCALE, 1, 32, MAX_SCALE / 2))
        for name, size, bits, norm_limit in parts:
            segments[f"{name}/{index}"] = Dense(size, bits if size > MAX_UNQUANTIZED_SIZE else 16, norm_limit)
    return segments


def create_segments(layout: DenseLayout, direction: Vector) -> Arrays:
    """Return the segments of a bank's whitened `direction`."""
    return {
        f"{DIRECTION}/{index}": matrix.ravel()
        for index, matrix in enumerate(layout.split_matrices(direction))
    }


def measure_moments(
    layout: DenseLayout, batch_directions: Sequence[Vector], norms: Vector, weight: float = 1.0
) -> Arrays:
    """Return the covariance of the mean of `batch_directions`: its shape, and its size relative to `norms`.

    The size can change a hundredfold in an early round. Clipping both together would lose that.
    """
    count, segments = len(batch_directions), {}
    for index, matrices in enumerate(zip(*map(layout.split_matrices, batch_directions), strict=True)):
        centered = np.array(matrices)
        centered -= (1 - MEAN_SHARE) * centered.mean(axis=0)
        moments = compute_second_moments(centered)
        trace = compute_trace(moments.left)
        segments[f"{MOMENTS}/{index}"] = pack_triangles([moments]) * np.float32(weight / (trace + 1e-30))
        variance = trace / count / max(count - 1, MEAN_SHARE**2)
        scale = 1 + weight * (math.sqrt(variance) / norms[index] - 1)
        segments[f"{SCALE}/{index}"] = create_scalar(scale - MAX_SCALE / 2)
    return segments


def join_segments(layout: DenseLayout, segments: Arrays, name: str) -> Vector:
    """Return all matrices' segments of that `name` as one vector."""
    return join_arrays([segments[f"{name}/{index}"] for index in range(len(layout.shapes))])


def initialize_curvature(layout: DenseLayout, damping: float) -> CurvatureState:
    """Return isotropic factors, which only the first round's uploads use."""
    factors = [_normalize_factors(create_identity(shape), INITIAL_TRACE) for shape in layout.shapes]
    return _create_state(layout, pack_triangles(factors), damping)


def update_curvature(
    state: CurvatureState, inverse: Basis, means: Arrays, round_index: int, damping: float
) -> CurvatureState:
    """Return the state after a round with these `means` of `measure_moments`. `inverse` undoes whitening."""
    layout, measured = inverse.layout, []
    variances = np.square(state.norms * np.maximum(join_segments(layout, means, SCALE) + MAX_SCALE / 2, 1e-3))
    all_moments = unpack_symmetric(join_segments(layout, means, MOMENTS), layout.shapes)
    for moments, basis, variance in zip(all_moments, inverse.factors, variances.tolist(), strict=True):
        factors = _normalize_factors(moments, 1).change_basis(basis)
        trace = variance * math.prod(map(compute_trace, factors))
        measured.append(_normalize_factors(factors, max(trace, MIN_TRACE)))
    average = update_average(state.factors, pack_triangles(measured), FACTOR_DECAY if round_index else 0)
    return _create_state(layout, average, damping)


def add_damping(factor: Matrix, damping: float) -> Matrix:
    """Return `factor` plus `damping` times its mean eigenvalue on the diagonal."""
    block_count, block_size, _ = factor.shape
    # Each block would take a whole step along a direction that the blocks have in common.
    shift = (
        damping * min(block_count, MAX_DAMPING_MULTIPLE) * compute_trace(factor) / (block_count * block_size)
    )
    return factor + np.float32(shift) * np.eye(block_size, dtype=np.float32)


def _normalize_factors(factors: Factors, trace: float) -> Factors:
    """Return factors whose product has this `trace`, all of which is in the left one."""

    def normalize(factor: Matrix) -> Matrix:
        if compute_trace(factor) < 1e-30:
            factor = np.zeros_like(factor) + np.eye(factor.shape[1], dtype=np.float32)
        return factor / np.float32(compute_trace(factor))

    return Factors(np.float32(trace) * normalize(factors.left), normalize(factors.right))


def _repair_factor(factor: Matrix, damping: float) -> Matrix:
    """Return `factor`, with absolute eigenvalues if rounding or a dishonest bank made one negative."""
    try:
        np.linalg.cholesky(add_damping(factor, damping / 2))
    except np.linalg.LinAlgError:
        values, vectors = np.linalg.eigh(factor)
        factor = vectors * np.abs(values)[:, None] @ vectors.mT
    return factor


def _create_state(layout: DenseLayout, packed_factors: Vector, damping: float) -> CurvatureState:
    factors = [
        pair.transform(lambda factor: _repair_factor(factor, damping))
        for pair in unpack_symmetric(packed_factors, layout.shapes)
    ]
    roots = [
        pair.transform(lambda factor: np.linalg.cholesky(add_damping(factor, damping))) for pair in factors
    ]
    whiteners = [Factors(*pair).transform(round_to_bfloat16) for pair in map_factors(np.linalg.inv, roots)]
    variances = [
        math.prod(map(compute_trace, pair)) for pair in map(Factors.change_basis, factors, whiteners)
    ]
    norms = np.sqrt(np.maximum(variances, 0.25), dtype=np.float32)
    return CurvatureState(pack_triangles(factors), pack_triangles(whiteners), norms)
