import os
import subprocess
import sys
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from fallowmere.bilevel.default.stopping import VALIDATION_SHARE
from fallowmere.data.bank import BankData, compute_histograms
from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.encoding.scaling_fit import fit_scaling
from fallowmere.data.held_out import find_held_out_rows
from fallowmere.data.indexing import cache_builder, record_buffer
from fallowmere.data.row_keys import find_stopping_rows
from fallowmere.errors import FallowmereError, InputError
from tests.support.tables import SCHEMA, create_table, replace_column, write_bank


def open_bank(directory):
    return BankData(directory, SCHEMA, create_identity_scaling(SCHEMA), directory.parent / "cache")


def get_row_ids(table, label=0):
    counts = [int(table.cache.count_records(other).sum()) * (other == label) for other in (1, 0)]
    return table.cache.sample_classes(np.random.default_rng(0), *counts)["numeric"][:, 1].astype(int)


def decode_row_ids(rows):
    return np.sinh(rows.numeric[:, 1]).round().astype(int)


def test_sample_is_stratified_and_uniform(tmp_path):
    train = open_bank(write_bank(tmp_path / "bank", create_table(200, 20))).train
    assert (train.positive_count, train.negative_count) == (20, 180)
    rng, counts = np.random.default_rng(0), np.zeros(200)
    for _ in range(2000):
        rows = train.sample(rng, 5, 45)
        row_ids = decode_row_ids(rows)
        assert rows.label.tolist() == (row_ids < 20).tolist() == [1] * 5 + [0] * 45
        assert len(set(row_ids)) == 50
        counts[row_ids] += 1
    np.testing.assert_allclose(counts, 500, rtol=0.2)


def test_small_class_repeats_and_empty_class_gives_no_rows(tmp_path):
    bank = open_bank(write_bank(tmp_path / "bank", create_table(10, 2), create_table(10, 0)))
    rng = np.random.default_rng(0)
    assert np.bincount(decode_row_ids(bank.train.sample(rng, 10, 0))).tolist() == [5, 5]
    assert bank.trusted.sample(rng, 10, 4).label.tolist() == [0] * 4


def test_bank_without_rows(tmp_path):
    directory = write_bank(tmp_path / "bank", create_table(0), create_table(0))
    bank = open_bank(directory)
    assert bank.train.sample(np.random.default_rng(0), 4, 4).numeric.shape == (0, SCHEMA.numeric_width)
    assert len(bank.held_out.read(10)) == 0
    scaling = fit_scaling(compute_histograms(directory, SCHEMA, tmp_path / "cache"))
    assert scaling.deviation.tolist() == [1, 1]


def test_strata_have_exact_counts_and_are_sampled_separately(tmp_path):
    sources = np.array(["review"] * 3 + ["chargeback"] * 17 + ["review"] * 180)
    train = open_bank(
        write_bank(tmp_path / "bank", replace_column(create_table(200, 20), "origin", sources))
    ).train
    review, chargeback = map(train.scaling.get_source_rank, ("review", "chargeback"))
    expected = {(1, review): range(3), (1, chargeback): range(3, 20), (0, review): range(20, 200)}
    keys = [(stratum.label, stratum.source) for stratum in train.strata]
    counts = [stratum.row_count for stratum in train.strata]
    assert dict(zip(keys, counts, strict=True)) == {key: len(ids) for key, ids in expected.items()}
    rows = train.sample_strata(np.random.default_rng(0), [2 * count for count in counts])
    for key, end, count in zip(keys, 2 * np.cumsum(counts), counts, strict=True):
        part = rows[end - 2 * count : end]
        assert set(zip(part.label, part.source, strict=True)) == {key}
        assert sorted(decode_row_ids(part)) == sorted(2 * list(expected[key]))


def test_held_out_rows_are_a_tenth_that_training_does_not_see(tmp_path):
    directory = write_bank(tmp_path / "bank", validation=create_table(5000, 500))
    bank, is_held_out = open_bank(directory), find_held_out_rows(directory / "validation.parquet", SCHEMA)
    assert is_held_out.mean() == pytest.approx(0.1, abs=0.015)
    assert bank.held_out.positive_count == is_held_out[:500].sum()
    for table, mask in ((bank.held_out, is_held_out), (bank.trusted, ~is_held_out)):
        assert sorted(table.cache.read_records(10_000)["numeric"][:, 1]) == np.flatnonzero(mask).tolist()
    assert bank.trusted.read(100).label.tolist() == [1] * 10 + [0] * 90


