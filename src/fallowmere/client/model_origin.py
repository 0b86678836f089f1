"""`model-origin.json`: what a coordinator has signed about the final model that a bank stores."""

import logging
from pathlib import Path

import msgspec

from fallowmere.checked_files import DamagedFileError, add_json_digest, read_checked_json
from fallowmere.files import write_atomically
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.training.origin import ModelOrigin
from fallowmere.transport.signatures import RoundStatement

MODEL_ORIGIN_FILE_NAME = "model-origin.json"

_logger = logging.getLogger(__name__)


class _StoredOrigin(msgspec.Struct, frozen=True):
    model_digest: str | None
    origin: ModelOrigin | None
    format_version: int = 1


def get_model_origin(statement: RoundStatement) -> ModelOrigin:
    """Return the origin of the round of `statement`."""
    spec = statement.spec
    return ModelOrigin(spec.id, spec.name, spec.parent_digest, statement.time)


def write_model_origin(state_directory: Path, statement: RoundStatement) -> None:
    """Store the origin of the final model that `statement` names."""
    content = msgspec.json.encode(_StoredOrigin(statement.model, get_model_origin(statement)))
    write_atomically(state_directory / MODEL_ORIGIN_FILE_NAME, add_json_digest(content))


def read_model_origin(state_directory: Path, model_blob: Buffer) -> ModelOrigin | None:
    """Return the stored origin of `model_blob`, or None if there is none for that model."""
    try:
        stored = msgspec.json.decode(
            read_checked_json(state_directory / MODEL_ORIGIN_FILE_NAME), type=_StoredOrigin
        )
    except FileNotFoundError:
        return None
    except DamagedFileError as error:
        _logger.warning("%s. The export names no run; start the client to repair that file", error)
        return None
    return stored.origin if stored.model_digest == compute_digest(model_blob) else None
