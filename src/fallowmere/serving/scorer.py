"""Scores the batches of a table with a stored model."""

import numpy as np

from fallowmere.bilevel.problem import Vector
from fallowmere.data.reader import encode_batch, split_records
from fallowmere.data.tables import Batch
from fallowmere.training.blobs import SharedModel


class Scorer:
    """Raises `InputError` unless the parameters of `model` fit its architecture."""

    def __init__(self, model: SharedModel) -> None:
        self._model = model
        self._architecture = model.restore_architecture()

    def score_batch(self, batch: Batch) -> Vector:
        """Return the score of each row of the nonempty `batch`."""
        model, schema = self._model, self._model.header.schema
        parts = split_records(encode_batch(batch, schema), schema, model.scaling)
        scores = [self._architecture.score(model.parameters, rows) for rows in parts]
        return np.concatenate(scores, dtype=np.float32)
