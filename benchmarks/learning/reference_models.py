"""The models of the references: LightGBM and a PyTorch network. They share no code with the product's model.

Both are fitted to samples with any class ratio. That shifts a bank's logits by a constant, which
`Matrix.offsets` supplies, and leaves the bank's ranking unchanged.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, fields

import lightgbm
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel

from fallowmere.data.schema import Schema

MIN_CATEGORY_COUNT = 3
# Rarer values of a column share one code in trees and in embeddings, but have their own additive effect.
FREQUENT_CATEGORY_COUNT = 250
EMBEDDING_WIDTH, EFFECT_PRIOR_VARIANCE = 6, 0.2
KNOTS = torch.arange(-2.0, 2.5, 0.75)
# Fraud labels are oversampled up to about this share of a batch.
MIN_POSITIVE_SHARE = 0.12
SCORED_BATCH_SIZE = 20_000


@dataclass(frozen=True)
class Matrix:
    """Encoded rows of one or more banks.

    Attributes:
        numeric: Normal scores of the training quantiles, with NaN for null.
        categories: Each value's rank by frequency in the training rows.
        offsets: The log-odds of the label among the training rows of the row's bank.
    """

    numeric: np.ndarray
    categories: np.ndarray
    banks: np.ndarray
    offsets: np.ndarray
    labels: np.ndarray

    def take_rows(self, indices: np.ndarray | slice) -> "Matrix":
        """Return the rows at `indices`."""
        return Matrix(*(getattr(self, field.name)[indices] for field in fields(self)))

    def get_tree_inputs(self) -> np.ndarray:
        """Return the numeric columns, followed by the categorical ones."""
        return np.hstack([self.numeric, self.categories.clip(max=FREQUENT_CATEGORY_COUNT)], dtype=np.float32)


def encode_tables(
    schema: Schema, train_tables: Sequence[pa.Table], test_tables: Sequence[pa.Table]
) -> tuple[Matrix, Matrix]:
    """Return the training and the test rows. Both arguments have one table for each bank."""
    tables = [
        table.select([*schema.feature_columns, schema.label]) for table in (*train_tables, *test_tables)
    ]
    table, train_count = pa.concat_tables(tables), sum(map(len, train_tables))
    numeric = np.empty((len(table), len(schema.numeric)), np.float32)
    for index, name in enumerate(schema.numeric):
        values = table[name].to_numpy()
        sample = np.append(values[: train_count : 1 + train_count // 500_000], 0)
        scores = torch.linspace(-3.5, 3.5, 200)
        knots, groups = np.unique(np.nanquantile(sample, torch.special.ndtr(scores)), return_inverse=True)
        numeric[:, index] = np.interp(values, knots, np.bincount(groups, scores) / np.bincount(groups))
    categories = np.empty((len(table), len(schema.categorical)), np.int32)
    for index, name in enumerate(schema.categorical):
        values, counts = table[name][:train_count].value_counts().sort("descending", by="counts").flatten()
        vocabulary = values.filter(pc.greater_equal(counts, MIN_CATEGORY_COUNT))
        categories[:, index] = pc.index_in(table[name], vocabulary).fill_null(len(vocabulary))
    banks = np.repeat(np.arange(len(tables), dtype=np.int32) % len(train_tables), list(map(len, tables)))
    labels = table[schema.label].to_numpy().astype(np.float32)
    positives, negatives = (
        np.bincount(banks[:train_count], labels[:train_count] == label) + 0.5 for label in (1, 0)
    )
    matrix = Matrix(
        numeric, categories, banks, np.log(positives / negatives).astype(np.float32)[banks], labels
    )
    return matrix.take_rows(slice(train_count)), matrix.take_rows(slice(train_count, None))


def train_booster(
    train: Matrix, tree_count: int, weights: np.ndarray | None = None, **parameters: object
) -> lightgbm.Booster:
    """Return boosted trees, whose size grows with the number of nonzero labels."""
    leaf_count = int(np.clip(np.sqrt(np.count_nonzero(train.labels)) / 4, 6, 127))
    defaults = {
        "objective": "binary",
        "learning_rate": 0.1,
        "num_leaves": leaf_count,
        "lambda_l2": 20,
        "max_bin": 1023,
        "max_delta_step": 2,
        "feature_fraction": 0.7,
        "cat_smooth": 100,
        "cat_l2": 200,
        "force_col_wise": True,
        "num_threads": torch.get_num_threads(),
        "verbose": -1,
    }
    inputs = train.get_tree_inputs()
    data = lightgbm.Dataset(
        inputs,
        train.labels,
        weight=weights,
        init_score=None if "num_class" in parameters else train.offsets,
        categorical_feature=list(range(train.numeric.shape[1], inputs.shape[1])),
    )
    return lightgbm.train(defaults | parameters, data, tree_count)


def iterate_booster_logits(
    train: Matrix, test: Matrix, tree_counts: Sequence[int], weights: np.ndarray | None = None
) -> Iterator[np.ndarray]:
    """Yield LightGBM's logits of `test` with each of the ascending `tree_counts`."""
    booster, inputs, logits = train_booster(train, tree_counts[-1], weights), test.get_tree_inputs(), 0
    for start, end in zip((0, *tree_counts), tree_counts, strict=False):
        logits = logits + booster.predict(inputs, start, end - start, raw_score=True)
        yield logits


