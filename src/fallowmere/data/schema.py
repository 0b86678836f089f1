"""The column roles that all banks share, as declared in `schema.json`."""

import math
import re
import unicodedata
from collections import Counter
from difflib import get_close_matches
from itertools import product
from pathlib import Path
from typing import Annotated

import msgspec

from fallowmere.errors import InputError

SCHEMA_FILE_NAME = "schema.json"
# Round 1 uploads about 3 kB for each numeric column, so more would not fit the default budget.
MAX_FEATURE_COUNT = 10_000
_MIN_KEY_SIMILARITY = 0.81


def normalize_column_name(name: str) -> str:
    """Return the form in which `Card Type` and `card_type` are the same column."""
    return re.sub(r"[\s_-]+", "_", unicodedata.normalize("NFC", name).strip().casefold())


class SplitColumns(msgspec.Struct, frozen=True):
    """The columns that select the held-out rows: the first of each role, the id and the time."""

    numeric_count: Annotated[int, msgspec.Meta(ge=0)]
    categorical_count: Annotated[int, msgspec.Meta(ge=0)]
    has_id: bool
    has_time: bool


class Schema(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Column names by role.

    `segment` is always a categorical feature and `source` never is, whether or not `categorical` lists
    them: label provenance can leak the label and is absent when scoring.

    Job digests hash the encoded schema, so a field that has its default value is not encoded.

    Attributes:
        id: The column that identifies a transaction.
        time: The column with the time of a transaction. It is a feature only if `numeric` lists it.
        label_delay_days: The age from which the label of a training row is final.
        optional: The features that are null in a file that lacks them.
        split: Set by the leader if columns were added since the first version of a run's series.
    """

    numeric: tuple[str, ...]
    categorical: tuple[str, ...]
    label: str
    source: str
    segment: str
    id: str | None = None
    time: str | None = None
    label_delay_days: float | None = None
    optional: tuple[str, ...] | None = None
    split: SplitColumns | None = None

    def __post_init__(self) -> None:
        if (feature_count := len(self.numeric) + len(self.categorical)) > MAX_FEATURE_COUNT:
            raise ValueError(
                f"numeric and categorical list {feature_count} columns; the limit is {MAX_FEATURE_COUNT}"
            )
        categorical = [name for name in self.categorical if name != self.source]
        if self.segment not in categorical:
            categorical.append(self.segment)
        msgspec.structs.force_setattr(self, "categorical", tuple(categorical))
        for name, count in Counter((*self.feature_columns, self.label, self.source)).items():
            if count > 1:
                raise ValueError(f"column {name!r} is listed {count} times; a column has one role")
        for name, other in product(
            (self.label, self.source, self.segment, *filter(None, (self.id, self.time))), self.feature_columns
        ):
            if name != other and normalize_column_name(name) == normalize_column_name(other):
                raise ValueError(f"{name!r} and {other!r} are two spellings of one column")
        self._check_metadata_columns()
        msgspec.structs.force_setattr(self, "optional", self.optional or None)
        features = set(self.feature_columns)
        if unknown := [name for name in self.optional or () if name not in features]:
            raise ValueError(
                f"optional lists {unknown}, but only numeric and categorical columns can be absent"
            )
        if self.optional and set(self.optional) == features:
            raise ValueError("optional lists every feature, so any file would be a valid table")

    def _check_metadata_columns(self) -> None:
        roles = {normalize_column_name(getattr(self, role)): role for role in ("label", "source", "segment")}
        for role, name in (("id", self.id), ("time", self.time)):
            if name is None:
                continue
            if not name.strip():
                raise ValueError(f"{role} must be the name of a column, but is {name!r}")
            if (other := roles.setdefault(normalize_column_name(name), role)) != role:
                raise ValueError(f"column {name!r} is both {other} and {role}; a column has one role")
        if (days := self.label_delay_days) is not None:
            if not 0 <= days < math.inf:
                raise ValueError(f"label_delay_days must be a number of days from 0, but is {days}")
            if self.time is None:
                raise ValueError("label_delay_days needs time, the column with the time of a transaction")
            # 60 and 60.0 must have one encoding.
            msgspec.structs.force_setattr(self, "label_delay_days", float(days))

    @property
    def feature_columns(self) -> tuple[str, ...]:
        """The columns that scoring needs."""
        return (*self.numeric, *self.categorical)

    @property
    def split_columns(self) -> SplitColumns:
        """`split` as far as this schema has its columns, or by default all columns."""
        split = self.split or SplitColumns(MAX_FEATURE_COUNT, MAX_FEATURE_COUNT, has_id=True, has_time=True)
        return SplitColumns(
            len(self.numeric[: split.numeric_count]),
            len(self.categorical[: split.categorical_count]),
            split.has_id and self.id is not None,
            split.has_time and self.time is not None,
        )

    @property
    def numeric_width(self) -> int:
        """The width of `Rows.numeric`: a scaled value and a null indicator for each numeric column."""
        return 2 * len(self.numeric)

    @property
    def segment_index(self) -> int:
        """The index of the segment column in `categorical`."""
        return self.categorical.index(self.segment)


def load_schema(path: Path) -> Schema:
    """Read the schema in the JSON file `path`. Other keys are ignored, unless they resemble an absent one."""
    try:
        text = path.read_text(encoding="utf-8-sig")
        schema, keys = msgspec.json.decode(text, type=Schema), msgspec.json.decode(text).keys()
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load schema {path}: {error}") from error
    absent_keys = [key for key in Schema.__struct_fields__ if key not in (*keys, "split")]
    for key in sorted(keys - set(Schema.__struct_fields__)):
        name = normalize_column_name(key).removesuffix("_column").removesuffix("_columns")
        if matches := get_close_matches(name, absent_keys, n=1, cutoff=_MIN_KEY_SIMILARITY):
            raise InputError(f"cannot load schema {path}: unknown key {key!r}; did you mean {matches[0]!r}?")
    return schema
