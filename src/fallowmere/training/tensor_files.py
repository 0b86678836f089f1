"""Safetensors files whose metadata holds the digest of their content."""

from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save

from fallowmere.checked_files import DamagedFileError
from fallowmere.codec.container import NamedArrays
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest

SAFETENSORS_FILE_NAME = "model.safetensors"
DIGEST_KEY = "digest"
FORMAT_VERSION_KEY = "format_version"
# A reader of version 4 would ignore the trees, and one of version 5 the range gaps, and so give wrong scores.
EXPORT_FORMAT_VERSION, VERSION_WITHOUT_GAPS = "6", "5"
VERSIONS_WITH_DIGEST = ("4", VERSION_WITHOUT_GAPS, EXPORT_FORMAT_VERSION)
VERSIONS_WITHOUT_DIGEST = ("1", "2", "3")
DAMAGED_EXPORT_ADVICE = "copy or export it again"


class TensorFile(NamedTuple):
    """The content of a safetensors file."""

    tensors: NamedArrays
    metadata: dict[str, str]

    def compute_digest(self) -> str:
        """Return the digest of the tensors and the other metadata, whatever their order in the file."""
        tensors = sorted(self.tensors.items())
        metadata = sorted(item for item in self.metadata.items() if item[0] != DIGEST_KEY)
        index = [(name, tensor.dtype.str, tensor.shape) for name, tensor in tensors]
        contents = (tensor.ravel().view(np.uint8).data for _, tensor in tensors)
        return compute_digest(msgspec.json.encode([metadata, index]), *contents)


def encode_tensor_file(tensors: NamedArrays, metadata: Mapping[str, str]) -> bytes:
    """Return the bytes of a file for `read_tensor_file`."""
    file = TensorFile({name: np.ascontiguousarray(array) for name, array in tensors.items()}, dict(metadata))
    return save(file.tensors, file.metadata | {DIGEST_KEY: file.compute_digest()})


def read_tensor_file(path: Path) -> TensorFile:
    """Return the verified content of the export at `path`, or raise `InputError` with the cause."""
    try:
        # safetensors reports every failure to open a file as a missing file.
        with path.open("rb"), safe_open(path, "numpy") as reader:
            names = reader.keys()
            file = TensorFile({name: reader.get_tensor(name) for name in names}, reader.metadata() or {})
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror or error}") from error
    except (SafetensorError, TypeError) as error:
        raise InputError(f"cannot read {path}: it is damaged or not a safetensors file: {error}") from error
    version = file.metadata.get(FORMAT_VERSION_KEY)
    if version not in (None, *VERSIONS_WITHOUT_DIGEST, *VERSIONS_WITH_DIGEST):
        raise InputError(
            f"{path} has export format version {version}, expected 1 to {EXPORT_FORMAT_VERSION}: "
            "it is damaged or from a newer release"
        )
    has_digest = DIGEST_KEY in file.metadata or version in VERSIONS_WITH_DIGEST
    if has_digest and file.metadata.get(DIGEST_KEY) != file.compute_digest():
        raise DamagedFileError(path, f"its content does not match its digest; {DAMAGED_EXPORT_ADVICE}")
    return file
