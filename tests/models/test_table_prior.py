"""The category tables must not memorize the few heavily weighted labels that every round reads."""

import pytest

from tests.models.test_fraud_model import write_banks
from tests.support.synthetic_banks import run_simulator


@pytest.mark.parametrize(("data_seed", "seeds"), [(0, range(1, 5)), (23, [23])])
def test_run_with_mostly_false_labels_keeps_its_quality_until_the_end(tmp_path, data_seed, seeds):
    banks = {"rare": (-7.5, 15_000), "typical": (-6, 2000), "frequent": (-5, 15_000), "untrusted": (-6, 1)}
    write_banks(tmp_path, banks, 2, is_noisy=True, seed=data_seed)
    for seed in seeds:
        early, final = (
            run_simulator(tmp_path, count, head="global", seed=seed).evaluate() for count in (25, 150)
        )
        assert final.mean_average_precision > 0.97 * early.mean_average_precision, seed
