"""Reads a table that another program may be rewriting."""

import time
from collections.abc import Callable
from pathlib import Path

from fallowmere.data.fingerprints import compute_table_signature
from fallowmere.data.indexer import DEBOUNCE_SECONDS
from fallowmere.data.layout import find_table
from fallowmere.errors import InputError
from fallowmere.events import log_event


def read_stable_table(bank_directory: Path, name: str, read_table: Callable[[], None]) -> None:
    """Call `read_table` until the table `name` has not changed meanwhile.

    Its `InputError` is final only if the table then stays the same for `DEBOUNCE_SECONDS`.
    """
    while True:
        signature = _find_signature(bank_directory, name)
        try:
            read_table()
            if _find_signature(bank_directory, name) == signature:
                return
        except InputError:
            time.sleep(DEBOUNCE_SECONDS)
            if _find_signature(bank_directory, name) == signature:
                raise
        log_event("table_changed", table=name)


def _find_signature(bank_directory: Path, name: str) -> str | None:
    try:
        path = find_table(bank_directory, name)
        return compute_table_signature(path) if path else None
    except InputError:
        return None
