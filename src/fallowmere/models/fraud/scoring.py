"""The logits of new rows under fixed parameters (journal/scoring-speed.md).

Each sum runs over one row in a fixed order, so a row's logit has the same bits in any batch.
"""

from typing import TYPE_CHECKING

import numpy as np

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import (
    EFFECTS,
    EMBEDDING,
    ENCODER,
    FLOOR_LOGIT,
    FOREST,
    HEAD,
    TREE_WEIGHT,
    Arrays,
    Vector,
)
from fallowmere.data.rows import Rows
from fallowmere.errors import InputError
from fallowmere.models.fraud.encoded_rows import TreeTerm, list_chunks, scale_effects
from fallowmere.models.fraud.network import Network
from fallowmere.models.input_limits import apply_input_limits

if TYPE_CHECKING:
    from fallowmere.models.fraud.tree_member import TreeMember


class PreparedModel:
    """Unpacks the layers and the trees of `parameters`, which are full blocks, once. Threads may share it."""

    def __init__(self, network: Network, parameters: Arrays, is_exact: bool = True) -> None:
        self._network, self._parameters = network, parameters
        self._layers = network.pack_layers(parameters[ENCODER], is_exact)
        head = parameters[HEAD].reshape(-1, network.head_width)
        self._heads = network.head_scales[0] * head[0] + network.head_scales[1] * head
        self._trees: TreeMember | None = None
        if FOREST in parameters:
            from fallowmere.models.fraud import tree_member

            self._trees = tree_member.TreeMember(
                parameters, network.numeric_width // 2, network.categorical_count
            )
        self._tree_weight = get_scalar(parameters, TREE_WEIGHT) if self._trees else 0.0

    def compute_logits(self, rows: Rows) -> Vector:
        """Return the logit of each of `rows`, or raise `InputError` if they have other columns."""
        network, parameters = self._network, self._parameters
        check_columns(network, rows)
        rows = apply_input_limits(rows, parameters)
        indices, head_indices = network.get_embedding_indices(rows), network.get_head_indices(rows)
        logits = np.empty(len(rows), np.float32)
        for chunk in list_chunks(len(rows)):
            features = network.run_forward(
                self._layers, parameters[EMBEDDING], rows.numeric[chunk], indices[:, chunk]
            ).features
            logits[chunk] = np.vecdot(features.T.copy(), self._heads.take(head_indices[chunk], axis=0))
        if self._trees is not None:
            TreeTerm(self._trees.compute_logits(rows), self._tree_weight).mix_logits(logits)
        if EFFECTS in parameters:
            logits += scale_effects(parameters[EFFECTS].take(indices.T), self._tree_weight).sum(axis=1)
        return np.logaddexp(logits, parameters[FLOOR_LOGIT]) if FLOOR_LOGIT in parameters else logits


def check_columns(network: Network, rows: Rows) -> None:
    """Raise `InputError` unless `rows` have the columns of `network`."""
    widths = rows.numeric.shape[1], rows.categorical.shape[1]
    if widths != (expected := (network.numeric_width, network.categorical_count)):
        raise InputError(f"rows have {widths} numeric and categorical values, expected {expected}")
