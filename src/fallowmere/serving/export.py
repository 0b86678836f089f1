"""The exported model: a safetensors file for `predict` and warm starts, and an ONNX graph."""

import importlib.metadata
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from fallowmere.bilevel.problem import CORRECTION, EXPORTED_BLOCKS, SCORED_BLOCKS, WEIGHTING, Arrays
from fallowmere.checked_files import DamagedFileError
from fallowmere.client.model_store import CURRENT_LINK_NAME
from fallowmere.client.own_model import read_head_id_column
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.output_paths import check_outside_tables
from fallowmere.errors import InputError
from fallowmere.files import open_atomically, resolve_output_path
from fallowmere.models.fraud import FraudModel
from fallowmere.serving.alerts import ALERT_RATE_KEY, THRESHOLD_KEY, fit_threshold
from fallowmere.serving.local_bank import LocalBank
from fallowmere.serving.onnx_file import ONNX_FILE_NAME, encode_onnx_file
from fallowmere.serving.onnx_graph import build_onnx_model
from fallowmere.training.blobs import ModelHeader, SharedModel, is_finite
from fallowmere.training.descriptions import compute_tensor_digest
from fallowmere.training.model_probe import ModelProbe
from fallowmere.training.settings import upgrade_settings
from fallowmere.training.tensor_files import (
    DAMAGED_EXPORT_ADVICE,
    DIGEST_KEY,
    FORMAT_VERSION_KEY,
    SAFETENSORS_FILE_NAME,
    encode_tensor_file,
    read_tensor_file,
)
from fallowmere.training.warm_start import PARAMETERS_PREFIX, SCALING_PREFIX, create_export_file


@dataclass(frozen=True)
class Export:
    """An exported model.

    Attributes:
        bank: The bank whose calibrated head `model` has, or None for the shared head.
        id_column: That bank's `TableCache.id_column`.
        digest: Identifies the content.
        threshold: The score from which a row is an alert, if the bank has set an alert rate.
    """

    model: SharedModel
    bank: str | None
    id_column: str | None
    digest: str
    threshold: float | None = None


def export_model(
    model: SharedModel,
    bank: LocalBank | None,
    output_directory: Path,
    alert_rate: float | None = None,
    own_parameters: Arrays | None = None,
) -> list[Path]:
    """Write `model` with the head of `bank`, or with the shared head, and return the paths.

    Only the built-in models have an ONNX form, and only if their categories are not encrypted.
    With `alert_rate`, the export has the threshold at which that share of the bank's rows are alerts.
    `own_parameters` is the result of `bank.personalize_model(model)`, if the caller has it.
    """
    if alert_rate is not None and bank is None:
        raise InputError("an alert rate needs a bank's rows: pass --bank, or export from a bank's bundle")
    for path in (output_directory / SAFETENSORS_FILE_NAME, output_directory / ONNX_FILE_NAME):
        resolve_output_path(path)
        if bank is not None:
            check_outside_tables(path, bank.data_directory)
    architecture, header = model.restore_architecture(), model.header
    probe = ModelProbe(header.settings.model, architecture, header.schema)
    header = msgspec.structs.replace(header, probe_scores=probe.complete_scores(header.probe_scores))
    parameters = model.parameters if bank is None else own_parameters or bank.personalize_model(model)
    scaling = model.scaling.restore_null_codes(parameters)
    blocks = model.parameters | parameters
    if bank is not None:  # The bank's head includes it.
        blocks.pop(CORRECTION, None)
    if WEIGHTING in model.parameters:  # Only a warm start reads it.
        blocks[WEIGHTING] = model.parameters[WEIGHTING]
    tensors, metadata = create_export_file(replace(model, header=header), blocks)
    metadata["bank"] = "" if bank is None else bank.name
    metadata |= {
        "release": importlib.metadata.version("fallowmere"),
        "tensor_digest": compute_tensor_digest(tensors),
    }
    metadata |= model.origin.to_metadata() if model.origin else {}
    if bank is not None and (id_column := read_head_id_column(model, bank.state_directory)) is not None:
        metadata["id_column"] = id_column
    if bank is not None and alert_rate is not None:
        threshold = fit_threshold(replace(model, parameters=blocks, scaling=scaling), bank, alert_rate)
        metadata |= {ALERT_RATE_KEY: repr(alert_rate), THRESHOLD_KEY: repr(threshold)}
    files = {SAFETENSORS_FILE_NAME: encode_tensor_file(tensors, metadata)}
    vocabulary = scaling.vocabulary
    if isinstance(architecture, FraudModel) and not (vocabulary and vocabulary.is_encrypted):
        graph = build_onnx_model(architecture.network, parameters, header.schema, scaling, metadata)
        files[ONNX_FILE_NAME] = encode_onnx_file(graph)
    _replace_files(output_directory, files)
    return [output_directory / name for name in files]


