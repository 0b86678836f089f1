"""The parameters that a bank fits to a committed model. They are fitted once, and stored.

Predictions and exports of one round therefore stay the same when the bank's tables change later.
The client and an `export` may fit at the same time: the head that is stored first is the one that both use.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open

from fallowmere.bilevel.problem import HEAD, Arrays
from fallowmere.checked_files import DamagedFileError, add_digest, read_checked
from fallowmere.client.storage import CACHE_DIRECTORY_NAME, MODEL_FILE_NAME
from fallowmere.codec.container import CONTAINER_MAGIC, ContainerError, pack_container, unpack_container
from fallowmere.data.indexing.index import find_id_column
from fallowmere.data.indexing.index_loader import OFFLINE_DIRECTORY_NAME
from fallowmere.data.indexing.versions import DataVersion, has_changed, identify_indexed_data, is_superseded
from fallowmere.errors import InputError
from fallowmere.files import wait_for_lock, write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.training.blobs import SharedModel, is_finite
from fallowmere.training.warm_start import PARAMETERS_PREFIX

HEADS_DIRECTORY_NAME = "heads"
_LOCK_FILE_NAME = "heads.lock"

_logger = logging.getLogger(__name__)


class _Header(msgspec.Struct, frozen=True):
    """The stored arrays replace those of the shared model whose parameters have the digest `model`."""

    model: str
    data_version: DataVersion | None
    format_version: Literal[1] = 1
    id_column: str | None = None


class _StoredHead(NamedTuple):
    path: Path
    header: _Header
    arrays: Arrays


def load_own_parameters(
    model: SharedModel,
    state_directory: Path,
    data_directory: Path,
    fit_parameters: Callable[[], Arrays],
    cache_directory: Path | None = None,
) -> Arrays:
    """Return what `fit_parameters` returned when this was first called for `model`.

    A damaged head is fitted again, and so is one of a table that was being written and is now complete.
    No lock is held during the fit, so a paused process delays no other.
    """
    shared, digest = model.parameters, _compute_model_digest(model)
    paths = _list_head_paths(model, digest, state_directory)
    earlier = head = _find_head(paths, digest)
    if head is None or is_superseded(data_directory, head.header.data_version):
        parameters = fit_parameters()
        own = {
            name: array
            for name, array in parameters.items()
            if not np.array_equal(array, shared.get(name, ()))
        }
        schema = model.header.schema
        cache_directory = cache_directory or state_directory / CACHE_DIRECTORY_NAME
        version = identify_indexed_data(data_directory, schema, cache_directory)
        id_column = find_id_column(schema, cache_directory, cache_directory / OFFLINE_DIRECTORY_NAME)
        paths[0].parent.mkdir(parents=True, exist_ok=True)
        with wait_for_lock(state_directory / _LOCK_FILE_NAME):
            head = _find_head(paths, digest)
            if head is None or (earlier and head.header == earlier.header):
                content = pack_container(_Header(digest, version, id_column=id_column), own=own)
                write_atomically(head.path if head else _free_head_path(paths), *add_digest(content))
                _report_partial_data(data_directory, version)
                return parameters
    _report_changed_data(head.path, data_directory, head.header.data_version)
    return shared | head.arrays


def read_head_id_column(model: SharedModel, state_directory: Path) -> str | None:
    """Return the `TableCache.id_column` under which `load_own_parameters` has fitted `model`."""
    digest = _compute_model_digest(model)
    paths = _list_head_paths(model, digest, state_directory)
    if (head := _find_head(paths, digest)) is None:
        raise InputError(f"{paths[0]} was deleted or damaged during this command; repeat the command")
    return head.header.id_column


def is_head_superseded(state_directory: Path, data_directory: Path, round_number: int) -> bool:
    """Return whether a stored head of that round was fitted to the start of a table that is now complete."""
    try:
        head = _read_head(_get_head_path(state_directory, round_number))
    except (FileNotFoundError, DamagedFileError):
        return False
    return is_superseded(data_directory, head.header.data_version)


def is_head_replaced(state_directory: Path, round_number: int, export_path: Path) -> bool:
    """Return whether that round has a stored head, and the export at `export_path` has another.

    A refit stores the head before its export is installed, and a process may end in between.
    """
    path, heads = _get_head_path(state_directory, round_number), []
    for head_path in (path, *path.parent.glob(f"{path.stem}-*{path.suffix}")):
        with suppress(FileNotFoundError, DamagedFileError):
            heads.append(_read_head(head_path).arrays.get(HEAD))
    # The other tensors are 25 times as large. An export whose head is damaged should be replaced too.
    with suppress(OSError, SafetensorError, TypeError), safe_open(export_path, "numpy") as reader:
        exported = reader.get_tensor(PARAMETERS_PREFIX + HEAD)
        return bool(heads) and not any(head is None or np.array_equal(head, exported) for head in heads)
    return False


def _get_head_path(state_directory: Path, round_number: int) -> Path:
    return state_directory / HEADS_DIRECTORY_NAME / f"round-{round_number}.bin"


def _compute_model_digest(model: SharedModel) -> str:
    return compute_digest(
        *(array.ravel().view(np.uint8).data for _, array in sorted(model.parameters.items()))
    )


def _list_head_paths(model: SharedModel, digest: str, state_directory: Path) -> tuple[Path, Path]:
    """Return the path of the head of `model`, and the one to use if another model of its round has that."""
    path = _get_head_path(state_directory, model.header.round)
    return path, path.with_stem(f"{path.stem}-{digest[:16]}")


def _find_head(paths: tuple[Path, Path], digest: str) -> _StoredHead | None:
    for path in paths:
        with suppress(FileNotFoundError, DamagedFileError):
            if (head := _read_head(path)).header.model == digest:
                return head
    return None


def _read_head(path: Path) -> _StoredHead:
    try:
        header, groups = unpack_container(read_checked(path, (CONTAINER_MAGIC,)), _Header)
    except ContainerError as error:
        raise DamagedFileError(path) from error
    if "own" not in groups or not is_finite(groups["own"]):
        raise DamagedFileError(path)
    return _StoredHead(path, header, groups["own"])


def _free_head_path(paths: tuple[Path, Path]) -> Path:
    """Return the first of `paths` that holds no intact head. A damaged file there is renamed."""
    for path in paths:
        try:
            _read_head(path)
        except FileNotFoundError:
            return path
        except DamagedFileError:
            damaged_path = path.replace(path.with_name(f"{path.name}.damaged"))
            _logger.warning(
                "%r was damaged, so the head was fitted again to the present tables. If they have changed, "
                "so do the scores. The damaged file is now %r.",
                str(path),
                damaged_path.name,
            )
            return path
        _logger.warning(
            "%r is the head of another model of this round, and is kept. Unless the run was restored, "
            "extended or replaced, %r is damaged: delete it to download the model again.",
            str(path),
            MODEL_FILE_NAME,
        )
    raise InputError(f"{paths[-1]} is the head of another model than its name says; move it away")


def _report_partial_data(data_directory: Path, version: DataVersion) -> None:
    if version.is_partial:
        _logger.warning(
            "the head was fitted to the start of a table in %r that is still being written. Once that is "
            "complete, start the client or `export` again to replace the head and its scores.",
            str(data_directory),
        )


def _report_changed_data(path: Path, data_directory: Path, version: DataVersion | None) -> None:
    if version and version.is_partial:
        _report_partial_data(data_directory, version)
        return
    with suppress(InputError, OSError):
        if version and has_changed(data_directory, version):
            _logger.warning(
                "the tables in %r have changed since this round's head was fitted. That head stays in use; "
                "delete %r to fit it to the new tables.",
                str(data_directory),
                str(path),
            )
