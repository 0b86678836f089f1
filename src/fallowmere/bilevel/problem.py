"""One bank's share of the bilevel problem, as an optimizer sees it.

    minimize over x:  f(x, y*(x))    where    y*(x) = argmin over y of g(x, y)

`f` is the loss on trusted rows. `g` is the weighted loss on noisy rows, strongly convex in `y`.
A point is a mapping from block name to a flat float32 vector; any block may have size 0:

    x (outer)      ENCODER, EMBEDDING, WEIGHTING, OFFSETS
    y (inner)      HEAD
    v (auxiliary)  AUXILIARY, which tracks inverse(H_yy g) grad_y f
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

Vector: TypeAlias = NDArray[np.float32]
Matrix: TypeAlias = NDArray[np.float32]
Arrays: TypeAlias = dict[str, Vector]
HeadMode: TypeAlias = Literal["global", "local"]

ENCODER = "encoder"  # Dense encoder parameters.
EMBEDDING = "embedding"  # Encoder parameters of which one batch reads only a few rows.
WEIGHTING = "weighting"  # Shared parameters of the example weights; uniform weights at initialization.
OFFSETS = "offsets"  # One bank's own parameters of the example weights. They start at 0 and stay private.
HEAD = "head"
AUXILIARY = "auxiliary"  # Has the size of HEAD and starts at 0.

# Optional blocks, which only the default algorithm trains.
EFFECTS = "effects"  # A term of the logit for each row of EMBEDDING. Scoring reads it if it is present.
NOISE = "noise"  # How each source's wrong labels depend on the features.
CORRECTION = "correction"  # What the trusted rows add to a head that is fitted on noisy ones.
SOURCE_WEIGHTS = "source_weights"  # The logit of the rate at which each source's fraud labels are drawn.
OFFSET_MEANS = "offset_means"  # The consortium's mean of the banks' private intercepts.
HEAD_PRECISION = "head_precision"  # The prior precision of a private head's difference from the shared one.
BANK_COUNT = "bank_count"  # In an evaluated model: the number of banks whose data it has learned.
HELD_OUT_FRAUD_COUNT = "held_out_fraud_count"  # In a compared model: a lower bound on those of its run.
OUTLIER_COUNT = "outlier_count"  # In a compared model: the banks among BANK_COUNT whose labels were omitted.
ROW_SKETCH = "row_sketch"  # In an evaluated model: which rows it has learned (`bilevel.default.row_sketch`).
# In a mixture: the bytes of `trees.forest`, and their share of the logit.
FOREST, TREE_WEIGHT = "forest", "tree_weight"
MEMBER_BLOCKS = (FOREST, TREE_WEIGHT)

# Optional among the parameters with which one bank scores.
FLOOR_LOGIT = "floor_logit"  # The logarithm of what is added to every row's odds.
RANGE_LIMITS = "range_limits"  # Each numeric column's largest scaled value, then what replaces a larger one.
RANGE_GAPS = "range_gaps"  # Each numeric column's start and end of an open interval, then what replaces it.
CATEGORY_SUBSTITUTES = "category_substitutes"  # The id that replaces all of each categorical column, or -1.
ENTITY_BINS = "entity_bins"  # The bytes of `trees.entity_bins`: the bank's private statistics for the FOREST.
HISTORY_BINS = "history_bins"  # The same for each row that they contain, without that row. See `Rows.keys`.

# Optional among the initial parameters: a head that stays fixed, toward which private heads are shrunk.
HEAD_PRIOR = "head_prior"
# Optional among the initial parameters: where a global head starts. At 0 it gives the encoder no gradient.
INITIAL_HEAD = "initial_head"
NEWTON_HEAD = "newton_head"  # The same for the default algorithm, in either head mode.
INITIAL_ENCODER = "initial_encoder"  # The random ENCODER, which a warm start does not replace.
# Present among the initial parameters if they come from an earlier run. Its value has no meaning.
WARM_START = "warm_start"
# Optional in a view or a model: the factor on a warm start's frozen tables (`privacy.base_tables`), else 1.
BASE_TABLE_SCALE = "base_table_scale"
# Optional among the parameters to calibrate: a factor on the odds that the noisy fraud rate suggests.
POSITIVE_RATIO = "positive_ratio"
# Optional among the parameters to calibrate, for logits that may be overconfident: the mean score must equal
# the bank's fraud rate. It is 1 if the encoder has fitted the noisy rows, and otherwise 0.
RATE_CALIBRATION = "rate_calibration"

BLOCKS = (ENCODER, EMBEDDING, WEIGHTING, OFFSETS, HEAD, AUXILIARY)
SCORED_BLOCKS = (ENCODER, EMBEDDING, HEAD)
EXPORTED_BLOCKS = (
    *(*SCORED_BLOCKS, EFFECTS, FLOOR_LOGIT, RANGE_LIMITS, RANGE_GAPS, CATEGORY_SUBSTITUTES, *MEMBER_BLOCKS),
    *(ENTITY_BINS, HISTORY_BINS),
    *(WEIGHTING, NOISE, CORRECTION, SOURCE_WEIGHTS, OFFSET_MEANS, HEAD_PRECISION, BANK_COUNT, ROW_SKETCH),
    *(HELD_OUT_FRAUD_COUNT, OUTLIER_COUNT),
)


@dataclass(frozen=True)
class Mixture:
    """Coefficients of the ENCODER and EMBEDDING directions. The defaults give the hypergradient.

    direction = trusted * grad_x f - indirect * H_xy(g) v + train * grad_x g

    For EMBEDDING, `trusted` is multiplied by `trusted_embedding_share`.
    """

    trusted: float = 1.0
    indirect: float = 1.0
    train: float = 0.0
    trusted_embedding_share: float = 1.0


HYPERGRADIENT = Mixture()


@dataclass(frozen=True)
class ActiveRows:
    """The distinct rows that a sample reads from a block, viewed as a matrix of `width` columns."""

    indices: NDArray[np.intp]
    width: int


@dataclass(frozen=True)
class Support:
    """Converts between full blocks and compact blocks, which hold only a sample's active rows.

    A block without an entry in `active_rows` is dense: its compact and full forms are equal.
    """

    active_rows: Mapping[str, ActiveRows] = field(default_factory=dict)

    def gather(self, name: str, full: Vector) -> Vector:
        """Return a writable compact copy of `full`, which has the shape of block `name`."""
        if name not in self.active_rows:
            return full.copy()
        rows = self.active_rows[name]
        return full.reshape(-1, rows.width).take(rows.indices, axis=0).ravel()

    def gather_point(self, point: Arrays) -> Arrays:
        """Return a writable compact copy of every block of `point`."""
        return {name: self.gather(name, full) for name, full in point.items()}

    def scatter(self, name: str, compact: Vector, full: Vector) -> Vector:
        """Overwrite the active rows of `full` with `compact`, in place, and return `full`."""
        if name not in self.active_rows:
            full[:] = compact
        else:
            rows = self.active_rows[name]
            full.reshape(-1, rows.width)[rows.indices] = compact.reshape(-1, rows.width)
        return full

    def expand(self, name: str, compact: Vector, size: int) -> Vector:
        """Return a vector of length `size` that is `compact` on the active rows and 0 elsewhere."""
        return self.scatter(name, compact, np.zeros(size, np.float32))


class Sample(Protocol):
    """A fixed sequence of minibatches. Points and results are compact; see `Support`.

    Every method is deterministic, leaves `point` unchanged and returns newly allocated vectors,
    so that an algorithm can evaluate one batch at two points.
    """

    @property
    def support(self) -> Support:
        """The rows of the sparse blocks that these batches read."""

    def compute_directions(self, point: Arrays, batch_index: int, mixture: Mixture = HYPERGRADIENT) -> Arrays:
        """Return the direction of each of the six BLOCKS; a step subtracts a multiple of it.

        ENCODER, EMBEDDING   see `Mixture`
        WEIGHTING, OFFSETS   -H_xy(g) v
        HEAD                 grad_y g
        AUXILIARY            H_yy(g) v - grad_y f
        """

    def compute_train_gradient(self, point: Arrays, batch_index: int) -> Arrays:
        """Return the gradient of `g` for the SCORED_BLOCKS. Does not read AUXILIARY."""

    def compute_trusted_gradient(self, point: Arrays, batch_index: int) -> Arrays:
        """Return the gradient of `f` for the SCORED_BLOCKS. Reads only those blocks."""


@dataclass(frozen=True)
class HeldOutScores:
    """A model's output on the trusted rows that no batch ever contains."""

    loss: float  # `f` on those rows, multiplied by `weight`.
    weight: float  # How much evidence the rows give, from 0 (no rows) to 1.
    logits: Vector  # Empty unless the task is binary classification.
    labels: NDArray[np.bool_]


class BilevelProblem(Protocol):
    """One bank's data and losses. `parameters` holds the full SCORED_BLOCKS."""

    @property
    def batches_per_epoch(self) -> float:
        """The number of batches that the distinct noisy rows fill; of the scarcer class if stratified."""

    def draw_sample(self, rng: np.random.Generator, batch_count: int) -> Sample:
        """Draw `batch_count` minibatches, each of noisy rows and of trusted rows."""

    def score_held_out(self, parameters: Arrays) -> HeldOutScores:
        """Evaluate `parameters` on the held-out trusted rows."""

    def calibrate(self, parameters: Arrays) -> Arrays:
        """Return `parameters` adjusted so that scores are probabilities at this bank's base rate."""
