"""A heterogeneous quadratic bilevel problem whose hypergradient has a closed form.

    g_i(x, y) = y' A_i y / 2 - y' (B_i x + c_i)
    f_i(x, y) = |y - d_i|^2 / 2 + x' P_i x / 2 - e_i' x

x is the concatenation of the ENCODER, EMBEDDING and WEIGHTING blocks. As in the fraud model, `f` does not
depend on WEIGHTING directly.
"""

from dataclasses import dataclass, field

import numpy as np

from fallowmere.bilevel.default import Fallowmere
from fallowmere.bilevel.default.gradient_objective import TRUSTED_SHARE
from fallowmere.bilevel.problem import (
    AUXILIARY,
    EMBEDDING,
    ENCODER,
    HEAD,
    HYPERGRADIENT,
    OFFSETS,
    WEIGHTING,
    HeldOutScores,
    Support,
)

OUTER_SIZES = {ENCODER: 4, EMBEDDING: 2, WEIGHTING: 2}
OUTER_SIZE = sum(OUTER_SIZES.values())
SCORED_SIZE = OUTER_SIZE - OUTER_SIZES[WEIGHTING]
INNER_SIZE = 10
# The default algorithm without its regularizers, so that its fixed point is that of the closed form, and
# with outer steps on the scale of this problem. The drift correction keeps its default.
DEFAULT_OPTIONS = {
    "train_weight": 0.0,
    "trusted_weight": 1 / TRUSTED_SHARE,
    "prior_scale": 1e-15,
    "max_rounds": 200,
    "server_step": 3.0,
    "local_step": 1.0,
    "table_step": 3000.0,
    "source_step": 0.1,
}


def get_point(federation):
    """Return the server's current blocks, for any algorithm."""
    if not isinstance(federation.algorithm, Fallowmere):
        return federation.state
    view = federation.algorithm.get_view(federation.state)
    # With a global head, the auxiliary vector is the last matrix of the default algorithm's point.
    return federation.algorithm.get_view_model(view) | {AUXILIARY: view["point"][-INNER_SIZE:]}


def join_outer(point):
    return np.concatenate([point[name] for name in OUTER_SIZES]).astype(np.float64)


def split_outer(vector):
    parts = np.split(vector.astype(np.float32), np.cumsum(list(OUTER_SIZES.values()))[:-1])
    return dict(zip(OUTER_SIZES, parts, strict=True))


def create_point(rng):
    """Return all six blocks, with a random x."""
    sizes = {OFFSETS: 0, HEAD: INNER_SIZE, AUXILIARY: INNER_SIZE}
    zeros = {name: np.zeros(size, np.float32) for name, size in sizes.items()}
    return split_outer(rng.standard_normal(OUTER_SIZE)) | zeros


@dataclass(frozen=True)
class QuadraticBank:
    """Both a `BilevelProblem` and its own noise-free `Sample`."""

    inner_hessian: np.ndarray  # A
    coupling: np.ndarray  # B
    inner_offset: np.ndarray  # c
    inner_target: np.ndarray  # d
    outer_hessian: np.ndarray  # P
    outer_offset: np.ndarray  # e
    support: Support = field(default_factory=Support)
    batches_per_epoch: float = 1e9  # The directions are exact.

    def draw_sample(self, rng, batch_count):
        return self

    def score_held_out(self, parameters):
        loss = self.compute_trusted_loss(self.pad_scored(parameters), parameters[HEAD])
        return HeldOutScores(loss, 1.0, np.zeros(0, np.float32), np.zeros(0, np.bool_))

    def calibrate(self, parameters):
        return parameters

    def pad_scored(self, point):
        return join_outer(point | {WEIGHTING: np.zeros(OUTER_SIZES[WEIGHTING])})

    def compute_trusted_loss(self, x, y):
        return float(
            np.sum((y - self.inner_target) ** 2) / 2 + x @ (self.outer_hessian @ x / 2 - self.outer_offset)
        )

    def compute_train_gradient(self, point, batch_index):
        outer = split_outer(-self.coupling.T @ point[HEAD])
        inner = self.inner_hessian @ point[HEAD] - self.coupling @ join_outer(point) - self.inner_offset
        return {ENCODER: outer[ENCODER], EMBEDDING: outer[EMBEDDING], HEAD: inner.astype(np.float32)}

    def compute_trusted_gradient(self, point, batch_index):
        outer = split_outer(self.outer_hessian @ self.pad_scored(point) - self.outer_offset)
        inner = point[HEAD] - self.inner_target
        return {ENCODER: outer[ENCODER], EMBEDDING: outer[EMBEDDING], HEAD: inner.astype(np.float32)}

    def compute_directions(self, point, batch_index, mixture=HYPERGRADIENT):
        train = self.compute_train_gradient(point, batch_index)
        trusted = self.compute_trusted_gradient(point, batch_index)
        indirect = split_outer(self.coupling.T @ point[AUXILIARY])
        directions = {
            name: mixture.trusted * trusted[name]
            + mixture.indirect * indirect[name]
            + mixture.train * train[name]
            for name in (ENCODER, EMBEDDING)
        }
        return directions | {
            WEIGHTING: indirect[WEIGHTING],
            OFFSETS: np.zeros(0, np.float32),
            HEAD: train[HEAD],
            AUXILIARY: (self.inner_hessian @ point[AUXILIARY] - trusted[HEAD]).astype(np.float32),
        }


