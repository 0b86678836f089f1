"""What the model has learned about one bank's labels: the weight of each source, and likely mistakes."""

import heapq
from collections import defaultdict
from functools import partial
from operator import itemgetter

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default import FallowmereOptions
from fallowmere.bilevel.problem import ENTITY_BINS, OFFSET_MEANS, SOURCE_WEIGHTS, WEIGHTING, Arrays, Vector
from fallowmere.bilevel.registry import parse_options
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.files.layout import TRAIN
from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.files.watcher import read_complete_table, watch_bank_table
from fallowmere.data.formats.columns import encode_categories
from fallowmere.data.formats.tables import Batch, read_batches
from fallowmere.data.reader import encode_batch, split_records
from fallowmere.data.rows import Records
from fallowmere.errors import InputError
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT, compute_source_rates
from fallowmere.models.model import Model
from fallowmere.models.stratified import MAX_CALIBRATION_ROWS
from fallowmere.serving.error_bounds import compute_error_bounds, estimate_error_rates
from fallowmere.serving.label_noise import BIN_SCORES, Floats, count_scores, find_bins, fit_label_noise
from fallowmere.serving.local_bank import LocalBank
from fallowmere.serving.parallel import map_batches
from fallowmere.serving.progress import track_batches
from fallowmere.serving.score_calibration import fit_score_calibration
from fallowmere.serving.scorer import prepare_scorer
from fallowmere.training.blobs import SharedModel
from fallowmere.training.job import restore_model

WEIGHT_SAMPLE_SIZE = 20_000
_CANDIDATE_DTYPE = np.dtype([("probability", float), ("score", float), ("path", object), ("row", int)])
# The records, the distinct sources, and each row's index among those.
_EncodedBatch = tuple[Records, list[str], NDArray[np.int32]]


class SourceWeight(msgspec.Struct, frozen=True):
    """The training rows of one source and one label.

    Attributes:
        weight: Their mean weight in training, where the bank's rows with this label average 1. None if the
            model learns no weights, or if the source is too rare to be in the sample.
        error_rate: The estimated share of them whose label is wrong. None if the evidence does not
            determine it.
        min_error_rate, max_error_rate: A 95% confidence interval of that share. It starts at 0 for legitimate
            labels.
    """

    source: str
    label: int
    row_count: int
    weight: float | None
    error_rate: float | None
    min_error_rate: float
    max_error_rate: float


class SuspectLabel(msgspec.Struct, frozen=True):
    """A training row whose label the model contradicts. `row` counts from 1, as in `check-data`.

    Attributes:
        fraud_probability: The model's score, which reads only the features.
        error_probability: The probability that the label is wrong, given that score and the source. None if
            the source's `error_rate` is.
    """

    path: str
    row: int
    source: str
    label: int
    fraud_probability: float
    error_probability: float | None


class Explanation(msgspec.Struct, frozen=True):
    """The sources by label and error rate, and the suspects of each label, most suspect first."""

    bank: str
    round: int
    sources: list[SourceWeight]
    suspects: list[SuspectLabel]


def explain_labels(model: SharedModel, bank: LocalBank, suspect_count: int) -> Explanation:
    """Score all training rows of `bank` in bounded memory, and keep `suspect_count` of each label.

    A training table that is being written is read once it is complete.
    """
    # `open_data` waits for the table, so another wait is needed only if it changes.
    watcher = watch_bank_table(bank.data_directory, TRAIN, is_presumed_complete=True)
    parameters, data = bank.personalize_model(model), bank.open_data(model)
    return read_complete_table(watcher, partial(_explain_table, model, bank, parameters, data, suspect_count))


