"""The settings of a local run: defaults, then one TOML file, then overrides."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec

from fallowmere.protocol.settings import BudgetSettings, PositiveInt, RetentionSettings, RoundSettings
from fallowmere.struct_fields import convert_fields
from fallowmere.toml_files import convert_table, read_toml
from fallowmere.training.settings import TrainingSettings

REAL_WINDOW_SECONDS = BudgetSettings().window_seconds
# With the real window, a local run would wait for most of each hour (journal/local-cluster.md).
SHORT_WINDOW_SECONDS = 5.0

# These keys of a deployment's file describe its machines and data, which a local run replaces.
_DEPLOYMENT_KEYS = frozenset({"format_version", "banks", "schema", "coordinators", "aggregators"})


class ClusterSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The `[cluster]` table: how many servers a local run starts.

    Attributes:
        coordinator_count: Replicas of the coordinator. A single one tolerates no fault.
        leaf_count: Aggregators without children; by default one for each 125 banks, and at least 2.
    """

    coordinator_count: Literal[1, 3, 5] = 3
    leaf_count: PositiveInt | None = None


class SimulationSettings(msgspec.Struct, frozen=True, kw_only=True):
    """All settings of a local run. By default the budget window is shortened and its bytes are not."""

    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    rounds: RoundSettings = RoundSettings()
    budget: BudgetSettings = BudgetSettings(window_seconds=SHORT_WINDOW_SECONDS)
    retention: RetentionSettings = RetentionSettings()
    cluster: ClusterSettings = ClusterSettings()

    def __post_init__(self) -> None:
        convert_fields(self)


def override_settings(
    settings: SimulationSettings, config_path: Path | None, overrides: Mapping[str, object]
) -> SimulationSettings:
    """Return `settings` changed by the TOML file `config_path`, and then by `overrides`.

    Args:
        overrides: Values by `table.key`, such as `rounds.count`. None leaves a value as it is.
    """
    if config_path is not None:
        tables = {key: value for key, value in read_toml(config_path).items() if key not in _DEPLOYMENT_KEYS}
        settings = _merge_tables(settings, tables, config_path)
    tables = {}
    for key_path, value in overrides.items():
        if value is not None:
            table_name, key = key_path.split(".")
            tables.setdefault(table_name, {})[key] = value
    return _merge_tables(settings, tables, Path("options"))


def list_differences(old: SimulationSettings, new: SimulationSettings) -> dict[str, tuple[object, object]]:
    """Return the old and the new value of each `table.key` that differs."""
    new_tables = msgspec.to_builtins(new)
    return {
        f"{table_name}.{key}": (value, new_tables[table_name][key])
        for table_name, table in msgspec.to_builtins(old).items()
        for key, value in table.items()
        if value != new_tables[table_name][key]
    }


def _merge_tables(settings: SimulationSettings, tables: dict[str, Any], source: Path) -> SimulationSettings:
    merged = msgspec.to_builtins(settings)
    for name, table in tables.items():
        merged[name] = merged.get(name, {}) | table if isinstance(table, dict) else table
    return convert_table(merged, SimulationSettings, source)
