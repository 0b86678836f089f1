"""When a table counts as complete."""

import threading
import time
from functools import partial

import pyarrow.parquet as pq
import pytest

from fallowmere.data.files import watcher
from fallowmere.data.files.interruption import ReadInterruptedError, interrupt_on
from fallowmere.data.files.snapshot import TableChangedError
from fallowmere.data.files.watcher import (
    QUIET_SECONDS,
    TIMEOUT_SECONDS,
    read_complete_table,
    watch_bank_table,
)
from fallowmere.data.formats.tables import read_batches
from fallowmere.errors import InputError
from tests.support.table_writers import SimulatedClock, append_bytes, split_csv, wait_for_tick
from tests.support.tables import create_table

TABLE = create_table(40)
START, PARTS = split_csv(TABLE, 10, step=3)


@pytest.fixture
def clock(monkeypatch):
    return SimulatedClock(monkeypatch)


@pytest.fixture
def path(tmp_path):
    """A test table that has 10 of the 40 rows."""
    (tmp_path / "test.csv").write_bytes(START)
    return tmp_path / "test.csv"


def count_rows(table):
    return sum(len(batch.columns) for batch in read_batches(table, ["amount"])) if table.files else None


def read_test_table(directory, read=count_rows, **options):
    return read_complete_table(watch_bank_table(directory, "test", **options), read)


def write_part(directory, number):
    (directory / "test").mkdir(exist_ok=True)
    pq.write_table(TABLE[:10], directory / "test" / f"{number}.parquet")


def touch_marker(path):
    wait_for_tick()
    path.touch()
    wait_for_tick()


@pytest.mark.parametrize("offset_seconds", [-3600, 0, 30])
def test_table_is_read_after_its_last_write_whatever_the_wall_clock(path, clock, monkeypatch, offset_seconds):
    monkeypatch.setattr(time, "time", lambda now=time.time: now() + offset_seconds)
    clock.schedule_each(2, partial(append_bytes, path), PARTS)
    assert read_test_table(path.parent) == 40
    assert clock.seconds == 2 * len(PARTS) + QUIET_SECONDS


def test_earlier_observation_shortens_the_wait(path, clock):
    table_watcher = watch_bank_table(path.parent, "test")
    clock.advance(4)
    assert read_complete_table(table_watcher, count_rows) == 10
    assert clock.seconds == QUIET_SECONDS


@pytest.mark.parametrize("sign", ["footer", "_SUCCESS", "test.complete"])
def test_complete_table_needs_no_wait(tmp_path, clock, sign):
    if sign == "footer":
        pq.write_table(TABLE[:10], tmp_path / "test.parquet")
    else:
        write_part(tmp_path, 0)
        touch_marker(tmp_path / "test" / sign if sign == "_SUCCESS" else tmp_path / sign)
    assert (read_test_table(tmp_path), clock.seconds) == (10, 0)


def test_success_file_that_was_copied_first_is_no_sign(tmp_path, clock):
    (tmp_path / "test").mkdir()
    touch_marker(tmp_path / "test" / "_SUCCESS")
    write_part(tmp_path, 0)
    clock.schedule(3, partial(write_part, tmp_path, 1))
    assert read_test_table(tmp_path) == 20


@pytest.mark.parametrize("is_fastparquet", [False, True])
def test_footer_is_no_sign_if_the_file_may_grow(tmp_path, clock, is_fastparquet):
    def write_rows(row_count):
        table = TABLE[:row_count].replace_schema_metadata({"writer": "fastparquet"} if is_fastparquet else {})
        pq.write_table(table, tmp_path / "test.parquet")

    write_rows(10)
    table_watcher = watch_bank_table(tmp_path, "test")
    clock.schedule_each(2, write_rows, [20, 30, 40])
    clock.advance(0 if is_fastparquet else 2)
    assert read_complete_table(table_watcher, count_rows) == 40


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_marker_outlasts_a_long_pause(path, clock, is_deleted_first):
    path.unlink()
    touch_marker(marker_path := path.with_suffix(".complete"))
    path.write_bytes(START)
    table_watcher = watch_bank_table(path.parent, "test")
    if is_deleted_first:
        marker_path.unlink()
    clock.schedule(100, partial(append_bytes, path, b"".join(PARTS)))
    clock.schedule(120, marker_path.touch)
    assert (read_complete_table(table_watcher, count_rows), clock.seconds) == (40, 120)


def test_deleted_marker_is_forgotten_once_the_table_has_stayed_unchanged(path, clock):
    touch_marker(marker_path := path.with_suffix(".complete"))
    table_watcher = watch_bank_table(path.parent, "test")
    marker_path.unlink()
    append_bytes(path, b"".join(PARTS))
    with pytest.raises(TableChangedError, match="was not touched or deleted"):
        read_complete_table(table_watcher, count_rows)
    assert read_complete_table(table_watcher, count_rows) == 40


def test_table_that_has_lost_its_marker_and_most_rows_stays_incomplete(path, clock):
    append_bytes(path, b"".join(PARTS))
    touch_marker(marker_path := path.with_suffix(".complete"))
    table_watcher = watch_bank_table(path.parent, "test")
    assert read_complete_table(table_watcher, count_rows) == 40
    marker_path.unlink()
    path.write_bytes(START)
    for _ in range(3):
        with pytest.raises(TableChangedError, match="was not touched or deleted"):
            read_complete_table(table_watcher, count_rows)


