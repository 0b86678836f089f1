"""A cache file that is damaged is built again."""

import pyarrow.parquet as pq
import pytest

from fallowmere.data.indexing import cache
from fallowmere.data.indexing.index import find_id_column, open_index
from fallowmere.data.indexing.index_loader import open_offline_index
from fallowmere.data.indexing.indexer import BankIndexer
from fallowmere.errors import InputError
from tests.data.test_held_out_ids import SCHEMA as CHARGE_SCHEMA
from tests.data.test_held_out_ids import write_charges
from tests.support.damage import flip_bit, iterate_damaged_copies
from tests.support.stored_runs import extract_fixture
from tests.support.table_writers import wait_for_tick
from tests.support.tables import SCHEMA, create_table, write_bank


@pytest.fixture
def location(tmp_path):
    return write_bank(tmp_path / "bank"), SCHEMA, tmp_path / "cache"


@pytest.mark.parametrize("name", ["train", "validation"])
def test_every_damage_is_noticed(location, tmp_path, name):
    content = getattr(open_index(*location), name).path.read_bytes()
    for index, damaged in enumerate(iterate_damaged_copies(content)):
        (path := tmp_path / f"{index}.cache").write_bytes(damaged)
        assert cache.load_cache(path, SCHEMA) is None


@pytest.mark.parametrize("reader", ["running client", "restarted client", "export"])
def test_damaged_cache_is_built_again(location, caplog, reader):
    with BankIndexer(*location) as running_indexer, BankIndexer(*location) as restarted_indexer:
        path = running_indexer.get_index().train.path
        content = path.read_bytes()
        wait_for_tick()
        flip_bit(path, 5)
        if reader == "export":
            index = open_offline_index(*location)
        else:
            index = (running_indexer if reader == "running client" else restarted_indexer).get_index()
    assert index.train.path.read_bytes() == content
    assert caplog.text.count(f"{path.name}' is damaged") == 1


def test_cache_is_read_whole_once_for_the_rounds_and_once_for_the_head(location, monkeypatch):
    open_index(*location)
    cache.clear_verified_caches()
    sizes, hash_prefix = [], cache._hash_prefix
    monkeypatch.setattr(
        cache, "_hash_prefix", lambda file, size: sizes.append(size) or hash_prefix(file, size)
    )
    with BankIndexer(*location) as bank_indexer:
        for _ in range(20):
            bank_indexer.get_index()
        assert len(sizes) == 2
        bank_indexer.get_complete_index()
        assert len(sizes) == 4


def test_damaged_previous_rows_do_not_replace_an_invalid_table(location):
    path = open_index(*location).train.path
    wait_for_tick()
    flip_bit(path, 5)
    pq.write_table(create_table().drop_columns("amount"), location[0] / "train.parquet")
    with pytest.raises(InputError, match="lacks the columns"):
        open_offline_index(*location)


def test_id_column_outlasts_damaged_records(tmp_path):
    write_charges(tmp_path, 500)
    index = open_index(tmp_path, CHARGE_SCHEMA, tmp_path / "cache")
    flip_bit(index.validation.path, 5)
    write_charges(tmp_path, 501)
    assert open_index(tmp_path, CHARGE_SCHEMA, tmp_path / "cache").validation.id_column == "booked_at"


@pytest.mark.parametrize("release", ["bf1bf5d", "8324d74"])
def test_earlier_cache_is_built_again_with_its_id_column(tmp_path, release):
    # The index of `write_charges(directory, 500)`.
    extract_fixture(f"cache_{release}", tmp_path)
    cache_directory = tmp_path / "cache"
    write_charges(tmp_path, 501)
    assert find_id_column(CHARGE_SCHEMA, cache_directory) == "booked_at"
    index = open_index(tmp_path, CHARGE_SCHEMA, cache_directory)
    assert index.validation.id_column == "booked_at"
    assert set(cache_directory.glob("*.cache")) == {index.train.path, index.validation.path}
