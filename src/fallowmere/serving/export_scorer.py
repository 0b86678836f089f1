"""Scores rows in memory with an export, and follows that export when it is replaced."""

import logging
import os
import threading
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Vector
from fallowmere.client.model_store import read_version
from fallowmere.data.formats.columns import get_output_column
from fallowmere.data.rows import Records, create_record_dtype
from fallowmere.errors import InputError
from fallowmere.files import FileSignature, read_file_signature
from fallowmere.serving.export import Export, find_export_file, read_export
from fallowmere.serving.memory_tables import convert_stream, list_names, read_feature, read_memory_batches
from fallowmere.serving.reasons import ColumnReader, Reason, match_own_names
from fallowmere.serving.scorer import Scorer
from fallowmere.serving.small_tables import SmallTableEncoder

# Reading a damaged export at every call would take a hundred times as long as scoring a row.
DAMAGED_RETRY_SECONDS = 5.0

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ScoredRows:
    """The fraud probability of each row, and the one model that computed them all.

    It unpacks as `scores, version`.

    Attributes:
        version: For an export of `client --follow`, the name of its directory: the version's number, a hyphen
            and a digest. For any other, its `Export.digest`.
        threshold: That of the export, if the bank has set an alert rate.
        reasons: Those of each row, the strongest first, if they were asked for.
    """

    scores: Vector
    version: str
    threshold: float | None = None
    reasons: list[list[Reason]] | None = None

    def __getitem__(self, index: int) -> Any:
        return tuple(self)[index]

    def __iter__(self) -> Iterator[Any]:
        return iter((self.scores, self.version))

    @property
    def alerts(self) -> NDArray[np.bool_]:
        """Whether each score reaches `threshold`. Raises `InputError` if the export has none."""
        if self.threshold is None:
            raise InputError(
                "this export has no threshold; pass --alert-rate to `export` or `client --follow`"
            )
        return self.scores >= self.threshold

    @property
    def version_number(self) -> int | None:
        """The number that `model list` shows, if the export is one of `client --follow`."""
        number, hyphen, _ = self.version.partition("-")
        return int(number) if hyphen else None


class _LoadedExport(NamedTuple):
    export: Export
    scorer: Scorer
    version: str
    encoder: SmallTableEncoder | None
    signature: FileSignature


class _LoadFailure(NamedTuple):
    signature: FileSignature
    message: str
    retry_time: float


class ExportScorer:
    """Scores with the export that is at `path` at the time of each call. Threads may share it."""

    def __init__(self, path: Path) -> None:
        self._path = find_export_file(path.absolute())
        self._loaded = self._load_export()
        self._failure = _LoadFailure(self._loaded.signature, "", 0.0)
        self._load_lock = threading.Lock()

    def score_rows(self, table: Any, reason_count: int = 0) -> ScoredRows:
        """Score an Arrow table, a DataFrame or a dict of columns, as `predict` scores a Parquet file.

        With `reason_count`, each row gets up to that many reasons, at the cost of one score for each column.

        Raises:
            InputError: `table` lacks a feature column, or has a value that its column does not allow.
        """
        self._follow_export()
        export, scorer, version, encoder, _ = self._loaded
        if not isinstance(reason_count, int | np.integer) or reason_count < 0:
            raise InputError(f"reason_count must be a whole number from 0, not {reason_count!r}")
        schema, table = export.model.header.schema, convert_stream(table)
        names = match_own_names(schema, list_names(table)) if reason_count else {}
        parts: Iterable[tuple[Records, ColumnReader]]
        if encoder and (small_records := encoder.encode_table(table)) is not None:
            parts = [(small_records, partial(read_feature, table, schema, len(small_records)))]
        else:
            batches = read_memory_batches(table, schema)
            parts = ((scorer.encode_batch(batch), partial(get_output_column, batch)) for batch in batches)
        scores, reasons = [np.empty(0, np.float32)], []
        for records, read_column in parts:
            scores.append(scorer.score_records(records))
            if reason_count:
                reasons += scorer.find_reasons(
                    read_column, records, np.ones(len(records), bool), names, reason_count
                )
        return ScoredRows(
            np.concatenate(scores), version, export.threshold, reasons if reason_count else None
        )

    def _follow_export(self) -> None:
        """Load a changed file. While it is unusable, the previous model stays in use."""
        if read_file_signature(self._path) == self._loaded.signature:
            return
        # Without the lock, a slow load of one version could replace a later one.
        with self._load_lock:
            signature, failure = read_file_signature(self._path), self._failure
            if signature == self._loaded.signature or (
                signature == failure.signature and time.monotonic() < failure.retry_time
            ):
                return
            try:
                self._loaded = self._load_export()
                self._failure = _LoadFailure(self._loaded.signature, "", 0.0)
            except (InputError, OSError, MemoryError) as error:
                is_damaged = isinstance(error, InputError) and not isinstance(error.__cause__, OSError)
                retry_time = time.monotonic() + is_damaged * DAMAGED_RETRY_SECONDS
                self._failure = _LoadFailure(signature, str(error) or repr(error), retry_time)
                if (signature, self._failure.message) != (failure.signature, failure.message):
                    version, message = self._loaded.version, self._failure.message
                    _logger.warning("still scoring with version %s: %s", version, message)

    def _load_export(self) -> _LoadedExport:
        # `current` may be switched between these reads.
        path = self._path.resolve()
        signature, export, stored = read_file_signature(path), read_export(path), read_version(path.parent)
        if export.bank is None:
            _logger.warning("%r has the uncalibrated shared head; export a bank's model", str(self._path))
        scorer, schema, scaling = Scorer(export.model), export.model.header.schema, export.model.scaling
        # The first call compiles kernels and builds indexes, which no transaction should wait for.
        scorer.score_records(np.zeros(1, create_record_dtype(schema)))
        is_version_one = scaling.vocabulary is None or scaling.has_version_one_spellings
        encoder = None if is_version_one else SmallTableEncoder(schema)
        version = stored.record.label if stored else export.digest
        return _LoadedExport(export, scorer, version, encoder, signature)


def load_scorer(model_path: str | os.PathLike[str]) -> ExportScorer:
    """Return a scorer for an export or a `current` directory, or raise `InputError` if it is unusable."""
    return ExportScorer(Path(model_path))
