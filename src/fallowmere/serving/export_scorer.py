"""Scores rows in memory with an export, and follows that export when it is replaced."""

import logging
import os
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fallowmere.bilevel.problem import Vector
from fallowmere.client.model_store import read_version
from fallowmere.errors import InputError
from fallowmere.serving.export import Export, find_export_file, read_export
from fallowmere.serving.memory_tables import read_memory_batches
from fallowmere.serving.scorer import Scorer

_logger = logging.getLogger(__name__)


class ScoredRows(NamedTuple):
    """The fraud probability of each row, and the one model that computed them all.

    Attributes:
        version: For an export of `client --follow`, the name of its directory: the version's number, a hyphen
            and a digest. For any other, its `Export.digest`.
    """

    scores: Vector
    version: str

    @property
    def version_number(self) -> int | None:
        """The number that `model list` shows, if the export is one of `client --follow`."""
        number, hyphen, _ = self.version.partition("-")
        return int(number) if hyphen else None


class _LoadedExport(NamedTuple):
    export: Export
    scorer: Scorer
    version: str


class ExportScorer:
    """Scores with the export that is at `path` at the time of each call. Threads may share it."""

    def __init__(self, path: Path) -> None:
        self._path = find_export_file(path.absolute())
        self._signature = self._read_signature()
        self._loaded = self._load_export()

    def score_rows(self, table: Any) -> ScoredRows:
        """Score an Arrow table, a DataFrame or a dict of columns, as `predict` scores a Parquet file.

        Raises:
            InputError: `table` lacks a feature column, or has a value that its column does not allow.
        """
        self._follow_export()
        export, scorer, version = self._loaded
        parts = map(scorer.score_batch, read_memory_batches(table, export.model.header.schema))
        return ScoredRows(np.concatenate([np.empty(0, np.float32), *parts]), version)

    def _follow_export(self) -> None:
        """Load a changed file once. If it is unusable, the previous model stays in use."""
        if (signature := self._read_signature()) == self._signature:
            return
        self._signature = signature
        try:
            self._loaded = self._load_export()
        except InputError as error:
            _logger.warning("still scoring with version %s: %s", self._loaded.version, error)

    def _load_export(self) -> _LoadedExport:
        # `current` may be switched between the two reads.
        path = self._path.resolve()
        export, stored = read_export(path), read_version(path.parent)
        if export.bank is None:
            _logger.warning("%r has the uncalibrated shared head; export a bank's model", str(self._path))
        return _LoadedExport(export, Scorer(export.model), stored.record.label if stored else export.digest)

    def _read_signature(self) -> tuple[int, ...] | None:
        try:
            status = self._path.stat()
        except OSError:
            return None
        return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def load_scorer(model_path: str | os.PathLike[str]) -> ExportScorer:
    """Return a scorer for an export or a `current` directory, or raise `InputError` if it is unusable."""
    return ExportScorer(Path(model_path))
