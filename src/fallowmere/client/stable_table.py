"""Reads a table that another program may be rewriting."""

import logging
import threading
import time
from collections.abc import Callable
from itertools import count
from pathlib import Path

from fallowmere.data.fingerprints import compute_table_signature, find_table_ctime
from fallowmere.data.index import TableChangedError
from fallowmere.data.indexer import DEBOUNCE_SECONDS, MAX_DEBOUNCE_COUNT, compute_debounce_delay
from fallowmere.data.layout import find_table
from fallowmere.errors import InputError
from fallowmere.events import log_event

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
        signature, ctime_ns = _find_signature(bank_directory, name), find_table_ctime(bank_directory, name)
        if stopped.wait(compute_debounce_delay(ctime_ns)):
            raise TableChangedError(f"stopped before the {name} table in {bank_directory} was read")
        try:
            if _find_signature(bank_directory, name) == signature:
                read_table()
                if _find_signature(bank_directory, name) == signature:
                    return
            if (
                attempt >= MAX_DEBOUNCE_COUNT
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


def _find_signature(bank_directory: Path, name: str, max_ctime_ns: int | None = None) -> str | None:
    try:
        path = find_table(bank_directory, name)
        return compute_table_signature(path, max_ctime_ns) if path else None
    except InputError:
        return None
