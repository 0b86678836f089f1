"""Resolves the names in `TrainingSettings` to a model and an algorithm."""

import pkgutil
import warnings
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import cache
from typing import cast, get_args

import numpy as np
from threadpoolctl import ThreadpoolController

from fallowmere.bilevel.algorithm import Algorithm
from fallowmere.bilevel.default.structure import Structure
from fallowmere.bilevel.problem import ENCODER, SCORED_BLOCKS, Arrays
from fallowmere.bilevel.registry import create_algorithm, list_ignored_options
from fallowmere.codec.quantizer import derive_seed
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud import FraudModel, ModelSize, create_fraud_model, restore_fraud_model
from fallowmere.models.model import Model
from fallowmere.protocol.settings import FULL_BUDGET_BYTES
from fallowmere.training.blas_threads import limit_blas_threads
from fallowmere.training.noop import NoopAlgorithm
from fallowmere.training.settings import TrainingSettings

MIN_LARGE_BANK_COUNT = 200
LARGE_RUN_BYTES = 90_000_000  # About 1.4 times the uploads of a bank in all 150 rounds of that network.


@dataclass(frozen=True)
class Learner:
    """A model and the algorithm that trains it. Neither holds parameters."""

    model: Model
    algorithm: Algorithm
    restore: Callable[[Dimensions | None], "Learner"] | None = field(default=None, compare=False)
    _thread_pools: ThreadpoolController = field(
        default_factory=ThreadpoolController, init=False, compare=False
    )

    @property
    def dimensions(self) -> Dimensions | None:
        """The dimensions of the built-in model, or None for a custom one."""
        return self.model.network.dimensions if isinstance(self.model, FraudModel) else None

    def resize(self, dimensions: Dimensions | None) -> "Learner":
        """Return the learner for parameters that were stored with `dimensions`."""
        return self if self.restore is None or dimensions == self.dimensions else self.restore(dimensions)

    def limit_threads(self) -> AbstractContextManager[None]:
        """Limit BLAS to one thread in this process while the block runs.

        Its results depend on the thread count, and its threads spin when the cores are shared.
        """
        return limit_blas_threads(self._thread_pools)


def is_large_consortium(bank_count: int, cohort_size: int, budget_bytes: int = FULL_BUDGET_BYTES) -> bool:
    """Return whether so many banks take turns that each can afford the uploads of the large network."""
    return bank_count >= MIN_LARGE_BANK_COUNT and budget_bytes * bank_count >= LARGE_RUN_BYTES * cohort_size


def create_model(settings: TrainingSettings, schema: Schema, is_large: bool = False) -> Model:
    """Return the built-in model of that size, or the result of `factory(schema)` for `module:factory`."""
    if settings.model in get_args(ModelSize):
        if settings.algorithm != "default":  # First-order methods do better on the shallower network.
            return restore_model(settings, schema, None)
        return create_fraud_model(cast(ModelSize, settings.model), schema, is_large=is_large)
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
    if settings.model in get_args(ModelSize):
        return restore_fraud_model(cast(ModelSize, settings.model), schema, dimensions)
    return create_model(settings, schema)


def check_block_sizes(settings: TrainingSettings, model: Model, parameters: Arrays) -> None:
    """Raise `InputError` unless those SCORED_BLOCKS that `parameters` has fit `model`.

    The job digest has only the name of a custom model, whose code may be edited.
    """
    for name in SCORED_BLOCKS:
        if name in parameters and (size := parameters[name].size) != model.block_sizes[name]:
            raise InputError(
                f"the stored model has {size} {name} parameters, but model {settings.model!r} "
                f"of this release has {model.block_sizes[name]}; use the code that it was trained with"
            )


def create_learner(settings: TrainingSettings, schema: Schema, is_large: bool = False) -> Learner:
    """Return the model and the algorithm that `settings` names. See `is_large_consortium`."""

    @cache
    def restore_learner(dimensions: Dimensions | None) -> Learner:
        model = restore_model(settings, schema, dimensions)
        return Learner(model, _create_algorithm(settings, model), restore_learner)

    if ignored := list_ignored_options(settings.algorithm, settings.options):
        warnings.warn(f"training.options {ignored} were removed and have no effect", stacklevel=1)
    model = create_model(settings, schema, is_large)
    return Learner(model, _create_algorithm(settings, model), restore_learner)


def _create_algorithm(settings: TrainingSettings, model: Model) -> Algorithm:
    if settings.algorithm == "noop":
        return NoopAlgorithm()
    structure = (
        model.structure if isinstance(model, FraudModel) else Structure({ENCODER: model.encoder_shapes})
    )
    return create_algorithm(
        settings.algorithm, settings.head_mode, settings.local_step_count, settings.options, structure
    )


def create_rng(*parts: int | str) -> np.random.Generator:
    """Return a generator that `parts` determines."""
    return np.random.default_rng(derive_seed(*parts))
