"""The path for a few rows gives the records, or the error, of the path for files."""

from datetime import UTC, date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fallowmere.data.reader import encode_batch
from fallowmere.data.schema import Schema
from fallowmere.data.values import column_scans
from fallowmere.errors import InputError
from fallowmere.serving import small_tables
from fallowmere.serving.memory_tables import read_memory_batches
from fallowmere.serving.small_tables import MAX_ROW_COUNT, SmallTableEncoder

SCHEMA = Schema(numeric=("x", "y"), categorical=("shop",), segment="kind", label="label", source="source")
TEXT_PARTS = [
    *"aZ019 .,-+eE:_'\\\n\0é\u200d\u00a0İ",
    "null",
    "NaN",
    "000",
    "2024-03-01",
    " 00:00:00",
    "1,234",
]
TEXTS = st.lists(st.sampled_from(TEXT_PARTS), max_size=6).map("".join)
ROUND_NUMBERS = st.sampled_from([10**8, 99_999_999, 100_000_001, -(10**9), 10**11, 10**12 - 1, 2**53 + 1])
VALUES = (
    TEXTS,
    st.integers(-(2**64), 2**64),
    ROUND_NUMBERS,
    ROUND_NUMBERS.map(float),
    ROUND_NUMBERS.map(np.float32),
    st.floats(),
    st.booleans(),
    st.integers(-3, 2**25).map(float),
    st.decimals(-(10**9), 10**9, places=2) | st.decimals(),
    st.sampled_from([Decimal("12.50"), date(2024, 3, 1), datetime(2024, 3, 1, 5, tzinfo=UTC), b"a", [1]]),
)
FORMS = {
    "dict": lambda columns: columns,
    "scalars": lambda columns: {name: values[0] for name, values in columns.items()},
    "arrays": lambda columns: {name: pa.table(columns)[name].to_numpy() for name in columns},
    "table": pa.table,
    "data frame": lambda columns: pytest.importorskip("pandas").DataFrame(columns),
}


@st.composite
def draw_columns(draw):
    row_count, columns = draw(st.integers(1, 3)), {}
    for name in SCHEMA.feature_columns:
        usual = st.floats(-1e9, 1e9) if name in SCHEMA.numeric else TEXTS
        values = draw(st.sampled_from([*[usual] * 12, *VALUES, st.one_of(VALUES)]))
        columns[name] = draw(st.lists(values | values | st.none(), min_size=row_count, max_size=row_count))
    return columns


def list_fields(encode):
    try:
        records = encode()
    except InputError:
        return "refused"
    if records is None:
        return None
    numbers = np.where(np.isnan(records["numeric"]), None, records["numeric"])
    return [field.tolist() for field in (numbers, records["categorical"], records["categorical_mask"])]


@pytest.mark.parametrize("form", FORMS)
@settings(max_examples=300, deadline=None, derandomize=True)
@given(draw_columns())
def test_records_equal_those_of_a_file(form, columns):
    try:
        table = FORMS[form](columns)
    except (pa.ArrowException, OverflowError, TypeError, ValueError):
        return
    actual = list_fields(lambda: SmallTableEncoder(SCHEMA).encode_table(table))
    with pytest.MonkeyPatch.context() as patch:
        # A file has enough values for Arrow's regular expressions.
        patch.setattr(column_scans, "_MAX_PYTHON_TEXT_COUNT", -1)
        expected = list_fields(lambda: encode_batch(next(read_memory_batches(table, SCHEMA)), SCHEMA))
    assert actual in (None, expected)


@pytest.mark.parametrize("form", FORMS)
def test_usual_row_takes_this_path_and_a_large_table_does_not(form):
    columns = {"x": [1.5], "y": [None], "shop": [" Café "], "kind": [7]}
    assert len(SmallTableEncoder(SCHEMA).encode_table(FORMS[form](columns))) == 1
    large = {name: values * (MAX_ROW_COUNT + 1) for name, values in columns.items()}
    assert form == "scalars" or SmallTableEncoder(SCHEMA).encode_table(FORMS[form](large)) is None


@pytest.mark.parametrize("form", FORMS)
def test_booleans_decimals_and_float_codes_need_no_arrow_kernel(form, monkeypatch):
    table = FORMS[form]({"x": [True], "y": [Decimal("-129.90")], "shop": ["a"], "kind": [5411.0]})
    expected = list_fields(lambda: encode_batch(next(read_memory_batches(table, SCHEMA)), SCHEMA))
    monkeypatch.delattr(small_tables, "select_columns")
    assert list_fields(lambda: SmallTableEncoder(SCHEMA).encode_table(table)) == expected
