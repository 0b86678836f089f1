"""Arrays that follow from other arrays by float32 sums and products, which are equal on every processor."""

from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import NDArray

Recurrences = Mapping[str, tuple[tuple[str, float], ...]]
"""The terms of each array, in the order of evaluation.

The terms (a, x), (b, y) stand for `(a * x + b) * y`, and so on. A name stands for the latest value of that
array, so an array's own name stands for its previous value.
"""

_Vector = NDArray[np.float32]


def evaluate_recurrences(recurrences: Recurrences, get_array: Callable[[str], _Vector]) -> dict[str, _Vector]:
    """Return the arrays that `recurrences` define. `get_array` returns the value of a name before them."""
    results: dict[str, _Vector] = {}
    for name, terms in recurrences.items():
        total = None
        for source, factor in terms:
            array = results[source] if source in results else get_array(source)
            total = (array if total is None else total + array) * np.float32(factor)
        assert total is not None
        results[name] = total
    return results


def select_exact_recurrences(
    candidates: Recurrences, previous: Mapping[str, _Vector], replaced: Mapping[str, _Vector]
) -> Recurrences:
    """Return the `candidates` that give arrays of `replaced` bit for bit, from `previous` and the others."""
    selected: dict[str, tuple[tuple[str, float], ...]] = {}
    source_names: set[str] = set()
    for name, terms in candidates.items():
        # An earlier recurrence was verified with the new value of each of its sources.
        if name in source_names or name not in replaced or name not in previous:
            continue
        expected, inputs = replaced[name], {**previous, **replaced, name: previous[name]}
        names = {name, *(source for source, _ in terms)}
        if not all(item in inputs and _has_equal_type(inputs[item], expected) for item in names):
            continue
        if evaluate_recurrences({name: terms}, inputs.__getitem__)[name].tobytes() == expected.tobytes():
            selected[name] = terms
            source_names |= names
    return selected


def _has_equal_type(first: _Vector, second: _Vector) -> bool:
    return first.dtype == second.dtype == np.float32 and first.shape == second.shape