def _explain_table(
    model: SharedModel,
    bank: LocalBank,
    parameters: Arrays,
    data: BankData,
    suspect_count: int,
    table: TableSnapshot,
) -> Explanation:
    schema = model.header.schema
    architecture = restore_model(model.header.settings, schema, model.header.dimensions)
    scaling = model.scaling.restore_null_codes(parameters)
    # A row's own label is part of these statistics, and would confirm itself.
    parameters = {name: block for name, block in parameters.items() if name != ENTITY_BINS}
    trusted = data.trusted.read(MAX_CALIBRATION_ROWS)
    score_rows = prepare_scorer(architecture, parameters)
    trusted_scores = score_rows(trusted)
    calibration = fit_score_calibration(trusted_scores, trusted.segment, trusted.label)
    groups: defaultdict[str, list[_Group]] = defaultdict(
        lambda: [_Group(label, suspect_count) for label in (0, 1)]
    )
    column_names = [*schema.feature_columns, schema.label, schema.source]

    def encode_rows(batch: Batch) -> _EncodedBatch:
        records = encode_batch(batch, schema, scaling.has_version_one_spellings)
        return records, *encode_categories(batch, schema.source, scaling.spelling)

    def summarize_rows(batch: Batch, encoded: _EncodedBatch) -> list[tuple[str, _Group]]:
        records, sources, source_indices = encoded
        parts = [
            (part := score_rows(rows), calibration.adjust_scores(part, rows.segment))
            for rows in split_records(records, schema, scaling)
        ]
        scores, probabilities = map(np.concatenate, zip(*parts, strict=True))
        codes, summaries = 2 * source_indices + records["label"].astype(int), []
        for code in np.unique(codes).tolist():
            summaries.append((sources[code // 2], group := _Group(code % 2, suspect_count)))
            group.set_rows(batch, scores, probabilities, np.flatnonzero(codes == code))
        return summaries

    batches = track_batches(
        "Scoring",
        table,
        read_batches(table, column_names, schema=schema, keeps_dictionaries=True, uses_threads=True),
    )
    for summaries in map_batches(
        batches, schema, encode_rows, summarize_rows, isinstance(architecture, FraudModel)
    ):
        for source, group in summaries:
            groups[source][group.label].add_group(group)
    if not groups and data.train.strata:
        raise InputError(f"{table.path} has lost all its rows")
    histograms = np.array([group.histogram for pair in groups.values() for group in pair], np.float64)
    histograms = _restore_class_ratio(histograms.reshape(-1, 2, len(BIN_SCORES)), data.train)
    trusted_probabilities = calibration.adjust_scores(trusted_scores, trusted.segment)
    noise = fit_label_noise(histograms, trusted_probabilities, trusted.label)
    # A baseline has no stopping rule, so its scores repeat the labels on which it was trained.
    evidence = trusted_probabilities if model.header.settings.algorithm == "default" else None
    bounds = compute_error_bounds(histograms, noise, evidence, trusted.label)
    error_rates = estimate_error_rates(histograms, noise, bounds)
    weights = _compute_weights(architecture, model, bank)
    entries: list[SourceWeight] = []
    suspects: dict[int, list[tuple[float, SuspectLabel]]] = {1: [], 0: []}
    for index, (source, pair) in enumerate(groups.items()):
        for label, group in enumerate(pair):
            if not (row_count := int(group.histogram.sum())):
                continue
            weight = weights.get((model.scaling.get_source_rank(source), label))
            error_rate, interval = error_rates.get((index, label)), bounds[index].get_interval(label)
            entries.append(SourceWeight(source, label, row_count, weight, error_rate, *interval))
            errors = noise.compute_error_probabilities(index, label, group.candidates["probability"])
            for candidate in np.argsort(-errors, stable=True)[:suspect_count]:
                _, score, path, row = group.candidates[candidate].item()
                error = float(errors[candidate])
                suspect = SuspectLabel(path, row, source, label, score, None if error_rate is None else error)
                suspects[label].append((error, suspect))
    entries.sort(key=lambda entry: (-entry.label, entry.error_rate is None, entry.error_rate, entry.source))
    top_suspects = [
        suspect
        for found in suspects.values()
        for _, suspect in heapq.nlargest(suspect_count, found, itemgetter(0))
    ]
    return Explanation(bank.name, model.header.round, entries, top_suspects)


def _restore_class_ratio(histograms: Floats, train: StratifiedRows) -> NDArray[np.float64]:
    """Scale the legitimate rows of `histograms` to the class ratio that a down-sampled table declares."""
    declared_counts = np.maximum([train.negative_count, train.positive_count], 1)
    factors = declared_counts / np.maximum(histograms.sum(axis=(0, 2)), 1)
    scaled: NDArray[np.float64] = histograms * (factors / factors[1])[:, None]
    return scaled


class _Group:
    """The rows with one source and label: their histogram, and in each bin those that contradict it most."""

    def __init__(self, label: int, candidates_per_bin: int) -> None:
        self.label, self._sign, self._candidates_per_bin = label, 2 * label - 1, candidates_per_bin
        self.histogram = np.zeros(len(BIN_SCORES), np.intp)
        self.candidates = np.empty(0, _CANDIDATE_DTYPE)

    def set_rows(self, batch: Batch, scores: Vector, probabilities: Floats, rows: NDArray[np.intp]) -> None:
        """Describe the `rows` of `batch`. `probabilities` are the calibrated `scores`."""
        self.histogram = count_scores(probabilities[rows])
        rows = rows[self._select_candidates(probabilities[rows])]
        self.candidates = candidates = np.empty(len(rows), _CANDIDATE_DTYPE)
        candidates["probability"], candidates["score"] = probabilities[rows], scores[rows]
        candidates["path"], candidates["row"] = str(batch.path), batch.row_numbers[rows]

    def add_group(self, other: "_Group") -> None:
        """Add the rows of `other`, which follow those of this group in the table."""
        self.histogram += other.histogram
        candidates = np.concatenate([self.candidates, other.candidates])
        self.candidates = candidates[self._select_candidates(candidates["probability"])]

    def _select_candidates(self, probabilities: Floats) -> NDArray[np.intp]:
        order = np.argsort(self._sign * probabilities, stable=True)
        bins = self._sign * find_bins(probabilities[order])
        ranks = np.arange(len(bins)) - np.searchsorted(bins, bins)
        return order[ranks < self._candidates_per_bin]


def _compute_weights(
    architecture: Model, model: SharedModel, bank: LocalBank
) -> dict[tuple[int, int], float]:
    """Return the mean weight in a sample of each class, by source rank and label."""
    if not isinstance(architecture, FraudModel) or not {WEIGHTING, SOURCE_WEIGHTS} & model.parameters.keys():
        return {}
    train = bank.open_data(model).train
    counts = (min(count, WEIGHT_SAMPLE_SIZE) for count in (train.positive_count, train.negative_count))
    rows = train.sample(np.random.default_rng(0), *counts)
    settings = model.header.settings
    if SOURCE_WEIGHTS in model.parameters:
        options = parse_options(settings.algorithm, settings.head_mode, settings.options)
        assert isinstance(options, FallowmereOptions)
        logits, offset_means = model.parameters[SOURCE_WEIGHTS], model.parameters[OFFSET_MEANS]
        # The default algorithm weights only the fraud labels.
        weights, is_fraud = np.ones(len(rows), np.float32), rows.label > 0
        source_rates = compute_source_rates(train, logits, offset_means, options.fraud_rows)
        rates = source_rates[rows.source[is_fraud] % MAX_SOURCE_COUNT]
        weights[is_fraud] = rates * len(rates) / rates.sum()
    else:
        weights = architecture.compute_weights(model.parameters | bank.read_private_arrays(model), rows)
    return {
        (rank, label): float(weights[(rows.source == rank) & (rows.label == label)].mean())
        for rank, label in set(zip(rows.source.tolist(), rows.label.astype(int).tolist(), strict=True))
    }
