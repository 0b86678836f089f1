"""Content-addressed files of replicas and banks.

Their names are restated here, so that the audit imports nothing from the code that it checks.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from fallowmere.hashing import DIGEST_LENGTH, compute_digest

BLOB_DIRECTORY_NAME = "blobs"
PAYLOAD_DIRECTORY_NAME = "payloads"
STAGED_FILE_NAME = "staged.bin"


class _StagedWrite(msgspec.Struct):
    blobs: dict[str, bytes]


def read_verified(directory: Path, digest: str) -> bytes | None:
    """Return the content of the file `digest` in `directory`, or None if it is missing or corrupt."""
    path = directory / digest
    if not digest.isalnum():
        return None
    content = None if path.is_file() else _read_staged_blobs(directory.parent).get(digest)
    if content is None and path.is_file():
        content = path.read_bytes()
    return content if content is not None and compute_digest(content) == digest else None


def _read_staged_blobs(state_directory: Path) -> dict[str, bytes]:
    """Return the blobs of a replica's latest write, which it acknowledges before they have files."""
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        content = (state_directory / STAGED_FILE_NAME).read_bytes()[DIGEST_LENGTH:]
        return msgspec.msgpack.decode(content[8:][: int.from_bytes(content[:8])], type=_StagedWrite).blobs
    return {}
