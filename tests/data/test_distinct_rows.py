"""Training draws a bank's rows without replacement, from its whole table."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.files import watcher
from fallowmere.data.indexing import cache_builder, indexer, pages
from fallowmere.data.indexing.index import list_entries, open_index
from fallowmere.data.indexing.indexer import BankIndexer
from fallowmere.data.indexing.row_cursor import RowCursor
from tests.data.test_index_updates import read_all_records
from tests.data.test_indexer import wait_until
from tests.support.damage import flip_bit
from tests.support.table_writers import wait_for_tick
from tests.support.tables import SCHEMA, create_table, replace_column, write_bank


def write_train(directory, row_count, fraud_period=10, row_group_size=200):
    labels = (np.arange(row_count) % fraud_period == 0).astype(np.int8)
    table = replace_column(create_table(row_count), "fraud", labels)
    pq.write_table(table, directory / "train.parquet", row_group_size=row_group_size)


@pytest.fixture
def location(tmp_path, monkeypatch):
    """A table of which the cache holds a quarter of the frauds and a sixth of the other rows."""
    monkeypatch.setattr(cache_builder, "MAX_RECORD_COUNTS", (1000, 6000))
    monkeypatch.setattr(watcher, "QUIET_SECONDS", 0.1)
    write_train(directory := write_bank(tmp_path / "bank"), 40_000)
    return directory, SCHEMA, tmp_path / "cache"


def draw_row_ids(index, cursor, rng, *counts):
    table = BankData.from_index(index, create_identity_scaling(SCHEMA), cursor).train.select_unused_rows()
    records = table.sample_class_records(rng, *counts)
    assert records["label"].tolist() == [1] * counts[0] + [0] * counts[1]
    return records["numeric"][:, 1].astype(int).tolist()


def build_page(location, label):
    """Return the row ids of the new page."""
    list_entries(*location)[0].build_page(label)
    (page, *_) = (
        page
        for page in pages.load_pages(open_index(*location).train, SCHEMA)
        if page.count_records(label).any()
    )
    return set(read_all_records(page)["numeric"][:, 1].astype(int).tolist())


def test_rows_repeat_only_once_most_were_drawn(location):
    index, cursor, rng = open_index(*location), RowCursor(), np.random.default_rng(0)
    row_ids = [row_id for _ in range(8) for row_id in draw_row_ids(index, cursor, rng, 100, 600)]
    assert len(set(row_ids)) == len(row_ids) == 5600


def test_draws_are_uniform_and_each_pass_has_other_batches(tmp_path):
    table = replace_column(create_table(2000, 1000), "origin", ["review"] * 2000)
    index = open_index(write_bank(tmp_path / "bank", table), SCHEMA, tmp_path / "cache")
    cursor, rng = RowCursor(), np.random.default_rng(0)
    batches = [draw_row_ids(index, cursor, rng, 500, 300) for _ in range(300)]
    # Two passes start at the same records with probability 1e-6. A fixed cycle would have ten batches.
    assert len(set(map(frozenset, batches))) > 295
    assert {len(set(batch)) for batch in batches} == {800}
    np.testing.assert_allclose(np.bincount(np.ravel(batches)), np.repeat([150, 90], 1000), rtol=0.15)


def test_small_class_repeats_and_fixed_samples_leave_the_cursor(tmp_path):
    index = open_index(write_bank(tmp_path / "bank", create_table(60, 2)), SCHEMA, tmp_path / "cache")
    cursor = RowCursor()
    assert np.bincount(draw_row_ids(index, cursor, np.random.default_rng(0), 10, 0)).tolist() == [5, 5]
    table = BankData.from_index(index, create_identity_scaling(SCHEMA), cursor).train
    first, second = (table.sample(np.random.default_rng(0), 1, 9) for _ in range(2))
    np.testing.assert_array_equal(first.numeric, second.numeric)


@pytest.mark.parametrize("row_group_size", [200, 40_000])
@pytest.mark.parametrize(("label", "page_count"), [(1, 3), (0, 7)])
def test_pages_cover_the_table(location, row_group_size, label, page_count):
    write_train(location[0], 40_000, row_group_size=row_group_size)
    records = read_all_records(open_index(*location).train)
    samples = [set(records["numeric"][records["label"] == label, 1].astype(int).tolist())]
    samples += [build_page(location, label) for _ in range(page_count)]
    assert sum(map(len, samples[:4])) == len(set().union(*samples[:4]))
    assert set().union(*samples) == {row for row in range(40_000) if (row % 10 == 0) == label}
    assert [np.mean(list(sample)) for sample in samples] == pytest.approx([20_000] * len(samples), rel=0.06)
    assert len(list(location[2].glob("*.page"))) == 3


def test_pages_continue_after_an_append_and_never_outlast_their_labels(location, monkeypatch):
    monkeypatch.setattr(cache_builder, "MIN_UPDATED_BYTES", 0)
    table = pq.read_table(path := location[0] / "train.parquet")
    pq.write_table(table.slice(0, 39_800), path, row_group_size=200)
    earlier = build_page(location, 0)
    wait_for_tick()
    pq.write_table(table, path, row_group_size=200)
    assert not pages.load_pages(open_index(*location).train, SCHEMA)
    assert not list(location[2].glob("*.page"))
    assert not earlier & build_page(location, 0)


@pytest.fixture
def bank_indexer(location, monkeypatch):
    """The table has more legitimate rows than a cache of the real limits, which the child process has."""
    monkeypatch.undo()
    # A busy machine starves an idle process.
    monkeypatch.setattr(indexer.os, "sched_setscheduler", lambda *_: None)
    monkeypatch.setattr(indexer, "MAX_PAGE_CPU_SHARE", float("inf"))
    write_train(location[0], 1_100_000, fraud_period=100, row_group_size=100_000)
    with BankIndexer(*location) as bank_indexer:
        yield bank_indexer


def test_client_builds_a_page_when_its_rows_run_low(bank_indexer):
    cursor, rng, row_ids = RowCursor(), np.random.default_rng(0), []
    for draw_index in range(16):
        if draw_index == 8:
            wait_until(lambda: bank_indexer.get_index().pages)
        row_ids += draw_row_ids(bank_indexer.get_index(), cursor, rng, 0, 50_000)
        assert draw_index > 5 or not pages.list_requested_labels(bank_indexer.get_index().train)
    assert len(set(row_ids)) == len(row_ids) == 800_000


def test_next_run_gets_other_legitimate_rows_and_survives_their_damage(bank_indexer):
    first = bank_indexer.get_newest_index()
    assert not pages.list_requested_labels(first.train)
    bank_indexer.get_newest_index()
    wait_until(lambda: bank_indexer.get_index().pages)
    second, rng = bank_indexer.get_index(), np.random.default_rng(0)
    cached_ids = set(read_all_records(first.train)["numeric"][:, 1].astype(int).tolist())
    assert not cached_ids & set(draw_row_ids(second, RowCursor(), rng, 0, 50_000))
    wait_for_tick()
    flip_bit(second.pages[0].path, 5)
    assert not bank_indexer.get_index().pages
    second.pages[0].path.unlink()
    assert cached_ids > set(draw_row_ids(second, RowCursor(), rng, 0, 50_000))
