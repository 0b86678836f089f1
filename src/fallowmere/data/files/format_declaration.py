"""How a bank writes the text of its tables, as it declares in a file beside them."""

import re
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.errors import InputError

FORMAT_FILE_NAME = "table-format.json"
# Its day is also a valid month, so that two formats with both orders contradict each other.
_EXAMPLE_TIME = datetime(2024, 3, 1, 18, tzinfo=UTC)


class TableFormat(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """What is None is inferred from each file, which is refused if that is ambiguous.

    Attributes:
        thousands_mark: The empty text if digits are not grouped.
        escape_character: What precedes a quote in a quoted value. In RFC 4180 that is another quote.
        encoding: The name of a Python codec. None is UTF-8.
        time_formats: `strptime` formats of dates and times that are not in ISO 8601.
        check_totals: False if every row is a transaction, even one that looks like a total.
    """

    separator: Literal[",", ";", "\t", "|"] | None = None
    decimal_mark: Literal[".", ","] | None = None
    thousands_mark: Literal["", ".", ",", " ", "'"] | None = None
    escape_character: Literal['"', "\\"] | None = None
    encoding: str | None = None
    time_formats: tuple[str, ...] = ()
    check_totals: bool = True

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
        for time_format in self.time_formats:
            self._check_time_format(time_format)

    def parse_time(self, text: str) -> datetime | None:
        """Return `text` in the first of `time_formats` that fits, or None. Without a zone it is in UTC."""
        for time_format in self.time_formats:
            with suppress(ValueError, re.error):
                time = datetime.strptime(text, time_format)
                return time.replace(tzinfo=time.tzinfo or UTC)
        return None

    def _check_time_format(self, time_format: str) -> None:
        text = _EXAMPLE_TIME.strftime(time_format)
        if re.fullmatch(r"[\d\s]*[.,]?\d*", text) or "%Z" in time_format:
            raise ValueError(
                f"time_formats has {time_format!r}, but neither a plain number nor a zone name is supported"
            )
        time = self.parse_time(text)
        if time is None or time.date() != _EXAMPLE_TIME.date() or time.hour not in (0, _EXAMPLE_TIME.hour):
            raise ValueError(
                f"time_formats reads {text!r}, which is {_EXAMPLE_TIME:%Y-%m-%d %H:%M} in {time_format!r}, "
                f"as {time}; each format needs a year, a month and a day, and must not contradict another"
            )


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
