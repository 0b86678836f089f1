"""Small consortia whose true fraud probabilities are known, and the ordinary changes of their tables."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fallowmere.data.schema import SCHEMA_FILE_NAME, Schema
from fallowmere.models.logistic import apply_sigmoid

Change: TypeAlias = Literal[
    "added_category",
    "added_number",
    "shifted_number",
    "grown_tables",
    "absent_bank",
    "wrong_trusted_column",
    "partial_trusted_labels",
    "wrong_training_labels",
]
Columns: TypeAlias = dict[str, NDArray[np.generic]]

SCHEMA = Schema(
    numeric=("amount", "tenure_days", "distance", "velocity"),
    categorical=("merchant", "card", "channel"),
    label="is_fraud",
    source="source",
    segment="channel",
    id="transaction_id",
)
# The first bank is the one that is absent, or whose extract is wrong.
WRONG_EXTRACTS = ("wrong_trusted_column", "partial_trusted_labels", "wrong_training_labels")
PROBABILITY = "probability"
_MERCHANT_COUNT, _CARD_COUNT, _DEVICE_COUNT, _CHANNEL_COUNT = 1500, 500, 6, 3
_TRUSTED_ROW_COUNT, _TEST_ROW_COUNT = 3000, 30_000
_GROWTH, _MISSED_SHARE, _FALSE_SHARE = 0.25, 0.12, 0.2
_STREAMS = {"train": 0, "validation": 1, "test": 2, "growth": 3}


@dataclass(frozen=True)
class Consortium:
    """Banks with `row_counts` training rows, about 2% of them frauds. Each has one pattern of its own."""

    seed: int
    row_counts: tuple[int, ...]

    @property
    def bank_ids(self) -> list[str]:
        """The names of the banks' directories."""
        return [f"bank-{index}" for index in range(len(self.row_counts))]

    def write_tables(self, directory: Path, change: Change | None = None) -> None:
        """Write the schema and all tables, as they are before any change or after `change`."""
        schema = msgspec.structs.replace(
            SCHEMA,
            numeric=SCHEMA.numeric + ("device_score",) * (change == "added_number"),
            categorical=SCHEMA.categorical + ("device",) * (change == "added_category"),
        )
        for index, bank_id in enumerate(self.bank_ids):
            (directory / bank_id).mkdir(parents=True)
            for name, columns in self._draw_tables(index, change).items():
                pq.write_table(pa.table(columns), directory / bank_id / f"{name}.parquet")
        (directory / SCHEMA_FILE_NAME).write_bytes(msgspec.json.encode(schema))

    def _draw_tables(self, bank_index: int, change: Change | None) -> dict[str, Columns]:
        row_count = self.row_counts[bank_index]
        train = self._draw_rows(bank_index, "train", row_count)
        if change in ("grown_tables", "absent_bank", *WRONG_EXTRACTS[1:]):
            added = self._draw_rows(bank_index, "growth", round(_GROWTH * row_count))
            train = {name: np.concatenate([values, added[name]]) for name, values in train.items()}
        trusted = self._draw_rows(bank_index, "validation", _TRUSTED_ROW_COUNT)
        tables = {"train": train, "validation": trusted}
        tables["test"] = self._draw_rows(bank_index, "test", _TEST_ROW_COUNT)
        match change if change == "shifted_number" or bank_index == 0 else None:
            case "shifted_number":
                for columns in tables.values():
                    columns["tenure_days"] = np.add(columns["tenure_days"], 1)
            case "wrong_trusted_column":
                name = SCHEMA.numeric[self.seed % len(SCHEMA.numeric)]
                trusted["is_fraud"] = trusted[name] <= np.quantile(trusted[name].astype(np.float64), 0.1)
            case "partial_trusted_labels":
                trusted["is_fraud"] = np.logical_and(trusted["is_fraud"], trusted["channel"] == 1)
            case "wrong_training_labels":
                train["is_fraud"] = train["amount"] <= np.quantile(train["amount"].astype(np.float64), 0.03)
        return tables

    def _draw_rows(self, bank_index: int, stream: str, row_count: int) -> Columns:
        shared, own = np.random.default_rng([self.seed, 0]), np.random.default_rng([self.seed, 1, bank_index])
        rng = np.random.default_rng([self.seed, 2, bank_index, _STREAMS[stream]])
        amount, tenure, distance, velocity, device_score = traits = rng.standard_normal((5, row_count))
        merchants = (_MERCHANT_COUNT * rng.random(row_count) ** 2).astype(np.int64)
        cards, devices, channels = (
            rng.integers(count, size=row_count) for count in (_CARD_COUNT, _DEVICE_COUNT, _CHANNEL_COUNT)
        )
        own_centers = own.uniform(-1, 1, (2, 1))
        has_own_pattern = (np.abs(traits[own.permutation(4)[:2]] - own_centers) < 0.3).all(axis=0)
        logits = -6.6 + 0.6 * amount - 0.5 * tenure + 0.4 * velocity + 0.5 * device_score
        logits += 2 * ((distance > 1) & (channels == 0)) + 3.5 * has_own_pattern
        logits += shared.normal(0, 1, _MERCHANT_COUNT)[merchants]
        logits += shared.normal(0, 0.5, _DEVICE_COUNT)[devices] + own.normal(0, 1.1, _CARD_COUNT)[cards]
        probabilities = apply_sigmoid(logits)
        labels = rng.random(row_count) < probabilities
        if stream in ("train", "growth"):
            draws = rng.random(row_count)
            labels = np.where(labels, draws > _MISSED_SHARE, draws < _FALSE_SHARE * probabilities.mean())
        return {
            "transaction_id": np.char.add(f"{stream}-{bank_index}-", np.arange(row_count).astype(str)),
            "amount": np.exp(4 + amount).round(2),
            "tenure_days": np.exp(6 + 0.7 * tenure).round(),
            "distance": np.exp(2 + distance).round(1),
            "velocity": velocity.round(2),
            "device_score": device_score.round(2),
            "merchant": merchants,
            "card": _CARD_COUNT * bank_index + cards,
            "device": devices,
            "channel": channels,
            "source": rng.integers(2, size=row_count),
            "is_fraud": labels,
            **({PROBABILITY: probabilities} if stream == "test" else {}),
        }
