"""The dense layers must not overfit between the best round and the horizon."""

from fallowmere.generator import GeneratorSettings, generate_data
from tests.support.synthetic_banks import run_simulator


def test_run_with_private_heads_keeps_its_quality_until_the_end(tmp_path):
    generate_data(tmp_path / "data", GeneratorSettings(bank_count=12, seed=901, test_frauds=200), 1)
    early, final = (run_simulator(tmp_path / "data", count, head="local").evaluate() for count in (16, 150))
    assert final.mean_average_precision > 0.97 * early.mean_average_precision
