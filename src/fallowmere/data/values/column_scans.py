"""Searches the text columns of a whole file, so that no reading depends on a batch or on the row order."""

import re
from collections.abc import Callable, Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc

ColumnReader = Callable[[Sequence[str]], Iterator[pa.RecordBatch]]

_MAX_PYTHON_TEXT_COUNT, _MAX_PYTHON_LENGTH = 16, 128


def is_text_type(column_type: pa.DataType) -> bool:
    """Return whether a column of `column_type` holds text or bytes, possibly in a dictionary."""
    if pa.types.is_dictionary(column_type):
        column_type = column_type.value_type
    is_variable = column_type in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())
    return is_variable or bool(pa.types.is_fixed_size_binary(column_type))


def find_matches(texts: list[str], pattern: str) -> list[int]:
    """Return the indices of the `texts` in which `pattern` occurs.

    Arrow compiles `pattern` at each call, which takes longer than Python's search of a few short texts.
    """
    if len(texts) <= _MAX_PYTHON_TEXT_COUNT and all(len(text) <= _MAX_PYTHON_LENGTH for text in texts):
        # RE2's `$` does not match before a final line break.
        search = re.compile(pattern.replace("$", r"\Z"), re.ASCII).search
        return [index for index, text in enumerate(texts) if search(text)]
    values = pa.array(texts, pa.string())
    indices: list[int] = pc.indices_nonzero(pc.match_substring_regex(values, pattern)).to_pylist()
    return indices


class ColumnScan:
    """One pass over the columns `names`, which advances only as far as `has_match` needs."""

    def __init__(self, read_columns: ColumnReader, names: Sequence[str], patterns: Sequence[str]) -> None:
        self._batches = read_columns(names) if names else iter(())
        self._patterns = patterns
        self._matches: set[tuple[str, str]] = set()

    def has_match(self, names: Sequence[str], *patterns: str) -> bool:
        """Return whether a trimmed value in one of the columns `names` matches one of `patterns`."""
        while not any((name, pattern) in self._matches for name in names for pattern in patterns):
            if (batch := next(self._batches, None)) is None:
                return False
            for name, column in zip(batch.column_names, batch.columns, strict=True):
                if is_text_type(column.type):
                    self._search_column(name, column)
        return True

    def _search_column(self, name: str, column: pa.Array) -> None:
        try:
            text = pc.utf8_trim_whitespace(pc.unique(column.cast(pa.string())))
        except pa.ArrowInvalid:  # Bytes that are not UTF-8 are no numbers.
            return
        for pattern in self._patterns:
            if (name, pattern) not in self._matches and pc.match_substring_regex(text, pattern).true_count:
                self._matches.add((name, pattern))
