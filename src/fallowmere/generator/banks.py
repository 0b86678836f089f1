"""Assembles a bank from the consortium's models and draws its rows."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION
from fallowmere.generator.drift import Drift, create_drift
from fallowmere.generator.extra_columns import draw_extra_columns
from fallowmere.generator.fraud import (
    FraudModel,
    compute_sigmoid,
    create_bank_model,
    create_consortium_model,
    solve_intercept,
)
from fallowmere.generator.noise import NoiseModel, create_bank_noise, create_consortium_noise
from fallowmere.generator.settings import (
    BANK_SIZE_RATIO,
    MAX_FRAUD_RATE,
    MIN_FRAUD_RATE,
    REGIMES,
    GeneratorSettings,
)
from fallowmere.generator.transactions import (
    SCHEMA,
    Customers,
    Indices,
    Market,
    Transactions,
    create_customers,
    create_market,
    draw_transactions,
    record_columns,
)

CHUNK_ROW_COUNT = 100_000
_PILOT_ROW_COUNT = 20_000
_SIZE_TAIL_INDEX = 0.7
_MIN_TEST_ROW_COUNT = 2_000
# A misconfigured bank's label is a flag that one of these columns is high, as it is in about 7% of the rows.
_FLAG_COLUMNS = ("amount", "declines_7d", "count_24h")
_FLAG_THRESHOLD = 1.5


@dataclass(frozen=True, slots=True)
class Chunk:
    """Rows before their conversion to columns. `labels` is recorded, and `is_fraud` is the truth."""

    transactions: Transactions
    is_missing: NDArray[np.bool_]
    is_fraud: NDArray[np.bool_]
    labels: NDArray[np.bool_]
    sources: Indices | None

    def take_rows(self, indices: Indices) -> "Chunk":
        """Return the rows at `indices`."""
        return Chunk(
            self.transactions.take_rows(indices),
            self.is_missing[:, indices],
            self.is_fraud[indices],
            self.labels[indices],
            None if self.sources is None else self.sources[indices],
        )


@dataclass(frozen=True, slots=True)
class Bank:
    """The distribution of one bank's transactions and labels.

    Attributes:
        flag_trait: If set, the recorded label is a threshold on this trait, whatever the true label is.
    """

    market: Market
    customers: Customers
    fraud_model: FraudModel
    noise_model: NoiseModel
    fraud_rate: float
    has_extra_columns: bool
    flag_trait: int | None = None


@dataclass(frozen=True, slots=True)
class TableGenerator:
    """Draws one table of a bank, once. Only a table that `is_noisy` has sources and label errors."""

    bank: Bank
    rng: np.random.Generator
    row_count: int
    is_noisy: bool = False

    def draw_chunks(self) -> Iterator[Chunk]:
        """Yield the table's rows in chunks."""
        bank, rng = self.bank, self.rng
        for start in range(0, self.row_count, CHUNK_ROW_COUNT):
            count = min(CHUNK_ROW_COUNT, self.row_count - start)
            transactions = draw_transactions(rng, bank.market, bank.customers, count)
            is_fraud = rng.random(count) < compute_sigmoid(bank.fraud_model.compute_logits(transactions))
            is_missing = rng.random(transactions.traits.shape) < bank.customers.null_rates[:, None]
            sources, labels = (
                bank.noise_model.draw_labels(rng, transactions, is_fraud)
                if self.is_noisy
                else (None, is_fraud)
            )
            if bank.flag_trait is not None:
                labels = transactions.traits[bank.flag_trait] > _FLAG_THRESHOLD
            yield Chunk(transactions, is_missing, is_fraud, labels, sources)

    def record_chunk(self, chunk: Chunk) -> pa.Table:
        """Return the columns that the bank stores for `chunk`."""
        columns = record_columns(self.bank.market, chunk.transactions, chunk.is_missing)
        if self.bank.has_extra_columns:
            # Spawning does not advance `rng`, so the other columns equal those of the typical regime.
            columns |= draw_extra_columns(self.rng.spawn(1)[0], columns)
        if chunk.sources is not None:
            columns[SCHEMA.source] = pa.array(self.bank.noise_model.source_names).take(chunk.sources)
        return pa.table(columns | {SCHEMA.label: chunk.labels.astype(np.int8)})


