"""Makes one category of the spellings that exports and keyboards give to the same value.

Models of earlier releases were trained without these steps, and are read without them; see `Spelling`.
"""

import re
import unicodedata
from contextlib import suppress
from datetime import UTC

import pyarrow as pa

from fallowmere.data.values.categories import IPV4_ADDRESS, format_uuid, is_binary_type, trim_fraction
from fallowmere.data.values.column_scans import find_matches
from fallowmere.data.values.text_numbers import DecimalMarks, parse_timestamp

# Matches at least the texts that `unify_spellings` changes.
_IRREGULAR_TEXT = r"[^ -~]|  |^[-\d]+[.,][\d.]+$|\d\d:\d\d:\d\d"
_REPLACEMENTS = str.maketrans(
    dict.fromkeys("\u00ad\u200b\u200e\u200f\u2060\ufeff", "")
    | dict.fromkeys("\u2018\u2019\u02bc\u00b4", "'")
    | dict.fromkeys("\u201c\u201d\u201e", '"')
    | dict.fromkeys("\u2010\u2011\u2012\u2013\u2014\u2212", "-")
    # The upper case of the dotless i is I.
    | {"\u0131": "i", "\u0130": "I"}
)
_POINT_GROUPS = re.compile(r"-?[1-9]\d{0,2}(\.\d{3}){2,}", re.ASCII)
_DECIMAL_COMMA = re.compile(r"-?\d+,\d+", re.ASCII)
_TIME = re.compile(
    r"(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d:\d\d:\d\d(?:\.\d+)?)(?:Z| UTC| ?\+00(?::?00)?)?", re.ASCII
)
_TIMESTAMP_START = r"^\d{4}[-/]\d\d[-/]\d\d[ Tt]\d\d:\d\d"
_TIME_RANGE = re.compile(r" \d\d:\d\d ?- ?\d\d:\d\d$")
# The Unicode category Cf would change with the version of Arrow.
_FORMAT_CHARACTER = "[\u061c\u180e\u200c\u200d\u202a-\u202e\u2061-\u2064\u2066-\u206f]"
_SECOND_FRACTION = re.compile(r"[.,](\d*[1-9])")


def convert_times_to_utc(texts: list[str]) -> list[str]:
    """Return `texts` with each timestamp in UTC, as `2024-03-01 10:45:00.5`. Midnight is only the date."""
    converted = texts.copy()
    for index in find_matches(texts, _TIMESTAMP_START):
        if not _TIME_RANGE.search(texts[index]) and (time := parse_timestamp(texts[index])):
            # `datetime` would drop nanoseconds.
            fraction = f".{match[1]}" if (match := _SECOND_FRACTION.search(texts[index])) else ""
            with suppress(OverflowError):  # In UTC, the time is outside the years 1 to 9999.
                utc_time = time.astimezone(UTC).replace(microsecond=0, tzinfo=None)
                converted[index] = f"{utc_time}{fraction}".removesuffix(" 00:00:00")
    return converted


def remove_format_characters(texts: list[str]) -> list[str]:
    """Return the unified `texts` without invisible characters, such as joiners and direction marks."""
    cleaned = texts.copy()
    for index in find_matches(texts, _FORMAT_CHARACTER):
        cleaned[index] = unify_spelling(re.sub(_FORMAT_CHARACTER, "", texts[index]))
    return cleaned


def unify_spellings(
    texts: list[str], values: pa.Array, name: str, marks: DecimalMarks, is_uuid: bool = False
) -> list[str]:
    """Return `texts`, which `format_categories` gave for `values`, in their common spelling."""
    unified = texts.copy()
    if is_binary_type(values.type):
        unified = [
            (value and format_uuid(value, is_uuid)) or text
            for value, text in zip(values.to_pylist(), texts, strict=True)
        ]
    for index in find_matches(unified, _IRREGULAR_TEXT):
        text = unify_spelling(unified[index])
        # Beside `3.17`, `3,17` is another code.
        if _DECIMAL_COMMA.fullmatch(text) and not marks.has_value(name, r"\."):
            text = text.replace(",", ".")
            # Without decimal commas elsewhere, `2,3` and `2,30` may be two lists.
            text = trim_fraction(text) if marks.is_proved(",", name) else text
        unified[index] = text
    return unified


def unify_spelling(text: str) -> str:
    """Return `text` with plain spaces and punctuation. If it is not ASCII, it is also case-folded."""
    if not text.isascii():
        text = unicodedata.normalize("NFKC", text.translate(_REPLACEMENTS))
        text = text if text.isascii() else unicodedata.normalize("NFKC", text.casefold())
        # This is the lower case of the dotted capital I outside Turkey.
        text = text.replace("i\u0307", "i")
    text = " ".join(text.split())
    if _POINT_GROUPS.fullmatch(text) and not IPV4_ADDRESS.fullmatch(text):
        return text.replace(".", "")
    if match := _TIME.fullmatch(text):
        time = match[2].rstrip("0").removesuffix(".") if "." in match[2] else match[2]
        return f"{match[1]} {time}" if match[1] else time
    return text
