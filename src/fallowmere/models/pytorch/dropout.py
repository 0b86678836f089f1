"""Turns off the dropout of those PyTorch functions that ignore a module's evaluation mode."""

from collections.abc import Callable
from typing import Any

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

_DROPOUT_FUNCTIONS = (
    functional.dropout,
    functional.dropout1d,
    functional.dropout2d,
    functional.dropout3d,
    functional.alpha_dropout,
    functional.feature_alpha_dropout,
    torch.dropout,
    torch.alpha_dropout,
    torch.feature_dropout,
    torch.feature_alpha_dropout,
)
# The position and the name of the argument that makes a function random, and the value that does not.
_DETERMINISTIC_ARGUMENTS: dict[Callable[..., Any], tuple[int, str, float]] = {
    functional.scaled_dot_product_attention: (4, "dropout_p", 0.0),
    functional.multi_head_attention_forward: (10, "dropout_p", 0.0),
    functional.rrelu: (3, "training", False),
}


class NoDropoutMode(TorchFunctionMode):
    """While this mode is active, dropout is the identity, also inside attention."""

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        if func in _DROPOUT_FUNCTIONS:
            return (args[0] if args else kwargs["input"]).clone()
        if func in _DETERMINISTIC_ARGUMENTS:
            position, name, value = _DETERMINISTIC_ARGUMENTS[func]
            if position < len(args):
                args = (*args[:position], value, *args[position + 1 :])
            else:
                kwargs = kwargs | {name: value}
        return func(*args, **kwargs)