def test_held_out_split_survives_new_rows_another_order_new_labels_and_another_format(tmp_path):
    table = create_table(3000, 100)
    directory = write_bank(tmp_path / "bank", validation=table.slice(0, 2000))
    order = np.random.default_rng(0).permutation(3000)
    pyarrow.csv.write_csv(replace_column(table.take(order), "fraud", [0] * 3000), tmp_path / "later.csv")
    later = find_held_out_rows(tmp_path / "later.csv", SCHEMA)[np.argsort(order)]
    np.testing.assert_array_equal(later[:2000], find_held_out_rows(directory / "validation.parquet", SCHEMA))


def test_equal_rows_are_split_too(tmp_path):
    bank = open_bank(write_bank(tmp_path / "bank", validation=create_table().take([10] * 5000)))
    assert bank.held_out.negative_count == pytest.approx(500, rel=0.15)


@pytest.mark.parametrize("combination_count", [3, 500, 2000])
def test_held_out_split_of_equal_features_survives_new_rows_and_another_order(tmp_path, combination_count):
    table = create_table(2000).take(np.arange(6000) % combination_count)
    ids, order = [f"t-{index}" for index in range(6000)], np.random.default_rng(0).permutation(6000)
    with_list = table.append_column("tags", [[[1]] * 6000]).append_column("id", [ids])
    directory = write_bank(tmp_path / "bank", validation=with_list.slice(0, 5000))
    pyarrow.csv.write_csv(table.append_column("id", [ids]).take(order), tmp_path / "later.csv")
    earlier = find_held_out_rows(directory / "validation.parquet", SCHEMA)
    later = find_held_out_rows(tmp_path / "later.csv", SCHEMA)[np.argsort(order)]
    np.testing.assert_array_equal(later[:5000], earlier)
    assert earlier.mean() == pytest.approx(0.1, abs=0.02)


def split_rows(tmp_path, table, **columns):
    """Return the held-out mask of `table` with the extra `columns`."""
    for name, values in columns.items():
        table = table.append_column(name, [values])
    pyarrow.csv.write_csv(table, tmp_path / "validation.csv")
    return find_held_out_rows(tmp_path / "validation.csv", SCHEMA)


@pytest.mark.parametrize("id_name", ["Transaction ID", "beleg"])
@pytest.mark.parametrize("other_name", ["card_id", "index", "Unnamed: 0", "__index_level_0__"])
def test_id_column_stays_the_same_in_a_longer_and_reordered_table(tmp_path, id_name, other_name):
    rng, table = np.random.default_rng(0), create_table(100).take(np.arange(5000) % 100)
    cards, order = rng.integers(2700, size=5000), rng.permutation(5000)
    masks = []
    for rows in (np.arange(4000), order):
        other = cards[rows] if other_name == "card_id" else np.arange(len(rows))
        masks.append(split_rows(tmp_path, table.take(rows), **{other_name: other, id_name: rows + 7}))
    np.testing.assert_array_equal(masks[1][np.argsort(order)][:4000], masks[0])


def test_extra_columns_with_one_name_are_no_id(tmp_path):
    table, ids = create_table().take([10] * 200), np.arange(200)
    duplicated = table.append_column("id", [ids + 1]).append_column("id", [ids + 2])
    np.testing.assert_array_equal(
        split_rows(tmp_path, duplicated, key=ids), split_rows(tmp_path, table, key=ids)
    )


def test_uuid_and_its_text_have_one_split(tmp_path):
    merchants = [UUID(int=index * 7**40) for index in range(1, 201)]
    stored = pa.array([merchant.bytes for merchant in merchants], pa.uuid())
    table = create_table(200).drop_columns("merchant")
    path = (
        write_bank(tmp_path / "bank", validation=table.append_column("merchant", stored))
        / "validation.parquet"
    )
    expected = split_rows(tmp_path, table, merchant=list(map(str, merchants)))
    np.testing.assert_array_equal(find_held_out_rows(path, SCHEMA), expected)
    scaling = fit_scaling(compute_histograms(path.parent, SCHEMA, tmp_path / "cache"))
    records = BankData(path.parent, SCHEMA, scaling, tmp_path / "cache").held_out.cache.read_records(200)
    assert sorted(records["numeric"][:, 1]) == np.flatnonzero(expected).tolist()


def list_stopping_row_ids(directory, table):
    records = open_bank(write_bank(directory / "bank", table)).train.cache.read_records(len(table))
    return records["numeric"][records["is_stopping_row"] > 0, 1].astype(int)


