"""The references that need no federation: each bank alone on its noisy labels, and pooled clean labels.

python -m benchmarks.learning.references real-typical-100 ulb-100

Each is the best of several models and stopping points on the test rows, which favors the reference.
"""

import itertools
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial

import click
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch

from benchmarks.learning.reference_models import (
    Matrix,
    encode_tables,
    iterate_booster_logits,
    iterate_network_logits,
    train_booster,
)
from benchmarks.learning.reporting import map_in_processes
from benchmarks.learning.scores import PackedScores, Scores, evaluate_scores, pack_scores, read_test_labels
from benchmarks.learning.storage import Dataset, load_or_compute, parse_dataset
from benchmarks.real_size.extracts import TRUE_LABEL, draw_extract
from fallowmere.concurrency import count_cores
from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION, list_banks
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.generator.banks import create_table_generators
from fallowmere.generator.truth import get_true_labels_path

USEFUL_GAP_SHARE = 0.8
# Positive and negative rows of each real-size bank.
ALONE_ROW_LIMITS, POOLED_ROW_LIMITS = (200_000, 500_000), (12_000, 60_000)
# Of smaller pooled tables, the legitimate rows are sampled down to about this many in all.
POOLED_NEGATIVE_COUNT = 4_000_000
ALONE_TREE_COUNTS, POOLED_TREE_COUNTS = (20, 60, 150, 300), (40, 120, 300, 700)
# Each bank alone uses the candidate that is best for this many banks with similar numbers of fraud labels.
SIZE_GROUP_BANK_COUNT = 30
MIN_TRUSTED_FRAUD_COUNT = 5
# The network has no feature selection, and is far behind LightGBM on wider tables.
MAX_NETWORK_COLUMN_COUNT = 200


class Reference(msgspec.Struct, frozen=True):
    """A reference's mean average precision and test scores, and what each of its models reaches."""

    average_precision: float
    scores: PackedScores
    by_model: dict[str, float]


class References(msgspec.Struct, frozen=True):
    """The references of a data set. `pooled` may have a head for each bank."""

    alone: Reference
    pooled: Reference
    pooled_global: Reference

    def compute_gap_share(self, average_precision: float) -> float:
        """Return the share of the gap from `alone` to `pooled` that `average_precision` closes."""
        start = self.alone.average_precision
        return (average_precision - start) / (self.pooled.average_precision - start)

    def compute_threshold(self, gap_share: float) -> float:
        """Invert `compute_gap_share`."""
        return (1 - gap_share) * self.alone.average_precision + gap_share * self.pooled.average_precision


# By model name and index of the stopping point.
Candidates = dict[tuple[str, int], np.ndarray]


def read_train_table(dataset: Dataset, use_true_labels: bool, bank_id: str) -> pa.Table:
    """Return a bank's training rows or, if they are too many, a uniform sample of each class."""
    bank_ids = list_banks(dataset.directory)
    if dataset.is_real_size:
        generator = create_table_generators(dataset.generator_settings, bank_ids.index(bank_id))[TRAIN]
        return draw_extract(
            generator, POOLED_ROW_LIMITS if use_true_labels else ALONE_ROW_LIMITS, use_true_labels
        )
    table = pq.read_table(dataset.directory / bank_id / f"{TRAIN}.parquet")
    if not use_true_labels:
        return table
    label_name = load_schema(dataset.directory / SCHEMA_FILE_NAME).label
    is_public = TRUE_LABEL in table.column_names
    labels = (
        table[TRUE_LABEL] if is_public else pq.read_table(get_true_labels_path(dataset.directory, bank_id))[0]
    )
    is_sampled = np.random.default_rng(0).permutation(len(table)) < POOLED_NEGATIVE_COUNT / len(bank_ids)
    table = table.drop_columns(label_name).append_column(label_name, labels)
    return table.filter(is_sampled | (labels.to_numpy() > 0))


def list_step_counts(train: Matrix) -> list[int]:
    """Return the network's stopping points, which grow with the number of fraud labels."""
    step_count = np.clip(18 * np.sqrt(train.labels.sum()), 300, 40_000)
    return [int(round(share * step_count, -1)) for share in (0.1, 0.25, 0.5, 1)]


