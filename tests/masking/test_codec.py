"""Masked uploads add up to the sum of the updates, in few bits, and a sum that does not fit is noticed."""

import itertools

import msgspec
import numpy as np
import pytest

from benchmarks.privacy.masked_round import MaskedRound
from fallowmere.codec.integer_sum import FRAME_LENGTH, IntegerSum
from fallowmere.codec.layout import MAX_CONTRIBUTORS, PayloadError, Segment, UploadLayout
from fallowmere.codec.norm_limits import INITIAL_LIMIT, assess_segment
from fallowmere.codec.payload import encode_payload
from fallowmere.errors import InputError
from fallowmere.masking import field
from fallowmere.masking.checksums import compute_checksum
from fallowmere.masking.fixed_point import EncodedUpload, encode_integers, encode_upload
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.masked_sum import MaskedSum, add_encoded_uploads
from fallowmere.masking.planning import PlanSettings, plan_layout, update_estimates
from fallowmere.masking.rotation import restore_integers, rotate_values
from fallowmere.masking.rows import choose_frequent_rows, create_turn, list_turn_rows, update_row_scores
from fallowmere.masking.shares import Share, ShareFormat, center_words
from fallowmere.masking.streams import KeyStream
from fallowmere.masking.verification import Acceptance
from fallowmere.row_values import RowValues
from tests.masking.uploads import ROW_SCORES, SOURCE, create_layout, create_upload, expand_table


def add_uploads(layout, uploads, replica_count=1, seed=0):
    masked_round = MaskedRound(layout, 2, replica_count, seed)
    for index, upload in enumerate(uploads):
        assert isinstance(
            masked_round.receive_upload(masked_round.mask_upload(str(index), upload)), Acceptance
        )
    return masked_round.unmask_total().total


def compute_relative_variance(actual, expected):
    return np.square(actual - expected).sum() / np.square(expected).sum()


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_sum_equals_that_of_the_updates(replica_count):
    uploads = [create_upload(seed) for seed in range(4)]
    estimates = update_estimates({}, add_uploads(create_layout(), uploads).measure_mean_norms())
    total = add_uploads(create_layout(estimates=estimates), uploads, replica_count)
    sums = total.decode()
    assert total.is_usable and total.layout.segments == SOURCE.segments and sums["empty"].size == 0
    for name, max_variance in (("direction", 0.025), ("statistics", 1e-6)):
        assert compute_relative_variance(sums[name], sum(upload[name] for upload in uploads)) < max_variance
    expected = sum(expand_table(upload["table"]) for upload in uploads)
    assert compute_relative_variance(expand_table(sums["table"])[:320], expected[:320]) < 0.025


def test_rotating_rows_give_each_row_its_whole_weight_over_one_period():
    upload, period = create_upload(0), 4
    assert create_layout().parts[-1].turn.period == period
    totals = [add_uploads(create_layout(round_number=number), [upload]) for number in range(period)]
    mean = sum(expand_table(total.decode()["table"]) for total in totals) / period
    assert compute_relative_variance(mean, expand_table(upload["table"])) < 0.01


@pytest.mark.parametrize(("row_count", "max_turn_size"), [(2, 3), (6, 3), (17, 3), (18, 100)])
def test_frequent_rows_and_turns_partition_the_rows(row_count, max_turn_size):
    frequent = choose_frequent_rows(np.random.default_rng(0).random(row_count, np.float32), 4)
    period = create_turn(0, row_count, max_turn_size).period
    turns = [
        list_turn_rows(create_turn(11 + index, row_count, max_turn_size), frequent) for index in range(period)
    ]
    assert sorted(itertools.chain(frequent, *turns)) == list(range(row_count))
    assert max(map(len, turns)) <= max_turn_size


def test_row_with_large_values_is_sent_in_every_round_after_its_turn():
    upload = create_upload(0) | {"table": RowValues(np.array([2001]), np.full((1, 2), 5, np.float32))}
    scores, values = ROW_SCORES, []
    for number in range(4):
        layout = plan_layout(SOURCE, number, PlanSettings(contributor_count=4), {}, {"table": scores})
        rows = add_uploads(layout, [upload]).decode()["table"]
        scores = update_row_scores(scores, rows)
        values.append(expand_table(rows)[2001, 0])
    assert values == pytest.approx([0, 20, 5, 5], abs=0.3)