def test_stopping_rows_are_a_share_of_each_group_of_equal_rows(tmp_path):
    row_ids = list_stopping_row_ids(tmp_path, create_table(20, 5).take(np.arange(100_000) % 20))
    np.testing.assert_allclose(np.bincount(row_ids, minlength=20), 5000 * VALIDATION_SHARE, rtol=0.2)


def test_small_banks_do_not_all_reserve_the_frauds_of_the_same_values():
    rng, values = np.random.default_rng(0), np.arange(4000) % 200
    keys, labels = rng.integers(2**63, size=200, dtype=np.uint64)[values], np.arange(4000) < 200
    bank_counts = np.zeros(200)
    for order in (rng.permutation(4000) for _ in range(20)):
        bank_counts[values[order][find_stopping_rows(keys[order], labels[order]) & labels[order]]] += 1
    assert bank_counts.max() < 10
    assert bank_counts.mean() == pytest.approx(20 * VALIDATION_SHARE, rel=0.2)


def test_stopping_rows_survive_new_rows_and_another_order(tmp_path):
    table = create_table(3000, 100)
    earlier = list_stopping_row_ids(tmp_path / "earlier", table.slice(0, 2000))
    later = list_stopping_row_ids(tmp_path / "later", table.take(np.arange(3000)[::-1]))
    assert len(earlier) > 100
    assert sorted(later[later < 2000]) == sorted(earlier)


def test_large_class_is_thinned_uniformly_and_shuffled(tmp_path, monkeypatch):
    monkeypatch.setattr(cache_builder, "MAX_RECORD_COUNTS", (5000, 5000))
    monkeypatch.setattr(record_buffer, "BLOCK_BYTES", 20_000)
    train = open_bank(write_bank(tmp_path / "bank", create_table(100_000, 1000))).train
    assert (train.positive_count, train.negative_count) == (1000, 99_000)
    assert sorted(get_row_ids(train, 1)) == list(range(1000))
    row_ids = get_row_ids(train)
    assert len(set(row_ids)) == len(row_ids) == pytest.approx(5000, rel=0.05)
    np.testing.assert_allclose(row_ids[:4500].reshape(-1, 300).mean(axis=1), 50_500, rtol=0.12)
    assert train.read(10**6).label.mean() == pytest.approx(0.01, rel=0.05)


def test_csv_and_parquet_give_the_same_samples(tmp_path):
    table = create_table(50_000, 500)
    directory = write_bank(tmp_path / "bank", table)
    expected = get_row_ids(open_bank(directory).train)
    pyarrow.csv.write_csv(table, directory / "train.csv")
    with pytest.raises(InputError, match="keep one train table"):
        open_bank(directory)
    (directory / "train.parquet").unlink()
    np.testing.assert_array_equal(get_row_ids(open_bank(directory).train), expected)


def test_cache_notices_a_change_that_keeps_size_and_mtime(tmp_path):
    directory = write_bank(tmp_path / "bank")
    (directory / "train.parquet").unlink()
    path = directory / "train.csv"
    pyarrow.csv.write_csv(create_table(60, 6), path)
    status = path.stat()
    assert open_bank(directory).train.positive_count == 6
    pyarrow.csv.write_csv(create_table(60, 9), path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert path.stat().st_size == status.st_size
    assert open_bank(directory).train.positive_count == 9
    assert len(list((tmp_path / "cache").glob("train.*"))) == 1


def test_cached_bank_opens_without_arrow(tmp_path):
    directory = write_bank(tmp_path / "bank")
    open_bank(directory)
    script = """
import sys
from pathlib import Path
from fallowmere.data.bank import compute_histograms
from fallowmere.data.schema import load_schema
compute_histograms(Path("bank"), load_schema(Path("schema.json")), Path("cache"))
assert "pyarrow" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)


def test_failed_build_leaves_no_cache(tmp_path):
    directory = write_bank(tmp_path / "bank", replace_column(create_table(), "amount", ["1"] * 59 + ["x"]))
    with pytest.raises(InputError, match="row 60"):
        open_bank(directory)
    assert [path.name for path in (tmp_path / "cache").iterdir()] == ["cache.lock"]


def test_truncated_cache_is_rebuilt(tmp_path):
    directory = write_bank(tmp_path / "bank")
    train = open_bank(directory).train
    expected = get_row_ids(train)
    for size in (100, 0):
        os.truncate(train.cache.path, size)
        with pytest.raises(FallowmereError, match="truncated"):
            train.read(100)
        np.testing.assert_array_equal(get_row_ids(open_bank(directory).train), expected)
