"""Tests a bank's private head against its trusted rows.

The false-positive logits are shared. If a source has errors at one bank only, that bank's private head is the
only part of the model that can fit them, and it takes them for frauds. The noisy labels then prefer that
head, and the trusted rows the shared one. So they do if the bank has a real pattern that is newer than its
trusted rows, but then all sources report it (journal/bugs/private-head-learns-label-errors.md).
"""

import numpy as np

from fallowmere.bilevel.problem import CORRECTION, HEAD, OFFSETS, Arrays
from fallowmere.models.fraud.encoded_rows import EncodedRows
from fallowmere.models.fraud.fit import PrivateFit
from fallowmere.models.fraud.sampling import NoisyRows
from fallowmere.models.logistic import fit_logistic

# In nats. Under a right private head, the probability of this gain is below exp(-gain).
MIN_SHARED_HEAD_GAIN = 5.0
# Each of the two groups of `is_source_specific` has this share of the fraud labels, within these limits.
GROUP_SHARE, MIN_GROUP_SIZE, MAX_LABEL_COUNT = 0.1, 50, 3000
# A source lacks a pattern if it has this many labels in one group, and under this share of that in the other.
MIN_SOURCE_COUNT, MAX_SOURCE_RATIO = 12, 0.2


def is_private_head_refuted(trusted: EncodedRows, fit: PrivateFit, point: Arrays) -> bool:
    """Return whether the `trusted` rows are far more likely under the shared head than under the private one.

    Each head gets a free scale and bias, so neither overconfidence nor a table with inverted labels decides.
    """
    if not 0 < trusted.labels.sum() < len(trusted.labels):
        return False
    outputs = trusted.run_forward(point, slice(None), fit.center)
    corrections = point[CORRECTION] @ outputs.get_correction_inputs(0)
    log_likelihoods = {}
    for name, solution in fit.solutions.items():
        logits = fit.compute_head_logits(outputs, solution.parameters) + corrections
        log_likelihoods[name] = fit_logistic((logits - logits.mean())[None], trusted.labels)
    return log_likelihoods[OFFSETS] - log_likelihoods[HEAD] > MIN_SHARED_HEAD_GAIN


def is_source_specific(sample: NoisyRows, rows: EncodedRows, fit: PrivateFit, point: Arrays) -> bool:
    """Return whether a source that reports the shared head's frauds lacks those that the private head adds.

    `rows` are those of `sample`. A source that labels only some rows may never see a real pattern.
    """
    indices = np.flatnonzero(sample.outcomes)
    if sample.assignment is not None or len(indices) < 2 * MIN_GROUP_SIZE:
        return False
    indices = indices[:: -(-len(indices) // MAX_LABEL_COUNT)]
    outputs = rows.run_forward(point, indices, fit.center)
    differences = fit.compute_head_logits(outputs, fit.own.parameters) - outputs.logits
    group_size = max(round(GROUP_SHARE * len(indices)), MIN_GROUP_SIZE)
    shared_counts, added_counts = (
        np.bincount(
            sample.outcomes[indices[np.argsort(logits)[-group_size:]]], minlength=1 + len(sample.sources)
        )
        for logits in (outputs.logits, differences)
    )
    return bool(
        ((shared_counts >= MIN_SOURCE_COUNT) & (added_counts < MAX_SOURCE_RATIO * shared_counts)).any()
    )
