"""How a bank writes the text of its tables, as it declares in a file beside them."""

from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.errors import InputError

FORMAT_FILE_NAME = "table-format.json"


class TableFormat(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """What is None is inferred from each file, which is refused if that is ambiguous.

    Attributes:
        thousands_mark: The empty text if digits are not grouped.
        escape_character: What precedes a quote in a quoted value. In RFC 4180 that is another quote.
        encoding: The name of a Python codec. None is UTF-8.
    """

    separator: Literal[",", ";", "\t", "|"] | None = None
    decimal_mark: Literal[".", ","] | None = None
    thousands_mark: Literal["", ".", ",", " ", "'"] | None = None
    escape_character: Literal['"', "\\"] | None = None
    encoding: str | None = None

    def __post_init__(self) -> None:
        if self.decimal_mark is None and self.thousands_mark in (".", ","):
            msgspec.structs.force_setattr(self, "decimal_mark", "," if self.thousands_mark == "." else ".")
        if self.decimal_mark and self.decimal_mark == self.thousands_mark:
            raise ValueError(f"decimal_mark and thousands_mark are both {self.decimal_mark!r}")
        if self.thousands_mark is not None and self.decimal_mark is None:
            raise ValueError(f"thousands_mark = {self.thousands_mark!r} needs decimal_mark")
        try:
            "".encode("utf-8" if self.encoding is None else self.encoding)
        except LookupError:
            raise ValueError(f"encoding {self.encoding!r} is unknown; an example is cp1252") from None


def load_table_format(table_path: Path) -> TableFormat:
    """Return the declaration in the directory that contains the table at `table_path`."""
    path = table_path.parent / FORMAT_FILE_NAME
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=TableFormat)
    except FileNotFoundError:
        return TableFormat()
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load {path}: {error}") from error


def format_advice(*examples: str) -> str:
    """Return the end of an error message that proposes one of the JSON objects `examples`."""
    return f"declare {' or '.join(examples)} in {FORMAT_FILE_NAME} beside the table"