@pytest.mark.parametrize(("bank_count", "expected_bits"), [(10, 10), (60, 12), (240, 13)])
def test_words_follow_the_cohort_at_the_precision_of_the_plain_codec(bank_count, expected_bits):
    uploads = [create_upload(seed) for seed in range(bank_count)]
    estimates = update_estimates({}, add_uploads(create_layout(bank_count), uploads).measure_mean_norms())
    layout = create_layout(bank_count, estimates)
    total = add_uploads(layout, uploads)
    assert layout.parts[0].bits == expected_bits and total.is_usable
    expected = sum(upload["direction"] for upload in uploads)
    assert compute_relative_variance(total.decode()["direction"], expected) < 0.025


def test_rounding_has_no_bias_for_values_below_one_unit():
    layout, upload = create_layout(60, {"direction": 0.07}), create_upload(0, 0.1)
    assert layout.parts[0].unit > 0.1
    mean = add_uploads(layout, [upload] * 100).decode()["direction"] / 100
    assert mean @ upload["direction"] / np.square(upload["direction"]).sum() == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize("growth", [1, 2, 2.6, 3.5, 6, 12, 24])
def test_sum_is_accurate_or_unusable(growth):
    layout = create_layout(60, {"direction": 0.04})
    upload = create_upload(0)
    upload["direction"] *= np.float32(growth * 0.04 * 100 / np.linalg.norm(upload["direction"]))
    total = add_uploads(layout, [upload] * 60)
    assert total.is_usable == (growth < 16)
    if total.is_usable:
        assert compute_relative_variance(total.decode()["direction"], 60 * upload["direction"]) < 0.05
    else:
        estimates = update_estimates({"direction": 0.04}, total.measure_mean_norms())
        assert add_uploads(create_layout(60, estimates), [upload] * 60).is_usable


@pytest.mark.parametrize("excess", [-1, 0, 1])
@pytest.mark.parametrize("sign", [1, -1])
def test_single_wrapped_word_is_detected_exactly(sign, excess):
    layout = create_layout(source=UploadLayout(SOURCE.segments[:1], 7))
    [(_, span, bits)], uploads = layout.rotated_parts, []
    largest = 2 ** (bits - 1) - (sign > 0)
    for value in (100, largest + excess - 100):
        share = encode_integers(layout, {"direction": np.zeros(3000, np.float32)}, KeyStream(b"", "rounding"))
        integers = np.zeros(span.stop, np.int32)
        integers[1500] = sign * value
        share.words[span], share.elements[0] = (
            integers,
            compute_checksum(integers, layout.source.rotation_seed),
        )
        uploads.append(EncodedUpload(share))
    assert add_encoded_uploads(layout.source, uploads).is_usable == (excess < 1)


@pytest.mark.parametrize("has_checksums", [True, False])
def test_no_sum_with_a_wrapped_word_is_usable(has_checksums):
    source, wrapped_count = UploadLayout(SOURCE.segments[:1], 7), 0
    settings = PlanSettings(contributor_count=60, min_narrowed_size=0, has_checksums=has_checksums)
    layout = plan_layout(source, 2, settings, {"direction": 0.01}, {})
    for seed, norm in enumerate(np.linspace(8, 28, 40)):
        direction = create_upload(seed)["direction"]
        upload = {"direction": direction * np.float32(norm / np.linalg.norm(direction))}
        uploads = [encode_upload(layout, upload, KeyStream(bytes([index]), "")) for index in range(60)]
        words = np.sum([item.values.words.view(np.int16) for item in uploads], axis=0, dtype=np.int16)
        has_wrapped = bool((center_words(words.view(np.uint16), layout.parts[0].bits) != words).any())
        wrapped_count += has_wrapped
        is_usable = add_encoded_uploads(layout.source, uploads).is_usable
        assert is_usable != has_wrapped if has_checksums else not (is_usable and has_wrapped)
    assert 5 < wrapped_count < 35


