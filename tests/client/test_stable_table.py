import threading
import time

import pyarrow.parquet as pq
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


def test_valid_table_is_read_only_after_its_last_write(tmp_path, monkeypatch):
    path = write_bank(tmp_path / "bank", test=create_table(10)) / "test.parquet"
    later_counts, row_counts = list(range(40, 10, -1)), []

    def write_table(*_):
        if later_counts:
            pq.write_table(create_table(later_counts.pop()), path)

    monkeypatch.setattr(threading.Event, "wait", write_table)
    read_stable_table(path.parent, "test", lambda: row_counts.append(len(read_records(path))))
    assert row_counts == [40]


def test_table_that_keeps_getting_files_is_read_with_a_warning(tmp_path, monkeypatch, caplog):
    (directory := tmp_path / "test").mkdir()
    file_numbers, row_counts = iter(range(100)), []

    def add_file(*_):
        time.sleep(0.02)
        pq.write_table(create_table(10), directory / f"{next(file_numbers)}.parquet")

    add_file()
    monkeypatch.setattr(threading.Event, "wait", add_file)
    read_stable_table(tmp_path, "test", lambda: row_counts.append(len(read_records(directory))))
    assert row_counts == [10 * next(file_numbers)]
    assert "keeps getting files" in caplog.text


def test_table_that_was_just_deleted_is_awaited(tmp_path, monkeypatch):
    path = write_bank(tmp_path / "bank", test=create_table()) / "test.parquet"
    path.unlink()
    deletion_time, was_present = path.parent.stat().st_ctime, []

    def write_table(_, seconds):
        if seconds > 3 and not path.exists():
            pq.write_table(create_table(), path)

    monkeypatch.setattr(time, "time", lambda: deletion_time)
    monkeypatch.setattr(threading.Event, "wait", write_table)
    read_stable_table(path.parent, "test", lambda: was_present.append(path.exists()))
    assert was_present == [True]
