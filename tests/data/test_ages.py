import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fallowmere.data.bank import BankData, compute_index_histograms
from fallowmere.data.checking.checks import check_bank
from fallowmere.data.encoding.scaling_fit import fit_scaling
from fallowmere.data.formats.ages import SECONDS_PER_DAY, find_newest_time, merge_summaries, summarize_times
from fallowmere.data.indexing import cache_builder
from fallowmere.data.indexing.index import open_first_index, open_index
from fallowmere.errors import InputError
from tests.support.tables import SCHEMA, create_table, write_bank

TIMED_SCHEMA = msgspec.structs.replace(SCHEMA, time="booked_at", label_delay_days=60)
START = 1_700_000_000


def read_ages(tmp_path, times, schema=TIMED_SCHEMA):
    """Return the age of each training row in the table's order, and the ages of the trusted rows."""
    train = create_table(len(times)).append_column("Booked At", [times])
    index = open_index(write_bank(tmp_path / "bank", train), schema, tmp_path / "cache")
    bank = BankData.from_index(index, fit_scaling(compute_index_histograms(index)))
    records = bank.train.cache.read_records(len(times))
    ages = bank.train.get_age_days(records)[records["numeric"][:, 1].argsort()]
    return ages, bank.trusted.get_age_days(bank.trusted.cache.read_records(10))


@pytest.mark.parametrize(
    "column_type", [pa.int64(), pa.timestamp("s"), pa.timestamp("s", "Asia/Tokyo"), None]
)
def test_age_counts_from_the_newest_row(tmp_path, column_type):
    days = np.random.default_rng(0).permutation(60) / 2
    seconds = pa.array((START + days * SECONDS_PER_DAY).astype(np.int64))
    times = seconds.cast(column_type) if column_type else seconds.cast(pa.timestamp("s")).cast(pa.string())
    ages, trusted_ages = read_ages(tmp_path, times)
    assert ages.tolist() == (29.5 - days).tolist()
    assert trusted_ages.tolist() == [np.inf] * 10


def test_row_without_a_time_has_an_infinite_age(tmp_path):
    times = pa.array([None, "9999-12-31", "2024-03-01", *["2024-03-11"] * 57])
    assert read_ages(tmp_path, times)[0].tolist() == [np.inf, np.inf, 10, *[0] * 57]
    assert set(read_ages(tmp_path, pa.nulls(60))[0]) == set(read_ages(tmp_path, times, SCHEMA)[0]) == {np.inf}


def find_newest(*batches):
    return find_newest_time(merge_summaries(map(summarize_times, batches)))


def test_mistyped_years_do_not_become_the_newest_time():
    seconds = START + np.linspace(0, 180, 2000) * SECONDS_PER_DAY
    outliers = seconds[-1] + np.array([365, 366, 20 * 365]) * SECONDS_PER_DAY
    assert find_newest(outliers, seconds) == seconds[-1]
    # A weekend without transactions is no such gap.
    monday = seconds[-1:] + 3 * SECONDS_PER_DAY
    assert find_newest(seconds, monday, outliers) == monday[0]


def test_provisional_index_knows_the_newest_time_of_the_whole_table(tmp_path, monkeypatch):
    monkeypatch.setattr(cache_builder, "PROVISIONAL_CELL_COUNT", 7000)
    row_count = 10_000
    train = create_table(row_count, 0).append_column("booked_at", [START + 864 * np.arange(row_count)])
    train = train.set_column(4, "fraud", [(np.arange(row_count) % 10 == 0).astype(np.int8)])
    bank_directory = write_bank(tmp_path / "bank")
    pa.parquet.write_table(train, bank_directory / "train.parquet", row_group_size=100)
    cache = open_first_index(bank_directory, TIMED_SCHEMA, tmp_path / "cache").train
    records = cache.read_records(row_count)
    assert not cache.is_complete
    np.testing.assert_allclose(records["age_days"], (row_count - 1 - records["numeric"][:, 1]) / 100, 1e-6)


def test_milliseconds_are_refused(tmp_path):
    with pytest.raises(InputError, match="column 'booked_at', row 1: expected a time or seconds"):
        read_ages(tmp_path, pa.array([1000 * START] * 60))
    findings = check_bank(tmp_path / "bank", TIMED_SCHEMA)[0].findings
    assert [(finding.severity, finding.column) for finding in findings] == [("error", "booked_at")]


@pytest.mark.parametrize("first_day", [45_352, 20_240_301])
def test_day_numbers_are_refused(tmp_path, first_day):
    with pytest.raises(InputError, match=f"'booked_at': as seconds, the values from {first_day} to"):
        read_ages(tmp_path, first_day + np.arange(60) // 2)
    assert "less than a day" in check_bank(tmp_path / "bank", TIMED_SCHEMA)[0].findings[0].message
    assert read_ages(tmp_path, first_day + np.arange(60) * SECONDS_PER_DAY)[0].max() == 59
