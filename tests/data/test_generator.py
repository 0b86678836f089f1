import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.data.checking.checks import check_bank
from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import load_schema
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.generator.banks import (
    TableGenerator,
    create_bank,
    create_table_generators,
    draw_bank_sizes,
)
from fallowmere.generator.noise import SOURCES, UNDISPUTED
from fallowmere.generator.transactions import AMOUNT_TRAIT, SCHEMA
from fallowmere.generator.truth import get_true_labels_path, load_truth
from fallowmere.training.quality import compute_bank_quality
from tests.support.commands import invoke_command

SETTINGS = GeneratorSettings(bank_count=3, min_rows=500, trusted_rows=300, test_frauds=2)


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("generated")
    generate_data(directory, SETTINGS)
    return directory


def create_banks(regime, count=6):
    settings = GeneratorSettings(regime=regime)
    return [create_bank(np.random.default_rng(index), settings) for index in range(count)]


def draw_labels(regime):
    """Return the amount trait, the true label, the source and the recorded label of several banks' rows."""
    rng, parts = np.random.default_rng(0), []
    for bank in create_banks(regime):
        [chunk] = TableGenerator(bank, rng, 40_000, is_noisy=True).draw_chunks()
        parts.append((chunk.transactions.traits[AMOUNT_TRAIT], chunk.is_fraud, chunk.sources, chunk.labels))
    return [np.concatenate(column) for column in zip(*parts, strict=True)]


def draw_table(regime, name, bank_index=0):
    """Return the first chunk of one of a bank's tables."""
    generator = create_table_generators(GeneratorSettings(regime=regime, min_rows=100_000), bank_index)[name]
    return generator.record_chunk(next(generator.draw_chunks()))


def test_output_follows_the_public_layout(data_directory):
    assert load_schema(data_directory / "schema.json") == SCHEMA
    truth = load_truth(data_directory)
    assert list_banks(data_directory) == list(truth.banks)
    for bank_id, bank in truth.banks.items():
        reports = check_bank(data_directory / bank_id, SCHEMA)
        assert [report.row_count for report in reports[:2]] == [bank.train_row_count, 300]
        assert not [
            finding for report in reports for finding in report.findings if finding.severity == "error"
        ]
        assert SCHEMA.source not in pq.read_schema(data_directory / bank_id / "validation.parquet").names


def test_command_gives_the_same_files_with_several_workers(data_directory, tmp_path):
    options = ["--banks=3", "--min-rows=500", "--trusted-rows=300", "--test-frauds=2", "--workers=2"]
    assert invoke_command("generate", tmp_path, *options).exit_code == 0
    paths = list(data_directory.rglob("*.*"))
    assert len(paths) == 14
    for path in paths:
        assert (tmp_path / path.relative_to(data_directory)).read_bytes() == path.read_bytes()
    result = invoke_command("generate", tmp_path, *options)
    assert result.exit_code == 1
    assert "is not empty" in result.output


def test_true_labels_differ_by_the_recorded_noise(data_directory):
    for bank_id, bank in load_truth(data_directory).banks.items():
        noisy = pq.read_table(data_directory / bank_id / "train.parquet")
        clean = pq.read_table(get_true_labels_path(data_directory, bank_id))
        difference = noisy[SCHEMA.label].to_numpy() - clean[SCHEMA.label].to_numpy()
        assert (difference > 0).sum() == sum(source.false_positives for source in bank.sources.values())
        assert (difference < 0).sum() == sum(source.false_negatives for source in bank.sources.values())


def test_bank_sizes_are_skewed_over_the_whole_range():
    sizes = draw_bank_sizes(msgspec.structs.replace(SETTINGS, bank_count=600, min_rows=2_000_000))
    assert (min(sizes), max(sizes)) == (2_000_000, 80_000_000)
    assert np.mean(sizes) > 1.5 * np.median(sizes)


def test_fraud_rates_are_met():
    for bank in create_banks("typical"):
        [chunk] = TableGenerator(bank, np.random.default_rng(0), 100_000).draw_chunks()
        assert 0.001 <= bank.fraud_rate <= 0.04
        assert chunk.is_fraud.mean() == pytest.approx(bank.fraud_rate, rel=0.35)


