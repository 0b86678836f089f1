"""Strict checks of the values of a struct's fields, which neither its constructor nor msgspec makes."""

import difflib
import math
import os
import re
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from fallowmere.errors import SettingError

T = TypeVar("T")


def convert_argument(value: object, expected_type: type[T], name: str) -> T:
    """Return the argument `name` as an `expected_type`. Paths and NumPy scalars are converted."""
    try:
        builtins = msgspec.to_builtins(value, builtin_types=(bytes,), enc_hook=_convert_scalar)
        msgspec.json.encode(builtins)  # Text with a lone surrogate could not be stored.
        check_value(builtins, inspect.type_info(expected_type), name)
        return msgspec.convert(builtins, expected_type)
    except (TypeError, UnicodeError, msgspec.ValidationError) as error:
        raise SettingError(f"invalid {name}: {str(error).replace('`$', '`' + name)}") from error


def convert_fields(struct: msgspec.Struct) -> None:
    """Give each field of `struct` its declared type. It is for `__post_init__`, before any range check."""
    for field in msgspec.structs.fields(struct):
        value = convert_argument(getattr(struct, field.name), field.type, field.name)
        msgspec.structs.force_setattr(struct, field.name, value)


def check_value(value: object, expected: inspect.Type, key_path: str) -> None:
    """Raise `SettingError` for an unknown key or a non-finite number in `value`, which msgspec accepts.

    So does a text that misses its pattern, if that has a description: msgspec would print the pattern.
    """
    if isinstance(value, float) and not math.isfinite(value):
        raise SettingError(f"`{key_path}` is {value}, expected a finite number")
    if isinstance(expected, inspect.Metadata) and expected.extra_json_schema:
        pattern = getattr(expected.type, "pattern", "")
        if isinstance(value, str) and not re.search(pattern, value):
            description = expected.extra_json_schema["description"]
            raise SettingError(f"`{key_path}` is {value!r}, expected {description}")
    if isinstance(value, list) and isinstance(expected, inspect.CollectionType):
        for index, item in enumerate(value):
            check_value(item, expected.item_type, f"{key_path}[{index}]")
    if isinstance(value, dict) and isinstance(expected, inspect.StructType):
        field_types = {field.encode_name: field.type for field in expected.fields}
        for key, item in value.items():
            item_path = f"{key_path}.{key}" if key_path else key
            if key not in field_types:
                similar_keys = difflib.get_close_matches(key.lower(), field_types, n=1)
                hint = f"did you mean `{similar_keys[0]}`? " if similar_keys else ""
                raise SettingError(f"unknown key `{item_path}`; {hint}valid keys: {', '.join(field_types)}")
            check_value(item, field_types[key], item_path)


def _convert_scalar(value: Any) -> object:
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    # Importing NumPy here would slow down every command's start.
    # The item of a long double is itself.
    if getattr(value, "ndim", None) == 0:
        return float(value) if type(item := value.item()) is type(value) else item
    raise TypeError(f"a value of type {type(value).__name__} is not supported")
