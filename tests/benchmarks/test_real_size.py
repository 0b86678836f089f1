"""The real-size benchmark's data must be that of the generator, and its extracts must stand for it."""

import msgspec
import numpy as np
import pyarrow.parquet as pq

from benchmarks.real_size import data
from benchmarks.real_size.extracts import draw_extract, write_extract
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.generator.banks import create_table_generators, draw_bank_sizes
from fallowmere.generator.transactions import SCHEMA
from fallowmere.generator.truth import get_true_labels_path

SETTINGS = GeneratorSettings(bank_count=2, seed=100, min_rows=6000)
ROW_LIMITS = (50, 110_000)


def list_first_rows(labels):
    return np.union1d(np.flatnonzero(labels)[: ROW_LIMITS[0]], np.flatnonzero(labels == 0)[: ROW_LIMITS[1]])


def test_shares_hold_every_bank_once_and_have_equal_rows():
    row_counts = draw_bank_sizes(GeneratorSettings(bank_count=600, min_rows=2_000_000))
    shares = data.assign_banks(row_counts, 16)
    assert sorted(index for share in shares for index in share) == list(range(600))
    totals = [sum(row_counts[index] for index in share) for share in shares]
    assert max(totals) < 1.01 * min(totals)


def test_extract_has_the_first_rows_of_each_class_and_the_counts_of_the_full_table(tmp_path):
    index = int(np.argmax(draw_bank_sizes(SETTINGS)))
    bank_id = list(generate_data(tmp_path / "full", SETTINGS).banks)[index]
    write_extract(tmp_path / "extract", SETTINGS, (index, ROW_LIMITS))

    def read_tables(name):
        return [pq.read_table(tmp_path / kind / bank_id / f"{name}.parquet") for kind in ("full", "extract")]

    for full, extract in map(read_tables, ("validation", "test")):
        assert extract.equals(full)
    full, extract = read_tables("train")
    labels = full[SCHEMA.label].to_numpy()
    assert extract.equals(full.take(list_first_rows(labels)))
    counts = msgspec.json.decode(extract.schema.metadata[b"fallowmere.class_row_counts"])
    assert sum(counts) == len(full)
    assert counts[0] == round(labels[:200_000].mean() * len(full))  # Two chunks fill both classes.

    true_labels = pq.read_table(get_true_labels_path(tmp_path / "full", bank_id))[0].to_numpy()
    clean = draw_extract(create_table_generators(SETTINGS, index)["train"], ROW_LIMITS, use_true_labels=True)
    indices = list_first_rows(true_labels)
    assert clean["amount"].equals(full["amount"].take(indices))
    assert np.array_equal(clean[SCHEMA.label], true_labels[indices])
