"""A Gaussian prior on the dense matrices, whose precisions maximize the evidence, and its Newton step.

Each row of a matrix has its own precision; in a dense layer, a row belongs to an input. With N examples
and the Fisher information F of one, the posterior precision is H = N F + diag(precisions), and

    step        = inverse(H) (N gradient + precisions * weights)
    determined  = the row's sum of diag(N F inverse(H)), its number of well-determined weights
    precision  <- determined / |row|^2

This is automatic relevance determination (MacKay, 1994) with a Kronecker-factored Laplace approximation
that is updated during training (Immer et al., 2021).
"""

from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.default.curvature import add_damping
from fallowmere.bilevel.default.decompositions import cache_by_content, map_factors, protect_array
from fallowmere.bilevel.default.kronecker import Factors, group_rows, unpack_symmetric
from fallowmere.bilevel.default.structure import DenseLayout, join_arrays
from fallowmere.bilevel.problem import AUXILIARY, CORRECTION, HEAD, Matrix, Vector

INITIAL_PRECISION = 10.0
MIN_PRECISION, MAX_PRECISION = 8.0, 1e6
MAX_PRECISION_RATIO = 2.0  # The most by which one update multiplies or divides a precision.
SELECTION_COST = 4.0  # Times the logarithm of the factor's block count, this is added to `determined`.
POOLED_COUNT = 0.02  # Each row also gets this many determined weights of its matrix's mean square.
# A linear output can trade its scale against that of the features. A least precision fixes the split.
MIN_BLOCK_PRECISIONS = {HEAD: 30.0}
FIXED_BLOCKS = (AUXILIARY, CORRECTION)  # Their evidence is not that of the noisy rows.


class _Spectrum(NamedTuple):
    """N F in units of the prior: `vectors diag(values) vectors'`, where `values` has the padded shape."""

    vectors: Factors
    values: Matrix


def _scale_factors(factors: Factors, variances: Vector) -> Factors:
    scales = group_rows(np.sqrt(variances)[:, None], *factors.left.shape[:2])
    return Factors(scales * factors.left * scales.mT, factors.right)


def _decompose(pairs: list[Factors]) -> list[_Spectrum]:
    return [
        _Spectrum(
            Factors(left.eigenvectors, right.eigenvectors).transform(protect_array),
            protect_array(np.outer(np.abs(left.eigenvalues), np.abs(right.eigenvalues))),
        )
        for left, right in map_factors(np.linalg.eigh, pairs)
    ]


def initialize_precisions(layout: DenseLayout) -> Vector:
    """Return the precision of each row before any evidence."""
    return np.full(sum(rows for rows, _ in layout.shapes), INITIAL_PRECISION, np.float32)


def compute_prior_gradient(layout: DenseLayout, penalties: Vector, point: Vector) -> Vector:
    """Return the gradient of the negative log-prior over N. `penalties` are the precisions over N."""
    pairs = zip(layout.split_rows(penalties), layout.split_matrices(point), strict=True)
    return join_arrays([penalty[:, None] * weights for penalty, weights in pairs])


@cache_by_content
def decompose_curvature(
    layout: DenseLayout, factors: Vector, precisions: Vector, damping: float
) -> list[_Spectrum]:
    """Return the damped `factors` of each matrix in units of `precisions`. No sum of a round is needed."""
    pairs = zip(unpack_symmetric(factors, layout.shapes), layout.split_rows(precisions), strict=True)
    scaled = [
        _scale_factors(pair.transform(lambda factor: add_damping(factor, damping)), np.reciprocal(rows))
        for pair, rows in pairs
    ]
    return _decompose(scaled)


def solve_newton_step(
    layout: DenseLayout,
    factors: Vector,
    penalties: Vector,
    gradient: Vector,
    damping: float,
    precisions: Vector | None = None,
) -> Vector:
    """Return `inverse(H / N) gradient` for the damped `factors`.

    Within each matrix, `penalties` must be a multiple of `precisions`. Those change in fewer rounds, so their
    decomposition is usually cached.
    """
    precisions, steps = penalties if precisions is None else precisions, []
    for (vectors, values), rows, penalty, direction in zip(
        decompose_curvature(layout, factors, precisions, damping),
        layout.split_rows(precisions),
        layout.split_rows(penalties),
        layout.split_matrices(gradient),
        strict=True,
    ):
        roots, (row_count, column_count) = np.sqrt(rows)[:, None], direction.shape
        scaled = np.zeros_like(values)
        scaled[:row_count, :column_count] = direction / roots
        solution = vectors.multiply(vectors.transpose().multiply(scaled) / (values + penalty[0] / rows[0]))
        steps.append(np.divide(solution[:row_count, :column_count], roots))
    return join_arrays(steps)


@cache_by_content
def update_precisions(
    precisions: Vector, layout: DenseLayout, factors: Vector, point: Vector, example_count: float
) -> Vector:
    """Return `precisions` after one fixed-point iteration on the evidence."""
    results = []
    for name, pair, current, weights in zip(
        layout.block_names,
        unpack_symmetric(factors, layout.shapes),
        layout.split_rows(precisions),
        layout.split_matrices(point),
        strict=True,
    ):
        if name in FIXED_BLOCKS:
            results.append(current)
            continue
        ((vectors, values),) = _decompose([_scale_factors(pair, np.float32(example_count) / current)])
        shares = (values / (values + 1)).sum(axis=1).reshape(*vectors.left.shape[:2], 1)
        determined = (np.square(vectors.left) @ shares).ravel()[: len(weights)]
        squared_norms = np.square(weights).sum(axis=1)
        mean_square = (squared_norms.sum() + 1e-12) / (determined.sum() + 1e-6)
        selection_cost = SELECTION_COST * np.log(len(vectors.left))
        optimum = (determined + POOLED_COUNT + selection_cost) / (squared_norms + POOLED_COUNT * mean_square)
        optimum = np.maximum(optimum, MIN_BLOCK_PRECISIONS.get(name, 0))
        results.append(optimum.clip(current / MAX_PRECISION_RATIO, current * MAX_PRECISION_RATIO))
    return protect_array(join_arrays(results).clip(MIN_PRECISION, MAX_PRECISION))
