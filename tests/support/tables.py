"""Small tables in the public data layout that do not come from the generator."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.formats.tables import read_batches
from fallowmere.data.reader import encode_batch
from fallowmere.data.schema import Schema

SCHEMA = Schema(
    numeric=("amount", "row_id"),
    categorical=("merchant", "card type"),
    label="fraud",
    source="origin",
    segment="card type",
)
COLUMN_NAMES = [*SCHEMA.feature_columns, SCHEMA.label, SCHEMA.source]


def create_table(row_count=60, fraud_count=6, seed=0):
    """Return a training table whose first `fraud_count` rows are fraud. `row_id` is the row's index."""
    rng = np.random.default_rng(seed)
    indices = np.arange(row_count)
    return pa.table(
        {
            "amount": pa.array(rng.lognormal(3, 1, row_count).round(2), mask=indices % 7 == 3),
            "row_id": indices,
            "merchant": pa.array(rng.integers(10**11, 10**11 + 20, row_count), mask=indices % 11 == 5),
            "card type": pa.array(rng.choice(["debit", "crédit", "NA"], row_count), pa.string()),
            "fraud": (indices < fraud_count).astype(np.int8),
            "origin": pa.array(rng.choice(["review", "chargeback"], row_count), pa.string()),
        }
    )


def replace_column(table, name, values):
    """Return `table` with other values in the column `name`."""
    return table.set_column(table.column_names.index(name), name, [values])


def write_bank(bank_directory, train=None, validation=None, test=None):
    """Write a bank's tables, and the schema next to its directory."""
    bank_directory.mkdir(parents=True, exist_ok=True)
    (bank_directory.parent / "schema.json").write_bytes(msgspec.json.encode(SCHEMA))
    tables = {
        "train": create_table() if train is None else train,
        "validation": (create_table(seed=1) if validation is None else validation).drop_columns("origin"),
        "test": test,
    }
    for name, table in tables.items():
        if table is not None:
            pq.write_table(table, bank_directory / f"{name}.parquet")
    return bank_directory


def read_records(path):
    """Return all rows of a training table as records."""
    return np.concatenate([encode_batch(batch, SCHEMA) for batch in read_batches(path, COLUMN_NAMES)])
