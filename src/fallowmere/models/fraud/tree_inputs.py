"""All that a bank derives from the network before it takes part in the shared trees."""

from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.default.outliers import report_disagreement
from fallowmere.bilevel.problem import Arrays
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.evaluation import HeldOutNoisyRows, measure_trusted_disagreement
from fallowmere.models.fraud.problem import FraudProblem
from fallowmere.models.fraud.tree_member import restore_nulls
from fallowmere.models.fraud.tree_rows import LabelledRows, label_fitted_rows
from fallowmere.models.row_identity import compute_row_keys, get_hashes
from fallowmere.trees.bank import MAX_FRAUD_MASS, TrainingRows
from fallowmere.trees.binning import bin_rows
from fallowmere.trees.gain_test import NetworkResiduals
from fallowmere.trees.kernels import Bins
from fallowmere.trees.statistics import EntityStatistics, assign_folds

# In a large consortium a bank takes part in few rounds, whose uploads read about 2,000 rows each.
_CONSORTIUM_ROW_COUNT, _MIN_ROW_COUNT = 6_000_000, 20_000


@dataclass(frozen=True, eq=False)
class TreeInputs:
    """The training rows, and the `held_out` rows with the network's `residuals`."""

    labelled: LabelledRows
    held_out: Rows
    residuals: NetworkResiduals


@dataclass(frozen=True, eq=False)
class BinnedInputs:
    """`TreeInputs` as the trees read them."""

    training: TrainingRows
    held_out: Bins
    residuals: NetworkResiduals


def create_tree_inputs(
    problem: FraudProblem, point: Arrays, context: RoundContext, bank_count: int, rng: np.random.Generator
) -> TreeInputs:
    """Fit the bank's head to the network `point`, without the held-out rows, and label its rows.

    As in training, its trusted rows are omitted if they contradict the network far more than is typical.
    """
    rows = HeldOutNoisyRows(problem, context, rng)
    fit, held_out = problem.fit_sample(rows.sample, point, context)[1], rows.held_out
    row_count = max(_CONSORTIUM_ROW_COUNT // max(bank_count, 1), _MIN_ROW_COUNT)
    disagreement = measure_trusted_disagreement(problem, point, context, fit)
    has_trusted_rows = report_disagreement(disagreement, context.median_disagreement)[1] > 0.5
    labelled = label_fitted_rows(
        problem.network, problem.bank, point, context, rows.sample, fit, row_count, has_trusted_rows
    )
    if not held_out.example_count:
        empty = np.zeros(0, np.float32)
        return TreeInputs(labelled, held_out.rows[:0], NetworkResiduals(empty, empty, empty, 0))
    logits, likelihood = rows.evaluate_fit(point, context, fit)
    fraud_count = int(np.count_nonzero(held_out.outcomes))
    scale = np.float32(fraud_count / held_out.example_count)
    gradients, curvatures = scale * likelihood.logit_gradient, scale * likelihood.logit_curvatures
    return TreeInputs(labelled, held_out.rows, NetworkResiduals(logits, gradients, curvatures, fraud_count))


def bin_tree_inputs(inputs: TreeInputs, category_ranks: Bins, entity: int | None) -> BinnedInputs:
    """Add the statistics of `entity` as columns, and bin all rows.

    A trusted row omits its fold like a noisy one, because the training table may have a copy of it.
    """
    labelled, held_out = inputs.labelled, inputs.held_out
    numbers, held_out_numbers = labelled.numbers, restore_nulls(held_out)
    if entity is not None:
        statistics = EntityStatistics.from_history(history := labelled.create_history(), entity)
        keys = history.resolve_keys(labelled.keys, labelled.id_hashes, labelled.hashes, entity)
        columns = statistics.compute_columns(labelled.hashes, assign_folds(keys))
        copies = history.sum_copies(compute_row_keys(held_out))
        held_out_columns = statistics.compute_columns(get_hashes(held_out), copies=copies)
        numbers, held_out_numbers = (
            np.hstack([numbers, columns]),
            np.hstack([held_out_numbers, held_out_columns]),
        )
    scale = np.float32(MAX_FRAUD_MASS / max(float(labelled.weights @ labelled.targets), MAX_FRAUD_MASS))
    bins = bin_rows(numbers, labelled.ids, category_ranks)
    return BinnedInputs(
        TrainingRows(bins, labelled.targets, labelled.miss_rates, scale * labelled.weights),
        bin_rows(held_out_numbers, held_out.categorical, category_ranks),
        inputs.residuals,
    )
