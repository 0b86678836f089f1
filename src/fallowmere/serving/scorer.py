"""Scores the batches of a table with a stored model."""

import logging
from collections.abc import Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Vector
from fallowmere.data.columns import encode_categories
from fallowmere.data.reader import encode_batch, split_records
from fallowmere.data.rows import Rows, Spelling
from fallowmere.data.tables import Batch
from fallowmere.serving.reasons import Reason, compute_effects, select_reasons
from fallowmere.training.blobs import SharedModel

_KEPT_SPELLING = (
    "warning: column %r has the value %r. For this model of release 0.1.0, %r is another category, "
    "so the table must have the spellings of the training data."
)
_CHANGED_SPELLING = (
    "warning: column %r has the value %r, which is now read as %r. This model began with "
    "release 0.1.0; if it learned such spellings, their scores are wrong: train it again."
)

_logger = logging.getLogger(__name__)


class Scorer:
    """Raises `InputError` unless the parameters of `model` fit its architecture."""

    def __init__(self, model: SharedModel) -> None:
        self._model = model
        self._architecture = model.restore_architecture()
        is_version_one = model.scaling.vocabulary is None
        self._unreported_names = set(model.header.schema.categorical if is_version_one else ())

    def score_batch(self, batch: Batch) -> Vector:
        """Return the score of each row of the nonempty `batch`."""
        parts = self._encode_rows(batch)
        for name in sorted(self._unreported_names):
            self._report_changed_spelling(batch, name)
        return np.concatenate(list(map(self._score_rows, parts)), dtype=np.float32)

    def find_reasons(
        self, batch: Batch, is_selected: NDArray[np.bool_], names: Mapping[str, str], reason_count: int
    ) -> list[list[Reason]]:
        """Return `select_reasons` for each row of `batch` that `is_selected`, and none for the others."""
        reasons: list[list[Reason]] = [[] for _ in is_selected]
        if len(indices := np.flatnonzero(is_selected)):
            selected, schema, scaling = (
                batch.take_rows(indices),
                self._model.header.schema,
                self._model.scaling,
            )
            parts = (
                compute_effects(rows, schema, scaling, self._score_rows)
                for rows in self._encode_rows(selected)
            )
            found = select_reasons(np.concatenate(list(parts)), selected, names, reason_count)
            for index, row_reasons in zip(indices.tolist(), found, strict=True):
                reasons[index] = row_reasons
        return reasons

    def _encode_rows(self, batch: Batch) -> Iterator[Rows]:
        schema, scaling = self._model.header.schema, self._model.scaling
        return split_records(encode_batch(batch, schema, scaling.has_version_one_spellings), schema, scaling)

    def _score_rows(self, rows: Rows) -> Vector:
        return self._architecture.score(self._model.parameters, rows)

    def _report_changed_spelling(self, batch: Batch, name: str) -> None:
        """Warn if format version 1 gave a value of the column `name` another text than later versions."""
        texts, indices = encode_categories(batch, name, Spelling.FORMATTED)
        stored_texts, stored_indices = encode_categories(batch, name, Spelling.VERSION_ONE)
        for row_index in np.unique(indices, return_index=True)[1]:
            stored, text = stored_texts[stored_indices[row_index]], texts[indices[row_index]]
            if stored != text:
                self._unreported_names.remove(name)
                is_kept = self._model.scaling.has_version_one_spellings
                _logger.warning(_KEPT_SPELLING if is_kept else _CHANGED_SPELLING, name, stored, text)
                return
