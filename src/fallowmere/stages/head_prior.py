"""Raises the prior precision of the private heads as far as the held-out rows demand.

Training estimates it on rows that the encoder has fitted. If that has memorized a bank's rows, its private
head seems to explain much, and scores new rows worse (journal/bugs/private-head-fits-memorized-rows.md).
"""

from dataclasses import replace

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.default.evaluation import HeldOutRows
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.default.outliers import report_disagreement
from fallowmere.bilevel.problem import Arrays
from fallowmere.stages import paired_losses

FACTOR_METRIC = "evaluation_head_precision_factor"
PRECISION_FACTORS = (8.0, 64.0)
_ACCEPTANCE_QUANTILE = 1.0  # A factor must lower the loss by this many standard errors.
SEGMENTS = paired_losses.create_loss_segments(len(PRECISION_FACTORS))


def report_losses(rows: HeldOutRows, point: Arrays, context: RoundContext, median: float) -> Segments:
    """Return a bank's SEGMENTS: the losses of its head under each of PRECISION_FACTORS.

    `median` is the consortium's median disagreement.
    """
    reference, *others = (
        rows.compute_losses(point, replace(context, head_precision=factor * context.head_precision))
        for factor in (1, *PRECISION_FACTORS)
    )
    weight = report_disagreement(reference.disagreement, median)[1]
    reference, *others = paired_losses.scale_to_largest_gain(reference, others)
    return paired_losses.report_losses(reference, others, weight)


def choose_factor(losses: paired_losses.PairedLosses) -> float:
    """Return the best of PRECISION_FACTORS that is significantly better than 1, or else 1."""
    is_better = losses.differences + _ACCEPTANCE_QUANTILE * losses.standard_errors < 0
    return PRECISION_FACTORS[int((losses.differences * is_better).argmin())] if is_better.any() else 1.0
