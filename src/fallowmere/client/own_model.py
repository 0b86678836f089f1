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


def load_own_parameters(
    model: SharedModel, state_directory: Path, data_directory: Path, fit_parameters: Callable[[], Arrays]
) -> Arrays:
    """Return what `fit_parameters` returned when this was first called for `model`."""
    path = state_directory / HEADS_DIRECTORY_NAME / f"round-{model.header.round}.bin"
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
    version = identify_indexed_data(
        data_directory, model.header.schema, state_directory / CACHE_DIRECTORY_NAME
    )
    path.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(path, pack_container(_Header(digest, version), own=own))
    return parameters


def _report_changed_data(path: Path, data_directory: Path, version: DataVersion | None) -> None:
    with suppress(InputError, OSError):
        if version and has_changed(data_directory, version):
            _logger.warning(
                "the tables in %r have changed since this round's head was fitted. That head stays in use; "
                "delete %r to fit it to the new tables.",
                str(data_directory),
                str(path),
            )
