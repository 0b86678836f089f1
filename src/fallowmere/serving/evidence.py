"""Finds out whether the reading of a batch depends on the other rows of its file."""

from collections.abc import Sequence
from typing import NoReturn

from fallowmere.data.files.format_declaration import TableFormat
from fallowmere.data.values.text_numbers import DecimalMarks


class EvidenceNeededError(Exception):
    """A value cannot be read without a search of its file."""


def refuse_search(declared: TableFormat) -> DecimalMarks:
    """Return marks for a batch that is not from a CSV file, which raise `EvidenceNeededError`."""
    # A scan of no names would not call the reader, and find no match.
    return DecimalMarks(None, _raise_error, [""], declared)


def _raise_error(_names: Sequence[str]) -> NoReturn:
    raise EvidenceNeededError
