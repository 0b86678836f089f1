"""The provisional index, the background build, and tables that change."""

import shutil
import time
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fallowmere.client.own_model import load_own_parameters
from fallowmere.data.files import watcher
from fallowmere.data.files.interruption import ReadInterruptedError
from fallowmere.data.files.snapshot import TableChangedError, TableSnapshot
from fallowmere.data.formats.parquet_files import ParquetFile
from fallowmere.data.indexing import cache_builder, indexer, table_sampler, versions
from fallowmere.data.indexing.index import list_entries, open_first_index, open_index
from fallowmere.data.indexing.index_loader import open_offline_index
from fallowmere.data.indexing.indexer import BankIndexer
from fallowmere.data.indexing.versions import has_changed, identify_data
from fallowmere.errors import FallowmereError, InputError
from tests.support.table_writers import SimulatedClock, append_bytes, split_csv, wait_for_tick
from tests.support.tables import SCHEMA, create_table, replace_column, write_bank

ROW_COUNT, FRAUD_COUNT = 200_000, 4000
SORTED_TABLE = create_table(ROW_COUNT, FRAUD_COUNT)
TABLE = replace_column(
    SORTED_TABLE, "fraud", np.random.default_rng(0).permutation(SORTED_TABLE["fraud"].to_numpy().copy())
)


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    """Make a provisional cache read a tenth of TABLE."""
    monkeypatch.setattr(cache_builder, "PROVISIONAL_CELL_COUNT", TABLE.num_columns * ROW_COUNT // 10)
    monkeypatch.setattr(watcher, "QUIET_SECONDS", 0.1)


@pytest.fixture
def clock(monkeypatch, lower_limits):
    monkeypatch.setattr(watcher, "QUIET_SECONDS", 5)
    return SimulatedClock(monkeypatch)


@pytest.fixture
def location(tmp_path):
    """The bank directory, the schema and the cache directory."""
    directory = write_bank(tmp_path / "bank")
    write_train(directory, TABLE)
    return directory, SCHEMA, tmp_path / "cache"


def write_train(directory, table, row_group_size=1000):
    pq.write_table(table, directory / "train.parquet", row_group_size=row_group_size)


def count_classes(index):
    return index.train.count_rows(1), index.train.count_rows(0)


def wait_until(is_done):
    deadline = time.monotonic() + 150
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.fixture
def scheduling_policies(monkeypatch):
    """The policies that were requested. None is applied, since a busy machine starves an idle process."""
    policies = []
    monkeypatch.setattr(indexer.os, "sched_setscheduler", lambda _, policy, __: policies.append(policy))
    return policies


def test_first_index_reads_a_part_that_is_spread_over_the_table(location, monkeypatch):
    row_groups, read_columns = set(), ParquetFile.read_columns

    def record_row_group(file, names, row_group):
        if file.metadata.num_rows == ROW_COUNT:
            row_groups.add(row_group)
        return read_columns(file, names, row_group)

    monkeypatch.setattr(ParquetFile, "read_columns", record_row_group)
    index = open_first_index(*location)
    assert not index.train.is_complete
    assert sorted(row_group // 10 for row_group in row_groups) == list(range(20))
    assert count_classes(index) == pytest.approx((FRAUD_COUNT, ROW_COUNT - FRAUD_COUNT), rel=0.15)


@pytest.mark.parametrize("layout", ["sorted", "partitioned", "one sorted row group", "csv", "sorted csv"])
def test_first_index_finds_the_frauds_in_any_layout(location, layout):
    directory, frauds_last = location[0], SORTED_TABLE.sort_by("fraud")
    (directory / "train.parquet").unlink()
    if layout == "partitioned":
        pq.write_to_dataset(TABLE, directory / "train", partition_cols=["fraud", "origin"])
    elif "csv" in layout:
        pyarrow.csv.write_csv(TABLE if layout == "csv" else frauds_last, directory / "train.csv")
    else:
        write_train(directory, frauds_last, 1500 if layout == "sorted" else ROW_COUNT)
    expected = (FRAUD_COUNT, ROW_COUNT - FRAUD_COUNT)
    assert count_classes(open_first_index(*location)) == pytest.approx(expected, rel=0.35)


@pytest.mark.parametrize(
    "layout",
    [
        "csv",
        "one row group",
        "row groups",
        "sorted row groups",
        "partitioned",
        "csv files",
        "hash buckets",
    ],
)
@pytest.mark.parametrize("open_any_index", [open_first_index, open_index])
def test_index_of_a_sorted_table_has_every_merchant(location, monkeypatch, layout, open_any_index):
    monkeypatch.setattr(cache_builder, "MAX_RECORD_COUNTS", (400, 20_000))
    run_length = 100 if layout == "sorted row groups" else 1000
    directory, table = (
        location[0],
        replace_column(TABLE, "merchant", np.arange(ROW_COUNT) // run_length % 200),
    )
    (directory / "train.parquet").unlink()
    if layout == "partitioned":
        pq.write_to_dataset(table, directory / "train", partition_cols=["merchant"])
    elif layout == "csv files":
        (directory / "train").mkdir()
        for index, batch in enumerate(table.to_batches(1000)):
            pyarrow.csv.write_csv(batch, directory / "train" / f"{index}.csv")
    elif layout == "hash buckets":
        buckets = np.tile(np.arange(100), 2)[table["merchant"].to_numpy()]
        write_train(directory, table.take(np.argsort(buckets)), 2000)
    elif layout == "csv":
        pyarrow.csv.write_csv(table, directory / "train.csv")
    else:
        write_train(
            directory, table, {"row groups": 1000, "sorted row groups": 20_000}.get(layout, ROW_COUNT)
        )
    assert len(set(open_any_index(*location).train.read_records(10_000)["categorical"][:, 0])) == 200


@pytest.mark.parametrize("layout", ["csv files", "row groups", "partitioned"])
@pytest.mark.parametrize("open_any_index", [open_first_index, open_index])
def test_index_of_a_sorted_table_has_its_rare_segments(location, monkeypatch, layout, open_any_index):
    monkeypatch.setattr(cache_builder, "MAX_RECORD_COUNTS", (400, 20_000))
    segments = np.repeat(list("abcde"), [ROW_COUNT - 4000, *[1000] * 4])
    directory, table = location[0] / "train", replace_column(TABLE, SCHEMA.segment, segments)
    (location[0] / "train.parquet").unlink()
    if layout == "partitioned":
        pq.write_to_dataset(table, directory, partition_cols=[SCHEMA.segment], row_group_size=1000)
    elif layout == "csv files":
        directory.mkdir()
        for index, batch in enumerate(table.to_batches(1000)):
            pyarrow.csv.write_csv(batch, directory / f"{index}.csv")
    else:
        write_train(location[0], table)
    records = open_any_index(*location).train.read_records(10_000)
    assert len(set(records["categorical"][:, SCHEMA.segment_index])) == 5


def test_complete_index_counts_every_row_and_decodes_only_enough(location, monkeypatch):
    monkeypatch.setattr(cache_builder, "MAX_RECORD_COUNTS", (1000, 10_000))
    index = open_index(*location)
    assert count_classes(index) == (FRAUD_COUNT, ROW_COUNT - FRAUD_COUNT)
    assert index.train.count_records(1).sum() == pytest.approx(1000, rel=0.1)
    row_ids = index.train.read_records(10_000)["numeric"][:, 1]
    assert len(set(row_ids // 1000)) == table_sampler.MIN_CHUNK_COUNT
    assert row_ids.mean() == pytest.approx(ROW_COUNT / 2, rel=0.03)


def test_background_build_gives_the_reproducible_index(location, tmp_path, scheduling_policies):
    with BankIndexer(*location) as bank_indexer:
        provisional = bank_indexer.get_index()
        wait_until(lambda: bank_indexer.get_index().train.is_complete)
        content = bank_indexer.get_index().train.path.read_bytes()
    assert scheduling_policies == [indexer.os.SCHED_IDLE]
    assert len(provisional.train.read_records(100)) == 100
    assert content == open_index(location[0], SCHEMA, tmp_path / "other").train.path.read_bytes()


@pytest.mark.parametrize(("name", "valid", "invalid"), [("fraud", None, None), ("amount", "1.5", "1.5 EUR")])
def test_invalid_row_outside_the_first_sample_is_reported_and_never_completed(
    location, scheduling_policies, caplog, name, valid, invalid
):
    values = TABLE[name].to_pylist() if valid is None else [valid] * ROW_COUNT
    write_train(location[0], replace_column(TABLE, name, [*values[:5], invalid, *values[6:]]))
    cause = f"column '{name}', row 6: "
    with BankIndexer(*location) as bank_indexer:
        wait_until(lambda: not bank_indexer.get_index().train.is_complete and cause in caplog.text)
        with pytest.raises(InputError, match=cause):
            bank_indexer.get_complete_index()


def test_complete_index_is_built_on_demand(location, monkeypatch):
    monkeypatch.setattr(BankIndexer, "_start_build", lambda _: None)
    with BankIndexer(*location) as bank_indexer:
        assert not bank_indexer.get_index().train.is_complete
        assert bank_indexer.get_complete_index() == bank_indexer.get_index() == open_index(*location)


def test_complete_index_is_that_of_the_current_tables(location, caplog):
    write_train(location[0], create_table(100, 25))
    with BankIndexer(*location) as bank_indexer:
        bank_indexer.get_index()
        write_train(location[0], create_table(100, 5))
        assert count_classes(bank_indexer.get_complete_index()) == (5, 95)
        (location[0] / "train.parquet").write_bytes(b"PAR1")
        assert count_classes(bank_indexer.get_complete_index()) == (5, 95)
    assert "indexed earlier" in caplog.text


@pytest.fixture
def train_directory(location, monkeypatch):
    """The training table as a directory with one file. No background build starts."""
    monkeypatch.setattr(BankIndexer, "_start_build", lambda _: None)
    (directory := location[0] / "train").mkdir()
    (location[0] / "train.parquet").rename(directory / "first.parquet")
    return directory


def add_file(directory, number):
    """Write a file that has one fraud."""
    pq.write_table(create_table(10, 1), directory / f"{number}.parquet")


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("change", ["added files", "added and expired files", "rewritten file"])
def test_first_index_of_a_changing_table_is_completed_with_its_complete_files(
    location, train_directory, clock, is_offline, change
):
    add_file(train_directory, "expired")
    with BankIndexer(*location) as bank_indexer:
        assert not bank_indexer.get_index().train.is_complete
        if change != "added files":
            (train_directory / "expired.parquet").unlink()
        numbers = ["first"] * 100 if change == "rewritten file" else range(100)
        clock.schedule_each(4, partial(add_file, train_directory), numbers)
        clock.advance(4)
        get_index = partial(open_offline_index, *location) if is_offline else bank_indexer.get_complete_index
        if change == "rewritten file":
            with pytest.raises(TableChangedError, match="is being written"):
                get_index()
        else:
            index = get_index()
            assert index.train.is_complete
            # 14 of the files that were added in the minute of the wait are 5 s old.
            assert index.train.count_rows(1) == FRAUD_COUNT + 14 + (change == "added files")


def write_slowly(location, clock, interval_seconds, step):
    """Make a validation table of 9 frauds and then 51 other rows grow from its first 9 rows."""
    (location[0] / "validation.parquet").unlink()
    start, parts = split_csv(create_table(60, 9), 9, step)
    (path := location[0] / "validation.csv").write_bytes(start)
    clock.schedule_each(interval_seconds, partial(append_bytes, path), parts)


@pytest.mark.parametrize("is_offline", [False, True])
def test_first_index_waits_for_the_last_write(location, clock, monkeypatch, caplog, is_offline):
    monkeypatch.setattr(BankIndexer, "_start_build", lambda _: None)
    write_slowly(location, clock, 4, step=2)
    with BankIndexer(*location) as bank_indexer:
        index = open_offline_index(*location) if is_offline else bank_indexer.get_index()
    assert index.validation.count_rows(0) == 51
    assert "is being written" in caplog.text


def test_first_start_ends_if_a_file_keeps_growing(location, clock):
    write_slowly(location, clock, 4, step=1)
    with BankIndexer(*location) as bank_indexer, pytest.raises(TableChangedError, match=r"validation\.csv"):
        bank_indexer.get_index()
    assert not list(location[2].glob("*.cache"))


def test_head_is_fitted_again_if_a_paused_writer_continues_during_the_fit(location, clock):
    def fit_head(index):
        clock.advance(100)
        return index.validation.count_rows(0)

    write_train(location[0], create_table())
    write_slowly(location, clock, 50, step=51)
    with BankIndexer(*location) as bank_indexer:
        assert bank_indexer.get_index().validation.count_rows(0) == 0
        assert bank_indexer.use_complete_index(fit_head) == 51


def test_previous_rows_are_preferred_to_the_first_files_of_a_replacement(location, train_directory, clock):
    previous = open_index(*location)
    (train_directory / "first.parquet").unlink()
    add_file(train_directory, "new")
    clock.schedule_each(4, partial(add_file, train_directory), range(100))
    assert open_offline_index(*location) == previous


def test_indexed_text_table_needs_no_wait(location, clock):
    write_slowly(location, clock, 1, step=51)
    index, seconds = open_offline_index(*location), clock.seconds
    assert (open_offline_index(*location), clock.seconds) == (index, seconds)


@pytest.mark.parametrize("is_waiting", [False, True])
def test_closed_indexer_neither_waits_for_its_first_index_nor_builds_it(location, monkeypatch, is_waiting):
    monkeypatch.setattr(watcher, "QUIET_SECONDS", 3600)
    if is_waiting:
        (location[0] / "train.parquet").write_bytes(b"PAR1")
    with BankIndexer(*location) as bank_indexer:
        pass
    with pytest.raises(ReadInterruptedError, match="stopped before"):
        bank_indexer.get_index()


def test_first_index_omits_files_that_are_added_during_its_build(location, train_directory, monkeypatch):
    file_numbers, append_footer = iter(range(100)), cache_builder.append_footer

    def append_footer_slowly(*arguments):
        add_file(train_directory, next(file_numbers))
        append_footer(*arguments)

    monkeypatch.setattr(cache_builder, "append_footer", append_footer_slowly)
    with BankIndexer(*location) as bank_indexer:
        assert len(bank_indexer.get_index().train.file_sizes) == 1


@pytest.mark.parametrize("was_adopted", [False, True])
def test_withdrawn_file_does_not_return_with_the_previous_rows(location, monkeypatch, was_adopted):
    def poll_tables():
        # File times have the resolution of a kernel tick.
        time.sleep(0.05)
        bank_indexer.get_index()

    monkeypatch.setattr(indexer, "_MAX_LISTING_SHARE", float("inf"))
    (location[0] / "train.parquet").unlink()
    (directory := location[0] / "train").mkdir()
    pq.write_table(create_table(100, 5), directory / "0.parquet")
    with BankIndexer(*location) as bank_indexer:
        bank_indexer.get_index()
        pq.write_table(create_table(100, 100), directory / "1.parquet")
        poll_tables()
        list_entries(*location)[0].open_cache(keep_others=True)
        if was_adopted:
            poll_tables()
        (directory / "1.parquet").unlink()
        poll_tables()
        (directory / "_started_1").touch()
        assert count_classes(open_offline_index(*location)) == (5, 95)


def test_head_that_is_fitted_to_previous_rows_is_reported_later(location, tmp_path, caplog):
    model = SimpleNamespace(header=SimpleNamespace(round=1, schema=SCHEMA), parameters={})
    open_index(*location)
    (location[0] / "train.parquet").write_bytes(b"PAR1")
    for _ in range(2):
        load_own_parameters(model, tmp_path, location[0], dict)
    assert "have changed since" in caplog.text
    caplog.clear()
    write_train(location[0], TABLE)
    load_own_parameters(model, tmp_path, location[0], dict)
    assert not caplog.text


def test_build_is_repeated_after_a_transient_error(location, scheduling_policies, monkeypatch, caplog):
    monkeypatch.setattr(indexer, "RETRY_SECONDS", 0.1)
    open_index(*location)
    with BankIndexer(*location) as bank_indexer:
        bank_indexer.get_index()
        write_train(location[0], create_table(60, 9))
        with monkeypatch.context() as patch:
            # Only the child process, which gets this path, cannot read the tables.
            patch.setattr(bank_indexer, "_bank_directory", location[0] / "unmounted")
            wait_until(lambda: bank_indexer.get_index() and "unmounted" in caplog.text)
        wait_until(lambda: count_classes(bank_indexer.get_index()) == (9, 51))


def test_rewritten_table_is_replaced_without_an_interruption(location, scheduling_policies, caplog):
    open_index(*location)
    path = location[0] / "train.parquet"
    with BankIndexer(*location) as bank_indexer:

        def has_reported(cause):
            assert len(bank_indexer.get_index().train.read_records(1000)) == 1000
            return cause in caplog.text

        bank_indexer.get_index()
        path.unlink()
        wait_until(lambda: has_reported("has no train.parquet"))
        path.write_bytes(b"PAR1 and the first half")
        wait_until(lambda: has_reported("cannot read"))
        write_train(location[0], create_table(60, 9))
        wait_until(lambda: count_classes(bank_indexer.get_index()) == (9, 51))
    assert "has changed" in caplog.text


@pytest.mark.parametrize("name", ["train", "validation"])
def test_running_client_keeps_its_rows_if_only_a_header_replaces_them(
    location, scheduling_policies, caplog, name
):
    previous = open_index(*location)
    with BankIndexer(*location) as bank_indexer:
        bank_indexer.get_index()
        (location[0] / f"{name}.parquet").unlink()
        pyarrow.csv.write_csv(TABLE.slice(0, 0), location[0] / f"{name}.csv")
        wait_until(lambda: bank_indexer.get_index() != previous or "has no rows" in caplog.text)
        assert bank_indexer.get_complete_index() == previous


@pytest.mark.parametrize("name", ["train", "validation"])
@pytest.mark.parametrize(("first", "second"), [("", "schemas/a"), ("schemas/a", "schemas/b"), ("", "")])
def test_emptied_table_is_refused_under_another_schema(location, name, first, second):
    directory, schema, cache_directory = location
    open_index(directory, schema, cache_directory / first)
    (directory / f"{name}.parquet").unlink()
    pyarrow.csv.write_csv(TABLE.slice(0, 0), directory / f"{name}.csv")
    with pytest.raises(InputError, match="has no rows, but it had some before"):
        open_index(
            directory, msgspec.structs.replace(schema, numeric=schema.numeric[:1]), cache_directory / second
        )


def test_start_during_a_rewrite_without_a_cache_is_an_error_that_a_restart_can_fix(location):
    open_index(*location).train.path.unlink()
    (location[0] / "train.parquet").write_bytes(b"PAR1")
    with (
        BankIndexer(*location) as bank_indexer,
        pytest.raises(FallowmereError, match="cannot read") as caught,
    ):
        bank_indexer.get_index()
    assert not isinstance(caught.value, InputError)


@pytest.fixture(params=["missing", "truncated", "null label", "no rows", "growing"])
def previous_index(request, location):
    """The index of a training table that has since been replaced by an unusable one."""
    index, path = open_index(*location), location[0] / "train.parquet"
    write_train(location[0], replace_column(create_table(), "fraud", [None] + [0] * 59))
    if request.param == "missing":
        path.unlink()
    elif request.param == "truncated":
        path.write_bytes(b"PAR1")
    elif request.param == "no rows":
        write_train(location[0], TABLE.slice(0, 0))
    elif request.param == "growing":
        path.unlink()
        start, parts = split_csv(create_table(70), 10)
        path.with_suffix(".csv").write_bytes(start)
        clock = request.getfixturevalue("clock")
        clock.schedule_each(4, partial(append_bytes, path.with_suffix(".csv")), parts)
    return index


def test_restart_keeps_the_previous_rows(location, previous_index, caplog):
    with BankIndexer(*location) as bank_indexer:
        assert bank_indexer.get_index() == previous_index
    assert "indexed earlier" in caplog.text
    assert len(previous_index.train.read_records(1000)) == 1000


def test_offline_index_keeps_the_previous_rows(location, previous_index, caplog):
    assert open_offline_index(*location) == previous_index
    assert "indexed earlier" in caplog.text
    assert len(previous_index.train.read_records(1000)) == 1000


def test_restart_keeps_the_previous_rows_if_only_the_complete_index_fails(location, scheduling_policies):
    previous = open_index(*location)
    labels = TABLE["fraud"].to_pylist()
    write_train(location[0], replace_column(TABLE, "fraud", [*labels[:5], None, *labels[6:]]))
    with BankIndexer(*location) as bank_indexer:
        assert not bank_indexer.get_index().train.is_complete
        wait_until(lambda: bank_indexer.get_index() == previous)


def test_restart_uses_a_valid_new_table_and_no_cache_of_another_schema(location):
    open_index(*location)
    write_train(location[0], create_table(60, 9))
    with BankIndexer(*location) as bank_indexer:
        assert count_classes(bank_indexer.get_index()) == (9, 51)
    schema = replace(SCHEMA, numeric=("amount", "balance"))
    with (
        BankIndexer(location[0], schema, location[2]) as bank_indexer,
        pytest.raises(FallowmereError, match="lacks the columns"),
    ):
        bank_indexer.get_index()


def test_caches_of_the_last_four_schemas_are_kept(tmp_path):
    directory, paths = write_bank(tmp_path / "bank"), []
    for days in range(5):
        wait_for_tick()
        schema = replace(SCHEMA, time="merchant", label_delay_days=days)
        paths.append(open_index(directory, schema, tmp_path / "cache").train.path)
    assert [path.exists() for path in paths] == [False, True, True, True, True]


def test_offline_index_of_a_new_table_leaves_the_caches_of_the_client(location):
    open_index(*location)
    paths = set(location[2].glob("*.cache"))
    write_train(location[0], create_table(60, 9))
    assert count_classes(open_offline_index(*location)) == (9, 51)
    assert set(location[2].glob("*.cache")) == paths


def test_table_that_changes_while_it_is_read_leaves_no_cache(location, monkeypatch):
    monkeypatch.setattr(TableSnapshot, "combine_digests", lambda *_: write_train(location[0], create_table()))
    with pytest.raises(TableChangedError):
        open_index(*location)
    assert not list(location[2].glob("*.cache"))


def test_change_is_noticed_by_content(tmp_path):
    directory = write_bank(tmp_path / "bank")
    (directory / "train.parquet").unlink()
    pyarrow.csv.write_csv(create_table(60, 6), directory / "train.csv")
    version = identify_data(directory, SCHEMA, tmp_path / "cache")
    copy = shutil.copytree(directory, tmp_path / "copy")
    assert not has_changed(copy, version)
    pyarrow.csv.write_csv(create_table(60, 9), copy / "train.csv")
    assert (copy / "train.csv").stat().st_size == (directory / "train.csv").stat().st_size
    assert has_changed(copy, version)
    assert len({identify_data(path, SCHEMA, tmp_path / "cache").digests for path in (directory, copy)}) == 2


@pytest.mark.parametrize("is_directory", [False, True])
@pytest.mark.parametrize(
    "change", ["appended", "appended later", "appended after a marker", "rewritten", "touched"]
)
def test_only_a_write_that_continues_after_a_pause_supersedes_a_head(
    tmp_path, clock, monkeypatch, is_directory, change
):
    location = directory, *_ = write_bank(tmp_path / "bank"), SCHEMA, tmp_path / "cache"
    (directory / "train.parquet").unlink()
    (path := directory / ("train/0.csv" if is_directory else "train.csv")).parent.mkdir(exist_ok=True)
    start, parts = split_csv(create_table(), 30)
    path.write_bytes(start)
    if change == "appended after a marker":
        (directory / "train.complete").touch()
    open_index(*location)
    version = versions.identify_indexed_data(*location)
    wait_for_tick()
    if change == "rewritten":
        pyarrow.csv.write_csv(create_table(seed=1), path)
    elif change == "touched":
        path.touch()
    elif is_directory:
        path.with_stem("1").write_bytes(start)
    else:
        append_bytes(path, b"".join(parts))
    if change == "appended later":
        monkeypatch.setattr(versions, "MAX_PAUSE_SECONDS", 0.005)
    elif change == "appended after a marker":
        wait_for_tick()
        (directory / "train.complete").touch()
    assert versions.is_superseded(directory, version) == (change == "appended")


def test_large_table_is_hashed_only_by_the_complete_index(location, monkeypatch):
    monkeypatch.setattr(versions, "MAX_HASHED_BYTES", 10_000)
    early = identify_data(*location)
    open_index(*location)
    late = identify_data(*location)
    assert not has_changed(location[0], early)
    (location[0] / "train.parquet").touch()
    assert (has_changed(location[0], early), has_changed(location[0], late)) == (True, False)


def test_extract_declares_the_counts_of_its_full_table(location):
    key = cache_builder.ROW_COUNTS_KEY
    write_train(location[0], create_table().replace_schema_metadata({key: "[601, 80000000]"}))
    assert count_classes(open_index(*location)) == (601, 80_000_000)
    write_train(location[0], create_table().replace_schema_metadata({key: "[-1, 5]"}))
    with pytest.raises(InputError, match="class_row_counts must be"):
        open_index(*location)


def test_run_that_begins_on_earlier_rows_says_why(location, monkeypatch, caplog):
    monkeypatch.setattr(watcher, "QUIET_SECONDS", 0.0)
    directory = location[0]
    with BankIndexer(*location) as bank_indexer:
        earlier = bank_indexer.get_complete_index()
        (directory / "train.complete").touch()
        wait_for_tick()
        pq.write_table(create_table(seed=1), directory / "train.parquet")
        assert bank_indexer.get_newest_index().train.table_digest == earlier.train.table_digest
    assert "train.complete was not touched" in caplog.text


def test_only_a_bank_without_an_index_pauses_its_reads_for_rounds(location, monkeypatch):
    """A round of the bank itself may wait for any later index."""
    pauses = []
    monkeypatch.setattr(indexer.RoundPauser, "pause_for_rounds", lambda _: pauses.append(None))
    monkeypatch.setattr(BankIndexer, "_start_build", lambda _: None)
    with BankIndexer(*location) as bank_indexer:
        bank_indexer.get_index().train.path.unlink()
        assert len(pauses) > 20
        pauses.clear()
        assert bank_indexer.get_index().train.path.exists()
    assert not pauses
