"""The built-in fraud model in its two sizes."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Literal, TypeAlias

import msgspec
import numpy as np

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.options import DEFAULT_MAX_ROUNDS
from fallowmere.bilevel.default.state import INITIAL_HEAD_PRECISION
from fallowmere.bilevel.default.structure import MIN_HEAD_PRECISION, Structure, Table
from fallowmere.bilevel.problem import (
    AUXILIARY,
    CATEGORY_SUBSTITUTES,
    CORRECTION,
    EFFECTS,
    EMBEDDING,
    ENCODER,
    FLOOR_LOGIT,
    HEAD,
    HEAD_PRECISION,
    HEAD_PRIOR,
    INITIAL_HEAD,
    NEWTON_HEAD,
    NOISE,
    OFFSET_MEANS,
    OFFSETS,
    RANGE_GAPS,
    RANGE_LIMITS,
    SOURCE_WEIGHTS,
    TREE_WEIGHT,
    WEIGHTING,
    Arrays,
    Matrix,
    Vector,
)
from fallowmere.data.bank import BankData
from fallowmere.data.rows import Rows
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.dimensions import ColumnSelection, Dimensions
from fallowmere.models.fraud.encoded_rows import DENSE_HEAD_ROWS
from fallowmere.models.fraud.inner import (
    PRIOR_LOG_RATE_RATIO,
    RATE_INDEX,
    RATE_PRIOR_VOTES,
    RATE_STEP,
    initialize_offset_means,
)
from fallowmere.models.fraud.network import TAIL_LOGIT, Network
from fallowmere.models.fraud.problem import FraudProblem
from fallowmere.models.fraud.sample import FraudSample
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT
from fallowmere.models.fraud.scoring import PreparedModel, check_columns
from fallowmere.models.fraud.weights import WEIGHTING_ROWS, ExampleWeights, get_weighting_indices
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.stratified import POSITIVE_SHARE, BatchLayout

ModelSize: TypeAlias = Literal["small", "full"]

FULL_ENCODER_SIZE = 5_000_000
FULL_HEAD_SIZE = 200_000
HIDDEN_WIDTHS = {"small": (64, 64, 64), "full": (128, 128, 64)}
LARGE_WIDTHS = (184, 128, 128, 64)  # With its bias, a wider layer would have a split Kronecker factor.
LARGE_MEMBER_COUNT, LARGE_ROW_FACTOR = 2, 2
WIDE_SCHEMA_WIDTHS, MAX_NARROW_COUNT = (32, 64, 64), 200
MAX_DIRECT_COUNT = 48
VERSION_ONE_DIMENSIONS = Dimensions(
    embedding_rows=16384, embedding_width=4, knot_count=0, hidden_widths=(128, 64), segment_rows=31
)
VERSION_ONE_FULL_WIDTHS = (256, 256)
MAX_KNOT_COUNT, MAX_RAMP_COUNT = 8, 128
TABLES = {
    EFFECTS: Table(1, 1536, 6000, 5.0, 0.8, tail_weight=0.5, catch_up_gain=3.0),
    EMBEDDING: Table(4, 192, 1000, 600.0, 15.0),
}
# A masked upload has a row outside the frequent ones only in its turn, so more rows mean more evidence.
LARGE_TABLES = {
    EFFECTS: replace(TABLES[EFFECTS], upload_rows=6144, view_rows=24_000, precision=20.0),
    EMBEDDING: replace(TABLES[EMBEDDING], precision=1200.0),
}
LARGE_MIN_HEAD_PRECISION, LARGE_MAX_ROUNDS, LARGE_MAX_EXTENSION_ROUNDS = 5.0, 100, 200
# Under a higher limit, chance decides whose own patterns a run learns. Under a lower one, a few banks learn
# one bank's label errors (journal/retraining-property.md).
SMALL_MIN_HEAD_PRECISION = 10.0
# With `Dimensions.has_column_units`. The first layer's weights start larger, and its hinges have far to move.
COLUMN_UNIT_SAVED_ROUNDS, COLUMN_UNIT_MAX_EXTENSION_ROUNDS = 20, 160
FIRST_LAYER_STEP_FACTOR = 2.0
LOCAL_STEP_FACTOR = 1 / 3  # A bank has one step size for all matrices, and would diverge with the larger one.
THRESHOLD_SCALE, UNPENALIZED_COLUMN_COUNT = 0.7, 5
MAX_ROW_CURVATURE = 4.0
SEGMENT_PRECISION = 300.0
SOURCE_PRIOR_SCALE = 0.05  # The banks penalize the ratios of the source weights. This only fixes their level.
# Norms of a head's feature coefficients. A larger one learns faster, and overfits a small consortium sooner.
PRIOR_NORM, INITIAL_HEAD_NORM = 1.0, 2.0
NEWTON_HEAD_NORM = 3.0


@dataclass(frozen=True)
class FraudModel:
    """Implements `fallowmere.models.model.Model` and `fallowmere.models.stratified.Classifier`."""

    network: Network

    @property
    def block_sizes(self) -> dict[str, int]:
        """The size of each block."""
        dimensions, width = self.network.dimensions, self.network.head_width
        return {
            ENCODER: self.network.encoder_size,
            EMBEDDING: dimensions.embedding_rows * dimensions.embedding_width,
            WEIGHTING: WEIGHTING_ROWS * width,
            OFFSETS: WEIGHTING_ROWS,
            HEAD: (1 + dimensions.segment_rows) * width,
            AUXILIARY: (1 + dimensions.segment_rows) * width,
            EFFECTS: dimensions.embedding_rows,
            NOISE: MAX_SOURCE_COUNT * (width - 1),
            CORRECTION: (width - 1) + (DENSE_HEAD_ROWS - 1),
            SOURCE_WEIGHTS: MAX_SOURCE_COUNT,
            OFFSET_MEANS: initialize_offset_means().size,
        }

    @property
    def encoder_shapes(self) -> list[tuple[int, int]]:
        """The shape of each dense layer, with its bias as the last row."""
        return self.network.matrix_shapes

    @property
    def structure(self) -> Structure:
        """The default algorithm's division of the blocks. The shared bias is left to calibration."""
        width, is_large = self.network.head_width, bool(self.network.dimensions.is_large)
        # With more columns, more values look significant by chance.
        threshold = THRESHOLD_SCALE * math.log(
            max(len(self.network.categorical_inputs) / UNPENALIZED_COLUMN_COUNT, 1)
        )
        structure = Structure(
            matrices={
                ENCODER: self.encoder_shapes,
                HEAD: [(1, width), (DENSE_HEAD_ROWS - 1, width)],
                NOISE: [(MAX_SOURCE_COUNT, width - 1)],
                AUXILIARY: [(1, width - 1)],
                CORRECTION: [(1, width - 1), (1, DENSE_HEAD_ROWS - 1)],
            },
            tables={
                name: replace(table, threshold=threshold, max_curvature=MAX_ROW_CURVATURE)
                for name, table in (LARGE_TABLES if is_large else TABLES).items()
            }
            | {HEAD: Table(width, 16, 32, SEGMENT_PRECISION, 1.0)},
            weighting_block=SOURCE_WEIGHTS,
            weighting_prior_scale=SOURCE_PRIOR_SCALE,
            offset_priors={RATE_INDEX: (PRIOR_LOG_RATE_RATIO, RATE_PRIOR_VOTES * RATE_STEP)},
            create_optional_blocks=self._create_optional_blocks,
            min_head_precision=LARGE_MIN_HEAD_PRECISION if is_large else SMALL_MIN_HEAD_PRECISION,
            earlier_min_head_precision=LARGE_MIN_HEAD_PRECISION if is_large else MIN_HEAD_PRECISION,
            max_rounds=LARGE_MAX_ROUNDS if is_large else DEFAULT_MAX_ROUNDS,
            max_extension_rounds=LARGE_MAX_EXTENSION_ROUNDS if is_large else 0,
            row_factor=LARGE_ROW_FACTOR if is_large else 1,
            member_count=self.network.member_count,
        )
        if not self.network.dimensions.has_column_units:
            return structure
        member_factors = [FIRST_LAYER_STEP_FACTOR] + [1.0] * (len(self.network.layer_shapes) - 1)
        return replace(
            structure,
            saved_round_count=COLUMN_UNIT_SAVED_ROUNDS,
            max_extension_rounds=COLUMN_UNIT_MAX_EXTENSION_ROUNDS,
            step_factors={ENCODER: member_factors * self.network.member_count},
            local_step_factor=LOCAL_STEP_FACTOR,
        )

    def initialize(self, rng: np.random.Generator) -> Arrays:
        """Return random dense layers and zeros elsewhere, so that an unseen category has no effect."""
        parameters = {name: np.zeros(size, np.float32) for name, size in self.block_sizes.items()}
        return parameters | {
            ENCODER: self.network.initialize_encoder(rng),
            **self._create_optional_blocks(),
            HEAD_PRECISION: create_scalar(INITIAL_HEAD_PRECISION),
            HEAD_PRIOR: self._create_head(PRIOR_NORM, -PRIOR_NORM),
            INITIAL_HEAD: self._create_head(INITIAL_HEAD_NORM, -INITIAL_HEAD_NORM),
            NEWTON_HEAD: self._create_head(NEWTON_HEAD_NORM),
        }

    def _create_optional_blocks(self) -> Arrays:
        zeros = {
            name: np.zeros(self.block_sizes[name], np.float32)
            for name in (EFFECTS, NOISE, CORRECTION, SOURCE_WEIGHTS)
        }
        return zeros | {OFFSET_MEANS: initialize_offset_means()}

    def _create_head(self, *norms: float) -> Vector:
        """Return a head at the batches' base rate whose coefficients repeat `norms`, scaled."""
        feature_count = self.network.dimensions.hidden_widths[-1]
        head = np.zeros(self.block_sizes[HEAD], np.float32)
        head[:feature_count] = np.resize(norms, feature_count) / math.sqrt(feature_count)
        return self.shift_logits(head, math.log(POSITIVE_SHARE / (1 - POSITIVE_SHARE)))

    def create_problem(self, bank: BankData) -> FraudProblem:
        """Return the bilevel problem on one bank's data."""
        return FraudProblem(self, bank, self.network, has_input_limits=True)

    def score(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the fraud probability of each row."""
        return self.prepare_scorer(parameters)(rows)

    def prepare_scorer(self, parameters: Arrays) -> Callable[[Rows], Vector]:
        """Return `score` for fixed `parameters`, which are unpacked once. Threads may share it."""
        prepared = self._prepare_model(parameters)
        return lambda rows: self._convert_logits(prepared.compute_logits(rows))

    def _convert_logits(self, logits: Vector) -> Vector:
        if self.network.dimensions.compresses_tail:
            logits = np.minimum(logits, TAIL_LOGIT) + np.log1p(np.maximum(logits - TAIL_LOGIT, 0))
        return apply_sigmoid(logits)

    def compute_features(self, parameters: Arrays, rows: Rows) -> Matrix:
        """Return the features of `rows` as [feature, row] with a last row of ones, given full blocks."""
        self._check_sizes(parameters)
        check_columns(self.network, rows)
        indices = self.network.get_embedding_indices(rows)
        return self.network.run_forward(
            parameters[ENCODER], parameters[EMBEDDING], rows.numeric, indices
        ).features

    def compute_logits(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the logit of each of `rows`, given full blocks."""
        return self._prepare_model(parameters).compute_logits(rows)

    def _prepare_model(self, parameters: Arrays) -> PreparedModel:
        self._check_sizes(parameters)
        return PreparedModel(self.network, parameters)

    def shift_logits(self, head: Vector, shift: float) -> Vector:
        """Return `head` with its shared bias raised so that every logit is greater by `shift`."""
        shifted = head.copy()
        shifted[self.network.head_width - 1] += shift / self.network.head_scales[0]
        return shifted

    def create_sample(self, rows: Rows, layout: BatchLayout) -> FraudSample:
        """Return the derivatives on `rows`, which holds the batches one after another."""
        return FraudSample(self.network, rows, layout)

    def compute_weights(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the learned weight of each training row, with mean 1 in each class of `rows`.

        `parameters` holds the full ENCODER, EMBEDDING, WEIGHTING and OFFSETS blocks.
        """
        features = self.compute_features(parameters, rows)
        return ExampleWeights(parameters, features, get_weighting_indices(rows)).values

    def _check_sizes(self, parameters: Arrays) -> None:
        """Raise `InputError` unless `parameters`, which may come from a file, fit the network."""
        sizes = self.block_sizes | {FLOOR_LOGIT: 1, TREE_WEIGHT: 1, RANGE_LIMITS: self.network.numeric_width}
        sizes[RANGE_GAPS] = 3 * (self.network.numeric_width // 2)
        sizes[CATEGORY_SUBSTITUTES] = self.network.categorical_count
        for name, size in sizes.items():
            if name in parameters and parameters[name].size != size:
                raise InputError(f"model block {name!r} has {parameters[name].size} values, expected {size}")


def create_fraud_model(
    size: ModelSize, schema: Schema, columns: ColumnSelection | None = None, is_large: bool = False
) -> FraudModel:
    """Return the model for `columns`, by default all of `schema`. Many columns get fewer inputs each.

    `is_large` gives the `full` model the network of a large consortium.
    """
    column_count = len((columns or schema).numeric)
    is_large = is_large and size == "full" and column_count <= MAX_NARROW_COUNT
    widths = tuple(LARGE_MEMBER_COUNT * width for width in LARGE_WIDTHS) if is_large else HIDDEN_WIDTHS[size]
    knot_count = min(MAX_KNOT_COUNT, MAX_RAMP_COUNT // max(column_count, 1))
    small = msgspec.structs.replace(
        VERSION_ONE_DIMENSIONS,
        hidden_widths=widths if column_count <= MAX_NARROW_COUNT else WIDE_SCHEMA_WIDTHS,
        knot_count=knot_count if knot_count > 1 else 0,
        compresses_tail=True,
        direct_count=column_count if column_count <= MAX_DIRECT_COUNT else 0,
        columns=columns or msgspec.UNSET,
        is_large=is_large or msgspec.UNSET,
        member_count=LARGE_MEMBER_COUNT if is_large else msgspec.UNSET,
        has_column_units=is_large or msgspec.UNSET,
    )
    return _create_model(size, schema, small, category_size=small.embedding_width + 1)


def restore_fraud_model(size: ModelSize, schema: Schema, dimensions: Dimensions | None) -> FraudModel:
    """Return the model of stored parameters. Those of format version 1 have no `dimensions`."""
    if dimensions is not None:
        return FraudModel(Network(schema.numeric_width, len(schema.categorical), dimensions))
    small = VERSION_ONE_DIMENSIONS
    if size == "full":
        small = msgspec.structs.replace(small, hidden_widths=VERSION_ONE_FULL_WIDTHS)
    return _create_model(size, schema, small, category_size=small.embedding_width)


def _create_model(size: ModelSize, schema: Schema, dimensions: Dimensions, category_size: int) -> FraudModel:
    """`full` enlarges the tables to 5M encoder and 200k head parameters."""
    if size == "full":
        network = restore_fraud_model(size, schema, dimensions).network
        row_count = (FULL_ENCODER_SIZE - network.encoder_size) // category_size
        dimensions = msgspec.structs.replace(
            dimensions,
            embedding_rows=max(row_count, dimensions.embedding_rows),
            segment_rows=FULL_HEAD_SIZE // network.head_width - 1,
        )
    return restore_fraud_model(size, schema, dimensions)
