"""The model versions that following banks have installed: when, and how good they are."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
import pyarrow.parquet as pq

from benchmarks.cluster.evidence import iterate_events
from fallowmere.api import load_scorer
from fallowmere.client.follower_state import read_follower_state
from fallowmere.client.model_store import ModelStore
from fallowmere.data.files.layout import TEST, require_table
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.run_layout import RunLayout
from fallowmere.training.quality import BankQuality, compute_bank_quality
from fallowmere.transport.identity import Role

QUALITY_DIRECTORY_NAME = "quality"
MODEL_NAME = "default"
_POLL_SECONDS = 2.0

# By bank, and then by version number.
VersionQuality = dict[str, dict[int, BankQuality]]


async def wait_for_last_version(run_path: Path, banks: Iterable[str]) -> None:
    """Return once every run has ended and `banks` have installed the current version."""
    directories = [RunLayout(run_path).get_state_directory(Role.CLIENT, bank) for bank in banks]
    while directories:
        await asyncio.sleep(_POLL_SECONDS)
        directories = [directory for directory in directories if not _has_last_version(directory)]


def _has_last_version(state_directory: Path) -> bool:
    state = read_follower_state(state_directory)
    if not (state and state.catalog and state.catalog.models):
        return False
    installed = ModelStore(Path(state.models_directory), MODEL_NAME).read_current()
    return (
        all(run.status.has_ended for run in state.catalog.runs)
        and installed is not None
        and installed.record.number == state.catalog.models[0].current
    )


def write_quality(run_path: Path, data_directory: Path, banks: Sequence[str]) -> None:
    """Score the test table of each of `banks` with each of its exports, and store the quality."""
    label, quality = load_schema(data_directory / SCHEMA_FILE_NAME).label, defaultdict(dict)
    for bank in banks:
        table = pq.read_table(require_table(data_directory / bank, TEST))
        state = read_follower_state(RunLayout(run_path).get_state_directory(Role.CLIENT, bank))
        for version in ModelStore(Path(state.models_directory), MODEL_NAME).list_versions():
            scores = load_scorer(version.directory).score_rows(table).scores
            quality[bank][version.record.number] = compute_bank_quality(table[label].to_numpy() > 0, scores)
    (run_path / QUALITY_DIRECTORY_NAME).mkdir(exist_ok=True)
    (run_path / QUALITY_DIRECTORY_NAME / banks[0]).write_bytes(msgspec.json.encode(quality))


def read_quality(run_path: Path, version_number: int) -> dict[str, BankQuality]:
    """Return each bank's quality with `version_number`, or with the next version if it skipped that one."""
    return {
        bank: versions[min(numbers)]
        for path in (run_path / QUALITY_DIRECTORY_NAME).iterdir()
        for bank, versions in msgspec.json.decode(path.read_bytes(), type=VersionQuality).items()
        if (numbers := [number for number in versions if number >= version_number])
    }


def read_install_times(run_path: Path, banks: Sequence[str]) -> dict[int, dict[str, float]]:
    """Return by version when each bank first had it or a later one; infinite if it never had."""
    events = list(iterate_events(run_path, Role.CLIENT, "version_installed"))
    times = {number: dict.fromkeys(banks, math.inf) for number in sorted({item["number"] for item in events})}
    for event in events:
        for number, bank_times in times.items():
            if number <= event["number"]:
                bank_times[event["node"]] = min(bank_times[event["node"]], event["time"])
    return times
