"""Tells a bank which of its columns disagree with the consortium's."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from fallowmere.bilevel.problem import Arrays
from fallowmere.data.bank import find_column_disagreements
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.indexing.index import BankIndex
from fallowmere.events import log_event
from fallowmere.privacy.census import decrypt_scaling
from fallowmere.privacy.keys import CategoryKey

CHECK_INTERVAL_SECONDS = 10.0

_logger = logging.getLogger(__name__)


class ColumnCheck:
    """Compares again whenever the index has changed, and reports each finding once.

    Attributes:
        scaling_arrays: The run's scaling, which is constant after round 1. Set by the caller.
    """

    def __init__(self, get_index: Callable[[], BankIndex], category_key: CategoryKey | None) -> None:
        self.scaling_arrays: Arrays = {}
        self._get_index = get_index
        self._category_key = category_key
        self._checked_paths: tuple[Path, ...] = ()
        self._reported: set[str] = set()

    async def check_periodically(self) -> NoReturn:
        """Call `check_columns` in the background, so that no round waits for it."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            await asyncio.to_thread(self.check_columns)

    def check_columns(self) -> None:
        """Log and print the disagreements that are new."""
        index, arrays = self._get_index(), self.scaling_arrays
        cache_paths = (index.train.path, index.validation.path)
        if not arrays or cache_paths == self._checked_paths:
            return
        self._checked_paths = cache_paths
        scaling = decrypt_scaling(Scaling.from_arrays(arrays), self._category_key)
        for description in find_column_disagreements(index, scaling):
            if description not in self._reported:
                self._reported.add(description)
                log_event("column_disagrees", description=description)
                _logger.warning("%s", description)