def draw_bank_sizes(settings: GeneratorSettings) -> list[int]:
    """Return the training row counts: quantiles of a truncated Pareto distribution, in random order."""
    quantiles = np.linspace(0, 1, settings.bank_count)
    ratios = (1 - quantiles * (1 - BANK_SIZE_RATIO**-_SIZE_TAIL_INDEX)) ** (-1 / _SIZE_TAIL_INDEX)
    return [
        round(settings.min_rows * ratio) for ratio in np.random.default_rng(settings.seed).permutation(ratios)
    ]


def create_table_generators(settings: GeneratorSettings, index: int) -> dict[str, TableGenerator]:
    """Return the generator of each table of bank `index`, by table name."""
    regime = REGIMES[settings.regime]
    bank_rng, validation_rng, test_rng, train_rng = np.random.default_rng([settings.seed, 2, index]).spawn(4)
    bank = create_bank(bank_rng, settings)
    test_bank = _apply_drift(bank_rng, bank, _create_consortium(settings)[-1]) if regime.has_drift else bank
    if regime.is_misconfigured(index):
        bank = replace(bank, flag_trait=SCHEMA.numeric.index(bank_rng.choice(_FLAG_COLUMNS)))
    test_row_count = max(_MIN_TEST_ROW_COUNT, math.ceil(settings.test_frauds / bank.fraud_rate))
    return {
        TRAIN: TableGenerator(bank, train_rng, draw_bank_sizes(settings)[index], is_noisy=True),
        VALIDATION: TableGenerator(bank, validation_rng, settings.trusted_rows),
        TEST: TableGenerator(test_bank, test_rng, test_row_count),
    }


def create_bank(rng: np.random.Generator, settings: GeneratorSettings) -> Bank:
    """Draw one bank of the consortium that `settings` describes."""
    market, consortium_model, consortium_noise, _ = _create_consortium(settings)
    regime = REGIMES[settings.regime]
    customers = create_customers(rng, market)
    fraud_rate = MIN_FRAUD_RATE * (MAX_FRAUD_RATE / MIN_FRAUD_RATE) ** rng.random()
    pilot = draw_transactions(rng, market, customers, _PILOT_ROW_COUNT)
    model = create_bank_model(rng, consortium_model, regime, customers.region)
    model = replace(model, intercept=solve_intercept(model.compute_logits(pilot), fraud_rate))
    noise = create_bank_noise(rng, consortium_noise, regime, fraud_rate, pilot)
    return Bank(market, customers, model, noise, fraud_rate, regime.has_extra_columns)


def _apply_drift(rng: np.random.Generator, bank: Bank, drift: Drift) -> Bank:
    """Return `bank` in the test period, with the same fraud rate."""
    customers = drift.shift_customers(bank.customers)
    model = replace(drift.shift_model(bank.fraud_model), intercept=0.0)
    pilot = draw_transactions(rng, bank.market, customers, _PILOT_ROW_COUNT)
    model = replace(model, intercept=solve_intercept(model.compute_logits(pilot), bank.fraud_rate))
    return replace(bank, customers=customers, fraud_model=model)


@lru_cache(maxsize=1)
def _create_consortium(settings: GeneratorSettings) -> tuple[Market, FraudModel, NoiseModel, Drift]:
    rng = np.random.default_rng([settings.seed, 1])
    market, model = create_market(rng), create_consortium_model(rng)
    return market, model, create_consortium_noise(rng, REGIMES[settings.regime]), create_drift(rng, model)
