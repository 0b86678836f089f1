"""Fraud labels that arrive late, with and without a declaration."""

from dataclasses import replace

import numpy as np
import pytest

from fallowmere.bilevel.problem import RANGE_GAPS, RANGE_LIMITS
from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.rows import Rows
from fallowmere.data.schema import load_schema
from fallowmere.models.fraud.label_delay import estimate_reporting_curves
from fallowmere.models.input_limits import fit_input_limits
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.range_limits import NO_LIMIT, apply_range_limits, fit_range_limits
from fallowmere.serving.export import export_model, load_export
from fallowmere.serving.fraud_rates import describe_fraud_rates
from fallowmere.training.tensor_files import read_tensor_file
from tests.models.test_fraud_model import score_test_rows
from tests.serving.test_export import run_onnx
from tests.support.frame_banks import BANK_IDS, read_test_column, write_banks
from tests.support.synthetic_banks import open_local_bank, run_simulator

DAY_COUNT, DELAY_DAYS = 100, 60
DECLARATION = {"time": "time", "label_delay_days": DELAY_DAYS}


def create_columns(rng, table_name, row_count):
    """Source 0 reports a fraud after 20 to 60 days. The test table has the following month."""
    days = rng.uniform(*((DAY_COUNT, DAY_COUNT + 30) if table_name == "test" else (0, DAY_COUNT)), row_count)
    amounts = rng.standard_normal(row_count)
    probabilities = apply_sigmoid(-4.5 + 1.8 * amounts)
    labels = rng.random(row_count) < probabilities
    if table_name == "train":
        labels &= days + rng.uniform(20, DELAY_DAYS, row_count) < DAY_COUNT
    times = np.datetime64("2025-03-01T00:00:00") + (86_400 * days).astype("timedelta64[s]")
    return {
        "amount": amounts,
        "time": times,
        "date": times.astype("datetime64[D]"),
        "day": days.astype(int),
        "month": (days + 10).astype(int) // 40,
        "week_of_year": (days + 300).astype(int) // 7 % 52,
        "campaign": days > DAY_COUNT - 30,
        "probability": probabilities,
        "label": labels,
    }


def compute_score_ratio(simulator, directory):
    _, scores = score_test_rows(simulator, directory, "bank-0")
    return scores.sum() / read_test_column(directory, "probability").sum()


@pytest.mark.parametrize(
    ("features", "head"),
    [
        ({"numeric": ("amount", "time")}, "local"),
        ({"numeric": ("amount", "date")}, "global"),
        ({"numeric": ("amount", "day")}, "local"),
        ({"numeric": ("amount", "month")}, "local"),
        ({"numeric": ("amount", "week_of_year")}, "local"),
        ({"numeric": ("amount",), "categorical": ("campaign",)}, "global"),
    ],
)
def test_undeclared_time_column_does_not_lower_the_scores_of_new_rows(tmp_path, features, head):
    directory = write_banks(tmp_path / "data", create_columns, (20_000, 3000, 3000), **features)
    simulator = run_simulator(directory, 40, head=head)
    assert 0.7 < compute_score_ratio(simulator, directory) < 1.4

    export_model(simulator.get_model(), open_local_bank(directory), tmp_path / "export")
    export = load_export(tmp_path / "export")
    rows, scores = score_test_rows(simulator, directory, "bank-0")
    np.testing.assert_allclose(
        run_onnx(tmp_path / "export", directory / "bank-0/test.parquet"), scores, rtol=1e-3
    )
    np.testing.assert_allclose(simulator.learner.model.score(export.parameters, rows), scores, rtol=1e-4)


def test_undeclared_week_does_not_lower_the_scores_with_few_trusted_frauds(tmp_path):
    features = {"numeric": ("amount", "week_of_year")}
    directory = write_banks(tmp_path / "data", create_columns, (20_000, 100, 3000), **features)
    simulator = run_simulator(directory, 40)
    assert 0.7 < compute_score_ratio(simulator, directory) < 1.4

    export_model(simulator.get_model(), open_local_bank(directory), tmp_path / "export")
    assert RANGE_GAPS in load_export(tmp_path / "export").parameters
    assert read_tensor_file(tmp_path / "export/model.safetensors").metadata["format_version"] == "6"
    np.testing.assert_allclose(
        run_onnx(tmp_path / "export", directory / "bank-0/test.parquet"),
        score_test_rows(simulator, directory, "bank-0")[1],
        rtol=1e-3,
    )


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/late-labels-collapse-scores.md")
def test_month_that_new_rows_share_does_not_lower_the_scores_with_few_trusted_frauds(tmp_path):
    directory = write_banks(
        tmp_path / "data", create_columns, (20_000, 20, 3000), numeric=("amount", "month")
    )
    _, scores = score_test_rows(run_simulator(directory, 25), directory, "bank-0")
    is_shared = read_test_column(directory, "month") == 2
    assert scores[is_shared].sum() > 0.7 * read_test_column(directory, "probability")[is_shared].sum()


