"""Strict conversion between TOML files and frozen structs."""

import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w
from msgspec import inspect

from fallowmere.errors import InputError
from fallowmere.struct_fields import check_value

T = TypeVar("T")

# Twice the longest list of banks. Parsing takes about a second for each 5 MB.
MAX_FILE_BYTES = 8 << 20


def read_toml(path: Path) -> dict[str, Any]:
    """Parse the TOML file `path`."""
    try:
        if (size := path.stat().st_size) > MAX_FILE_BYTES:
            raise InputError(f"{path} has {size} bytes; the limit for a TOML file is {MAX_FILE_BYTES}")
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except UnicodeDecodeError as error:
        raise InputError(f"cannot read {path}: a TOML file must be encoded in UTF-8 ({error})") from error
    except (OSError, tomllib.TOMLDecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def convert_table(table: dict[str, Any], struct_type: type[T], path: Path) -> T:
    """Return `table`, which was read from `path`, as a `struct_type`; unknown keys are errors."""
    try:
        check_value(table, inspect.type_info(struct_type), "")
        return msgspec.convert(table, struct_type)
    except (InputError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {str(error).replace('`$.', '`')}") from error


def encode_toml(struct: msgspec.Struct) -> bytes:
    """Return `struct` as a TOML document, without the fields that are None."""
    return tomli_w.dumps(_remove_nulls(msgspec.to_builtins(struct))).encode()


def _remove_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_nulls(item) for item in value]
    return value
