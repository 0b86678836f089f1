"""The parameters that a bank fits to a committed model. They are fitted once, and stored.

Predictions and exports of one round therefore stay the same when the bank's tables change later.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from fallowmere.bilevel.problem import Arrays
from fallowmere.client.storage import CACHE_DIRECTORY_NAME
from fallowmere.codec.container import ContainerError, pack_container, unpack_container
from fallowmere.data.index import find_id_column
from fallowmere.data.indexer import OFFLINE_DIRECTORY_NAME
from fallowmere.data.versions import DataVersion, has_changed, identify_indexed_data
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.training.blobs import SharedModel

HEADS_DIRECTORY_NAME = "heads"

_logger = logging.getLogger(__name__)


class _Header(msgspec.Struct, frozen=True):
    """The stored arrays replace those of the shared model whose parameters have the digest `model`."""

    model: str
    data_version: DataVersion | None
    format_version: Literal[1] = 1
    id_column: str | None = None


def load_own_parameters(
    model: SharedModel, state_directory: Path, data_directory: Path, fit_parameters: Callable[[], Arrays]
) -> Arrays:
    """Return what `fit_parameters` returned when this was first called for `model`."""
    path = _get_head_path(model, state_directory)
    shared = model.parameters
    digest = compute_digest(*(shared[name].ravel().view(np.uint8).data for name in sorted(shared)))
    with suppress(FileNotFoundError):
        try:
            header, groups = unpack_container(path.read_bytes(), _Header)
        except ContainerError as error:
            raise InputError(f"{path} is damaged: restore it, or delete it to fit a new head") from error
        if header.model == digest:
            _report_changed_data(path, data_directory, header.data_version)
            return shared | groups["own"]
    parameters = fit_parameters()
    own = {
        name: array for name, array in parameters.items() if not np.array_equal(array, shared.get(name, ()))
    }
    schema, cache_directory = model.header.schema, state_directory / CACHE_DIRECTORY_NAME
    version = identify_indexed_data(data_directory, schema, cache_directory)
    id_column = find_id_column(schema, cache_directory, cache_directory / OFFLINE_DIRECTORY_NAME)
    path.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(path, pack_container(_Header(digest, version, id_column=id_column), own=own))
    return parameters


def read_head_id_column(model: SharedModel, state_directory: Path) -> str | None:
    """Return the `TableCache.id_column` under which `load_own_parameters` has fitted `model`."""
    header, _ = unpack_container(_get_head_path(model, state_directory).read_bytes(), _Header)
    return header.id_column


def _get_head_path(model: SharedModel, state_directory: Path) -> Path:
    return state_directory / HEADS_DIRECTORY_NAME / f"round-{model.header.round}.bin"


def _report_changed_data(path: Path, data_directory: Path, version: DataVersion | None) -> None:
    with suppress(InputError, OSError):
        if version and has_changed(data_directory, version):
            _logger.warning(
                "the tables in %r have changed since this round's head was fitted. That head stays in use; "
                "delete %r to fit it to the new tables.",
                str(data_directory),
                str(path),
            )