def draw_hessian(rng, size):
    """Return a symmetric matrix with random eigenvectors and eigenvalues between 0.3 and 3."""
    basis, _ = np.linalg.qr(rng.standard_normal((size, size)))
    return basis * np.exp(rng.uniform(np.log(0.3), np.log(3), size)) @ basis.T


def create_banks(rng, bank_count):
    """Return banks whose coefficients differ from each other by about as much as they have in common."""
    shapes = [(INNER_SIZE, OUTER_SIZE), INNER_SIZE, INNER_SIZE, SCORED_SIZE]
    common = [rng.standard_normal(shape) for shape in shapes]
    banks = []
    for _ in range(bank_count):
        coupling, offset, target, outer_offset = (
            value + rng.standard_normal(value.shape) for value in common
        )
        padding = (0, OUTER_SIZES[WEIGHTING])
        outer_hessian = np.pad(draw_hessian(rng, SCORED_SIZE), padding)
        inner_hessian = draw_hessian(rng, INNER_SIZE)
        banks.append(
            QuadraticBank(
                inner_hessian, coupling / 4, offset, target, outer_hessian, np.pad(outer_offset, padding)
            )
        )
    return banks


def get_inner_problems(banks, head):
    """Return (A, B, c) of the inner problem that each bank's head solves."""
    problems = [(bank.inner_hessian, bank.coupling, bank.inner_offset) for bank in banks]
    if head == "local":
        return problems
    return [tuple(np.mean(values, axis=0) for values in zip(*problems, strict=True))] * len(banks)


def compute_outer_loss(banks, head, x):
    """Return mean_i f_i(x, y*(x))."""
    return np.mean(
        [
            bank.compute_trusted_loss(x, np.linalg.solve(hessian, coupling @ x + offset))
            for bank, (hessian, coupling, offset) in zip(banks, get_inner_problems(banks, head), strict=True)
        ]
    )


def compute_hypergradient(banks, head, x):
    """Return the gradient of `compute_outer_loss`: mean_i of P_i x - e_i + B' inverse(A) (y*(x) - d_i)."""
    gradients = []
    for bank, (hessian, coupling, offset) in zip(banks, get_inner_problems(banks, head), strict=True):
        solution = np.linalg.solve(hessian, coupling @ x + offset)
        indirect = coupling.T @ np.linalg.solve(hessian, solution - bank.inner_target)
        gradients.append(bank.outer_hessian @ x - bank.outer_offset + indirect)
    return np.mean(gradients, axis=0)


class PinnedBank:
    """A bank whose outer directions are zero, so that any algorithm leaves x where it is.

    `estimate` is the hypergradient direction at the last point at which the algorithm asked for one.
    """

    def __init__(self, bank):
        self.bank = bank
        self.support = bank.support
        self.score_held_out = bank.score_held_out
        self.batches_per_epoch = bank.batches_per_epoch
        self.estimate = None

    def draw_sample(self, rng, batch_count):
        return self

    def compute_directions(self, point, batch_index, mixture=HYPERGRADIENT):
        directions = self.bank.compute_directions(point, batch_index)
        self.estimate = join_outer(directions)
        return pin_outer(directions)

    def compute_train_gradient(self, point, batch_index):
        return pin_outer(self.bank.compute_train_gradient(point, batch_index))

    def compute_trusted_gradient(self, point, batch_index):
        return pin_outer(self.bank.compute_trusted_gradient(point, batch_index))


def pin_outer(directions):
    return {
        name: np.zeros_like(value) if name in OUTER_SIZES else value for name, value in directions.items()
    }
