"""The error model follows the trusted rows only as far as they exceed their sampling noise."""

import numpy as np
import pytest

from fallowmere.models.fraud.trusted import TrustedSample


def compute_signal_share(fraud_count, missing_count, feature_count=2):
    """The first feature marks a group that has no trusted frauds, where `missing_count` are expected."""
    sample = TrustedSample.__new__(TrustedSample)
    sample.fraud_count = fraud_count
    labels, groups = np.arange(1020) < fraud_count, np.arange(1020) >= 520
    probabilities = np.where(groups, missing_count / 500, fraud_count / 520).astype(np.float32)
    features, logits = np.array([groups, ~groups], np.float32), np.log(probabilities / (1 - probabilities))
    return sample.compute_signal_share(features[:feature_count], logits, probabilities - labels)


@pytest.mark.parametrize("feature_count", [1, 2])
@pytest.mark.parametrize(("missing_count", "is_signal"), [(0.5, False), (10, True)])
def test_group_without_trusted_frauds_is_a_signal_only_if_several_were_expected(
    missing_count, is_signal, feature_count
):
    assert (compute_signal_share(20, missing_count, feature_count) > 0) == is_signal


@pytest.mark.parametrize(("fraud_count", "is_signal"), [(2, False), (5, False), (6, True)])
def test_at_most_five_trusted_frauds_give_no_signal(fraud_count, is_signal):
    assert (compute_signal_share(fraud_count, 10) > 0) == is_signal