def test_turn_of_rotating_rows_fits_after_a_much_smaller_one():
    layout, rng = create_layout(60, {"table (rotating)": 0.005}), np.random.default_rng(0)
    tables = (RowValues(np.arange(320, 3000), rng.standard_normal((2680, 2), np.float32)) for _ in range(60))
    total = add_uploads(layout, [create_upload(0) | {"table": table} for table in tables])
    assert total.is_usable and total.measure_mean_norms()["table (rotating)"] > 0.1


def test_uncompressed_statistic_is_precise_and_fits_whatever_the_estimate():
    source = UploadLayout((Segment("hessian", 3000, 32, 100.0),), 7)
    upload = {"hessian": create_upload(0)["direction"]}
    total = add_uploads(create_layout(60, {"hessian": 0.001}, source=source), [upload] * 60)
    assert (
        total.is_usable
        and compute_relative_variance(total.decode()["hessian"], 60 * upload["hessian"]) < 1e-6
    )


def test_equal_updates_above_the_limit_are_clipped_counted_and_fit():
    total = add_uploads(create_layout(), [create_upload(0, 1e30)] * 3 + [create_upload(0, 0)])
    assert total.is_usable
    for segment in SOURCE.segments[:2]:
        assert np.linalg.norm(total.decode()[segment.name]) == pytest.approx(3 * segment.norm_limit, rel=1e-3)
        assert assess_segment(segment, total.get_norm_histograms()[segment.name]).clipped_count == 3


def test_calibrating_segment_has_the_plain_histogram_and_the_mean_direction():
    source = UploadLayout((Segment("direction", 3000, 16, INITIAL_LIMIT, is_calibrating=True),), 7)
    uploads = [{"direction": create_upload(seed, 3.0**-seed)["direction"]} for seed in range(8)]
    plain, layout = IntegerSum(source), create_layout(source=source)
    for seed, upload in enumerate(uploads):
        plain.add_payload(encode_payload(source, upload, seed))
    total = add_uploads(layout, uploads)
    directions = sum(upload["direction"] / np.linalg.norm(upload["direction"]) for upload in uploads)
    norms = [np.linalg.norm(upload["direction"]) for upload in uploads]
    expected = directions * np.mean(np.minimum(norms, norms[1]))
    assert total.is_usable and compute_relative_variance(total.decode()["direction"], expected) < 0.03
    np.testing.assert_array_equal(
        total.get_norm_histograms()["direction"], plain.get_norm_histograms()["direction"]
    )


@pytest.fixture(params=["plain", "masked"])
def codec(request):
    """A function that returns an empty sum, and four payloads for it."""
    if request.param == "plain":
        return lambda: IntegerSum(SOURCE), [
            encode_payload(SOURCE, create_upload(seed), seed) for seed in range(4)
        ]
    layout = create_layout(estimates={"direction": 0.3})
    masked_round = MaskedRound(layout, 2, 3, 0)
    return lambda: MaskedSum(layout), [
        masked_round.mask_upload(str(seed), create_upload(seed)).payload for seed in range(4)
    ]


def test_both_sums_are_equal_in_every_grouping(codec):
    create_sum, payloads = codec
    whole, left, right = create_sum(), create_sum(), create_sum()
    for payload in payloads[:3]:
        whole.add_payload(payload)
    for total, payload in zip((left, right, left, right), reversed(payloads), strict=True):
        total.add_payload(payload)
    left.subtract_payload(payloads[3])
    by_frames = left.copy()
    for index in range(right.frame_count):
        frame = right.encode_frame(index)[FRAME_LENGTH.size :]
        assert len(frame) <= right.get_max_frame_size(index)
        by_frames.add_frame(index, frame)
    assert left.payload_count == 1
    left.add_bytes(right.to_bytes(), 2)
    assert left.to_bytes() == by_frames.to_bytes() == whole.to_bytes()


def test_both_sums_refuse_malformed_input(codec):
    create_sum, (payload, *_) = codec
    total = create_sum()
    total.add_payload(payload)
    encoded = total.to_bytes()
    for malformed in (b"", payload[:-1], payload + b"\0"):
        with pytest.raises(PayloadError):
            total.add_payload(malformed)
    assert total.to_bytes() == encoded
    for malformed, count in ((encoded, 2), (encoded[:-1], 1), (encoded + b"\0", 1), (b"", 1)):
        with pytest.raises(PayloadError):
            create_sum().add_bytes(malformed, count)
    with pytest.raises(OverflowError, match=str(MAX_CONTRIBUTORS)):
        create_sum().subtract_payload(payload)


