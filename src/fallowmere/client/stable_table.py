"""Reads a table that another program may be rewriting."""

from collections.abc import Callable
from pathlib import Path

from fallowmere.data.watcher import read_complete_table, watch_bank_table


def read_stable_table(bank_directory: Path, name: str, read_table: Callable[[], None]) -> None:
    """Call `read_table` once the table `name` is complete, and again if it changes meanwhile."""
    read_complete_table(watch_bank_table(bank_directory, name), lambda _: read_table())
