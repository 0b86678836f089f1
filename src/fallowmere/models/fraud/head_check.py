"""Tests a bank's private head against its trusted rows.

The false-positive logits are shared. If a source has errors at one bank only, that bank's private head is the
only part of the model that can fit them, and it takes them for frauds. The noisy labels then prefer that
head, and the trusted rows the shared one. So they do if the bank has a real pattern that is newer than its
trusted rows, and only the bank can tell which it is (journal/bugs/private-head-learns-label-errors.md).
"""

from fallowmere.bilevel.problem import CORRECTION, HEAD, OFFSETS, Arrays
from fallowmere.models.fraud.encoded_rows import EncodedRows
from fallowmere.models.fraud.fit import PrivateFit
from fallowmere.models.logistic import fit_logistic

# In nats. Under a right private head, the probability of this gain is below exp(-gain).
MIN_SHARED_HEAD_GAIN = 5.0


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