def _replace_files(directory: Path, files: dict[str, bytes]) -> None:
    """Write all of `files` before the first rename. The directory never holds files of two exports."""
    directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        for name, content in reversed(files.items()):
            file = stack.enter_context(open_atomically(directory / name, is_private=False))
            file.write(content)
            file.flush()
        resolve_output_path(directory / ONNX_FILE_NAME).unlink(missing_ok=True)


def read_export(path: Path) -> Export:
    """Read and verify an exported safetensors file, or the one in the directory `path`."""
    path = find_export_file(path)
    tensors, metadata = file = read_tensor_file(path)
    try:
        version = metadata[FORMAT_VERSION_KEY]
        fields = metadata.keys() & ModelHeader.__struct_fields__
        header = msgspec.convert({name: msgspec.json.decode(metadata[name]) for name in fields}, ModelHeader)
        scaling = Scaling.from_arrays(
            {name.removeprefix(SCALING_PREFIX): array for name, array in tensors.items()}
        )
        parameters = {
            name: tensors[PARAMETERS_PREFIX + name]
            for name in EXPORTED_BLOCKS
            if name in SCORED_BLOCKS or PARAMETERS_PREFIX + name in tensors
        }
    except (KeyError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path} as an exported {SAFETENSORS_FILE_NAME}: {error}") from error
    if DIGEST_KEY not in metadata and not is_finite(parameters):
        raise DamagedFileError(path, f"its parameters contain NaN or infinity; {DAMAGED_EXPORT_ADVICE}")
    if version == "1":
        scaling = scaling.use_version_one_spellings()
        header = msgspec.structs.replace(header, settings=upgrade_settings(header.settings))
    return Export(
        SharedModel(header, parameters, scaling),
        metadata.get("bank") or None,
        metadata.get("id_column"),
        metadata.get(DIGEST_KEY) or file.compute_digest(),
        float(metadata[THRESHOLD_KEY]) if THRESHOLD_KEY in metadata else None,
    )


def load_export(path: Path) -> SharedModel:
    """Return the model of `read_export`."""
    return read_export(path).model


def list_export_files(path: Path) -> list[Path]:
    """Return the files of the export that `load_export` reads from `path`."""
    return [path / name for name in (SAFETENSORS_FILE_NAME, ONNX_FILE_NAME)] if path.is_dir() else [path]


def find_export_file(path: Path) -> Path:
    """Return the safetensors file that `read_export` reads for `path`."""
    if not path.is_dir():
        return path
    if not (path / SAFETENSORS_FILE_NAME).exists():
        patterns = (f"{prefix}{CURRENT_LINK_NAME}/{SAFETENSORS_FILE_NAME}" for prefix in ("", "*/"))
        if found := sorted(str(file.parent) for pattern in patterns for file in path.glob(pattern)):
            raise InputError(f"{path} is not an export; pass {' or '.join(found)}")
    return path / SAFETENSORS_FILE_NAME
