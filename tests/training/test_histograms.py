"""The scaling that the sparse and the masked histograms give, against that of the exact ones."""

import numpy as np
import pytest

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.data.encoding.histograms import count_records
from fallowmere.data.encoding.scaling_fit import fit_scaling
from fallowmere.data.rows import create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.masking.fixed_point import encode_upload
from fallowmere.masking.masked_sum import add_encoded_uploads
from fallowmere.masking.planning import PlanSettings, plan_layout
from fallowmere.masking.streams import KeyStream
from fallowmere.stages.histograms import create_histogram_segments, join_histograms, split_histograms
from fallowmere.stages.masked_histograms import (
    create_masked_segments,
    join_masked_histograms,
    split_masked_histograms,
)

ROW_COUNT = 20_000


def create_records(column_count):
    numeric = tuple(f"x{index}" for index in range(column_count))
    schema = Schema(numeric=numeric, categorical=(), label="y", source="source", segment="segment")
    return schema, np.zeros(ROW_COUNT, create_record_dtype(schema))


def add_plain_histograms(histograms, schema):
    total = IntegerSum(UploadLayout(create_histogram_segments(schema), rotation_seed=0))
    for seed, bank in enumerate(histograms):
        total.add_payload(encode_payload(total.layout, split_histograms(bank), seed))
    return join_histograms(total.decode())


def add_masked_histograms(histograms, schema, repeat_count=1):
    settings = PlanSettings(contributor_count=len(histograms) * repeat_count)
    layout = plan_layout(UploadLayout(create_masked_segments(schema), 0), 0, settings, {}, {})
    stream, uploads = KeyStream(b"", "rounding"), map(split_masked_histograms, histograms)
    total = add_encoded_uploads(
        layout.source, (encode_upload(layout, upload, stream) for upload in list(uploads) * repeat_count)
    )
    assert total.is_usable
    return join_masked_histograms(total.decode())


@pytest.fixture(params=[add_plain_histograms, add_masked_histograms])
def fit_through_codec(request):
    def fit_banks(records, schema):
        return fit_scaling(
            request.param([count_records(part, schema) for part in np.array_split(records, 4)], schema)
        )

    return fit_banks


@pytest.mark.parametrize(
    "transform",
    [lambda normal: 48.1 + 0.05 * normal, lambda normal: normal, lambda normal: normal**5],
    ids=["one bin", "about the capacity", "three times the capacity"],
)
def test_columns_are_scaled_as_with_exact_histograms(fit_through_codec, transform):
    schema, records = create_records(column_count=20)
    records["numeric"] = transform(np.random.default_rng(0).standard_normal((ROW_COUNT, 20)))
    scalings = fit_through_codec(records, schema), fit_scaling(count_records(records, schema))
    scaled, expected = (scaling.transform_records(records, schema).numeric[:, :20] for scaling in scalings)
    assert np.sqrt(np.mean((scaled - expected) ** 2, axis=0)).max() < 0.2


@pytest.mark.parametrize("fit_through_codec", [add_plain_histograms], indirect=True)
def test_mostly_null_columns_keep_their_bins_when_the_capacity_is_exceeded(fit_through_codec):
    schema, records = create_records(column_count=40)
    rng = np.random.default_rng(0)
    records["numeric"] = rng.standard_normal((ROW_COUNT, 40)) ** 5
    records["numeric"][np.arange(ROW_COUNT) % 50 > 0, :10] = np.nan
    scaled = fit_through_codec(records, schema).transform_records(records[::50], schema).numeric[:, :10]
    np.testing.assert_allclose(scaled.std(axis=0), 1, atol=0.25)


def test_many_segments_neither_displace_a_rare_source_nor_a_frequent_segment(fit_through_codec):
    schema, records = create_records(column_count=1)
    records["categorical"][:, 0] = np.where(np.arange(ROW_COUNT) % 10, np.arange(ROW_COUNT) % 1000, 1010)
    records["source"] = np.where(np.arange(ROW_COUNT) == 0, 900, 500)
    scaling = fit_through_codec(records, schema)
    assert scaling.source_ranks[[500, 900]].tolist() == [0, 1]
    assert scaling.segment_ranks[1010] == 0


def test_schema_without_numeric_columns_has_ranks(fit_through_codec):
    schema, records = create_records(column_count=0)
    records["source"] = 77
    assert fit_through_codec(records, schema).source_ranks[77] == 0


@pytest.mark.parametrize(("bank_count", "repeat_count"), [(1, 1), (4, 1), (4, 15), (4, 256)])
def test_masked_sum_gives_the_exact_scaling(bank_count, repeat_count):
    schema, records = create_records(column_count=6)
    normal = np.random.default_rng(0).standard_normal(ROW_COUNT)
    columns = (
        normal,
        1.7e9 + 3e4 * normal,
        normal > 2,
        np.exp(3 * normal),
        0 * normal + 7,
        -48.1 + normal / 20,
    )
    records["numeric"] = np.column_stack(columns)
    records["numeric"][::10, 0] = -999
    # Segments and sources that share a coarse bucket, and 150 rare segments.
    records["categorical"][:, 0] = np.where(normal > 1, 2000 + 977 * (np.arange(ROW_COUNT) % 150), 5)
    records["categorical"][normal < -1, 0] = 1029
    records["source"] = 3 + 1024 * (np.arange(ROW_COUNT) % 20)
    histograms = [count_records(part, schema) for part in np.array_split(records, bank_count)]
    actual = fit_scaling(add_masked_histograms(histograms, schema, repeat_count))
    expected = fit_scaling(repeat_count * np.sum(histograms, axis=0, dtype=np.float64))
    np.testing.assert_allclose(
        *(scaling.scale_numbers(records["numeric"]) for scaling in (actual, expected)), rtol=0.05, atol=0.01
    )
    np.testing.assert_array_equal(actual.source_buckets, expected.source_buckets)
    assert actual.segment_buckets[:2].tolist() == [5, 1029]
    assert set(actual.segment_buckets) == set(expected.segment_buckets)
