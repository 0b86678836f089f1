"""Properties of encoded uploads and of their sums."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fallowmere.codec.integer_sum import IntegerSum, get_max_sum_size
from fallowmere.codec.kernels import MAX_TERM
from fallowmere.codec.layout import (
    BLOCK_SIZE,
    MAX_CONTRIBUTORS,
    PAYLOAD_HEADER_SIZE,
    SUPPORTED_BITS,
    PayloadError,
    Segment,
    UploadLayout,
)
from fallowmere.codec.payload import (
    encode_abstention,
    encode_payload,
    get_bucket,
    get_bucket_edge,
    is_abstention,
    parse_payload,
)
from fallowmere.codec.quantizer import get_kernels

# The squared error of unbiased uniform quantization of a normal variable, by bits.
EXPECTED_ERRORS = {1: 0.571, 2: 0.135, 3: 0.0389, 4: 0.0117, 5: 0.0035, 6: 0.00104, 7: 0.0003, 8: 0.00009}
MIXED_LAYOUT = UploadLayout(
    (
        Segment("a", 2500, 1, 200),
        Segment("empty", 0, 2, 1),
        Segment("b", 1024, 5, 200),
        Segment("sparse", 3001, 2, 900, row_capacity=128),
        Segment("calibrating", 1500, 3, 2.0**16, is_calibrating=True),
        Segment("bfloat", 7, 16, 20),
        Segment("table", 900, 16, 200, row_capacity=50, table_width=3),
        Segment("c", 3, 32, 9),
    ),
    rotation_seed=7,
)


pytestmark = pytest.mark.usefixtures("each_kernel_module")


def create_layout(size, bits, norm_limit=1000.0):
    return UploadLayout((Segment("x", size, bits, norm_limit),), rotation_seed=1)


def create_payloads(count):
    rng = np.random.default_rng(0)
    return [
        encode_payload(
            MIXED_LAYOUT,
            {
                segment.name: rng.standard_normal(segment.size, np.float32)
                for segment in MIXED_LAYOUT.segments
            },
            seed,
        )
        for seed in range(count)
    ]


def sum_payloads(layout, payloads):
    total = IntegerSum(layout)
    for payload in payloads:
        total.add_payload(payload)
    return total


def compute_mean(layout, values, count=1):
    payloads = (encode_payload(layout, {"x": values}, seed) for seed in range(count))
    return sum_payloads(layout, payloads).decode()["x"] / count


def compute_error(estimate, values):
    return np.sum((estimate - values.astype(float)) ** 2) / np.sum(values.astype(float) ** 2)


@pytest.mark.parametrize("bits", EXPECTED_ERRORS)
def test_error_matches_theory(bits):
    values = np.random.default_rng(bits).laplace(size=200 * BLOCK_SIZE).astype(np.float32)
    error = compute_error(compute_mean(create_layout(len(values), bits), values), values)
    assert error == pytest.approx(EXPECTED_ERRORS[bits], rel=0.15)


@pytest.mark.parametrize("bits", [1, 2, 4])
@pytest.mark.parametrize("density", [1.0, 0.002])
def test_error_of_mean_falls_with_bank_count(bits, density):
    rng = np.random.default_rng(0)
    values = (rng.lognormal(size=8 * BLOCK_SIZE) * (rng.random(8 * BLOCK_SIZE) < density)).astype(np.float32)
    error = compute_error(compute_mean(create_layout(len(values), bits), values, 400), values)
    assert error < 1.25 * EXPECTED_ERRORS[bits] / 400


@pytest.mark.parametrize("size", [1, 1023, 1024, 1025, 3000])
@pytest.mark.parametrize("bits", [8, 32])
def test_sizes_around_block_boundaries(size, bits):
    layout = create_layout(size, bits)
    values = np.random.default_rng(size).standard_normal(size, np.float32)
    assert len(encode_payload(layout, {"x": values}, 0)) == layout.payload_size
    assert compute_error(compute_mean(layout, values), values) < (1e-3 if bits == 8 else 1e-14)


@pytest.mark.parametrize("scale", [1e-15, 1e12])
def test_error_does_not_depend_on_scale(scale):
    values = np.random.default_rng(0).standard_normal(4096, np.float32) * np.float32(scale)
    assert compute_error(compute_mean(create_layout(4096, 4, 200 * scale), values), values) < 0.014


def test_zero_blocks_stay_zero():
    values = np.zeros(3 * BLOCK_SIZE, np.float32)
    values[BLOCK_SIZE] = 1
    mean = compute_mean(create_layout(len(values), 1), values, 3).reshape(3, -1)
    assert mean.any(axis=1).tolist() == [False, True, False]


@pytest.mark.parametrize("bits", SUPPORTED_BITS)
def test_large_update_is_clipped_and_its_norm_reported(bits):
    layout = create_layout(4096, bits, norm_limit=2.0)
    values = np.random.default_rng(0).standard_normal(4096, np.float32) * 1e6
    total = sum_payloads(layout, [encode_payload(layout, {"x": values}, 0)])
    assert 1.95 < np.linalg.norm(total.decode()["x"]) <= 2.0
    (bucket,) = np.flatnonzero(total.get_norm_histograms()["x"]).tolist()
    assert 1 <= get_bucket_edge(bucket) / np.linalg.norm(values) < 1.8


def test_bucket_edges_bound_their_norms():
    for norm in 10 ** np.random.default_rng(0).uniform(-18, 18, 200):
        assert get_bucket_edge(get_bucket(norm) - 1) < norm <= get_bucket_edge(get_bucket(norm))


def test_sum_is_independent_of_order_and_grouping():
    payloads = create_payloads(12)
    expected = sum_payloads(MIXED_LAYOUT, payloads).to_bytes()
    assert len(expected) <= get_max_sum_size(MIXED_LAYOUT, 12) <= 1.5 * len(expected)
    rng = np.random.default_rng(0)
    for _ in range(10):
        root = IntegerSum(MIXED_LAYOUT)
        for group in np.split(rng.permutation(12), np.sort(rng.integers(0, 13, 3))):
            partial = sum_payloads(MIXED_LAYOUT, [payloads[index] for index in group])
            root.add_bytes(partial.to_bytes(), len(group))
        assert IntegerSum.to_bytes(root) == expected


def test_subtraction_is_exact():
    payloads = create_payloads(5)
    total = sum_payloads(MIXED_LAYOUT, payloads)
    total.subtract_payload(payloads[3])
    total.subtract_payload(payloads[0])
    assert total.to_bytes() == sum_payloads(MIXED_LAYOUT, [*payloads[1:3], payloads[4]]).to_bytes()


@pytest.mark.parametrize("task_block_count", [1, 13, 10_000])
def test_batch_on_several_threads_equals_its_payloads_added_one_by_one(monkeypatch, task_block_count):
    monkeypatch.setattr("fallowmere.codec.integer_sum.TASK_BLOCK_COUNT", task_block_count)
    payloads = create_payloads(5)
    total = IntegerSum(MIXED_LAYOUT)
    with ThreadPoolExecutor(3) as executor:
        total.add_parsed_payloads([parse_payload(MIXED_LAYOUT, payload) for payload in payloads], executor)
    assert total.to_bytes() == sum_payloads(MIXED_LAYOUT, payloads).to_bytes()


def test_no_sum_accepts_an_abstention():
    (payload,), abstention = create_payloads(1), encode_abstention(MIXED_LAYOUT)
    assert [is_abstention(payload), is_abstention(abstention)] == [False, True]
    total = IntegerSum(MIXED_LAYOUT)
    with pytest.raises(PayloadError) as error:
        total.add_parsed_payloads([parse_payload(MIXED_LAYOUT, data) for data in (payload, abstention)])
    assert error.value.kind == "abstention"
    assert total.to_bytes() == IntegerSum(MIXED_LAYOUT).to_bytes()


def test_copy_is_independent_of_later_additions():
    first, second = create_payloads(2)
    total = sum_payloads(MIXED_LAYOUT, [first])
    copy = total.copy()
    total.add_payload(second)
    assert copy.to_bytes() == sum_payloads(MIXED_LAYOUT, [first]).to_bytes()


@pytest.mark.parametrize("bits", [1, 8, 32])
def test_full_sum_of_extreme_payloads_does_not_overflow(bits):
    layout = create_layout(BLOCK_SIZE, bits, norm_limit=1.0)
    values = np.zeros(BLOCK_SIZE, np.float32)
    values[0] = 10
    payload = encode_payload(layout, {"x": values}, 0)
    single = sum_payloads(layout, [payload]).decode()["x"]
    total = sum_payloads(layout, [payload] * MAX_CONTRIBUTORS)
    np.testing.assert_allclose(total.decode()["x"], MAX_CONTRIBUTORS * single, rtol=1e-5, atol=1e-3)
    with pytest.raises(OverflowError):
        total.add_payload(payload)
    assert total.payload_count == MAX_CONTRIBUTORS
    with pytest.raises(PayloadError):
        total.add_bytes(sum_payloads(layout, [payload]).to_bytes(), 1)


def replace_bytes(payload, offset, data):
    return payload[:offset] + data + payload[offset + len(data) :]


STATISTIC_OFFSET = MIXED_LAYOUT.payload_size - 2 * len(MIXED_LAYOUT.segments) - 4


@pytest.mark.parametrize(
    ("corrupt", "kind"),
    [
        (lambda payload: b"", "malformed"),
        (lambda payload: payload[:-1], "malformed"),
        (lambda payload: payload + b"\0", "malformed"),
        (lambda payload: replace_bytes(payload, 0, b"X"), "malformed"),
        (lambda payload: replace_bytes(payload, 4, b"\x63"), "malformed"),
        (lambda payload: replace_bytes(payload, PAYLOAD_HEADER_SIZE, b"\xc0\x7f"), "non_finite"),
        (lambda payload: replace_bytes(payload, PAYLOAD_HEADER_SIZE, b"\x80\x7f"), "non_finite"),
        (lambda payload: replace_bytes(payload, PAYLOAD_HEADER_SIZE, b"\x7f\xff"), "norm_exceeded"),
        (lambda payload: replace_bytes(payload, STATISTIC_OFFSET, np.float32("nan").tobytes()), "non_finite"),
        (
            lambda payload: replace_bytes(payload, STATISTIC_OFFSET, np.float32(3e38).tobytes()),
            "norm_exceeded",
        ),
    ],
)
def test_invalid_payload_is_refused_and_leaves_sum_unchanged(corrupt, kind):
    (payload,) = create_payloads(1)
    total = sum_payloads(MIXED_LAYOUT, [payload])
    expected = total.to_bytes()
    for check in (total.add_payload, lambda data: parse_payload(MIXED_LAYOUT, data)):
        with pytest.raises(PayloadError) as error:
            check(corrupt(payload))
        assert error.value.kind == kind
    assert total.to_bytes() == expected


@pytest.mark.parametrize("bits", [1, 3, 8])
def test_arbitrary_codes_and_seeds_stay_within_the_norm_limit(bits):
    layout = create_layout(2 * BLOCK_SIZE, bits, norm_limit=1.0)
    payload = encode_payload(layout, {"x": np.ones(2 * BLOCK_SIZE, np.float32)}, 0)
    code_size = 2 * BLOCK_SIZE * bits // 8
    rng = np.random.default_rng(0)
    for codes in (bytes(code_size), b"\xff" * code_size, rng.bytes(code_size)):
        forged = replace_bytes(replace_bytes(payload, PAYLOAD_HEADER_SIZE + 4, codes), 8, rng.bytes(8))
        assert 0 < np.linalg.norm(sum_payloads(layout, [forged]).decode()["x"]) <= 1.0


@pytest.mark.parametrize("bits", [1, 32])
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_update_is_not_encoded(bits, value):
    values = np.ones(2000, np.float32)
    values[1500] = value
    with pytest.raises(PayloadError) as error:
        encode_payload(create_layout(2000, bits), {"x": values}, 0)
    assert error.value.kind == "non_finite"


def test_update_of_another_size_is_not_encoded():
    with pytest.raises(PayloadError, match="expected"):
        encode_payload(create_layout(2000, 1), {"x": np.ones(1999, np.float32)}, 0)


def test_serialized_sum_of_another_length_or_count_is_refused():
    buffer = sum_payloads(MIXED_LAYOUT, create_payloads(3)).to_bytes()
    lengths = [*range(20), *range(20, len(buffer), 997), *range(len(buffer) - 50, len(buffer))]
    for damaged, count in [(buffer, 2), (buffer + b"\0", 3), *((buffer[:length], 3) for length in lengths)]:
        with pytest.raises(PayloadError):
            IntegerSum(MIXED_LAYOUT).add_bytes(damaged, count)


def test_bank_cannot_report_less_than_its_norm():
    layout = create_layout(4, 32)
    payload = encode_payload(layout, {"x": np.full(4, 50, np.float32)}, 0)
    assert sum_payloads(layout, [payload[:-2] + b"\1\1"]).get_norm_histograms()["x"][get_bucket(100)] == 1


def test_mass_of_each_histogram_is_limited():
    layout = UploadLayout((Segment("x", 8, 32, 1.0, histogram_shape=(4, 1)),), rotation_seed=0)
    payload = encode_payload(layout, {"x": np.full(8, 0.24, np.float32)}, 0)
    parse_payload(layout, payload)
    with pytest.raises(PayloadError) as error:
        parse_payload(layout, replace_bytes(payload, PAYLOAD_HEADER_SIZE, np.float32(-0.3).tobytes()))
    assert error.value.kind == "norm_exceeded"


def test_terms_saturate_instead_of_overflowing():
    """A payload can be forged whose whole norm is in one rotated coordinate."""
    codes = np.zeros((1, BLOCK_SIZE // 16), np.uint16)
    totals = np.zeros(BLOCK_SIZE, np.int32)
    segment = Segment("x", BLOCK_SIZE, 1, 1.0)
    for _ in range(MAX_CONTRIBUTORS):
        get_kernels().accumulate_blocks(
            np.ones((1, 1), np.float32), codes, 1, np.zeros(1, np.uint64), 1 / segment.unit, totals, 0, 1
        )
    assert abs(int(totals[0])) == MAX_CONTRIBUTORS * MAX_TERM
    assert not totals[1:].any()
