"""Reads every stream of an xz file. `lzma.open` ends silently at padding or at a damaged later stream."""

import io
import lzma
from typing import Any, BinaryIO

_CHUNK_BYTES = 1 << 16


class XzReader(io.RawIOBase):
    """The concatenated content of the streams in `file`."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._decompressor = lzma.LZMADecompressor()

    def readable(self) -> bool:
        """Return True."""
        return True

    def readinto(self, buffer: Any) -> int:
        """Fill the start of `buffer`, and return the byte count, which is 0 only at the end of the file."""
        while True:
            compressed = b""
            if self._decompressor.eof:
                compressed = self._decompressor.unused_data.lstrip(b"\0")
                while not compressed:
                    if not (chunk := self._file.read(_CHUNK_BYTES)):
                        return 0
                    compressed = chunk.lstrip(b"\0")
                self._decompressor = lzma.LZMADecompressor(lzma.FORMAT_XZ)
            elif self._decompressor.needs_input and not (compressed := self._file.read(_CHUNK_BYTES)):
                raise EOFError("the file ends in the middle of an xz stream")
            if content := self._decompressor.decompress(compressed, len(buffer)):
                buffer[: len(content)] = content
                return len(content)
