"""Detects that a custom model's code no longer computes the function that was trained.

The job digest has only the model's name. A run therefore stores the model's scores for fixed rows under
fixed parameters (journal/bugs/edited-custom-model.md). The constants here are part of that stored format.
The same rows show which values of its encoder's parameters the model accepts.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property, partial
from typing import TypeAlias

import numpy as np
from msgspec import UNSET, UnsetType

from fallowmere.bilevel.default.bounds import ENCODER_BOUNDS, UNBOUNDED
from fallowmere.bilevel.default.structure import split_vector
from fallowmere.bilevel.problem import ENCODER, SCORED_BLOCKS, Arrays, Vector
from fallowmere.data.rows import Rows
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.fraud import FraudModel
from fallowmere.models.model import DOMAIN_ERRORS, InferredBounds, Model

ProbeScores: TypeAlias = tuple[float, ...] | UnsetType
"""UNSET, which is not encoded, for a built-in model and for a run that began without a probe."""

_ROW_COUNT, _CATEGORY_COUNT, _SEGMENT_COUNT = 16, 256, 2
# Small parameters hide the nonlinearities of a narrow model, and large ones saturate a wide model's scores.
_PARAMETER_SCALES = (0.03, 0.15, 0.75)
# Processors round differently, and cancellation may amplify that in a single score.
_TOLERANCE, _MAX_OUTLIER_COUNT = 1e-3, 1
_REPEAT_TOLERANCE = 1e-5  # Between two evaluations in one process.
_REPEAT_COUNT = 16  # A model may be random only now and then, as with stochastic depth.
_SEARCH_RADIUS, _BISECTION_COUNT = 2.0, 30  # The radius is a multiple of 1 plus the initial magnitude.
_BOUND_SHARE = (
    0.95  # Of the distance from an initial value to the domain's boundary, where gradients diverge.
)


class ModelProbe:
    """The probe of `model`, whose value of `training.model` is `name`."""

    def __init__(self, name: str, model: Model, schema: Schema) -> None:
        self._name, self._schema = name, schema
        self._model = model.remove_inferred_bounds() if isinstance(model, InferredBounds) else model

    @cached_property
    def scores(self) -> ProbeScores:
        """What a run stores. Raises `InputError` if the model's scores do not repeat."""
        return UNSET if isinstance(self._model, FraudModel) else self._present_scores

    def complete_scores(self, stored: ProbeScores) -> ProbeScores:
        """Return `stored`, or `scores` for a run or an export that has none yet."""
        return self.scores if stored is UNSET else stored

    @cached_property
    def _present_scores(self) -> tuple[float, ...]:
        scores = self._compute_scores()
        for _ in range(_REPEAT_COUNT):
            if not np.allclose(scores, self._compute_scores(), 0, _REPEAT_TOLERANCE):
                raise InputError(
                    f"model {self._name!r} is random: it computes other scores each time from equal rows and "
                    "parameters. Draw random numbers only `if self.training`, or in a constructor"
                )
        return scores

    def _compute_scores(self) -> tuple[float, ...]:
        # Unlike that of a Generator, this stream is the same in all versions of NumPy.
        rng = np.random.RandomState(0)
        rows = _create_rows(self._schema, rng)
        blocks = {name: rng.standard_normal(self._model.block_sizes[name]) for name in SCORED_BLOCKS}
        with np.errstate(all="ignore"):
            scores = [
                self._score_rows({name: (scale * blocks[name]).astype(np.float32) for name in blocks}, rows)
                for scale in _PARAMETER_SCALES
            ]
        return tuple(round(score, 6) for score in np.nan_to_num(np.concatenate(scores)).tolist())

    def _score_rows(self, parameters: Arrays, rows: Rows) -> Vector:
        """Where `parameters` give an error or NaN, as a negative variance does, use their absolute values."""
        scores: Vector = np.full(_ROW_COUNT, np.nan, np.float32)
        for candidate in (parameters, {name: np.abs(block) for name, block in parameters.items()}):
            scores = np.where(np.isnan(scores), self._try_scoring(candidate, rows), scores)
        return scores

    def _try_scoring(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the scores of `rows`, which are NaN if the model raises an error for `parameters`."""
        with suppress(*DOMAIN_ERRORS):
            return self._model.score(parameters, rows)
        return np.full(_ROW_COUNT, np.nan, np.float32)

    def find_encoder_bounds(self, initial: Arrays, start_encoder: Vector) -> Arrays:
        """Return ENCODER_BOUNDS, or no array if the model accepts all values near `initial`.

        The search lowers each matrix's smallest value and raises its largest one. The bounds include
        `start_encoder`, which differs from the ENCODER of `initial` in a warm start.
        """
        if isinstance(self._model, FraudModel):
            return {}
        rows, encoder = _create_rows(self._schema, np.random.RandomState(0)), initial[ENCODER].copy()

        def count_rejected_rows() -> int:
            with np.errstate(all="ignore"):
                return int(np.isnan(self._try_scoring(initial | {ENCODER: encoder}, rows)).sum())

        sizes = [math.prod(shape) for shape in self._model.encoder_shapes]
        bounds = np.tile(np.array([-UNBOUNDED, UNBOUNDED], np.float32), (len(sizes), 1))
        initial_count = count_rejected_rows()
        find_bound = partial(_find_bound, lambda: count_rejected_rows() <= initial_count)
        parts = (split_vector(vector, sizes) for vector in (encoder, start_encoder))
        for interval, values, start in zip(bounds, *parts, strict=True):
            if values.size:
                minimum, maximum = find_bound(values, -1), find_bound(values, 1)
                interval[:] = min(minimum, float(start.min())), max(maximum, float(start.max()))
        if (np.abs(bounds) == UNBOUNDED).all():
            return {}
        return {ENCODER_BOUNDS: bounds.ravel()}

    def check_scores(self, stored: ProbeScores) -> None:
        """Raise `InputError` if the model is random, or differs from the one that gave `stored`."""
        if (present := self.scores) is UNSET or stored is UNSET:
            return
        # A stored zero may stand for NaN.
        differences = np.abs(np.subtract(present, stored))[np.array(stored) != 0]
        if np.count_nonzero(differences > _TOLERANCE) > _MAX_OUTLIER_COUNT:
            raise InputError(
                f"model {self._name!r} computes other scores from equal parameters than when its run began; "
                "restore the code that it was trained with, or start a new run"
            )


def _find_bound(is_accepted: Callable[[], bool], values: Vector, sign: int) -> float:
    """Return the bound of `values` in the direction `sign`. `is_accepted` reads them while one is changed."""
    index = np.argmax(sign * values)
    initial = float(values[index])
    accepted, rejected = initial, initial + sign * _SEARCH_RADIUS * (1 + abs(initial))
    values[index], bound = rejected, sign * UNBOUNDED
    if not is_accepted():
        for _ in range(_BISECTION_COUNT):
            values[index] = middle = (accepted + rejected) / 2
            accepted, rejected = (middle, rejected) if is_accepted() else (accepted, middle)
        bound = initial + _BOUND_SHARE * (accepted - initial)
    values[index] = initial
    return bound


def _create_rows(schema: Schema, rng: np.random.RandomState) -> Rows:
    numeric = rng.standard_normal((_ROW_COUNT, schema.numeric_width)).astype(np.float32)
    numeric[:, len(schema.numeric) :] = numeric[:, len(schema.numeric) :] > 1
    return Rows(
        numeric,
        rng.randint(_CATEGORY_COUNT, size=(_ROW_COUNT, len(schema.categorical)), dtype=np.uint32),
        rng.randint(_SEGMENT_COUNT, size=_ROW_COUNT, dtype=np.int64),
        np.zeros(_ROW_COUNT, np.int64),
        np.zeros(_ROW_COUNT, np.float32),
    )
