"""Assembles a bank from the consortium's models and draws its rows."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fallowmere.data.generator.fraud import (
    FraudModel,
    compute_sigmoid,
    create_bank_model,
    create_consortium_model,
    solve_intercept,
)
from fallowmere.data.generator.noise import SOURCES, NoiseModel, create_bank_noise, create_consortium_noise
from fallowmere.data.generator.settings import (
    BANK_SIZE_RATIO,
    MAX_FRAUD_RATE,
    MIN_FRAUD_RATE,
    REGIMES,
    GeneratorSettings,
)
from fallowmere.data.generator.transactions import (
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
    """The distribution of one bank's transactions and labels."""

    market: Market
    customers: Customers
    fraud_model: FraudModel
    noise_model: NoiseModel
    fraud_rate: float

    def draw_chunks(self, rng: np.random.Generator, row_count: int, is_noisy: bool) -> Iterator[Chunk]:
        """Yield `row_count` rows in chunks, with sources and label noise if `is_noisy`."""
        for start in range(0, row_count, CHUNK_ROW_COUNT):
            count = min(CHUNK_ROW_COUNT, row_count - start)
            transactions = draw_transactions(rng, self.market, self.customers, count)
            is_fraud = rng.random(count) < compute_sigmoid(self.fraud_model.compute_logits(transactions))
            is_missing = rng.random(transactions.traits.shape) < self.customers.null_rates[:, None]
            sources, labels = (
                self.noise_model.draw_labels(rng, transactions, is_fraud) if is_noisy else (None, is_fraud)
            )
            yield Chunk(transactions, is_missing, is_fraud, labels, sources)

    def record_table(self, chunk: Chunk) -> pa.Table:
        """Return the columns that the bank stores for `chunk`."""
        columns = record_columns(self.market, chunk.transactions, chunk.is_missing)
        if chunk.sources is not None:
            columns[SCHEMA.source] = pa.array(SOURCES).take(chunk.sources)
        return pa.table(columns | {SCHEMA.label: chunk.labels.astype(np.int8)})


def draw_bank_sizes(settings: GeneratorSettings) -> list[int]:
    """Return the training row counts: quantiles of a truncated Pareto distribution, in random order."""
    quantiles = np.linspace(0, 1, settings.bank_count)
    ratios = (1 - quantiles * (1 - BANK_SIZE_RATIO**-_SIZE_TAIL_INDEX)) ** (-1 / _SIZE_TAIL_INDEX)
    return [
        round(settings.min_rows * ratio) for ratio in np.random.default_rng(settings.seed).permutation(ratios)
    ]


def create_bank(rng: np.random.Generator, settings: GeneratorSettings) -> Bank:
    """Draw one bank of the consortium that `settings` describes."""
    market, consortium_model, consortium_noise = _create_consortium(settings)
    regime = REGIMES[settings.regime]
    customers = create_customers(rng, market)
    fraud_rate = MIN_FRAUD_RATE * (MAX_FRAUD_RATE / MIN_FRAUD_RATE) ** rng.random()
    pilot = draw_transactions(rng, market, customers, _PILOT_ROW_COUNT)
    model = create_bank_model(rng, consortium_model, regime, customers.region)
    model = replace(model, intercept=solve_intercept(model.compute_logits(pilot), fraud_rate))
    noise = create_bank_noise(rng, consortium_noise, regime, fraud_rate, pilot)
    return Bank(market, customers, model, noise, fraud_rate)


@lru_cache(maxsize=1)
def _create_consortium(settings: GeneratorSettings) -> tuple[Market, FraudModel, NoiseModel]:
    rng = np.random.default_rng([settings.seed, 1])
    return (
        create_market(rng),
        create_consortium_model(rng),
        create_consortium_noise(rng, REGIMES[settings.regime]),
    )
