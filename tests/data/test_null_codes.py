"""A null code is detected beside the amount that has the same float32."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.encoding.histograms import NULL_CODES
from fallowmere.data.encoding.null_codes import list_bank_codes
from fallowmere.data.formats.columns import convert_numbers
from fallowmere.data.formats.tables import read_batches


@pytest.mark.parametrize("code", [99_999_999, -99_999_999, 999_999_999_999])
@pytest.mark.parametrize(("code_count", "amount_count"), [(50, 1), (50, 50), (0, 50)])
def test_round_amount_does_not_hide_a_null_code(tmp_path, code, code_count, amount_count):
    amounts = [*range(1, 500), *[code] * code_count, *[code + int(np.sign(code))] * amount_count]
    pq.write_table(pa.table({"amount": amounts}), path := tmp_path / "train.parquet")
    [batch] = read_batches(path, ["amount"])
    has_codes = list_bank_codes(convert_numbers(batch, "amount")[:, None])
    assert NULL_CODES[has_codes[:, 0]].tolist() == ([np.float32(code)] if code_count else [])
