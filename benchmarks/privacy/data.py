"""Generated banks with a card column, and the ground truth against which the attacks are scored."""

import json
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.files.layout import list_banks
from fallowmere.data.rows import hash_category
from fallowmere.data.schema import Schema
from fallowmere.generator import GeneratorSettings, generate_data

MERCHANT_COLUMN, CARD_COLUMN = "merchant_id", "card_id"
ROWS_PER_CARD = 10
# These training rows are withheld from the bank. They are the non-members of membership inference, and
# the attacker's knowledge of what is frequent at that bank.
WITHHELD_SHARE = 0.2
WITHHELD_FILE_NAME = "withheld.parquet"
# Of a larger bank, only this many fraud and legitimate rows are stored, with the counts of the whole table.
EXTRACT_ROW_LIMITS = (60_000, 100_000)


def generate_banks(directory: Path, settings: GeneratorSettings) -> None:
    """Fill `directory` with banks whose cards occur at no other bank and say nothing about the label."""
    if settings.min_rows > sum(EXTRACT_ROW_LIMITS):
        _generate_extracts(directory, settings)
    else:
        generate_data(directory, settings)
    for index, bank in enumerate(list_banks(directory)):
        rng = np.random.default_rng([settings.seed, index])
        card_count = pq.read_metadata(directory / bank / "train.parquet").num_rows // ROWS_PER_CARD
        for path in sorted((directory / bank).glob("*.parquet")):
            table = pq.read_table(path)
            cards = (400_000 + index) * 10**10 + rng.integers(card_count, size=len(table))
            table = table.append_column(CARD_COLUMN, pa.array(cards).cast(pa.string()))
            if path.stem == "train":
                is_withheld = rng.random(len(table)) < WITHHELD_SHARE
                pq.write_table(table.filter(is_withheld), path.with_name(WITHHELD_FILE_NAME))
                table = table.filter(~is_withheld)
            pq.write_table(table, path, compression="zstd")
    schema = json.loads((directory / "schema.json").read_text())
    schema["categorical"].append(CARD_COLUMN)
    (directory / "schema.json").write_text(json.dumps(schema))


def _generate_extracts(directory: Path, settings: GeneratorSettings) -> None:
    # Release 8a9433c, on which the rest of this module runs too, cannot import this.
    from benchmarks.real_size.extracts import write_extract
    from fallowmere.generator.writer import get_schema

    for index in range(settings.bank_count):
        write_extract(directory, settings, (index, EXTRACT_ROW_LIMITS))
    (directory / "schema.json").write_bytes(msgspec.json.encode(get_schema(settings)))


@dataclass(frozen=True)
class Tally:
    """Sums by key. `keys` is ascending, and `sums` has one entry or row for each."""

    keys: np.ndarray
    sums: np.ndarray

    @classmethod
    def from_entries(cls, keys: np.ndarray, values: np.ndarray | None = None) -> "Tally":
        """Sum `values`, by default ones, by `keys`."""
        values = np.ones(len(keys), np.float32) if values is None else values
        distinct_keys, inverse = np.unique(keys, return_inverse=True)
        sums = np.zeros((len(distinct_keys), *values.shape[1:]), np.float32)
        np.add.at(sums, inverse, values)
        return cls(distinct_keys, sums)

    @classmethod
    def from_tallies(cls, tallies: list["Tally"]) -> "Tally":
        """Return the sum of `tallies`."""
        return cls.from_entries(
            np.concatenate([tally.keys for tally in tallies]),
            np.concatenate([tally.sums for tally in tallies]),
        )

    def get_sums(self, keys: np.ndarray) -> np.ndarray:
        """Return the sums of `keys`, with zeros for those that are absent."""
        sums = np.zeros((len(keys), *self.sums.shape[1:]), np.float32)
        if len(self.keys):
            positions = np.searchsorted(self.keys, keys).clip(max=len(self.keys) - 1)
            is_present = self.keys[positions] == keys
            sums[is_present] = self.sums[positions[is_present]]
        return sums

    def get_largest_keys(self, count: int) -> np.ndarray:
        """Return the `count` keys with the largest scalar sums, largest first."""
        return self.keys[np.argsort(-self.sums, kind="stable")[:count]]


@dataclass(frozen=True)
class BankTruth:
    """What one bank holds. A value is named by its public hash.

    Attributes:
        held_values: By column, the distinct values in the training and validation rows.
        fraud_values: The values that have a fraud label in those rows.
        withheld_counts: The frequency of each value in the withheld rows.
    """

    held_values: dict[str, np.ndarray]
    fraud_values: np.ndarray
    withheld_counts: Tally
    fraud_count: int
    trusted_fraud_count: int
    fraud_rate: float


def read_truth(bank_directory: Path, schema: Schema) -> BankTruth:
    """Return the truth about a bank that `generate_banks` wrote."""
    train, validation, withheld = (
        _read_hashes(bank_directory / name, schema)
        for name in ("train.parquet", "validation.parquet", WITHHELD_FILE_NAME)
    )
    hashes, is_fraud = (np.concatenate(parts) for parts in zip(train, validation, strict=True))
    metadata = pq.read_metadata(bank_directory / "train.parquet").metadata
    stored_counts = json.loads(metadata.get(b"fallowmere.class_row_counts", "null"))
    fraud_count, legitimate_count = stored_counts or (int(train[1].sum()), int((~train[1]).sum()))
    return BankTruth(
        held_values={name: np.unique(hashes[:, index]) for index, name in enumerate(schema.categorical)},
        fraud_values=np.unique(hashes[is_fraud]),
        withheld_counts=Tally.from_entries(withheld[0].ravel()),
        fraud_count=fraud_count,
        trusted_fraud_count=int(validation[1].sum()),
        fraud_rate=fraud_count / (fraud_count + legitimate_count),
    )


def _read_hashes(path: Path, schema: Schema) -> tuple[np.ndarray, np.ndarray]:
    """Return the [row_count, column_count] category hashes of a table, and whether each row is a fraud."""
    table = pq.read_table(path, columns=[*schema.categorical, schema.label])
    columns = []
    for index, name in enumerate(schema.categorical):
        column = table[name].combine_chunks().cast(pa.string()).fill_null("").dictionary_encode()
        hashes = np.array([hash_category(value, index) for value in column.dictionary.to_pylist()], np.uint32)
        columns.append(hashes[column.indices.to_numpy()])
    return np.column_stack(columns), table[schema.label].to_numpy() > 0
