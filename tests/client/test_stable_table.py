import time

import pytest

from fallowmere.client.stable_table import read_stable_table
from fallowmere.errors import InputError
from tests.support.tables import create_table, read_records, write_bank


def test_half_written_table_is_read_again_and_a_damaged_one_is_refused(tmp_path, monkeypatch):
    path = write_bank(tmp_path / "bank", test=create_table(70)) / "test.parquet"
    content, row_counts = path.read_bytes(), []

    def read_table():
        row_counts.append(len(read_records(path)))

    path.write_bytes(content[:1000])
    monkeypatch.setattr(time, "sleep", lambda _: None)
    with pytest.raises(InputError, match=r"test\.parquet"):
        read_stable_table(path.parent, "test", read_table)
    monkeypatch.setattr(time, "sleep", lambda _: path.write_bytes(content))
    read_stable_table(path.parent, "test", read_table)
    assert row_counts == [70]
