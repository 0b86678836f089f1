"""Keeps CORRECTION from changing a bank's expected number of frauds.

The correction is fitted beside a free intercept, so it says which rows are frauds and not how many. A lower
scale of the logit, applied around the mean features, would remove up to half of the predicted frauds.
"""

import math

import numpy as np

from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.models.fraud.encoded_rows import EncodedRows
from fallowmere.models.fraud.fit import PrivateFit
from fallowmere.models.fraud.sampling import NoisyRows
from fallowmere.models.logistic import apply_sigmoid, find_root

MAX_ROW_COUNT = 4000


def compute_correction_shift(
    sample: NoisyRows, rows: EncodedRows, fit: PrivateFit, point: Arrays, correction: Vector
) -> float:
    """Return the shift that restores the mean score of the training table once `correction` is added.

    `rows` are those of `sample`, and `fit` is the fit to them at `point`.
    """
    if not (sample.weights.any() and correction.any()):  # Without both labels, no row has a weight.
        return 0.0
    batch = slice(None, None, math.ceil(len(sample.rows) / MAX_ROW_COUNT))
    outputs = rows.run_forward(point, batch, fit.center)
    logits = fit.compute_head_logits(outputs, fit.own.parameters) + np.float32(fit.rate_shift)
    corrected_logits = logits + correction @ outputs.get_correction_inputs(0)
    outcome_weights = np.exp(np.append(0, sample.log_odds - sample.log_masses))
    table_weights = sample.weights[batch] * outcome_weights[sample.outcomes[batch]]
    fraud_mass = float(table_weights @ apply_sigmoid(logits))
    return find_root(
        lambda shift: float(table_weights @ apply_sigmoid(corrected_logits + np.float32(shift))) - fraud_mass,
        0,
    )
