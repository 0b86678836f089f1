"""A large bank reads the same few trusted rows in every round, and must not memorize them."""

import numpy as np
import pytest

from tests.support.synthetic_banks import run_simulator, write_consortium


def measure_fraud_losses(simulator):
    """Return the mean negative log-score of the first bank's trusted frauds, and of its noisy ones."""
    model, client = simulator.get_model(), simulator.clients["bank-0"]
    parameters, bank = client.personalize_model(model, None), client.open_bank(model.scaling)
    samples = (
        table.sample(np.random.default_rng(0), table.positive_count, 0)
        for table in (bank.trusted, bank.train)
    )
    return [-np.log(simulator.learner.model.score(parameters, rows)).mean() for rows in samples]


@pytest.mark.parametrize(("seed", "head"), [(0, "local"), (1, "global"), (2, "local"), (3, "local")])
def test_large_bank_does_not_memorize_its_trusted_rows(tmp_path, seed, head):
    directory = write_consortium(tmp_path / "data", seed, [-4] * 2, (200_000, 600, 30_000), column_count=10)
    # Masked, like a deployment's run. Two plain uploads give the number of frauds only within a factor of 10.
    early, final = (
        run_simulator(directory, round_count, is_masked=True, head=head, seed=seed)
        for round_count in (12, 80)
    )
    trusted_loss, noisy_loss = measure_fraud_losses(final)
    assert trusted_loss > noisy_loss / 2
    quality = final.evaluate()
    assert quality.mean_average_precision > 0.97 * early.evaluate().mean_average_precision
    for bank in quality.banks.values():
        assert 0.75 < bank.mean_score / bank.fraud_rate < 1.33
