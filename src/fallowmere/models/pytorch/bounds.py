"""Keeps the parameters that a network reads inside its domain, whatever values an algorithm gives them.

A value beyond a bound is reflected at it. Unlike clamping, that leaves the value a gradient, so it can return
(journal/bugs/probe-stops-constrained-model.md).
"""

import math
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import TypeAlias

import torch
from torch import Tensor

from fallowmere.errors import InputError
from fallowmere.models.model import DOMAIN_ERRORS
from fallowmere.models.pytorch.autograd import Tensors

Interval: TypeAlias = tuple[float, float]
Forward: TypeAlias = Callable[[Tensors], Tensor]
"""Maps parameters by name to the logits of fixed rows."""

# The network is a `Sequential`, whose parameter names begin with an index.
_MODULE_NAMES = ("encoder", "head")


def resolve_bounds(bounds: Mapping[str, Interval], initial: Tensors) -> dict[str, Interval]:
    """Return the user's `bounds` under the names of `initial`, whose values must lie within them."""
    names = {_get_public_name(name): name for name in initial}
    for name, (minimum, maximum) in bounds.items():
        if name not in names:
            raise InputError(f"bounds names {name!r}, but the trainable parameters are {', '.join(names)}")
        values = initial[names[name]]
        if not ((minimum <= values) & (values <= maximum)).all():
            raise InputError(f"the initial values of {name!r} are not within its bounds {minimum, maximum}")
    return {names[name]: interval for name, interval in bounds.items()}


def reflect_parameters(parameters: Tensors, bounds: Mapping[str, Interval]) -> Tensors:
    """Return `parameters` with each value inside its interval. Values that are inside do not change."""
    return parameters | {name: _reflect_values(parameters[name], *bounds[name]) for name in bounds}


def run_within_domain(forward: Forward, parameters: Tensors, positive_parameters: Tensors) -> Tensor:
    """Return `forward(parameters)`. If that fails, those that the network needs positive are reflected at 0.

    Args:
        positive_parameters: The initial value of each parameter that began positive.
    """
    if not positive_parameters:
        return forward(parameters)
    if (logits := _try_forward(forward, parameters)) is not None:
        return logits
    # A normalization's gain also begins positive, but may change its sign.
    with torch.no_grad():
        valid = parameters | positive_parameters
        bounds = {
            name: (torch.finfo(initial.dtype).eps * float(initial.min()), math.inf)
            for name, initial in positive_parameters.items()
            if _try_forward(forward, valid | {name: -initial}) is None
        }
    return forward(reflect_parameters(parameters, bounds))


def _try_forward(forward: Forward, parameters: Tensors) -> Tensor | None:
    with suppress(*DOMAIN_ERRORS):
        if not (logits := forward(parameters)).isnan().any():
            return logits
    return None


def _reflect_values(values: Tensor, minimum: float, maximum: float) -> Tensor:
    nearest = values.detach().clamp(minimum, maximum)
    return torch.where(nearest == values, values, (2 * nearest - values).clamp(minimum, maximum))


def _get_public_name(name: str) -> str:
    index, _, path = name.partition(".")
    return f"{_MODULE_NAMES[int(index)]}.{path}"