@pytest.mark.parametrize("is_presumed_complete", [False, True])
def test_writer_that_has_the_file_open_is_awaited(path, clock, caplog, is_presumed_complete):
    with path.open("ab") as file, path.open("rb"):
        clock.schedule(50, lambda: (file.writelines(PARTS), file.close()))
        assert read_test_table(path.parent, is_presumed_complete=is_presumed_complete) == 40
    assert "has it open" in caplog.text


def test_idle_writer_stops_only_a_read_that_presumes_nothing(path, clock, caplog, monkeypatch):
    monkeypatch.setattr(watcher, "_MIN_POLL_SECONDS", 10)
    with path.open("ab"):
        with pytest.raises(TableChangedError, match=r"by process \d+.*touch .*test\.complete"):
            read_test_table(path.parent)
        assert read_test_table(path.parent, is_presumed_complete=True) == 10
    assert "is read although" in caplog.text


def test_pause_that_a_writer_has_made_once_is_awaited_again(path, clock, monkeypatch):
    monkeypatch.setattr(watcher, "QUIET_SECONDS", 0.1)
    table_watcher = watch_bank_table(path.parent, "test")
    time.sleep(0.6)
    append_bytes(path, PARTS[0])
    clock.schedule(1, partial(append_bytes, path, b"".join(PARTS[1:])))
    assert read_complete_table(table_watcher, count_rows) == 40


@pytest.mark.parametrize("cause", ["appended", "old marker"])
def test_wait_ends_with_an_error(path, clock, cause):
    if cause == "appended":
        clock.schedule_each(4, partial(append_bytes, path), PARTS * 10)
    else:
        touch_marker(path.with_suffix(".complete"))
        path.touch()
    with pytest.raises(TableChangedError, match=r"after 150 s, .*test\.csv is being written.*test\.complete"):
        read_test_table(path.parent)
    assert clock.seconds == TIMEOUT_SECONDS


@pytest.mark.parametrize("is_rolling", [False, True])
def test_directory_that_keeps_changing_is_reduced_to_its_complete_files(tmp_path, clock, caplog, is_rolling):
    def write_next_part(number):
        write_part(tmp_path, number)
        if is_rolling and number >= 5:
            (tmp_path / "test" / f"{number - 5}.parquet").unlink()

    write_part(tmp_path, 0)
    clock.schedule_each(4, write_next_part, range(1, 100))
    names = read_test_table(tmp_path, lambda table: [int(file.path.stem) for file in table.files])
    # The files 14 and 15 are younger than QUIET_SECONDS.
    assert (names, clock.seconds) == (list(range(11 if is_rolling else 0, 14)), 60)
    assert "keeps getting files" in caplog.text


@pytest.mark.parametrize("is_presumed_complete", [False, True])
def test_result_of_a_table_that_changes_during_the_read_is_discarded(path, clock, is_presumed_complete):
    def read_slowly(table):
        row_count = count_rows(table)
        if row_count == 10:
            append_bytes(path, b"".join(PARTS))
        return row_count

    assert read_test_table(path.parent, read_slowly, is_presumed_complete=is_presumed_complete) == 40


def test_table_that_changes_during_every_read_is_an_error(path, clock):
    with pytest.raises(TableChangedError, match="changed while it was read"):
        read_test_table(path.parent, lambda _: append_bytes(path, PARTS[0]))


def test_last_read_ignores_new_files(tmp_path, clock, caplog):
    write_part(tmp_path, 0)
    assert (
        read_test_table(tmp_path, lambda table: write_part(tmp_path, len(table.files)) or count_rows(table))
        == 30
    )
    assert "keeps getting files" in caplog.text


def test_batches_of_a_changed_table_end_with_an_error(path):
    next(batches := read_batches(path, ["amount"]))
    append_bytes(path, PARTS[0])
    with pytest.raises(TableChangedError):
        list(batches)


def test_half_written_parquet_file_is_awaited_and_a_damaged_one_is_refused(tmp_path, clock):
    pq.write_table(TABLE, path := tmp_path / "test.parquet")
    content = path.read_bytes()
    path.write_bytes(content[:1000])
    with pytest.raises(InputError, match=r"test\.parquet"):
        read_test_table(tmp_path)
    clock.schedule(4, partial(path.write_bytes, content))
    assert read_test_table(tmp_path) == 40


def test_table_that_was_just_deleted_is_awaited(tmp_path, clock):
    assert read_test_table(tmp_path) is None
    clock.schedule(4, partial(pq.write_table, TABLE, tmp_path / "test.parquet"))
    assert read_test_table(tmp_path) == 40


def test_stop_event_ends_a_wait_and_a_read(path):
    (stop_event := threading.Event()).set()
    for is_presumed_complete in (False, True):
        with interrupt_on(stop_event), pytest.raises(ReadInterruptedError):
            read_test_table(path.parent, is_presumed_complete=is_presumed_complete)


@pytest.mark.xfail(strict=True, reason="without a marker, a closed file shows no sign of its writer")
def test_reader_waits_for_a_writer_that_pauses_with_its_file_closed(path, clock):
    clock.schedule_each(2 * QUIET_SECONDS, partial(append_bytes, path), PARTS)
    assert read_test_table(path.parent) == len(TABLE)


@pytest.mark.xfail(strict=True, raises=TableChangedError, reason="`chmod` changes ctime, as `cp -p` does")
def test_table_stays_complete_if_its_mode_changes_after_the_marker(path, clock):
    touch_marker(path.with_suffix(".complete"))
    path.chmod(0o640)
    assert read_test_table(path.parent) == 10
