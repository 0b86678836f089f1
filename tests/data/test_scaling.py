from statistics import NormalDist

import numpy as np
import pytest

from fallowmere.data.encoding.histograms import count_records, get_histogram_size
from fallowmere.data.encoding.null_codes import list_bank_codes
from fallowmere.data.encoding.scaling import SCALED_LIMIT, Scaling
from fallowmere.data.encoding.scaling_fit import fit_scaling
from fallowmere.data.rows import create_record_dtype, hash_category
from fallowmere.data.schema import Schema

SCHEMA = Schema(numeric=("x",), categorical=(), label="y", source="source", segment="segment")
NORMAL = np.random.default_rng(0).standard_normal(20_000)


def create_records(values):
    records = np.zeros(len(values), create_record_dtype(SCHEMA))
    records["numeric"][:, 0] = values
    return records


def fit_banks(*columns):
    return fit_scaling(sum(count_records(create_records(values), SCHEMA) for values in columns))


def scale_values(values, scaling=None):
    scaling = scaling or fit_banks(*np.array_split(values, 10))
    return scaling.transform_records(create_records(values), SCHEMA).numeric[:, 0]


SHAPES = {
    "normal": NORMAL,
    "tiny": 1e-9 * NORMAL,
    "huge": 1e15 * NORMAL,
    "latitude": 48.1 + 0.05 * NORMAL,
    "timestamp": 1.7e9 + 5e6 * NORMAL,
    "log-normal": np.exp(3 + 1.5 * NORMAL),
    "very skewed": np.exp(3 * NORMAL),
    "negative": -np.exp(8 + NORMAL),
    "shifted log-normal": 100 + np.exp(4 + 1.5 * NORMAL),
    "two heavy tails": 500 * np.sinh(2 * NORMAL),
}


@pytest.mark.parametrize("name", SHAPES)
def test_any_scale_sign_and_skew_becomes_standard_normal(name):
    scaled = scale_values(SHAPES[name])
    assert abs(scaled.mean()) < 0.2
    assert 0.8 < scaled.std() < 1.25
    assert abs(np.corrcoef(scaled, NORMAL)[0, 1]) > 0.96


@pytest.mark.parametrize("share", [0.03, 0.5, 0.9])
def test_flag_is_standardized(share):
    scaled = scale_values((NormalDist().inv_cdf(share) > NORMAL).astype(float))
    assert scaled.std() == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("filler", [-999, 0, 1e12])
def test_frequent_filler_value_does_not_squash_the_others(filler):
    scaled = scale_values(np.where(np.arange(len(NORMAL)) % 10 == 0, filler, 5 + NORMAL))
    assert scaled[1::10].std() > 0.3


def test_one_false_histogram_does_not_squash_a_column():
    values = np.exp(NORMAL)
    scaling = fit_banks(*np.array_split(values, 19), np.full(100, 2.0**60))
    assert scale_values(values, scaling).std() > 0.5


@pytest.mark.parametrize("value", [0, 7, -1e30, np.nan, np.inf])
def test_degenerate_column_stays_finite(value):
    scaling = fit_banks(np.full(100, value))
    scaled = scale_values(np.array([value, 0, 3e38, -np.inf]), scaling)
    assert np.abs(scaled).max() <= SCALED_LIMIT


def test_null_is_zero_with_an_indicator():
    rows = fit_banks(50 + NORMAL).transform_records(create_records([np.nan, 52]), SCHEMA)
    np.testing.assert_allclose(rows.numeric, [[0, 1], [2, 0]], atol=0.1)


def test_histogram_does_not_reveal_an_isolated_value():
    first, second = (count_records(create_records([*NORMAL, value]), SCHEMA) for value in (70_001, 99_999))
    assert len(first) == get_histogram_size(SCHEMA)
    np.testing.assert_array_equal(first, second)


def test_ranks_follow_the_frequency_in_the_consortium():
    def create_bank(names):
        records = create_records(np.zeros(len(names)))
        records["source"] = records["categorical"][:, 0] = [hash_category(name, 0) for name in names]
        return records

    fitted = fit_scaling(sum(count_records(create_bank(names), SCHEMA) for names in ("aabbb", "bbbbc")))
    scaling = Scaling.from_arrays(fitted.to_arrays())
    rows = scaling.transform_records(create_bank("bacz"), SCHEMA)
    assert rows.source[:3].tolist() == rows.segment[:3].tolist() == [0, 1, 2]
    assert rows.source[3] == scaling.get_source_rank("z") > 2


