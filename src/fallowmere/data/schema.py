"""The column roles that all banks share, as declared in `schema.json`."""

import re
import unicodedata
from collections import Counter
from itertools import product
from pathlib import Path

import msgspec

from fallowmere.errors import InputError

SCHEMA_FILE_NAME = "schema.json"


def normalize_column_name(name: str) -> str:
    """Return the form in which `Card Type` and `card_type` are the same column."""
    return re.sub(r"[\s_-]+", "_", unicodedata.normalize("NFC", name).strip().casefold())


class Schema(msgspec.Struct, frozen=True, kw_only=True):
    """Column names by role.

    `segment` is always a categorical feature and `source` never is, whether or not `categorical` lists
    them: label provenance can leak the label and is absent when scoring.
    """

    numeric: tuple[str, ...]
    categorical: tuple[str, ...]
    label: str
    source: str
    segment: str

    def __post_init__(self) -> None:
        categorical = [name for name in self.categorical if name != self.source]
        if self.segment not in categorical:
            categorical.append(self.segment)
        msgspec.structs.force_setattr(self, "categorical", tuple(categorical))
        for name, count in Counter((*self.feature_columns, self.label, self.source)).items():
            if count > 1:
                raise ValueError(f"column {name!r} is listed {count} times; a column has one role")
        for name, other in product((self.label, self.source, self.segment), self.feature_columns):
            if name != other and normalize_column_name(name) == normalize_column_name(other):
                raise ValueError(f"{name!r} and {other!r} are two spellings of one column")

    @property
    def feature_columns(self) -> tuple[str, ...]:
        """The columns that scoring needs."""
        return (*self.numeric, *self.categorical)

    @property
    def numeric_width(self) -> int:
        """The width of `Rows.numeric`: a scaled value and a null indicator for each numeric column."""
        return 2 * len(self.numeric)

    @property
    def segment_index(self) -> int:
        """The index of the segment column in `categorical`."""
        return self.categorical.index(self.segment)


def load_schema(path: Path) -> Schema:
    """Read the schema in the JSON file `path`."""
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Schema)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load schema {path}: {error}") from error
