"""The ONNX file of an export. Its last field is a metadata entry with the digest of all bytes before it."""

import os
from pathlib import Path
from typing import Any

from google.protobuf.message import DecodeError  # type: ignore[import-untyped]

from fallowmere.checked_files import DamagedFileError
from fallowmere.hashing import compute_digest
from fallowmere.serving.onnx_messages import (
    ModelProto,
)
from fallowmere.training.tensor_files import (
    DAMAGED_EXPORT_ADVICE,
    DIGEST_KEY,
    FORMAT_VERSION_KEY,
    VERSIONS_WITHOUT_DIGEST,
)

ONNX_FILE_NAME = "model.onnx"


def encode_onnx_file(model: Any) -> bytes:
    """Return the bytes of a file for `read_onnx_model`."""
    content: bytes = model.SerializeToString()
    return content + _encode_digest_field(content)


def read_onnx_model(path: str | os.PathLike[str]) -> bytes:
    """Return the verified ONNX file at `path`, or in the directory `path`, for an `InferenceSession`."""
    file_path = Path(path, ONNX_FILE_NAME) if Path(path).is_dir() else Path(path)
    stored = file_path.read_bytes()
    content = stored[: -len(_encode_digest_field(b""))]
    if stored[len(content) :] != _encode_digest_field(content) and not _is_legacy_file(stored):
        raise DamagedFileError(file_path, f"its content does not match its digest; {DAMAGED_EXPORT_ADVICE}")
    return stored


def _encode_digest_field(content: bytes) -> bytes:
    """Protobuf merges concatenated messages, so these bytes append an entry to the metadata of `content`."""
    entry = {"key": DIGEST_KEY, "value": compute_digest(content)}
    encoded: bytes = ModelProto(metadata_props=[entry]).SerializeToString()
    return encoded


def _is_legacy_file(stored: bytes) -> bool:
    try:
        metadata = {entry.key: entry.value for entry in ModelProto.FromString(stored).metadata_props}
    except DecodeError:
        return False
    return DIGEST_KEY not in metadata and metadata.get(FORMAT_VERSION_KEY) in VERSIONS_WITHOUT_DIGEST
