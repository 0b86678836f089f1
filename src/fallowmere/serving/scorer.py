"""Scores the batches of a table with a stored model."""

import logging
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import HISTORY_BINS, Arrays, Vector
from fallowmere.data.formats.columns import encode_categories
from fallowmere.data.formats.tables import Batch
from fallowmere.data.reader import add_id_hashes, encode_batch, split_records
from fallowmere.data.rows import Records, Rows, Spelling
from fallowmere.models.fraud import FraudModel
from fallowmere.models.model import Model
from fallowmere.models.row_identity import add_row_keys
from fallowmere.serving.parallel import map_batches
from fallowmere.serving.reasons import ColumnReader, Reason, compute_effects, select_reasons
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
# PyTorch's `functional_call` replaces the parameters of a module while it runs.
_custom_model_lock = threading.Lock()


def prepare_scorer(architecture: Model, parameters: Arrays) -> Callable[[Rows], Vector]:
    """Return `architecture.score` for `parameters` as a function that threads may share."""
    if isinstance(architecture, FraudModel):
        return architecture.prepare_scorer(parameters)

    def score_rows(rows: Rows) -> Vector:
        with _custom_model_lock:
            return architecture.score(parameters, rows)

    return score_rows


class Scorer:
    """Raises `InputError` unless the parameters of `model` fit its architecture. Threads may share it.

    With `omits_own_labels`, a copy of one of the bank's training rows gets the score of a new row.

    Attributes:
        can_fork: False for a custom model, whose libraries may not survive a fork, and for one that warns.
    """

    def __init__(self, model: SharedModel, omits_own_labels: bool = False) -> None:
        self._omits_own_labels = omits_own_labels and HISTORY_BINS in model.parameters
        self._schema, self._scaling = model.header.schema, model.scaling
        self._score_rows = prepare_scorer(architecture := model.restore_architecture(), model.parameters)
        is_version_one = model.scaling.vocabulary is None
        self._unreported_names = set(self._schema.categorical if is_version_one else ())
        self.can_fork = isinstance(architecture, FraudModel) and not is_version_one
        self._report_lock = threading.Lock()

    def encode_batch(self, batch: Batch) -> Records:
        """Return the records of the nonempty `batch`, in the spelling of the model."""
        records = encode_batch(batch, self._schema, self._scaling.has_version_one_spellings)
        if self._omits_own_labels:
            add_id_hashes(records, batch, self._schema)
        with self._report_lock:
            for name in sorted(self._unreported_names):
                self._report_changed_spelling(batch, name)
        return records

    def score_records(self, records: Records) -> Vector:
        """Return the score of each of the nonempty `records`."""
        parts = split_records(records, self._schema, self._scaling)
        parts = map(add_row_keys, parts) if self._omits_own_labels else parts
        return np.concatenate(list(map(self._score_rows, parts)), dtype=np.float32)

    def score_batches(self, batches: Iterable[Batch]) -> Iterator[Vector]:
        """Yield the scores of consecutive parts of `batches`, which all cores compute."""
        return map_batches(
            batches, self._schema, self.encode_batch, lambda _, part: self.score_records(part), self.can_fork
        )

    def find_reasons(
        self,
        read_column: ColumnReader,
        records: Records,
        is_selected: NDArray[np.bool_],
        names: Mapping[str, str],
        reason_count: int,
    ) -> list[list[Reason]]:
        """Return `select_reasons` for each of `records` that `is_selected`, and none for the others."""
        reasons: list[list[Reason]] = [[] for _ in is_selected]
        if len(indices := np.flatnonzero(is_selected)):
            parts = (
                compute_effects(rows, self._schema, self._scaling, self._score_rows)
                for rows in split_records(records[indices], self._schema, self._scaling)
            )
            effects = np.concatenate(list(parts))
            found = select_reasons(effects, lambda name: read_column(name).take(indices), names, reason_count)
            for index, row_reasons in zip(indices.tolist(), found, strict=True):
                reasons[index] = row_reasons
        return reasons

    def _report_changed_spelling(self, batch: Batch, name: str) -> None:
        """Warn if format version 1 gave a value of the column `name` another text than later versions."""
        texts, indices = encode_categories(batch, name, Spelling.FORMATTED)
        stored_texts, stored_indices = encode_categories(batch, name, Spelling.VERSION_ONE)
        for row_index in np.unique(indices, return_index=True)[1]:
            stored, text = stored_texts[stored_indices[row_index]], texts[indices[row_index]]
            if stored != text:
                self._unreported_names.remove(name)
                is_kept = self._scaling.has_version_one_spellings
                _logger.warning(_KEPT_SPELLING if is_kept else _CHANGED_SPELLING, name, stored, text)
                return
