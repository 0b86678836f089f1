"""Spellings that exports and keyboards give to one value are one category."""

import datetime
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.columns import encode_categories, hash_categories
from fallowmere.data.rows import Spelling, hash_category
from fallowmere.data.spellings import convert_times_to_utc
from fallowmere.data.tables import read_batches

KEY = UUID("8f14e45f-ceea-467f-a0e6-1b2c3d4e5f60")
TIME = datetime.datetime(2024, 3, 1, 10, 45, tzinfo=datetime.UTC)


def hash_value(tmp_path, value, spelling=Spelling.CURRENT):
    values = value if isinstance(value, pa.Array) else pa.array([value])
    pq.write_table(pa.table({"x": values.take([0] * 3)}), tmp_path / "table.parquet")
    [batch] = read_batches(tmp_path / "table.parquet", ["x"])
    return hash_categories(batch, "x", seed=0, spelling=spelling)[0]


@pytest.mark.parametrize(
    "spellings",
    [
        [
            str(KEY),
            str(KEY).upper(),
            KEY.bytes,
            *(pa.array([KEY.bytes], type) for type in (pa.uuid(), pa.binary(16))),
        ],
        [str(UUID(int=0)), pa.array([bytes(16)], pa.uuid())],
        ["SIXTEEN LETTERS!", b"SIXTEEN LETTERS!"],
        ["Shop 1", "Shop\u00a01", "Shop\u202f1", "Shop   1", "\ufeffShop 1\u200b", "\uff33hop\u30001"],
        ["café", "CAFÉ", "CAFE\u0301", pa.array(["CAFÉ"]).dictionary_encode()],
        ["дождь", "ДОЖДЬ"],
        ["Straße", "STRASSE"],
        ["Kad\u0131köy iskele", "KADIKÖY \u0130SKELE"],
        ["Joe's 7-Eleven", "Joe\u2019s 7\u2013Eleven"],
        [1234567, "1.234.567", "1,234,567"],
        [1.5, "1,5"],
        [TIME, "2024-03-01 10:45:00", "2024-03-01T10:45:00.000Z", "2024-03-01 10:45:00+00:00"],
        [TIME.time(), "10:45:00"],
    ],
    ids=range(13),
)
def test_spellings_are_one_category(tmp_path, spellings):
    assert len({hash_value(tmp_path, value) for value in spellings}) == 1


@pytest.mark.parametrize(("amount", "expected"), [("2,25", "1.5"), ("2.25", "1.50")])
def test_zeros_after_a_comma_are_trimmed_only_beside_decimal_commas(tmp_path, amount, expected):
    (tmp_path / "table.csv").write_text(f"x\tamount\n1,50\t{amount}\n")
    [batch] = read_batches(tmp_path / "table.csv", ["x", "amount"])
    assert encode_categories(batch, "x")[0] == [expected]


def test_distinct_values_stay_distinct(tmp_path):
    values = [
        "cafe",
        "café",
        "shop1",
        "shop 1",
        "10.100.230.110",
        "10100230110",
        "10:45:00",
        "10:45:00.5",
        "10:45:10",
        "2024-03-01 10:45:00+01:00",
        "2024-03-01 10:45:00+02:00",
        "2024-03-01 10:45:00.000000001+02:00",
        "2024-13-01 10:45:00+02:00",
        "0001-01-01 00:00:00+02:00",
    ]
    assert len({hash_value(tmp_path, value) for value in values}) == len(values)


@pytest.mark.parametrize(
    "spellings",
    [
        [TIME, pa.array([TIME], pa.timestamp("us", "Europe/Berlin")), "2024-03-01 11:45:00+01:00"],
        [TIME.date(), "2024-02-29T19:00:00.000-05:00", "2024-03-01 01:00:00 +0100"],
        [TIME.date(), "2024-03-01 00:00:00+00", "2024-03-01 05:30:00+05:30"],
        [TIME, "2024-03-01T11:45+01:00[Europe/Berlin]", "2024-03-01 11:45:00.000 Europe/Berlin"],
        [pa.array([1_000_000_010], pa.timestamp("ns", "Asia/Tokyo")), "1970-01-01 00:00:01.00000001"],
    ],
)
def test_zoned_timestamps_are_one_category(tmp_path, spellings):
    assert len({hash_value(tmp_path, value) for value in spellings}) == 1


@pytest.mark.parametrize("text", ["2024-03-01 11:45:00+01:00", "2024-03-01 01:00:00+0100"])
def test_zoned_timestamp_keeps_the_hash_of_stored_models(tmp_path, text):
    for spelling in (Spelling.VERSION_ONE, Spelling.FORMATTED, Spelling.UNIFIED):
        assert hash_value(tmp_path, text, spelling) == hash_category(text, seed=0)


@pytest.mark.parametrize("spelling", Spelling)
def test_decimal_id_keeps_all_its_digits(tmp_path, spelling):
    assert hash_value(tmp_path, Decimal("7" * 38), spelling) == hash_category("7" * 38, seed=0)


def test_time_range_is_no_zone_offset():
    texts = ["2024-03-01 10:00-11:00", "2024-03-01 09:00-12:00"]
    assert convert_times_to_utc(texts) == texts
