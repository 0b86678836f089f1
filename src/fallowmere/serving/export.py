"""The exported model: a safetensors file for `predict` and warm starts, and an ONNX graph."""

from pathlib import Path

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save

from fallowmere.bilevel.problem import EXPORTED_BLOCKS, SCORED_BLOCKS, WEIGHTING
from fallowmere.client.own_model import read_head_id_column
from fallowmere.data.output_paths import check_outside_tables
from fallowmere.data.scaling import Scaling
from fallowmere.errors import InputError
from fallowmere.files import resolve_output_path, write_atomically
from fallowmere.models.fraud import FraudModel
from fallowmere.serving.checkpoints import LocalBank
from fallowmere.serving.onnx_graph import build_onnx_model
from fallowmere.training.blobs import ModelHeader, SharedModel
from fallowmere.training.settings import upgrade_settings
from fallowmere.training.warm_start import PARAMETERS_PREFIX, SCALING_PREFIX

EXPORT_FORMAT_VERSION = "3"
SAFETENSORS_FILE_NAME = "model.safetensors"
ONNX_FILE_NAME = "model.onnx"


def export_model(model: SharedModel, bank: LocalBank | None, output_directory: Path) -> list[Path]:
    """Write `model` with the head of `bank`, or with the shared head, and return the paths.

    Only the built-in models have an ONNX form, and only if their categories are not encrypted.
    """
    for path in (output_directory / SAFETENSORS_FILE_NAME, output_directory / ONNX_FILE_NAME):
        resolve_output_path(path)
        if bank is not None:
            check_outside_tables(path, bank.data_directory)
    header = model.header
    parameters = model.parameters if bank is None else bank.personalize_model(model)
    scaling = model.scaling.restore_null_codes(parameters)
    blocks = model.parameters | parameters
    if WEIGHTING in model.parameters:  # Only a warm start reads it.
        blocks[WEIGHTING] = model.parameters[WEIGHTING]
    tensors = {PARAMETERS_PREFIX + name: blocks[name] for name in EXPORTED_BLOCKS if name in blocks}
    tensors |= {SCALING_PREFIX + name: array for name, array in scaling.to_arrays().items()}
    metadata = {
        name: msgspec.json.encode(value).decode() for name, value in msgspec.to_builtins(header).items()
    }
    metadata |= {"format_version": EXPORT_FORMAT_VERSION, "bank": "" if bank is None else bank.name}
    if bank is not None and (id_column := read_head_id_column(model, bank.state_directory)) is not None:
        metadata["id_column"] = id_column
    files = {
        SAFETENSORS_FILE_NAME: save(
            {name: np.ascontiguousarray(array) for name, array in tensors.items()}, metadata
        )
    }
    architecture = model.restore_architecture()
    vocabulary = scaling.vocabulary
    if isinstance(architecture, FraudModel) and not (vocabulary and vocabulary.is_encrypted):
        graph = build_onnx_model(architecture.network, parameters, header.schema, scaling, metadata)
        files[ONNX_FILE_NAME] = graph.SerializeToString()
    output_directory.mkdir(parents=True, exist_ok=True)
    resolve_output_path(output_directory / ONNX_FILE_NAME).unlink(missing_ok=True)
    for name, content in files.items():
        write_atomically(output_directory / name, content)
    return [output_directory / name for name in files]


def load_export(path: Path) -> SharedModel:
    """Read an exported safetensors file, or the one in the directory `path`."""
    path = _find_file(path)
    try:
        with safe_open(path, "numpy") as file:
            metadata, names = file.metadata() or {}, file.keys()
            tensors = {name: file.get_tensor(name) for name in names}
        if (version := metadata.get("format_version")) not in ("1", "2", EXPORT_FORMAT_VERSION):
            raise InputError(
                f"{path} has export format version {version}, expected 1 to {EXPORT_FORMAT_VERSION}"
            )
        fields = metadata.keys() & ModelHeader.__struct_fields__
        header = msgspec.convert({name: msgspec.json.decode(metadata[name]) for name in fields}, ModelHeader)
        scaling = Scaling.from_arrays(
            {name.removeprefix(SCALING_PREFIX): array for name, array in tensors.items()}
        )
        if version == "1":
            scaling = scaling.use_version_one_spellings()
            header = msgspec.structs.replace(header, settings=upgrade_settings(header.settings))
        return SharedModel(
            header,
            {
                name: tensors[PARAMETERS_PREFIX + name]
                for name in EXPORTED_BLOCKS
                if name in SCORED_BLOCKS or PARAMETERS_PREFIX + name in tensors
            },
            scaling,
        )
    except (OSError, KeyError, SafetensorError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path} as an exported {SAFETENSORS_FILE_NAME}: {error}") from error


def list_export_files(path: Path) -> list[Path]:
    """Return the files of the export that `load_export` reads from `path`."""
    return [path / name for name in (SAFETENSORS_FILE_NAME, ONNX_FILE_NAME)] if path.is_dir() else [path]


def is_calibrated(path: Path) -> bool:
    """Return whether the export at `path` has a bank's head, whose scores are probabilities."""
    return bool(_read_metadata(path).get("bank"))


def read_id_column(path: Path) -> str | None:
    """Return the `TableCache.id_column` of the bank whose export is at `path`."""
    return _read_metadata(path).get("id_column")


def _read_metadata(path: Path) -> dict[str, str]:
    with safe_open(_find_file(path), "numpy") as file:
        return dict(file.metadata())


def _find_file(path: Path) -> Path:
    return path / SAFETENSORS_FILE_NAME if path.is_dir() else path
