"""Checks tables against the schema with the conversions that training uses, and summarizes their columns."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from fallowmere.data.checking.comparison import find_foreign_codes, find_merged_groups, fit_reference
from fallowmere.data.checking.disagreements import ALL_NULL, MIN_ROW_COUNT, find_disagreements
from fallowmere.data.checking.reservoir import DEFAULT_CAPACITY_BYTES, Reservoir
from fallowmere.data.encoding.group_ranks import GROUP_SLOT_COUNT
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION, find_table, require_table
from fallowmere.data.formats.ages import (
    TimeSummary,
    convert_times,
    merge_summaries,
    require_newest_time,
    summarize_times,
)
from fallowmere.data.formats.columns import (
    ColumnError,
    convert_labels,
    convert_numbers,
    hash_ids,
    hash_spellings,
)
from fallowmere.data.formats.tables import Batch, read_batches
from fallowmere.data.reader import has_labels
from fallowmere.data.rows import Records, restore_round_amounts
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

# Distinct values are counted in a bitmap of their hashes, which is within 1% up to 300,000 values.
_BITMAP_SIZE = 1 << 24
_TOTAL_SAMPLE_BYTES = 200_000_000
_UNSEEN_WARNING_SHARE = 0.9


class Finding(msgspec.Struct, frozen=True):
    """An error stops training or scoring; a warning does not. `row` counts from 1."""

    severity: Literal["error", "warning"]
    path: str
    message: str
    column: str | None = None
    row: int | None = None


class ColumnSummary(msgspec.Struct, omit_defaults=True):
    """Counts of rows, and the range of a numeric column or the cardinality of a categorical one.

    `unseen_count` is the number of rows whose category the bank's training table does not have.
    """

    null_count: int
    infinite_count: int = 0
    minimum: float | None = None
    maximum: float | None = None
    distinct_count: int | None = None
    unseen_count: int | None = None


class TableReport(msgspec.Struct):
    """The result of checking one table. `fraud_count` is None without labels."""

    path: str
    row_count: int = 0
    fraud_count: int | None = None
    columns: dict[str, ColumnSummary] = {}
    findings: list[Finding] = []


def check_banks(
    bank_directories: Sequence[Path], schema: Schema, scaling: Scaling | None = None
) -> list[TableReport]:
    """Check the tables of each bank, and compare their columns with `scaling` or else with each other."""
    capacity_bytes = min(DEFAULT_CAPACITY_BYTES, _TOTAL_SAMPLE_BYTES // (3 * len(bank_directories)))
    tables = [
        table for directory in bank_directories for table in _check_tables(directory, schema, capacity_bytes)
    ]
    _compare_tables(tables, schema, scaling)
    return [table.report for table in tables]


def check_bank(bank_directory: Path, schema: Schema) -> list[TableReport]:
    """Check the tables of one bank. Only the test table may be absent."""
    return check_banks([bank_directory], schema)


def check_table(path: Path, kind: str, schema: Schema, scaling: Scaling | None = None) -> TableReport:
    """Check one table as a train, validation or test table, according to `kind`."""
    table = _TableChecker(path, kind, schema, None, DEFAULT_CAPACITY_BYTES).check_rows()
    _compare_tables([table], schema, scaling)
    return table.report


class _CheckedTable(NamedTuple):
    kind: str
    report: TableReport
    sample: Records | None  # None if the table has an error.


def _check_tables(bank_directory: Path, schema: Schema, capacity_bytes: int) -> Iterator[_CheckedTable]:
    train: _TableChecker | None = None
    for kind in (TRAIN, VALIDATION, TEST):
        try:
            path = find_table(bank_directory, kind) if kind == TEST else require_table(bank_directory, kind)
        except InputError as error:
            finding = Finding("error", str(bank_directory), str(error))
            yield _CheckedTable(kind, TableReport(str(bank_directory / kind), findings=[finding]), None)
            continue
        if path is not None:
            checker = _TableChecker(path, kind, schema, train, capacity_bytes)
            yield checker.check_rows()
            if kind == TRAIN and checker.is_valid:
                train = checker


def _compare_tables(tables: Sequence[_CheckedTable], schema: Schema, scaling: Scaling | None) -> None:
    def add_warning(report: TableReport, column: str, message: str) -> None:
        if not any((finding.column, finding.message) == (column, ALL_NULL) for finding in report.findings):
            report.findings.append(Finding("warning", report.path, message, column))

    training = [(report, sample) for kind, report, sample in tables if kind == TRAIN and sample is not None]
    samples = [sample for _, sample in training]
    if scaling is None and not any(len(sample) >= MIN_ROW_COUNT for sample in samples):
        return
    scaling = scaling or fit_reference(samples, schema)
    for index, column, message in find_merged_groups(samples, schema, scaling):
        add_warning(training[index][0], column, message)
    for _, report, sample in tables:
        if sample is not None:
            for column, message in find_disagreements(sample, schema, scaling).items():
                # The checker has counted the nulls of every row, not only those of the sample.
                if message != ALL_NULL:
                    add_warning(report, column, message)
    for index, column, message in find_foreign_codes(samples, schema):
        add_warning(training[index][0], column, message)


class _TableChecker:
    def __init__(
        self, path: Path, kind: str, schema: Schema, train: "_TableChecker | None", capacity_bytes: int
    ) -> None:
        self._path, self._kind, self._schema, self._train = path, kind, schema, train
        self._category_names = (*schema.categorical, *([schema.source] if kind == TRAIN else []))
        self._bitmaps = {name: np.zeros(_BITMAP_SIZE // 8, np.uint8) for name in self._category_names}
        self._time_name = schema.time if kind == TRAIN else None
        self._id_name = schema.id if kind == VALIDATION else None
        self._report = TableReport(str(path))
        self._failed_columns: set[str] = set()
        self._times: list[TimeSummary] = []
        self._reservoir = Reservoir(schema, capacity_bytes)

    @property
    def is_valid(self) -> bool:
        return all(finding.severity != "error" for finding in self._report.findings)

    def check_rows(self) -> _CheckedTable:
        names = [*self._schema.numeric, *self._category_names]
        self._report.columns = {name: ColumnSummary(null_count=0) for name in names}
        try:
            if self._kind != TEST or has_labels(self._path, self._schema):
                names.append(self._schema.label)
                self._report.fraud_count = 0
            names += [name for name in (self._time_name, self._id_name) if name and name not in names]
            for batch in read_batches(self._path, names, schema=self._schema, keeps_dictionaries=True):
                self._check_batch(batch)
                if self.is_valid:
                    self._reservoir.add_batch(batch)
            if self._time_name and self.is_valid:
                require_newest_time(merge_summaries(self._times), self._path, self._time_name)
        except InputError as error:
            self._report.findings.append(Finding("error", str(self._path), str(error)))
        for name, bitmap in self._bitmaps.items():
            self._report.columns[name].distinct_count = int(np.bitwise_count(bitmap.view(np.uint64)).sum())
        if self.is_valid:
            self._add_warnings()
        return _CheckedTable(self._kind, self._report, self._reservoir.records if self.is_valid else None)

    def _check_batch(self, batch: Batch) -> None:
        """Count the values of each column, up to the column's first error."""
        self._report.row_count += len(batch.columns)
        for name in batch.columns.column_names:
            if name in self._failed_columns:
                continue
            try:
                if name == self._time_name:
                    self._times.append(summarize_times(convert_times(batch, name)))
                if name == self._id_name:
                    hash_ids(batch, name)
                if name in self._bitmaps:
                    self._count_categories(batch, name)
                elif name in self._schema.numeric:
                    self._count_numbers(batch, name)
                elif name == self._schema.label:
                    fraud_count = int(convert_labels(batch, name).sum())
                    self._report.fraud_count = (self._report.fraud_count or 0) + fraud_count
            except ColumnError as error:
                self._failed_columns.add(name)
                self._report.findings.append(Finding("error", str(error.path), error.reason, name, error.row))

    def _count_numbers(self, batch: Batch, name: str) -> None:
        summary, numbers = self._report.columns[name], convert_numbers(batch, name)
        finite_count, null_count = np.count_nonzero(np.isfinite(numbers)), np.count_nonzero(np.isnan(numbers))
        summary.null_count += int(null_count)
        if infinite_count := int(len(numbers) - finite_count - null_count):
            summary.infinite_count += infinite_count
            numbers = numbers[np.isfinite(numbers)]
        if finite_count:
            bounds = restore_round_amounts(np.array([np.fmin.reduce(numbers), np.fmax.reduce(numbers)]))
            # The shortest text that identifies a float32 avoids digits that the file does not have.
            low, high = map(float, map(str, bounds))
            summary.minimum = low if summary.minimum is None else min(low, summary.minimum)
            summary.maximum = high if summary.maximum is None else max(high, summary.maximum)

    def _count_categories(self, batch: Batch, name: str) -> None:
        summary, (spellings, value_indices) = self._report.columns[name], hash_spellings(batch, name, seed=0)
        hashes, row_counts = spellings[-1], np.bincount(value_indices, minlength=spellings.shape[1])
        # The hash of the empty text is 0 under seed 0.
        summary.null_count += int(row_counts[hashes == 0].sum())
        is_counted = (hashes != 0) & (row_counts > 0)
        indices, bits = np.divmod(hashes[is_counted] % _BITMAP_SIZE, 8)
        masks = (1 << bits).astype(np.uint8)
        is_new = self._bitmaps[name][indices] & masks == 0
        np.bitwise_or.at(self._bitmaps[name], indices[is_new], masks[is_new])
        if self._train is not None:
            is_unseen = self._train._bitmaps[name][indices] & masks == 0
            summary.unseen_count = (summary.unseen_count or 0) + int(row_counts[is_counted][is_unseen].sum())

    def _add_warnings(self) -> None:
        report = self._report
        if report.row_count == 0:
            self._add_warning("has no rows")
            return
        if report.fraud_count == 0:
            self._add_warning("has no fraud", self._schema.label)
        if (report.fraud_count or 0) > report.row_count / 2:
            self._add_warning("most rows are labelled as fraud; 1 must mean fraud", self._schema.label)
        for name, summary in report.columns.items():
            is_grouping = name in (self._schema.segment, self._schema.source)
            if summary.null_count == report.row_count:
                self._add_warning(ALL_NULL, name)
            if summary.infinite_count:
                self._add_warning(f"has {summary.infinite_count} infinite values, which are clipped", name)
            if is_grouping and (summary.distinct_count or 0) >= GROUP_SLOT_COUNT:
                self._add_warning(
                    f"has {summary.distinct_count} values; the rarer ones may share parameters", name
                )
            if (share := (summary.unseen_count or 0) / report.row_count) > _UNSEEN_WARNING_SHARE:
                self._add_warning(f"{share:.0%} of the rows have a value that no training row has", name)

    def _add_warning(self, message: str, column: str | None = None) -> None:
        self._report.findings.append(Finding("warning", str(self._path), message, column))