def test_typical_noise_has_both_directions_and_depends_on_source_and_amount():
    amounts, is_fraud, sources, labels = draw_labels("typical")
    precisions = [is_fraud[labels & (sources == index)].mean() for index in range(len(SOURCES))]
    assert min(precisions) < 0.45
    assert max(precisions) > 0.9
    is_small = amounts < np.median(amounts[is_fraud])
    assert (~labels[is_fraud & is_small]).mean() > (~labels[is_fraud & ~is_small]).mean() + 0.1


def test_corrupted_regime_has_a_few_bad_sources():
    _, is_fraud, sources, labels = draw_labels("corrupted")
    precisions = sorted(is_fraud[labels & (sources == index)].mean() for index in range(len(SOURCES)))
    assert precisions[0] < 0.1
    assert precisions[2] > 0.6


def test_clean_regime_is_nearly_clean():
    _, is_fraud, _, labels = draw_labels("clean")
    assert 0 < (labels != is_fraud).sum() < 0.08 * is_fraud.sum()


def test_only_the_conflicting_regime_reverses_patterns():
    assert all(bank.fraud_model.pattern_weights.min() > 0 for bank in create_banks("typical"))
    signs = {tuple(bank.fraud_model.pattern_weights > 0) for bank in create_banks("conflicting")}
    assert len(signs) > 3


@pytest.mark.parametrize(
    ("regime", "expected"),
    [("typical", 25141403), ("conflicting", 25205185), ("corrupted", 45043655), ("clean", 17772094)],
)
def test_labels_equal_those_of_the_first_release(regime, expected):
    assert np.flatnonzero(draw_table(regime, "train")[SCHEMA.label]).sum() == expected


def test_disputed_regime_has_sources_that_reveal_the_label():
    typical, disputed = (draw_table(regime, "train") for regime in ("typical", "disputed"))
    assert disputed.drop_columns(SCHEMA.source).equals(typical.drop_columns(SCHEMA.source))
    sources, labels = disputed[SCHEMA.source].to_numpy(), disputed[SCHEMA.label].to_numpy()
    assert not labels[sources == UNDISPUTED].any()
    assert labels[sources == "chargeback"].mean() == 1
    assert 0 < labels[sources == "analyst_review"].mean() < 1
    assert np.mean(sources == UNDISPUTED) > 0.85


def test_irregular_regime_has_threshold_errors_and_no_source_that_is_accurate_everywhere():
    amounts, is_fraud, sources, labels = draw_labels("irregular")
    assert np.mean(amounts[labels & ~is_fraud & (sources == SOURCES.index("rule_engine"))] > 1.3) > 0.95
    miss_rates = np.array([bank.noise_model.miss_rates for bank in create_banks("irregular", 12)])
    assert miss_rates.max(axis=0).min() > 0.25


def test_drift_changes_only_the_test_rows_and_degrades_the_true_training_model():
    for name in ("train", "validation"):
        assert draw_table("drifting", name).equals(draw_table("typical", name))
    generators = create_table_generators(GeneratorSettings(regime="drifting", test_frauds=4_000), 0)
    chunk = next(generators["test"].draw_chunks())
    old, new = (
        compute_bank_quality(
            chunk.is_fraud, generators[name].bank.fraud_model.compute_logits(chunk.transactions)
        )
        for name in ("train", "test")
    )
    assert 0.3 < old.average_precision / new.average_precision < 0.95
    assert new.fraud_rate == pytest.approx(generators["train"].bank.fraud_rate, rel=0.35)


def test_wide_regime_adds_columns_to_the_typical_rows(data_directory, tmp_path):
    generate_data(tmp_path, msgspec.structs.replace(SETTINGS, regime="wide"))
    schema = load_schema(tmp_path / "schema.json")
    assert len(schema.feature_columns) == 430
    for path in data_directory.glob("bank-*/*.parquet"):
        typical, wide = pq.read_table(path), pq.read_table(tmp_path / path.relative_to(data_directory))
        assert wide.select(typical.column_names).equals(typical)
        assert set(schema.feature_columns) < set(wide.column_names)


def test_misconfigured_bank_has_wrong_training_and_trusted_labels():
    for name in ("train", "validation", "test"):
        assert draw_table("misconfigured", name, 1).equals(draw_table("typical", name, 1))
        wrong, right = (draw_table(regime, name, 2) for regime in ("misconfigured", "typical"))
        assert wrong.drop_columns(SCHEMA.label).equals(right.drop_columns(SCHEMA.label))
        precision = right[SCHEMA.label].to_numpy()[wrong[SCHEMA.label].to_numpy() > 0].mean()
        assert precision == 1 if name == "test" else precision < 0.3