@pytest.mark.parametrize(
    ("is_late", "trusted_row_count", "is_named"),
    [(True, 20, True), (False, 20, True), (False, 6000, False)],
    ids=["late_labels", "safe_values", "confirmed_safe_values"],
)
def test_column_that_may_be_a_month_or_a_trust_level_is_named(tmp_path, is_late, trusted_row_count, is_named):
    """The first two consortia have the same training tables. Their highest level needs other scores."""

    def create_level_columns(rng, table_name, row_count):
        amounts, levels = rng.standard_normal(row_count), rng.integers(6, size=row_count)
        labels = rng.random(row_count) < apply_sigmoid(-4.5 + 1.8 * amounts)
        is_kept = (levels < 5) | (is_late and table_name != "train")
        return {"amount": amounts, "level": levels, "label": labels & is_kept}

    row_counts = (20_000, trusted_row_count, 10)
    directory = write_banks(tmp_path / "data", create_level_columns, row_counts, numeric=("amount", "level"))
    lines = describe_fraud_rates(run_simulator(directory, 25).get_model(), open_local_bank(directory))
    assert any("'level' end" in line for line in lines) == is_named


@pytest.mark.parametrize(
    "settings", [{"algorithm": "fedadam"}, {"model": "tests.support.table_model:create_model"}]
)
def test_baselines_and_custom_models_do_not_extrapolate_a_timestamp(tmp_path, settings):
    directory = write_banks(
        tmp_path / "data", create_columns, (20_000, 3000, 3000), numeric=("amount", "time")
    )
    assert 0.7 < compute_score_ratio(run_simulator(directory, 20, **settings), directory) < 1.4


def test_month_that_the_older_trusted_rows_lack_does_not_lower_the_scores(tmp_path):
    def create_older_columns(rng, table_name, row_count):
        columns = create_columns(rng, table_name, row_count)
        is_kept = (table_name != "validation") | (columns["day"] < DAY_COUNT - DELAY_DAYS)
        return {name: values[is_kept] for name, values in columns.items()}

    row_counts = (20_000, 6000, 3000)
    directory = write_banks(tmp_path / "data", create_older_columns, row_counts, numeric=("amount", "month"))
    assert 0.7 < compute_score_ratio(run_simulator(directory, 40), directory) < 1.4


@pytest.mark.parametrize("trusted_row_count", [150, 3000])
def test_bounded_column_that_really_lowers_the_risk_is_kept(tmp_path, trusted_row_count):
    def create_score_columns(rng, table_name, row_count):
        trust = rng.integers(10, size=row_count)
        return {"trust": trust, "label": rng.random(row_count) < apply_sigmoid(-2 - 0.5 * trust)}

    row_counts = (20_000, trusted_row_count, 3000)
    directory = write_banks(tmp_path / "data", create_score_columns, row_counts, numeric=("trust",))
    simulator = run_simulator(directory, 20)
    for bank_id in simulator.bank_ids:
        scores, trust = (
            score_test_rows(simulator, directory, bank_id)[1],
            read_test_column(directory, "trust", bank_id),
        )
        assert scores[trust == 9].mean() < scores[trust == 0].mean() / 10


