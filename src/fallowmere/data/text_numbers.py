"""Numbers and times that are stored as text. `1,234` is read only if its file shows what the comma means."""

import re
from contextlib import suppress
from datetime import UTC, datetime
from functools import cached_property
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.compute as pc

_NULL_NUMBERS = ["", "na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "none", "\\n"]
_OTHER_MARK = {".": ",", ",": "."}
_AMBIGUOUS_NUMBER = r"^[-+]?[1-9]\d{0,2}[.,]\d{3}$"
GROUP_SEPARATORS = "'\u2019 \u00a0\u202f"
_TIME_START = r"^(\d{4}[-/]\d\d[-/]\d\d|\d+:\d\d)"
_TIME_OF_DAY = re.compile(r"(\d{1,9}):([0-5]\d)(?::([0-5]\d(?:\.\d+)?))?(?: ?([AP])M)?", re.IGNORECASE)
_ZONED_TIME = re.compile(
    r"(.*?:[\d.,]+) ?(?:UTC|GMT|Z)? ?([-+][\d:]+)?(?: UTC)?(?: ?\[?([A-Z]\w+/[\w/-]+)\]?)?"
)
_PROBE_ROW_COUNT = 256


class TextValueError(ValueError):
    """The value at `index` is not what `expected` describes."""

    def __init__(self, index: int, expected: str) -> None:
        self.index, self.expected = index, expected


class DecimalMarks:
    """What the batches of one file have shown about its decimal marks.

    Attributes:
        is_point_default: Whether `1.234` is a fraction if no value of the file decides it.
    """

    def __init__(self, is_point_default: bool) -> None:
        self.is_point_default = is_point_default
        self._batches: list[pa.RecordBatch] = []
        self._column_marks: dict[str, str] = {}

    def observe_batch(self, columns: pa.RecordBatch) -> None:
        """Make `columns` the current batch. The evidence is the first and the current batch."""
        self._batches[1:] = [columns]

    def list_samples(self, name: str) -> list[pa.Array]:
        """Return the text of the column `name` in the first and the current batch."""
        return [batch[name].cast(pa.string()) for batch in self._batches]

    def find_column_mark(self, name: str) -> str | None:
        """Return the decimal mark that the values of the column `name` prove, if any."""
        if name not in self._column_marks:
            samples = self.list_samples(name)
            mark = next(filter(None, map(_find_mark, (samples[0][:_PROBE_ROW_COUNT], *samples))), None)
            if mark is None:
                return None
            self._column_marks[name] = mark
        return self._column_marks[name]

    @cached_property
    def file_marks(self) -> set[str]:
        """The decimal marks that the requested columns of the first batch prove."""
        columns = (column for column in self._batches[0].columns if column.type == pa.string())
        return set(filter(None, map(_find_mark, columns)))


def parse_numbers(column: pa.Array, name: str, marks: DecimalMarks) -> pa.Array:
    """Return the numbers or times in the text column `name` as float64, or raise `TextValueError`."""
    with suppress(pa.ArrowInvalid):
        numbers = pc.if_else(pc.equal(column, ""), None, column).cast(pa.float64())
        if not pc.match_substring(column, ".").true_count or marks.find_column_mark(name) == ".":
            return numbers
    text = pc.utf8_trim_whitespace(column)
    text = pc.if_else(pc.is_in(pc.ascii_lower(text), pa.array(_NULL_NUMBERS)), None, text)
    if _count_matches(text.drop_null()[:1], _TIME_START):
        return pa.array([_parse_time(*item) for item in enumerate(text.to_pylist())], pa.float64())
    text = _normalize_signs(text)
    mark = _choose_mark(text, name, marks)
    number = rf"((\d+|{_get_grouped_pattern(mark)})([{mark}]\d*)?|[{mark}]\d+)(e[-+]?\d+)?"
    is_valid = pc.match_substring_regex(text, rf"^([-+]?({number}|inf|infinity)|true|false)$")
    if is_valid.false_count:
        expected = f"a number such as 1234{mark}5 without a unit, or an ISO 8601 time"
        raise TextValueError(pc.index(is_valid, False).as_py(), expected)
    text = pc.replace_substring_regex(text, f"[{_OTHER_MARK[mark]}{GROUP_SEPARATORS}]", "")
    for old, new in ((mark, "."), ("true", "1"), ("false", "0")):
        text = pc.replace_substring(text, old, new)
    return text.cast(pa.float64())


def _count_matches(text: pa.Array, pattern: str) -> int:
    return int(pc.match_substring_regex(text, pattern).true_count)


def _get_grouped_pattern(mark: str) -> str:
    """Return the pattern of an integer with thousands separators, or with those of India."""
    separator = f"[{_OTHER_MARK[mark]}{GROUP_SEPARATORS}]"
    return rf"[1-9](\d{{0,2}}({separator}\d{{3}})*|\d?(,\d\d)+){separator}\d{{3}}"


def _normalize_signs(text: pa.Array) -> pa.Array:
    """Return `text` in lower case, with `(5)`, `5-` and the Unicode minus sign written as `-5`."""
    text = pc.replace_substring(pc.ascii_lower(text), "\u2212", "-")
    if _count_matches(text, r"[-)]$"):
        return pc.replace_substring_regex(text, r"^\((.+)\)$|^(.+)-$", r"-\1\2")
    return text


def _find_mark(text: pa.Array) -> str | None:
    """Return the mark that most values of `text` prove, since the other mark would make them invalid."""
    counts = {}
    for mark, other in _OTHER_MARK.items():
        fraction = rf"\d*[{mark}](\d\d?|\d{{4,}}|\d+[eE][-+]?\d+)"
        long_integer = rf"(0\d*|\d{{4,}}|{_get_grouped_pattern(mark)})?[{mark}]\d+"
        groups = rf"[1-9]\d{{0,2}}([{other}]\d{{3}}){{2,}}"
        counts[mark] = _count_matches(
            text, rf"^[-+(\s{chr(0x2212)}]*({fraction}|{long_integer}|{groups})[-)\s]*$"
        )
    return max(counts, key=counts.__getitem__) if any(counts.values()) else None


def _choose_mark(text: pa.Array, name: str, marks: DecimalMarks) -> str:
    """Return the decimal mark of the column `name`, or raise if a value of `text` stays ambiguous."""
    mark = marks.find_column_mark(name)
    is_ambiguous = pc.match_substring_regex(text, _AMBIGUOUS_NUMBER)
    if not is_ambiguous.true_count:
        return mark or "."
    sample = pc.utf8_trim_whitespace(pa.concat_arrays(marks.list_samples(name)))
    if mark is None:
        candidates = marks.file_marks
        if marks.is_point_default:
            candidates = set() if candidates == {","} else {"."}
        # No format writes both 450 and 12.500 for fractions.
        is_grouped = _count_matches(sample, r"^-?[1-9]\d{0,2}$") and _count_matches(sample, r"[.,]\d\d0$")
        if len(candidates) == 1 and not is_grouped:
            [mark] = candidates
    elif _count_matches(sample, rf"[{_OTHER_MARK[mark]}]\d+[.,]"):
        return mark
    if mark is not None:
        is_ambiguous = pc.and_not(is_ambiguous, pc.match_substring(text, mark))
    if mark is None or is_ambiguous.true_count:
        raise TextValueError(
            pc.index(is_ambiguous, True).as_py(),
            "a number without a thousands separator, or a fraction that does not have exactly three digits",
        )
    return mark


def _parse_time(index: int, text: str | None) -> float | None:
    """Return seconds since 1970, or since midnight. A time without a zone is in UTC, as in Parquet."""
    if text is None:
        return None
    if match := _TIME_OF_DAY.fullmatch(text):
        hours = int(match[1]) % 12 + 12 * (match[4] in "Pp") if match[4] else int(match[1])
        return 3600 * hours + 60 * int(match[2]) + float(match[3] or 0)
    local, offset, zone = match.groups("") if (match := _ZONED_TIME.fullmatch(text)) else (text, "", "")
    try:
        time = datetime.fromisoformat(local.replace("/", "-").upper() + offset)
        return time.replace(tzinfo=time.tzinfo or (ZoneInfo(zone) if zone else UTC)).timestamp()
    except (ValueError, KeyError, OSError):
        raise TextValueError(index, "a time such as 2024-03-31 18:05:00 +01:00") from None
