"""Sparse segments and the adaptation of their capacity."""

import numpy as np
import pytest

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import (
    BUCKET_COUNT,
    MAX_CONTRIBUTORS,
    PAYLOAD_HEADER_SIZE,
    ROW_WIDTH,
    PayloadError,
    Segment,
    UploadLayout,
)
from fallowmere.codec.payload import encode_payload, get_bucket, parse_payload
from fallowmere.codec.row_capacities import (
    choose_encoding,
    estimate_row_count,
)
from fallowmere.codec.row_indices import pack_indices, parse_indices
from fallowmere.row_values import RowValues

SIZE = 600 * ROW_WIDTH - 3  # The last row is incomplete.


def create_layout(bits, capacity, norm_limit=1000.0):
    return UploadLayout((Segment("x", SIZE, bits, norm_limit, row_capacity=capacity),), rotation_seed=1)


def create_values(rows):
    rng = np.random.default_rng(0)
    matrix = np.zeros((600, ROW_WIDTH), np.float32)
    matrix[rows] = rng.standard_normal((len(rows), ROW_WIDTH)) * rng.lognormal(size=(len(rows), 1))
    return matrix.ravel()[:SIZE]


def sum_uploads(layout, values, count=1):
    total = IntegerSum(layout)
    for seed in range(count):
        total.add_payload(encode_payload(layout, {"x": values}, seed))
    return total


def compute_error(estimate, values):
    return np.sum((estimate - values) ** 2) / np.sum(values**2)


@pytest.mark.parametrize("rows", [[0], [254, 255, 509, 510, 599], list(range(255, 511))])
def test_rows_within_capacity_arrive_and_the_others_stay_zero(rows):
    values = create_values(rows)
    total = sum_uploads(create_layout(8, 256), values)
    np.testing.assert_array_equal(total.decode()["x"][values == 0], 0)
    assert compute_error(total.decode()["x"], values) < 1e-3


def report_row_count(values):
    return estimate_row_count(sum_uploads(create_layout(2, 128), values).get_row_histograms()["x"])


def create_rows(*groups):
    """Return a vector that starts with `count` rows of `value` for each pair in `groups`."""
    values = np.concatenate([np.full(count * ROW_WIDTH, value, np.float32) for count, value in groups])
    return np.pad(values, (0, SIZE - len(values)))


@pytest.mark.parametrize(
    ("groups", "expected"),
    [([(300, 1)], 300), ([(20, 1), (400, 1e-6)], 40), ([(20, 1), (570, 1e-6)], 590)],
    ids=["equal rows", "a few rows dominate", "a dense segment"],
)
def test_reported_row_count_follows_the_concentration(groups, expected):
    assert expected <= report_row_count(create_rows(*groups)) <= 1.2 * expected


def test_sampling_to_the_reported_row_count_adds_at_most_half_the_squared_norm():
    values = create_rows((10, 1), (400, 0.04))
    capacity = report_row_count(values)
    assert capacity < 200
    assert compute_error(sum_uploads(create_layout(8, capacity), values).decode()["x"], values) < 0.5


def test_sampling_of_excess_rows_is_unbiased():
    values, layout = create_values(np.arange(600)), create_layout(2, 128)
    single_error = compute_error(sum_uploads(layout, values).decode()["x"], values)
    assert (
        compute_error(sum_uploads(layout, values, 500).decode()["x"] / 500, values) < 1.5 * single_error / 500
    )


def test_full_sum_of_one_extreme_value_neither_saturates_nor_overflows():
    layout, values = create_layout(8, 128, norm_limit=1.0), np.eye(1, SIZE, dtype=np.float32)[0] * 10
    assert 0.98 < sum_uploads(layout, values, MAX_CONTRIBUTORS).decode()["x"][0] / MAX_CONTRIBUTORS <= 1


def test_non_finite_row_is_found_although_most_rows_are_dropped():
    values = create_values(np.arange(600))
    values[77] = np.nan
    with pytest.raises(PayloadError) as error:
        encode_payload(create_layout(2, 1), {"x": values}, 0)
    assert error.value.kind == "non_finite"


@pytest.mark.parametrize(
    ("row_count", "capacity"), [(1, 1), (7, 0), (7, 9), (600, 128), (601, 601), (2**32, 50)]
)
def test_indices_round_trip(row_count, capacity):
    rng = np.random.default_rng(0)
    for count in (0, min(capacity, 2), capacity):
        indices = np.unique(np.r_[row_count - 1, 0, rng.integers(row_count, size=count)][:count])
        np.testing.assert_array_equal(
            parse_indices(pack_indices(indices, row_count, capacity), row_count, capacity), indices
        )