def name_candidates(model_name: str, logits: Iterable[np.ndarray]) -> Candidates:
    """Return the `logits` of one model's stopping points as candidates."""
    return {(model_name, index): values.astype(np.float32) for index, values in enumerate(logits)}


def average_candidates(model_name: str, first: Candidates, second: Candidates) -> Candidates:
    """Return the mean logits of two models at each stopping point, or nothing if one model is missing."""
    return name_candidates(
        model_name, (sum(pair) / 2 for pair in zip(first.values(), second.values(), strict=False))
    )


def estimate_label_weights(train: Matrix, sources: np.ndarray) -> np.ndarray:
    """Weight each source's fraud labels by their mean score under a model of the trusted rows.

    The trusted rows follow the noisy rows, which have `sources`.
    """
    weights, trusted = np.ones(len(train.labels), np.float32), train.take_rows(slice(len(sources), None))
    positives = np.flatnonzero(train.labels[: len(sources)])
    if trusted.labels.sum() >= MIN_TRUSTED_FRAUD_COUNT and len(positives):
        offset = np.log(trusted.labels.mean())
        booster = train_booster(replace(trusted, offsets=np.full(len(trusted.labels), offset)), 200)
        logits = booster.predict(train.take_rows(positives).get_tree_inputs(), raw_score=True) + offset
        _, groups = np.unique(sources[positives], return_inverse=True)
        means = np.bincount(groups, 1 / (1 + np.exp(-logits))) / np.bincount(groups)
        weights[positives] = (means / means.max())[groups] ** 2
    return weights


def estimate_source_agreement(train: Matrix, sources: np.ndarray, test: Matrix) -> np.ndarray:
    """Return a term for the logits of `test` that is low where few of the sources report fraud.

    It is the logarithm of the harmonic mean over the sources of P(source | row, fraud label) / P(source).
    """
    positives = np.flatnonzero(train.labels[: len(sources)])
    _, classes, counts = np.unique(sources[positives], return_inverse=True, return_counts=True)
    if len(counts) < 2:
        return np.zeros(len(test.labels), np.float32)
    rows = replace(train.take_rows(positives), labels=classes)
    booster = train_booster(rows, 100, objective="multiclass", num_class=len(counts), num_leaves=16)
    ratios = booster.predict(test.get_tree_inputs()) * counts.sum() / counts
    return -np.log(np.mean(1 / ratios, axis=1)).astype(np.float32)


def score_bank_alone(dataset: Dataset, bank_id: str) -> tuple[int, Candidates]:
    """Return a bank's number of fraud labels, and the test logits of the models of its own rows."""
    torch.set_num_threads(1)
    schema, noisy = (
        load_schema(dataset.directory / SCHEMA_FILE_NAME),
        read_train_table(dataset, False, bank_id),
    )
    trusted, test_table = (
        pq.read_table(dataset.directory / bank_id / f"{name}.parquet") for name in (VALIDATION, TEST)
    )
    train, test = encode_tables(
        schema, [pa.concat_tables([noisy, trusted], promote_options="default")], [test_table]
    )
    sources = noisy[schema.source].combine_chunks().dictionary_encode().indices.to_numpy()
    weights = estimate_label_weights(train, sources)
    plain = name_candidates("LightGBM", iterate_booster_logits(train, test, ALONE_TREE_COUNTS))
    weighted = name_candidates(
        "weighted LightGBM", iterate_booster_logits(train, test, ALONE_TREE_COUNTS, weights)
    )
    candidates = plain | weighted
    if len(schema.feature_columns) <= MAX_NETWORK_COLUMN_COUNT:
        network = name_candidates(
            "weighted network", iterate_network_logits(train, test, list_step_counts(train), weights=weights)
        )
        candidates |= network | average_candidates("ensemble", weighted, network)
    agreement = estimate_source_agreement(train, sources, test)
    candidates |= {
        (f"{name} + agreement", index): logits + agreement for (name, index), logits in candidates.items()
    }
    return int(train.labels.sum()), candidates


