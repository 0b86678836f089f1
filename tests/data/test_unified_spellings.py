"""Spellings that exports and keyboards give to one value are one category."""

import datetime
from decimal import Decimal
from functools import partial
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats.columns import encode_categories, hash_categories
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.rows import Spelling, hash_category
from fallowmere.data.values.spellings import convert_times_to_utc
from fallowmere.errors import InputError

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


@pytest.mark.parametrize("character", "\u200c\u200d\u202a\u202c\u2066\u2069\u061c\u180e\u2063", ids=ascii)
def test_format_characters_are_removed_except_for_stored_models(tmp_path, character):
    for text in ("Shop 1", "Café", "2024-03-01 11:45:00+01:00"):
        padded = f"{character} {text[:2]}{character}{text[2:]}{character}"
        assert hash_value(tmp_path, padded) == hash_value(tmp_path, text)
    assert hash_value(tmp_path, f"a{character}", Spelling.UNIFIED) == hash_category(f"a{character}", seed=0)


def encode_ids(tmp_path, ids):
    (tmp_path / "table.csv").write_text("x\ty\n" + "".join(f"{value}\t1\n" for value in ids))
    [batch] = read_batches(tmp_path / "table.csv", ["x"])
    return encode_categories(batch, "x")[0]


@pytest.mark.parametrize("fraction", [".0", ",0", ".000000"])
@pytest.mark.parametrize("first_id", [2**53 + 8, 9276000000168504, -9276000000168504, 2**60])
def test_ids_with_a_zero_fraction_are_refused_only_if_float64_rounded_them(tmp_path, first_id, fraction):
    ids = range(first_id, first_id + 4)
    assert encode_ids(tmp_path, [f"{value}{fraction}" for value in ids]) == [str(value) for value in ids]
    rounded = [f"{float(value):.0f}{fraction}" for value in (2**53 - 1, *ids)]
    assert encode_ids(tmp_path, rounded[:1]) == [str(2**53 - 1)]
    with pytest.raises(InputError, match="float64 rounds ids"):
        encode_ids(tmp_path, rounded)


def draw_long_ids(low, count=200):
    return np.random.default_rng(0).integers(low, 2 * low, count).tolist()


def read_id_column(tmp_path, ids, is_text, read):
    pq.write_table(
        pa.table({"x": [str(value) for value in ids] if is_text else ids}), tmp_path / "ids.parquet"
    )
    [batch] = read_batches(tmp_path / "ids.parquet", ["x"])
    return read(batch, "x")


ID_READERS = [encode_categories, partial(hash_categories, seed=0)]


@pytest.mark.parametrize("read", ID_READERS)
@pytest.mark.parametrize("is_text", [True, False])
@pytest.mark.parametrize(
    "ids", [draw_long_ids(2**53), draw_long_ids(10**18, 20), range(-(10**18), 100_000 - 10**18, 101)]
)
def test_rounded_ids_without_a_fraction_are_refused(tmp_path, ids, is_text, read):
    with pytest.raises(InputError, match=r"column 'x', row 2: .*float64 rounds ids"):
        read_id_column(tmp_path, [17, *(int(float(value)) for value in ids)], is_text, read)


@pytest.mark.parametrize("is_text", [True, False])
@pytest.mark.parametrize(
    "ids",
    [
        draw_long_ids(2**53),
        draw_long_ids(4 * 10**15),
        [value << 22 | 5 << 12 for value in draw_long_ids(4 * 10**11)],
        [value << 16 | 256 for value in draw_long_ids(2**44)],
        [value * 10**8 for value in draw_long_ids(12 * 10**9)],
        [2**60, 2**60 + 256, 2**60 + 512],
        [value * 100 for value in draw_long_ids(10**16)],
        [value * 1000 for value in draw_long_ids(12 * 10**14)],
        [
            value << 22 | index % 1024 << 10 | (index == 50)
            for index, value in enumerate(draw_long_ids(2**40))
        ],
    ],
    ids=[
        "random",
        "cards",
        "snowflake",
        "constant_suffix",
        "nanoseconds",
        "few",
        "ticks",
        "microseconds",
        "sequence",
    ],
)
def test_exact_long_ids_are_accepted(tmp_path, ids, is_text):
    assert len(read_id_column(tmp_path, ids, is_text, encode_categories)[0]) == len(ids)


ROUNDED_IDS = [float(value) for value in range(10**18, 10**18 + 100_000, 101)]


@pytest.mark.parametrize("read", ID_READERS)
@pytest.mark.parametrize(
    "ids",
    [
        pa.array(map(Decimal, ROUNDED_IDS), pa.decimal128(38, 0)),
        pa.array([f"{value:.0f}".encode() for value in ROUNDED_IDS]),
        pa.array([f"{Decimal(repr(value)):f}" for value in ROUNDED_IDS]),
        pa.array([int(Decimal(repr(float(value)))) for value in draw_long_ids(4 * 10**18)]),
        pa.array([2**63 - 1, 10**18 - 1, *map(int, ROUNDED_IDS)]),
    ],
    ids=["decimal", "bytes", "shortest_text", "shortest_integer", "placeholders"],
)
def test_rounded_ids_of_other_forms_are_refused(tmp_path, ids, read):
    with pytest.raises(InputError, match="float64 rounds ids"):
        read_id_column(tmp_path, ids, False, read)


@pytest.mark.xfail(strict=True, raises=InputError, reason="rounded ids have the same values")
def test_exact_ids_whose_constant_bits_are_those_that_float64_lacks_are_accepted(tmp_path):
    ids = [value << 22 | index % 1024 << 10 for index, value in enumerate(draw_long_ids(2**40))]
    assert len(read_id_column(tmp_path, ids, False, encode_categories)[0]) == len(ids)