def test_column_that_most_fraud_labels_depend_on_is_kept_against_a_few_trusted_frauds(tmp_path):
    def create_rare_columns(rng, table_name, row_count):
        amounts, risks = rng.standard_normal((2, row_count))
        is_small_fraud = (risks > 2) & (amounts < -0.7) & (rng.random(row_count) < 0.9)
        labels = (
            is_small_fraud
            if table_name == "validation"
            else rng.random(row_count) < apply_sigmoid(6 * amounts - 14)
        )
        return {
            "amount": amounts,
            "risk": risks,
            "label": labels | is_small_fraud & (rng.random(row_count) < 0.3),
        }

    directory = write_banks(
        tmp_path / "data", create_rare_columns, (30_000, 3000, 5), numeric=("amount", "risk")
    )
    schema = load_schema(directory / "schema.json")
    bank = BankData(directory / "bank-0", schema, create_identity_scaling(schema), tmp_path / "cache")
    blocks = fit_input_limits(bank, lambda rows: np.abs(9 * rows.numeric[:, 0] + 5) + rows.numeric[:, 1])
    assert (blocks.get(RANGE_LIMITS, np.zeros(1)) > -NO_LIMIT).all()


@pytest.mark.parametrize("features", [{"numeric": ("amount", "time")}, {"categorical": ("campaign",)}])
def test_declared_delay_gives_the_final_rate_without_trusted_frauds(tmp_path, features):
    fields = {"numeric": ("amount",)} | features | DECLARATION
    directory = write_banks(tmp_path / "data", create_columns, (30_000, 5, 3000), **fields)
    assert 0.7 < compute_score_ratio(run_simulator(directory, 40), directory) < 1.4


def test_each_source_has_its_own_reporting_curve(tmp_path):
    def create_mixed_columns(rng, table_name, row_count):
        columns, is_immediate = create_columns(rng, table_name, row_count), rng.random(row_count) < 0.1
        return columns | {"label": columns["label"] | is_immediate, "source": is_immediate.astype(int)}

    directory = write_banks(tmp_path / "data", create_mixed_columns, (100_000, 5, 5), **DECLARATION)
    schema = load_schema(directory / "schema.json")
    train = BankData(directory / "bank-0", schema, create_identity_scaling(schema), tmp_path / "cache").train
    shares = estimate_reporting_curves(train.cache, DELAY_DAYS).get_shares(np.float32([5, 40, 70, np.inf]))
    np.testing.assert_allclose(sorted(shares.tolist()), [[0, 0.5, 1, 1], [1, 1, 1, 1]], atol=0.15)


def test_few_final_rows_do_not_set_the_reporting_curve(tmp_path):
    def create_window_columns(rng, table_name, row_count):
        ages = np.linspace(0, DELAY_DAYS + 1 / 24, row_count)
        labels = (rng.random(row_count) < 0.005) & (rng.uniform(0, 20, row_count) < ages)
        labels[-1] = True
        times = np.datetime64("2025-06-01T00:00:00") - (86_400 * ages).astype("timedelta64[s]")
        return {"time": times, "label": labels}

    directory = write_banks(tmp_path / "data", create_window_columns, (60_000, 5, 5), **DECLARATION)
    schema = load_schema(directory / "schema.json")
    for bank_id in BANK_IDS:
        bank = BankData(directory / bank_id, schema, create_identity_scaling(schema), tmp_path / bank_id)
        mean_share = estimate_reporting_curves(bank.train.cache, DELAY_DAYS).mean_shares[0]
        assert mean_share == pytest.approx(1 - 10 / DELAY_DAYS, rel=0.25)


def test_bounded_columns_are_kept_against_a_random_sample_of_trusted_rows(tmp_path):
    names = ("credit_score", "device_trust", "tenure")

    def compute_logits(values):
        return -1.5 - 3 * values.sum(axis=1)

    def create_trust_columns(rng, table_name, row_count):
        values = rng.random((row_count, len(names)))
        labels = rng.random(row_count) < apply_sigmoid(compute_logits(values))
        return dict(zip(names, values.T, strict=True)) | {"label": labels}

    for seed in range(10):
        path = tmp_path / str(seed)
        directory = write_banks(path, create_trust_columns, (5000, 600, 5), seed, numeric=names)
        schema = load_schema(directory / "schema.json")
        for bank_id in BANK_IDS:
            cache_directory = directory / f"{bank_id}.cache"
            bank = BankData(directory / bank_id, schema, create_identity_scaling(schema), cache_directory)
            limits = fit_input_limits(bank, lambda rows: compute_logits(rows.numeric[:, : len(names)]))
            assert (limits[RANGE_LIMITS] > -NO_LIMIT).all()


