"""Resolves the names in `TrainingSettings` to a model and an algorithm."""

import pkgutil
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Literal, cast

import numpy as np
from threadpoolctl import ThreadpoolController

from fallowmere.bilevel.algorithm import Algorithm
from fallowmere.bilevel.registry import create_algorithm
from fallowmere.codec.quantizer import derive_seed
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud import FraudModel, create_fraud_model
from fallowmere.models.model import Model
from fallowmere.training.noop import NoopAlgorithm
from fallowmere.training.settings import TrainingSettings

NUMERICAL_ERRORS = (ArithmeticError, np.linalg.LinAlgError)
"""What Python floats and LAPACK raise where NumPy would return NaN or infinity."""


@dataclass(frozen=True)
class Learner:
    """A model and the algorithm that trains it. Neither holds parameters."""

    model: Model
    algorithm: Algorithm
    _thread_pools: ThreadpoolController = field(
        default_factory=ThreadpoolController, init=False, compare=False
    )

    @property
    def dimensions(self) -> Dimensions | None:
        """The dimensions of the built-in model, or None for a custom one."""
        return self.model.dimensions if isinstance(self.model, FraudModel) else None

    def resize(self, dimensions: Dimensions | None) -> "Learner":
        """Return the learner for parameters that were stored with `dimensions`."""
        if dimensions not in (None, self.dimensions):
            raise InputError(f"the stored model has {dimensions}, expected {self.dimensions}")
        return self

    @contextmanager
    def limit_threads(self) -> Iterator[None]:
        """Limit BLAS to one thread in this process while the block runs.

        Its results depend on the thread count, and its threads spin when the cores are shared.
        """
        with self._thread_pools.limit(limits=1, user_api="blas"):
            yield


def create_model(settings: TrainingSettings, schema: Schema) -> Model:
    """Return the built-in model of that size, or the result of `factory(schema)` for `module:factory`."""
    if settings.model in ("small", "full"):
        return create_fraud_model(cast(Literal["small", "full"], settings.model), schema)
    if ":" not in settings.model:
        raise InputError(f"model must be small, full or module:factory, not {settings.model!r}")
    try:
        factory = pkgutil.resolve_name(settings.model)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"cannot import model {settings.model!r}: {error}") from error
    model: Model = factory(schema)
    return model


def restore_model(settings: TrainingSettings, schema: Schema, dimensions: Dimensions | None) -> Model:
    """Return the model for parameters that were stored with `dimensions`."""
    return create_learner(settings, schema).resize(dimensions).model


def create_learner(settings: TrainingSettings, schema: Schema) -> Learner:
    """Return the model and the algorithm that `settings` names."""
    model = create_model(settings, schema)
    if settings.algorithm == "noop":
        return Learner(model, NoopAlgorithm())
    algorithm = create_algorithm(
        settings.algorithm, settings.head, settings.local_steps, settings.options, model.encoder_shapes
    )
    return Learner(model, algorithm)


def create_rng(*parts: int | str) -> np.random.Generator:
    """Return a generator that `parts` determines."""
    return np.random.default_rng(derive_seed(*parts))
