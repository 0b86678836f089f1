"""Reads a table that another program may be rewriting."""

import logging
import threading
import time
from collections.abc import Callable
from itertools import count
from pathlib import Path

from fallowmere.data.fingerprints import compute_table_signature
from fallowmere.data.index import TableChangedError
from fallowmere.data.indexer import DEBOUNCE_SECONDS
from fallowmere.data.layout import find_table, list_files
from fallowmere.errors import InputError
from fallowmere.events import log_event

# A table that has only got new files after this many debounces is a stream, which never becomes stable.
_MAX_DEBOUNCE_COUNT = 12

_logger = logging.getLogger(__name__)


def read_stable_table(
    bank_directory: Path, name: str, read_table: Callable[[], None], stopped: threading.Event | None = None
) -> None:
    """Call `read_table` once the table `name` is `DEBOUNCE_SECONDS` old, and again if it changes meanwhile.

    Its `InputError` is final only if the table then stays the same for `DEBOUNCE_SECONDS`.

    Raises:
        TableChangedError: `stopped` was set before the table was stable.
    """
    stopped = stopped or threading.Event()
    for attempt in count():
        signature, ctime_ns = _find_signature(bank_directory, name), _find_ctime(bank_directory, name)
        if stopped.wait(DEBOUNCE_SECONDS - max(time.time() - ctime_ns / 1e9, 0)):
            raise TableChangedError(f"stopped before the {name} table in {bank_directory} was read")
        try:
            if _find_signature(bank_directory, name) == signature:
                read_table()
                if _find_signature(bank_directory, name) == signature:
                    return
            if (
                attempt >= _MAX_DEBOUNCE_COUNT
                and signature
                and _find_signature(bank_directory, name, ctime_ns) == signature
            ):
                read_table()
                _logger.warning("the %s table keeps getting files; only the present ones were read", name)
                return
        except InputError:
            time.sleep(DEBOUNCE_SECONDS)
            if _find_signature(bank_directory, name) == signature:
                raise
        log_event("table_changed", table=name)
        if attempt == 0:
            _logger.warning("waiting for the %s table, which is being written", name)


def _find_ctime(bank_directory: Path, name: str) -> int:
    """Return the time of the last write to the table `name` in nanoseconds, or 0 if it cannot be listed.

    An absent table may have been deleted only to be written again, which changed `bank_directory`.
    """
    try:
        path = find_table(bank_directory, name)
        paths = (path, *list_files(path)) if path else (bank_directory,)
        return max(file.stat().st_ctime_ns for file in paths)
    except (InputError, OSError):
        return 0


def _find_signature(bank_directory: Path, name: str, max_ctime_ns: int | None = None) -> str | None:
    try:
        path = find_table(bank_directory, name)
        return compute_table_signature(path, max_ctime_ns) if path else None
    except InputError:
        return None
