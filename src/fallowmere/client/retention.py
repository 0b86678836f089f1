"""Bounds the state directory of a following client."""

import logging
import shutil
from collections.abc import Collection
from pathlib import Path

from fallowmere.client.bank_run import BankRun
from fallowmere.client.storage import (
    CACHE_DIRECTORY_NAME,
    PAYLOADS_DIRECTORY_NAME,
    RUNS_DIRECTORY_NAME,
    delete_model_blob,
)
from fallowmere.config import NodeConfig
from fallowmere.data.indexing.index import SCHEMAS_DIRECTORY_NAME
from fallowmere.runs.catalog import Catalog

# Runs that the catalog no longer lists. Each keeps its private state and its head, for a later promotion.
MAX_UNLISTED_RUN_COUNT = 400
# Schemas that no run uses at present. A challenger with other columns may come back.
MAX_UNUSED_CACHE_COUNT = 3

_logger = logging.getLogger(__name__)


def delete_unused_files(
    node: NodeConfig, catalog: Catalog, runs: Collection[BankRun], open_caches: Collection[Path]
) -> None:
    """Delete what no run or version of `catalog` needs. `runs` are those of its runs that the bank knows."""
    used_ids = {entry.id for entry in catalog.runs if not entry.status.has_ended}
    used_ids |= {model.current_version.run for model in catalog.models}
    listed_ids = {entry.id for entry in catalog.runs}
    listed_ids |= {version.run for model in catalog.models for version in model.versions}
    used_caches = {run.cache_directory for run in runs if run.id in used_ids}.union(open_caches)
    try:
        directories = _list_newest_first(node.state_directory / RUNS_DIRECTORY_NAME)
        for path in directories:
            if path.name not in used_ids:
                delete_model_blob(path)
        # Retained payloads are evidence for the audit.
        unlisted = [
            path
            for path in directories
            if path.name not in listed_ids and not (path / PAYLOADS_DIRECTORY_NAME).exists()
        ]
        caches = _list_newest_first(node.state_directory / CACHE_DIRECTORY_NAME / SCHEMAS_DIRECTORY_NAME)
        unused_caches = [path for path in caches if path not in used_caches]
        for path in unlisted[MAX_UNLISTED_RUN_COUNT:] + unused_caches[MAX_UNUSED_CACHE_COUNT:]:
            shutil.rmtree(path)
    except OSError as error:
        _logger.warning("cannot delete the files of earlier runs: %s", error)


def _list_newest_first(directory: Path) -> list[Path]:
    return sorted(directory.glob("[0-9a-f]*"), key=lambda path: -path.stat().st_mtime_ns)
