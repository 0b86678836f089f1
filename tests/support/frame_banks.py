"""Consortia whose tables a test builds column by column."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.schema import Schema

BANK_IDS = ("bank-0", "bank-1", "bank-2")


def write_banks(directory, create_columns, row_counts, seed=0, **schema_fields):
    """Write the tables `create_columns(rng, table_name, row_count)`, which need `label` and the features."""
    rng = np.random.default_rng(seed)
    fields = {"numeric": (), "categorical": (), "label": "label", "source": "source", "segment": "channel"}
    directory.mkdir()
    (directory / "schema.json").write_bytes(msgspec.json.encode(Schema(**fields | schema_fields)))
    for bank_id in BANK_IDS:
        (directory / bank_id).mkdir()
        for name, row_count in zip(("train", "validation", "test"), row_counts, strict=True):
            columns = create_columns(rng, name, row_count)
            constants = dict.fromkeys(("source", "channel"), np.zeros(len(columns["label"]), int))
            pq.write_table(pa.table(constants | columns), directory / bank_id / f"{name}.parquet")
    return directory


def read_test_column(directory, name, bank_id="bank-0"):
    """Return one column of a bank's test table."""
    return pq.read_table(directory / bank_id / "test.parquet")[name].to_numpy()