@pytest.mark.parametrize("fillers", [[0], [-1], [0, -1], [100]], ids=str)
@pytest.mark.parametrize("period", [100, 1000])
def test_sparse_column_keeps_its_order(fillers, period):
    values = np.resize(np.array(fillers, float), len(NORMAL))
    values[::period] = np.exp(4 + 1.3 * NORMAL[::period])
    scaled = scale_values(np.array([30, 300, 5000]), fit_banks(values, values))
    assert np.diff(scaled).min() > 0.5


@pytest.mark.parametrize("name", ["normal", "log-normal", "timestamp", "latitude"])
@pytest.mark.parametrize(
    "corrupt",
    [
        lambda values: np.where(np.arange(len(values)) % 10 < 7, -999_999, values),
        lambda values: np.full(len(values), -999_999),
        lambda values: 1000 * values,
        lambda values: values / 86_400 + 25_569,
    ],
    ids=["sentinel", "only sentinels", "unit", "date serial"],
)
def test_minority_of_banks_does_not_spoil_the_scaling(name, corrupt):
    banks = np.array_split(SHAPES[name], 10)
    scaled = scale_values(SHAPES[name], fit_banks(*map(corrupt, banks[:4]), *banks[4:]))
    assert np.sqrt(np.mean((scaled - NORMAL) ** 2)) < 0.35


def test_sentinel_at_every_bank_does_not_squash_the_values():
    values = np.where(np.arange(len(NORMAL)) % 10 < 7, -999_999, 5 + NORMAL)
    assert scale_values(values)[9::10].std() == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize("code", [-999_999, -1, 0, 9999, 2**31 - 1])
def test_code_for_null_is_null_at_the_banks_that_write_it(code):
    values = 50 + NORMAL
    coded = np.where(np.arange(len(values)) % 10, values, code)

    def scale_code(scaling):
        return (
            Scaling.from_arrays(scaling.to_arrays())
            .scale_numbers(np.array([[code], [1e7]], np.float32))
            .tolist()
        )

    def adopt_codes(scaling, column):
        return scaling.adopt_null_codes(list_bank_codes(create_records(column)["numeric"]))

    shared, unanimous = fit_banks(coded, values, values), fit_banks(coded, coded)
    for scaling in (adopt_codes(shared, coded), adopt_codes(fit_banks(values), coded), unanimous):
        assert scale_code(scaling) == [[0, 1], [SCALED_LIMIT, 0]]
    for scaling in (shared, adopt_codes(shared, values), adopt_codes(unanimous, values)):
        assert scale_code(scaling)[0] == [np.sign(code - 50) * SCALED_LIMIT, 0]


@pytest.mark.parametrize(
    ("code", "others"), [(99, 5 + NORMAL), (9999, [np.nan, *(90 + NORMAL)])], ids=["ordinary", "beside nulls"]
)
def test_frequent_value_with_a_meaning_is_not_null(code, others):
    values = [code] * 2000 + list(others)
    scaling = fit_banks(values, *[90 + 10 * NORMAL] * 2)
    scaling = scaling.adopt_null_codes(list_bank_codes(create_records(values)["numeric"]))
    assert scale_values([code], scaling)[0] > 0.5


def test_banks_without_a_common_range_all_count():
    banks = [center + NORMAL[:2000] for center in (-100, -30, 10, 30, 140)]
    assert np.abs(scale_values(np.concatenate(banks), fit_banks(*banks))).max() < 3


def test_histogram_reveals_neither_the_shares_of_sources_nor_the_row_count():
    def count_bank(row_count, chargeback_count):
        records = create_records(np.arange(row_count) % 3)
        records["source"][:chargeback_count] = 7
        records["categorical"][::4] = 9
        return count_records(records, SCHEMA)

    np.testing.assert_array_equal(count_bank(5001, 12), count_bank(7919, 300))


@pytest.mark.parametrize(
    ("values", "outliers"),
    [
        (np.linspace(1.709e9, 1.709e9 + 86_400, 5000), [1.5e9]),
        (np.linspace(1.709e9, 1.709e9 + 86_400, 5000), np.linspace(1.6e9, 1.8e9, 50)),
        (np.repeat(20_240_301 + np.arange(7), 700), []),
        (np.repeat(202_401 + np.arange(6), 700), []),
    ],
    ids=["one old row", "backdated rows", "days", "months"],
)
def test_narrow_column_with_outliers_or_few_values_is_standardized(values, outliers):
    scaled = scale_values(values, fit_banks(*[np.concatenate([values, outliers])] * 3))
    assert (scaled.mean(), scaled.std()) == pytest.approx((0, 1), abs=0.4)