def select_reference(
    labels: Scores, candidates: dict[str, Candidates], groups: Sequence[Sequence[str]]
) -> Reference:
    """Return the reference in which each of the `groups` of banks uses its best one of `candidates`."""
    keys, scores, sums = list(next(iter(candidates.values()))), {}, []
    for group in groups:
        options = [{bank_id: candidates[bank_id][key] for bank_id in group} for key in keys]
        group_labels = {bank_id: labels[bank_id] for bank_id in group}
        sums.append(
            [len(group) * evaluate_scores(group_labels, item).mean_average_precision for item in options]
        )
        scores |= options[np.argmax(sums[-1])]
    terms, names = np.array(sums) / len(labels), np.array([name for name, _ in keys])
    by_model = {name: float(terms[:, names == name].max(axis=1).sum()) for name, _ in keys}
    return Reference(float(terms.max(axis=1).sum()), pack_scores(scores), by_model)


def train_alone(dataset: Dataset) -> Reference:
    """Return the reference in which each evaluated bank has only its own noisy and trusted rows."""
    labels = read_test_labels(dataset)
    counts, candidates = zip(*map_in_processes(partial(score_bank_alone, dataset), labels), strict=True)
    bank_ids = np.array(list(labels))[np.argsort(counts)]
    groups = [
        group.tolist() for group in np.array_split(bank_ids, max(len(labels) // SIZE_GROUP_BANK_COUNT, 1))
    ]
    return select_reference(labels, dict(zip(labels, candidates, strict=True)), groups)


def train_pooled(dataset: Dataset) -> tuple[Reference, Reference]:
    """Return the references on the true labels of all banks: with any heads, and with a global head."""
    schema, labels = load_schema(dataset.directory / SCHEMA_FILE_NAME), read_test_labels(dataset)
    bank_ids = list_banks(dataset.directory)
    test_tables = [
        pq.read_table(dataset.directory / bank_id / f"{TEST}.parquet")[: len(labels.get(bank_id, ()))]
        for bank_id in bank_ids
    ]
    train, test = encode_tables(
        schema, map_in_processes(partial(read_train_table, dataset, True), bank_ids), test_tables
    )
    torch.set_num_threads(count_cores())
    trees, shared, private = {}, {}, {}
    if not dataset.is_real_size:
        trees = name_candidates("LightGBM", iterate_booster_logits(train, test, POOLED_TREE_COUNTS))
    if len(schema.feature_columns) <= MAX_NETWORK_COLUMN_COUNT:
        shared, private = (
            name_candidates(
                name, iterate_network_logits(train, test, list_step_counts(train), has_bank_heads)
            )
            for name, has_bank_heads in (("network", False), ("network, bank heads", True))
        )
    global_candidates = trees | shared | average_candidates("ensemble", trees, shared)
    all_candidates = global_candidates | private | average_candidates("ensemble, bank heads", trees, private)
    bounds = itertools.pairwise(itertools.accumulate(map(len, labels.values()), initial=0))
    rows = {bank_id: slice(*pair) for bank_id, pair in zip(labels, bounds, strict=True)}

    def select_best(candidates: Candidates) -> Reference:
        by_bank = {name: {key: logits[rows[name]] for key, logits in candidates.items()} for name in labels}
        return select_reference(labels, by_bank, [list(labels)])

    return select_best(all_candidates), select_best(global_candidates)


def measure_pooled(dataset: Dataset) -> tuple[Reference, Reference]:
    """Return the result of `train_pooled`, from disk if it has been measured."""
    return load_or_compute("pooled", dataset, tuple[Reference, Reference], partial(train_pooled, dataset))


def measure_references(dataset: Dataset) -> References:
    """Return the references of `dataset`, from disk if they have been measured. It uses all cores."""
    dataset.generate()
    pooled = measure_pooled(dataset)
    return References(load_or_compute("alone", dataset, Reference, partial(train_alone, dataset)), *pooled)


@click.command()
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
def main(datasets: Sequence[Dataset]) -> None:
    """Print the mean average precision of the references of DATASETS, and of each of their models."""
    for dataset in datasets:
        references = measure_references(dataset)
        print(f"{dataset.name}: useful from {references.compute_threshold(USEFUL_GAP_SHARE):.4f}")
        for name, reference in msgspec.structs.asdict(references).items():
            models = "; ".join(f"{model} {value:.4f}" for model, value in reference.by_model.items())
            print(f"  {name} {reference.average_precision:.4f} ({models})", flush=True)


if __name__ == "__main__":
    main()