@pytest.mark.parametrize(
    "encoded",
    [b"\xff" * 17, *(pack_indices(np.array(indices), 600, 128) for indices in ([5, 5], [5, 4], [600]))],
    ids=["too many", "repeated", "descending", "beyond the end"],
)
def test_invalid_indices_are_refused(encoded):
    layout = create_layout(2, 128)
    payload = bytearray(encode_payload(layout, {"x": create_values([1])}, 0))
    payload[PAYLOAD_HEADER_SIZE : PAYLOAD_HEADER_SIZE + len(encoded)] = encoded
    with pytest.raises(PayloadError) as error:
        parse_payload(layout, payload)
    assert error.value.kind == "malformed"


TABLE_LAYOUT = UploadLayout((Segment("x", 2 * 2**32, 16, 2048.0, row_capacity=3, table_width=2),), 0)


def test_table_stays_sparse_and_keeps_small_rows_beside_large_ones():
    """The dense form of this table would take 64 GiB."""
    root = IntegerSum(TABLE_LAYOUT)
    for indices, values in (([5, 2**32 - 1], [[1024, 0], [-1, 2**-10]]), ([0, 5], [[0, 3], [2, 1]])):
        leaf = IntegerSum(TABLE_LAYOUT)
        leaf.add_payload(
            encode_payload(TABLE_LAYOUT, {"x": RowValues(np.array(indices), np.float32(values))}, 0)
        )
        root.add_bytes(leaf.to_bytes(), 1)
    rows = root.decode()["x"]
    assert rows.indices.tolist() == [0, 5, 2**32 - 1]
    assert rows.values.tolist() == [[0, 3], [1026, 1], [-1, 2**-10]]


@pytest.mark.parametrize(
    ("indices", "shape"), [([2, 1], (2, 2)), ([-1], (1, 2)), ([2**32], (1, 2)), ([1], (1, 3))]
)
def test_invalid_rows_are_not_encoded(indices, shape):
    with pytest.raises(PayloadError, match="not ascending rows"):
        encode_payload(TABLE_LAYOUT, {"x": RowValues(np.array(indices), np.ones(shape, np.float32))}, 0)


@pytest.mark.parametrize("gap", [0, 255])
def test_frame_with_unordered_rows_is_refused(gap):
    total = IntegerSum(TABLE_LAYOUT)
    total.add_payload(
        encode_payload(TABLE_LAYOUT, {"x": RowValues(np.arange(2), np.ones((2, 2), np.float32))}, 0)
    )
    with pytest.raises(PayloadError, match="do not ascend"):
        IntegerSum(TABLE_LAYOUT).add_bytes(total.to_bytes()[:-1] + bytes([gap]), 1)


def test_the_smaller_encoding_is_chosen():
    dense = Segment("x", 2**20, 1, 1.0)
    assert choose_encoding(dense, 1000, 1).row_capacity == 1024
    assert choose_encoding(dense, dense.row_count // 2, 1) == dense
    assert choose_encoding(Segment("x", 2**20, 32, 1.0), 1000, 32).row_capacity is None
    assert choose_encoding(dense, None, 1).row_capacity == 4096


def test_dense_layers_with_some_zero_rows_keep_their_bits():
    dense = Segment("x", 2**14, 3, 1.0)
    assert choose_encoding(dense, dense.row_count * 2 // 3, 1) == dense
    assert [choose_encoding(dense, 100, min_bits).bits for min_bits in (1, 4)] == [2, 4]


def test_sparse_histograms_arrive_exactly_and_their_mass_is_limited():
    layout = UploadLayout((Segment("x", 2 * 300 * 3, 32, 1.0, (300, 3), row_capacity=4),), rotation_seed=0)
    histograms = np.zeros((2, 300, 3), np.float32)
    histograms[0, [0, 299]] = histograms[1, 7] = 0.5, 0.25, 0.125
    np.testing.assert_array_equal(sum_uploads(layout, histograms, 2).decode()["x"], 2 * histograms.ravel())

    payload = bytearray(encode_payload(layout, {"x": histograms}, 0))
    offset = PAYLOAD_HEADER_SIZE + layout.segments[0].index_size
    payload[offset : offset + 4] = np.float32(-0.6).tobytes()
    with pytest.raises(PayloadError) as error:
        parse_payload(layout, payload)
    assert error.value.kind == "norm_exceeded"


@pytest.mark.parametrize("false_count", [0, 1, 10**9])
def test_one_bank_cannot_move_the_capacity(false_count):
    buckets = [get_bucket(count**2) for count in (1024, 1024, 1024, false_count)]
    assert estimate_row_count(np.bincount(buckets, minlength=BUCKET_COUNT)) == 1024