def test_masked_sum_cannot_be_read():
    with pytest.raises(ValueError, match="is masked"):
        MaskedSum(create_layout()).decode()


@pytest.mark.parametrize(
    ("changes", "kind"),
    [
        ({"direction": np.full(3000, np.nan, np.float32)}, "non_finite"),
        ({"table": RowValues(np.array([2999]), np.array([[np.inf, 0]], np.float32))}, "non_finite"),
        ({"direction": np.zeros(2999, np.float32)}, "malformed"),
        ({"table": RowValues(np.array([3000]), np.zeros((1, 2), np.float32))}, "malformed"),
        ({"table": np.zeros(6000, np.float32)}, "malformed"),
        ({"other": np.zeros(1, np.float32)}, "malformed"),
    ],
)
def test_bank_refuses_an_invalid_upload(changes, kind):
    with pytest.raises(PayloadError) as caught:
        MaskedRound(create_layout(), 2, 1, 0).mask_upload("a", create_upload(0) | changes)
    assert caught.value.kind == kind


def test_layout_survives_its_encoding():
    layout = create_layout()
    assert msgspec.json.decode(msgspec.json.encode(layout), type=MaskedLayout) == layout


def test_histograms_are_refused():
    with pytest.raises(InputError, match="'bins' holds histograms"):
        create_layout(source=UploadLayout((Segment("bins", 8, 32, 1.0, histogram_shape=(4, 2)),), 0))


@pytest.mark.parametrize("bits", range(8, 17))
def test_packing_keeps_exactly_the_low_bits(bits):
    rng, share_format = np.random.default_rng(bits), ShareFormat(((64, bits), (8, 9)), 3)
    share = Share(
        rng.integers(2**16, size=72, dtype=np.uint16), np.array([0, 2**40, field.PRIME - 1], np.uint64)
    )
    packed = share_format.pack_share(share)
    unpacked = share_format.unpack_share(packed)
    assert len(packed) == 8 * bits + 9 + 18
    np.testing.assert_array_equal(unpacked.words, share.words % np.repeat([2**bits, 2**9], [64, 8]))
    np.testing.assert_array_equal(unpacked.elements, share.elements)
    with pytest.raises(PayloadError, match="field element"):
        share_format.unpack_share(packed[:-6] + field.PRIME.to_bytes(6, "little"))


def test_field_operations_are_exact_at_their_largest_arguments():
    rng, prime = np.random.default_rng(0), field.PRIME
    assert pow(2, prime - 1, prime) == pow(3, prime - 1, prime) == 1
    elements = prime - 1 - rng.integers(1000, size=field.MAX_LENGTH, dtype=np.uint64)
    integers, multiplier = elements.tolist(), 2**field.MULTIPLIER_BITS - 1
    assert field.scale_elements(elements, multiplier).tolist() == [
        value * multiplier % prime for value in integers
    ]
    square = sum(value * value for value in integers) % prime
    assert field.compute_inner_products(elements, elements, np.array([0])) == [square]
    signs = np.outer([1.0, -1.0], np.ones(len(elements)))
    assert field.project_elements(signs, elements).tolist() == [sum(integers) % prime, -sum(integers) % prime]


def test_rotation_spreads_one_value_over_all_blocks_and_is_inverted():
    values = np.zeros(5 * 1024, np.float32)
    values[3] = 1024
    rotated = rotate_values(values, 1)
    np.testing.assert_allclose(np.square(rotated).reshape(5, -1).mean(axis=1), 1024 / 5, rtol=0.01)
    np.testing.assert_array_equal(restore_integers(rotated.astype(np.int16), 1), values)


def test_small_matrix_fits_when_the_banks_suddenly_agree():
    source = UploadLayout((Segment("direction", 2432, 4, 1.0),), 7)
    upload = {"direction": create_upload(0)["direction"][:2432]}
    layout = plan_layout(source, 2, PlanSettings(contributor_count=12), {"direction": 0.1}, {})
    assert add_uploads(layout, [upload] * 12).is_usable
