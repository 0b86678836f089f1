"""A consortium in which each fraud has a known cause."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.schema import Schema

SCHEMA = Schema(
    numeric=("amount", "velocity", "account_age", "rare_flag", "noise_1", "noise_2"),
    categorical=("channel", "merchant", "country", "browser"),
    label="label",
    source="source",
    segment="channel",
    time="time",
)
DAY_COUNT = 20
# Each cause, and the columns that it consists of.
CAUSES = {
    "large amount": {"amount"},
    "merchant": {"merchant"},
    "null": {"account_age"},
    "present value": {"rare_flag"},
    "segment": {"channel"},
    "interaction": {"velocity", "country"},
}


def draw_table(rng, row_count):
    """Return the rows, and for each cause whether it alone applies to each row."""
    columns = {name: rng.standard_normal(row_count) for name in SCHEMA.numeric}
    columns["amount"] = np.exp(3 + columns["amount"]).round(2)
    columns["account_age"][rng.random(row_count) < 0.01] = np.nan
    columns["rare_flag"][rng.random(row_count) < 0.99] = np.nan
    columns |= {
        "channel": rng.choice(["shop", "web", "phone"], row_count, p=[0.6, 0.39, 0.01]),
        "merchant": rng.integers(200, size=row_count),
        "country": rng.choice(["de", "fr", "xx"], row_count, p=[0.5, 0.4, 0.1]),
        "browser": rng.integers(8, size=row_count),
    }
    causes = {
        "large amount": columns["amount"] > 200,
        "merchant": np.isin(columns["merchant"], (7, 13)),
        "null": np.isnan(columns["account_age"]),
        "present value": ~np.isnan(columns["rare_flag"]),
        "segment": columns["channel"] == "phone",
        "interaction": (columns["velocity"] > 1.3) & (columns["country"] == "xx"),
    }
    cause_counts = sum(causes.values())
    columns |= {
        "label": rng.random(row_count) < np.where(cause_counts > 0, 0.5, 0.002),
        "source": np.zeros(row_count, int),
        "time": 1.7e9 + rng.random(row_count) * DAY_COUNT * 86400,
    }
    return pa.table(columns), {name: mask & (cause_counts == 1) for name, mask in causes.items()}


def write_planted_consortium(directory, seed, bank_count=4):
    """Write banks with a training, a validation and a test table."""
    rng = np.random.default_rng(seed)
    directory.mkdir()
    (directory / "schema.json").write_bytes(msgspec.json.encode(SCHEMA))
    for index in range(bank_count):
        (directory / f"bank-{index}").mkdir()
        for name, row_count in {"train": 20_000, "validation": 4000, "test": 20_000}.items():
            pq.write_table(draw_table(rng, row_count)[0], directory / f"bank-{index}" / f"{name}.parquet")
    return directory
