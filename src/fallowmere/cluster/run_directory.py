"""The manifest of a local run, and the rules for resuming one."""

import os
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.bilevel.registry import complete_options
from fallowmere.client.storage import CACHE_DIRECTORY_NAME
from fallowmere.cluster.settings import SimulationSettings, list_differences
from fallowmere.concurrency import map_in_threads
from fallowmere.data.files.layout import TRAIN, VALIDATION, list_banks, list_files, require_table
from fallowmere.data.indexing.versions import DataVersion, has_changed, identify_data
from fallowmere.data.schema import SCHEMA_FILE_NAME, Schema, load_schema
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.monitoring.page import REPORT_FILE_NAME
from fallowmere.protocol.settings import DEFAULT_ROUND_COUNT
from fallowmere.protocol.window import get_request_bound
from fallowmere.provisioning.provision import AUTHORITY_DIRECTORY_NAME, BUNDLES_DIRECTORY_NAME
from fallowmere.run_layout import RunLayout
from fallowmere.toml_files import convert_table
from fallowmere.transport.identity import Role

MAX_LISTED_NAMES = 5


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """What the launcher remembers between its runs on one directory.

    Attributes:
        data_directory: The absolute DATA_DIR of the latest launch.
        table_bytes: The size of each bank's train and validation table.
        data_versions: Identifies their content. Format 1 has none, and gets them at its next launch.
        wall_seconds: The time of all launches so far.
    """

    format_version: Literal[1, 2] = 2
    settings: SimulationSettings
    data_directory: str
    schema: Schema
    table_bytes: dict[str, tuple[int, ...]]
    data_versions: dict[str, DataVersion] = {}
    wall_seconds: float = 0.0


class RunDirectory(RunLayout):
    """A RUN_DIR and its manifest."""

    def read_manifest(self) -> Manifest | None:
        """Return the manifest of the run to resume, or None if no server has ever started here."""
        if not self.manifest_path.exists():
            for path in self._list_outputs():
                if any(path.iterdir()) if path.is_dir() else os.path.lexists(path):
                    raise InputError(f"{self.path} is not a run directory, but {path} exists already")
            return None
        try:
            manifest = msgspec.json.decode(self.manifest_path.read_bytes(), type=Manifest)
        except msgspec.DecodeError as error:
            raise InputError(f"cannot read {self.manifest_path}: {error}") from error
        return manifest if self.get_role_directory(Role.COORDINATOR).exists() else None

    def _list_outputs(self) -> list[Path]:
        """Return all that a run writes to after its manifest."""
        return [
            self.config_path,
            self.summary_path,
            self.predictions_directory,
            self.log_directory,
            self.faults_directory,
            *(self.get_role_directory(role) for role in (Role.COORDINATOR, Role.AGGREGATOR, Role.CLIENT)),
            *(
                self.path / name
                for name in (AUTHORITY_DIRECTORY_NAME, BUNDLES_DIRECTORY_NAME, REPORT_FILE_NAME)
            ),
        ]

    def write_manifest(self, manifest: Manifest) -> None:
        """Durably replace the manifest."""
        write_atomically(self.manifest_path, msgspec.json.encode(manifest))

    def get_cache_directory(self, bank: str) -> Path:
        """Return the directory of the index of `bank`."""
        return self.get_state_directory(Role.CLIENT, bank) / CACHE_DIRECTORY_NAME

    def add_data_versions(self, manifest: Manifest) -> Manifest:
        """Return `manifest` with all digests that are known now. Data that has changed keeps its version."""

        def identify_bank(bank: str) -> DataVersion:
            bank_directory, version = Path(manifest.data_directory) / bank, manifest.data_versions.get(bank)
            if version is None or (None in version.digests and not has_changed(bank_directory, version)):
                return identify_data(bank_directory, manifest.schema, self.get_cache_directory(bank))
            return version

        banks = list(manifest.table_bytes)
        versions = dict(zip(banks, map_in_threads(identify_bank, banks), strict=True))
        return msgspec.structs.replace(manifest, data_versions=manifest.data_versions | versions)


def create_manifest(
    data_directory: Path, settings: SimulationSettings, stored: Manifest | None = None
) -> Manifest:
    """Return the manifest of a run. `settings` gets the range checks that its constructors lack.

    A run that resumes `stored` gets no default option that it began without.
    """
    tables = msgspec.to_builtins(settings)
    training, banks = settings.training, list_banks(data_directory)
    options = complete_options(
        training.algorithm,
        training.options,
        round_count=settings.rounds.count or DEFAULT_ROUND_COUNT,
        bank_count=len(banks),
    )
    names = stored.settings.training.options | training.options if stored else options
    tables["training"]["options"] = {name: value for name, value in options.items() if name in names}
    return Manifest(
        settings=convert_table(tables, SimulationSettings, Path("settings")),
        data_directory=str(data_directory.absolute()),
        schema=load_schema(data_directory / SCHEMA_FILE_NAME),
        table_bytes={bank: _measure_tables(data_directory / bank) for bank in banks},
    )


def _measure_tables(bank_directory: Path) -> tuple[int, ...]:
    tables = (require_table(bank_directory, name) for name in (TRAIN, VALIDATION))
    return tuple(sum(path.stat().st_size for path in list_files(table)) for table in tables)


def list_conflicts(
    stored: Manifest, requested: Manifest, min_round_count: int, payload_size: int = 0
) -> list[str]:
    """Return the reasons why `requested` cannot continue the run of `stored`.

    A budget that barely fits the next upload, of `payload_size` bytes, may be raised.
    """
    differences = list_differences(stored.settings, requested.settings)
    limit_bytes = stored.settings.budget.get_limit()
    if limit_bytes < min(2 * get_request_bound(payload_size), requested.settings.budget.get_limit()):
        del differences["budget.limit_bytes"]
    conflicts = [
        f"it has {key} = {old!r}, not {new!r}"
        for key, (old, new) in differences.items()
        if key != "rounds.count"
    ]
    count = requested.settings.rounds.count
    if "rounds.count" in differences and count is not None and count < min_round_count:
        conflicts.append(f"it cannot end before round {min_round_count}, and rounds.count is {count}")
    if stored.schema != requested.schema:
        conflicts.append(f"it has another {SCHEMA_FILE_NAME}")
    banks = sorted(stored.table_bytes.keys() | requested.table_bytes.keys())
    if changed := [bank for bank in banks if _has_other_data(stored, requested, bank)]:
        names = ", ".join(changed[:MAX_LISTED_NAMES]) + (", ..." if len(changed) > MAX_LISTED_NAMES else "")
        conflicts.append(f"the data of {len(changed)} banks was added, removed or changed ({names})")
    return conflicts


def _has_other_data(stored: Manifest, requested: Manifest, bank: str) -> bool:
    if stored.table_bytes.get(bank) != requested.table_bytes.get(bank):
        return True
    version = stored.data_versions.get(bank)
    return version is not None and has_changed(Path(requested.data_directory) / bank, version)
