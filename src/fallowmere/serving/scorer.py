"""Scores the batches of a table with a stored model."""

import logging

import numpy as np
import pyarrow as pa

from fallowmere.bilevel.problem import Vector
from fallowmere.data.column_scans import is_text_type
from fallowmere.data.columns import encode_categories, get_scalar_column
from fallowmere.data.reader import encode_batch, split_records
from fallowmere.data.tables import Batch
from fallowmere.training.blobs import SharedModel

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
        model, schema = self._model, self._model.header.schema
        parts = split_records(encode_batch(batch, schema), schema, model.scaling)
        for name in sorted(self._unreported_names):
            self._report_changed_spelling(batch, name)
        scores = [self._architecture.score(model.parameters, rows) for rows in parts]
        return np.concatenate(scores, dtype=np.float32)

    def _report_changed_spelling(self, batch: Batch, name: str) -> None:
        """Format version 1 hashed text as it was stored, apart from the padding and the nulls of CSV."""
        column = get_scalar_column(batch, name)
        if not is_text_type(column.type):
            return
        texts, indices = encode_categories(batch, name, is_unified=False)
        numbers, first_rows = np.unique(indices, return_index=True)
        is_csv = batch.decimal_marks.separator is not None
        for number, stored in zip(
            numbers, column.cast(pa.string()).take(first_rows).to_pylist(), strict=True
        ):
            text = texts[number]
            if stored and stored != text and not (is_csv and text in ("", stored.strip().removesuffix(".0"))):
                self._unreported_names.remove(name)
                _logger.warning(
                    "warning: column %r has the value %r, which is now read as %r. This model began with "
                    "release 0.1.0; if it learned such spellings, their scores are wrong: train it again.",
                    name,
                    stored,
                    text,
                )
                return
