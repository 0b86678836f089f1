"""Numbers and times that are stored as text. `1,234` is read only if its file shows what the comma means."""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.compute as pc

from fallowmere.data.files.format_declaration import TableFormat, format_advice
from fallowmere.data.values.column_scans import ColumnReader, ColumnScan

_NULL_NUMBERS = ["", "na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "none", "\\n"]
_OTHER_MARK = {".": ",", ",": "."}
_AMBIGUOUS_NUMBER = r"^[-+]?[1-9]\d{0,2}[.,]\d{3}$"
GROUP_SEPARATORS = "'\u2019 \u00a0\u202f"
_TIME_START = r"^(\d{4}[-/]\d\d[-/]\d\d|\d+:\d\d)"
_TIME_OF_DAY = re.compile(r"(\d{1,9}):([0-5]\d)(?::([0-5]\d(?:\.\d+)?))?(?: ?([AP])M)?", re.IGNORECASE)
_ZONED_TIME = re.compile(
    r"(.*?:[\d.,]+) ?(?:UTC|GMT|Z)? ?([-+][\d:]+)?(?: UTC)?(?: ?\[?([A-Z]\w+/[\w/-]+)\]?)?"
)
# `fromisoformat` takes any character for the T, and a fraction of an hour for one of a second.
_ISO_TIME = re.compile(
    r"\d{4}-\d\d-\d\d([T ]\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)?(Z|[-+]\d\d(:?\d\d){0,2})?)?", re.ASCII
)
_TIME_EXAMPLE = "a time such as 2024-03-31 18:05:00 +01:00"
_OTHER_DATE = re.compile(
    r"(\d\d?[./-]\d\d?[./-]|\d\d?[ ./-]*[a-z]{3}\D*|[a-z]{3,9} \d\d?,? )\d\d", re.IGNORECASE
)
_TIME_ADVICE = format_advice('a format such as {"time_formats": ["%d.%m.%Y %H:%M"]}')
_PROBE_ROW_COUNT = 256
MARK_ADVICE = "or " + format_advice('{"decimal_mark": "."}', '{"decimal_mark": ","}')


def _get_grouped_pattern(mark: str) -> str:
    """Return the pattern of an integer with thousands separators, or with those of India."""
    separator = f"[{_OTHER_MARK[mark]}{GROUP_SEPARATORS}]"
    return rf"[1-9](\d{{0,2}}({separator}\d{{3}})*|\d?(,\d\d)+){separator}\d{{3}}"


def _get_proof_pattern(mark: str) -> str:
    """Return the pattern of a number that is valid only if `mark` is the decimal mark."""
    fraction = rf"\d*[{mark}](\d\d?|\d{{4,}}|\d+[eE][-+]?\d+)"
    long_integer = rf"(0\d*|\d{{4,}}|{_get_grouped_pattern(mark)})?[{mark}]\d+"
    groups = rf"[1-9]\d{{0,2}}([{_OTHER_MARK[mark]}]\d{{3}}){{2,}}"
    return rf"^[-+(\s{chr(0x2212)}]*({fraction}|{long_integer}|{groups})[-)\s]*$"


_PROOFS = {mark: _get_proof_pattern(mark) for mark in _OTHER_MARK}
# By decimal mark: a number that has the other mark as a thousands separator, and then a second mark.
_GROUP_PROOFS = {mark: rf"[{other}]\d+[.,]" for mark, other in _OTHER_MARK.items()}
# No format writes both 450 and 12.500 for fractions.
SHORT_INTEGER, PADDED_GROUP = r"^[-+(]?[1-9]\d{0,2}[-)]?$", r"[.,]\d\d0[-)]?$"
_NUMBER_PATTERNS = (*_PROOFS.values(), *_GROUP_PROOFS.values(), SHORT_INTEGER, PADDED_GROUP)


class TextValueError(ValueError):
    """The value at `index` is not what `expected` describes."""

    def __init__(self, index: int, expected: str) -> None:
        self.index, self.expected = index, expected


class DecimalMarks:
    """What the whole of one file shows about its decimal marks. The file is searched only on demand.

    Attributes:
        separator: That of a CSV file; None for Parquet.
        declared: A declared decimal mark holds for every column, and needs no evidence.
        is_in_memory: Whether the table is no file, and so cannot have a declaration.
        column_marks: The decimal mark of each column for which a value has proved one.
        is_time: Whether each column that has had a value holds times.
        latest_results: The latest argument and result of `parse_numbers` for each column.
    """

    def __init__(
        self,
        separator: str | None,
        read_columns: ColumnReader,
        numeric_names: Sequence[str],
        declared: TableFormat,
        is_in_memory: bool = False,
    ) -> None:
        """Only the columns `numeric_names` are evidence for other columns."""
        self.separator, self.declared, self.is_in_memory = separator, declared, is_in_memory
        self.column_marks: dict[str, str] = {}
        self.is_time: dict[str, bool] = {}
        self.latest_results: dict[str, tuple[pa.Array, pa.Array]] = {}
        self._read_columns, self._numeric_names = read_columns, tuple(numeric_names)
        self._scans: dict[tuple[tuple[str, ...], tuple[str, ...]], ColumnScan] = {}

    @property
    def has_decimal_commas(self) -> bool:
        """Whether a category such as `1,5` is a fraction."""
        return self.declared.decimal_mark == "," if self.declared.decimal_mark else self.separator == ";"

    @property
    def has_searched(self) -> bool:
        """Whether the reading of a value so far could depend on later rows of the file."""
        return bool(self._scans)

    @property
    def has_used_evidence(self) -> bool:
        """Whether the reading of a value so far could depend on other rows of the file."""
        return bool(self._scans or self.column_marks or self.is_time)

    def has_value(self, name: str, *patterns: str) -> bool:
        """Return whether a value of the column `name`, in any row, matches one of `patterns`."""
        if name in self._numeric_names and set(patterns) <= set(_NUMBER_PATTERNS):
            return self._get_scan(self._numeric_names, _NUMBER_PATTERNS).has_match([name], *patterns)
        return self._get_scan((name,), patterns).has_match([name], *patterns)

    def is_proved(self, mark: str, excluded_name: str | None = None) -> bool:
        """Return whether a value of any numeric column but `excluded_name` proves the decimal mark `mark`."""
        if self.declared.decimal_mark:
            return mark == self.declared.decimal_mark
        scan = self._get_scan(self._numeric_names, _NUMBER_PATTERNS)
        return scan.has_match([name for name in self._numeric_names if name != excluded_name], _PROOFS[mark])

    def find_file_mark(self) -> str | None:
        """Return the decimal mark of a column that proves none, or None if the file leaves it open."""
        if self.separator != ";":
            return "," if not self.is_proved(".") and self.is_proved(",") else "."
        marks = list(filter(self.is_proved, _OTHER_MARK))
        return marks[0] if len(marks) == 1 else None

    def is_point_assumed(self) -> bool:
        """Return whether the file has tabs or pipes, as in every locale, and no proof of a decimal point."""
        return self.separator in ("\t", "|") and not self.is_proved(".")

    def _get_scan(self, names: tuple[str, ...], patterns: tuple[str, ...]) -> ColumnScan:
        if (names, patterns) not in self._scans:
            self._scans[names, patterns] = ColumnScan(self._read_columns, names, patterns)
        return self._scans[names, patterns]


def parse_numbers(column: pa.Array, name: str, marks: DecimalMarks) -> pa.Array:
    """Return the numbers or times in the text column `name` as float64, or raise `TextValueError`."""
    # The search for subtotals has usually just parsed the same column.
    if (latest := marks.latest_results.get(name)) is None or not latest[0].equals(column):
        marks.latest_results[name] = latest = column, _parse_column(column, name, marks)
    return latest[1]


def _parse_column(column: pa.Array, name: str, marks: DecimalMarks) -> pa.Array:
    with suppress(pa.ArrowInvalid):
        is_empty = pc.equal(pc.binary_length(column), 0)
        numbers = (pc.if_else(is_empty, None, column) if is_empty.true_count else column).cast(pa.float64())
        # The buffer of a slice also has other values.
        has_point = b"." in bytes(column.buffers()[2] or b"")
        if has_point and marks.column_marks.get(name) != ".":
            has_point = pc.match_substring(column, ".").true_count
        if not marks.is_time.get(name) and (not has_point or _find_column_mark(column, name, marks) == "."):
            if name not in marks.is_time and pc.is_finite(numbers).true_count:
                marks.is_time[name] = False
            return numbers
    text = pc.utf8_trim_whitespace(column)
    text = pc.if_else(pc.is_in(pc.ascii_lower(text), pa.array(_NULL_NUMBERS)), None, text)
    first = text.drop_null()[:1]
    if len(first) and marks.is_time.setdefault(name, _is_time(first, marks.declared)):
        times = [_parse_time(*item, marks.declared) for item in enumerate(text.to_pylist())]
        return pa.array(times, pa.float64())
    text = _normalize_signs(text)
    mark = marks.declared.decimal_mark or _choose_mark(text, name, marks)
    number = rf"((\d+|{_get_grouped_pattern(mark)})([{mark}]\d*)?|[{mark}]\d+)(e[-+]?\d+)?"
    is_valid = pc.match_substring_regex(text, rf"^([-+]?({number}|inf|infinity)|true|false)$")
    if (group_mark := marks.declared.thousands_mark) is not None:
        # Spaces and apostrophes each have typographic forms.
        allowed = {" ": " \u00a0\u202f", "'": "'\u2019"}.get(group_mark, group_mark)
        others = "".join(sorted({_OTHER_MARK[mark], *GROUP_SEPARATORS} - {*allowed}))
        is_valid = pc.and_not(is_valid, pc.match_substring_regex(text, f"[{others}]"))
    if is_valid.false_count:
        index = pc.index(is_valid, False).as_py()
        expected = f"a number such as 1234{mark}5 without a unit, or an ISO 8601 time"
        raise TextValueError(index, expected + _get_time_advice(text[index].as_py()))
    text = pc.replace_substring_regex(text, f"[{_OTHER_MARK[mark]}{GROUP_SEPARATORS}]", "")
    for old, new in ((mark, "."), ("true", "1"), ("false", "0")):
        text = pc.replace_substring(text, old, new)
    return text.cast(pa.float64())


def _is_time(first: pa.Array, declared: TableFormat) -> bool:
    return bool(_count_matches(first, _TIME_START) or declared.parse_time(first[0].as_py()))


def _get_time_advice(text: str) -> str:
    return f" (or {_TIME_ADVICE})" if _OTHER_DATE.match(text) else ""


def _count_matches(text: pa.Array, pattern: str) -> int:
    return int(pc.match_substring_regex(text, pattern).true_count)


def _normalize_signs(text: pa.Array) -> pa.Array:
    """Return `text` in lower case, with `(5)`, `5-` and the Unicode minus sign written as `-5`."""
    text = pc.replace_substring(pc.ascii_lower(text), "\u2212", "-")
    if _count_matches(text, r"[-)]$"):
        return pc.replace_substring_regex(text, r"^\((.+)\)$|^(.+)-$", r"-\1\2")
    return text


def _find_mark(text: pa.Array) -> str | None:
    """Return the mark that most values of `text` prove, since the other mark would make them invalid."""
    counts = {mark: _count_matches(text, pattern) for mark, pattern in _PROOFS.items()}
    return max(counts, key=counts.__getitem__) if any(counts.values()) else None


def _find_column_mark(text: pa.Array, name: str, marks: DecimalMarks) -> str | None:
    """Return the decimal mark that `text`, or else any other value of the column `name`, proves."""
    if marks.declared.decimal_mark:
        return marks.declared.decimal_mark
    if name not in marks.column_marks:
        mark = _find_mark(text[:_PROBE_ROW_COUNT]) or _find_mark(text)
        if mark is None and marks.has_value(name, *_PROOFS.values()):
            mark = "." if marks.has_value(name, _PROOFS["."]) else ","
        if mark is None:
            return None
        marks.column_marks[name] = mark
    return marks.column_marks[name]


def _choose_mark(text: pa.Array, name: str, marks: DecimalMarks) -> str:
    """Return the decimal mark of the column `name`, or raise if a value of `text` stays ambiguous."""
    mark = _find_column_mark(text, name, marks) if _count_matches(text, "[.,]") else None
    is_ambiguous = pc.match_substring_regex(text, _AMBIGUOUS_NUMBER)
    if not is_ambiguous.true_count:
        return mark or "."
    if mark is None:
        is_padded = marks.has_value(name, PADDED_GROUP)
        # A table in memory has no declaration, so its text column may hold 1.125 as it is.
        needs_proof = marks.separator != ";" and (is_padded or not marks.is_in_memory)
        is_mixed = is_padded and marks.has_value(name, SHORT_INTEGER)
        if not is_mixed and (not needs_proof or marks.is_proved(".")):
            mark = marks.find_file_mark()
        # Only a file with semicolons shows that `12,500` is a fraction.
        mark = None if mark == "," and marks.separator != ";" else mark
    elif not _count_matches(text, f"[{_OTHER_MARK[mark]}]") or marks.has_value(name, _GROUP_PROOFS[mark]):
        return mark
    if mark is not None:
        is_ambiguous = pc.and_not(is_ambiguous, pc.match_substring(text, mark))
    if mark is None or is_ambiguous.true_count:
        raise TextValueError(
            pc.index(is_ambiguous, True).as_py(),
            "a number without a thousands separator, or a fraction that does not have exactly three digits "
            f"({MARK_ADVICE})",
        )
    return mark


def _parse_time(index: int, text: str | None, declared: TableFormat) -> float | None:
    """Return seconds since 1970, or since midnight. A time without a zone is in UTC, as in Parquet."""
    if text is None:
        return None
    if match := _TIME_OF_DAY.fullmatch(text):
        if match[4] and int(match[1]) > (23 if match[4] in "Pp" else 12):
            raise TextValueError(index, _TIME_EXAMPLE)
        hours = int(match[1]) % 12 + 12 * (match[4] in "Pp") if match[4] else int(match[1])
        return 3600 * hours + 60 * int(match[2]) + float(match[3] or 0)
    if (time := declared.parse_time(text) or parse_timestamp(text)) is None:
        raise TextValueError(index, _TIME_EXAMPLE + _get_time_advice(text))
    return time.timestamp()


def parse_timestamp(text: str) -> datetime | None:
    """Return the date and time in `text`, or None if it has none. Without a zone it is in UTC."""
    local, offset, zone = match.groups("") if (match := _ZONED_TIME.fullmatch(text)) else (text, "", "")
    with suppress(ValueError, KeyError, OSError):
        if _ISO_TIME.fullmatch(iso_text := local.replace("/", "-").upper() + offset):
            time = datetime.fromisoformat(iso_text)
            return time.replace(tzinfo=time.tzinfo or (ZoneInfo(zone) if zone else UTC))
    return None
