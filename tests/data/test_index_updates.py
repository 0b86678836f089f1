"""An index of a changed table reads only the new chunks, and describes the table as a new index would."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats.ages import SECONDS_PER_DAY
from fallowmere.data.indexing import cache_builder, chunks
from fallowmere.data.indexing.index import open_first_index, open_index
from fallowmere.data.rows import Spelling, get_hashes
from fallowmere.errors import InputError
from tests.support.damage import flip_bit
from tests.support.table_writers import wait_for_tick
from tests.support.tables import SCHEMA, create_table, replace_column, write_bank

DAY_ROW_COUNT, DAY_COUNT = 500, 120
TIMED_SCHEMA = msgspec.structs.replace(SCHEMA, time="booked_at", label_delay_days=30)


def create_day(day, fraud_period=10):
    """The second numeric column numbers the rows of all days."""
    row_ids = day * DAY_ROW_COUNT + np.arange(DAY_ROW_COUNT)
    table = replace_column(create_table(DAY_ROW_COUNT, seed=day), SCHEMA.numeric[1], row_ids)
    table = replace_column(table, "fraud", (row_ids % fraud_period == 0).astype(np.int8))
    return table.append_column("booked_at", [1.7e9 + row_ids * SECONDS_PER_DAY / DAY_ROW_COUNT])


class Bank:
    """A training table with one chunk for each of `days`."""

    def __init__(self, directory, layout):
        self.directory, self._layout, self._written = write_bank(directory / "bank"), layout, {}
        self.cache_directory, self.days = directory / "cache", {}
        (self.directory / "train.parquet").unlink()
        if layout != "one file":
            (self.directory / "train").mkdir()

    def write_table(self):
        wait_for_tick()
        if self._layout == "one file":
            table = pa.concat_tables(self.days.values())
            pq.write_table(table, self.directory / "train.parquet", row_group_size=DAY_ROW_COUNT)
            return
        write = pq.write_table if self._layout == "parquet" else pyarrow.csv.write_csv
        for day in self._written | self.days:
            path = self.directory / "train" / f"{day}.{self._layout}"
            if day not in self.days:
                path.unlink()
            elif self.days[day] is not self._written.get(day):
                write(self.days[day], path)
        self._written = self.days.copy()

    def update_cache(self, open_any_index=open_index):
        self.write_table()
        return open_any_index(self.directory, TIMED_SCHEMA, self.cache_directory).train

    def check_cache(self, cache):
        """Compare `cache` with a new one and with the table, and return its records."""
        fresh = open_index(self.directory, TIMED_SCHEMA, self.directory / f".{cache.path.name}").train
        assert cache.table_digest == fresh.table_digest
        assert cache.exact_columns == fresh.exact_columns
        assert list_strata(cache) == list_strata(fresh)
        records, table = (
            read_all_records(cache),
            pa.concat_tables(self.days.values(), promote_options="permissive"),
        )
        row_ids, table_ids = records["numeric"][:, 1], table[SCHEMA.numeric[1]].to_numpy()
        assert len(set(row_ids)) == len(row_ids)
        rows = table.take(np.searchsorted(table_ids, row_ids))
        np.testing.assert_array_equal(rows[SCHEMA.numeric[1]], row_ids)
        np.testing.assert_array_equal(rows["fraud"], records["label"])
        np.testing.assert_allclose(
            records["age_days"], (table_ids.max() - row_ids) / DAY_ROW_COUNT, atol=1e-4
        )
        return records


def list_strata(cache):
    return {(extent.label, extent.source_hashes): extent.row_count for extent in cache.extents}


def read_all_records(cache):
    return cache.read_windows([(extent.start, extent.record_count) for extent in cache.extents])


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(cache_builder, "MIN_UPDATED_BYTES", 0)
    monkeypatch.setattr(cache_builder, "MAX_RECORD_COUNTS", (2000, 8000))
    monkeypatch.setattr(cache_builder, "PROVISIONAL_CELL_COUNT", 50_000)


@pytest.fixture
def read_chunks(monkeypatch):
    """The chunks of the training table that have been read."""
    read, read_chunk = set(), chunks.ChunkedTable.read_chunk

    def record_chunk(table, chunk, names):
        if "validation" not in chunk.path.name:
            read.add((chunk.path, chunk.row_group))
        return read_chunk(table, chunk, names)

    monkeypatch.setattr(chunks.ChunkedTable, "read_chunk", record_chunk)
    return read


@pytest.fixture(params=["parquet", "csv", "one file"])
def bank(request, tmp_path, lower_limits):
    bank = Bank(tmp_path, request.param)
    bank.days = {day: create_day(day) for day in range(DAY_COUNT)}
    bank.first_records = read_all_records(bank.update_cache())
    return bank


only_files = pytest.mark.parametrize("bank", ["parquet"], indirect=True)


@pytest.mark.parametrize("open_any_index", [open_index, open_first_index])
def test_appended_day_is_the_only_chunk_that_is_read(bank, read_chunks, open_any_index):
    bank.days[DAY_COUNT] = create_day(DAY_COUNT)
    cache = bank.update_cache(open_any_index)
    assert len(read_chunks) == 1
    records = bank.check_cache(cache)
    is_new = records["numeric"][:, 1] >= DAY_COUNT * DAY_ROW_COUNT
    assert is_new.mean() == pytest.approx(1 / DAY_COUNT, rel=0.4)
    flags = dict(zip(bank.first_records["numeric"][:, 1], bank.first_records["is_stopping_row"], strict=True))
    assert [flags[row_id] for row_id in records["numeric"][~is_new, 1]] == records["is_stopping_row"][
        ~is_new
    ].tolist()


def test_revised_labels_replace_the_earlier_ones(bank, read_chunks):
    bank.days |= {day: create_day(day, fraud_period=7) for day in range(DAY_COUNT - 20, DAY_COUNT)}
    cache = bank.update_cache()
    assert len(read_chunks) == 20
    bank.check_cache(cache)


@only_files
def test_rolling_window_stays_a_uniform_sample(bank, read_chunks):
    for first_day in range(0, 90, 3):
        for day in range(first_day, first_day + 3):
            del bank.days[day]
            bank.days[day + DAY_COUNT] = create_day(day + DAY_COUNT)
        cache = bank.update_cache()
    assert len(read_chunks) == 90
    records = bank.check_cache(cache)
    for label, count in ((1, 2000), (0, 8000)):
        days = records["numeric"][records["label"] == label, 1] // DAY_ROW_COUNT
        np.testing.assert_allclose(np.histogram(days, 4, (90, 210))[0], count / 4, rtol=0.2)


def test_table_that_has_shrunk_is_sampled_anew(bank):
    bank.days = {day: bank.days[day] for day in range(30)}
    cache = bank.update_cache()
    assert (bank.check_cache(cache)["label"] == 1).sum() == cache.count_rows(1) == 1500
    assert cache.count_records(0).sum() == pytest.approx(8000, rel=0.05)


@only_files
def test_removal_of_the_sampled_chunks_leaves_a_uniform_sample(bank):
    sampled_days = np.unique(bank.first_records["numeric"][:, 1] // DAY_ROW_COUNT).astype(int)
    for day in sampled_days[:20]:
        del bank.days[day]
    days = bank.check_cache(bank.update_cache())["numeric"][:, 1] // DAY_ROW_COUNT
    assert days.mean() == pytest.approx(np.mean(list(bank.days)), rel=0.05)


def test_damaged_cache_is_not_reused(bank, monkeypatch):
    # A failing disk changes no metadata.
    monkeypatch.setattr("fallowmere.data.indexing.cache.is_intact", lambda path: path.exists())
    (path,) = bank.cache_directory.glob("train.*.cache")
    wait_for_tick()
    flip_bit(path, 7)
    bank.days[DAY_COUNT] = create_day(DAY_COUNT)
    bank.check_cache(bank.update_cache())


@pytest.mark.parametrize("bank", ["parquet", "csv"], indirect=True)
def test_invalid_new_file_is_refused_until_it_is_corrected(bank):
    bank.days[DAY_COUNT] = replace_column(create_day(DAY_COUNT), "amount", ["1.5"] * 499 + ["1.5 EUR"])
    with pytest.raises(InputError, match="column 'amount', row 50"):
        bank.update_cache()
    bank.days[DAY_COUNT] = create_day(DAY_COUNT)
    bank.check_cache(bank.update_cache())


@only_files
def test_copy_of_a_file_counts_twice_until_it_is_removed(bank):
    bank.days[DAY_COUNT] = bank.days[0]
    assert bank.update_cache().count_rows(1) == 50 * (DAY_COUNT + 1)
    del bank.days[DAY_COUNT]
    bank.check_cache(bank.update_cache())


@only_files
def test_new_source_and_earlier_spellings_outlast_updates(bank):
    day = replace_column(create_day(DAY_COUNT), "origin", ["new source"] * DAY_ROW_COUNT)
    bank.days[DAY_COUNT] = replace_column(day, "merchant", ["CAFÉ"] * DAY_ROW_COUNT)
    bank.update_cache()
    bank.days[DAY_COUNT + 1] = create_day(DAY_COUNT + 1)
    records = read_all_records(cache := bank.update_cache())
    bank.days[DAY_COUNT] = day  # Arrow does not concatenate numbers and text.
    bank.check_cache(cache)
    is_respelled = (get_hashes(records, "categorical", Spelling.FORMATTED) != records["categorical"])[:, 0]
    assert is_respelled.any()
    np.testing.assert_array_equal(is_respelled, records["numeric"][:, 1] // DAY_ROW_COUNT == DAY_COUNT)


def test_appended_rows_can_change_the_meaning_of_earlier_text(tmp_path):
    bank = Bank(tmp_path, "one file")

    def create_text_day(day, amount):
        # The other column proves the decimal point, until the amounts prove their own mark.
        table = replace_column(create_day(day), SCHEMA.numeric[1], ["0.5"] * DAY_ROW_COUNT)
        return replace_column(table, "amount", [amount] * DAY_ROW_COUNT)

    bank.days[0] = create_text_day(0, "1.125")
    assert set(read_all_records(bank.update_cache())["numeric"][:, 0]) == {1.125}
    bank.days[1] = create_text_day(1, "1.234.567")
    assert set(read_all_records(bank.update_cache())["numeric"][:, 0]) == {1125, 1_234_567}


def test_changed_declaration_changes_every_file(tmp_path):
    bank = Bank(tmp_path, "csv")
    bank.days[0] = replace_column(create_day(0), "amount", ["1.125"] * DAY_ROW_COUNT)
    bank.days[0] = replace_column(bank.days[0], "booked_at", np.arange(DAY_ROW_COUNT) + 1_700_000_000)
    for mark, expected in ((".", 1.125), (",", 1125)):
        (bank.directory / "table-format.json").write_bytes(msgspec.json.encode({"decimal_mark": mark}))
        assert set(read_all_records(bank.update_cache())["numeric"][:, 0]) == {expected}
