"""The scaling that the sparse histograms give, against that of the exact ones."""

import numpy as np
import pytest

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.data.histograms import count_records
from fallowmere.data.rows import create_record_dtype
from fallowmere.data.scaling import fit_scaling
from fallowmere.data.schema import Schema
from fallowmere.stages.histograms import create_histogram_segments, join_histograms, split_histograms

ROW_COUNT = 20_000


def create_records(column_count):
    numeric = tuple(f"x{index}" for index in range(column_count))
    schema = Schema(numeric=numeric, categorical=(), label="y", source="source", segment="segment")
    return schema, np.zeros(ROW_COUNT, create_record_dtype(schema))


def fit_through_codec(records, schema, bank_count=4):
    total = IntegerSum(UploadLayout(create_histogram_segments(schema), rotation_seed=0))
    for seed, part in enumerate(np.array_split(records, bank_count)):
        total.add_payload(encode_payload(total.layout, split_histograms(count_records(part, schema)), seed))
    return fit_scaling(join_histograms(total.decode()))


@pytest.mark.parametrize(
    "transform",
    [lambda normal: 48.1 + 0.05 * normal, lambda normal: normal, lambda normal: normal**5],
    ids=["one bin", "about the capacity", "three times the capacity"],
)
def test_columns_are_scaled_as_with_exact_histograms(transform):
    schema, records = create_records(column_count=20)
    records["numeric"] = transform(np.random.default_rng(0).standard_normal((ROW_COUNT, 20)))
    scalings = fit_through_codec(records, schema), fit_scaling(count_records(records, schema))
    scaled, expected = (scaling.transform_records(records, schema).numeric[:, :20] for scaling in scalings)
    assert np.sqrt(np.mean((scaled - expected) ** 2, axis=0)).max() < 0.2


def test_mostly_null_columns_keep_their_bins_when_the_capacity_is_exceeded():
    schema, records = create_records(column_count=40)
    rng = np.random.default_rng(0)
    records["numeric"] = rng.standard_normal((ROW_COUNT, 40)) ** 5
    records["numeric"][np.arange(ROW_COUNT) % 50 > 0, :10] = np.nan
    scaled = fit_through_codec(records, schema).transform_records(records[::50], schema).numeric[:, :10]
    np.testing.assert_allclose(scaled.std(axis=0), 1, atol=0.25)


def test_many_segments_neither_displace_a_rare_source_nor_a_frequent_segment():
    schema, records = create_records(column_count=1)
    records["categorical"][:, 0] = np.where(np.arange(ROW_COUNT) % 10, np.arange(ROW_COUNT) % 1000, 1010)
    records["source"] = np.where(np.arange(ROW_COUNT) == 0, 900, 500)
    scaling = fit_through_codec(records, schema)
    assert scaling.source_ranks[[500, 900]].tolist() == [0, 1]
    assert scaling.segment_ranks[1010] == 0


def test_schema_without_numeric_columns_has_ranks():
    schema, records = create_records(column_count=0)
    records["source"] = 77
    assert fit_through_codec(records, schema).source_ranks[77] == 0
