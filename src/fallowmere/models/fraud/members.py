"""Trains the members of an ensemble, which is scored as one network with block-diagonal layers.

Each member has its own loss, rows and private parameters, because members that share a loss offset each
other's errors instead of averaging them out (journal/large-consortia.md). They share the tables, and the
coefficients of the direct inputs. A member reads K times the coefficients of its own features, so the whole
network's logit is the mean of the K members' logits. The directions are those of the sum of their losses.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import reduce
from statistics import fmean

import numpy as np

from fallowmere.bilevel.arrays import get_group, name_group
from fallowmere.bilevel.default.objective import Directions, RoundContext
from fallowmere.bilevel.problem import (
    AUXILIARY,
    CORRECTION,
    ENCODER,
    HEAD,
    NOISE,
    Arrays,
    HeldOutScores,
    Matrix,
    Vector,
)
from fallowmere.data.bank import BankData
from fallowmere.models.fraud.encoded_rows import DENSE_HEAD_ROWS
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.objective import FraudObjective
from fallowmere.models.indices import Indices, compact_indices
from fallowmere.models.kernels.table_sums import sum_by_index


class MemberMap:
    """The linear map from the parameters of `network` to those of its member `index`."""

    def __init__(self, network: Network, index: int) -> None:
        self._count, member = network.member_count, network.member
        width, size = member.dimensions.hidden_widths[-1], member.encoder_size
        self._encoder = slice(index * size, (index + 1) * size)
        self._features, self._width = slice(index * width, (index + 1) * width), width
        feature_count = network.head_width - 1
        # For each block: the length of a row, and a factor on all of its values.
        self._rows = {
            HEAD: (network.head_width, network.head_scales[0] / member.head_scales[0]),
            NOISE: (feature_count, np.float32(1)),
            AUXILIARY: (feature_count, np.float32(1)),
            CORRECTION: (feature_count + DENSE_HEAD_ROWS - 1, np.float32(1)),
        }

    def select_block(self, name: str, values: Vector) -> Vector:
        """Return the member's form of the block `name`."""
        if name == ENCODER:
            return values[self._encoder]
        rows, factor = values.reshape(-1, self._rows[name][0]), self._rows[name][1]
        shared = rows[:, self._count * self._width :]
        selected: Vector = (factor * np.hstack([self._count * rows[:, self._features], shared])).ravel()
        return selected

    def select_point(self, point: Arrays) -> Arrays:
        """Return the member's form of each block of `point`."""
        return {name: self.select_block(name, values) for name, values in point.items()}

    def expand_gradient(self, name: str, gradient: Vector) -> Vector:
        """Return the transpose of `select_block`, applied to the member's `gradient`. Not for ENCODER."""
        (row_length, factor), start = self._rows[name], self._count * self._width
        rows = factor * gradient.reshape(-1, row_length - start + self._width)
        result = np.zeros((len(rows), row_length), np.float32)
        result[:, self._features] = self._count * rows[:, : self._width]
        result[:, start:] = rows[:, self._width :]
        return result.ravel()

    def expand_head_rows(self, gradient: Matrix) -> Matrix:
        """Like `expand_gradient`, for rows of HEAD as [width, row]."""
        return self.expand_gradient(HEAD, gradient.T.ravel()).reshape(-1, self._rows[HEAD][0]).T


def list_member_inputs(
    network: Network, point: Arrays, context: RoundContext
) -> list[tuple[Arrays, RoundContext]]:
    """Return the point and the context of each member of `network`."""
    if network.member_count == 1:
        return [(point, context)]
    maps = [MemberMap(network, index) for index in range(network.member_count)]
    return [
        (
            item.select_point(point),
            replace(
                context,
                tables=context.tables | {HEAD: item.select_block(HEAD, context.tables[HEAD])},
                private=get_group(str(index), context.private),
            ),
        )
        for index, item in enumerate(maps)
    ]


class EnsembleObjective:
    """Implements `fallowmere.bilevel.default.objective.Objective`. The first member reports the metrics."""

    def __init__(
        self, network: Network, bank: BankData, point: Arrays, context: RoundContext, rng: np.random.Generator
    ) -> None:
        self._maps = [MemberMap(network, index) for index in range(network.member_count)]
        self._members = members = [
            FraudObjective(network.member, bank, *inputs, rng, index)
            for index, inputs in enumerate(list_member_inputs(network, point, context))
        ]
        self.example_count = fmean(member.example_count for member in members)
        self.total_example_count = members[0].total_example_count
        self.secret_seed, self.data_version = members[0].secret_seed, members[0].data_version
        self.disagreement = members[0].disagreement
        self.trusted_disagreement = members[0].trusted_disagreement
        self.prior_direction: Vector = np.mean([member.prior_direction for member in members], axis=0)
        self.private = _join_groups([member.private for member in members])
        self.table_rows: dict[str, Indices] = {}
        # The index in `table_rows` of each member's rows, one member after another.
        self._row_indices: dict[str, Indices] = {}
        for name in members[0].table_rows:
            rows = np.concatenate([member.table_rows[name] for member in members])
            self.table_rows[name], self._row_indices[name] = compact_indices(rows)

    def compute_directions(self, point: Arrays, batch_index: int) -> Directions:
        """Return the directions at the dense parts `point` and at `private`."""
        pairs = [
            (item, member.compute_directions(item.select_point(point), batch_index))
            for member, item in zip(self._members, self._maps, strict=True)
        ]
        parts = [part for _, part in pairs]
        dense = {ENCODER: np.concatenate([part.dense[ENCODER] for part in parts])}
        for name in parts[0].dense.keys() - {ENCODER}:
            dense[name] = reduce(
                np.add, (item.expand_gradient(name, part.dense[name]) for item, part in pairs)
            )
        tables = {}
        for name, indices in self._row_indices.items():
            gradients = [
                item.expand_head_rows(part.tables[name]) if name == HEAD else part.tables[name]
                for item, part in pairs
            ]
            values = np.concatenate(gradients, axis=1)
            tables[name] = sum_by_index(values, indices[None], len(values), len(self.table_rows[name]))
        weighting = reduce(np.add, (part.weighting for part in parts)) / np.float32(len(parts))
        return Directions(dense, tables, weighting, _join_groups([part.private_steps for part in parts]))

    def score_held_out(self, point: Arrays) -> HeldOutScores:
        """Evaluate `point` and `private` on the held-out trusted rows."""
        return self._members[0].score_held_out(self._maps[0].select_point(point))

    def compute_validation_loss(self, point: Arrays) -> float:
        """Return the tempered loss on a fixed sample of the held-out noisy rows."""
        return self._members[0].compute_validation_loss(self._maps[0].select_point(point))


def _join_groups(groups: Sequence[Arrays]) -> Arrays:
    """Return the same arrays, each named with the index of its member."""
    return {
        name: array
        for index, arrays in enumerate(groups)
        for name, array in name_group(str(index), arrays).items()
    }
