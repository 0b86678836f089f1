"""The real-size benchmark's data must be that of the generator, and its extracts must stand for it."""

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from benchmarks.real_size import alone, data
from fallowmere.data.cache import open_cache
from fallowmere.data.generator import GeneratorSettings, generate_data
from fallowmere.data.generator.banks import draw_bank_sizes
from fallowmere.data.generator.transactions import SCHEMA

SETTINGS = GeneratorSettings(bank_count=2, seed=100, min_rows=3000)
EXTRACT = data.Extract(seed=SETTINGS.seed, bank_count=SETTINGS.bank_count)


@pytest.fixture(autouse=True)
def set_benchmark_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("FALLOWMERE_BENCHMARK_DIRECTORY", str(tmp_path / "benchmarks"))


def test_shares_hold_every_bank_once_and_have_equal_rows():
    row_counts = draw_bank_sizes(GeneratorSettings(bank_count=600, min_rows=2_000_000))
    shares = data.assign_banks(row_counts, 16)
    assert sorted(index for share in shares for index in share) == list(range(600))
    totals = [sum(row_counts[index] for index in share) for share in shares]
    assert max(totals) < 1.01 * min(totals)


def test_extracts_have_limited_rows_and_the_class_counts_of_the_full_table(tmp_path, monkeypatch):
    monkeypatch.setattr(data, "EXTRACT_ROW_COUNTS", {1: 50, 0: 110_000})
    truth = generate_data(tmp_path / "all", SETTINGS)
    index = int(np.argmax(draw_bank_sizes(SETTINGS)))
    bank_id = list(truth.banks)[index]
    (tmp_path / "share" / "_truth").mkdir(parents=True)
    data.generate_bank(tmp_path / "share", SETTINGS, index)

    tables = [pq.read_table(tmp_path / name / bank_id / "train.parquet") for name in ("all", "share")]
    assert tables[0].equals(tables[1])
    sources = truth.banks[bank_id].sources.values()
    expected_counts = {
        data.NOISY: sum(source.true_positives + source.false_positives for source in sources),
        data.CLEAN: sum(source.true_positives + source.false_negatives for source in sources),
    }
    for labels, fraud_count in expected_counts.items():
        extract = replace(EXTRACT, labels=labels)
        extract.index_bank(bank_id)
        table_path = extract.directory / bank_id / "train.parquet"
        positives, negatives = open_cache(table_path, SCHEMA, extract.cache_directory / bank_id, True)
        assert (positives.record_count, negatives.record_count) == (50, 110_000)
        assert (positives.row_count, negatives.row_count) == (fraud_count, len(tables[0]) - fraud_count)


def test_alone_reference_takes_the_best_stopping_point_of_each_size_group(monkeypatch):
    monkeypatch.setattr(alone, "SIZE_GROUP_COUNT", 2)
    results = [(10, [0.3, 0.1]), (900, [0.2, 0.6]), (20, [0.1, 0.2]), (800, [0.5, 0.4])]
    for index, result in enumerate(results):
        directory = EXTRACT.directory / f"bank-{index}"
        (directory / "train").mkdir(parents=True)
        (directory / alone.RESULT_FILE_NAME).write_bytes(msgspec.json.encode(alone.AloneResult(*result)))
    assert alone.compute_alone_precision(EXTRACT) == pytest.approx((0.3 + 0.1 + 0.6 + 0.4) / 4)