def test_constant_column_is_named(tmp_path, caplog):
    directory = write_banks(tmp_path / "data", create_columns, (20_000, 3000, 5), numeric=("amount", "month"))
    schema = load_schema(directory / "schema.json")
    bank = BankData(directory / "bank-0", schema, create_identity_scaling(schema), tmp_path / "cache")
    fit_input_limits(bank, lambda rows: 1.8 * rows.numeric[:, 0] - 4 * (rows.numeric[:, 1] > 1.2))
    assert "the scores ignore the column 'month'" in caplog.text


def create_rows(values):
    zeros = np.zeros(len(values), np.int64)
    numeric = np.column_stack([np.nan_to_num(values), np.isnan(values)]).astype(np.float32)
    return Rows(numeric, zeros[:, None].astype(np.uint32), zeros, zeros, zeros.astype(np.float32))


def fit_limits(values, fraud_values, slope):
    rows = create_rows(values)
    return fit_range_limits(
        rows, create_rows(fraud_values), rows, lambda rows: apply_sigmoid(slope * rows.numeric[:, 0] - 5)
    )[0]


def test_only_a_column_that_ends_abruptly_is_limited():
    rng = np.random.default_rng(0)
    uniform, rare_flags = rng.uniform(-1, 1, 20_000), rng.random(20_000) < 0.0005
    for values in (rng.standard_normal(20_000), rng.exponential(size=20_000), rare_flags):
        assert fit_limits(values, values[:500], slope=-1)[0] == NO_LIMIT
    # A skewed count whose largest values belong to one busy card.
    counts = np.log1p(np.append(rng.poisson(0.2, 20_000), np.tile(np.arange(30, 40), 5)))
    assert fit_limits(counts, counts[:500], slope=-1)[0] == NO_LIMIT
    with_outliers = np.where(rare_flags, 8, uniform)
    assert fit_limits(with_outliers, np.append(uniform[:500], [8] * 10), slope=1)[0] == NO_LIMIT
    np.testing.assert_allclose(fit_limits(with_outliers, uniform[:500], slope=1), [1, 1], atol=0.01)


@pytest.mark.parametrize(("old_logit", "trusted_row_count"), [(-6, 10), (-3.5, 5000)])
def test_ages_that_grow_into_a_gap_keep_their_low_scores(tmp_path, old_logit, trusted_row_count):
    """Either the accounts above the gap are as safe, or the trusted rows confirm the low scores below it."""

    def compute_logits(ages):
        return np.where(ages > 1000, old_logit, -6 + 4.5 * np.exp(-ages / 90))

    def create_age_columns(rng, table_name, row_count):
        ages = rng.choice(np.r_[1:366, 1100:1400], row_count)
        return {"age": ages, "label": rng.random(row_count) < apply_sigmoid(compute_logits(ages))}

    row_counts = (20_000, trusted_row_count, 5)
    directory = write_banks(tmp_path / "data", create_age_columns, row_counts, numeric=("age",))
    simulator = run_simulator(directory, 25)
    assert RANGE_GAPS not in simulator.clients["bank-0"].personalize_model(simulator.get_model(), None)


def test_only_a_cyclic_column_with_low_scores_below_its_gap_gets_one():
    def fit_gap(values, slope=1):
        rows = create_rows(values)
        return fit_range_limits(
            rows, rows[:500], rows, lambda rows: apply_sigmoid(slope * rows.numeric[:, 0] - 5)
        ).gaps

    rng = np.random.default_rng(0)
    weeks, amounts = rng.integers(42, 58, 5000) % 52 / 20, rng.lognormal(0, 0.2, 5000)
    np.testing.assert_allclose(fit_gap(weeks), [5 / 20, 42 / 20, 42 / 20], atol=0.002)
    assert not fit_gap(weeks, slope=-1).any()
    for values in (amounts, amounts * (weeks > 1), weeks > 1, np.log1p(rng.poisson(1, 5000))):
        assert not fit_gap(values).any()


def test_limits_change_only_values_beyond_them():
    rows = create_rows(np.array([-2, -1, 0.5, np.nan]))
    expected = replace(rows, numeric=np.float32([[-2, 0], [-1, 0], [-1.5, 0], [0, 1]]))
    np.testing.assert_array_equal(apply_range_limits(rows, np.float32([-1, -1.5])).numeric, expected.numeric)
    np.testing.assert_array_equal(apply_range_limits(rows, np.float32([NO_LIMIT, 0])).numeric, rows.numeric)
