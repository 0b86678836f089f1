"""Trains the bilevel network, and returns the rows and posterior labels that shared trees start from."""

import pickle
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec
import numpy as np

from benchmarks.learning.parallel import map_banks
from benchmarks.learning.runs import create_run, create_simulator, iterate_checkpoints
from benchmarks.learning.storage import Dataset
from fallowmere.data.layout import TEST, require_table
from fallowmere.data.reader import encode_batch
from fallowmere.data.rows import Records, Rows
from fallowmere.data.tables import read_batches
from fallowmere.files import write_atomically
from fallowmere.models.fraud.encoded_rows import EncodedRows
from fallowmere.models.fraud.fit import create_unlabelled_problem
from fallowmere.models.fraud.problem import FraudProblem
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT
from fallowmere.training.blobs import SharedModel
from fallowmere.training.simulator import Simulator

# The most fraud labels and other noisy rows in a bank's sample.
ROW_LIMITS = (16_000, 100_000)


@dataclass(frozen=True)
class Features:
    """Scaled numbers with NaN for null, vocabulary ids, and the hashes of the same categories."""

    numbers: np.ndarray
    ids: np.ndarray
    hashes: np.ndarray


@dataclass(frozen=True)
class BankInputs:
    """One bank's noisy rows and then its trusted rows, with the arrays of `TrainingRows`."""

    train: Features
    targets: np.ndarray
    miss_rates: np.ndarray
    weights: np.ndarray
    test: Features


@dataclass(frozen=True)
class TreeInputs:
    """The banks by id, and the result of the network."""

    banks: dict[str, BankInputs]
    network_scores: dict[str, bytes]
    network_bytes: int


@dataclass(frozen=True)
class _RecordingProblem(FraudProblem):
    """Keeps the final fit of the private parameters, which `personalize` discards."""

    fits: list = field(default_factory=list)

    def fit_final(self, point, context, rng):
        sample, rows, fit = super().fit_final(point, context, rng)
        self.fits.append((point, context, sample, fit))
        return sample, rows, fit

    def compute_posteriors(self, rows: Rows) -> np.ndarray:
        """Return the probability that each noisy row is a fraud, given its features, label and source."""
        [(point, context, sample, fit)] = self.fits
        outputs = EncodedRows(self.network, rows, context.tables).run_forward(point, slice(None), fit.center)
        problem = create_unlabelled_problem(sample, rows, outputs.logits, outputs.features, point)
        positions = np.searchsorted(sample.sources, rows.source % MAX_SOURCE_COUNT)
        outcomes = (rows.label > 0) * (1 + positions).clip(max=len(sample.sources))
        indicators = (np.arange(1 + len(sample.sources))[:, None] == outcomes).astype(np.float32)
        problem = replace(problem, observations=replace(problem.observations, indicators=indicators))
        return problem.evaluate(fit.own.parameters).fraud_probabilities


def _create_features(records: Records, rows: Rows) -> Features:
    numbers, is_null = np.hsplit(rows.numeric, 2)
    return Features(np.where(is_null > 0, np.nan, numbers), rows.categorical, records["categorical"].copy())


def _prepare_bank(simulator: Simulator, dataset: Dataset, model: SharedModel, bank_id: str) -> BankInputs:
    bank, rng = simulator.clients[bank_id].open_bank(model.scaling), np.random.default_rng(0)
    train, schema = bank.train, simulator.schema
    problem = _RecordingProblem(**vars(simulator.learner.model.create_problem(bank)))
    simulator.learner.algorithm.personalize(model.parameters, {}, problem, rng)
    counts = np.minimum(ROW_LIMITS, [train.cache.count_records(label).sum() for label in (1, 0)])
    noisy = train.cache.sample_classes(rng, *counts)
    weights = np.repeat([train.positive_count, train.negative_count] / counts.clip(1), counts)
    posteriors, labels = problem.compute_posteriors(train.transform_records(noisy)), noisy["label"]
    miss_rate = weights @ (posteriors * (1 - labels)) / (weights @ posteriors + 1)
    trusted = bank.trusted.cache.read_records(sum(ROW_LIMITS))
    records = np.concatenate([noisy, trusted])
    batches = read_batches(require_table(dataset.directory / bank_id, TEST), schema.feature_columns)
    test = np.concatenate([encode_batch(batch, schema) for batch in batches])
    return BankInputs(
        _create_features(records, train.transform_records(records)),
        np.concatenate([posteriors * labels, trusted["label"]], dtype=np.float32),
        np.pad(miss_rate * (1 - labels), (0, len(trusted))).astype(np.float32),
        np.pad(weights, (0, len(trusted)), constant_values=1).astype(np.float32),
        _create_features(test, train.transform_records(test)),
    )


def load_tree_inputs(dataset: Dataset, worker_count: int) -> TreeInputs:
    """Return the inputs after a default run on `dataset`, from its cache directory if they are there."""
    path = dataset.cache_directory / "tree-inputs.pickle"
    if not path.exists():
        run = msgspec.structs.replace(create_run(dataset), evaluated_rounds=(0,))
        simulator = create_simulator(run)
        *_, final = iterate_checkpoints(run, simulator, worker_count)
        prepare_bank = partial(_prepare_bank, simulator, dataset, simulator.get_model())
        banks = map_banks(prepare_bank, simulator.bank_ids, worker_count)
        write_atomically(path, pickle.dumps(TreeInputs(banks, final.scores, final.busiest_bytes)))
    return pickle.loads(path.read_bytes())
