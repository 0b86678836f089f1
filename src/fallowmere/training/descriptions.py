"""The settings that a run keeps from its start to its end, in a form that can be stored and compared."""

from collections.abc import Mapping
from typing import Any

import msgspec
from numpy.typing import NDArray
from safetensors import SafetensorError
from safetensors.numpy import load_file

from fallowmere.data.schema import Schema
from fallowmere.hashing import compute_digest
from fallowmere.training.settings import DEFAULT_BUDGET_HOURS, TrainingSettings

WARM_START_DIGEST_KEY = "warm_start_digest"

_MAX_VALUE_LENGTH = 200


def describe_settings(settings: TrainingSettings, schema: Schema) -> dict[str, str]:
    """Return the JSON text of each value that is set, by its key in `run.toml`."""
    hours = None if settings.budget_hours == DEFAULT_BUDGET_HOURS else settings.budget_hours
    tables: dict[str, Mapping[str, object]] = {
        "training": msgspec.structs.asdict(settings) | {"options": None, "budget_hours": hours},
        "training.options": settings.options,
        "schema": msgspec.structs.asdict(schema),
    }
    return {
        f"{table_name}.{key}": msgspec.json.encode(value).decode()
        for table_name, table in tables.items()
        for key, value in table.items()
        if value is not None
    }


def compute_tensor_digest(tensors: Mapping[str, NDArray[Any]]) -> str:
    """Return the digest by which a run names its parent. Two exports of one model may differ in metadata."""
    return compute_digest(*(tensor.ravel().view("u1").data for _, tensor in sorted(tensors.items())))


def compute_warm_start_digest(path: str) -> str:
    """Return `compute_tensor_digest` of the export at `path`."""
    return compute_tensor_digest(load_file(path))


def find_warm_start_digest(path: str) -> str | None:
    """Return `compute_warm_start_digest`, or None if this machine has no readable export at `path`."""
    try:
        return compute_warm_start_digest(path)
    except (OSError, SafetensorError, TypeError):
        return None


def describe_differences(stored: Mapping[str, str], configured: Mapping[str, str]) -> str:
    """Return the keys at which two results of `describe_settings` differ with both values, or ``""``."""

    def format_value(settings: Mapping[str, str], key: str) -> str:
        text = settings.get(key, "unset")
        return text if len(text) <= _MAX_VALUE_LENGTH else f"{text[:_MAX_VALUE_LENGTH]}..."

    return "; ".join(
        f"{key} was {format_value(stored, key)} and is now {format_value(configured, key)}"
        for key in sorted((stored.keys() | configured.keys()) - {WARM_START_DIGEST_KEY})
        if stored.get(key) != configured.get(key)
    )
