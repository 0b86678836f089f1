"""The bytes of a text file, decompressed and converted to UTF-8."""

import codecs
import io
import re
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import pyarrow as pa

from fallowmere.data.files.format_declaration import FORMAT_FILE_NAME
from fallowmere.data.formats.xz_streams import XzReader
from fallowmere.errors import InputError

_ARROW_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
_READ_BYTES = 1 << 20


def check_declared_encoding(path: Path, encoding: str) -> None:
    """Refuse a file that is UTF-8 beyond ASCII, which an 8-bit `encoding` would read as other characters."""
    if codecs.lookup(encoding).name.startswith("utf-8"):
        return
    with _open_stream(path) as stream:
        blocks = iter(lambda: stream.read(_READ_BYTES), b"")
        try:
            non_ascii_count = sum(not text.isascii() for text in codecs.iterdecode(blocks, "utf-8"))
        except UnicodeDecodeError:
            return
    if non_ascii_count:
        raise InputError(
            f"{path} is UTF-8 text, but {FORMAT_FILE_NAME} declares {encoding!r}; "
            "correct the declaration, or write the file in that encoding"
        )


@contextmanager
def open_text(path: Path, encoding: str | None) -> Iterator[IO[bytes] | io.BufferedIOBase]:
    """Yield the decompressed content of `path`, converted from `encoding` to UTF-8."""
    with _open_stream(path) as stream:
        yield pa.transcoding_input_stream(pa.input_stream(stream), encoding, "utf-8") if encoding else stream


@contextmanager
def _open_stream(path: Path) -> Iterator[IO[bytes] | io.BufferedIOBase]:
    """Yield the decompressed content of `path`."""
    suffix = path.suffix.lower()
    if suffix == ".xz":
        with path.open("rb") as file, io.BufferedReader(XzReader(file)) as content:
            yield content
        return
    if suffix != ".zip":
        with pa.input_stream(path.absolute(), _ARROW_CODECS.get(suffix)) as stream:
            yield stream
        return
    with zipfile.ZipFile(path) as archive:
        names = [name for name in archive.namelist() if not re.match(r"__MACOSX/|.*/$", name)]
        if len(names) != 1:
            raise InputError(f"{path} holds {len(names)} files, expected one CSV file")
        try:
            member = archive.open(names[0])
        except RuntimeError as error:  # The archive is encrypted, or its compression method is unknown.
            raise InputError(f"cannot read {path}: {error}") from error
        with member:
            yield member
