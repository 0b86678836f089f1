"""Digests that are stored with a file and verified when it is read (docs/models.md, Damaged files).

A file of this project's own format starts with the digest of its content. A file whose bytes are fixed,
such as a committed blob, has its digest in a second file. Other formats embed one, and call `verify_digest`.
"""

from contextlib import suppress
from pathlib import Path

from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.hashing import DIGEST_LENGTH, Buffer, compute_digest

_JSON_PREFIX, _JSON_SEPARATOR, _JSON_SUFFIX = b'{"digest":"', b'","content":', b"}"


class DamagedFileError(InputError):
    """The content of the file `path` is not what was written. `advice` says how to recover."""

    def __init__(self, path: Path, advice: str = "") -> None:
        super().__init__(path, advice)
        self.path, self.advice = path, advice

    def __str__(self) -> str:
        return f"{self.path} is damaged: {self.advice or 'its content does not match its digest'}"


def verify_digest(path: Path, stored_digest: Buffer, *parts: Buffer) -> None:
    """Raise `DamagedFileError` for `path` unless `stored_digest` is the digest of `parts`."""
    if bytes(stored_digest) != compute_digest(*parts).encode():
        raise DamagedFileError(path)


def add_digest(*parts: Buffer) -> tuple[Buffer, ...]:
    """Return the parts of a file for which `read_checked` returns the concatenation of `parts`."""
    return compute_digest(*parts).encode(), *parts


def read_checked(path: Path, legacy_prefixes: tuple[bytes, ...] = ()) -> memoryview:
    """Invert `add_digest`, or raise `DamagedFileError`.

    A file that starts with one of `legacy_prefixes` is from a release without digests, and is returned whole.
    No damage in place makes a valid file of that kind out of a new one, whose content has another offset.
    """
    stored = path.read_bytes()
    if stored.startswith(legacy_prefixes):
        return memoryview(stored)
    content = memoryview(stored)[DIGEST_LENGTH:]
    verify_digest(path, stored[:DIGEST_LENGTH], content)
    return content


def add_json_digest(encoded: bytes) -> bytes:
    """Return a JSON document for which `read_checked_json` returns the JSON text `encoded`."""
    return _JSON_PREFIX + compute_digest(encoded).encode() + _JSON_SEPARATOR + encoded + _JSON_SUFFIX


def read_checked_json(path: Path, legacy_prefixes: tuple[bytes, ...] = ()) -> bytes:
    """Invert `add_json_digest`, or raise `DamagedFileError`. `legacy_prefixes` are as in `read_checked`."""
    stored = path.read_bytes()
    if stored.startswith(legacy_prefixes):
        return stored
    encoded = stored[len(_JSON_PREFIX) + DIGEST_LENGTH + len(_JSON_SEPARATOR) : -len(_JSON_SUFFIX)]
    if stored != add_json_digest(encoded):
        raise DamagedFileError(path)
    return encoded


def get_digest_path(path: Path) -> Path:
    """Return the file in which `write_with_digest_file` stores the digest of `path`."""
    return path.with_name(f"{path.name}.digest")


def write_with_digest_file(path: Path, content: Buffer) -> None:
    """Replace `path` by exactly `content`, and store its digest in a second file.

    That file is written first and also lists the intact previous content, so a crash leaves a valid pair.
    """
    digests = {compute_digest(content)}
    with suppress(FileNotFoundError, DamagedFileError):
        digests.add(compute_digest(read_with_digest_file(path)))
    write_atomically(get_digest_path(path), "".join(f"{digest}\n" for digest in sorted(digests)).encode())
    write_atomically(path, content)


def read_with_digest_file(path: Path) -> bytes:
    """Invert `write_with_digest_file`, or raise `DamagedFileError`. Earlier releases wrote only `path`."""
    content, digest_path = path.read_bytes(), get_digest_path(path)
    with suppress(FileNotFoundError):
        if compute_digest(content).encode() not in digest_path.read_bytes():
            raise DamagedFileError(path, f"its content does not match {digest_path.name}")
    return content
