"""The round that finds which columns of a wide table the network reads (journal/screening.md).

Each bank compares the frauds and the legitimate rows of a secret sample in each cell of each column. For the
share r of frauds in its sample, it uploads G = sum of (label - r) and H = sum of r (1 - r). Without an
effect, the sum of G^2 / H over a column's cells is about chi-square (Mantel and Haenszel, 1959).
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.rows import Rows
from fallowmere.data.schema import Schema
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.models.dimensions import ColumnSelection, Dimensions
from fallowmere.stages import redundancy
from fallowmere.stages.interface import Bank, BankTask, RunState, StageResult, StageView
from fallowmere.stages.revision import is_first_revision
from fallowmere.stages.states import ScreeningState, TrainingState

MAX_UNSCREENED_COLUMN_COUNT = 128
# A shorter run needs the round for training.
MIN_SCREENED_ROUND_COUNT = 12
MAX_FRAUD_COUNT, LEGITIMATE_RATIO = 2000, 4
# The normal quantiles of p = 0.002 and 0.05. A needless category costs less than a needless number.
NUMERIC_QUANTILE, CATEGORICAL_QUANTILE = 2.88, 1.64
# With few frauds no test is significant, and the network reads the numeric columns that come closest.
MIN_NUMERIC_COUNT = 16

_NUMERIC, _CATEGORICAL = "screening/numeric", "screening/categorical"
# Of the scaled values. One more cell has the nulls.
_EDGES = np.array([-2.3, -1.6, -1, -0.5, -0.1, 0.1, 0.5, 1, 1.6, 2.3, 3.2], np.float32)
_NUMERIC_CELL_COUNT, _CATEGORICAL_CELL_COUNT = len(_EDGES) + 2, 256
_MIN_CELL_VARIANCE = 3.0
_MAX_BUDGET_SHARE = 0.25  # Of the second round's upload.


def is_wide_schema(schema: Schema) -> bool:
    """Return whether a cold start on `schema` is screened."""
    return len(schema.numeric) + len(schema.categorical) > MAX_UNSCREENED_COLUMN_COUNT


@dataclass(frozen=True)
class ScreeningServer:
    """Implements `ServerStage`. `initialize_network` returns the state of a network for some columns."""

    stage: ScreeningState
    schema: Schema
    initialize_network: Callable[[ColumnSelection], tuple[Dimensions, Arrays]]

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the segments of the two kinds of columns, or those of the second round."""
        if self.stage.candidates:
            return redundancy.create_redundancy_segments(len(self.stage.candidates.numeric), MAX_FRAUD_COUNT)
        kinds = (
            (_NUMERIC, len(self.schema.numeric), _NUMERIC_CELL_COUNT),
            (_CATEGORICAL, len(self.schema.categorical), _CATEGORICAL_CELL_COUNT),
        )
        # A column's H add up to under MAX_FRAUD_COUNT, and its absolute G to under twice that.
        return tuple(
            Segment(name, 2 * count * cell_count, UNCOMPRESSED_BITS, MAX_FRAUD_COUNT * math.sqrt(count + 2))
            for name, count, cell_count in kinds
        )

    def create_view(self, state: RunState) -> StageView:
        """Return an empty view: the network does not have its shape yet."""
        return StageView()

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Replace the initial network with one for the selected columns."""
        if not total.payload_count:
            return StageResult(self.stage, is_applied=False)
        if selection := self.stage.candidates:
            redundant = redundancy.find_redundant_columns(total.decode(), NUMERIC_QUANTILE)
            del redundant[len(selection.numeric) - MIN_NUMERIC_COUNT :]
            numeric = tuple(
                column for index, column in enumerate(selection.numeric) if index not in redundant
            )
            selection = ColumnSelection(numeric, selection.categorical)
        elif _needs_redundancy_test(state, selection := select_columns(total.decode(), self.schema)):
            return StageResult(ScreeningState(selection))
        dimensions, arrays = self.initialize_network(selection)
        column_count = len(selection.numeric) + len(selection.categorical)
        return StageResult(
            TrainingState(),
            state.arrays | arrays,
            state.scaling,
            metrics={"selected_column_count": float(column_count)},
            replaces_arrays=True,
            dimensions=dimensions,
        )


def _needs_redundancy_test(state: RunState, selection: ColumnSelection) -> bool:
    count = len(selection.numeric)
    byte_count = 4 * sum(item.size for item in redundancy.create_redundancy_segments(count, MAX_FRAUD_COUNT))
    is_affordable = byte_count <= _MAX_BUDGET_SHARE * state.limits.budget_bytes
    has_many = MIN_NUMERIC_COUNT < count <= redundancy.MAX_TESTED_COLUMN_COUNT
    return has_many and is_affordable and not is_first_revision(state.arrays)


@dataclass(frozen=True)
class ScreeningBank:
    """Implements `BankStage`."""

    stage: ScreeningState

    def compute_upload(self, bank: Bank, task: BankTask) -> tuple[Segments, Arrays]:
        """Return the sums of a secret sample of the noisy rows."""
        train = bank.open_data(Scaling.from_arrays(task.scaling)).train
        available_counts = [int(train.cache.count_records(label).sum()) for label in (1, 0)]
        fraud_count = min(available_counts[0], MAX_FRAUD_COUNT)
        counts = fraud_count, min(available_counts[1], LEGITIMATE_RATIO * fraud_count)
        records = train.cache.sample_classes(task.rng, *counts)
        rows = train.transform_records(records[records["is_stopping_row"] == 0])
        if self.stage.candidates:
            return redundancy.sum_redundancy_terms(rows, self.stage.candidates.numeric), task.private
        return sum_cells(rows), task.private


def sum_cells(rows: Rows) -> Segments:
    """Return G and H for each cell of each column of `rows`."""
    values, is_null = np.hsplit(rows.numeric, 2)
    share = float(rows.label.sum()) / max(len(rows), 1)

    def sum_columns(cells: NDArray[np.integer], cell_count: int) -> Vector:
        indices = (cells + cell_count * np.arange(cells.shape[1])).astype(np.intp)
        fraud_counts, counts = (
            np.bincount(part.ravel(), minlength=cell_count * cells.shape[1])
            for part in (indices[rows.label > 0], indices)
        )
        sums = np.column_stack([fraud_counts - share * counts, share * (1 - share) * counts])
        return sums.astype(np.float32).ravel()

    numeric_cells = np.where(is_null > 0, _NUMERIC_CELL_COUNT - 1, np.searchsorted(_EDGES, values))
    return {
        _NUMERIC: sum_columns(numeric_cells, _NUMERIC_CELL_COUNT),
        _CATEGORICAL: sum_columns(rows.categorical % _CATEGORICAL_CELL_COUNT, _CATEGORICAL_CELL_COUNT),
    }


def select_columns(sums: Arrays, schema: Schema) -> ColumnSelection:
    """Return the significant columns, the segment, and the categories that have too few rows for a test."""
    numeric = np.nan_to_num(_compute_quantiles(sums[_NUMERIC], _NUMERIC_CELL_COUNT), nan=-np.inf)
    is_selected = numeric > NUMERIC_QUANTILE
    is_selected[np.argsort(-numeric, kind="stable")[:MIN_NUMERIC_COUNT]] = True
    is_dropped = _compute_quantiles(sums[_CATEGORICAL], _CATEGORICAL_CELL_COUNT) < CATEGORICAL_QUANTILE
    is_dropped[schema.segment_index] = False
    return ColumnSelection(*(tuple(np.flatnonzero(flags).tolist()) for flags in (is_selected, ~is_dropped)))


def _compute_quantiles(sums: Vector, cell_count: int) -> NDArray[np.float64]:
    """Return each column's statistic as a normal quantile (Wilson and Hilferty, 1931), or NaN."""
    gradients, variances = sums.astype(np.float64).reshape(-1, cell_count, 2).transpose(2, 0, 1)
    is_used = variances >= _MIN_CELL_VARIANCE
    statistics = (is_used * gradients**2 / variances.clip(_MIN_CELL_VARIANCE)).sum(axis=1)
    degrees = np.where(is_used.sum(axis=1) > 1, is_used.sum(axis=1) - 1.0, np.nan)
    quantiles: NDArray[np.float64] = (np.cbrt(statistics / degrees) - 1 + 2 / (9 * degrees)) * np.sqrt(
        4.5 * degrees
    )
    return quantiles
