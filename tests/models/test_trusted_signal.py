"""The error model follows the trusted rows only as far as they exceed their sampling noise."""

import numpy as np
import pytest

from fallowmere.models.fraud.trusted import TrustedSample


@pytest.mark.parametrize(("missing_count", "is_signal"), [(0.5, False), (10, True)])
def test_group_without_trusted_frauds_is_a_signal_only_if_several_were_expected(missing_count, is_signal):
    sample = TrustedSample.__new__(TrustedSample)
    sample.fraud_count = 20
    labels, groups = np.arange(1020) < 20, np.arange(1020) >= 520
    probabilities = np.where(groups, missing_count / 500, 20 / 520).astype(np.float32)
    features, logits = np.array([groups, ~groups], np.float32), np.log(probabilities / (1 - probabilities))
    assert (sample.compute_signal_share(features, logits, probabilities - labels) > 0) == is_signal