class Network(nn.Module):
    """A perceptron on piecewise-linear inputs and embeddings, plus an additive effect for each category."""

    def __init__(self, train: Matrix, width: int, has_bank_heads: bool) -> None:
        super().__init__()
        self.has_bank_heads = has_bank_heads
        numeric_count, category_counts = train.numeric.shape[1], train.categories.max(axis=0) + 2
        self.effect_starts = torch.tensor(category_counts.cumsum() - category_counts)
        self.embedding_starts = torch.arange(len(category_counts)) * (FREQUENT_CATEGORY_COUNT + 1)
        self.effects = nn.Parameter(torch.zeros(category_counts.sum()))
        self.embeddings = nn.Embedding(len(category_counts) * (FREQUENT_CATEGORY_COUNT + 1), EMBEDDING_WIDTH)
        nn.init.normal_(self.embeddings.weight, std=0.02)
        input_width = numeric_count * (len(KNOTS) + 2) + len(category_counts) * EMBEDDING_WIDTH
        self.encoder = nn.Sequential()
        for sizes in ((input_width, width), (width, width), (width, width // 2)):
            self.encoder.extend([nn.Linear(*sizes), nn.SiLU()])
        self.head = nn.Linear(width // 2 + numeric_count, 1)
        self.bank_heads = nn.Parameter(torch.zeros(train.banks.max() + 1, self.head.in_features))
        self.bank_intercepts = nn.Parameter(torch.zeros(train.banks.max() + 1))

    def forward(self, rows: Matrix) -> torch.Tensor:
        """Return the logits of `rows`."""
        numeric, categories, banks = map(torch.from_numpy, (rows.numeric, rows.categories, rows.banks))
        values = numeric.nan_to_num()
        segments = (values[:, None] - KNOTS[:, None]).clamp(0, 0.75) - (-KNOTS[:, None]).clamp(0, 0.75)
        embedded = self.embeddings(categories.clamp(max=FREQUENT_CATEGORY_COUNT) + self.embedding_starts)
        inputs = torch.cat([values, numeric.isnan().float(), segments.flatten(1), embedded.flatten(1)], 1)
        features = torch.cat([self.encoder(inputs), values], 1)
        logits = self.head(features)[:, 0] + self.effects[categories + self.effect_starts].sum(1)
        if self.has_bank_heads:
            logits = logits + 0.2 * (self.bank_heads.index_select(0, banks) * features).sum(1)
        return logits + self.bank_intercepts[banks] + torch.from_numpy(rows.offsets)

    def compute_penalty(self) -> torch.Tensor:
        """Return the negative log prior of the category effects and of the banks' deviations."""
        return (self.effects.square().sum() + self.bank_heads.square().sum()) / (2 * EFFECT_PRIOR_VARIANCE)


def iterate_network_logits(
    train: Matrix,
    test: Matrix,
    step_counts: Sequence[int],
    has_bank_heads: bool = False,
    weights: np.ndarray | None = None,
) -> Iterator[np.ndarray]:
    """Yield the logits of `test` under a moving average of the network, after each of `step_counts`."""
    torch.manual_seed(0)
    torch.set_flush_denormal(True)
    rng, row_count = np.random.default_rng(0), len(train.labels)
    width, batch_size = (192, 4096) if row_count > 1_500_000 else (96, 512)
    network = Network(train, width, has_bank_heads)
    decayed = [*network.encoder.parameters(), *network.embeddings.parameters(), *network.head.parameters()]
    weight_decay = min(30 / np.sqrt(1 + train.labels.sum()), 1)
    groups = [
        {"params": decayed, "weight_decay": weight_decay},
        {"params": network.parameters(recurse=False)},
    ]
    optimizer = torch.optim.AdamW(groups, lr=5e-3, weight_decay=0, fused=True)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0.1, step_counts[-1])
    average = AveragedModel(network, avg_fn=lambda old, new, count: old.lerp(new, 8 / (count + 8)))
    positives = np.flatnonzero(train.labels)
    extra_count = int(batch_size * max(MIN_POSITIVE_SHARE - train.labels.mean(), 0)) if len(positives) else 0
    positive_factor = 1 + extra_count * row_count / ((batch_size - extra_count) * max(len(positives), 1))
    nn.init.constant_(network.head.bias, np.log(positive_factor))
    for step in range(1, step_counts[-1] + 1):
        indices = rng.integers(row_count, size=batch_size)
        indices[:extra_count] = rng.choice(positives, extra_count)
        rows, row_weights = (
            train.take_rows(indices),
            None if weights is None else torch.tensor(weights[indices]),
        )
        loss = nn.functional.binary_cross_entropy_with_logits(
            network(rows), torch.from_numpy(rows.labels), row_weights
        )
        optimizer.zero_grad()
        (loss + network.compute_penalty() / row_count).backward()
        optimizer.step()
        schedule.step()
        if step % 10 == 0:
            average.update_parameters(network)
        if step in step_counts:
            starts = range(0, len(test.labels), SCORED_BATCH_SIZE)
            batches = (test.take_rows(slice(start, start + SCORED_BATCH_SIZE)) for start in starts)
            yield np.concatenate([average(batch).numpy(force=True) for batch in batches])
