"""Converts between typed states and the named float32 vectors that are stored and sent."""

from collections.abc import Mapping
from dataclasses import is_dataclass
from functools import cache
from typing import Any, TypeVar, get_origin, get_type_hints

from fallowmere.bilevel.arrays import create_scalar, get_group, name_group
from fallowmere.bilevel.problem import Arrays

StateT = TypeVar("StateT")


@cache
def _get_field_types(state_type: Any) -> Mapping[str, Any]:
    return get_type_hints(state_type)


def pack_state(state: object) -> Arrays:
    """Return the fields of a dataclass: numbers, vectors, `Arrays` and such dataclasses. None is omitted."""
    arrays: Arrays = {}
    for name, value in vars(state).items():
        if is_dataclass(value):
            arrays |= name_group(name, pack_state(value))
        elif isinstance(value, dict):
            arrays |= name_group(name, value)
        elif value is not None:
            arrays[name] = create_scalar(value) if isinstance(value, int | float) else value
    return arrays


def unpack_state(state_type: type[StateT], arrays: Arrays) -> StateT:
    """Invert `pack_state`."""

    def unpack_field(name: str, field_type: Any) -> object:
        if field_type in (int, float):
            return field_type(arrays[name][0])
        if field_type == float | None:
            return float(arrays[name][0]) if name in arrays else None
        if get_origin(field_type) is dict:
            return get_group(name, arrays)
        if isinstance(field_type, type) and is_dataclass(field_type):
            return unpack_state(field_type, get_group(name, arrays))
        return arrays[name]

    field_types = _get_field_types(state_type)  # type: ignore[arg-type]
    return state_type(**{name: unpack_field(name, field_type) for name, field_type in field_types.items()})
