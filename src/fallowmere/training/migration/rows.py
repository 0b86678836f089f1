"""A bank's batches and calibration rows, exactly as the release of format version 1 drew them.

Its sample cache was a seeded shuffle of each class, so the order follows from the labels.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import HEAD, POSITIVE_RATIO, Arrays, BilevelProblem, Sample
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.layout import TRAIN, VALIDATION, require_table
from fallowmere.data.formats.columns import convert_labels
from fallowmere.data.formats.tables import read_batches
from fallowmere.data.reader import encode_batch
from fallowmere.data.rows import Rows, concatenate_rows, create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models import stratified
from fallowmere.models.stratified import StratifiedProblem

_MAX_CLASS_RECORD_COUNT = 2_000_000
_BUCKET_BYTES = 16_000_000
_HELD_OUT_SHARE = 0.1

_Indices = NDArray[np.intp]


@dataclass(frozen=True)
class _ClassRows:
    """Shuffled indices into a table, which stand for `row_count` rows of one class."""

    indices: _Indices
    row_count: int

    def split_rows(self, share: float) -> tuple["_ClassRows", "_ClassRows"]:
        count = round(len(self.indices) * share)
        row_count = self.row_count * count // max(len(self.indices), 1)
        first, second = np.split(self.indices, [count])
        return _ClassRows(first, row_count), _ClassRows(second, self.row_count - row_count)

    def draw_indices(self, rng: np.random.Generator, count: int) -> _Indices:
        start = int(rng.random() * len(self.indices))
        return self.indices.take(start + np.arange(count if len(self.indices) else 0), mode="wrap")


@dataclass(frozen=True)
class _Table:
    bank_directory: Path
    name: str
    schema: Schema
    scaling: Scaling

    @cached_property
    def classes(self) -> list[_ClassRows]:
        """The positive and the negative rows."""
        schema, path = self.schema, require_table(self.bank_directory, self.name)
        batches = [
            (convert_labels(batch, schema.label) == 0).astype(np.uint8)
            for batch in read_batches(path, [schema.label], schema=schema)
        ]
        row_counts = sum((np.bincount(classes, minlength=2) for classes in batches), np.zeros(2, np.intp))
        keep_rates = _MAX_CLASS_RECORD_COUNT / np.maximum(row_counts, _MAX_CLASS_RECORD_COUNT)
        record_size = 4 * (len(schema.numeric) + len(schema.categorical) + 2)
        bucket_count = math.ceil((row_counts * keep_rates).max() * record_size / _BUCKET_BYTES) or 1
        buckets: list[list[_Indices]] = [[np.zeros(0, np.intp)] for _ in range(2 * bucket_count)]
        rng, start = np.random.default_rng(0), 0
        for classes in batches:
            positions = rng.random(len(classes)) / keep_rates[classes]
            kept = np.flatnonzero(positions < 1)
            numbers = classes[kept] * np.intp(bucket_count) + (positions[kept] * bucket_count).astype(np.intp)
            for number, bucket in enumerate(buckets):
                bucket.append(start + kept[numbers == number])
            start += len(classes)
        shuffled = [rng.permutation(np.concatenate(bucket)) for bucket in buckets]
        return [
            _ClassRows(np.concatenate(shuffled[first : first + bucket_count]), int(row_count))
            for first, row_count in zip((0, bucket_count), row_counts, strict=True)
        ]

    def split_classes(self) -> list[tuple[_ClassRows, ...]]:
        """Return the classes of the held-out rows, and those of the trusted rows."""
        return list(zip(*(rows.split_rows(_HELD_OUT_SHARE) for rows in self.classes), strict=True))

    def read_rows(self, indices: _Indices) -> Rows:
        schema, path = self.schema, require_table(self.bank_directory, self.name)
        names = [*schema.feature_columns, schema.label, *([schema.source] if self.name == TRAIN else [])]
        distinct, positions = np.unique(indices, return_inverse=True)
        parts, start = [np.zeros(0, create_record_dtype(schema))], 0
        for batch in read_batches(path, names, schema=schema):
            first, last = distinct.searchsorted([start, start + len(batch.columns)])
            if last > first:
                selected = batch.take_rows(distinct[first:last] - start)
                parts.append(encode_batch(selected, schema, self.scaling.has_version_one_spellings))
            start += len(batch.columns)
        if start != sum(rows.row_count for rows in self.classes):
            raise InputError(f"{path} changed while it was read")
        return self.scaling.transform_records(np.concatenate(parts).take(positions), schema)


@dataclass(frozen=True)
class _Problem(StratifiedProblem):
    train: _Table
    validation: _Table

    def draw_sample(self, rng: np.random.Generator, batch_count: int) -> Sample:
        orders: list[_Indices] = []
        parts, coefficients = [], []
        for table, classes, sizes in (
            (self.train, self.train.classes, stratified.TRAIN_BATCH),
            (self.validation, self.validation.split_classes()[1], stratified.TRUSTED_BATCH),
        ):
            drawn = [
                rows.draw_indices(rng, size * batch_count) for rows, size in zip(classes, sizes, strict=True)
            ]
            indices = np.hstack([part.reshape(batch_count, -1) for part in drawn])
            orders.append(sum(map(np.size, orders)) + np.arange(indices.size).reshape(indices.shape))
            parts.append(table.read_rows(indices.ravel()))
            mass = stratified.compute_mass(min(rows.row_count for rows in classes))
            coefficients.append(stratified.compute_coefficients(parts[-1].label[: indices.shape[1]], mass))
        layout = stratified.BatchLayout(len(coefficients[0]), np.concatenate(coefficients))
        return self.classifier.create_sample(concatenate_rows(parts)[np.hstack(orders).ravel()], layout)

    def calibrate(self, parameters: Arrays) -> Arrays:
        indices = np.concatenate(list(map(_select_calibration_rows, self.validation.split_classes())))
        rows = self.validation.read_rows(indices)
        prior_shift = self.compute_balance_shift() + math.log(get_scalar(parameters, POSITIVE_RATIO, 1.0))
        logits = self.classifier.compute_logits(parameters, rows)
        shift = stratified.fit_shift(logits, float(rows.label.sum()), prior_shift)
        return parameters | {HEAD: self.classifier.shift_logits(parameters[HEAD], shift)}


def restore_problem(problem: BilevelProblem, bank_directory: Path) -> BilevelProblem:
    """Return `problem` with that release's rows, unless a custom model draws its own."""
    if not isinstance(problem, StratifiedProblem):
        return problem
    schema, scaling = problem.bank.train.schema, problem.bank.train.scaling
    train, validation = (_Table(bank_directory, name, schema, scaling) for name in (TRAIN, VALIDATION))
    return _Problem(problem.classifier, problem.bank, train, validation)


def _select_calibration_rows(classes: tuple[_ClassRows, ...]) -> _Indices:
    (positives, negatives), max_count = classes, stratified.MAX_CALIBRATION_ROWS
    share = min(
        max_count / max(positives.row_count + negatives.row_count, 1),
        *(len(rows.indices) / rows.row_count if rows.row_count else 1 for rows in classes),
    )
    positive_count = round(positives.row_count * share)
    negative_count = min(round(negatives.row_count * share), max_count - positive_count)
    return np.concatenate([positives.indices[:positive_count], negatives.indices[:negative_count]])
