"""How the default algorithm divides a model's blocks into dense matrices and tables."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import TypeAlias

import numpy as np

from fallowmere.bilevel.default.options import DEFAULT_MAX_ROUNDS
from fallowmere.bilevel.problem import EMBEDDING, WEIGHTING, Arrays, Matrix, Vector

Shape: TypeAlias = tuple[int, int]

MIN_HEAD_PRECISION = 40.0


@dataclass(frozen=True)
class Table:
    """A block of which a round reads few rows.

    Attributes:
        upload_rows, view_rows: The most rows in one upload, and in one round's change of the view.
        precision: The precision of the zero-mean Gaussian prior on each value.
        step: The multiple of a row's Newton step that enters its running mean.
        threshold: A row is shrunk toward 0 by this many standard errors.
        max_curvature: A bank scales down the rows of its upload that have more curvature than this.
        tail_weight: If positive, the prior is a Student-t with about 1 / `tail_weight` degrees of freedom.
        catch_up_gain: The multiple of the Newton step that a row with a significant gradient takes at once.
    """

    width: int
    upload_rows: int
    view_rows: int
    precision: float
    step: float
    threshold: float = 0.0
    max_curvature: float = math.inf
    tail_weight: float = 0.0
    catch_up_gain: float = 0.0


@dataclass(frozen=True)
class Structure:
    """What a model says about its blocks. The defaults suit any model.

    Attributes:
        matrices: The row-major matrices at the start of each block. Without an entry, ENCODER, HEAD and
            AUXILIARY are each one row.
        tables: The blocks that are updated by row. A block may also start with matrices.
        weighting_block: The block that follows the hypergradient alone.
        weighting_prior_scale: Multiplies the server's shrinkage of that block. It is small if the banks'
            direction includes a penalty.
        offset_priors: For some indices of OFFSET_MEANS, the prior mean, and the sum of the banks' directions
            that balances a distance of 1 from it.
        create_optional_blocks: Returns the initial values of the blocks that format version 1 lacks.
        min_head_precision: The least prior precision of a private head's difference from the shared one.
        earlier_min_head_precision: That of a run up to the fifth revision.
        max_rounds: The default of that option.
        saved_round_count: What a run with many millions of examples subtracts from that default.
        max_extension_rounds: The default of that option. With 0, no run trains on after its first evaluation.
        member_count: The members that read the tables in a round, each with its own examples.
        row_factor: Multiplies the options `fraud_rows` and `legitimate_rows`.
        step_factors: For some blocks, a factor on the server's step for each of their `matrices`.
        local_step_factor: Multiplies the option `local_step`.
    """

    matrices: Mapping[str, Sequence[Shape]] = field(default_factory=dict)
    tables: Mapping[str, Table] = field(default_factory=lambda: {EMBEDDING: Table(1, 4096, 8192, 10, 0.5)})
    weighting_block: str = WEIGHTING
    weighting_prior_scale: float = 1.0
    offset_priors: Mapping[int, tuple[float, float]] = field(default_factory=dict)
    create_optional_blocks: Callable[[], Arrays] = dict
    min_head_precision: float = MIN_HEAD_PRECISION
    earlier_min_head_precision: float = MIN_HEAD_PRECISION
    max_rounds: int = DEFAULT_MAX_ROUNDS
    saved_round_count: int = 0
    max_extension_rounds: int = 0
    member_count: int = 1
    row_factor: int = 1
    step_factors: Mapping[str, Sequence[float]] = field(default_factory=dict)
    local_step_factor: float = 1.0

    def list_step_factors(self, layout: "DenseLayout") -> list[float]:
        """Return the factor of each matrix of `layout`."""
        return [
            factor
            for name, shapes in layout.blocks.items()
            for factor in self.step_factors.get(name, [1] * len(shapes))
        ]


def split_vector(vector: Vector, sizes: Sequence[int]) -> list[Vector]:
    """Return consecutive views of `vector` with these `sizes`."""
    return [vector[start:end] for start, end in pairwise(accumulate(sizes, initial=0))]


def join_arrays(arrays: Sequence[Vector]) -> Vector:
    """Return the values of `arrays` in row-major order, as one float32 vector."""
    return np.concatenate([array.ravel() for array in arrays], dtype=np.float32)


@dataclass(frozen=True)
class DenseLayout:
    """The matrices of all shared blocks, which are stored one after another in a flat vector."""

    blocks: Mapping[str, Sequence[Shape]]

    @property
    def shapes(self) -> list[Shape]:
        """The shape of each matrix."""
        return [shape for shapes in self.blocks.values() for shape in shapes]

    @property
    def block_names(self) -> list[str]:
        """The block of each matrix."""
        return [name for name, shapes in self.blocks.items() for _ in shapes]

    @property
    def block_sizes(self) -> dict[str, int]:
        """The number of dense values in each block."""
        return {name: sum(rows * columns for rows, columns in shapes) for name, shapes in self.blocks.items()}

    def split_blocks(self, vector: Vector) -> Arrays:
        """Return a view of each block's part of `vector`."""
        return dict(zip(self.blocks, split_vector(vector, list(self.block_sizes.values())), strict=True))

    def join_blocks(self, blocks: Arrays) -> Vector:
        """Return the dense parts of `blocks` as one vector."""
        return join_arrays([blocks[name][:size] for name, size in self.block_sizes.items()])

    def split_matrices(self, vector: Vector) -> list[Matrix]:
        """Return a view of each matrix in `vector`."""
        parts = split_vector(vector, [rows * columns for rows, columns in self.shapes])
        return [part.reshape(shape) for part, shape in zip(parts, self.shapes, strict=True)]

    def split_rows(self, vector: Vector) -> list[Vector]:
        """Return each matrix's part of a `vector` that has one value for each row."""
        return split_vector(vector, [rows for rows, _ in self.shapes])
