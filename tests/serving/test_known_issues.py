"""Expected failures of an export. Each asserts what a user would expect."""

import pyarrow as pa
import pytest

from fallowmere.data.formats.columns import convert_numbers
from fallowmere.errors import InputError
from fallowmere.serving.memory_tables import create_batches
from tests.serving.test_onnx_text import list_canonical_texts, run_text_rules


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.parametrize(
    "text",
    ["2024-03-01T12:45:00+02:00", "4.451e+3"],
    ids=["time_zone", "exponent"],
)
def test_onnx_graph_reads_raw_text_as_the_category_of_training(text):
    assert run_text_rules([text]) == list_canonical_texts([text])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="docs/known-issues.md")
def test_grouped_numbers_in_memory_are_refused_as_in_a_file():
    (batch,) = create_batches(pa.table({"amount": ["12.501", "1.234", "999"]}), ["amount"])
    with pytest.raises(InputError, match="thousands separator"):
        convert_numbers(batch, "amount")
